"""Measures the GEMM limit and stock Transformers on the servers' cores, in one new process per server."""

import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from splittune.common.errors import SplittuneError
from splittune.emulation.pool.processes import ProcessGroup
from splittune.job.settings import JobDirectory

_STOCK_PAYLOAD_COUNT = 256
_STOCK_SECONDS = 10.0


class References(msgspec.Struct, frozen=True):
    gemm_flops_per_second: float
    roofline_tokens_per_second: float
    stock_steps_per_second: float = 0.0
    stock_tokens_per_second: float = 0.0


def measure_references(
    job: JobDirectory, core_sets: Sequence[Sequence[int]], *, has_stock: bool
) -> References:
    """Return the sums over core_sets, which are measured concurrently, as their servers run."""
    # The cores are otherwise idle, so stock PyTorch is fastest with its default wait policy.
    environment = {name: value for name, value in os.environ.items() if name != "OMP_WAIT_POLICY"}
    with ProcessGroup() as group:
        processes = [
            group.start_process(
                [sys.executable, "-m", __name__, str(job.path), *(["stock"] if has_stock else [])],
                cores=cores,
                stdout=subprocess.PIPE,
                env=environment | {"OMP_NUM_THREADS": str(len(cores))},
            )
            for cores in core_sets
        ]
        outputs = [process.communicate()[0] for process in processes]
    if exit_codes := [process.returncode for process in processes if process.returncode]:
        raise SplittuneError(f"the reference measurement exited with code {exit_codes[0]}")
    rows = [msgspec.structs.astuple(msgspec.json.decode(output, type=References)) for output in outputs]
    return References(*map(sum, zip(*rows, strict=True)))


def _measure_own_cores(job: JobDirectory, has_stock: bool) -> References:
    from splittune.common.machine import list_usable_cores
    from splittune.device import FrontRuntime
    from splittune.emulation.fleet.load_generator import precompute_payloads
    from splittune.emulation.fleet.pick_notes import PickNoteGenerator
    from splittune.evaluation.roofline import measure_roofline

    thread_count = len(list_usable_cores())
    roofline = measure_roofline(job, thread_count)
    if not has_stock:
        return References(roofline.gemm_flops_per_second, roofline.tokens_per_second)

    from splittune.evaluation.stock_baseline import measure_stock_rate

    texts = PickNoteGenerator().sample_notes()
    payloads = precompute_payloads(FrontRuntime(job.bundle_directory), texts, _STOCK_PAYLOAD_COUNT, seed=0)
    rate = measure_stock_rate(job, payloads, thread_count, _STOCK_SECONDS)
    mean_token_count = sum(payload.token_count for payload in payloads) / len(payloads)
    return References(
        roofline.gemm_flops_per_second, roofline.tokens_per_second, rate, rate * mean_token_count
    )


if __name__ == "__main__":
    _references = _measure_own_cores(JobDirectory(Path(sys.argv[1])), has_stock=len(sys.argv) > 2)
    sys.stdout.buffer.write(msgspec.json.encode(_references))
