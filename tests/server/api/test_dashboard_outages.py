"""What the dashboard of a real pool says while servers fail, in headless Chromium."""

import contextlib
import socket
import time

import pytest

from splittune.cli._status_text import format_pool_status
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient
from splittune.protocol.control import SetRevoked
from splittune.server.api.metrics import encode_metrics
from tests.server.api.test_dashboard import browser, count_elements, get_text, sign_in, wait_for_text
from tests.server.test_process import wait_until
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice

__all__ = ["browser"]


@pytest.fixture(params=["sqlite", "etcd"])
def own_pool(request, tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"peer_timeout_seconds": 3.0})
    with contextlib.ExitStack() as stack:
        options = {}
        if request.param == "etcd":
            options["etcd_endpoints"] = stack.enter_context(EtcdCluster(tmp_path / "etcd")).endpoints
        pool = stack.enter_context(LocalPool(job, tmp_path / "pool", thread_count=1, **options))
        pool.start_servers()
        yield pool


def open_dashboard(browser, pool, index):
    with OperatorClient([pool.urls[index]], pool.operator_credential, TIMEOUT_SECONDS) as client:
        wait_until(lambda: client.get_status().pool_id)
    browser.get(pool.urls[index])
    if not browser.execute_script("return sessionStorage.length"):
        sign_in(browser, pool.secrets.monitor_credential_path)
    wait_for_text(browser, "servers", "server-")


def take_steps(pool, index, site, step_count):
    device = RawDevice(pool.job, pool.urls[index], f"device-{site}", site)
    with contextlib.closing(device.connection):
        for _ in range(step_count):
            device.take_step()


def test_server_that_cannot_join_is_shown_and_hides_no_failed_member(own_pool, browser):
    pool = own_pool
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        index = pool.add_server()
        pool.servers[index].extra_arguments = [f"--advertise-peer=127.0.0.1:{unused_socket.getsockname()[1]}"]
        pool.start_server(index)
        open_dashboard(browser, pool, index)
        wait_for_text(browser, "warnings", "server-3 is catching_up: cannot join: no connection")
        assert "server-3" in get_text(browser, "servers") and count_elements(browser, "#job .healthy") == 0
        time.sleep(1)  # It stores its record.
        pool.kill_server(index)

    pool.kill_server(2)
    open_dashboard(browser, pool, 0)
    wait_for_text(browser, "summary", "2 of 3")
    wait_for_text(browser, "warnings", "server-2 is unreachable")
    assert "server-3" not in get_text(browser, "dashboard")

    pool.kill_server(1)
    wait_for_text(browser, "job", "unavailable")
    wait_for_text(browser, "warnings", "server-1, server-2 are unreachable: start")
    assert "shrink" not in get_text(browser, "warnings")


def test_stopped_server_changes_no_rate_and_later_reports_no_false_totals(own_pool, browser):
    pool = own_pool
    take_steps(pool, 0, "north", 9)
    take_steps(pool, 1, "south", 3)
    pool.stop_server(0)
    with OperatorClient(pool.urls[1:], pool.operator_credential, TIMEOUT_SECONDS) as client:
        status = client.get_status()
        client.execute_command(SetRevoked(["stolen"]))
    rates = [site.recent.steps_per_second for site in status.sites]
    assert sum(rates) == pytest.approx(status.recent.steps_per_second)

    pool.stop_servers()
    pool.start_server(0)
    open_dashboard(browser, pool, 0)
    wait_for_text(browser, "summary", "Committed steps 12")
    summary = get_text(browser, "summary").replace("\N{EN DASH}", "-")
    assert "Tokens -" in summary and "Devices - - revoked" in summary
    assert not {"NaN", "undefined", "null"} & set(get_text(browser, "dashboard").split())
    assert " yet" not in get_text(browser, "dashboard")
    with OperatorClient(pool.urls[:1], pool.operator_credential) as client:
        status = client.get_status()
    assert (status.token_count, status.device_count, status.revoked_device_count) == (None, None, None)
    assert "- with acked steps, - revoked" in format_pool_status(status)
    assert b"splittune_revoked_devices" not in encode_metrics(status)


def test_proxy_error_and_refused_token_are_named(pool, browser):
    open_dashboard(browser, pool, 0)

    browser.execute_script(
        "window.fetch = async () => new Response('<html>Bad Gateway</html>', {status: 502})"
    )
    wait_for_text(browser, "error", "HTTP status 502")

    browser.execute_script(
        "window.fetch = async () => Response.json({message: 'invalid token'}, {status: 401})"
    )
    wait_until(lambda: browser.execute_script("return document.getElementById('sign-in')?.hidden === false"))
    assert "Signed out: invalid token" in get_text(browser, "error")
    assert browser.execute_script("return sessionStorage.length") == 0
