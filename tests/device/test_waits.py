"""Timeouts, `stop` and `close` end every wait. The tests compare the order of events, not their times."""

import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune.common.errors import SplittuneError
from splittune.device import Device, StepStatus
from splittune.device.download import RANGE_SIZE_BYTES
from splittune.protocol.connection import PoolConnection
from splittune.protocol.events import SubmitEvent
from splittune.protocol.messages import RefusalCause
from tests.device.conftest import NOTES
from tests.device.fake_pool import pass_request, refuse_request


class BlockedRequest:
    def __init__(self):
        self.has_arrived, self.is_released, self.has_expired = threading.Event(), threading.Event(), False

    def __call__(self, execute):
        self.has_arrived.set()
        self.has_expired = not self.is_released.wait(20)
        return execute()


def test_calls_time_out_while_another_thread_waits_for_the_pool(pool, open_device):
    pool.faults["submit"].append(request := BlockedRequest())
    with open_device(min_request_timeout_seconds=60) as device, ThreadPoolExecutor() as executor:
        training = executor.submit(device.train, 1)
        assert request.has_arrived.wait(60)

        assert device.step_count == 0
        assert device.run_step(timeout_seconds=0.1).status is StepStatus.TIMED_OUT
        with pytest.raises(SplittuneError, match="timed out"):
            device.complete("pallet", timeout_seconds=0.1)
        request.is_released.set()
        assert training.result() == 1


def test_close_ends_training_that_waits_for_another_call(pool, open_device):
    pool.faults["history"].append(request := BlockedRequest())
    with open_device() as device, ThreadPoolExecutor(3) as executor:
        executor.submit(device.synchronize)
        assert request.has_arrived.wait(60)
        training = executor.submit(device.train)
        time.sleep(0.3)
        executor.submit(device.close)
        time.sleep(0.3)
        request.is_released.set()

        assert training.result() == 0


def test_stop_ends_the_retries_of_synchronize(pool, open_device):
    with open_device() as device:
        pool.faults["history"].extend([lambda execute: device.stop()] * 4)
        with pytest.raises(SplittuneError, match="stopped"):
            device.synchronize()

        pool.faults["history"].clear()
        pool.faults["history"].append(refuse_request(RefusalCause.OVERLOADED))
        assert device.synchronize() == 0


def test_stop_interrupts_the_download_of_a_bundle(pool, open_device):
    with open_device() as device:
        for path in pool.job.bundle_directory.iterdir():
            pool.faults[f"bundle/{path.name}"].append(lambda execute: device.stop() or execute())

        assert device.run_step().status is StepStatus.STOPPED
        assert len(pool.ranges) == 1


def test_interval_counts_from_the_end_of_a_pause(pool, open_device, events):
    with open_device() as device, ThreadPoolExecutor() as executor:
        device.pause()
        training = executor.submit(device.train, 2, 1.0)
        time.sleep(1.2)
        resume_time = time.time()
        device.resume()
        assert training.result() == 2

    assert [event.time for event in events if isinstance(event, SubmitEvent)][1] >= resume_time + 1.0


def test_device_leaves_a_name_that_does_not_resolve_in_time(pool, tmp_path, monkeypatch):
    def resolve_name(host, *arguments, resolve=socket.getaddrinfo, **options):
        if host == "localhost":
            lookup(lambda: None)
        return resolve(host, *arguments, **options)

    lookup = BlockedRequest()
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    urls = [pool.urls[0].replace("127.0.0.1", "localhost"), *pool.urls]
    with Device(urls, pool.credential, tmp_path / "state", NOTES) as device:
        assert device.train(1) == 1

    assert lookup.has_arrived.is_set()
    assert not lookup.has_expired
    lookup.is_released.set()


def test_first_request_leaves_a_silent_server(pool, open_device):
    pool.faults["begin"].append(request := BlockedRequest())
    with pool.run_server(), open_device(min_request_timeout_seconds=60) as device:
        assert device.train(1) == 1
        assert not request.has_expired
        request.is_released.set()


def test_completion_continues_after_a_refusal(pool, open_device):
    pool.predicted_token_ids.extend([70] * 20)
    pool.faults["complete"].extend([pass_request, refuse_request(RefusalCause.OVERLOADED)] * 3)
    with open_device() as device:
        assert device.complete("pallet", max_token_count=4)

    assert len(pool.complete_requests) == 4


def test_device_that_has_reached_its_pool_retries_through_a_foreign_certificate(
    pool, open_device, monkeypatch
):
    def reject_certificate(*arguments):
        monkeypatch.undo()
        raise ssl.SSLCertVerificationError("a captive portal's certificate")

    with open_device() as device:
        device.train(1)
    with open_device() as device:
        monkeypatch.setattr(PoolConnection, "_open_connection", reject_certificate)
        assert device.train(1) == 1


def test_slow_resolver_gets_the_timeout_of_the_request(pool, monkeypatch):
    def resolve_slowly(host, *arguments, resolve=socket.getaddrinfo, **options):
        time.sleep(4.5)
        return resolve("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    connection = PoolConnection([pool.urls[0].replace("127.0.0.1", "localhost")], pool.credential)
    assert connection.send_request("GET", "/v1/job", timeout_seconds=60).status == 200
    connection.close()


@pytest.fixture
def delay_reply(monkeypatch):
    """Return a fault during which 100 s pass on the clock of the device's deadlines."""

    def delay_reply(execute):
        delays.append(100.0)
        return execute()

    delays = []
    clock = SimpleNamespace(
        monotonic=lambda: time.monotonic() + sum(delays), time=time.time, sleep=time.sleep
    )
    monkeypatch.setattr("splittune.device.device.time", clock)
    return delay_reply


@pytest.mark.parametrize("request_name", ["bundle/bundle.json", "history", "complete"])
def test_timeout_ends_a_completion_that_makes_progress(pool, open_device, delay_reply, request_name):
    with open_device("first") as device:
        device.train(10)
    pool.predicted_token_ids.extend([70] * 2)
    pool.faults[request_name].append(delay_reply)
    with open_device() as device, pytest.raises(SplittuneError, match="timed out"):
        device.complete("pallet", max_token_count=2, timeout_seconds=90)

    assert pool.requests[-1][1] == request_name
    assert len(pool.complete_requests) <= 1


def test_timeout_ends_a_download_of_the_history_and_the_next_call_resumes(pool, open_device, delay_reply):
    with open_device("first") as device:
        device.train(20)
    pool.requests.clear()
    pool.faults["history"].extend([delay_reply] * 2)
    with open_device() as device:
        with pytest.raises(SplittuneError, match="timed out"):
            device.synchronize(timeout_seconds=90)
        assert device.run_step(timeout_seconds=90).status is StepStatus.TIMED_OUT
        assert device.synchronize(timeout_seconds=90) == 20

    assert [name for _, name in pool.requests].count("history") == 3 + 2  # Pages, and checks for changes.


@pytest.mark.parametrize(("kept_count", "added_count"), [(20, 2), (20, 9), (16, 0), (10, 10)])
def test_resumed_download_has_the_pools_current_acks(pool, open_device, delay_reply, kept_count, added_count):
    with open_device("first") as device:
        device.train(20)
    pool.faults["history"].append(delay_reply)
    with open_device() as device:
        with pytest.raises(SplittuneError, match="timed out"):
            device.synchronize(timeout_seconds=90)
        del pool.acks[kept_count:]
        with open_device("other", NOTES[:100]) as other_device:
            other_device.synchronize()
            other_device.train(added_count)
            expected_digest = other_device.compute_digest()

        assert device.synchronize() == kept_count + added_count
        assert device.compute_digest() == expected_digest


def test_timeout_ends_a_range_and_keeps_its_start(pool, open_device, delay_reply):
    path = pool.job.bundle_directory / "front.safetensors"
    pool.faults[f"bundle/{path.name}"].append(delay_reply)
    with open_device() as device:
        with pytest.raises(SplittuneError, match="timed out"):
            device.synchronize(timeout_seconds=90)
        device.synchronize()

    starts = [start for name, start in pool.ranges if name == path.name]
    assert starts[0] == 0 < starts[1] < min(RANGE_SIZE_BYTES, path.stat().st_size)


def test_default_timeout_restarts_after_progress(pool, open_device, delay_reply):
    pool.predicted_token_ids.extend([70] * 2)
    pool.faults["bundle/bundle.json"].append(delay_reply)
    pool.faults["complete"].extend([refuse_request(RefusalCause.OVERLOADED), delay_reply] * 2)
    with open_device() as device:
        assert device.complete("pallet", max_token_count=2)

        pool.faults["complete"].append(
            lambda _: delay_reply(lambda: refuse_request(RefusalCause.OVERLOADED)(_))
        )
        with pytest.raises(SplittuneError, match="timed out"):
            device.complete("pallet")
