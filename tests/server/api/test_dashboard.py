"""Drives the dashboard of a real pool in headless Chromium."""

import contextlib
import urllib.request

import msgspec
import pytest
from selenium.common import JavascriptException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from splittune.common.credentials import create_client_context, read_credential, write_credential
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.control import NameCheckpoint, SetRevoked, SetSettings, SetSiteLimit, SetTokenBudget
from tests.support.browser import start_browser
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice, retry_refusals


@pytest.fixture
def browser():
    with start_browser() as browser:
        yield browser


def get_text(browser, element_id):
    return " ".join(browser.find_element(By.ID, element_id).text.split())


def wait_for_text(browser, element_id, expected):
    WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until(
        lambda _: expected in get_text(browser, element_id), f"#{element_id} does not contain {expected!r}"
    )


def count_elements(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def sign_in(browser, credential_path):
    wait_for_text(browser, "sign-in", "Choose the read-only credential")
    browser.find_element(By.ID, "credential").send_keys(str(credential_path))


def look_up_device(browser, device_id):
    field = browser.find_element(By.ID, "device-id")
    field.clear()
    field.send_keys(f"{device_id}\n")
    wait_for_text(browser, "device", device_id)
    return get_text(browser, "device")


def test_monitor_signs_in_and_the_token_stays_private(pool, device, browser, tmp_path):
    context = create_client_context(pool.secrets.ca_certificate)
    with urllib.request.urlopen(pool.urls[1], context=context) as response:
        policy = response.headers["Content-Security-Policy"]
    assert policy.startswith("default-src 'none'") and "unsafe" not in policy

    browser.get(pool.urls[1])
    write_credential(tmp_path / "device.json", device.credential)
    write_credential(tmp_path / "wrapped.json", msgspec.structs.replace(device.credential, token="a\nb"))
    other_job = copy_tiny_job(tmp_path / "other")
    for path, expected in (
        (tmp_path / "device.json", "role=device"),
        (tmp_path / "wrapped.json", "the token in wrapped.json has a space, a line break"),
        (pool.secrets.ca_certificate_path, "ca.crt is not a credential file"),
        (other_job.secrets_directory / "operator.json", "token"),
    ):
        sign_in(browser, path)
        wait_for_text(browser, "error", expected)
        assert "server-0" not in browser.page_source

    sign_in(browser, pool.secrets.monitor_credential_path)
    wait_for_text(browser, "servers", "server-0")
    urls = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert urls and all(url.startswith(f"{pool.urls[1]}/") for url in urls)
    logs = [server.log_path.read_text() for server in pool.servers]
    for text in (*urls, *logs, browser.current_url, browser.page_source, pool.describe_dashboard()):
        assert read_credential(pool.secrets.monitor_credential_path).token not in text
    assert not browser.get_cookies()

    browser.refresh()
    wait_for_text(browser, "servers", "server-0")
    browser.find_element(By.ID, "sign-out").click()
    wait_for_text(browser, "sign-in", "Sign in")
    assert "server-0" not in browser.page_source
    assert browser.execute_script("return sessionStorage.length + localStorage.length") == 0


def test_figures_match_the_status_and_names_stay_text(pool, operator, browser):
    device_id, site = '<b id="injected">a&b=#1+/</b>', '<img id="injected" src=x> Zürich'
    device = RawDevice(pool.job, pool.urls[0], device_id, site)
    for _ in range(40):
        device.take_step()
    ticket = device.obtain_grant().ticket
    ack = retry_refusals(lambda: device.submit_step(ticket))
    assert retry_refusals(lambda: device.submit_step(ticket)) == device.apply_ack(ack)
    operator.execute_command(SetSiteLimit(site, 0))
    assert retry_refusals(device.begin_step, "paused").cause == "paused"
    operator.execute_command(SetRevoked([device_id]))
    pinned = operator.pin_checkpoint()
    operator.execute_command(NameCheckpoint(pinned.version, site))
    device.connection.close()

    browser.get(pool.urls[0])
    sign_in(browser, pool.secrets.operator_credential_path)
    status = operator.get_status()
    assert status.counters.duplicate_count > 0
    for element_id, expected in (
        ("job", f"{status.job_id} training"),
        ("summary", f"Committed steps {status.step_count} version {status.version}"),
        ("summary", "3 of 3 3 copies"),
        ("loss", f"Training {status.health.loss:.3f}"),
        ("scalars", f"RMS {status.health.scalar_rms:,.3f}"),
        ("staleness", "bound 8"),
        ("requests", f"Duplicates absorbed {status.counters.duplicate_count}"),
        ("requests", "paused 1"),
        ("servers", f"serving {status.version} 3"),
        ("sites", f"{site} paused"),
        ("warnings", "every site is paused"),
        ("quality", f"{status.sites[0].recent_loss:.3f}"),
        ("loss", "Learning rate"),
        ("checkpoints", f"{pinned.version} {site} named, pin"),
        ("checkpoints", f"{status.step_count} 0 3"),
    ):
        wait_for_text(browser, element_id, expected)
    for selector in ("#loss circle", "#scalars circle", "#latency rect", "#staleness rect", "#phases .bar"):
        assert count_elements(browser, selector), selector

    text = look_up_device(browser, device_id)
    assert "Acked steps 41" in text and "revoked" in text and f"41 {ack.step_number} {ack.seed}" in text
    assert count_elements(browser, "#injected") == 0
    operator.execute_command(SetRevoked([device_id], is_revoked=False))
    WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until(lambda _: "revoked" not in get_text(browser, "device"))
    assert "No acked steps" in look_up_device(browser, "unknown-device")

    browser.set_window_size(500, 900)
    scrolling_script = (
        "return [...document.querySelectorAll('html, .scrollable')].some(e => e.scrollWidth > e.clientWidth)"
    )
    WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until_not(lambda _: browser.execute_script(scrolling_script))
    assert browser.get_log("browser") == []
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        browser.execute_script("document.body.innerHTML = '<b>text</b>'")


def test_idle_pool_loss_change_slow_look_up_and_outdated_banner(pool, device, browser):
    device.take_step()
    browser.get(pool.urls[0])
    sign_in(browser, pool.secrets.operator_credential_path)
    wait_for_text(browser, "job", "training")
    look_up_device(browser, device.credential.id)

    browser.execute_script("""
        const fetchOriginal = fetch;
        window.fetch = async (url, options) => {
          if (url.includes("device?")) return new Promise(() => {});
          const status = await (await fetchOriginal(url, options)).json();
          status.health.loss_age_seconds = 300;
          for (const site of status.sites) Object.assign(site, { initial_loss: 8, first_pass: { loss: 2 } });
          return Response.json(status);
        };
    """)
    browser.find_element(By.ID, "device-id").send_keys("-other\n")

    assert get_text(browser, "device") == "Looking up the device…"
    wait_for_text(browser, "job", "idle, last step 5 min ago")
    assert count_elements(browser, "#job .healthy") == 0
    assert "8.000 2.000 -75.0%" in get_text(browser, "quality")

    browser.set_window_size(1360, 500)
    browser.execute_script("window.fetch = () => Promise.reject(new Error('offline')); scrollTo(0, 1e6)")
    wait_for_text(browser, "error", "Out of date")
    top, offset = browser.execute_script("return [error.getBoundingClientRect().top, scrollY]")
    assert top == 0 and offset > 500


def test_new_pool_and_server_outage_are_shown(browser, tmp_path):
    with LocalPool(copy_tiny_job(tmp_path / "job"), tmp_path / "pool", thread_count=1) as pool:
        pool.start_servers()
        browser.get(pool.urls[0])
        sign_in(browser, pool.secrets.operator_credential_path)
        wait_for_text(browser, "loss", "No steps yet")

        assert count_elements(browser, "#job .healthy") == 1

        pool.stop_server(2)
        wait_for_text(browser, "warnings", "server-2 is stopped")
        wait_for_text(browser, "summary", "2 of 3")
        assert count_elements(browser, "#job .healthy") == 0

        pool.pause_server(0)
        wait_for_text(browser, "error", "Out of date. No status from this server (no answer yet)")
        assert [link.text for link in browser.find_elements(By.CSS_SELECTOR, "#error a")] == [pool.urls[1]]
        assert get_text(browser, "job").endswith("unknown")
        pool.resume_server(0)

        pool.kill_server(1)
        wait_for_text(browser, "servers", "unreachable")
        wait_for_text(browser, "job", "unavailable")
        wait_for_text(browser, "warnings", "server-0 is")
        assert not {"NaN", "undefined", "null"} & set(get_text(browser, "dashboard").split())
        assert browser.get_log("browser") == []

        pool.kill_server(0)
        wait_for_text(browser, "error", "No status from this server")
        assert count_elements(browser, "main.outdated") == 1
        pool.start_servers()
        wait_for_text(browser, "job", "training")
        assert get_text(browser, "error") == ""


def test_changed_settings_and_reverts_are_shown(browser, tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool,
        pool.create_client() as client,
    ):
        pool.start_servers()
        browser.get(pool.urls[0])
        sign_in(browser, pool.secrets.monitor_credential_path)
        wait_for_text(browser, "settings", "Every setting has its value from job.toml")
        assert get_text(browser, "reverts") == "No reverts"

        pinned = client.pin_checkpoint()
        device = RawDevice(job, pool.urls[0], "device")
        with contextlib.closing(device.connection):
            device.take_step()
            first = client.revert_weights(pinned.version)
            device.take_step()
        second = client.revert_weights(first.undo_version)
        client.execute_command(SetSettings({"training.learning_rate": 1.25e-7}))

        [change] = client.get_status().changed_settings
        wait_for_text(browser, "settings", f"training.learning_rate 0.000000125 {change.version}")
        assert get_text(browser, "reverts").endswith(
            f"{second.version} {first.undo_version} {second.undo_version} 2 0 "
            f"{first.version} {pinned.version} {first.undo_version} 1 1"
        )
        assert browser.get_log("browser") == []


def test_header_of_a_finished_job_is_amber_while_there_are_warnings(browser, tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with (
        LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool,
        pool.create_client() as client,
    ):
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "device")
        with contextlib.closing(device.connection):
            device.take_step()
        client.execute_command(SetTokenBudget(1))
        browser.get(pool.urls[0])
        sign_in(browser, pool.secrets.operator_credential_path)
        wait_for_text(browser, "job", "finished")
        assert count_elements(browser, "#job .warning") == 0

        client.execute_command(SetSiteLimit("dock", 0))

        wait_for_text(browser, "warnings", "dock")
        assert get_text(browser, "job").endswith("finished, 1 warning")
        assert count_elements(browser, "#job .warning") == 1


def test_thousands_of_sites_are_shown_in_part_and_the_filter_finds_the_others(pool, device, browser):
    device.take_step()
    browser.get(pool.urls[0])
    browser.execute_script("""
        const fetchOriginal = fetch;
        window.fetch = async (url, options) => {
          const status = await (await fetchOriginal(url, options)).json();
          status.sites = Array.from({ length: 2000 }, (_, index) => ({
            ...status.sites[0],
            site: `Depot ${index}.`,
            acked_step_count: index,
            is_outlying: index === 3,
            limit_steps_per_second: index === 5 ? 0 : null,
          }));
          return Response.json(status);
        };
    """)
    sign_in(browser, pool.secrets.operator_credential_path)
    wait_for_text(browser, "sites", "100 of 2,000 sites")

    text = get_text(browser, "sites")
    assert [index for index in range(2000) if f"Depot {index}." in text] == [3, 5, *range(1902, 2000)]
    browser.find_element(By.ID, "site-filter").send_keys("depot 7.")
    wait_for_text(browser, "quality", "Depot 7.")
    assert count_elements(browser, "#quality tbody tr") == count_elements(browser, "#sites tbody tr") == 1
