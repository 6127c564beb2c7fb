"""The shell commands of docs/recovery.md, with real servers and etcd. A directory stands for each machine."""

import asyncio
import contextlib
import itertools
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from splittune.cli.main import main
from splittune.common.errors import SplittuneError
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.checksums import write_checksums
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.preparation.settings_files import write_settings
from splittune.operations.client import OperatorClient
from splittune.protocol.access import AccessRules, write_access_rules
from splittune.protocol.control import SetAccessConfirmed, SetPaused
from splittune.protocol.messages import Grant
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings, build_default_prefix
from splittune.replication.adapters.metadata.previous_pools import open_previous_pools, retire_pools
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, decode_record, encode_record
from splittune.replication.formats.ticket_evidence import read_ticket_position
from splittune.replication.recovery.startup import repair_record
from tests.cli.test_create_pool import damage_record
from tests.server.test_process import wait_until
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice, retry_refusals
from tests.support.release import ReleasedPool, get_released_launcher, run_command

MANUAL = (Path(__file__).parents[3] / "docs" / "recovery.md").read_text()
# The test itself stops the servers before a procedure, and starts them after it.
SHELL_FUNCTIONS = f"""
seq() {{ echo 1 2; }}
systemctl() {{ :; }}
chown() {{ :; }}
export -f systemctl chown
ssh() {{ bash -c "$(printf %s "$2" | sed -E "s#(/var/lib|/etc)/splittune#$PWD/${{1#root@}}#g")"; }}
run_on_server() {{ ssh root@server-$1 ". /etc/splittune/server.env; {shlex.join(SPLITTUNE_COMMAND)} $2"; }}
"""


class Machines:
    def __init__(self, directory, etcd, pool):
        self.directory, self.etcd, self.pool, self._clients = directory, etcd, pool, []
        self.device = RawDevice(pool.job, pool.urls[0], "handheld")
        for number, server in enumerate(pool.servers, 1):
            server.member_id, server.data_directory = f"server-{number}", directory / f"server-{number}/data"
            server.data_directory.parent.mkdir()
            server.data_directory.with_name("server.env").write_text(
                f'JOB_OPTIONS="--job-directory {pool.job.path}"\n'
                f'MEMBER_OPTIONS="--data-directory {server.data_directory} --member-id {server.member_id}"\n'
                f'ETCD_OPTIONS="--etcd {etcd.endpoints[0]}"\n'
            )

    @property
    def client(self):
        """A new one, since each procedure starts a lineage."""
        self._clients.append(OperatorClient(self.pool.urls, self.pool.operator_credential, TIMEOUT_SECONDS))
        return self._clients[-1]

    def close(self):
        for connection in (self.device.connection, *self._clients):
            connection.close()

    def stop_servers(self):
        self.pool.stop_servers(signal.SIGKILL)
        self.device.connection.close()

    def erase_etcd(self):
        self.etcd.kill_all_members()
        shutil.rmtree(self.etcd.members[0].data_directory)
        self.etcd.start_all_members()

    def run_procedure(self, heading):
        commands = re.search(rf"## {heading}\n.*?```sh\n(.*?)```", MANUAL, re.DOTALL)[1]
        subprocess.run(["bash", "-ec", SHELL_FUNCTIONS + commands], cwd=self.directory, check=True)
        for server in self.pool.servers:
            text = server.data_directory.with_name("server.env").read_text()
            server.extra_arguments = [f"--etcd-prefix={p}" for p in re.findall(r"--etcd-prefix (\S+)", text)]

    def recover_from_last_reports(self, *arguments):
        command = ["recover-metadata", *map(str, self.directory.glob("reports/*.json")), *arguments]
        return main([*command, f"--job-directory={self.pool.job.path}", *self.etcd.build_serve_arguments()])

    def create_backup(self):
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        options = f"--job-directory={self.pool.job.path}", f"--output-directory={self.directory / 'backup'}"
        return main(["backup", *options, *(f"--url={url}" for url in self.pool.urls)])

    def run_refused_server(self, *arguments):
        """Return the last message of the second server, which must exit with those further arguments."""
        server = self.pool.servers[1]
        usual_arguments, server.extra_arguments = (
            server.extra_arguments,
            [*server.extra_arguments, *arguments],
        )
        self.pool.start_server(1)
        assert server.get_process().wait(TIMEOUT_SECONDS) == 1
        server.process, server.extra_arguments = None, usual_arguments
        return server.describe_log()

    async def read_ticket_position(self):
        settings = EtcdSettings(endpoints=tuple(self.etcd.endpoints), prefix="/unused/")
        async with open_previous_pools(settings, self.pool.job.load_settings().job_id) as [pool]:
            return await read_ticket_position(pool.metadata)

    async def read_key(self, job_id, key):
        settings = EtcdSettings(endpoints=tuple(self.etcd.endpoints), prefix=build_default_prefix(job_id))
        async with EtcdMetadataStore(settings) as metadata:
            return await metadata.get(key)

    def wait_for_key(self, job_id, key):
        wait_until(lambda: asyncio.run(self.read_key(job_id, key)))

    def damage_record(self, bit_mask):
        prefix = build_default_prefix(self.pool.job.load_settings().job_id)
        damage_record(self.etcd.build_settings(prefix=prefix, timeout_seconds=TIMEOUT_SECONDS), bit_mask)

    def create_successor(self, job_id, source_job_id, earlier_job_ids=()):
        job = copy_tiny_job(self.directory / f"{job_id}-job", job_id=job_id)
        rules = AccessRules(source_job_id=source_job_id, earlier_job_ids=earlier_job_ids, is_confirmed=False)
        write_access_rules(job.path, rules)
        write_checksums(job)
        options = {"server_count": 1, "thread_count": 1, "etcd_endpoints": self.etcd.endpoints}
        return LocalPool(job, self.directory / f"{job_id}-pool", **options)

    def recover_successor(self, pool):
        [server], path = pool.servers, self.directory / "successor-report.json"
        job_option = f"--job-directory={pool.job.path}"
        options = f"--data-directory={server.data_directory}", f"--member-id={server.member_id}"
        assert main(["inspect-log", job_option, *options, f"--output-file={path}"]) == 0
        assert main(["recover-metadata", str(path), job_option, *self.etcd.build_serve_arguments()]) == 0

    async def wait_until_retired(self):
        settings = EtcdSettings(endpoints=tuple(self.etcd.endpoints), prefix="/unused/")
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                async with open_previous_pools(settings, self.pool.job.load_settings().job_id) as pools:
                    if not pools:
                        return
                await asyncio.sleep(0.2)

    def run_edited_server(self):
        job = JobDirectory(shutil.copytree(self.pool.job.path, self.directory / "edited", dirs_exist_ok=True))
        write_settings(job, apply_overrides(job.load_settings(), {"training": {"learning_rate": 0.00123}}))
        return self.run_refused_server(f"--job-directory={job.path}")


@pytest.fixture
def machines(tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"peer_timeout_seconds": 3.0})
    with (
        EtcdCluster(tmp_path / "etcd") as etcd,
        LocalPool(
            job, tmp_path / "pool", server_count=2, thread_count=1, etcd_endpoints=etcd.endpoints
        ) as pool,
    ):
        machines = Machines(tmp_path, etcd, pool)
        pool.start_servers()
        with contextlib.closing(machines):
            yield machines


def test_recovery_works_twice_and_keeps_the_fixed_settings(machines):
    for count in (1, 2):
        machines.device.take_step()
        machines.stop_servers()
        machines.erase_etcd()
        if count == 1:
            assert "is behind" in machines.run_edited_server()
        for path in list(machines.directory.glob("**/reports/server-2.json")):
            shutil.copy(path, path.with_name("server-3.json"))  # That machine is now unreachable.

        machines.run_procedure("Recover etcd's data")

        if count == 2:
            assert "training.learning_rate=0.00123" in machines.run_edited_server()
        machines.pool.start_servers()
        assert machines.client.read_device_acks("handheld") == machines.device.acks


def test_servers_refuse_a_recovery_from_outdated_reports(machines):
    pool = machines.pool
    machines.stop_servers()
    machines.run_procedure("Recover etcd's data")
    pool.start_servers()
    machines.device.take_step()
    machines.stop_servers()
    machines.erase_etcd()
    assert machines.recover_from_last_reports() == 0

    assert "is behind" in machines.run_refused_server()

    assert "was outdated" in pool.servers[1].log_path.read_text()
    machines.run_procedure("Recover etcd's data")
    pool.start_servers()
    assert machines.client.read_device_acks("handheld") == machines.device.acks


def test_confirmation_waits_for_the_rollback_that_a_recovery_requests(machines):
    pool = machines.pool
    machines.device.take_step()
    machines.stop_servers()

    async def request_rollback():
        settings = EtcdSettings(endpoints=tuple(machines.etcd.endpoints), prefix="/unused/")
        async with open_previous_pools(settings, pool.job.load_settings().job_id) as [(_, metadata, record)]:
            await metadata.put(POOL_KEY, encode_record(record.request_rollback("a disk")))

    asyncio.run(request_rollback())
    pool.start_server(0)
    machines.client.get_version()
    options = f"--url={pool.urls[0]}", f"--credential={pool.secrets.operator_credential_path}"
    pool.start_server(1)

    assert main(["confirm-access", *options, "--timeout-seconds=120"]) == 0

    machines.device.take_step()


def test_restore_works_twice_and_retires_the_previous_pool(machines, capsys):
    for _ in range(2):
        machines.device.take_step()
        assert machines.create_backup() == 0
        machines.stop_servers()
        previous_arguments = machines.pool.servers[1].extra_arguments

        machines.run_procedure("Restore a backup")

        if previous_arguments:
            old_directory = max(machines.directory.glob("server-2/data.*"))
            message = machines.run_refused_server(*previous_arguments, f"--data-directory={old_directory}")
            assert "has replaced this pool" in message
            assert "training.learning_rate=0.00123" in machines.run_edited_server()
        machines.pool.start_servers()
        machines.client.execute_command(SetAccessConfirmed())
        assert machines.client.read_device_acks("handheld") == machines.device.acks

    command = ["restore", f"--backup-directory={machines.directory / 'backup'}", "--etcd-prefix=/other/"]
    command += [f"--data-directory={machines.directory / 'other'}", "--member-id=other"]
    assert main([*command, *machines.etcd.build_serve_arguments()]) == 1
    assert "still run" in capsys.readouterr().err
    machines.device.take_step()


def test_restore_retires_a_record_with_a_flipped_bit(machines):
    assert machines.create_backup() == 0
    machines.stop_servers()
    machines.damage_record(0b1)

    machines.run_procedure("Restore a backup")

    job_id = machines.pool.job.load_settings().job_id
    old_directory = max(machines.directory.glob("server-2/data.*"))
    options = f"--etcd-prefix={build_default_prefix(job_id)}", f"--data-directory={old_directory}"
    assert "has replaced this pool" in machines.run_refused_server(*options)


@pytest.mark.parametrize("is_etcd_erased", [False, True])
def test_later_disks_end_a_rollback_for_good(machines, capsys, is_etcd_erased):
    def copy_disks(source_name, destination_name):
        for server in machines.pool.servers:
            shutil.rmtree(
                destination := server.data_directory.with_name(destination_name), ignore_errors=True
            )
            shutil.copytree(server.data_directory.with_name(source_name), destination)

    pool, device = machines.pool, machines.device
    machines.stop_servers()
    copy_disks("data", "earlier")
    machines.etcd.save_backup(machines.directory / "earlier.db")
    pool.start_servers()
    for _ in range(30):  # More rounds than the pool commits between the rollback and its stop.
        device.take_step()
    first_ticket = device.obtain_grant().ticket
    device.take_step()
    ticket = device.obtain_grant().ticket
    machines.stop_servers()
    copy_disks("data", "later")
    copy_disks("earlier", "data")
    machines.etcd.restore_backup(machines.directory / "earlier.db")
    pool.start_servers()
    other = RawDevice(pool.job, pool.urls[0], "other")
    with contextlib.closing(other.connection):
        other.take_step()
        other_ticket = other.obtain_grant().ticket
    assert retry_refusals(lambda: device.begin_step(last_ticket=first_ticket), "paused").cause == "paused"
    client = machines.client
    assert any(any(w.kind == "rollback" for w in client.get_status().warnings) for _ in range(3000))
    assert retry_refusals(lambda: device.begin_step(last_ticket=ticket), "paused").cause == "paused"
    operator_options = f"--url={pool.urls[0]}", f"--credential={pool.secrets.operator_credential_path}"
    assert main(["check-removal", "server-3", *operator_options, "--timeout-seconds=120"]) == 1
    assert "rollback" in capsys.readouterr().out
    pool.stop_servers()
    machines.stop_servers()
    copy_disks("later", "data")
    ticket_version = pool.secrets.signer.verify_ticket(ticket).version
    assert asyncio.run(machines.read_ticket_position()) == (0, ticket_version)

    machines.run_procedure("Recover etcd's data")

    pool.start_servers()
    with contextlib.closing(other.connection):
        assert retry_refusals(lambda: other.begin_step(last_ticket=other_ticket)).cause == "diverged"
    assert isinstance(retry_refusals(lambda: device.begin_step(last_ticket=ticket), "paused"), Grant)
    if is_etcd_erased:
        machines.stop_servers()
        machines.erase_etcd()
        machines.run_procedure("Recover etcd's data")
        pool.start_servers()
    signer = pool.secrets.signer  # This ticket shows that the disks were not the latest ones.
    ticket = signer.sign_ticket(replace(signer.verify_ticket(ticket), version=1000))
    assert retry_refusals(lambda: device.begin_step(last_ticket=ticket), "paused").cause == "paused"


def test_backup_refuses_a_damaged_job_and_servers_of_two_histories(machines, capsys):
    pool, directory = machines.pool, machines.directory
    assert machines.create_backup() == 0
    job = JobDirectory(shutil.copytree(pool.job.path, directory / "damaged"))
    content = job.back_weights_path.read_bytes()
    job.back_weights_path.write_bytes(content[:-4] + bytes([content[-4] ^ 1]) + content[-3:])
    command = ["backup", f"--job-directory={job.path}", f"--output-directory={directory / 'refused'}"]
    for _ in range(2):
        assert main([*command, f"--url={pool.urls[0]}", "--timeout-seconds=120"]) == 1
        assert str(job.back_weights_path) in capsys.readouterr().err
        (job.path / "checksums.json").unlink(missing_ok=True)  # As in a job of release 0.3.0.
    job.back_weights_path.write_bytes(content)
    assert main([*command, f"--url={pool.urls[0]}"]) == 0

    pool.kill_server(1)
    server = pool.servers[1]
    server.data_directory, server.etcd_endpoints = directory / "restored", ()
    command = ["restore", f"--backup-directory={directory / 'backup'}", f"--member-id={server.member_id}"]
    command += [f"--data-directory={server.data_directory}", f"--metadata-file={pool._metadata_path}"]
    assert main(command) == 0
    pool._metadata_path.unlink()  # As if the store had failed at the last write.
    assert main(command) == 0
    server.extra_arguments = ["--single-server"]
    pool.start_server(1)
    for url in pool.urls:
        with OperatorClient([url], pool.operator_credential, TIMEOUT_SECONDS) as client:
            client.get_version()

    assert machines.create_backup() == 1
    assert "another server history_id" in capsys.readouterr().err
    command = ["export", f"--job-directory={pool.job.path}", f"--output-directory={directory / 'model'}"]
    assert main([*command, *(f"--url={url}" for url in pool.urls)]) == 1
    assert "another server history_id" in capsys.readouterr().err


@pytest.mark.parametrize("procedure", ["Restore a backup", "Recover etcd's data"])
def test_successor_retires_its_predecessor_once_access_is_confirmed(machines, procedure):
    assert machines.create_backup() == 0
    machines.stop_servers()
    source_job_id = machines.pool.job.load_settings().job_id
    with machines.create_successor("successor", source_job_id) as pool, pool.create_client() as client:
        pool.start_servers()
        client.execute_command(SetAccessConfirmed())

        assert "has replaced this pool" in machines.run_refused_server()
        pool.stop_servers()

        if procedure == "Recover etcd's data":
            with pytest.raises(subprocess.CalledProcessError):
                machines.run_procedure(procedure)
            assert machines.recover_from_last_reports("--allow-possible-loss") == 0
        else:
            machines.run_procedure(procedure)
        with pytest.raises(SplittuneError, match="has replaced this pool"):
            pool.start_servers()
        pool.servers[0].process = None
        machines.pool.start_servers()
        assert retry_refusals(machines.device.begin_step, "paused").cause == "paused"
        machines.client.execute_command(SetAccessConfirmed())
        machines.device.take_step()


def test_incomplete_record_of_a_retired_pool_counts_until_it_is_retired_again(tmp_path):
    record = PoolRecord(
        pool_id="pool", job_id="job", base_digest=b"", replaced_by="other", is_incomplete=True
    )

    async def retire_record(endpoints):
        async with EtcdMetadataStore(EtcdSettings(endpoints=endpoints, prefix="/first/")) as metadata:
            await metadata.put(POOL_KEY, encode_record(record))
        settings = EtcdSettings(endpoints=endpoints, prefix="/second/")
        async with open_previous_pools(settings, "job") as pools:
            assert [pool.record for pool in pools] == [record]  # Only it has the pending rollback.
            await retire_pools(pools, "pool-recovery")
        async with open_previous_pools(settings, "job") as pools:
            assert not pools

    with EtcdCluster(tmp_path / "etcd") as etcd:
        asyncio.run(retire_record(tuple(etcd.endpoints)))


def test_confirmation_also_retires_the_predecessor_of_an_unconfirmed_predecessor(machines):
    machines.stop_servers()
    source_job_id = machines.pool.job.load_settings().job_id
    for job_id in ("unconfirmed", "confirmed"):
        with machines.create_successor(job_id, source_job_id) as pool, pool.create_client() as client:
            pool.start_servers()
            if job_id == "confirmed":
                client.execute_command(SetAccessConfirmed())
                asyncio.run(machines.wait_until_retired())
            else:
                machines.wait_for_key(job_id, "predecessor/job-id")
        source_job_id = job_id

    assert "has replaced this pool" in machines.run_refused_server()


@pytest.mark.parametrize(
    ("is_running", "job_ids"),
    [
        (False, ["first", "second"]),
        (True, ["first", "second"]),
        (False, ["first", "unconfirmed", "second"]),
        (False, ["abandoned", "second"]),
        (True, ["abandoned", "second"]),
        (False, ["abandoned", "unconfirmed", "second"]),
    ],
)
def test_second_successor_retires_the_first_unless_that_is_running(machines, is_running, job_ids):
    machines.stop_servers()
    source_job_id = machines.pool.job.load_settings().job_id
    with contextlib.ExitStack() as stack:
        for job_id in job_ids:
            pool = stack.enter_context(machines.create_successor(job_id, source_job_id))
            pool.start_servers()
            if job_id == "unconfirmed":
                source_job_id, key = job_id, "predecessor/job-id"
            elif job_id == "abandoned":
                key = "predecessor/job-id"
            else:
                stack.enter_context(pool.create_client()).execute_command(SetAccessConfirmed())
                key = "predecessor/retired"
            machines.wait_for_key(job_id, key)
            if not is_running:
                pool.stop_servers(signal.SIGKILL)

        record = decode_record(asyncio.run(machines.read_key(job_ids[0], POOL_KEY)))
        assert bool(record.replaced_by) != is_running


@pytest.mark.parametrize("procedure", ["Restore a backup", "Recover etcd's data"])
def test_only_a_restore_retires_unconfirmed_successors(machines, procedure):
    assert machines.create_backup() == 0
    machines.stop_servers()
    job_ids = [machines.pool.job.load_settings().job_id, "first", "second"]
    for source_job_id, job_id in itertools.pairwise(job_ids):
        with machines.create_successor(job_id, source_job_id) as pool:
            pool.start_servers()
            machines.wait_for_key(job_id, "predecessor/job-id")
    if procedure == "Recover etcd's data":
        machines.damage_record(0b11)

    machines.run_procedure(procedure)

    for job_id in job_ids[1:]:
        record = decode_record(asyncio.run(machines.read_key(job_id, POOL_KEY)))
        assert bool(record.replaced_by) == (procedure == "Restore a backup")


def test_job_without_a_record_hides_neither_its_predecessor_nor_its_successor(machines):
    assert machines.create_backup() == 0
    machines.stop_servers()
    first_id = machines.pool.job.load_settings().job_id
    with machines.create_successor("third", "lost", (first_id,)) as pool:
        pool.start_servers()
        machines.wait_for_key("third", "predecessor/job-id")

    machines.run_procedure("Restore a backup")

    assert decode_record(asyncio.run(machines.read_key("third", POOL_KEY))).replaced_by
    with machines.create_successor("fourth", "lost", (first_id,)) as pool, pool.create_client() as client:
        pool.start_servers()
        client.execute_command(SetAccessConfirmed())
        asyncio.run(machines.wait_until_retired())


@pytest.mark.parametrize("is_etcd_erased", [False, True])
def test_confirmed_successors_stay_valid_until_the_return_to_their_predecessor(machines, is_etcd_erased):
    def list_retired_ids():
        values = {job_id: asyncio.run(machines.read_key(job_id, POOL_KEY)) for job_id in pools}
        return [job_id for job_id, value in values.items() if decode_record(value).replaced_by]

    machines.stop_servers()
    source_job_id = machines.pool.job.load_settings().job_id
    with contextlib.ExitStack() as stack:
        pools = {}
        for job_id in ("first", "second"):
            pool = pools[job_id] = stack.enter_context(machines.create_successor(job_id, source_job_id))
            pool.start_servers()
            stack.enter_context(pool.create_client()).execute_command(SetAccessConfirmed())
            machines.wait_for_key(job_id, "predecessor/retired")
        for pool in pools.values():
            pool.stop_servers(signal.SIGKILL)
        if is_etcd_erased:
            machines.erase_etcd()
            for job_id, pool in pools.items():
                machines.recover_successor(pool)
                pool.start_servers()
                machines.wait_for_key(job_id, "predecessor/retired")
                pool.stop_servers(signal.SIGKILL)
    assert list_retired_ids() == []

    with pytest.raises(subprocess.CalledProcessError):
        machines.run_procedure("Recover etcd's data")
    assert machines.recover_from_last_reports("--allow-possible-loss") == 0

    assert list_retired_ids() == list(pools)
    machines.pool.start_servers()
    assert retry_refusals(machines.device.begin_step, "paused").cause == "paused"


@pytest.mark.parametrize("has_upgrade_key", [False, True])
def test_damaged_predecessor_key_stops_no_server(machines, has_upgrade_key):
    async def damage_key(job_id, key):
        settings = machines.etcd.build_settings(prefix=build_default_prefix(job_id), timeout_seconds=60)
        async with EtcdMetadataStore(settings) as metadata:
            await metadata.put(key, b"\xff")

    def confirm_access():
        client.execute_command(SetAccessConfirmed())
        return asyncio.run(machines.read_key("successor", "predecessor/retired"))

    machines.stop_servers()
    source_job_id = machines.pool.job.load_settings().job_id
    asyncio.run(damage_key(source_job_id, "predecessor/job-id"))
    if has_upgrade_key:
        asyncio.run(damage_key("successor", "predecessor/upgrade-version"))
    with machines.create_successor("successor", source_job_id) as pool, pool.create_client() as client:
        pool.start_servers()

        wait_until(confirm_access)

    assert decode_record(asyncio.run(machines.read_key(source_job_id, POOL_KEY))).replaced_by


@pytest.mark.xfail(strict=True, raises=(AssertionError, subprocess.CalledProcessError), reason="journal/1224")
@pytest.mark.parametrize("is_successor_first", [False, True])
def test_job_and_its_successor_of_an_earlier_release_both_survive_an_erased_etcd(
    machines, is_successor_first
):
    async def mark_successor_as_upgraded():
        settings = machines.etcd.build_settings(prefix=build_default_prefix("successor"), timeout_seconds=60)
        async with EtcdMetadataStore(settings) as metadata:
            await metadata.put("predecessor/upgrade-version", b"1000000")

    source_job_id = machines.pool.job.load_settings().job_id
    asyncio.run(mark_successor_as_upgraded())
    with machines.create_successor("successor", source_job_id) as pool:
        pool.start_servers()
        with pool.create_client() as client:
            client.execute_command(SetAccessConfirmed())
        pool.stop_servers(signal.SIGKILL)
        machines.stop_servers()
        machines.erase_etcd()
        if not is_successor_first:
            machines.run_procedure("Recover etcd's data")
        machines.recover_successor(pool)
        pool.start_servers()
        machines.wait_for_key("successor", "predecessor/retired")
        if is_successor_first:
            machines.run_procedure("Recover etcd's data")

    assert not decode_record(asyncio.run(machines.read_key(source_job_id, POOL_KEY))).replaced_by


def test_search_for_a_flipped_bit_lets_other_tasks_run():
    async def repair_large_record():
        store = SimpleNamespace(get=AsyncMock(return_value=bytes(4096)))
        task, iteration_count = asyncio.create_task(repair_record(store)), 0
        while not task.done():
            await asyncio.sleep(0)
            iteration_count += 1
        await task
        return iteration_count

    assert asyncio.run(repair_large_record()) >= 16


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_upgraded_successor_retires_its_predecessor_only_at_a_confirmation(machines, tmp_path, is_confirmed):
    from tests.support.models import build_model, save_model

    job, model = JobDirectory(tmp_path / "job-2"), save_model(build_model(), tmp_path / "model")
    run_command(get_released_launcher("0.3.0"), "prepare", f"--model={model}", f"--job-directory={job.path}")
    rules = AccessRules(source_job_id=machines.pool.job.load_settings().job_id, is_confirmed=is_confirmed)
    (job.path / "access.json").write_bytes(msgspec.json.encode(rules))  # In the format of that release.
    options = {"server_count": 1, "etcd_endpoints": machines.etcd.endpoints}
    with ReleasedPool(job, tmp_path / "pool-2", "0.3.0", **options) as pool:
        pool.start_servers()
        with pool.create_client() as client:  # A pool without a commit counts as new.
            client.execute_command(SetPaused(False))

        pool.upgrade_servers(signal.SIGKILL)

        machines.stop_servers()
        if is_confirmed:
            machines.pool.start_servers()
            machines.device.take_step()
        else:
            with pool.create_client() as client:
                client.execute_command(SetAccessConfirmed())
            asyncio.run(machines.wait_until_retired())
