"""Loss, duplication, gaps and delay between devices and servers."""

import time

import msgspec
import pytest

from splittune.protocol.events import RefusalEvent
from splittune.protocol.messages import Ack, RefusalCause
from tests.support.faults.deployment import Deployment


def test_every_link_loses_two_percent_of_its_packets(create_deployment) -> None:
    deployment = create_deployment()
    fault_files = [device.fault_file for device in deployment.devices]
    for fault_file in (*fault_files, *deployment.server_faults):
        fault_file.set_faults(packet_loss=0.02)

    deployment.start_training()
    deployment.wait_until(
        lambda: sum(bool(fault_file.list_occurrences("retransmission")) for fault_file in fault_files) >= 4,
        "retransmissions on 4 devices",
    )
    deployment.assert_promises_hold()


@pytest.mark.parametrize(
    ("faults", "occurrence"), [({"request_loss": 0.3}, "lost_request"), ({"ack_loss": 0.5}, "lost_ack")]
)
def test_messages_are_lost(deployment: Deployment, faults: dict[str, float], occurrence: str) -> None:
    for device in deployment.devices:
        device.fault_file.set_faults(**faults)
    for device in deployment.devices:
        deployment.wait_for_occurrences(device.fault_file, occurrence, 5)

    deployment.clear_faults()
    deployment.assert_promises_hold()


def test_concurrent_and_delayed_duplicates_get_the_original_ack(deployment: Deployment) -> None:
    devices = deployment.devices[:2]
    for device in devices:
        device.fault_file.set_faults(duplicate_delays_seconds=(0.0, 0.1, 3.0))
    for device in devices:
        deployment.wait_for_occurrences(device.fault_file, "duplicate_ack", 10)
        deployment.wait_for_occurrences(device.fault_file, "duplicate_after_3.0", 10)

    deployment.assert_promises_hold()
    with deployment.create_client() as client:
        for device in devices:
            replies = device.fault_file.list_occurrences("duplicate_ack")
            acks = {msgspec.json.decode(reply, type=Ack) for reply in replies}
            assert acks <= set(client.read_device_acks(device.device_id))


def test_devices_roam_for_five_seconds(deployment: Deployment) -> None:
    roaming_devices, connected_devices = deployment.devices[:4], deployment.devices[4:]
    for device in roaming_devices:
        device.fault_file.set_faults(is_offline=True)
    for device in roaming_devices:
        deployment.wait_for_occurrences(device.fault_file, "lost_request")
    time.sleep(5)
    deployment.wait_for_progress(connected_devices)

    deployment.clear_faults()
    deployment.assert_promises_hold()


def test_upload_past_the_staleness_bound_is_refused(create_deployment) -> None:
    deployment = create_deployment(pool_settings={"max_staleness_versions": 4})
    deployment.start_training()

    device = deployment.devices[0]
    device.fault_file.set_faults(is_upload_held=True)
    deployment.wait_for_occurrences(device.fault_file, "held_upload")
    stale_sequence = device.get_last_ack().sequence + 1
    deployment.wait_for_progress(deployment.devices[1:], step_count=6)

    deployment.clear_faults()
    deployment.assert_promises_hold()
    refusals = {(event.sequence, event.cause) for event in device.list_events(RefusalEvent)}
    assert (stale_sequence, RefusalCause.STALE) in refusals
