import itertools
import json

import msgspec
import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.access import (
    ACCESS_RULES_FILE_NAME,
    AccessRules,
    read_access_rules,
    write_access_rules,
)

RULES = AccessRules(
    source_job_id="job", revoked_device_ids=frozenset({"device-2", "é"}), site_steps_per_second={"north": 0.1}
)


def test_no_flipped_bit_changes_the_rules(tmp_path):
    write_access_rules(tmp_path, RULES)
    content = (path := tmp_path / ACCESS_RULES_FILE_NAME).read_bytes()
    assert read_access_rules(tmp_path) == RULES

    for index, bit in itertools.product(range(len(content)), range(8)):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1 << bit]) + content[index + 1 :])
        with pytest.raises(InvalidInputError):
            read_access_rules(tmp_path)


def test_reformatted_file_has_the_same_rules(tmp_path):
    write_access_rules(tmp_path, RULES)
    path = tmp_path / ACCESS_RULES_FILE_NAME
    path.write_text(json.dumps(json.loads(path.read_bytes()), indent=2), newline="\r\n")

    assert read_access_rules(tmp_path) == RULES


def test_file_without_a_checksum_opens_unless_one_is_required(tmp_path):
    (tmp_path / ACCESS_RULES_FILE_NAME).write_bytes(msgspec.json.encode(RULES))

    assert read_access_rules(tmp_path) == RULES
    assert read_access_rules(tmp_path, requires_checksum=True) == AccessRules()
