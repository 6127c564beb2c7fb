"""A pool whose servers have different instruction levels, and therefore different precisions."""

import safetensors.numpy

from splittune.job.training_settings import Schedule
from splittune.operations.verification.pool_evidence import save_pool_evidence
from splittune.operations.verification.read_recorder import digest_weights
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetPaused
from tests.support.faults.deployment import TIMEOUT_SECONDS
from tests.support.instruction_levels import build_level_environment


def test_servers_of_different_instruction_levels_hold_identical_weights(create_deployment) -> None:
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
    assert precisions == {"server-0": "float32", "server-1": "int8", "server-2": "int8"}
    digests = set()
    for index, server in enumerate(deployment.pool.servers):
        with deployment.create_client([index]) as client:
            digests.add(digest_weights(safetensors.numpy.load(client.download_checkpoint().safetensors)))
        assert "state digest" not in server.log_path.read_text()  # A mismatch is logged, then repaired.
    assert len(digests) == 1
    # Deep verification repeats the arithmetic of one CPU type only.
    report = verify_run(
        deployment.directory, deployment.job.path, is_deep=False, replay_seconds=TIMEOUT_SECONDS
    )
    assert report.is_passed, report.format_text()
