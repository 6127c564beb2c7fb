"""What a grant selects: the next step's `begin`, the upload server and the encoding."""

import time

import pytest

from splittune.device import Device, FrontRuntime
from splittune.device.state import ComputedStep, DeviceState
from splittune.protocol.messages import Encoding, RefusalCause
from tests.device.fake_pool import drop_reply, refuse_request
from tests.support.raw_devices import build_payload


def list_step_requests(pool):
    return [name for _, name in pool.requests if name in ("begin", "submit")]


def test_grant_on_the_ack_replaces_begin(pool, open_device):
    pool.grant_fields["lifetime_seconds"] = 60
    with open_device() as device:
        assert [device.run_step().ack for _ in range(3)] == pool.acks
        assert device.compute_digest() == pool.compute_expected_digest()

    assert list_step_requests(pool) == ["begin", "submit", "submit", "submit"]


def test_expired_grant_is_not_used_or_requested_again(pool, open_device):
    next_grants = []

    def record_next_grant(execute):
        ack = execute()
        next_grants.append(ack.next_grant)
        return ack

    pool.grant_fields["lifetime_seconds"] = 0.01
    pool.faults["submit"].extend([record_next_grant] * 2)
    with open_device() as device:
        device.run_step()
        time.sleep(0.02)
        device.run_step()

    assert list_step_requests(pool) == ["begin", "submit"] * 2
    assert [grant is not None for grant in next_grants] == [True, False]


@pytest.mark.parametrize("fault", [refuse_request(RefusalCause.STALE), drop_reply])
def test_stale_or_lost_grant_falls_back_to_begin(pool, open_device, fault):
    pool.grant_fields["lifetime_seconds"] = 60
    with open_device() as device:
        device.run_step()
        pool.faults["submit"].append(fault)
        assert device.train(2) == 2
        assert device.compute_digest() == pool.compute_expected_digest()

    assert len(pool.acks) == 3
    assert list_step_requests(pool).count("begin") == 2


def test_grant_on_the_ack_moves_the_next_upload(pool, open_device):
    pool.grant_fields["lifetime_seconds"] = 60
    with pool.run_server() as other_url, open_device() as device:
        device.run_step()
        pool.upload_url = other_url
        device.train(2)

    assert [url for url, name in pool.requests if name == "submit"] == [pool.urls[0]] * 2 + [other_url]


@pytest.mark.parametrize(
    ("encodings", "expected"),
    [
        (("int4", "float16"), Encoding.FLOAT16),
        (("float16", "int8"), Encoding.FLOAT16),
        (("float16", "int14_10"), Encoding.INT14_10),
    ],
)
def test_device_uses_the_best_granted_encoding_that_it_supports(pool, open_device, encodings, expected):
    pool.grant_fields["encodings"] = encodings
    with open_device() as device:
        device.run_step()

    assert pool.payloads[0].encoding is expected


def test_substitute_state_continues_the_chain_without_a_front(pool, open_device, tmp_path):
    class PrecomputedState(DeviceState):
        def compute_step(self, seed, encoding):
            return ComputedStep(build_payload(64, token_count=5))

    with open_device() as device:
        device.train(3)
    runtime, directory = FrontRuntime(pool.job.bundle_directory), tmp_path / "substitute"
    with Device(pool.urls, pool.credential, directory, runtime=runtime, state=PrecomputedState()) as device:
        assert device.synchronize() == 3
        assert device.run_step().token_count == 5
        assert (device.step_count, device.compute_digest()) == (len(pool.acks), None)

    assert [path.name for path in directory.iterdir()] == ["lock"]
