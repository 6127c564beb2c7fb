"""Print a front's largest activation as steps accumulate, beside the job's limit.

Usage: activation_drift.py JOB_DIRECTORY NOTES_FILE
The scalars are random: a step moves every weight by the same distance whether or not it descends.
"""

import sys
from pathlib import Path

import numpy as np
import torch
from tokenizers import Tokenizer

from splittune.device.replay.front import replay_front
from splittune.inference.definition import run_blocks
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_front_weights
from splittune.model.transformer import TorchOperations, build_positions
from splittune.notes.reader import read_notes


def main() -> None:
    job = JobDirectory(Path(sys.argv[1]))
    settings, front = job.load_settings(), replay_front(job.bundle_directory)
    tokenizer = Tokenizer.from_file(str(job.bundle_directory / "tokenizer.json"))
    texts = [note.text for note in read_notes(Path(sys.argv[2]))]
    notes = [[settings.end_of_text_id, *tokenizer.encode(text).ids] for text in texts[:: len(texts) // 100]]
    token_ids = torch.tensor([token_id for note in notes for token_id in note])
    weights = load_front_weights(job) | {name: torch.from_numpy(view) for name, view in front.weights.items()}
    operations = TorchOperations(settings.architecture, weights, build_positions(list(map(len, notes))))
    scalars = np.random.default_rng(0).standard_normal(3_500_000, np.float32).tolist()
    for step_count in (0, 10_000, 290_000, 1_000_000, len(scalars)):
        front.apply_steps(enumerate(scalars[front.step_count : step_count], front.step_count))
        activations = run_blocks(operations, operations.embed_tokens(token_ids), range(settings.cut_layer))
        print(
            f"{step_count=} magnitude={activations.abs().max():.1f} limit={settings.max_activation}",
            flush=True,
        )


if __name__ == "__main__":
    main()
