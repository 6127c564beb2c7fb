from datetime import UTC, datetime

from splittune.cli.main import main
from splittune.common.secrets import create_secrets


def test_only_the_server_certificate_changes(tmp_path):
    secrets = create_secrets(tmp_path / "secrets")
    contents = {path: path.read_bytes() for path in secrets.path.iterdir()}

    assert main(["rotate-certificate", f"--job-directory={tmp_path}", "--validity-days=90"]) == 0

    changed_paths = [path for path in secrets.path.iterdir() if path.read_bytes() != contents[path]]
    assert changed_paths == [secrets.server_certificate_path]
    assert (secrets.read_certificate_expiry() - datetime.now(UTC)).days == 89
