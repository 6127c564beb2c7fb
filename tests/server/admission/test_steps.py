"""Overload, redirects and the grant on the ack, on real servers."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.messages import Ack, Grant, Refusal, RefusalCause, SubmitRequest
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice


@pytest.fixture(scope="module")
def cold_pool(tmp_path_factory):
    """A server that has not measured its speed assumes 128 steps per target_round_seconds."""
    directory = tmp_path_factory.mktemp("pool")
    settings = {"target_round_seconds": 30.0, "min_round_seconds": 0.1, "peer_timeout_seconds": 5.0}
    with LocalPool(
        copy_tiny_job(directory / "job", pool=settings), directory / "pool", server_count=1
    ) as pool:
        pool.start_servers()
        yield pool


def test_overloaded_server_refuses_at_begin_and_enforces_the_retry_after(cold_pool):
    granted = []
    for index in range(2_000):
        device = RawDevice(cold_pool.job, cold_pool.urls[0], f"device-{index}")
        reply = device.begin_step()
        device.connection.close()
        if not isinstance(reply, Grant):
            break
        granted.append((device, reply))
    assert isinstance(reply, Refusal)
    assert (reply.cause, device.last_response.status) == (RefusalCause.OVERLOADED, 429)
    assert int(device.last_response.headers["Retry-After"]) >= reply.retry_after_seconds > 1
    assert len(granted) >= 1.5 * 128

    early_reply = device.begin_step()
    device.connection.close()
    assert early_reply.cause is RefusalCause.RATE_LIMITED
    assert early_reply.retry_after_seconds < reply.retry_after_seconds

    device, grant = granted[0]
    assert device.apply_ack(device.submit_step(grant.ticket)).sequence == 1
    device.connection.close()


def test_server_with_all_the_demand_redirects_to_a_peer_that_accepts_its_ticket(pool, create_device):
    def step_until_redirected(device):
        while not (grant := device.obtain_grant()).upload_url:
            assert time.monotonic() < deadline
            if is_redirected.is_set():
                return None
            device.apply_ack(device.submit_step(grant.ticket))
        is_redirected.set()
        return device, grant

    deadline, is_redirected = time.monotonic() + TIMEOUT_SECONDS, threading.Event()
    with ThreadPoolExecutor(32) as executor:
        results = list(executor.map(step_until_redirected, [create_device() for _ in range(32)]))
    device, grant = next(filter(None, results))
    assert grant.upload_url in pool.urls[1:]
    device.connection.select_server(grant.upload_url)
    assert device.apply_ack(device.submit_step(grant.ticket)).seed == grant.seed


def test_steps_continue_on_the_grants_of_their_acks(device):
    grant = device.obtain_grant()
    for sequence in (1, 2, 3):
        request = SubmitRequest(ticket=grant.ticket, payload=device.build_payload(), requests_next_grant=True)
        ack = device.apply_ack(device.send_message("/v1/submit", request))
        assert (ack.sequence, ack.seed) == (sequence, grant.seed)
        grant = ack.next_grant
        assert grant.version > ack.scored_version
    # A device may let such a grant expire.
    assert isinstance(device.take_step(), Ack)
