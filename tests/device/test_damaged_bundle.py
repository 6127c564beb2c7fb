"""A bundle that is damaged after its download, or that was never downloaded."""

import shutil
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
from safetensors import safe_open
from safetensors.numpy import save_file

from splittune.common.errors import InvalidInputError
from splittune.device import Device, FrontRuntime
from splittune.device.replay.front import replay_front
from tests.device.conftest import NOTES
from tests.device.test_recovery import find_file, flip_middle_bit, zero_file
from tests.support.jobs import copy_tiny_job


def empty_file(path):
    path.write_bytes(b"")


@pytest.mark.parametrize(
    ("name", "damage_file"),
    [
        ("front.safetensors", flip_middle_bit),
        ("front.safetensors", empty_file),
        ("embedding.npy", zero_file),
        ("embedding.npy", empty_file),
    ],
)
def test_running_device_repairs_its_bundle(pool, open_device, tmp_path, name, damage_file):
    with open_device(snapshot_interval_steps=8) as device:
        device.synchronize()
        damage_file(find_file(tmp_path, name))

        assert device.train(20) == len(pool.acks) == 20
        assert device.compute_digest() == pool.compute_expected_digest()
    assert find_file(tmp_path, name).read_bytes() == (pool.job.bundle_directory / name).read_bytes()


def test_snapshot_that_an_earlier_release_computed_from_a_damaged_bundle_is_replaced(
    pool, open_device, tmp_path
):
    with open_device(snapshot_interval_steps=4) as device:
        device.train(5)
    path, wrong_front = find_file(tmp_path, "snapshot.safetensors"), replay_front(pool.job.bundle_directory)
    with safe_open(path, framework="numpy") as file:
        metadata = file.metadata() | {"format_version": "1", "digest": wrong_front.compute_digest()}
    save_file(wrong_front.weights, path, metadata)

    with open_device() as device:
        assert device.compute_digest() == pool.compute_expected_digest()
    with safe_open(path, framework="numpy") as file:
        assert file.metadata()["digest"] == pool.compute_expected_digest()


@pytest.mark.parametrize("name", ["front.safetensors", "embedding.npy", "tokenizer.json", "front.onnx"])
def test_runtime_refuses_a_damaged_bundle(pool, tmp_path, name):
    directory = shutil.copytree(pool.job.bundle_directory, tmp_path / "bundle")
    (zero_file if name == "front.onnx" else flip_middle_bit)(directory / name)

    with pytest.raises(InvalidInputError, match="damaged"):
        FrontRuntime(directory)


def test_given_bundle_that_differs_from_that_of_the_pool_is_not_used(pool, tmp_path):
    path = shutil.copytree(pool.job.bundle_directory, tmp_path / "bundle") / "bundle.json"
    path.write_text(path.read_text().replace('"epsilon": 0.', '"epsilon": 0.1'))
    runtime = FrontRuntime(path.parent)
    assert runtime.manifest.device != pool.job.load_settings().device

    for _ in range(2):
        with Device(pool.urls, pool.credential, tmp_path / "state", NOTES, runtime=runtime) as device:
            assert device.train(3) == 3
            assert device.compute_digest() == pool.compute_expected_digest()


def test_device_maps_no_bundle_file(pool, open_device, tmp_path, monkeypatch):
    """Each mapping takes the file's size of address space, and a truncated one raises SIGBUS."""

    def record_mappings(*arguments):
        with open("/proc/self/maps") as file:
            mappings.append([line for line in file if str(tmp_path) in line])

    mappings = []
    monkeypatch.setattr("splittune.device.replay.front.add_updates", record_mappings)
    with open_device() as device:
        device.train(2)

    assert mappings
    assert not any(mappings)


def test_device_downloads_from_another_server_if_one_sends_a_damaged_file(pool, open_device):
    pool.faults["bundle/front.safetensors"].append(lambda execute: execute()[::-1])
    with pool.run_server(), open_device() as device:
        assert device.train(1) == 1
        assert device.compute_digest() == pool.compute_expected_digest()


def test_old_runtime_is_freed_before_that_of_a_new_job_is_loaded(pool, open_device, tmp_path, monkeypatch):
    def load_runtime(directory):
        live_counts.append(len(runtimes))
        runtimes.add(runtime := FrontRuntime(directory))
        return runtime

    runtimes, live_counts = weakref.WeakSet(), []
    monkeypatch.setattr("splittune.device.device.FrontRuntime", load_runtime)
    with open_device() as device:
        device.train(2)
        pool.start_job(copy_tiny_job(tmp_path / "successor", job_id="successor"))
        device.train(1)

    assert live_counts == [0, 0]


def test_step_count_does_not_fall_during_a_repair(pool, open_device, tmp_path, monkeypatch):
    def load_runtime(directory):
        with ThreadPoolExecutor() as executor:
            step_counts.append(executor.submit(lambda: device.step_count).result())
        return FrontRuntime(directory)

    step_counts = []
    with open_device() as device:
        device.train(3)
        zero_file(find_file(tmp_path, "embedding.npy"))
        monkeypatch.setattr("splittune.device.device.FrontRuntime", load_runtime)
        device.train(1)

    assert step_counts == [3]


def test_digest_repairs_a_damaged_bundle(pool, open_device, tmp_path):
    with open_device() as device:
        device.train(3)
    with open_device() as device:
        flip_middle_bit(find_file(tmp_path, "front.safetensors"))
        device.stop()
        assert device.compute_digest() == pool.compute_expected_digest()


@pytest.mark.parametrize("has_saved_job", [True, False])
def test_damaged_manifest_of_a_given_bundle_does_not_change_the_front(
    pool, open_device, tmp_path, has_saved_job
):
    with open_device(snapshot_interval_steps=4) as device:
        device.train(5)
    zero_file(find_file(tmp_path, "snapshot.safetensors"))
    if not has_saved_job:
        (tmp_path / "state" / "job.json").unlink()
    path = shutil.copytree(pool.job.bundle_directory, tmp_path / "bundle") / "bundle.json"
    path.write_text(path.read_text().replace('"step_ratio": 0.2', '"step_ratio": 0.3'))

    with Device(pool.urls, pool.credential, tmp_path / "state", runtime=FrontRuntime(path.parent)) as device:
        device.synchronize()
        assert device.compute_digest() == pool.compute_expected_digest()


def test_device_with_one_url_repeats_a_damaged_download(pool, open_device):
    pool.faults["bundle/front.safetensors"].extend([lambda execute: execute()[::-1]] * 3)
    with open_device() as device:
        assert device.train(1) == 1
