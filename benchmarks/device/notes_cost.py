"""Measure a device's start time, append time and peak memory with a large notes file. Needs no pool."""

import argparse
import json
import multiprocessing
import random
import resource
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from splittune.common.errors import InvalidInputError
from splittune.device import DeviceOptions, FrontRuntime
from splittune.device.ack_log import AckRecord
from splittune.device.note_source import NoteSource
from splittune.device.replay.front import Front
from splittune.device.state import FrontState

_APPEND_COUNT = 5
_LONG_LINE_BYTES = 43_000_000
_LINE_TEMPLATES = {"txt": "{}\n", "csv": "d17,north,{}\n", "jsonl": '{{"device_id": "d17", "text": "{}"}}\n'}


def format_line(extension: str, index: int) -> str:
    return _LINE_TEMPLATES[extension].format(f"short pick in aisle {index % 97} bin {index} recount")


def open_state(runtime: FrontRuntime, path: Path, source: NoteSource | None = None) -> FrontState:
    return FrontState(path.with_name(f"{path.name}.state"), runtime, "device", DeviceOptions(), source)


def write_history(bundle_directory: Path, path: Path, ack_count: int, has_trimmed_history: bool) -> None:
    """Log and snapshot ack_count steps of three passes each. The weights skip their updates, to save time."""
    runtime = FrontRuntime(bundle_directory)
    state = open_state(runtime, path)
    if has_trimmed_history:
        keys = [random.getrandbits(64) for _ in range(3 * ack_count)]
    else:
        state.packer.set_notes(NoteSource(path).get_texts() if ack_count else [])
        keys = [key + 1 for key in state.packer.index.segment_keys[: 3 * ack_count]]
    records = [AckRecord(index + 1, index, 0.5, tuple(keys[index::ack_count])) for index in range(ack_count)]
    with mock.patch.object(state.front, "apply_steps"):
        state.commit_records(records)
    weights_path, scalars = runtime.base_weights_path, [record.scalar for record in records]
    state.front = Front(runtime.manifest, weights_path, snapshot_path=weights_path, applied_scalars=scalars)
    state.save_snapshot_if_due()


def run_process(target: Callable[..., None], *arguments: object) -> None:
    process = multiprocessing.get_context("spawn").Process(target=target, args=arguments)
    process.start()
    process.join()


def measure_device(bundle_directory: Path, path: Path, step_count: int) -> None:
    runtime = FrontRuntime(bundle_directory)
    result: dict[str, object] = {"file": path.name, "file_megabytes": path.stat().st_size // 10**6}
    start_time = time.perf_counter()
    try:
        source = NoteSource(path)
    except InvalidInputError as error:
        result |= {"refusal_seconds": round(time.perf_counter() - start_time, 3), "error": str(error)}
    else:
        open_time = time.perf_counter()
        state = open_state(runtime, path, source)
        start_time += time.perf_counter() - open_time  # The ack log's replay does not depend on the notes.
        state.has_notes()
        step = state.packer.pack_step(0)
        assert step is not None
        result["start_seconds"] = round(time.perf_counter() - start_time, 2)
        runtime.compute_payload(state.front, step, 0)
        append_seconds = []
        for index in range(_APPEND_COUNT):
            with path.open("a") as file:
                file.write(format_line(path.suffix[1:], -index))
            start_time = time.perf_counter()
            state.has_notes()
            state.packer.pack_step(index)
            append_seconds.append(time.perf_counter() - start_time)
        result["append_milliseconds"] = round(1000 * statistics.median(append_seconds), 1)
        start_time = time.perf_counter()
        for seed in range(step_count):
            if step := state.packer.pack_step(seed):
                state.packer.record_passes(step.note_keys)
        result["step_milliseconds"] = round(1000 * (time.perf_counter() - start_time) / step_count, 2)
    result["peak_megabytes"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 // 10**6
    print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--lines", type=int, default=1_000_000)
    parser.add_argument("--steps", type=int, default=3000, help="steps over which to average packing")
    parser.add_argument("--acks", type=int, default=0, help="steps that the device has already taken")
    parser.add_argument("--trimmed", action="store_true", help="the file lacks the notes of those steps")
    cases = [*_LINE_TEMPLATES, "long-line"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for case in arguments.cases:
            path = Path(directory, "long-line.txt" if case == "long-line" else f"notes.{case}")
            with path.open("w") as file:
                if case == "long-line":
                    file.writelines("bin empty " for _ in range(_LONG_LINE_BYTES // 10))
                else:
                    file.write("device_id,site,text\n" if case == "csv" else "")
                    file.writelines(format_line(case, index) for index in range(arguments.lines))
            run_process(
                write_history, arguments.job_directory / "bundle", path, arguments.acks, arguments.trimmed
            )
            run_process(measure_device, arguments.job_directory / "bundle", path, arguments.steps)


if __name__ == "__main__":
    main()
