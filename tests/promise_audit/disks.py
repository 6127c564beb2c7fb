"""Failures of real file systems. Each server has an ext4 image, mounted in the run's own mount namespace."""

import asyncio
import errno
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path

from tests.promise_audit.deployment import Deployment
from tests.promise_audit.workload import Workload

_IMAGE_SIZE_BYTES = 256 << 20
# Linux's ioctl requests. A shutdown without a log flush discards unsynced writes, and later calls get EIO.
_FREEZE, _THAW, _SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
_NO_LOG_FLUSH = 2
_FREEZE_SECONDS = 22  # Longer than the timeout of a write.


def create_file_systems(deployment: Deployment) -> None:
    for index in deployment.indexes:
        with (path := deployment.directory / f"image-{index}").open("wb") as image:
            image.truncate(_IMAGE_SIZE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", path], check=True)
        _mount_image(deployment, index)


def _mount_image(deployment: Deployment, index: int) -> None:
    image_path = deployment.directory / f"image-{index}"
    subprocess.run(["mount", "-o", "loop", image_path, deployment.get_mount_point(index)], check=True)


def _control_file_systems(deployment: Deployment, indexes: Iterable[int], request: int) -> None:
    for path in map(deployment.get_mount_point, indexes):
        assert path.is_mount(), f"{path} is on the machine's own file system"
        descriptor = os.open(path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", _NO_LOG_FLUSH))
        finally:
            os.close(descriptor)


async def _reboot_servers(deployment: Deployment, indexes: list[int]) -> None:
    await deployment.stop_servers(indexes)
    for index in indexes:
        # A front end may outlive its server for a moment.
        while subprocess.run(["umount", deployment.get_mount_point(index)], capture_output=True).returncode:
            await asyncio.sleep(0.1)
        _mount_image(deployment, index)
    deployment.start_servers(indexes)


async def cut_power(workload: Workload) -> None:
    """Every server loses its memory and its unsynced writes, just after some ack."""
    deployment = workload.deployment
    await workload.wait_for_steps(1)
    _control_file_systems(deployment, deployment.indexes, _SHUTDOWN)
    await _reboot_servers(deployment, deployment.indexes)


async def fail_two_disks(workload: Workload) -> None:
    deployment = workload.deployment
    indexes = workload.rng.sample(deployment.indexes, 2)
    _control_file_systems(deployment, indexes, _SHUTDOWN)
    await asyncio.sleep(2)
    await workload.wait_for_steps()
    await _reboot_servers(deployment, indexes)


async def fail_all_disks(workload: Workload) -> None:
    """The servers keep running, and must ack nothing."""
    deployment = workload.deployment
    _control_file_systems(deployment, deployment.indexes, _SHUTDOWN)
    await asyncio.sleep(5)
    await _reboot_servers(deployment, deployment.indexes)


async def freeze_disk(workload: Workload) -> None:
    deployment = workload.deployment
    indexes = [workload.rng.choice(deployment.indexes)]
    _control_file_systems(deployment, indexes, _FREEZE)
    try:
        for _ in range(2):
            await asyncio.sleep(_FREEZE_SECONDS / 2)
            await workload.wait_for_steps()
    finally:
        _control_file_systems(deployment, indexes, _THAW)


async def fill_disks(workload: Workload) -> None:
    """Two disks fill up, and then all. The pool must continue, and then resume by itself."""
    deployment = workload.deployment
    paths = [deployment.get_mount_point(index) / "filler" for index in deployment.indexes]
    workload.rng.shuffle(paths)
    for full_paths in (paths[:2], paths):
        for _ in range(50):  # It also takes the space that a server frees.
            for path in full_paths:
                _allocate_free_space(path)
            await asyncio.sleep(0.1)
        if full_paths is not paths:
            await workload.wait_for_steps()
    for path in paths:
        path.unlink()


def _allocate_free_space(path: Path) -> None:
    assert path.parent.is_mount(), f"{path} is on the machine's own file system"
    with path.open("ab") as file:
        try:
            os.posix_fallocate(file.fileno(), 0, _IMAGE_SIZE_BYTES)
        except OSError as error:
            assert error.errno == errno.ENOSPC, f"{error=}"
