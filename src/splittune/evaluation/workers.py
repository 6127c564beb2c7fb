"""Executes runs in parallel worker processes."""

import logging
import multiprocessing
import os
import signal
import threading
from collections.abc import Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, as_completed
from multiprocessing.connection import Connection

import psutil

from splittune.common.errors import SplittuneError
from splittune.evaluation.runs import Run, RunResult, execute_run

_logger = logging.getLogger(__name__)

_WORKER_BASE_BYTES = 2 * 2**30
_WORKER_WEIGHT_COPY_COUNT = 8  # Weights, gradients and optimizer state, in units of the back's size.
# NumPy uses one thread, and glibc reuses freed tensors instead of faulting in new pages.
_WORKER_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**30),
}


def execute_runs(runs: Sequence[Run], core_count: int) -> list[RunResult]:
    """Return the results in the order of runs, using as many processes as cores and memory allow."""
    if not runs:
        return []
    worker_bytes = (
        _WORKER_BASE_BYTES + _WORKER_WEIGHT_COPY_COUNT * runs[0].job.back_weights_path.stat().st_size
    )
    worker_count = max(1, min(len(runs), core_count, psutil.virtual_memory().available // worker_bytes))
    os.environ.update(_WORKER_ENVIRONMENT)
    context = multiprocessing.get_context("spawn")
    exit_receiver, exit_sender = context.Pipe(duplex=False)
    arguments = exit_receiver, _logger.getEffectiveLevel()
    with ProcessPoolExecutor(worker_count, context, _initialize_worker, arguments) as executor:
        try:
            futures = {executor.submit(execute_run, run, core_count // worker_count): run for run in runs}
            for finished_count, future in enumerate(as_completed(futures), 1):
                accuracy = future.result().own_front.overall.accuracy
                _logger.info("[%d/%d] %s: %.2f%%", finished_count, len(runs), futures[future], accuracy)
        except BrokenExecutor as error:
            raise SplittuneError(
                f"one of {worker_count} worker processes was killed; if memory ran out, lower --cores"
            ) from error
        except BaseException:
            exit_sender.close()
            raise
    return [future.result() for future in futures]


def _initialize_worker(exit_receiver: Connection, log_level: int) -> None:
    """Make this process exit when the parent closes its end of the pipe or dies."""

    def wait_for_exit() -> None:
        exit_receiver.poll(None)
        os._exit(1)

    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("splittune").setLevel(log_level)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=wait_for_exit, daemon=True).start()
