"""A pool that keeps running, with its own metadata store, after a restore has replaced it."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune.cli.main import main
from splittune.common.durability import lock_directory
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient, OperatorUnavailableError
from splittune.protocol.control import SetAccessConfirmed, SetRevoked
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS


@pytest.fixture(scope="module")
def pools(tmp_path_factory):
    """`new` has replaced `old`, in another etcd. `trial` is the documented test of the same backup."""
    directory = tmp_path_factory.mktemp("pools")
    job = copy_tiny_job(directory / "job", training={"token_budget": 10**6})
    with contextlib.ExitStack() as stack:

        def open_pool(name, has_etcd):
            endpoints = (
                stack.enter_context(EtcdCluster(directory / f"{name}-etcd")).endpoints if has_etcd else ()
            )
            pool = LocalPool(job, directory / name, server_count=1, thread_count=1, etcd_endpoints=endpoints)
            return stack.enter_context(pool)

        old, new, trial = open_pool("old", True), open_pool("new", True), open_pool("trial", False)
        old.start_servers()
        assert run_backup(old, directory / "backup") == 0
        for pool in (new, trial):
            [server] = pool.servers
            stores = [f"--etcd={url}" for url in server.etcd_endpoints] or [
                f"--metadata-file={pool._metadata_path}"
            ]
            command = [
                "restore",
                f"--backup-directory={directory / 'backup'}",
                f"--member-id={server.member_id}",
            ]
            assert main([*command, f"--data-directory={server.data_directory}", *stores]) == 0
            pool.start_server(0)
        for pool in (new, trial):
            pool.wait_until_ready()
        with new.create_client() as client:
            client.execute_command(SetAccessConfirmed())
        yield SimpleNamespace(old=old, new=new, trial=trial)


def run_backup(pool, output_directory):
    command = ["backup", f"--job-directory={pool.job.path}", f"--url={pool.urls[0]}", "--timeout-seconds=120"]
    return main([*command, f"--output-directory={output_directory}"])


@pytest.fixture
def run_command(pools, tmp_path):
    credential_path = shutil.copy(pools.old.secrets.operator_credential_path, tmp_path)

    def run_command(arguments, *selected_pools, timeout_seconds=TIMEOUT_SECONDS):
        options = f"--credential={credential_path}", f"--timeout-seconds={timeout_seconds}"
        return main([*arguments, *options, *(f"--url={pool.urls[0]}" for pool in selected_pools)])

    return run_command


@contextlib.contextmanager
def pause_pool(pool):
    pool.pause_server(0)
    try:
        yield
    finally:
        pool.resume_server(0)


def read_revoked_ids(pool):
    with pool.create_client() as client:
        return client.get_access_rules().revoked_device_ids


@pytest.mark.parametrize(
    "arguments",
    [
        ["revoke", "--device-id=ambiguous"],
        ["extend", "--token-budget=2000000"],
        ["limit-site", "east", "--pause", "--allow-unknown-site"],
        ["pause"],
        ["resume"],
        ["pin"],
        ["confirm-access"],
        ["status", "--device=handheld"],
    ],
    ids=lambda arguments: arguments[0],
)
def test_command_refuses_the_urls_of_two_lineages(pools, run_command, capsys, arguments):
    assert run_command(arguments, pools.old, pools.new) == 1
    assert "another server history_id" in capsys.readouterr().err


def test_failover_commits_no_command_in_another_lineage(pools):
    with OperatorClient(pools.new.urls + pools.old.urls, pools.new.operator_credential, 3) as client:
        with pause_pool(pools.old):
            client.get_version()
        with pause_pool(pools.new), pytest.raises(OperatorUnavailableError):
            client.execute_command(SetRevoked(["stolen"], after_version=0))

    assert "stolen" not in read_revoked_ids(pools.old)


def test_replaced_pool_answers_no_operator_who_has_seen_its_replacement(pools, run_command, tmp_path, capsys):
    assert run_command(["resume"], pools.old) == 0
    assert run_command(["resume"], pools.new) == 0

    assert run_command(["revoke", "--device-id=lost"], pools.old, timeout_seconds=2) == 1

    assert "replaced or rolled back" in capsys.readouterr().err
    assert "lost" not in read_revoked_ids(pools.old)
    assert run_command(["status"], pools.old) == 0
    (tmp_path / "operator.positions").unlink()
    assert run_command(["revoke", "--device-id=lost"], pools.old) == 0


def test_damaged_positions_file_prevents_no_revocation(pools, run_command, tmp_path):
    (tmp_path / "operator.positions").write_bytes(b"\xff")

    assert run_command(["revoke", "--device-id=urgent"], pools.new) == 0

    assert "urgent" in read_revoked_ids(pools.new)
    assert run_command(["resume"], pools.old, timeout_seconds=1) == 1


def test_trial_restore_with_the_same_credential_file_prevents_no_revocation(pools, run_command):
    assert run_command(["confirm-access"], pools.trial) == 0

    assert run_command(["revoke", "--device-id=after-trial"], pools.old, timeout_seconds=5) == 0

    assert "after-trial" in read_revoked_ids(pools.old)
    assert run_command(["resume"], pools.trial) == 0


def test_suspended_enrolment_delays_no_revocation(pools, run_command, tmp_path):
    with ThreadPoolExecutor(1) as executor, lock_directory(tmp_path):
        assert executor.submit(run_command, ["revoke", "--device-id=concurrent"], pools.new).result(30) == 0


def test_unwritable_positions_file_prevents_no_revocation(pools, run_command, tmp_path, caplog):
    (tmp_path / "operator.positions").mkdir()

    assert run_command(["revoke", "--device-id=read-only"], pools.new) == 0

    assert "read-only" in read_revoked_ids(pools.new)
    assert sum("operator.positions" in record.message for record in caplog.records) == 1


def test_backup_omits_the_files_that_concurrent_commands_write(pools, tmp_path):
    # A dangling link behaves like a temporary file that is renamed after the directory was listed.
    (path := pools.old.secrets.path / ".0123456789abcdef.tmp").symlink_to("renamed")

    exit_code = run_backup(pools.old, tmp_path / "backup")

    path.unlink()
    assert exit_code == 0 and (pools.old.secrets.path / "operator.positions").exists()
    assert not (tmp_path / "backup" / "job" / "secrets" / "operator.positions").exists()
