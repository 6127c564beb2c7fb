import copy
import json
import threading
import time

import pytest

from benchmarks.pool.trace_report import Window, format_report
from benchmarks.support.traces import align_clocks, build_chrome_trace, read_trace
from splittune.common.errors import InvalidInputError
from splittune.emulation.pool.local_pool import LocalPool
from splittune.server.monitoring.tracing import TraceFile
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice

STEP_COUNT = 6


def is_complete(traces):
    rows = [row for trace in traces for row in trace.rounds.values() if "acks" in row["events"]]
    step_count = sum(row.get("step_count", 0) for row in rows)
    return step_count >= STEP_COUNT and all(len(trace.seconds) > 1 for trace in traces)


@pytest.fixture(scope="module")
def trace_paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("traced")
    job = copy_tiny_job(directory / "job", pool={"min_round_seconds": 0.01, "peer_timeout_seconds": 5.0})
    paths = [directory / f"trace-{index}.jsonl" for index in range(2)]
    with LocalPool(job, directory / "pool", server_count=2) as pool:
        for server, path in zip(pool.servers, paths, strict=True):
            server.extra_arguments = [f"--trace-file={path}"]
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "private-device-id")
        for _ in range(STEP_COUNT):
            device.take_step()
        device.connection.close()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        # A round's row follows its acks.
        while not is_complete(list(map(read_trace, paths))):
            assert time.monotonic() < deadline
            time.sleep(0.1)
    return paths


def test_trace_accounts_for_every_step_and_names_no_device(trace_paths):
    traces = list(map(read_trace, trace_paths))
    rows = [row for trace in traces for row in trace.rounds.values() if "acks" in row["events"]]
    computing_rows = [row for row in rows if "step_count" in row]

    assert sum(row["step_count"] for row in computing_rows) == STEP_COUNT
    for row in computing_rows:
        names = (
            "open take admission compute_start first_gradient_emitted compute_end result commit acks applied"
        )
        times = [row["events"][name][0] for name in names.split()]
        assert times == sorted(times) and row["sent_bytes"]["gradient"] > 0
    assert traces[0].seconds[-1]["cpu_seconds"].keys() >= {"event_loop", "compute", "front_end"}
    assert not any("private-device-id" in path.read_text() for path in trace_paths)


def test_report_removes_a_clock_offset(trace_paths):
    traces = list(map(read_trace, trace_paths))
    skewed_traces = copy.deepcopy(traces)
    for row in skewed_traces[1].rounds.values():
        row["time"] += 7.0
    for members in (traces, skewed_traces):
        align_clocks(members)
    offsets = [b.clock_offset_seconds - a.clock_offset_seconds for a, b in (traces, skewed_traces)]
    window = Window(skewed_traces, 0, time.time() + 100)

    assert offsets[1] - offsets[0] == pytest.approx(7.0, abs=1e-3) and abs(offsets[0]) < 1.0
    assert "| Topic gradient |" in format_report(window, limit_steps_per_second=1000)
    assert any(event["ph"] == "X" for event in build_chrome_trace(window.traces, window.keys)["traceEvents"])


def test_trace_file_ends_at_its_limit_with_whole_rows(tmp_path, caplog):
    file = TraceFile(path := tmp_path / "trace.jsonl", max_bytes=100)
    for index in range(50):
        file.submit_row(lambda index=index: {"index": index})
    file.close()

    assert [json.loads(line)["index"] for line in path.read_text().splitlines()] == list(range(8))
    assert "max_bytes=100" in caplog.text


def test_blocked_trace_file_drops_rows(tmp_path):
    file, is_unblocked = TraceFile(tmp_path / "trace.jsonl"), threading.Event()
    for _ in range(2000):
        file.submit_row(lambda: {"is_unblocked": is_unblocked.wait()})
    is_unblocked.set()
    file.close()

    assert file.dropped_row_count in (975, 976)


def test_trace_file_in_a_missing_directory_is_an_input_error(tmp_path):
    with pytest.raises(InvalidInputError, match="cannot open the trace file"):
        TraceFile(tmp_path / "missing" / "trace.jsonl")
