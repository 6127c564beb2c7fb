"""Devices and operators behind nginx and HAProxy, with acks that take longer than the heartbeat timeout."""

import contextlib
import socket
import sys
import time
from pathlib import Path

import pytest

from splittune.cli.main import main
from splittune.device import Device, DeviceOptions
from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import PortReservation, ProcessGroup
from splittune.operations.client import OperatorClient
from splittune.protocol.events import SubmitEvent, TimeoutEvent
from splittune.protocol.status import JobState
from tests.server.test_process import wait_until
from tests.support.jobs import copy_tiny_job
from tests.support.programs import find_program

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
SLOW_SERVER_SCRIPT = """
import asyncio, sys
from splittune.cli.main import main
from splittune.server.admission.steps import StepService

async def submit_slowly(*arguments, submit_step=StepService.submit_step):
    await asyncio.sleep(1.3)
    return await submit_step(*arguments)

StepService.submit_step = submit_slowly
sys.exit(main())
"""
# Apart from the paths, these are the settings of Debian's nginx.conf that affect a proxy.
NGINX_CONFIGURATION = """
daemon off; master_process off; pid {directory}/pid; error_log stderr;
events {{ worker_connections 768; }}
http {{
    sendfile on; tcp_nopush on; gzip on; access_log off;
    ssl_protocols TLSv1 TLSv1.1 TLSv1.2 TLSv1.3; ssl_prefer_server_ciphers on;
    client_body_temp_path {directory}/body; proxy_temp_path {directory}/proxy;
    fastcgi_temp_path {directory}/unused; uwsgi_temp_path {directory}/unused;
    scgi_temp_path {directory}/unused;
    {site}
}}
"""
NGINX_SITE = """
upstream splittune {{ server 10.0.2.1:8443; server 10.0.2.2:8443; keepalive 16; }}
server {{
    listen 443 ssl; ssl_certificate /etc/nginx/balancer.pem; ssl_certificate_key /etc/nginx/balancer.pem;
    location / {{ proxy_pass https://splittune; {options} }}
}}
"""
NGINX_SITES = {
    "defaults": NGINX_SITE.format(options=""),
    "keep-alive": NGINX_SITE.format(options='proxy_http_version 1.1; proxy_set_header Connection "";'),
    "deploy": (DEPLOY_DIRECTORY / "nginx.conf").read_text(),
}


@pytest.fixture(scope="module")
def ports():
    """The balancer's advertised port, and a second one."""
    with contextlib.closing(PortReservation()) as first, contextlib.closing(PortReservation()) as second:
        yield [int(reservation.address.rpartition(":")[2]) for reservation in (first, second)]


@pytest.fixture(scope="module")
def pool(tmp_path_factory, ports):
    directory = tmp_path_factory.mktemp("proxied-pool")
    job = copy_tiny_job(directory / "job", pool={"peer_timeout_seconds": 5.0})
    assert main(["issue-balancer-certificate", f"--job-directory={job.path}"]) == 0
    with LocalPool(job, directory / "pool", server_count=2) as pool:
        for server in pool.servers:
            server.launcher = (sys.executable, "-c", SLOW_SERVER_SCRIPT)
            server.extra_arguments = [f"--advertise-url=https://127.0.0.1:{ports[0]}"]
        pool.start_servers()
        yield pool


@contextlib.contextmanager
def run_proxy(command, configuration, pool, path, port):
    def is_listening():
        assert process.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    for index in range(3):
        configuration = configuration.replace(f"10.0.2.{index + 1}:8443", pool.servers[index % 2].address)
    path.write_text(configuration.replace(f"/etc/{command[0]}", str(pool.secrets.path)))
    with ProcessGroup() as group:
        process = group.start_process([find_program(command[0]), *command[1:], str(path)])
        wait_until(is_listening)
        yield


def run_nginx(pool, directory, site, port):
    configuration = NGINX_CONFIGURATION.format(directory=directory, site=NGINX_SITES[site])
    configuration = configuration.replace("listen 443", f"listen 127.0.0.1:{port}")
    return run_proxy(["nginx", "-e", "stderr", "-c"], configuration, pool, directory / "nginx.conf", port)


def run_haproxy(pool, directory, passthrough_port, terminating_port):
    configuration = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("maxconn 131072", "maxconn 256")
    configuration = configuration.replace("bind :8443", f"bind 127.0.0.1:{passthrough_port}")
    configuration = configuration.replace("bind :443", f"bind 127.0.0.1:{terminating_port}")
    return run_proxy(
        ["haproxy", "-db", "-f"], configuration, pool, directory / "haproxy.cfg", terminating_port
    )


def assert_device_trains_without_retries(pool, port, directory):
    events, notes = [], [f"pallet {index} is short" for index in range(200)]
    credential, options = pool.secrets.issue_credential(directory.name), DeviceOptions(on_event=events.append)
    with Device(
        f"https://127.0.0.1:{port}", credential, directory / "state", notes, options=options
    ) as device:
        assert [device.run_step(timeout_seconds=30).ack.sequence for _ in range(2)] == [1, 2]

    assert [event.sequence for event in events if isinstance(event, SubmitEvent)] == [1, 2]
    assert not [event for event in events if isinstance(event, TimeoutEvent)]


@pytest.mark.parametrize("site", NGINX_SITES)
def test_device_and_operator_work_through_nginx(pool, ports, tmp_path, site):
    with run_nginx(pool, tmp_path, site, ports[0]):
        assert_device_trains_without_retries(pool, ports[0], tmp_path)
        arguments = [f"--job-directory={pool.job.path}", f"--url=https://127.0.0.1:{ports[0]}"]
        assert main(["backup", *arguments, f"--output-directory={tmp_path / 'backup'}"]) == 0


def test_device_trains_through_terminating_haproxy(pool, ports, tmp_path):
    with run_haproxy(pool, tmp_path, ports[1], ports[0]):
        assert_device_trains_without_retries(pool, ports[0], tmp_path)


def test_status_works_through_haproxy_while_no_server_is_ready(pool, ports, tmp_path):
    pool.kill_server(1)  # The other server is too few for a pool.
    wait_until(lambda: not pool._is_ready(pool.servers[0]))
    with run_haproxy(pool, tmp_path, *ports):
        time.sleep(1.5)  # HAProxy considers a server ready until a check has failed.
        for port in ports:
            with OperatorClient([f"https://127.0.0.1:{port}"], pool.operator_credential, 10) as operator:
                assert operator.get_status().state is JobState.UNAVAILABLE
