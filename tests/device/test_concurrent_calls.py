"""Other calls and processes of an application that has a `Device`."""

import contextlib
import gc
import multiprocessing
import sys

import pytest

from splittune.device import Device
from splittune.device.files import DirectoryLockedError
from splittune.protocol.messages import RefusalCause
from tests.device.fake_pool import refuse_request

FORK_CONTEXT = multiprocessing.get_context("fork")


@pytest.mark.parametrize(
    "is_generator_closed_early",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=DirectoryLockedError, reason="journal/1162")
        ),
    ],
)
def test_close_releases_the_directory_while_a_forked_child_runs(open_device, is_generator_closed_early):
    def iterate_steps():
        with open_device() as device:
            yield device.run_step()

    is_finished = FORK_CONTEXT.Event()
    child = FORK_CONTEXT.Process(target=is_finished.wait)
    with contextlib.closing(iterate_steps()) as steps:
        for _ in steps:
            child.start()
            if is_generator_closed_early:
                break
    try:
        with open_device() as device:
            assert device.train(1) == 1
    finally:
        is_finished.set()
        child.join()


def test_forked_child_does_not_release_the_directory(open_device):
    with open_device() as device:
        child = FORK_CONTEXT.Process(target=device.close)
        child.start()
        child.join()
        with pytest.raises(DirectoryLockedError):
            open_device()


def test_child_keeps_the_directory_of_a_device_that_its_parent_never_closes(open_device):
    is_finished = FORK_CONTEXT.Event()
    child = FORK_CONTEXT.Process(target=is_finished.wait)
    device = open_device()
    child.start()
    try:
        del device
        gc.collect()  # Finalizes the device, as the interpreter's exit does.
        with pytest.raises(DirectoryLockedError):
            open_device()
    finally:
        is_finished.set()
        child.join()


def test_child_keeps_the_directory_if_its_parent_exits_inside_the_with_block(open_device):
    is_finished = FORK_CONTEXT.Event()
    child = FORK_CONTEXT.Process(target=is_finished.wait)
    with pytest.raises(SystemExit), open_device():
        child.start()
        sys.exit(0)
    try:
        with pytest.raises(DirectoryLockedError):
            open_device()
    finally:
        is_finished.set()
        child.join()


def test_step_counts_if_another_call_receives_its_ack(pool, open_device, monkeypatch):
    monkeypatch.setattr(Device, "_sleep_until", lambda device, deadline: device.synchronize())
    pool.faults["submit"].append(lambda execute: refuse_request(RefusalCause.UNAVAILABLE)(execute()))
    with open_device() as device:
        assert device.train(2) == len(pool.acks) == 2
