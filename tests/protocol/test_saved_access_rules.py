import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.access import (
    ACCESS_RULES_FILE_NAME,
    AccessRules,
    read_access_rules,
    write_access_rules,
)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/1225")
def test_flipped_bit_in_a_revoked_id_is_an_error(tmp_path):
    write_access_rules(tmp_path, AccessRules(revoked_device_ids=frozenset({"device-2"})))
    path = tmp_path / ACCESS_RULES_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"device-2", b"device-3"))

    with pytest.raises(InvalidInputError):
        read_access_rules(tmp_path)
