from datetime import UTC, datetime

from cryptography import x509

from splittune.cli.main import main
from splittune.common.secrets import create_secrets


def test_only_the_server_certificate_changes(tmp_path):
    secrets = create_secrets(tmp_path / "secrets")
    contents = {path: path.read_bytes() for path in secrets.path.iterdir()}

    assert main(["rotate-certificate", f"--job-directory={tmp_path}", "--validity-days=90"]) == 0

    changed_paths = [path for path in secrets.path.iterdir() if path.read_bytes() != contents[path]]
    assert changed_paths == [secrets.server_certificate_path]
    assert (secrets.read_certificate_expiry() - datetime.now(UTC)).days == 89


def test_rotation_keeps_the_host_names_unless_others_are_given(tmp_path):
    def rotate_certificate(*arguments):
        assert main(["rotate-certificate", f"--job-directory={tmp_path}", *arguments]) == 0
        certificate = x509.load_pem_x509_certificate(secrets.server_certificate_path.read_bytes())
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return [str(name.value) for name in names][3:]

    secrets, hosts = create_secrets(tmp_path / "secrets"), ["pool.example", "192.0.2.1"]
    assert rotate_certificate(*(f"--host={host}" for host in hosts)) == rotate_certificate() == hosts
    assert rotate_certificate("--host=other.example") == ["other.example"]
