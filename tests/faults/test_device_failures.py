"""Devices that crash, lose or duplicate their state, or have a wrong clock."""

import shutil
import time
from pathlib import Path

from splittune.protocol.events import AckEvent, AckFields, RestoreEvent, StartEvent
from tests.support.faults.deployment import Deployment
from tests.support.faults.device_process import DeviceProcess


def crash_device(deployment: Deployment, device: DeviceProcess, crash_point: str) -> None:
    device.fault_file.set_faults(crash_point=crash_point)
    deployment.wait_for_occurrences(device.fault_file, crash_point)
    device.kill_process()
    device.fault_file.set_faults()


def test_devices_crash_between_ack_and_apply(deployment: Deployment) -> None:
    lost_ack_counts = {"before_log": 1, "during_log": 1, "before_apply": 0}
    for device, (crash_point, lost_count) in zip(deployment.devices, lost_ack_counts.items(), strict=False):
        crash_device(deployment, device, crash_point)
        acked_sequence = device.get_last_ack().sequence
        if crash_point == "during_log":  # A power loss tears the event log too.
            device.event_path.write_bytes(device.event_path.read_bytes()[:-700])

        device.start_process()
        deployment.wait_for_progress()
        assert device.list_events(StartEvent)[-1].sequence == acked_sequence - lost_count
    deployment.assert_promises_hold()


def test_device_loses_its_state(deployment: Deployment) -> None:
    device = deployment.devices[0]
    device.kill_process()
    shutil.rmtree(device.data_directory)

    device.start_process()
    deployment.assert_promises_hold()
    assert device.list_events(RestoreEvent)[0].sequence == 1


def test_device_is_restored_from_an_old_backup(deployment: Deployment, tmp_path: Path) -> None:
    device = deployment.devices[0]
    deployment.stop_devices([device])
    backup_sequence = device.get_last_ack().sequence
    shutil.copytree(device.data_directory, tmp_path / "backup")
    device.start_process()
    deployment.wait_for_progress()
    deployment.stop_devices([device])
    shutil.rmtree(device.data_directory)
    (tmp_path / "backup").rename(device.data_directory)

    device.start_process()
    deployment.assert_promises_hold()
    assert device.list_events(RestoreEvent)[0].sequence == backup_sequence + 1


def test_device_and_its_clone_train_concurrently(deployment: Deployment) -> None:
    device = deployment.devices[0]
    deployment.stop_devices([device])
    clone = deployment.add_device(0, "clone")
    shutil.copytree(device.data_directory, clone.data_directory)

    device.start_process()
    clone.start_process()
    deployment.wait_for_progress(step_count=10)
    deployment.assert_promises_hold()
    device_steps, clone_steps = (
        {ack.step_number for ack in owner.list_events(AckFields)} for owner in (device, clone)
    )
    assert len(device_steps & clone_steps) >= 10


def test_device_clocks_jump(deployment: Deployment) -> None:
    past_device, future_device = deployment.devices[:2]
    past_device.fault_file.set_faults(clock_offset_seconds=-time.time())
    future_device.fault_file.set_faults(clock_offset_seconds=1e8)
    deployment.wait_until(
        lambda: (
            past_device.get_last_ack().time < 1e6 and future_device.get_last_ack().time > time.time() + 1e7
        ),
        "acks with wrong times",
    )
    deployment.assert_promises_hold()


def test_device_returns_after_log_truncation_without_its_last_ack(deployment: Deployment) -> None:
    device = deployment.devices[0]
    crash_device(deployment, device, "before_ack")
    missing_sequence = device.get_last_ack().sequence + 1
    version = deployment.read_record().version
    deployment.wait_for_snapshot()
    deployment.kill_servers(range(3))  # Afterwards only the snapshot's session table has the ack.
    deployment.start_servers()

    device.start_process()
    deployment.assert_promises_hold()
    [ack] = [ack for ack in device.list_events(AckEvent) if ack.sequence == missing_sequence]
    assert ack.scored_version < version
