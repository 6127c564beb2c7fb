"""The time of an adapter job's rounds with and without shared products, beside a small job's (journal/1721).

Usage: shared_products.py ADAPTER_JOB REFERENCE_JOB THREAD_COUNT
"""

import sys
import time
from pathlib import Path

import numpy as np

from splittune.engine.interface import RoundProgress
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import StepPayload

rng = np.random.default_rng(0)


def build_steps(engine, lengths, note_length=16):
    steps = []
    for length in lengths:
        passes = rng.standard_normal((1, length, engine.settings.architecture.hidden_size), np.float32)
        plus, minus = encode_passes(np.concatenate([passes, 1.001 * passes]), DEFAULT_ENCODING)
        note_lengths = np.diff([*range(0, length, note_length), length]).astype("<u2").tobytes()
        labels = rng.integers(4096, size=length).astype("<i4").tobytes()
        steps.append(
            StepPayload(
                note_lengths=note_lengths, labels=labels, plus=plus, minus=minus, encoding=DEFAULT_ENCODING
            )
        )
    return steps


def time_round(name, engine, steps):
    gradients, token_count = {}, sum(step.token_count for step in steps)
    progress = RoundProgress(
        round_token_count=token_count, trained_token_count=0, token_budget=1, update_count=0
    )
    start_time, cpu_times = time.perf_counter(), [time.process_time()]
    engine.compute_steps(steps, gradients.__setitem__)
    seconds = time.perf_counter() - start_time
    cpu_times.append(time.process_time())
    updates = {
        index: engine.reduce_tile(0, index, [gradient], progress) for index, gradient in gradients.items()
    }
    cpu_times.append(time.process_time())
    engine.apply_updates(updates)
    compute, optimizer, update = np.diff([*cpu_times, time.process_time()])
    print(
        f"{name}: {seconds:.2f} s; CPU {1000 * compute * 32 / token_count:.1f} ms for 32 tokens, "
        f"optimizer {optimizer:.2f} s, update {update:.2f} s",
        flush=True,
    )


large, small = (load_engine(JobDirectory(Path(path)), int(sys.argv[3])) for path in sys.argv[1:3])
lengths = rng.lognormal(np.log(32) - 0.18, 0.6, 256).astype(int).clip(1, 256)
trace = large._scheduler._trace
codes = {"shared": trace.code, "unshared": trace.code._replace(part_weight_count=2**40)}
rounds = {"20 steps": build_steps(large, lengths[:20]), "one note of 128": build_steps(large, [128], 128)}
for _ in range(3):
    time_round("reference", small, build_steps(small, lengths))
    for round_name, steps in rounds.items():
        for code_name, trace.code in codes.items():
            time_round(f"{round_name}, {code_name}", large, steps)
large.close()
small.close()
