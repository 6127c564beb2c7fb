import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.cli.main import main
from splittune.common.credentials import Role, read_credential
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import create_secrets
from splittune.common.signing import Identity
from splittune.operations import enrollment
from splittune.operations.enrollment import enroll_devices, read_enrolled_device_ids


@pytest.fixture
def secrets(tmp_path):
    return create_secrets(tmp_path / "secrets")


def test_every_id_gets_its_own_private_file_in_the_output_directory(secrets, tmp_path):
    device_ids = ["hh-1", "../secrets/operator", "/a", "%2Fa", "..", "a\\b", "00:1B:44", "é" * 40]

    paths = enroll_devices(secrets, dict.fromkeys(device_ids, "Łódź"), tmp_path / "credentials")

    assert set((tmp_path / "credentials").iterdir()) == set(paths.values())
    for device_id in device_ids:
        identity = secrets.signer.verify_token(read_credential(paths[device_id]).token)
        assert identity == Identity(role=Role.DEVICE, id=device_id, site="Łódź")
        assert paths[device_id].stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("device_id", ["", " a", "a\n", "a\0b", "a\u200bb", "\udcff", "e\u0301", "x" * 81])
def test_invalid_id_enrolls_no_device(secrets, tmp_path, device_id):
    with pytest.raises(InvalidInputError, match="device_id="):
        enroll_devices(secrets, {"valid": "", device_id: ""}, tmp_path / "credentials")

    assert not (tmp_path / "credentials").exists()
    assert read_enrolled_device_ids(secrets) == []


@pytest.mark.parametrize("site", ["(rehearsal)", "(other)"])
def test_reserved_site_enrolls_no_device(secrets, tmp_path, site):
    with pytest.raises(InvalidInputError, match=r"device_id='second' has site=.* reserved"):
        enroll_devices(secrets, {"first": "(dock)", "second": site}, tmp_path / "credentials")

    assert not (tmp_path / "credentials").exists()
    assert read_enrolled_device_ids(secrets) == []


def test_device_key_collision_with_an_earlier_enrolment_is_refused(secrets, tmp_path, monkeypatch):
    monkeypatch.setattr(enrollment, "derive_device_key", len)
    for _ in range(2):
        enroll_devices(secrets, {"a": ""}, tmp_path / "first")

    with pytest.raises(InvalidInputError, match="'b' has the same device key as 'a'"):
        enroll_devices(secrets, {"cc": "", "b": ""}, tmp_path / "second")

    assert read_enrolled_device_ids(secrets) == ["a"]
    assert list((tmp_path / "second").iterdir()) == []


@pytest.mark.parametrize("device_id", ["operator", "signing"])
def test_other_files_are_never_overwritten(secrets, device_id):
    content = (secrets.path / f"{device_id}.json").read_bytes()

    with pytest.raises(InvalidInputError, match=f"{device_id}.json"):
        enroll_devices(secrets, {device_id: ""}, secrets.path)

    assert (secrets.path / f"{device_id}.json").read_bytes() == content


def test_concurrent_enrolments_are_all_registered(secrets, tmp_path):
    device_ids = [f"device-{index:02}" for index in range(24)]

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: enroll_devices(secrets, {name: ""}, tmp_path / "output"), device_ids))

    assert sorted(read_enrolled_device_ids(secrets)) == device_ids


@pytest.mark.parametrize(
    ("missing_fields", "directory_name", "new_site"),
    [
        ([], "second", "south"),
        ([], "second", ""),
        (["device_sites"], "first", "south"),  # As release 0.3.0 wrote the list.
        (["device_sites"], "second", "west"),
        (["device_sites", "sites"], "first", "south"),  # As release 0.1.0 did.
    ],
)
def test_device_keeps_the_site_of_its_first_credential(
    secrets, tmp_path, missing_fields, directory_name, new_site
):
    device_sites = {"a": "north", "b": "south"}
    path = enroll_devices(secrets, device_sites, tmp_path / "first")["a"]
    content = json.loads(secrets.enrolled_devices_path.read_text())
    secrets.enrolled_devices_path.write_text(
        json.dumps({key: content[key] for key in content.keys() - missing_fields})
    )

    with pytest.raises(InvalidInputError, match="device_id='a' is enrolled at"):
        enroll_devices(secrets, {"c": "north", "a": new_site}, tmp_path / directory_name)

    assert (read_credential(path).site, read_enrolled_device_ids(secrets)) == ("north", ["a", "b"])
    paths = enroll_devices(
        secrets, device_sites, tmp_path / "third", are_sites_confirmed=bool(missing_fields)
    )
    assert paths["a"].read_bytes() == path.read_bytes()


def remove_device_sites(secrets):
    content = json.loads(secrets.enrolled_devices_path.read_text())
    del content["device_sites"]
    secrets.enrolled_devices_path.write_text(json.dumps(content))


def test_id_without_a_recorded_site_cannot_move_to_another_known_site(secrets, tmp_path):
    enroll_devices(secrets, {"a": "north", "b": "south"}, tmp_path / "first")
    remove_device_sites(secrets)

    with pytest.raises(InvalidInputError, match="device_id='a'"):
        enroll_devices(secrets, {"a": "south"}, tmp_path / "second")

    command = ["enroll", f"--job-directory={tmp_path}", "--device-id=a", "--confirm-sites"]
    command += [f"--output-directory={tmp_path / 'third'}"]
    assert main([*command, "--site=north"]) == 0
    with pytest.raises(InvalidInputError, match="is enrolled at site='north'"):
        enroll_devices(secrets, {"a": "south"}, tmp_path / "fourth", are_sites_confirmed=True)


def test_id_whose_credential_is_in_the_output_directory_needs_no_confirmation(secrets, tmp_path):
    enroll_devices(secrets, {"a": "north", "b": "south"}, tmp_path / "first")
    remove_device_sites(secrets)

    assert read_credential(enroll_devices(secrets, {"a": "north"}, tmp_path / "first")["a"]).site == "north"


def test_sites_of_later_ids_are_no_evidence_for_an_id_of_the_first_release(secrets, tmp_path):
    secrets.enrolled_devices_path.write_text(json.dumps({"format_version": 1, "device_ids": ["a"]}))
    enroll_devices(secrets, {"b": "south"}, tmp_path / "first")

    with pytest.raises(InvalidInputError, match="--confirm-sites"):
        enroll_devices(secrets, {"a": "south"}, tmp_path / "second")
    paths = enroll_devices(secrets, {"a": "north"}, tmp_path / "second", are_sites_confirmed=True)
    assert read_credential(paths["a"]).site == "north"
