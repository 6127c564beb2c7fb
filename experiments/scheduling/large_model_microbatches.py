"""The duration of an adapter job's rounds, by the least mean size of a microbatch (journal/2021).

Usage: large_model_microbatches.py ADAPTER_JOB THREAD_COUNT
"""

import sys
import time
from pathlib import Path

import numpy as np

from splittune.engine import batches
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import StepPayload

rng = np.random.default_rng(0)
engine = load_engine(JobDirectory(Path(sys.argv[1])), int(sys.argv[2]))


def build_step(length):
    passes = rng.standard_normal((1, length, engine.settings.architecture.hidden_size), np.float32)
    plus, minus = encode_passes(np.concatenate([passes, 1.001 * passes]), DEFAULT_ENCODING)
    note_lengths = np.diff([*range(0, length, 13), length]).astype("<u2").tobytes()
    labels = rng.integers(4096, size=length).astype("<i4").tobytes()
    return StepPayload(
        note_lengths=note_lengths, labels=labels, plus=plus, minus=minus, encoding=DEFAULT_ENCODING
    )


steps = list(map(build_step, rng.lognormal(np.log(32) - 0.18, 0.6, 16).astype(int).clip(1, 256)))
for step_count in (16, 2, 5, 10, 16):
    results = {24: [], 48: [], 96: [], 192: []}
    for _ in range(3):
        for batches._MIN_MEAN_TOKEN_COUNT, times in results.items():
            start_time, cpu_seconds = time.perf_counter(), time.process_time()
            engine.compute_steps(steps[:step_count], lambda index, gradient: None)
            times.append(f"{time.perf_counter() - start_time:.2f}/{time.process_time() - cpu_seconds:.1f}")
    print(sum(step.token_count for step in steps[:step_count]), "tokens; seconds/CPU:", results, flush=True)
engine.close()
