"""A server that delays every round, but never for the lag timeout."""

import pytest


@pytest.mark.parametrize("index", [0, 2])  # The first is the coordinator.
def test_slow_owner_loses_its_tiles_without_a_new_epoch(create_deployment, index: int) -> None:
    # A spurious eviction on a busy machine would raise the epoch.
    deployment = create_deployment(pool_settings={"peer_timeout_seconds": 5.0, "lag_timeout_seconds": 60.0})
    deployment.start_training()
    epoch, faults = deployment.read_record().epoch, deployment.server_faults[index]

    def list_versions(name: str) -> list[int]:
        return [int(value) for value in faults.list_occurrences(name)]

    faults.set_faults(compute_delay_seconds=1.5)
    deployment.wait_for_occurrences(faults, "slow_compute")
    first_slow_version = min(list_versions("slow_compute"))
    demotion_version, *_ = deployment.wait_until(
        lambda: [version for version in list_versions("demoted_after_plan") if version >= first_slow_version],
        "the demotion",
    )
    deployment.wait_until(lambda: deployment.read_record().version > demotion_version, "the next round")
    deployment.wait_for_progress()

    # The plan that causes the demotion is the last one that may assign tiles to the member.
    assert max(list_versions("slow_compute")) <= demotion_version
    assert f"server-{index} delays the rounds" in deployment.pool.servers[index].log_path.read_text()
    assert deployment.read_record().epoch == epoch
    deployment.clear_faults()
    deployment.assert_promises_hold()


def test_truncated_rounds_pass_deep_verification(create_deployment) -> None:
    # Only a server with over 1,024 tokens in a round can drop steps.
    deployment = create_deployment(
        server_count=2,
        device_count=14,
        device_settings={"mean_step_tokens": 256, "step_tokens_sigma": 0.1},
        pool_settings={"min_round_seconds": 0.5},
    )
    for faults in deployment.server_faults:
        faults.set_faults(is_always_truncated=True)
    deployment.start_training()

    deployment.wait_until(
        lambda: sum(len(faults.list_occurrences("truncation")) for faults in deployment.server_faults) >= 5,
        "five truncated computations",
    )

    deployment.assert_promises_hold()


def test_rounds_with_stale_steps_pass_deep_verification(create_deployment) -> None:
    deployment = create_deployment(
        server_count=2,
        device_count=24,
        device_settings={"mean_step_tokens": 96},
        pool_settings={"max_stale_fraction": 0.25},
    )
    for faults in deployment.server_faults:
        faults.set_faults(has_permanent_backlog=True, compute_delay_seconds=0.5)
    deployment.start_training()

    deployment.wait_until(
        lambda: all(len(faults.list_occurrences("stale_steps")) >= 3 for faults in deployment.server_faults),
        "stale steps on both servers",
    )

    deployment.clear_faults()
    deployment.assert_promises_hold()


def test_streamed_rounds_pass_deep_verification(create_deployment) -> None:
    deployment = create_deployment(server_count=2, device_count=30, device_settings={"mean_step_tokens": 200})
    for faults in deployment.server_faults:
        faults.set_faults(is_always_busy=True, compute_delay_seconds=0.3)
    deployment.start_training()

    deployment.wait_until(
        lambda: (
            sum(len(faults.list_occurrences("streamed_steps")) for faults in deployment.server_faults) >= 5
        ),
        "five computations that received further steps",
    )

    deployment.clear_faults()
    deployment.assert_promises_hold()
