"""A server with an outdated ledger must not serve a revoked device."""

from contextlib import closing

import pytest

from splittune.job.bundle import BUNDLE_FILE_NAMES
from splittune.protocol.control import SetRevoked
from splittune.protocol.status import PoolStatus
from splittune.server.peers import LOCAL_STATUS_PATH
from tests.support.faults.deployment import Deployment
from tests.support.raw_devices import RawDevice, retry_refusals


@pytest.mark.parametrize("is_restarted", [False, True])
def test_server_that_missed_a_revocation_sends_no_job_and_no_bundle(create_deployment, is_restarted):
    deployment: Deployment = create_deployment(device_count=0)
    deployment.start_servers()
    deployment.block_messages([0, 1], [2])
    deployment.wait_for_members([0, 1])
    with deployment.create_client([0]) as client:
        earlier_version = client.get_version().version
        client.execute_command(SetRevoked(["stolen"]))
    if is_restarted:
        deployment.pool.kill_server(2)
        deployment.pool.start_server(2)
    with deployment.create_client([2]) as client:
        # `get_status` would return the totals of a serving peer, not those of this server's ledger.
        status = client._request_json("GET", LOCAL_STATUS_PATH, PoolStatus)
    [figures] = [server.figures for server in status.servers if server.member_id == "server-2"]
    assert figures.version <= earlier_version and not status.revoked_device_count

    device = RawDevice(deployment.job, deployment.pool.urls[2], "stolen")
    with closing(device.connection):
        for path in ("/v1/job", f"/v1/bundle/{BUNDLE_FILE_NAMES[0]}"):
            reply = device.send_message(path, None)
            assert (device.last_response.status, reply.cause) == (503, "unavailable")
        deployment.clear_faults()
        assert retry_refusals(lambda: device.send_message("/v1/job", None)).cause == "revoked"
