"""Loss and rollback of a real etcd under load. Deep verification shows that no acked step is lost."""

import shutil

import pytest

from splittune.cli.main import main
from tests.support.faults.deployment import TIMEOUT_SECONDS
from tests.support.jobs import copy_tiny_job


def inspect_log(deployment, index, *arguments):
    command = ["inspect-log", f"--job-directory={deployment.job.path}", f"--member-id=server-{index}"]
    command += [f"--data-directory={deployment.get_data_directory(index)}"]
    return main([*command, f"--output-file={deployment.directory / f'report-{index}.json'}", *arguments])


def recover_metadata(deployment, indexes, *arguments):
    assert not any(inspect_log(deployment, index) for index in indexes)
    paths = [str(deployment.directory / f"report-{index}.json") for index in indexes]
    command = ["recover-metadata", *paths, f"--job-directory={deployment.job.path}"]
    return main([*command, *deployment.etcd.build_serve_arguments(), *arguments])


def erase_etcd(deployment):
    deployment.etcd.kill_all_members()
    shutil.rmtree(deployment.etcd.members[0].data_directory)
    deployment.etcd.start_all_members()


def wait_for_server_errors(deployment):
    for server in deployment.pool.servers:
        assert server.get_process().wait(TIMEOUT_SECONDS) == 1
        server.process = None


def test_recovery_after_a_rollback(deployment, tmp_path, capsys):
    assert inspect_log(deployment, 0) == 1
    assert "in use by another process" in capsys.readouterr().err
    deployment.etcd.save_backup(tmp_path / "old.db")
    deployment.wait_for_snapshot()
    deployment.wait_for_members(range(3))
    deployment.etcd.restore_backup(tmp_path / "old.db")
    wait_for_server_errors(deployment)

    other_job = copy_tiny_job(tmp_path / "other", job_id="other")
    assert inspect_log(deployment, 0, f"--job-directory={other_job.path}") == 1
    assert "does not belong to job_id=other" in capsys.readouterr().err
    assert recover_metadata(deployment, range(3)) == 0
    deployment.start_servers()
    deployment.wait_for_progress()

    old_paths = map(str, tmp_path.glob("report-*.json"))
    command = ["recover-metadata", *old_paths, f"--job-directory={deployment.job.path}"]
    assert main([*command, *deployment.etcd.build_serve_arguments()]) == 1
    assert "old or incomplete" in capsys.readouterr().err
    deployment.assert_promises_hold()


def test_recovery_after_losing_etcd_and_one_disk(deployment, capsys):
    erase_etcd(deployment)
    wait_for_server_errors(deployment)
    shutil.rmtree(deployment.get_data_directory(0))

    assert recover_metadata(deployment, [1, 2]) == 1
    assert "['server-0'] have no report" in capsys.readouterr().err
    assert recover_metadata(deployment, [1, 2], "--lost-member=server-0") == 0
    deployment.start_servers()
    deployment.assert_promises_hold()


@pytest.mark.parametrize("crash_point", ["before_commit", "after_commit"])
def test_recovery_adopts_a_round_whose_outcome_no_server_learned(create_deployment, crash_point):
    deployment = create_deployment(server_count=2, device_count=3)  # The survivor cannot continue alone.
    deployment.start_training()
    deployment.server_faults[0].set_faults(crash_point=crash_point)
    deployment.wait_for_server_crash(0, crash_point)
    deployment.kill_servers([1])
    version = deployment.read_record().version
    for index in range(2):
        deployment.drop_unsynced_writes(index)
    erase_etcd(deployment)

    assert recover_metadata(deployment, range(2)) == 0
    assert deployment.read_record().version == version + (crash_point == "before_commit")
    deployment.start_servers()
    deployment.assert_promises_hold()
