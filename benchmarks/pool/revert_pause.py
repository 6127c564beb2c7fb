"""How long `splittune revert` and `splittune set` pause the acks of a loaded pool.

    taskset -c 0-7 python -m benchmarks.pool.revert_pause --job-directory JOB --rate 100 --load-generator

An *interval* is the time between the first acks of two consecutive rounds with steps. Prints the median and
the longest interval without a command, and for each command its duration and the longest interval during it.
"""

import argparse
import json
import statistics
import time
from itertools import pairwise

from benchmarks.support.loaded_pool import add_load_arguments, start_loaded_pool
from splittune.protocol.control import DeleteCheckpoint, SetSettings
from splittune.protocol.events import AckEvent, read_events
from splittune.protocol.step_records import get_parent_versions

_SETTLING_SECONDS = 2.0  # An interval that starts this long after a command still counts for it.


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_load_arguments(parser)
    parser.add_argument("--duration-seconds", type=float, default=150.0)
    parser.add_argument("--interval-seconds", type=float, default=6.0, help="between two commands")
    arguments, rows = parser.parse_args(), []
    with start_loaded_pool(arguments, arguments.duration_seconds) as run:
        client, end_time = run.client, time.time() + arguments.duration_seconds
        time.sleep(arguments.interval_seconds)
        checkpoint, epoch = client.pin_checkpoint(), client.get_status().epoch
        time.sleep(arguments.interval_seconds)
        first_time = time.time()
        while time.time() + 4 * arguments.interval_seconds < end_time:
            index = len(rows)
            time.sleep(arguments.interval_seconds)
            row = {"command": "revert" if index % 2 else "set", "start_time": time.time()}
            if index % 2:
                revert = client.revert_weights(checkpoint.version)
            else:
                client.execute_command(SetSettings({"training.learning_rate": 9e-4 / (1 + index)}))
            rows.append(row | {"command_seconds": time.time() - row["start_time"]})
            if index % 2:
                rows[-1]["unsaved_version_count"] = revert.version - 1 - revert.undo_version
                client.execute_command(DeleteCheckpoint(revert.undo_version))
        last_time = time.time() + _SETTLING_SECONDS
        report, has_same_epoch = run.wait_for_fleet(), client.get_status().epoch == epoch
        versions, round_times = get_parent_versions(client.read_steps(1, client.get_version().step_count)), {}
        for path in (run.directory / "history").glob("*.jsonl"):
            for ack in (event for event in read_events(path) if isinstance(event, AckEvent)):
                version = versions[ack.step_number - 1]
                round_times[version] = min(ack.time, round_times.get(version, ack.time))
        verdicts = {name: promise.verdict for name, promise in run.verify_promises().promises.items()}
    intervals = {
        (a, b) for a, b in pairwise(sorted(round_times.values())) if first_time < b and a < last_time
    }
    for row in rows:
        start_time = row.pop("start_time")
        stop_time = start_time + row["command_seconds"] + _SETTLING_SECONDS
        own_intervals = {(a, b) for a, b in intervals if start_time < b and a < stop_time}
        intervals -= own_intervals
        row["max_interval_seconds"] = max(b - a for a, b in own_intervals)
        print(json.dumps({key: round(v, 3) if isinstance(v, float) else v for key, v in row.items()}))
    durations = [b - a for a, b in intervals]
    summary = {
        "median_interval_seconds": round(statistics.median(durations), 3),
        "max_interval_seconds": round(max(durations), 3),
        "on_time_fraction": report["stages"][0]["on_time_fraction"],
        "has_same_epoch": has_same_epoch,
        "verdicts": verdicts,
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
