"""The status of real pools whose servers stop, crash and are replaced."""

import contextlib
import importlib.metadata
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec

from benchmarks.operations.quality_monitoring import FaultyRuntime
from splittune.cli._status_text import format_pool_status
from splittune.device import Device, FrontRuntime
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient
from splittune.protocol.control import SetPaused, SetRevoked, SetSiteLimit
from splittune.server.api.metrics import encode_metrics
from tests.server.api.test_metrics import get_values
from tests.server.test_process import wait_until
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import RawDevice


def get_states(client):
    return {server.member_id: server.state for server in client.get_status().servers}


def get_warnings(client):
    return {warning.kind: warning.message for warning in client.get_status().warnings}


def get_durable_figures(client):
    status = client.get_status()
    first_passes = [status.health.first_pass, *(site.first_pass for site in status.sites)]
    return (
        [entry and msgspec.structs.replace(entry, age_seconds=0, age_versions=0) for entry in first_passes],
        [
            (site.site, site.acked_step_count, site.acked_token_count, site.recent_loss)
            for site in status.sites
        ],
        [(device.device_id, device.site, device.step_count) for device in status.health.outlying_devices],
    )


def test_quality_figures_of_real_devices_survive_crashes(tmp_path):
    job = copy_tiny_job(
        tmp_path / "job",
        pool={"min_round_seconds": 0.01},
        training={"learning_rate": 0.003, "head_learning_rate": 0.01},
    )
    honest_runtime = FrontRuntime(job.bundle_directory)
    with LocalPool(job, tmp_path / "pool", thread_count=1) as pool, pool.create_client() as client:

        def train_device(device_id, site="north", note_count=200, step_count=40, runtime=honest_runtime):
            notes = PickNoteGenerator().generate_notes(sum(device_id.encode()), note_count)
            credential = pool.secrets.issue_credential(device_id, site)
            with Device(pool.urls, credential, tmp_path / device_id, notes, runtime=runtime) as device:
                return device.train(step_count)

        pool.start_servers()
        with ThreadPoolExecutor(16) as executor:
            assert sum(executor.map(train_device, [f"honest-{index}" for index in range(16)])) == 640
        assert train_device("faulty", step_count=20, runtime=FaultyRuntime(job, "random")) == 20
        south_step_count = train_device("few-notes", "south", note_count=3)

        status = client.get_status()
        north, south = status.sites
        assert (north.acked_step_count, south.acked_step_count) == (660, south_step_count)
        assert (
            south.acked_token_count
            == job.load_settings().device.max_passes_per_note * south.first_pass.token_count
        )
        assert north.first_pass.loss < north.initial_loss - 1 and 5 < north.first_pass.accuracy < 100
        assert [device.device_id for device in status.health.outlying_devices] == ["faulty"]
        assert list(get_warnings(client)) == ["outlying_device"]
        assert f"{north.first_pass.accuracy:.1f}%" in format_pool_status(status)
        metrics = encode_metrics(status).decode()
        assert get_values(metrics, "site_first_pass_loss", site="north") == [north.first_pass.loss]
        assert get_values(metrics, "learning_rate") == [status.health.learning_rate]
        assert (get_values(metrics, "outlying_devices"), get_values(metrics, "token_budget")) == ([1], [])

        expected_figures = get_durable_figures(client)
        for index in (0, 1):
            pool.kill_server(index)
            assert get_durable_figures(client) == expected_figures
        pool.kill_server(2)
        pool.start_servers()
        assert get_durable_figures(client) == expected_figures

        credential = pool.secrets.issue_credential("faulty", "north")
        notes, runtime = PickNoteGenerator().generate_notes(0, 200), FaultyRuntime(job, "random")
        with (
            ThreadPoolExecutor(1) as executor,
            Device(pool.urls, credential, tmp_path / "faulty", notes, runtime=runtime) as device,
        ):
            step_count = executor.submit(device.train, 500)
            try:
                wait_until(lambda: client.get_status().counters.refusal_counts.get("rate_limited"))
            finally:
                device.stop()
            assert 4 <= step_count.result() < 20


def test_absent_server_is_listed_until_it_is_replaced_or_the_pool_is_shrunk(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        LocalPool(job, tmp_path / "pool", thread_count=1) as pool,
        OperatorClient(pool.urls[:1], pool.operator_credential) as client,
    ):
        pool.start_servers()
        client.execute_command(SetSiteLimit("dock", 0.001))
        for index in range(40):
            device = RawDevice(job, pool.urls[2], f"device-{index}", "dock")
            with contextlib.closing(device.connection):
                device.begin_step()
        wait_until(lambda: "rate_limited" in get_warnings(client).get("many_refusals", ""))
        time.sleep(5)  # A server stores its refusal counts every 3 s.
        [site] = client.get_status().sites

        pool.kill_server(2)
        wait_until(lambda: client.get_status().serving_server_count == 2)
        assert get_states(client)["server-2"] == "unreachable"
        pool.start_server(pool.add_server())
        wait_until(lambda: get_states(client) == {f"server-{index}": "serving" for index in (0, 1, 3)})
        assert "server_down" not in get_warnings(client)
        assert client.get_status().sites[0].refusal_count == site.refusal_count > 0

        assert pool.stop_server(1) == 0
        wait_until(
            lambda: (
                get_states(client) == {"server-0": "serving", "server-1": "stopped", "server-3": "serving"}
            )
        )
        assert get_warnings(client)["server_down"].startswith("server-1 is stopped")
        assert {server.release for server in client.get_status().servers} == {
            importlib.metadata.version("splittune")
        }
        client.shrink_pool(2)
        wait_until(lambda: get_states(client) == {"server-0": "serving", "server-3": "serving"})


def test_server_that_cannot_catch_up_reports_the_totals_of_the_pool(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        LocalPool(job, tmp_path / "pool", server_count=2, thread_count=1) as pool,
        pool.create_client() as client,
        socket.socket() as unused_socket,
    ):
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "device", "dock")
        with contextlib.closing(device.connection):
            device.take_step()
        client.execute_command(SetRevoked(["stolen"]))
        client.execute_command(SetPaused(True))
        unused_socket.bind(("127.0.0.1", 0))
        index = pool.add_server()
        pool.servers[index].extra_arguments = [f"--advertise-peer=127.0.0.1:{unused_socket.getsockname()[1]}"]
        pool.start_server(index)

        with OperatorClient(pool.urls[index:], pool.operator_credential) as joiner_client:
            wait_until(lambda: joiner_client.get_status().pool_state != "unavailable")
            status = joiner_client.get_status()
        assert (status.state, status.pool_state) == ("unavailable", "paused")
        assert (status.step_count, status.device_count, status.revoked_device_count) == (1, 1, 1)
        assert [(site.site, site.acked_step_count) for site in status.sites] == [("dock", 1)]


def set_space_alarm(etcd, action):
    member_id = etcd.post_request(0, "/v3/maintenance/status", {})["header"]["member_id"]
    etcd.post_request(
        0, "/v3/maintenance/alarm", {"memberID": member_id, "alarm": "NOSPACE", "action": action}
    )


def test_full_etcd_is_named_and_a_server_without_etcd_reports_the_state_of_the_pool(tmp_path):
    with (
        EtcdCluster(tmp_path / "etcd", member_count=3) as etcd,
        LocalPool(
            copy_tiny_job(tmp_path / "job"), tmp_path / "pool", thread_count=1, etcd_endpoints=etcd.endpoints
        ) as pool,
        OperatorClient(pool.urls[:1], pool.operator_credential) as client,
    ):
        pool.servers[0].etcd_endpoints = etcd.endpoints[:1]
        pool.start_servers()
        device = RawDevice(pool.job, pool.urls[1], "device")
        with contextlib.closing(device.connection):
            ticket = device.obtain_grant().ticket
            set_space_alarm(etcd, "ACTIVATE")
            assert device.submit_step(ticket).cause == "unavailable"
        wait_until(lambda: client.get_status().pool_state == "unavailable")
        # The servers stop serving at different times, and each distinct cause has its own warning.
        wait_until(lambda: all("NOSPACE" in server.detail for server in client.get_status().servers))
        message = get_warnings(client)["server_down"]
        assert "NOSPACE" in message and "etcdctl alarm disarm" in message

        set_space_alarm(etcd, "DEACTIVATE")
        wait_until(lambda: "server_down" not in get_warnings(client))

        etcd.kill_member(0)
        wait_until(
            lambda: (status := client.get_status()).state == "unavailable" and status.pool_state == "training"
        )


def test_servers_that_restart_with_a_full_etcd_are_listed_with_its_alarm(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        EtcdCluster(tmp_path / "etcd", member_count=1) as etcd,
        LocalPool(job, tmp_path / "pool", thread_count=1, etcd_endpoints=etcd.endpoints) as pool,
        pool.create_client() as client,
    ):
        pool.start_servers()
        wait_until(lambda: set(get_states(client).values()) == {"serving"})
        set_space_alarm(etcd, "ACTIVATE")
        for index in range(3):
            pool.kill_server(index)
        for index in (0, 1):
            pool.start_server(index)

        wait_until(
            lambda: ["NOSPACE" in s.detail for s in client.get_status().servers] == [True, True, False]
        )
        assert list(get_states(client).values()) == ["catching_up", "catching_up", "unreachable"]
        assert any("etcdctl alarm disarm" in warning.message for warning in client.get_status().warnings)

        set_space_alarm(etcd, "DEACTIVATE")
        pool.start_server(2)
        wait_until(lambda: set(get_states(client).values()) == {"serving"})


def take_step(pool, url, site):
    device = RawDevice(pool.job, url, f"{site}-device", site)
    with contextlib.closing(device.connection):
        device.take_step()


def test_first_server_after_a_stop_of_all_shows_the_site_totals_and_who_was_stopped(tmp_path):
    with (
        LocalPool(copy_tiny_job(tmp_path / "job"), tmp_path / "pool", thread_count=1) as pool,
        OperatorClient(pool.urls[:1], pool.operator_credential) as client,
    ):
        pool.start_servers()
        for site in ("north", "south"):
            take_step(pool, pool.urls[0], site)
        assert pool.stop_servers() == [0, 0, 0]

        pool.start_server(0)

        wait_until(lambda: client.get_status().token_count)
        status = client.get_status()
        assert [(site.site, site.acked_step_count) for site in status.sites] == [("north", 1), ("south", 1)]
        assert sum(site.acked_step_count for site in status.sites) == status.step_count
        assert [server.state for server in status.servers[1:]] == ["stopped", "stopped"]

        pool.start_servers()
        pool.kill_server(2)
        assert get_states(client)["server-2"] == "unreachable"


def test_refusals_of_a_site_survive_a_kill_while_etcd_is_down(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        EtcdCluster(tmp_path / "etcd", member_count=1) as etcd,
        LocalPool(job, tmp_path / "pool", thread_count=1, etcd_endpoints=etcd.endpoints) as pool,
    ):

        def get_status(index):
            with OperatorClient([pool.urls[index]], pool.operator_credential) as client:
                return client.get_status()

        def count_refusals(*indexes):
            return {sum(site.refusal_count for site in get_status(index).sites) for index in indexes}

        def request_steps(count):
            device = RawDevice(job, pool.urls[2], "device", "dock")
            with contextlib.closing(device.connection):
                assert {device.begin_step().cause for _ in range(count)} == {"unavailable"}

        pool.start_servers()
        take_step(pool, pool.urls[2], "dock")
        [initial_count] = count_refusals(2)
        etcd.kill_member(0)
        wait_until(lambda: get_status(2).state == "unavailable")
        request_steps(10)
        time.sleep(5)  # The others read its counts every 3 s, although nobody asks for their status.

        pool.kill_server(2)
        assert count_refusals(0, 1) == {initial_count + 10}
        pool.start_server(2)
        wait_until(lambda: get_status(2).state == "unavailable")
        request_steps(3)
        assert count_refusals(0, 1) == {initial_count + 13}

        etcd.start_member(0)
        wait_until(lambda: get_status(2).serving_server_count == 3)
        assert count_refusals(0, 1, 2) == {initial_count + 13}
        assert pool.stop_servers() == [0, 0, 0]
        pool.start_servers()
        assert count_refusals(0, 1, 2) == {initial_count + 13}
