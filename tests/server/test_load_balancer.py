"""A pool whose servers all advertise one URL. It leads to the first server, as a balancer might."""

import socket
import ssl

import pytest

from splittune.cli.main import main
from splittune.common.credentials import create_client_context
from splittune.emulation.pool.local_pool import LocalPool
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    directory = tmp_path_factory.mktemp("balanced-pool")
    job = copy_tiny_job(directory / "job", pool={"peer_timeout_seconds": 5.0})
    with LocalPool(job, directory / "pool", server_count=3) as pool:
        for server in pool.servers:
            server.extra_arguments = [f"--advertise-url={pool.urls[0]}"]
        pool.start_servers()
        yield pool


def test_status_has_a_report_of_each_server(operator, create_device):
    for index in range(3):
        for _ in range(index + 1):
            create_device(server_index=index).take_step()

    status = operator.get_status()

    assert status.serving_server_count == 3
    assert [server.figures.counters.acked_step_count for server in status.servers] == [1, 2, 3]


def test_pinned_checkpoint_reaches_each_server(pool, operator):
    pinned = operator.pin_checkpoint()

    for server in pool.servers:
        assert (server.data_directory / "checkpoints" / f"{pinned.sha256}.safetensors").exists()


def test_devices_learn_the_url_once(pool, device):
    assert device.send_message("/v1/job", None).server_urls == pool.urls[:1]


def test_balancer_certificate_is_trusted_by_devices_but_not_by_the_peer_port(pool):
    assert main(["issue-balancer-certificate", f"--job-directory={pool.job.path}"]) == 0
    context = create_client_context(pool.secrets.ca_certificate)
    balancer_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    balancer_context.load_cert_chain(pool.secrets.path / "balancer.pem")

    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    device = context.wrap_bio(downstream, upstream)
    for side in (device, balancer_context.wrap_bio(upstream, downstream, server_side=True)):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    device.do_handshake()

    context.load_cert_chain(pool.secrets.path / "balancer.pem")
    host, port = pool.servers[0].peer_address.split(":")
    with (
        context.wrap_socket(socket.create_connection((host, port), TIMEOUT_SECONDS)) as session,
        pytest.raises((ssl.SSLError, ConnectionResetError)),
    ):
        session.recv(1)
