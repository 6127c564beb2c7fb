"""With its default timeouts, a stopping pool of 0.2.0 may fail to save its optimizer state (journal/0510)."""

import signal

import pytest

from tests.support.backups import load_tiles
from tests.upgrade.deployment import CURRENT, assert_same_state


@pytest.mark.parametrize("is_state_deleted", [False, True])
@pytest.mark.parametrize(("release", "pool_settings"), [("0.2.0", ())])
def test_documented_upgrade_loses_no_optimizer_state(deployment, is_state_deleted):
    def check_state():
        assert_same_state(backup, deployment.create_backup(CURRENT, "after"))
        deployment.run_operator_command(CURRENT, "resume")
        assert deployment.run_device(deployment.released, "kept", 2)["total_step_count"] == 6
        deployment.assert_promises_hold()

    pool = deployment.pool
    deployment.train_on_release(2)
    deployment.run_operator_command(deployment.released, "pause")
    backup = deployment.create_backup(deployment.released, "before")
    pool.stop_servers()
    for server in pool.servers if is_state_deleted else ():
        for path in server.data_directory.glob("optimizer-*"):
            path.unlink()
    pool.use_launcher(CURRENT)
    pool.start_servers()

    if all(load_tiles(deployment.create_backup(CURRENT, "first-start"))[2]):
        assert not is_state_deleted
        check_state()
        return
    deployment.wait_for_any_log("stored no optimizer state")
    assert deployment.run_operator_command(CURRENT, "status")["state"] == "paused"
    pool.stop_servers(signal.SIGKILL)
    with deployment.restore_backup(backup):
        check_state()
