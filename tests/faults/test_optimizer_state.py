"""A failure takes back no part of an acked step: the optimizer state is as durable as the weights."""

import shutil
from pathlib import Path

import safetensors.numpy

from splittune.device import Device
from tests.support.faults.deployment import Deployment
from tests.support.models import SAMPLE_NOTES


def cut_power(deployment: Deployment) -> None:
    deployment.kill_servers(range(4))
    for index in range(4):
        deployment.drop_unsynced_writes(index)


def lose_two_disks(deployment: Deployment) -> None:
    cut_power(deployment)
    for index in (0, 2):
        shutil.rmtree(deployment.get_data_directory(index))


def train_steps(directory: Path, failures) -> bytes:
    """Train one device, so that each round has one step. Return the last checkpoint's tensors."""
    with Deployment(directory, server_count=4, device_count=0) as deployment:
        deployment.start_servers()
        credential = deployment.pool.secrets.issue_credential("handheld")
        for fail in (*failures, None):
            with Device(deployment.pool.urls, credential, directory / "handheld", SAMPLE_NOTES) as device:
                assert device.train(5) == 5
            if fail:
                fail(deployment)
                deployment.start_servers()
        with deployment.create_client() as client:
            tensors = safetensors.numpy.load(client.download_checkpoint().safetensors)
    return b"".join(tensor.tobytes() for _, tensor in sorted(tensors.items()))


def test_weights_after_failures_have_the_bits_of_a_run_without_them(tmp_path: Path) -> None:
    expected = train_steps(tmp_path / "uninterrupted", [None, None])

    assert train_steps(tmp_path / "interrupted", [cut_power, lose_two_disks]) == expected
