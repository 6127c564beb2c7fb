"""CPU time and packets for each acked step of a real pool, whose devices are behind a lossy link.

    unshare --map-root-user --net python -m experiments.front_end.measure_pool JOB --devices 1500 --rate 500

Unknown options go to `splittune fleet`, which runs the load generator.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.support.lossy_link import REMOTE_HOST, open_lossy_link
from splittune.emulation.fleet.report import format_stage
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.settings import JobDirectory

WARM_UP_SECONDS = 10


def read_counters(client, process_ids):
    """Return the acked steps, the ms of the event loops and of the front ends, and the link's packets."""
    milliseconds = [
        sum(int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) for process_id in group) / 1e6
        for group in process_ids
    ]
    packet_count = psutil.net_io_counters(pernic=True)["lossy"].packets_sent
    return np.array([client.get_version().step_count, *milliseconds, packet_count])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job_directory", type=Path)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--profiler", default="", help="a shell command; {0} and {1} are process ids")
    arguments, fleet_options = parser.parse_known_args()
    with (
        open_lossy_link(0.04, 0.02),
        tempfile.TemporaryDirectory() as directory,
        LocalPool(
            JobDirectory(arguments.job_directory),
            Path(directory, "pool"),
            server_count=arguments.servers,
            thread_count=arguments.threads,
            is_temporary=True,
        ) as pool,
        pool.create_client() as client,
    ):
        urls = [url.replace("127.0.0.1", REMOTE_HOST) for url in pool.urls]
        for server, url in zip(pool.servers, urls, strict=True):
            server.extra_arguments = [f"--listen=0.0.0.0:{url.rpartition(':')[2]}", f"--advertise-url={url}"]
        pool.start_servers()
        servers = [psutil.Process(server.get_process().pid) for server in pool.servers]
        children = [child for server in servers for child in server.children()]
        front_ends = [child for child in children if "splittune.server.frontend" in child.cmdline()]
        process_ids = [[process.pid for process in group] for group in (servers, front_ends)]
        command = [
            *(*SPLITTUNE_COMMAND, "fleet", "--json", "--load-generator", "--drain-seconds=3"),
            *(f"--url={url}" for url in urls),
            *(f"--job-directory={arguments.job_directory}", f"--output-directory={directory}"),
            *(f"--warmup-seconds={WARM_UP_SECONDS}", f"--duration-seconds={arguments.seconds + 2}"),
        ]
        with subprocess.Popen([*command, *fleet_options], stdout=subprocess.PIPE) as fleet:
            while not client.get_version().step_count and fleet.poll() is None:
                time.sleep(0.2)
            time.sleep(WARM_UP_SECONDS)
            initial_counters = read_counters(client, process_ids)
            with subprocess.Popen(arguments.profiler.format(servers[-1].pid, front_ends[-1].pid), shell=True):
                time.sleep(arguments.seconds)
                step_count, *totals = read_counters(client, process_ids) - initial_counters
            summary = json.loads(fleet.communicate()[0])
    names = "event_loop_ms", "front_end_ms", "packets"
    row = {name: round(total / step_count, 3) for name, total in zip(names, totals, strict=True)}
    print(json.dumps(row), format_stage(summary["stages"][0]))


if __name__ == "__main__":
    main()
