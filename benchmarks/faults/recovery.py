"""Measure how long failures and planned changes interrupt acks: python -m benchmarks.faults.recovery"""

import argparse
import json
import sys
import time
from collections.abc import Callable
from functools import partial

from benchmarks.faults.ack_gaps import measure_recovery
from benchmarks.support.loaded_pool import LoadedPool, add_load_arguments, start_loaded_pool
from splittune.emulation.pool.local_pool import LocalPool

_MAX_REPEAT_SECONDS = 300.0
_PAUSE_SECONDS = 4.0


def restart_pool(pool: LocalPool) -> None:
    for server in pool.servers:
        server.get_process().kill()
    for index in range(len(pool.servers)):
        pool.kill_server(index)
    pool.start_servers()


def pause_briefly(pause: Callable[[int], None], resume: Callable[[int], None], index: int) -> None:
    pause(index)
    time.sleep(_PAUSE_SECONDS)
    resume(index)


def build_scenarios(run: LoadedPool, index: int) -> dict[str, list[tuple[str, Callable[[], object]]]]:
    """Return each scenario's faults, in their order. index selects a server and its zone."""
    pool, etcd = run.pool, run.etcd
    zone_indexes = [i for i, server in enumerate(pool.servers) if server.zone == pool.servers[index].zone]
    return {
        "death": [("death", partial(pool.kill_server, index)), ("join", pool.start_servers)],
        "pause": [("pause of 4 s", partial(pause_briefly, pool.pause_server, pool.resume_server, index))],
        "stop": [("planned stop", partial(pool.stop_server, index)), ("join", pool.start_servers)],
        "zone": [
            ("zone paused", lambda: list(map(pool.pause_server, zone_indexes))),
            ("zone resumed", lambda: list(map(pool.resume_server, zone_indexes))),
        ],
        "etcd": [
            ("etcd's leader killed", lambda: etcd.kill_member(etcd.find_leader())),
            ("etcd's member restarted", etcd.start_all_members),
            (
                "etcd's leader paused",
                lambda: pause_briefly(etcd.pause_member, etcd.resume_member, etcd.find_leader()),
            ),
        ],
        "restart": [("whole-pool restart", partial(restart_pool, pool))],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3, help="the first targets the coordinator")
    parser.add_argument("--settle-seconds", type=float, default=12.0, help="observed after each fault")
    parser.add_argument(
        "scenarios", nargs="*", default=["death", "pause", "stop", "etcd", "restart"], help="also: zone"
    )
    arguments = parser.parse_args()

    faults = []
    with start_loaded_pool(arguments, arguments.repeats * _MAX_REPEAT_SECONDS) as run:
        time.sleep(10 + arguments.settle_seconds)
        for repeat_index in range(arguments.repeats):
            scenarios = build_scenarios(run, repeat_index % arguments.servers)
            for name, inject_fault in (fault for key in arguments.scenarios for fault in scenarios[key]):
                faults.append((name, time.time()))
                inject_fault()
                time.sleep(arguments.settle_seconds)
        results = measure_recovery(run.directory, faults)
        report = run.verify_promises()
    for result in sorted(results, key=lambda result: str(result["fault"])):
        print(json.dumps(result))
    print(report.format_text())
    return int(report.has_violation)


if __name__ == "__main__":
    sys.exit(main())
