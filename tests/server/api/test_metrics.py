import contextlib
import re
import shutil
import subprocess
import time
from pathlib import Path

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from splittune.common.credentials import read_credential
from splittune.emulation.pool.processes import PortReservation, ProcessGroup
from splittune.server.api.metrics import MAX_SITE_COUNT, encode_metrics
from tests.support.programs import find_program, run_program
from tests.support.raw_devices import TIMEOUT_SECONDS

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "deploy" / "prometheus"


def get_values(text, name, **labels):
    return [
        sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == f"splittune_{name}" and labels.items() <= sample.labels.items()
    ]


def test_metrics_match_the_status_with_bounded_labels(operator, create_device):
    site_name = 'Zürich "north" \\n} 1'
    device = create_device(site_name)
    device.take_step()
    status = operator.get_status()
    text = encode_metrics(status).decode()

    assert get_values(text, "committed_steps") == [status.step_count]
    assert get_values(text, "training_loss") == [status.health.loss]
    assert get_values(text, "ack_seconds", statistic="p99") == [status.recent.ack_seconds.p99]
    assert get_values(text, "server_serving") == [1, 1, 1]
    assert get_values(text, "server_refusals_total", cause="finished") == [0, 0, 0]
    assert sum(get_values(text, "server_acked_steps_total")) == status.counters.acked_step_count
    assert get_values(text, "site_acked_steps", site=site_name) == [1]
    assert device.device_id not in text

    names = set(re.findall(r"^splittune_(\w+)", text, re.MULTILINE))
    assert set(re.findall(r"splittune_(\w+)", (EXAMPLE_DIRECTORY / "alerts.yml").read_text())) <= names
    assert names <= set(re.findall(r"`(\w+)", (REPOSITORY_DIRECTORY / "docs" / "monitoring.md").read_text()))

    sites = [
        msgspec.structs.replace(status.sites[0], site=f"site-{index}", acked_step_count=index)
        for index in range(MAX_SITE_COUNT + 50)
    ]
    limited_text = encode_metrics(msgspec.structs.replace(status, sites=sites)).decode()
    assert sorted(get_values(limited_text, "site_acked_steps")) == list(range(50, len(sites)))
    assert get_values(limited_text, "omitted_sites") == [50]
    run_program("promtool", "check", "metrics", stdin=text)


def test_example_configuration_scrapes_a_pool_that_rejects_other_credentials(pool, device, tmp_path):
    for headers in (None, {"Authorization": ""}):
        response = device.connection.send_request(
            "GET", "/metrics", None, timeout_seconds=TIMEOUT_SECONDS, headers=headers
        )
        assert response.status == 401

    shutil.copytree(EXAMPLE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    shutil.copy(pool.secrets.ca_certificate_path, tmp_path)
    credential = read_credential(pool.secrets.monitor_credential_path)
    (tmp_path / "monitor.token").write_text(f"{credential.token}\n")
    config_path = tmp_path / "prometheus.yml"
    targets = [server.address for server in pool.servers]
    config, replacement_count = re.subn("targets: .*", f"targets: {targets}", config_path.read_text())
    assert replacement_count == 1
    config_path.write_text(config.replace("15s", "2s"))
    with contextlib.closing(PortReservation()) as reservation, ProcessGroup() as group:
        command = [find_program("prometheus"), f"--config.file={config_path}"]
        command += [f"--storage.tsdb.path={tmp_path / 'data'}", f"--web.listen-address={reservation.address}"]
        process = group.start_process(command)
        query = [find_program("promtool"), "query", "instant", f"http://{reservation.address}"]
        query.append("sum(max by (server) (splittune_server_serving))")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while b"=> 3 @" not in (result := subprocess.run(query, capture_output=True)).stdout:
            assert process.poll() is None and time.monotonic() < deadline, result
            time.sleep(0.5)


def test_alert_rules_fire_only_on_faults():
    assert "SUCCESS" in run_program("promtool", "test", "rules", "alerts.test.yml", cwd=EXAMPLE_DIRECTORY)
