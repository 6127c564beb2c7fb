"""Verification can fail: each silent bug, injected into real processes, violates the expected promise."""

import pytest
from msgspec.structs import replace

from splittune.cli.main import main
from splittune.operations.verification.read_recorder import (
    RecordingReader,
    append_read,
    create_read_log,
    load_reads,
)
from splittune.operations.verification.report import PromiseOutcome, Report
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.events import AckFields
from tests.support.faults.deployment import TIMEOUT_SECONDS, Deployment


@pytest.fixture
def start_with_bug(create_deployment):
    def start_deployment(
        bug: str, server_indexes: tuple[int, ...] = (1,), **pool_settings: object
    ) -> Deployment:
        # A spurious eviction on a busy machine would discard the one faulty round.
        timeouts = {"peer_timeout_seconds": 5.0, "lag_timeout_seconds": 60.0}
        deployment = create_deployment(server_count=2, pool_settings=timeouts | pool_settings)
        for index in server_indexes:
            deployment.server_faults[index].set_faults(bug=bug)
        deployment.start_training()
        return deployment

    return start_deployment


def list_acks(deployment: Deployment) -> list[AckFields]:
    return [ack for device in deployment.devices for ack in device.list_events(AckFields)]


def wait_for_faulty_ack(deployment: Deployment) -> AckFields:
    def find_ack() -> AckFields | None:
        payload_hashes = deployment.server_faults[1].list_occurrences("bug")
        return next((ack for ack in list_acks(deployment) if ack.payload_hash in payload_hashes), None)

    return deployment.wait_until(find_ack, "the ack of the faulty step")


def get_named_steps(report: Report, promise: str) -> set[int]:
    """Assert that promise is the only one that failed, and return the steps that its violations name."""
    expected_verdicts = dict.fromkeys(report.verdicts, PromiseOutcome.PASSED) | {
        promise: PromiseOutcome.VIOLATED
    }
    assert report.verdicts == expected_verdicts, report.format_text()
    return {number for violation in report.promises[promise].violations for number in violation.step_numbers}


@pytest.mark.parametrize(
    ("bug", "promise"), [("tear_pair", "P2"), ("double_gradient", "P1"), ("lose_gradient", "P1")]
)
def test_deep_mode_names_the_one_faulty_step(start_with_bug, capsys, bug: str, promise: str) -> None:
    deployment = start_with_bug(bug)
    ack = wait_for_faulty_ack(deployment)
    deployment.wait_for_progress()

    assert get_named_steps(deployment.verify_promises(), promise) == {ack.step_number}
    assert main(["verify", str(deployment.directory)]) == 0  # The records are consistent.
    assert main(["verify", str(deployment.directory), "--deep"]) == 1
    assert (
        f"step {ack.step_number} (device {ack.device_id}, sequence {ack.sequence})" in capsys.readouterr().out
    )


def test_deep_mode_passes_no_checkpoint_that_it_has_not_reproduced(create_deployment) -> None:
    deployment = create_deployment(server_count=2)
    deployment.start_servers()
    with deployment.create_client() as client:
        first_read = RecordingReader(client, deployment.directory).read_pool(is_checkpoint=True)
    append_read(create_read_log(deployment.directory), first_read)
    deployment.start_training()
    deployment.wait_for_progress()
    assert deployment.verify_promises().is_passed
    reads = load_reads(deployment.directory, deployment.job.load_settings().job_id)
    last_read = max(reads, key=lambda read: read.version)

    def verify_reads(*reads) -> dict[str, PromiseOutcome]:
        for path in create_read_log(deployment.directory).parent.glob("reads-*"):
            path.unlink()
        for read in reads:
            append_read(create_read_log(deployment.directory), read)
        return verify_run(deployment.directory, deployment.job.path, is_deep=True).verdicts

    verdicts = verify_reads(replace(last_read, checkpoint_digest="other weights"))
    assert (verdicts["P1"], verdicts["P4"]) == (PromiseOutcome.VIOLATED, PromiseOutcome.UNVERIFIED)
    verdicts = verify_reads(replace(first_read, checkpoint_digest="other weights"))
    assert verdicts["P4"] is PromiseOutcome.VIOLATED


def test_doubled_client_update_violates_p3(create_deployment) -> None:
    deployment = create_deployment(server_count=2)
    device = deployment.devices[0]
    device.fault_file.set_faults(bug="double_update")
    deployment.start_training()
    deployment.wait_for_occurrences(device.fault_file, "bug")

    [sequence] = device.fault_file.list_occurrences("bug")
    [ack] = [ack for ack in device.list_events(AckFields) if ack.sequence == int(sequence)]
    assert ack.step_number in get_named_steps(deployment.verify_promises(), "P3")


@pytest.mark.parametrize("has_next_grant", [False, True])
def test_ack_before_fsync_violates_p1_after_a_power_loss(start_with_bug, has_next_grant: bool) -> None:
    deployment = start_with_bug("ack_and_grant_before_fsync" if has_next_grant else "ack_before_fsync")
    for device in deployment.devices:
        device.may_fail = True
    deployment.server_faults[1].set_faults(crash_point="before_fsync")
    ack = wait_for_faulty_ack(deployment)
    # The device's next request has a hash chain that the pool has not committed.
    [device] = [device for device in deployment.devices if device.device_id == ack.device_id]
    if has_next_grant:  # The grant's ticket signs that hash chain, which proves a rollback.
        evidence = f"lost acked steps: device_id={device.device_id!r} has a ticket"
        deployment.wait_until(
            lambda: any(evidence in server.log_path.read_text() for server in deployment.pool.servers),
            "the detection of the rollback",
        )
    else:
        assert device.wait_for_exit(TIMEOUT_SECONDS) == 1
        assert "diverged" in device.log_path.read_text()

    deployment.kill_servers(range(2))
    deployment.stop_devices(deployment.devices)
    deployment.clear_faults()
    for index in range(2):
        deployment.drop_unsynced_writes(index)
    deployment.start_servers()

    violations = deployment.verify_promises().promises["P1"].violations
    assert [ack.step_number] in [violation.step_numbers for violation in violations]


def test_step_past_the_staleness_bound_violates_p5(start_with_bug) -> None:
    deployment = start_with_bug("ignore_staleness_bound", (0, 1), max_staleness_versions=4)
    device = deployment.devices[0]
    device.fault_file.set_faults(is_upload_held=True)
    deployment.wait_for_occurrences(device.fault_file, "held_upload")
    deployment.wait_for_progress(deployment.devices[1:], step_count=6)
    device.fault_file.set_faults()
    deployment.wait_for_progress()

    named_steps = get_named_steps(deployment.verify_promises(), "P5")
    assert named_steps == {ack.step_number for ack in list_acks(deployment) if ack.staleness > 4}


@pytest.mark.parametrize(
    ("bug", "is_deep"),
    [("serve_old_checkpoint", False), ("serve_old_weights", True), ("serve_old_live_weights", True)],
)
def test_old_checkpoint_read_violates_p4(start_with_bug, bug: str, is_deep: bool) -> None:
    deployment = start_with_bug(bug)
    with deployment.create_client([1]) as client:
        client.download_checkpoint()
    deployment.wait_for_progress()
    deployment.verify_promises()

    report = verify_run(deployment.directory, deployment.job.path, is_deep=is_deep)
    assert get_named_steps(report, "P4")
