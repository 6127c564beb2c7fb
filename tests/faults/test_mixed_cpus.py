"""A pool whose servers have different instruction levels, and therefore different precisions."""

import pytest
import safetensors.numpy
from msgspec.structs import replace

from splittune.job.training_settings import Schedule
from splittune.operations.verification.pool_evidence import (
    PoolEvidence,
    load_pool_evidence,
    save_pool_evidence,
    write_pool_evidence,
)
from splittune.operations.verification.read_recorder import digest_weights
from splittune.operations.verification.report import PromiseOutcome
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetPaused
from tests.faults.test_injected_bugs import get_named_steps, wait_for_faulty_ack
from tests.support.faults.deployment import TIMEOUT_SECONDS
from tests.support.instruction_levels import build_level_environment


def test_servers_of_different_instruction_levels_hold_identical_weights_and_verify(create_deployment) -> None:
    deployment = create_deployment()
    # Only this schedule keeps an average of the weights, which each server computes itself.
    assert deployment.job.load_settings().training.schedule is not Schedule.LINEAR
    for server, level in zip(deployment.pool.servers, ("sse2", "avx2"), strict=False):
        server.environment = server.environment | build_level_environment(level)
    deployment.start_training()

    # The restarted server replays updates that the other levels computed.
    deployment.kill_servers([0])
    deployment.wait_for_progress()
    deployment.start_servers()
    deployment.wait_for_progress(step_count=10)

    deployment.stop_devices(deployment.devices)
    with deployment.create_client() as client:
        client.execute_command(SetPaused(True))
        save_pool_evidence(client, deployment.directory)
        servers = client.wait_until_serving(3, TIMEOUT_SECONDS).servers
    precisions = {server.member_id: server.figures.precision for server in servers}
    assert precisions == {"server-0": "float32", "server-1": "int16", "server-2": "int16"}
    digests = set()
    for index, server in enumerate(deployment.pool.servers):
        with deployment.create_client([index]) as client:
            digests.add(digest_weights(safetensors.numpy.load(client.download_checkpoint().safetensors)))
        assert "state digest" not in server.log_path.read_text()  # A mismatch is logged, then repaired.
    assert len(digests) == 1
    report = verify_run(
        deployment.directory, deployment.job.path, is_deep=True, replay_seconds=TIMEOUT_SECONDS
    )
    assert report.is_passed, report.format_text()
    evidence = load_pool_evidence(deployment.directory)
    assert report.promises["P1"].evidence["recomputed gradients"] == len(evidence.steps)
    assert len(evidence.summary.arithmetic_history.arithmetics) == 3

    # A machine that cannot run one server's instructions finds neither a violation nor a pass.
    history = evidence.summary.arithmetic_history
    arithmetics = tuple(
        arithmetic if arithmetic.kernel_features else replace(arithmetic, machine="riscv64")
        for arithmetic in history.arithmetics
    )
    summary = replace(evidence.summary, arithmetic_history=replace(history, arithmetics=arithmetics))
    write_pool_evidence(PoolEvidence(summary, evidence.steps), deployment.directory)
    report = verify_run(
        deployment.directory, deployment.job.path, is_deep=True, replay_seconds=TIMEOUT_SECONDS
    )
    assert not report.has_violation, report.format_text()
    assert (
        report.verdicts["P1"] == report.verdicts["P2"] == report.verdicts["P4"] == PromiseOutcome.UNVERIFIED
    )
    assert "riscv64" in report.format_text()


@pytest.mark.parametrize(("bug", "copy_count"), [("lose_gradient", 0), ("double_gradient", 2)])
def test_deep_mode_names_a_faulty_gradient_in_a_mixed_pool(
    create_deployment, bug: str, copy_count: int
) -> None:
    # A spurious eviction on a busy machine would discard the one faulty round.
    timeouts = {"peer_timeout_seconds": 5.0, "lag_timeout_seconds": 60.0}
    deployment = create_deployment(server_count=2, pool_settings=timeouts)
    deployment.pool.servers[1].environment = deployment.pool.servers[1].environment | build_level_environment(
        "avx2"
    )
    deployment.server_faults[1].set_faults(bug=bug)
    deployment.start_training()
    ack = wait_for_faulty_ack(deployment)
    deployment.wait_for_progress()

    report = deployment.verify_promises()
    assert get_named_steps(report, "P1") == {ack.step_number}
    assert f"was applied {copy_count} times" in report.format_text()
