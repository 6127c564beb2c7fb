"""Released devices whose int8 upload is in flight while their pool is upgraded."""

import json
import signal
import subprocess

import pytest

from splittune.emulation.pool.processes import ProcessGroup
from tests.upgrade.deployment import CURRENT, TIMEOUT_SECONDS

# Holds the second upload until stdin has a line. With "committed", the old pool has acked it by then.
DEVICE_SCRIPT = """
import json, sys
import msgspec
from splittune.device import Device
from splittune.device.client import DeviceClient

url, credential_path, data_directory, mode, *notes = sys.argv[1:]
encodings, submit_step = [], DeviceClient.submit_step

def submit_after_upgrade(client, body):
    encodings.append(msgspec.msgpack.decode(body)["payload"].get("encoding", "float16"))
    if len(encodings) == 2:
        if mode == "committed":
            submit_step(client, body)
        print(flush=True)
        input()
    return submit_step(client, body)

DeviceClient.submit_step = submit_after_upgrade
with Device(url, credential_path, data_directory, notes) as device:
    token_count = 0
    while (result := device.run_step()).ack:
        token_count += result.token_count
    print(json.dumps([encodings, token_count, device.compute_digest()]))
"""
# Each note fills a step. A device skips a single note whose upload is an `invalid_payload`.
NOTES = [f"pallet {index} is short, " * 5 for index in range(4)]


@pytest.fixture
def server_count() -> int:
    return 1


@pytest.mark.parametrize(
    ("release", "pool_settings"),
    [("0.3.0", ()), ("0.3.1", ("uses_int8_passes=true",))],
    ids=["0.3.0", "0.3.1"],
)
def test_no_note_is_skipped_or_repeated(deployment):
    directory, pool, python = deployment.directory, deployment.pool, deployment.released[:-2]

    def start_device(device_id, mode):
        arguments = [pool.urls[0], str(directory / f"{device_id}.json"), str(directory / device_id), mode]
        command = [*python, "-c", DEVICE_SCRIPT, *arguments, *NOTES]
        return group.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    with ProcessGroup() as group:
        devices = {"kept": start_device("kept", "unsent"), "lost": start_device("lost", "committed")}
        assert [device.stdout.readline() for device in devices.values()] == [b"\n", b"\n"]
        pool.upgrade_servers(signal.SIGTERM)
        devices["upgraded"] = start_device("upgraded", "unsent")  # The control uploads only float16.
        outputs = {name: device.communicate(b"\n", TIMEOUT_SECONDS)[0] for name, device in devices.items()}

    results = {name: json.loads(output) for name, output in outputs.items()}
    control_encodings, expected_token_count, _ = results["upgraded"]
    assert set(control_encodings) == {"float16"}
    for device_id in ("kept", "lost"):
        encodings, token_count, _ = results[device_id]
        assert (encodings[1], encodings[-1]) == ("int8", "float16")
        assert token_count == expected_token_count
    # Both releases continue in a directory with front-int8.onnx.
    assert any((directory / "kept").rglob("front-int8.onnx"))
    command = [*deployment.released, *deployment.build_device_arguments("kept", "--steps=1")]
    for _ in range(2):  # The first run saves the new pool's description of the job.
        assert "differs" not in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert deployment.run_device(CURRENT, "lost", 0)["front_digest"] == results["lost"][2]
