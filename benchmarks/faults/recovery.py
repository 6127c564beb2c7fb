"""Measure how long failures and planned changes interrupt acks: python -m benchmarks.faults.recovery"""

import argparse
import json
import sys
import time
from functools import partial

from benchmarks.faults.ack_gaps import measure_recovery
from benchmarks.support.loaded_pool import add_load_arguments, start_loaded_pool
from splittune.emulation.pool.local_pool import LocalPool

_MAX_REPEAT_SECONDS = 300.0


def restart_pool(pool: LocalPool) -> None:
    for server in pool.servers:
        server.get_process().kill()
    for index in range(len(pool.servers)):
        pool.kill_server(index)
    pool.start_servers()


def resume_server(pool: LocalPool, index: int) -> None:
    pool.resume_server(index)
    pool.wait_until_ready()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3, help="the first targets the coordinator")
    parser.add_argument("--settle-seconds", type=float, default=12.0, help="observed after each fault")
    arguments = parser.parse_args()

    faults = []
    with start_loaded_pool(arguments, arguments.repeats * _MAX_REPEAT_SECONDS) as run:
        pool = run.pool
        time.sleep(10 + arguments.settle_seconds)
        for repeat_index in range(arguments.repeats):
            index = repeat_index % arguments.servers
            for name, inject_fault in (
                ("death", partial(pool.kill_server, index)),
                ("join", pool.start_servers),
                ("pause", partial(pool.pause_server, index)),
                ("resume", partial(resume_server, pool, index)),
                ("planned stop", partial(pool.stop_server, index)),
                ("join", pool.start_servers),
                ("whole-pool restart", partial(restart_pool, pool)),
            ):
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
