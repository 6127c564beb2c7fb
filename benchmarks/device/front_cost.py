"""Measure the time and peak memory of one way to update a job's front, on one core and without a pool.

forward-only  the device's step: both perturbed passes on ONNX Runtime, then the update
sgd, adamw    backpropagation through the same blocks in PyTorch, given a gradient at the cut
replay        the batched update with which a replacement device catches up
"""

import argparse
import json
import os
import re
import time
from collections.abc import Callable
from pathlib import Path


def build_forward_only_step(job_directory: Path, token_count: int) -> Callable[[int], None]:
    import numpy as np

    from splittune.device import FrontRuntime
    from splittune.device.passes.packer import PackedStep
    from splittune.device.replay.front import replay_front
    from splittune.job.settings import JobDirectory

    bundle_directory = JobDirectory(job_directory).bundle_directory
    runtime, front = FrontRuntime(bundle_directory), replay_front(bundle_directory)
    token_ids = np.arange(token_count)
    step = PackedStep(
        input_ids=token_ids, labels=token_ids, note_lengths=np.array([token_count]), note_keys=[]
    )

    def run_step(seed: int) -> None:
        runtime.compute_payload(front, step, seed)
        front.apply_step(seed, 1.0)
        front.add_pending_updates()

    return run_step


def build_backpropagation_step(job_directory: Path, token_count: int, method: str) -> Callable[[int], None]:
    import torch
    from safetensors.torch import load_file

    from splittune.inference.definition import run_blocks
    from splittune.job.bundle import WEIGHTS_FILE_NAME
    from splittune.job.settings import JobDirectory
    from splittune.model.transformer import TorchOperations, build_positions

    job = JobDirectory(job_directory)
    settings = job.load_settings()
    weights = load_file(job.bundle_directory / WEIGHTS_FILE_NAME)
    optimizer_class = {"sgd": torch.optim.SGD, "adamw": torch.optim.AdamW}[method]
    optimizer = optimizer_class([weight.requires_grad_() for weight in weights.values()], lr=1e-6, fused=True)
    embedded, cut_gradient = torch.randn(2, token_count, settings.architecture.hidden_size)

    def run_step(_seed: int) -> None:
        operations = TorchOperations(settings.architecture, weights, build_positions([token_count]))
        run_blocks(operations, embedded, range(settings.cut_layer)).backward(cut_gradient)
        optimizer.step()
        optimizer.zero_grad()

    return run_step


def measure_step_seconds(run_step: Callable[[int], None], step_count: int) -> float:
    run_step(0)
    start_time = time.perf_counter()
    for seed in range(step_count):
        run_step(seed + 1)
    return (time.perf_counter() - start_time) / step_count


def measure_replay_seconds(job_directory: Path, step_count: int) -> float:
    import numpy as np

    from splittune.device.replay.front import replay_front
    from splittune.job.settings import JobDirectory

    front = replay_front(JobDirectory(job_directory).bundle_directory)
    scalars = np.random.default_rng(0).standard_normal(step_count, np.float32).tolist()
    start_time = time.perf_counter()
    front.apply_steps(enumerate(scalars))
    front.add_pending_updates()
    return (time.perf_counter() - start_time) / step_count


def read_peak_memory_bytes() -> int:
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("method", choices=["forward-only", "sgd", "adamw", "replay"])
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--tokens", type=int, default=32)
    parser.add_argument("--steps", type=int, default=5)
    arguments = parser.parse_args()

    # The libraries size their thread pools on import, so they are imported after this call.
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    if arguments.method == "replay":
        step_seconds = measure_replay_seconds(arguments.job_directory, arguments.steps)
    elif arguments.method == "forward-only":
        run_step = build_forward_only_step(arguments.job_directory, arguments.tokens)
        step_seconds = measure_step_seconds(run_step, arguments.steps)
    else:
        run_step = build_backpropagation_step(arguments.job_directory, arguments.tokens, arguments.method)
        step_seconds = measure_step_seconds(run_step, arguments.steps)
    print(
        json.dumps(
            {"step_seconds": round(step_seconds, 5), "peak_memory_mb": round(read_peak_memory_bytes() / 1e6)}
        )
    )


if __name__ == "__main__":
    main()
