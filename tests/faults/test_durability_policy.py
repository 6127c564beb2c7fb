"""A pool that cannot meet its durability policy, under load."""

from splittune.cli.main import main
from tests.operations.recovery.test_missing_data import destroy_pool, run_backup, run_restore
from tests.support.faults.deployment import TIMEOUT_SECONDS


def start_two_zones(create_deployment):
    deployment = create_deployment(pool_settings={"peer_timeout_seconds": 8.0, "lag_timeout_seconds": 30.0})
    for server, zone in zip(deployment.pool.servers, "abb", strict=True):
        server.zone = zone
    deployment.start_training()
    return deployment


def test_removal_of_the_second_zone_suspends_training_until_a_shrink(create_deployment, capsys):
    deployment = start_two_zones(create_deployment)
    pool = deployment.pool
    options = [f"--url={pool.urls[1]}", f"--credential={pool.secrets.operator_credential_path}"]

    def check_removal(expected_code, expected_warning):
        exit_code = main(["check-removal", "server-0", *options])
        return expected_warning in capsys.readouterr().err and exit_code == expected_code

    deployment.wait_until(lambda: check_removal(1, "their stop leaves 2 copies in 1 zone"), "the warning")

    assert pool.stop_server(0, TIMEOUT_SECONDS) == 0
    step_count = deployment.read_record().step_count
    deployment.wait_until(lambda: check_removal(1, "`splittune shrink --server-count 2`"), "the remedy")

    with deployment.create_client([1]) as client:
        status = client.get_status()
    assert (status.state, status.min_copy_count, status.min_zone_count) == ("unavailable", 2, 2)
    assert deployment.read_record().step_count == step_count
    deployment.wait_until(lambda: main(["shrink", "--server-count=2", *options]) == 0, "the shrink")
    deployment.wait_until(lambda: check_removal(0, ""), "the removal")
    deployment.assert_promises_hold()


def test_refused_devices_raise_a_stall_until_the_second_zone_returns(create_deployment):
    deployment = start_two_zones(create_deployment)
    with deployment.create_client([1]) as client:

        def list_warning_kinds():
            return [warning.kind for warning in client.get_status().warnings]

        assert deployment.pool.stop_server(0, TIMEOUT_SECONDS) == 0
        deployment.wait_until(lambda: "stall" in list_warning_kinds(), "the stall")
        deployment.pool.start_server(0)
        deployment.wait_until(lambda: "stall" not in list_warning_kinds(), "the end of the stall")
    deployment.assert_promises_hold()


def test_restored_pool_keeps_the_policy_until_an_operator_changes_it(create_deployment, tmp_path, capsys):
    deployment = create_deployment(device_count=0)
    pool = deployment.pool
    command = [
        "set-durability",
        f"--url={pool.urls[0]}",
        f"--credential={pool.secrets.operator_credential_path}",
    ]
    deployment.start_servers()
    deployment.wait_for_members(range(3))
    assert main([*command, "--min-zones=2"]) == 1
    assert "allow only 3 copies in 1 zone" in capsys.readouterr().err
    deployment.wait_until(lambda: main([*command, "--min-copies=3"]) == 0, "the change")
    run_backup(deployment, tmp_path / "backup")
    destroy_pool(deployment)
    assert run_restore(deployment, tmp_path / "backup") == 0

    for index in range(2):
        pool.start_server(index)
    with deployment.create_client([0]) as client:

        def has_warning():
            return any(
                w.kind == "policy_unmet" and "3 copies" in w.message for w in client.get_status().warnings
            )

        deployment.wait_until(has_warning, "the warning")
        assert not deployment.read_record().members
        assert main([*command, "--min-copies=2"]) == 0
        deployment.wait_for_members(range(2))
        assert not has_warning()
