"""Compare the effect of rounding on the back's weights with the effect of one lost gradient.

Three copies of the back train on the same payloads. "regrouped" only batches them differently; "lost"
omits one step's gradient in one round.

Usage: python experiments/verification/verification_drift.py JOB_DIRECTORY
"""

import sys
from pathlib import Path

import torch

from splittune.device import FrontRuntime
from splittune.device.passes.packer import NotePacker
from splittune.device.replay.front import replay_front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.arithmetic import detect_arithmetic
from splittune.engine.interface import RoundProgress
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.operations.verification.reference import Batch, Reference

ROUND_COUNT = 150
ROUND_STEP_COUNT = 30
FAULTY_ROUND_INDEX = 100


def main() -> None:
    job = JobDirectory(Path(sys.argv[1]))
    runtime, front = FrontRuntime(job.bundle_directory), replay_front(job.bundle_directory)
    notes = [note for index in range(32) for note in PickNoteGenerator(seed=0).generate_notes(index, 400)]
    packer = NotePacker(runtime.tokenizer, runtime.manifest.device, notes)
    engines = {name: load_engine(job, 2) for name in ("pool", "regrouped", "lost")}
    references = {name: Reference(job, engine) for name, engine in engines.items()}
    token_count = 0
    for round_index in range(ROUND_COUNT):
        payloads = []
        for seed in range(round_index * ROUND_STEP_COUNT, (round_index + 1) * ROUND_STEP_COUNT):
            step = packer.pack_step(seed)
            packer.record_passes(step.note_keys)
            payloads.append(runtime.compute_payload(front, step, seed))
        progress = RoundProgress(
            round_token_count=sum(payload.token_count for payload in payloads),
            trained_token_count=token_count,
            token_budget=32 * ROUND_STEP_COUNT * ROUND_COUNT,
            update_count=round_index,
        )
        token_count += progress.round_token_count
        batches = [payloads[rank::3] for rank in range(3)]
        arms = {"pool": batches, "regrouped": [payloads], "lost": batches}
        if round_index == FAULTY_ROUND_INDEX:
            arms["lost"] = [batches[0][1:], *batches[1:]]
        for name, reference in references.items():
            scores = reference.score_batches([Batch(detect_arithmetic(), batch) for batch in arms[name]])
            reference.apply_gradients(scores, progress, [detect_arithmetic()])
        if round_index in (0, 10, 30, FAULTY_ROUND_INDEX - 1, FAULTY_ROUND_INDEX, 110, ROUND_COUNT - 1):
            weights = {
                name: torch.cat([torch.from_numpy(w).flatten() for w in engine.weights.values()])
                for name, engine in engines.items()
            }
            distances = {name: round(float((weights[name] - weights["pool"]).norm()), 4) for name in arms}
            print(f"round {round_index + 1}: {distances}", flush=True)
    for engine in engines.values():
        engine.close()


if __name__ == "__main__":
    main()
