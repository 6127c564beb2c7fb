from splittune.device import Device, StepStatus
from tests.device.conftest import NOTES
from tests.device.fake_pool import FakePool, drop_request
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
