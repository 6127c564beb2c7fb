import subprocess
import sys
import time

import psutil

from splittune.common.machine import list_usable_cores
from splittune.emulation.bench.cores import ContentionMeter
from splittune.emulation.pool.processes import ProcessGroup


def test_contention_counts_other_processes_and_not_the_servers():
    cores = list_usable_cores()[-1:]
    with ProcessGroup() as group:
        command = [sys.executable, "-c", "print(flush=True)\nwhile True: pass"]
        process = group.start_process(command, cores=cores, stdout=subprocess.PIPE)
        with process.stdout:
            process.stdout.readline()
        start_time, start_cpu_seconds = time.monotonic(), psutil.Process(process.pid).cpu_times().user
        as_server, as_other = ContentionMeter(cores, [process.pid]), ContentionMeter(cores, [])
        while (cpu_seconds := psutil.Process(process.pid).cpu_times().user - start_cpu_seconds) < 0.5:
            time.sleep(0.05)
        difference = as_other.measure_fraction() - as_server.measure_fraction()

        assert difference > 0.5 * cpu_seconds / (time.monotonic() - start_time)
