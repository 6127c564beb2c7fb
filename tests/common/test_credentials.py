import msgspec
import pytest

from splittune.common.credentials import (
    Credential,
    Role,
    create_client_context,
    read_credential,
    write_credential,
)
from splittune.common.errors import InvalidInputError

CREDENTIAL = Credential(id="hh-1", site="Łódź", role=Role.DEVICE, token="secret", ca_certificate="PEM")


def test_credential_round_trips_and_its_repr_omits_the_token(tmp_path):
    write_credential(tmp_path / "credential.json", CREDENTIAL)

    assert read_credential(tmp_path / "credential.json") == CREDENTIAL
    assert "secret" not in repr(CREDENTIAL)


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "not a credential"),
        (b"\xff", "not a credential"),
        (b'{"id": "a"}', "missing required field"),
        (msgspec.json.encode(msgspec.structs.replace(CREDENTIAL, format_version=2)), "format_version=2"),
    ],
)
def test_invalid_file_is_reported(tmp_path, content, cause):
    (tmp_path / "credential.json").write_bytes(content)

    with pytest.raises(InvalidInputError, match=f"credential.json.*{cause}"):
        read_credential(tmp_path / "credential.json")


@pytest.mark.parametrize("ca_certificate", ["", "PEM", "é"])
def test_invalid_ca_certificate_is_reported(ca_certificate):
    with pytest.raises(InvalidInputError, match="ca_certificate"):
        create_client_context(ca_certificate)
