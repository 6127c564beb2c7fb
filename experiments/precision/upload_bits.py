"""Measure what fewer bits for an upload's difference cost in scalar fidelity (journal/0282).

    upload_bits.py JOB NOTES_FILE STEP_COUNT

The coarser codes travel in the int8 encoding, so the engine reads exactly the values of a narrower format.
The reference is the float32 engine on float16 uploads of the float32 front.

Needs commit 4c1d67b.
"""

import dataclasses
import json
import os
import sys
from contextlib import closing
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from splittune.device import FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.workload import sample_steps
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.protocol import activations
from splittune.protocol.messages import Encoding


def measure_correlations(job, notes_file, step_count):
    thread_count = len(os.sched_getaffinity(0))
    runtime = FrontRuntime(job.bundle_directory, thread_count=thread_count)
    front = Front(runtime.manifest, runtime.base_weights_path)
    texts = [json.loads(line)["text"] for line in Path(notes_file).read_bytes().splitlines()]
    steps = list(sample_steps(runtime.tokenizer, runtime.manifest.device, texts, int(step_count), seed=0))

    def compute_payloads(encoding):
        return [runtime.compute_payload(front, step, seed, encoding) for seed, step in enumerate(steps)]

    def compute_scalars(precision, payloads):
        settings = EngineSettings.from_job(job.load_settings(), thread_count)
        settings = dataclasses.replace(settings, precision=precision)
        with closing(Engine(settings, load_base_weights(job))) as engine:
            return [score.scalar for score in engine.compute_steps(payloads, lambda *_: None)]

    expected, payloads = (
        compute_scalars("float32", compute_payloads(Encoding.FLOAT16)),
        compute_payloads(Encoding.INT8),
    )
    for bit_count in (8, 5, 4):
        with mock.patch.object(activations, "_MAX_INT8_VALUE", np.float32(2 ** (bit_count - 1) - 1)):
            pairs = zip(payloads, compute_payloads(Encoding.INT8), strict=True)
        mixed = [msgspec.structs.replace(payload, minus=coarse.minus) for payload, coarse in pairs]
        print(
            f"{bit_count} bits: {np.corrcoef(expected, compute_scalars('auto', mixed))[0, 1]:.4f}", flush=True
        )


if __name__ == "__main__":
    measure_correlations(JobDirectory(Path(sys.argv[1])), *sys.argv[2:])
