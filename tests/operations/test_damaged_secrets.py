"""No command copies or uses secrets that contradict each other."""

import io
import shutil
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.serialization import (
    BestAvailableEncryption,
    Encoding,
    PrivateFormat,
    load_pem_private_key,
)

from splittune.cli.main import main
from splittune.common.credentials import read_credential
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.secrets import SecretsDirectory, create_secrets
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.checksums import verify_job_files
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.operations.preflight import check_job
from splittune.protocol.access import AccessRules
from tests.support.jobs import copy_tiny_job

# Each offset is in the Base64 text of a key, a signature or a token.
DAMAGE_OFFSETS = {"signing.json": -10, "ca.crt": -45, "ca.key": 90, "server.pem": -130, "monitor.json": 100}


def damage_file(path):
    content = bytearray(path.read_bytes())
    offset = DAMAGE_OFFSETS[path.name]
    if content[offset] == ord("\n"):
        offset -= 1
    content[offset] = ord("B" if content[offset] == ord("A") else "A")
    path.write_bytes(content)


@pytest.mark.parametrize("name", DAMAGE_OFFSETS)
def test_enroll_doctor_and_prepare_refuse_a_damaged_secret(tmp_path, capsys, name):
    job = copy_tiny_job(tmp_path / "job")
    damage_file(job.secrets_directory / name)

    options = f"--job-directory={job.path}", f"--output-directory={tmp_path / 'credentials'}"
    assert main(["enroll", "--device-id=a", "--site=north", *options]) == 1
    assert name in capsys.readouterr().err
    assert not (tmp_path / "credentials").exists()
    with pytest.raises(InvalidInputError, match=name):
        check_job(job)
    rules = AccessRules(source_job_id=job.load_settings().job_id)
    with pytest.raises(InvalidInputError, match=name):
        prepare_job(PrepareOptions(model="unused", previous_job=job, access_rules=rules), tmp_path / "next")


def test_secrets_may_omit_the_files_of_other_roles_and_have_windows_line_endings(tmp_path):
    secrets = create_secrets(tmp_path / "secrets")
    credential = read_credential(secrets.operator_credential_path)
    for path in list(secrets.path.iterdir()):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    secrets.verify_files(credential)
    for path in set(secrets.path.iterdir()) - {secrets.ca_certificate_path, secrets.signing_key_path}:
        path.unlink()
    secrets.verify_files(credential)

    with pytest.raises(InvalidInputError, match="credential"):
        create_secrets(tmp_path / "other").verify_files(credential)


def test_backup_refuses_secrets_with_which_no_pool_could_serve(tmp_path, capsys):
    job, copy = copy_tiny_job(tmp_path / "job"), JobDirectory(tmp_path / "copy")
    secrets = SecretsDirectory(job.secrets_directory)
    with LocalPool(job, tmp_path / "pool", server_count=1) as pool:
        pool.start_servers()

        def create_backup(change_copy):
            shutil.rmtree(copy.path, ignore_errors=True)
            shutil.copytree(
                job.path, copy.path, ignore=shutil.ignore_patterns("operator.json", "monitor.json")
            )
            change_copy(copy.secrets_directory)
            options = f"--job-directory={copy.path}", f"--credential={secrets.operator_credential_path}"
            return main(
                ["backup", *options, f"--url={pool.urls[0]}", f"--output-directory={tmp_path / 'backup'}"]
            )

        for name in ("signing.json", "ca.crt", "server.pem"):
            for change_file in (damage_file, Path.unlink):
                assert create_backup(lambda directory: change_file(directory / name)) == 1  # noqa: B023
                assert str(copy.secrets_directory / name) in capsys.readouterr().err
        assert create_backup(lambda directory: (directory.parent / "access.json").write_text("{")) == 1
        assert create_backup(lambda directory: (directory / "ca.key").unlink()) == 0  # As on a server.


@pytest.mark.parametrize(("content", "has_checksums"), [(None, True), (None, False), ("{}", True)])
def test_job_without_its_inherited_revocations_is_refused(tmp_path, content, has_checksums):
    job = copy_tiny_job(tmp_path / "job")
    path = job.path / "access.json"
    path.write_text(content) if content else path.unlink()
    if not has_checksums:
        (job.path / "checksums.json").unlink()

    with pytest.raises(SplittuneError, match=r"access\.json"):
        check_job(job)


def test_commands_do_not_need_private_files_that_they_do_not_use(tmp_path, monkeypatch):
    """The tests may run as root, so a mock replaces the permissions."""
    job = copy_tiny_job(tmp_path / "job")
    secrets, open_file = SecretsDirectory(job.secrets_directory), io.open
    key = load_pem_private_key(secrets.ca_key_path.read_bytes(), None)
    secrets.ca_key_path.write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, BestAvailableEncryption(b"password"))
    )
    secrets.verify_files()

    def open_public_file(path, *arguments, **options):
        if Path(path).name in ("access.json", "ca.key", "operator.json", "monitor.json", "server.pem"):
            raise PermissionError(path)
        return open_file(path, *arguments, **options)

    monkeypatch.setattr("io.open", open_public_file)
    monkeypatch.setattr("builtins.open", open_public_file)
    verify_job_files(job)
    secrets.verify_files()
