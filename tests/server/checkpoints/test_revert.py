"""`splittune revert`, `checkpoints --save` and their requests, on real servers."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import safetensors.numpy

from splittune.cli.main import main
from splittune.operations.client import OperatorClient, OperatorRejectedError, OperatorUnavailableError
from splittune.protocol.checkpoint_catalog import MAX_NAMED_COUNT, SavedCheckpoint
from splittune.protocol.control import (
    AddNamedCheckpoint,
    DeleteCheckpoint,
    RevertWeights,
    SetPinnedCheckpoint,
)
from splittune.protocol.messages import Ack
from splittune.protocol.steering import Revert
from tests.support.raw_devices import TIMEOUT_SECONDS


@pytest.fixture(autouse=True)
def empty_catalog(operator):
    operator.execute_command(SetPinnedCheckpoint(None))
    for entry in operator.list_checkpoints():
        operator.execute_command(DeleteCheckpoint(entry.version))


def read_weights(operator):
    tensors = safetensors.numpy.load(operator._send_request("GET", "/checkpoint"))
    return {name: tensor.tobytes() for name, tensor in tensors.items()}


def request_revert(operator, version, after_version):
    return operator._request_json("POST", f"/revert?{version=}&{after_version=}", Revert, b"")


def test_revert_restores_both_kinds_of_weights_and_can_be_undone(pool, operator, device, capsys):
    def run_command(*arguments):
        credential = f"--credential={pool.secrets.operator_credential_path}"
        assert main([*arguments, f"--url={pool.urls[1]}", credential, "--timeout-seconds=120"]) == 0
        return capsys.readouterr().out

    for _ in range(3):
        device.take_step()
    assert "good" in run_command("checkpoints", "--save=good")
    good_weights, good_version = read_weights(operator), operator.find_checkpoint("good").version
    operator.pin_checkpoint(version=good_version)
    device.take_step()
    bad_weights, before, grant = read_weights(operator), operator.get_version(), device.obtain_grant()

    output = run_command("revert", "--checkpoint=good")

    after = operator.get_version()
    revert = after.reverts[-1]
    assert read_weights(operator) == good_weights != bad_weights
    assert not [path for server in pool.servers for path in server.data_directory.glob("prepared-*")]
    assert before.version == revert.undo_version < revert.version < after.version
    assert before.step_count == revert.step_count == after.step_count
    assert f"--checkpoint {revert.undo_version}`" in output and "pinned" not in output
    assert f"version {revert.version} restored version {good_version}" in run_command("status")
    assert isinstance(ack := device.submit_step(grant.ticket), Ack) and ack.scored_version >= revert.version

    output = run_command("revert", f"--checkpoint=before-revert-{revert.undo_version}")
    assert read_weights(operator) == bad_weights
    assert f"Completions still use the pinned version {good_version}" in output


def test_repeated_and_concurrent_requests_revert_once(pool, operator, device):
    version = operator.pin_checkpoint().version
    device.take_step()
    before = operator.get_version()

    def request_on(url):
        with OperatorClient([url], pool.operator_credential, TIMEOUT_SECONDS) as client:
            return request_revert(client, version, before.version)

    with ThreadPoolExecutor(4) as executor:
        [revert] = set(executor.map(request_on, [*pool.urls, pool.urls[0]]))
    device.take_step()
    weights = read_weights(operator)

    assert request_on(pool.urls[2]) == revert and read_weights(operator) == weights
    assert operator.get_version().reverts == (*before.reverts, revert)
    assert [entry.version for entry in operator.list_checkpoints()] == [version, revert.undo_version]
    with pytest.raises(OperatorRejectedError, match="another revert has committed"):
        request_revert(operator, revert.undo_version, before.version)


def test_repeated_save_keeps_one_checkpoint_and_does_not_undo_a_deletion(operator, device):
    path = f"/checkpoint?name=a%26b&after_version={operator.get_version().version}"
    saved = operator._request_json("POST", path, SavedCheckpoint, b"")
    device.take_step()

    assert operator._request_json("POST", path, SavedCheckpoint, b"") == saved
    assert [(entry.name, entry.is_pinned) for entry in operator.list_checkpoints()] == [("a&b", False)]
    operator.execute_command(DeleteCheckpoint(saved.version))
    with pytest.raises(OperatorRejectedError, match="another command has set"):
        operator._request_json("POST", path, SavedCheckpoint, b"")
    assert operator.list_checkpoints() == []


def test_invalid_requests_change_nothing(operator, device):
    for index in range(MAX_NAMED_COUNT):
        version = operator.save_checkpoint(f"name-{index}").version
    before, checkpoint = operator.get_version(), SavedCheckpoint(version=version, sha256="0" * 64)

    for arguments, message in [
        ((version, before.version), "at most 8 checkpoints can have a name; delete one first"),
        ((-1, before.version), "keeps no checkpoint of version=-1"),
        ((10**30, before.version), "version"),
        ((version, before.version + 1), "is beyond the pool's version"),
        ((version, -1), "invalid query"),
    ]:
        with pytest.raises(OperatorRejectedError, match=message):
            request_revert(operator, *arguments)
    for command in (
        RevertWeights(checkpoint, checkpoint, operator.get_status().epoch),
        AddNamedCheckpoint(checkpoint),
    ):
        with pytest.raises(OperatorRejectedError, match="only a server can issue"):
            operator.execute_command(command)
    for name, message in [("name-0", "belongs to"), ("other", "at most 8"), ("12", "a number"), ("", "name")]:
        with pytest.raises(OperatorRejectedError, match=message):
            operator.save_checkpoint(name)

    assert operator.get_version() == before


def test_damaged_copies_are_never_restored(pool, operator, device, tmp_path):
    device.take_step()
    weights, pinned = read_weights(operator), operator.pin_checkpoint()
    paths = [s.data_directory / "checkpoints" / f"{pinned.sha256}.safetensors" for s in pool.servers]
    device.take_step()
    before, content = operator.get_version(), paths[0].read_bytes()
    for index in range(3):
        pool.pause_server(index)
    for path in paths:
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    for index in range(3):
        pool.resume_server(index)

    with (
        OperatorClient(pool.urls, pool.operator_credential, 2) as client,
        pytest.raises(OperatorUnavailableError),
    ):
        request_revert(client, pinned.version, before.version)
    assert operator.get_version().reverts == before.reverts

    (tmp_path / "copy").write_bytes(content)
    (tmp_path / "copy").rename(paths[2])
    request_revert(operator, pinned.version, before.version)
    assert read_weights(operator) == weights
