import contextlib

import pytest

from splittune.device import Device, FrontRuntime, StepStatus
from splittune.emulation.fleet.load_generator import _PrecomputedState, precompute_payloads
from splittune.protocol.messages import Refusal, RefusalCause
from splittune.protocol.server_list import hash_server_urls
from tests.device.conftest import NOTES
from tests.device.fake_pool import FakePool, drop_request, refuse_request
from tests.support.jobs import copy_tiny_job


def test_device_learns_an_added_server_and_uses_it_after_a_restart(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    with pool.run_server() as added_url:
        pool.urls.remove(added_url)
        with (
            pool.run_server() as original_url,
            Device(original_url, pool.credential, tmp_path / "state", NOTES) as device,
        ):
            device.train(1)
            pool.urls.append(added_url)
            pool.server_list_hash = 1
            pool.requests.clear()
            pool.faults["job"].extend([drop_request] * 2)  # The reused connection, then a new one.

            assert device.train(4) == 4
            assert pool.requests.count((original_url, "job")) == 3

        with Device(original_url, pool.credential, tmp_path / "state", NOTES) as device:
            assert device.run_step(timeout_seconds=60).status is StepStatus.ACKED
        assert pool.requests[-3:] == [(added_url, name) for name in ("begin", "submit", "job")]


def test_load_generator_device_can_leave_its_only_url_before_its_first_ack(pool, tmp_path):
    runtime = FrontRuntime(pool.job.bundle_directory)
    state = _PrecomputedState(precompute_payloads(runtime, NOTES, 1, seed=0))
    pool.faults["begin"].append(refuse_request(RefusalCause.UNAVAILABLE))
    with (
        pool.run_server(),
        Device(pool.urls[0], pool.credential, tmp_path / "state", runtime=runtime, state=state) as device,
    ):
        assert device.run_step(timeout_seconds=60).status is StepStatus.ACKED

    assert [url for url, name in pool.requests if name == "begin"] == pool.urls


def test_replaced_servers_are_forgotten_and_configured_ones_stay(pool, open_device):
    with open_device() as device:
        for generation in range(1, 4):
            pool.urls = [f"https://server-{generation}-{index}.invalid:8443" for index in range(3)]
            pool.server_list_hash = generation
            device.train(1)

        assert device._client.connection.servers.urls == [pool.requests[0][0], *pool.urls]


def test_refused_upload_moves_at_once_to_a_server_that_the_refusal_does_not_name(pool, open_device):
    with contextlib.ExitStack() as stack:
        *other_urls, serving_url = [stack.enter_context(pool.run_server()) for _ in range(7)]
        refusal = Refusal(
            cause=RefusalCause.UNAVAILABLE, retry_after_seconds=600, unavailable_urls=tuple(other_urls)
        )
        pool.faults["submit"].append(lambda execute: refusal)
        with open_device() as device:
            assert device.run_step(timeout_seconds=60).status is StepStatus.ACKED

    assert [url for url, name in pool.requests if name == "submit"] == [pool.urls[0], serving_url]


@pytest.mark.parametrize(("server_count", "expected_count"), [(1, 1), (2, 2), (6, 3)])
def test_device_waits_for_the_retry_after_if_few_servers_remain_or_many_refuse(
    pool, open_device, server_count, expected_count
):
    with contextlib.ExitStack() as stack:
        for _ in range(server_count - 1):
            stack.enter_context(pool.run_server())
        with open_device() as device:
            device.synchronize()
            pool.faults["begin"].extend([refuse_request(RefusalCause.UNAVAILABLE, 600)] * 6)
            assert device.run_step(timeout_seconds=1.5).status is StepStatus.TIMED_OUT

    urls = [url for url, name in pool.requests if name == "begin"]
    assert len(urls) == len(set(urls)) == expected_count


@pytest.mark.parametrize("refused_name", ["bundle/front.onnx", "history", "complete"])
def test_device_leaves_a_server_that_is_overloaded_with_reads(pool, open_device, refused_name):
    pool.faults[refused_name].append(refuse_request(RefusalCause.OVERLOADED))
    pool.predicted_token_ids.append(5)
    with pool.run_server(), open_device() as device:
        device.complete("pallet", max_token_count=1)

    assert [url for url, name in pool.requests if name == refused_name] == pool.urls


def test_device_with_the_current_list_does_not_request_it_after_its_first_ack(pool, open_device):
    pool.server_list_hash = hash_server_urls(pool.urls)
    for _ in range(2):  # The second start loads the saved list.
        with open_device() as device:
            device.train(1)
        assert pool.requests[-1][1] == "submit"
