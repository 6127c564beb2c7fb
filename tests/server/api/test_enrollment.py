"""Enrollment tokens on a running pool, through the commands and the Python device."""

import itertools
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from splittune.cli.main import main
from splittune.common.credentials import Role, read_credential
from splittune.common.secrets import SecretsDirectory, create_secrets
from splittune.device import Device, RejectedError
from splittune.device.client import DeviceClient
from splittune.protocol.connection import PoolConnection
from splittune.protocol.enrollment import AddEnrollmentToken
from splittune.protocol.messages import IssuedCredential, Refusal, Rejection
from tests.server.test_process import wait_until
from tests.support.commands import run_json_command
from tests.support.raw_devices import TIMEOUT_SECONDS, retry_refusals

NOTES = [f"pallet {index} short" for index in range(100)]
_numbers = itertools.count()


@pytest.fixture
def run_command(pool, capsys):
    """Return the command's JSON output, or its error."""

    def run_command(name, *arguments):
        secrets = SecretsDirectory(pool.job.secrets_directory)
        options = [f"--credential={secrets.operator_credential_path}", f"--timeout-seconds={TIMEOUT_SECONDS}"]
        if name in ("enroll", "issue-enrollment-token"):
            options = [f"--job-directory={pool.job.path}"]
        if name == "complete":
            options = []
        exit_code = main([name, *map(str, arguments), *options, f"--url={pool.urls[0]}", "--json"])
        output = capsys.readouterr()
        return output.err if exit_code else json.loads(output.out)

    return run_command


@pytest.fixture
def issue_token(run_command, tmp_path):
    def issue_token(device_limit=5, site="north"):
        path = tmp_path / f"token-{next(_numbers)}.json"
        run_command(
            "issue-enrollment-token", "--site", site, "--device-limit", device_limit, "--output-file", path
        )
        return path

    return issue_token


@pytest.fixture
def serial_number():
    return f"SN-{next(_numbers)}"


@pytest.fixture
def open_device(pool, tmp_path, serial_number):
    return lambda credential, name="state": Device(
        pool.urls, credential, tmp_path / name, NOTES, serial_number=serial_number
    )


def send_enrollment(url, token, serial_number, secret=None):
    body = msgspec.msgpack.encode({"serial_number": serial_number, "secret": secret or os.urandom(32)})
    connection = PoolConnection([url], token)

    def send_request():
        response = connection.send_request("POST", "/v1/enroll", body, timeout_seconds=TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(response.body, type=IssuedCredential | Refusal | Rejection)

    try:
        return retry_refusals(send_request)
    finally:
        connection.close()


def get_rejection_cause(device):
    with device, pytest.raises(RejectedError) as error:
        device.train(1)
    return error.value.cause


def test_commands_enroll_train_renew_and_complete(pool, run_command, issue_token, serial_number, tmp_path):
    (tmp_path / "notes.txt").write_text("\n".join([*NOTES, ""]))
    token_path = issue_token()
    options = ["--credential", token_path, "--serial-number", serial_number]
    state = ["--data-directory", tmp_path / "state"]
    assert "--data-directory" in run_command("complete", "pallet", *options)
    assert "--serial-number" in run_command("complete", "pallet", *options[:2], *state)

    with Device(["https://127.0.0.1:1"], token_path, tmp_path / "state", serial_number=serial_number):
        assert "--data-directory" in run_command("complete", "pallet", *options, *state)
    training = [*options, *state, "--notes", tmp_path / "notes.txt", "--steps=1"]
    for step_count, renewal in enumerate(([], ["--renew-credential"]), 1):
        assert (
            run_json_command("device", f"--url={pool.urls[1]}", *training, *renewal)["total_step_count"]
            == step_count
        )
    with Device(["https://127.0.0.1:1"], token_path, tmp_path / "state", serial_number=serial_number):
        assert "completion" in run_command("complete", "pallet", *options, *state, "--max-tokens=1")

    token = run_command("enrollment-tokens")["tokens"][-1]
    assert (token["token_id"], token["device_count"]) == (read_credential(token_path).id, 1)
    assert {path.stat().st_mode & 0o777 for path in [token_path, *tmp_path.glob("state/credentials/*")]} == {
        0o600
    }


def test_concurrent_claims_on_all_servers_respect_the_limit_and_have_one_owner(
    pool, issue_token, serial_number
):
    token = read_credential(issue_token(device_limit=6))
    claims = [(f"{serial_number}-{index // 2}", os.urandom(32)) for index in range(20)]

    def send_claims(shift):
        with ThreadPoolExecutor(len(claims)) as executor:
            urls = itertools.islice(itertools.cycle(pool.urls), shift, None)
            return list(executor.map(lambda url, claim: send_enrollment(url, token, *claim), urls, claims))

    replies = send_claims(0)
    granted = [reply for reply in replies if isinstance(reply, IssuedCredential)]

    assert len(granted) == len({reply.id for reply in granted}) == 6
    causes = sorted(reply.cause for reply in replies if reply not in granted)
    assert causes == ["device_id_in_use"] * 6 + ["enrollment_exhausted"] * 8
    assert send_claims(1) == replies


def test_unusable_tokens_get_their_causes_and_a_retry_still_succeeds(
    pool, operator, run_command, issue_token, serial_number, tmp_path
):
    url, secrets, secret = pool.urls[1], SecretsDirectory(pool.job.secrets_directory), os.urandom(32)
    token = read_credential(issue_token())
    credential = send_enrollment(url, token, serial_number, secret)
    assert run_command("enrollment-tokens", "--revoke", token.id)["tokens"][0]["is_revoked"]
    operator.execute_command(AddEnrollmentToken("old", "north", int(time.time()) - 1, 5))
    forged = create_secrets(tmp_path / "other").issue_credential(token.id, "north", Role.ENROLLMENT)

    for bearer, cause, text in (
        (token, "enrollment_revoked", "is revoked"),
        (secrets.issue_credential("old", "north", Role.ENROLLMENT), "enrollment_expired", "expired at"),
        (msgspec.structs.replace(token, token=forged.token), "unauthorized", "signature"),
        (secrets.issue_credential("unknown", "north", Role.ENROLLMENT), "unauthorized", "does not have"),
        (secrets.issue_credential(token.id, "north"), "unauthorized", "role=device"),
    ):
        reply = send_enrollment(url, bearer, "other")
        assert reply.cause == cause and text in reply.message
    assert send_enrollment(url, token, serial_number, secret) == credential
    assert "no enrollment token" in run_command("enrollment-tokens", "--revoke", "misspelled")


@pytest.mark.parametrize(("name", "secret"), [("", b""), ("a\n", b""), ("x" * 81, b""), ("a", b"short")])
def test_invalid_request_is_malformed(pool, name, secret):
    token = SecretsDirectory(pool.job.secrets_directory).issue_credential("any", "north", Role.ENROLLMENT)

    assert send_enrollment(pool.urls[0], token, name, secret).cause == "malformed"


def test_token_is_no_device_credential(pool, device, issue_token):
    device.connection.set_credential(read_credential(issue_token()))

    assert device.begin_step().cause == device.send_message("/v1/job", None).cause == "unauthorized"


def test_token_and_credential_files_never_share_an_id(
    pool, device, run_command, issue_token, serial_number, tmp_path, capsys
):
    device.take_step()  # Its credential is from another copy of the job.
    enrolled_path = SecretsDirectory(pool.job.secrets_directory).enrolled_devices_path
    enrolled_path.unlink(missing_ok=True)
    output = ["--site=north", f"--output-directory={tmp_path}"]
    enroll_offline = ["enroll", f"--job-directory={pool.job.path}", *output]
    assert main([*enroll_offline, "--device-id=earlier"]) == 0
    capsys.readouterr()
    token = read_credential(issue_token())
    assert main([*enroll_offline, "--device-id=later"]) == 1
    assert "pass --url" in capsys.readouterr().err
    assert run_command("enroll", *output, "--device-id=later")["device_count"] == 1

    for device_id in (device.device_id, "earlier", "later"):
        assert send_enrollment(pool.urls[2], token, device_id).cause == "device_id_in_use"
    assert send_enrollment(pool.urls[2], token, serial_number).id == serial_number
    assert "already issued" in run_command("enroll", *output, "--device-id", serial_number)
    assert run_command("revoke", "--device-id", serial_number)["unknown_device_ids"] == []


@pytest.mark.parametrize("is_renewal", [False, True])
def test_restart_after_a_lost_response_gets_the_same_credential(
    operator, open_device, issue_token, monkeypatch, is_renewal
):
    token_path, request_credential, issued = issue_token(device_limit=1), DeviceClient.request_credential, []
    if is_renewal:
        with open_device(token_path) as device:
            device.train(1)

    def lose_first_response(*arguments):
        issued.append(request_credential(*arguments))
        if len(issued) == 1:
            raise KeyboardInterrupt
        return issued[-1]

    monkeypatch.setattr(DeviceClient, "request_credential", lose_first_response)
    with open_device(token_path) as device, pytest.raises(KeyboardInterrupt):
        device.renew_credential()
    with open_device(token_path) as device:
        assert device.train(1) == 1

    assert issued == [issued[0]] * 2


def test_renewal_of_a_credential_file_invalidates_its_copies(pool, open_device, serial_number):
    credential = SecretsDirectory(pool.job.secrets_directory).issue_credential(serial_number, "north")
    with open_device(credential) as device:
        device.train(1)
        device.renew_credential()
    with open_device(credential) as device:
        assert device.train(1) == 1

    assert get_rejection_cause(open_device(credential, "copy")) == "unauthorized"


def test_wiped_device_enrolls_after_a_reset_and_keeps_its_front(
    run_command, open_device, issue_token, serial_number
):
    token_path = issue_token()
    with open_device(token_path) as device:
        device.train(2)
        digest = device.compute_digest()
    assert get_rejection_cause(open_device(token_path, "wiped")) == "device_id_in_use"
    assert "match no enrolled device" in run_command("reset-device", "--device-id=misspelled")

    run_command("reset-device", "--device-id", serial_number)

    with open_device(token_path, "wiped") as device:
        assert (device.synchronize(), device.compute_digest()) == (2, digest)
    assert get_rejection_cause(open_device(token_path)) == "device_id_in_use"


def test_devices_of_a_leaked_token_continue_with_the_next_one(run_command, open_device, issue_token):
    leaked_path = issue_token()
    with open_device(leaked_path) as device:
        device.train(1)
    run_command("enrollment-tokens", "--revoke", read_credential(leaked_path).id, "--reset-devices")

    assert get_rejection_cause(open_device(leaked_path)) == "enrollment_revoked"
    with open_device(issue_token()) as device:
        assert (device.train(1), device.step_count) == (1, 2)


def test_moved_device_keeps_its_steps_and_follows_the_new_site(operator, create_device, run_command):
    device = create_device(site="from")
    device.take_step()
    move = ["move-device", "--device-id", device.device_id, "--site=to"]
    assert "--allow-unknown-site" in run_command(*move)
    run_command(*move, "--allow-unknown-site")
    run_command("limit-site", "from", "--pause")
    assert device.take_step().sequence == 2
    run_command("limit-site", "to", "--pause", "--allow-unknown-site")

    assert retry_refusals(device.begin_step, "paused").cause == "paused"
    assert operator.get_device_status(device.device_id).assigned_site == "to"

    def count_steps_and_refusals():
        sites = {site.site: site for site in operator.get_status().sites}
        return [(sites[name].acked_step_count, sites[name].refusal_count > 0) for name in ("from", "to")]

    wait_until(lambda: count_steps_and_refusals()[1] == (1, True))
    assert count_steps_and_refusals()[0][0] == 1
