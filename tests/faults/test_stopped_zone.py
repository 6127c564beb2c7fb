"""The planned stop of one of two zones, under load."""

from splittune.cli.main import main
from tests.support.faults.deployment import TIMEOUT_SECONDS


def start_two_zones(create_deployment):
    # With these timeouts, a busy machine causes no eviction, which would count as a failure of the zone.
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

    deployment.wait_until(lambda: check_removal(1, "their stop leaves only zone='b'"), "the warning")

    assert pool.stop_server(0, TIMEOUT_SECONDS) == 0
    assert deployment.read_record().stopped_zone_member_ids == ("server-0",)
    step_count = deployment.read_record().step_count
    deployment.wait_until(lambda: check_removal(0, "`splittune shrink --server-count 2`"), "the removal")

    with deployment.create_client([1]) as client:
        deployment.wait_until(lambda: client.get_status().state == "paused", "the paused state")
    assert deployment.read_record().step_count == step_count
    deployment.wait_until(lambda: main(["shrink", "--server-count=2", *options]) == 0, "the shrink")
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
