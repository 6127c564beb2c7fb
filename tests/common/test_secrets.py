import asyncio
import http.client
import ssl
from datetime import UTC, datetime

import aiohttp
import pytest
import uvloop
from aiohttp import web
from cryptography import x509

from splittune.common.credentials import Role, create_client_context, read_credential
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory, create_secrets


@pytest.fixture
def secrets(tmp_path):
    return create_secrets(tmp_path / "secrets")


def fetch_statuses(server_context, client_context):
    """Request a page with both HTTP libraries, at an address that the default certificate does not name."""

    def fetch_status(port):
        connection = http.client.HTTPSConnection("127.0.0.2", port, context=client_context)
        try:
            connection.request("GET", "/")
            return connection.getresponse().status
        finally:
            connection.close()

    async def run_requests():
        runner = web.AppRunner(web.Application())
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.2", 0, ssl_context=server_context).start()
            port = runner.addresses[0][1]
            status = await asyncio.to_thread(fetch_status, port)
            async with aiohttp.ClientSession() as session:
                return status, (await session.get(f"https://127.0.0.2:{port}/", ssl=client_context)).status
        finally:
            await runner.cleanup()

    return uvloop.run(run_requests())


def test_secrets_are_private_and_never_replaced(secrets):
    contents = {path: path.read_bytes() for path in secrets.path.iterdir()}

    with pytest.raises(InvalidInputError, match="not empty"):
        create_secrets(secrets.path)

    assert {path: path.read_bytes() for path in secrets.path.iterdir()} == contents
    assert secrets.path.stat().st_mode & 0o777 == 0o700
    assert {path.stat().st_mode & 0o777 for path in contents} == {0o600}


def test_server_without_the_ca_key_is_trusted_at_any_address(secrets):
    secrets.ca_key_path.unlink()
    operator = read_credential(secrets.operator_credential_path)
    client_context = create_client_context(operator.ca_certificate)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT

    assert fetch_statuses(secrets.create_server_context(), client_context) == (404, 404)
    assert secrets.signer.verify_token(operator.token).role is Role.OPERATOR


def test_server_of_another_pool_is_not_trusted(secrets, tmp_path):
    foreign = create_secrets(tmp_path / "foreign")

    with pytest.raises(ssl.SSLCertVerificationError):
        fetch_statuses(foreign.create_server_context(), create_client_context(secrets.ca_certificate))


def test_certificates_are_valid_for_a_clock_reset_to_1970(secrets):
    for path in (secrets.ca_certificate_path, secrets.server_certificate_path):
        assert x509.load_pem_x509_certificate(path.read_bytes()).not_valid_before_utc.timestamp() == 0


def test_reissued_certificate_keeps_credentials_valid_and_names_hosts(secrets):
    credential = secrets.issue_credential("device-1", "site")
    server_context = secrets.create_server_context()
    browser_context = ssl.create_default_context(cadata=secrets.ca_certificate)
    with pytest.raises(ssl.SSLCertVerificationError):
        fetch_statuses(server_context, browser_context)

    secrets.reissue_server_certificate(hosts=["127.0.0.2", "pool.example.com"], validity_days=30)
    secrets.load_server_certificate(server_context)

    assert fetch_statuses(server_context, browser_context) == (404, 404)
    assert fetch_statuses(server_context, create_client_context(credential.ca_certificate)) == (404, 404)
    assert SecretsDirectory(secrets.path).issue_credential("device-1", "site") == credential
    assert (secrets.read_certificate_expiry() - datetime.now(UTC)).days == 29


def test_reissuing_with_a_foreign_ca_key_changes_nothing(secrets, tmp_path):
    secrets.ca_key_path.write_bytes(create_secrets(tmp_path / "foreign").ca_key_path.read_bytes())
    certificate = secrets.server_certificate_path.read_bytes()

    with pytest.raises(InvalidInputError, match="does not belong"):
        secrets.reissue_server_certificate()

    assert secrets.server_certificate_path.read_bytes() == certificate


@pytest.mark.parametrize("content", ["", '{"format_version": 1, "key": ""}'])
def test_damaged_signing_key_is_refused(secrets, content):
    secrets.signing_key_path.write_text(content)

    with pytest.raises(InvalidInputError, match=r"signing\.json"):
        secrets.issue_credential("device-1")
