"""A job's pool is created once, by `create-pool` or `up`, and never by `serve`."""

import asyncio
import contextlib
import shutil
import subprocess

import pytest

from splittune.device import Device
from splittune.device.client import RejectedError
from splittune.emulation.pool.local_pool import LocalPool, ServerFailedError
from splittune.emulation.pool.processes import PortReservation
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.formats.pool_record import POOL_KEY, decode_record
from tests.support.commands import build_command, run_failing_command, run_json_command
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job
from tests.support.models import SAMPLE_NOTES, build_model, save_model


@pytest.fixture
def job(tmp_path):
    return copy_tiny_job(tmp_path / "job")


def read_record(settings):
    async def read_value():
        async with open_metadata_store(settings) as metadata:
            return await metadata.get(POOL_KEY)

    value = asyncio.run(read_value())
    return value and decode_record(value)


def damage_record(settings, bit_mask):
    async def flip_bits():
        async with open_metadata_store(settings) as metadata:
            value = await metadata.get(POOL_KEY)
            await metadata.put(POOL_KEY, bytes([value[0] ^ bit_mask]) + value[1:])

    asyncio.run(flip_bits())


def test_serve_exits_on_an_empty_store_and_an_empty_disk(job, tmp_path):
    arguments = [f"--job-directory={job.path}", f"--data-directory={tmp_path / 'data'}", "--threads=1"]
    arguments += [
        f"--metadata-file={tmp_path / 'store'}",
        "--listen=127.0.0.1:0",
        "--peer-listen=127.0.0.1:0",
    ]

    result = subprocess.run(build_command("serve", *arguments), capture_output=True, text=True, timeout=180)

    assert result.returncode == 1
    assert "has no pool" in result.stderr and "create-pool" in result.stderr
    assert read_record(tmp_path / "store") is None


def test_creation_is_refused_for_the_same_another_or_an_erased_store(job, tmp_path):
    arguments = ["create-pool", "--job-directory", job.path, "--metadata-file"]
    pool_id = run_json_command(*arguments, tmp_path / "first")["pool_id"]

    for name in ("first", "second"):
        assert f"already has pool_id={pool_id}" in run_failing_command(*arguments, tmp_path / name)
    assert read_record(tmp_path / "first").pool_id == pool_id
    (tmp_path / "first").unlink()
    assert "recover-metadata" in run_failing_command(*arguments, tmp_path / "first")
    assert read_record(tmp_path / "first") is None and read_record(tmp_path / "second") is None


def test_one_of_several_concurrent_creations_succeeds(job, tmp_path):
    paths = [tmp_path / f"store-{index}" for index in range(4)]
    command = build_command("create-pool", "--job-directory", job.path)
    processes = [subprocess.Popen([*command, f"--metadata-file={path}"]) for path in paths]

    assert sorted(process.wait() for process in processes) == [0, 1, 1, 1]
    assert sum(read_record(path) is not None for path in paths) == 1


def test_earlier_copy_of_the_job_is_refused_under_another_prefix(job, tmp_path):
    copy_path = shutil.copytree(job.path, tmp_path / "copy")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        arguments = ["create-pool", *etcd.build_serve_arguments(), "--job-directory"]
        run_json_command(*arguments, job.path, "--etcd-prefix=/first/")

        assert "--etcd-prefix /first/" in run_failing_command(*arguments, copy_path, "--etcd-prefix=/second/")
        assert read_record(etcd.build_settings(prefix="/second/", timeout_seconds=60)) is None


@pytest.mark.parametrize("bit_mask", [0, 0b1, 0b11])
def test_unmarked_copy_of_the_job_is_refused_after_a_restore_into_a_new_etcd(job, tmp_path, bit_mask):
    copy_path, backup_path = shutil.copytree(job.path, tmp_path / "copy"), tmp_path / "backup"
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        options = f"--job-directory={job.path}", f"--url={pool.urls[0]}", f"--output-directory={backup_path}"
        run_json_command("backup", *options)
    with EtcdCluster(tmp_path / "etcd") as etcd:
        options = f"--backup-directory={backup_path}", f"--data-directory={tmp_path / 'data'}"
        run_json_command("restore", *options, *etcd.build_serve_arguments(), "--etcd-prefix=/restored/")
        damage_record(etcd.build_settings(prefix="/restored/", timeout_seconds=60), bit_mask)

        arguments = ["create-pool", *etcd.build_serve_arguments(), f"--job-directory={copy_path}"]
        for prefix_options in ([], ["--etcd-prefix=/other/"]):
            assert "--etcd-prefix /restored/" in run_failing_command(*arguments, *prefix_options)
        other_job = copy_tiny_job(tmp_path / "other-job", job_id="other")
        run_json_command("create-pool", *etcd.build_serve_arguments(), f"--job-directory={other_job.path}")


def test_no_copy_of_a_job_acks_a_step_number_again_for_the_devices_of_its_pool(tmp_path):
    job = prepare_job(PrepareOptions(model=save_model(build_model(), tmp_path / "model")), tmp_path / "job")
    early_copy = JobDirectory(shutil.copytree(job.path, tmp_path / "early"))
    run_json_command("enroll", "--job-directory", job.path, "--device-id=a", "--output-directory", tmp_path)

    def train_device(pool_job, name):
        with LocalPool(pool_job, tmp_path / name, server_count=1, thread_count=1) as pool:
            pool.start_servers()
            with Device(pool.urls, tmp_path / "a.json", tmp_path / f"{name}-device", SAMPLE_NOTES) as device:
                return device.run_step().ack.step_number

    assert train_device(job, "first") == 1

    with pytest.raises(RejectedError, match="unauthorized"):
        train_device(early_copy, "second")
    shutil.copytree(job.secrets_directory, early_copy.secrets_directory, dirs_exist_ok=True)
    arguments = "create-pool", "--job-directory", early_copy.path, "--metadata-file", tmp_path / "third"
    assert str(tmp_path / "first") in run_failing_command(*arguments)


def test_marker_of_an_earlier_release_prevents_a_creation(job, tmp_path):
    (job.path / "pool.json").write_text('{"format_version": 1, "pool_id": "old", "metadata_options": ""}')

    arguments = "create-pool", "--job-directory", job.path, "--metadata-file", tmp_path / "store"
    assert "already has pool_id=old" in run_failing_command(*arguments)


def test_lost_signing_key_is_not_replaced(job, tmp_path):
    (job.secrets_directory / "signing.json").unlink()

    for arguments in (["create-pool", "--metadata-file"], ["enroll", "--device-id=a", "--output-directory"]):
        error = run_failing_command(*arguments, tmp_path / "output", "--job-directory", job.path)
        assert "signing.json is missing" in error and not (tmp_path / "output").exists()


def test_failed_creation_can_be_repeated(job, tmp_path):
    (tmp_path / "notes.txt").write_text("not a database\n" * 20)
    arguments = ["create-pool", "--job-directory", job.path, "--metadata-file"]
    assert "notes.txt" in run_failing_command(*arguments, tmp_path / "notes.txt")

    assert (
        run_json_command(*arguments, tmp_path / "store")["pool_id"] == read_record(tmp_path / "store").pool_id
    )


def test_local_pool_resumes_without_a_marker_and_is_never_created_again(job, tmp_path):
    def start_pool(name):
        with LocalPool(job, tmp_path / name, server_count=1, thread_count=1) as pool:
            pool.start_servers()
        return read_record(tmp_path / name / "metadata.sqlite").pool_id

    unmarked_key = (key_path := job.secrets_directory / "signing.json").read_bytes()
    pool_id = start_pool("pool")
    key_path.write_bytes(unmarked_key)  # As release 0.1.0 leaves a job directory.
    assert start_pool("pool") == pool_id

    arguments = ["up", "--job-directory", job.path, "--data-directory", tmp_path / "other", "--servers", 1]
    with contextlib.closing(PortReservation()) as reservation:
        error = run_failing_command(*arguments, "--port", reservation.address.split(":")[1])
    assert f"already has pool_id={pool_id}" in error

    key_path.write_bytes(unmarked_key)
    for path in (tmp_path / "pool").glob("metadata.sqlite*"):
        path.unlink()
    with pytest.raises(ServerFailedError, match="metadata store is behind"):
        start_pool("pool")
    assert read_record(tmp_path / "pool" / "metadata.sqlite") is None
