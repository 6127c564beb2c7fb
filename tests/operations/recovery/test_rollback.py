"""A rollback of every server's disk and of the metadata store, with real servers."""

import shutil

import msgspec
import pytest

from splittune.cli.main import main
from splittune.common.errors import SplittuneError
from splittune.common.signing import Signer
from splittune.device import Device
from splittune.device.client import RejectedError
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient
from splittune.protocol.control import RecordRollback, SetAccessConfirmed
from splittune.protocol.messages import Grant, Prediction, PredictRequest
from tests.support.jobs import copy_tiny_job
from tests.support.models import SAMPLE_NOTES
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice, retry_refusals


class RestorablePool:
    def __init__(self, pool, client, directory):
        self.pool, self.client, self.directory = pool, client, directory
        self.devices = []

    def create_device(self, device_id, server_index=0):
        self.devices.append(RawDevice(self.pool.job, self.pool.urls[server_index], device_id))
        return self.devices[-1]

    def restart_servers(self, source="", destination=""):
        """Kill the servers, replace the directory destination with a copy of source, and start them."""
        for index in range(len(self.pool.servers)):
            self.pool.kill_server(index)
        for device in self.devices:
            device.connection.close()
        if source:
            shutil.rmtree(self.directory / destination, ignore_errors=True)
            shutil.copytree(self.directory / source, self.directory / destination)
        self.pool.start_servers()

    def get_evidence(self):
        return "".join(w.message for w in self.client.get_status().warnings if w.kind == "rollback")

    def wait_for_evidence(self):
        device = self.create_device("bystander", server_index=1)
        for _ in range(1000):
            if evidence := self.get_evidence():
                assert retry_refusals(device.begin_step, "paused").cause == "paused"
                return evidence
        raise AssertionError("the pool did not stop")


@pytest.fixture
def site(tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"min_round_seconds": 0.01, "peer_timeout_seconds": 3.0})
    with LocalPool(job, tmp_path / "pool", server_count=2, thread_count=1) as pool:
        pool.start_servers()
        with OperatorClient(pool.urls, pool.operator_credential, TIMEOUT_SECONDS) as client:
            site = RestorablePool(pool, client, tmp_path)
            yield site
            for device in site.devices:
                device.connection.close()


def take_steps(device, count):
    for _ in range(count):
        device.take_step()
    return device.obtain_grant().ticket


def test_ticket_of_a_later_version_stops_the_pool_until_an_operator_confirms(site):
    device = site.create_device("idle")
    site.restart_servers("pool", "copy")
    take_steps(site.create_device("busy"), 8)
    ticket = device.obtain_grant().ticket
    site.restart_servers("copy", "pool")
    early_confirmation = SetAccessConfirmed(after_version=site.client.get_version().version)

    assert retry_refusals(lambda: device.submit_step(ticket), "paused").cause == "paused"
    assert "but the pool was back at version=" in site.wait_for_evidence()
    site.restart_servers()
    assert site.wait_for_evidence() and site.client.get_version().step_count == 0
    for call in (site.client.download_checkpoint, site.client.pin_checkpoint):
        with pytest.raises(SplittuneError, match="rolled back"):
            call()
    with pytest.raises(SplittuneError, match="another command"):
        site.client.execute_command(early_confirmation)

    credential_path = site.pool.secrets.operator_credential_path
    assert main(["confirm-access", f"--url={site.pool.urls[0]}", f"--credential={credential_path}"]) == 0
    assert retry_refusals(lambda: device.submit_step(ticket), "stale", "paused").cause == "stale"
    assert isinstance(retry_refusals(lambda: device.begin_step(last_ticket=ticket), "paused"), Grant)
    later_ticket = take_steps(device, 1)
    assert not site.get_evidence()

    # A second rollback erases the record of the first.
    site.restart_servers("copy", "pool")
    assert retry_refusals(lambda: device.submit_step(ticket), "paused").cause == "paused"
    site.wait_for_evidence()
    site.client.execute_command(SetAccessConfirmed())
    assert retry_refusals(lambda: device.submit_step(later_ticket), "paused").cause == "diverged"
    assert not site.get_evidence()


def test_restarted_device_proves_a_rollback_after_the_pool_has_passed_its_version(site, tmp_path):
    def open_device():
        credential = site.pool.secrets.issue_credential("handheld")
        return Device(site.pool.urls, credential, tmp_path / "handheld", SAMPLE_NOTES)

    site.restart_servers("pool", "copy")
    with open_device() as device:
        assert device.train(3) == 3
    lost_version = site.client.get_version().version
    site.restart_servers("copy", "pool")
    take_steps(site.create_device("other"), lost_version)

    with open_device() as device:
        assert device.run_step(timeout_seconds=2).status == "timed_out"
        assert "acks that the pool now lacks" in site.wait_for_evidence()
        site.client.execute_command(SetAccessConfirmed())
        with pytest.raises(RejectedError, match="--reset-on-divergence"):
            device.train(1)
    assert not site.get_evidence()


def test_history_read_with_a_later_ticket_stops_the_pool(site, tmp_path):
    site.restart_servers("pool", "copy")
    credential = site.pool.secrets.issue_credential("handheld")
    with Device(site.pool.urls, credential, tmp_path / "handheld", SAMPLE_NOTES) as device:
        assert device.train(3) == 3
        site.restart_servers("copy", "pool")

        with pytest.raises(SplittuneError, match="paused"):
            device.synchronize(timeout_seconds=3)

    assert "but the pool was back at version=" in site.wait_for_evidence()


def test_prediction_with_a_later_ticket_stops_the_pool(site):
    def predict_token(last_ticket):
        request = PredictRequest(
            job_id=device.settings.job_id, activations=device.build_payload().plus, last_ticket=last_ticket
        )
        return retry_refusals(lambda: device.send_message("/v1/predict", request), "paused")

    site.restart_servers("pool", "copy")
    ticket = take_steps(device := site.create_device("handheld"), 3)
    assert isinstance(predict_token(ticket), Prediction)
    site.restart_servers("copy", "pool")

    assert isinstance(predict_token(ticket[:-1]), Prediction)
    assert predict_token(ticket).cause == "paused"
    assert site.wait_for_evidence()


def test_neither_a_device_nor_an_operator_can_invent_a_rollback(site):
    device, other = site.create_device("forger"), site.create_device("other")
    ticket, other_ticket = take_steps(device, 2), take_steps(other, 3)
    claims = msgspec.structs.replace(site.pool.secrets.signer.verify_ticket(ticket), version=10**6)
    forged_ticket = Signer(bytes(32)).sign_ticket(claims)

    assert device.submit_step(forged_ticket).cause == "invalid_ticket"
    for last_ticket in (ticket, other_ticket, forged_ticket, ticket[:-3]):
        assert device.begin_step(sequence=99, last_ticket=last_ticket).cause == "diverged"
        assert (
            device.begin_step(chain_hash=bytes(reversed(device.chain_hash)), last_ticket=last_ticket).cause
            == "diverged"
        )
    with pytest.raises(SplittuneError, match="only a server"):
        site.client.execute_command(RecordRollback(previous_timeline=None, timeline=1))
    take_steps(device, 1)
    assert not site.get_evidence()
