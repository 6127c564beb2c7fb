"""The order of operator commands, revocation and the spelling of names, with three server processes."""

import json
import unicodedata

import msgspec
import pytest

from splittune.cli.main import main
from splittune.common.credentials import read_credential
from splittune.common.errors import SplittuneError
from splittune.protocol.connection import PoolConnection
from splittune.protocol.control import SetRevoked
from splittune.protocol.messages import SubmitRequest
from tests.server.api.test_device_api import format_submit_header, open_tls_socket
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice, retry_refusals


@pytest.fixture
def run_cli(pool):
    def run_cli(command_line, *arguments):
        options = [f"--url={pool.urls[0]}", f"--credential={pool.secrets.operator_credential_path}"]
        return main([*command_line.split(), *arguments, *options, f"--timeout-seconds={TIMEOUT_SECONDS}"])

    return run_cli


def read_control(operator):
    rules, budget = operator.get_access_rules(), operator.get_version().budget_changes[-1][1]
    status = operator.get_status()
    return rules, budget, status.state, status.pinned_checkpoint


@pytest.mark.parametrize(
    ("first_command", "later_command"),
    [
        ("revoke --restore --device-id=stolen", "revoke --device-id=stolen"),
        ("revoke --device-id=found", "revoke --restore --device-id=found"),
        ("resume", "pause"),
        ("pin --clear", "pin"),
        ("pin", "pin --clear"),
        ("extend --token-budget=1000000000000", "extend --token-budget=2000000000000"),
        ("limit-site east --clear", "limit-site east --pause"),
    ],
)
def test_delayed_duplicate_does_not_undo_a_later_command(
    pool, operator, run_cli, create_device, monkeypatch, first_command, later_command
):
    if "east" in first_command:
        create_device("east").take_step()
    requests, send_request = [], PoolConnection.send_request

    def record_request(connection, method, path, body=None, **options):
        if method == "POST":
            requests.append((path, body))
        return send_request(connection, method, path, body, **options)

    with monkeypatch.context() as patch:
        patch.setattr(PoolConnection, "send_request", record_request)
        assert run_cli(first_command) == 0
    connection = PoolConnection(pool.urls[1:2], pool.operator_credential)
    retry = connection.send_request("POST", *requests[0], timeout_seconds=TIMEOUT_SECONDS)
    assert run_cli(later_command) == 0
    expected = read_control(operator)

    duplicate = connection.send_request("POST", *requests[0], timeout_seconds=TIMEOUT_SECONDS)

    connection.close()
    actual = read_control(operator)
    assert run_cli("resume") == 0
    assert actual == expected
    assert (retry.status, duplicate.status, json.loads(duplicate.body)["cause"]) == (200, 409, "conflict")


def test_upload_that_began_before_the_revocation_does_not_commit(operator, device):
    request = SubmitRequest(ticket=device.obtain_grant().ticket, payload=device.build_payload())
    body = msgspec.msgpack.encode(request)
    with open_tls_socket(device) as connection:
        connection.sendall(format_submit_header(device, len(body))[:-2] + b"Expect: 100-continue\r\n\r\n")
        assert connection.recv(1024).startswith(b"HTTP/1.1 100")  # The server has authenticated the request.
        connection.sendall(body[:-1])
        operator.execute_command(SetRevoked([device.device_id]))
        connection.sendall(body[-1:])
        assert connection.recv(12) == b"HTTP/1.1 403"
    assert operator.get_device_status(device.device_id).acked_step_count == 0


@pytest.mark.parametrize(("issued_form", "typed_form"), [("NFC", "NFD"), ("NFD", "NFC")])
def test_every_spelling_of_a_site_pauses_it(run_cli, create_device, issued_form, typed_form):
    site = f"Orléans {issued_form}"
    device = create_device(unicodedata.normalize(issued_form, site))
    device.take_step()

    assert run_cli("limit-site --pause", unicodedata.normalize(typed_form, site).replace(" ", "\xa0")) == 0
    assert retry_refusals(device.begin_step, "paused").cause == "paused"
    assert run_cli("limit-site --clear", site) == 0
    assert device.take_step().sequence == 2


def test_operator_api_normalizes_device_ids(pool, operator):
    device, other_spelling = RawDevice(pool.job, pool.urls[0], "Zo\xeb 1"), "Zoe\u0308\xa01"
    ack = device.take_step()
    device.connection.close()

    operator.execute_command(SetRevoked([other_spelling]))

    for device_id in (device.device_id, other_spelling):
        status = operator.get_device_status(device_id)
        assert (status.device_id, status.is_revoked, status.recent_acks) == (device.device_id, True, [ack])
        assert operator.read_device_acks(device_id) == [ack]


def test_limit_site_refuses_an_unknown_site(pool, operator, run_cli, tmp_path, capsys):
    command = ["enroll", f"--job-directory={pool.job.path}", f"--output-directory={tmp_path}"]
    assert run_cli("limit-site nowhere --pause") == 1
    assert main([*command, "--device-id=unit\xa07", "--site=Ko\u0308ln"]) == 0
    credential = read_credential(tmp_path / "unit%207.json")
    assert (credential.id, credential.site) == ("unit 7", "K\xf6ln")

    assert run_cli("limit-site Koln --pause") == 1
    assert "did you mean 'K\xf6ln'" in capsys.readouterr().err
    assert run_cli("limit-site K\xf6ln --pause") == 0
    assert run_cli("limit-site planned --pause --allow-unknown-site") == 0

    limits = operator.get_access_rules().site_steps_per_second
    assert limits.keys() & {"nowhere", "Koln", "K\xf6ln", "planned"} == {"K\xf6ln", "planned"}


def test_long_revocation_list_takes_several_rounds_and_has_a_limit(operator):
    device_ids, version = [f"lost-{index}" for index in range(25_000)], operator.get_version().version

    assert operator.execute_command(SetRevoked(device_ids)).version >= version + 2 * 3

    revoked_ids = operator.get_access_rules().revoked_device_ids
    assert revoked_ids >= set(device_ids)
    with pytest.raises(SplittuneError, match="980,000 new ids"):
        operator.execute_command(SetRevoked([f"{index:x}" for index in range(980_000)]))
    assert operator.get_access_rules().revoked_device_ids == revoked_ids
