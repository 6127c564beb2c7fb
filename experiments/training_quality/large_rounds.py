"""Train the production engine with rounds of thousands of steps, on shuffled notes that are each used once.

For speed, every step has the unperturbed base front, which runs in bfloat16 on many notes at once. Both
passes are then equal, so the midpoint pass gives the default gradient in less time. Prints the held-out score
at each of --reads, and writes the live and the averaged weights there to --output-directory.
"""

import argparse
import dataclasses
import itertools
import json
import math
import random
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import torch
from safetensors.numpy import save_file

from splittune.common.buffers import Buffer
from splittune.device.notes.packer import TokenIds
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress, StepScore
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.job.settings import JobDirectory
from splittune.model.definition import run_blocks
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, group_segments, load_tokenizer
from splittune.model.weight_arrays import load_base_arrays, load_front_arrays
from splittune.protocol.activations import encode_passes, get_row_size
from splittune.protocol.messages import Encoding, StepPayload

_FRONT_BATCH_TOKEN_COUNT = 2048


class RoundSource:
    def __init__(self, job: JobDirectory, path: Path, executor: ThreadPoolExecutor) -> None:
        self._settings, self._executor, self._rng = job.load_settings(), executor, random.Random(0)
        self._weights = {
            name: weight.bfloat16() if name.startswith("blocks.") and weight.ndim == 2 else weight
            for name, weight in load_base_weights(job).items()
        }
        texts, tokenizer = [note.text for note in read_corpus(path)], load_tokenizer(job)
        self._rng.shuffle(texts)
        max_token_count = self._settings.device.max_step_tokens
        self._notes = (note for text in texts for note in tokenizer.encode_segments(text, max_token_count))

    def generate_round(self, step_count: int) -> list[StepPayload]:
        device = self._settings.device
        notes, token_count = [], 0
        while token_count < step_count * device.mean_step_tokens:
            notes.append(next(self._notes))
            token_count += len(notes[-1]) - 1
        notes.sort(key=np.ndarray.tolist)
        batches = self._executor.map(self._run_front, group_segments(notes, _FRONT_BATCH_TOKEN_COUNT))
        uploads = list(zip(notes, itertools.chain.from_iterable(batches), strict=True))
        self._rng.shuffle(uploads)
        # Each step has one note, and the other notes go to random steps.
        steps = [[upload] for upload in uploads[:step_count]]
        for upload in uploads[step_count:]:
            self._rng.choice(steps).append(upload)
        return [
            StepPayload(
                note_lengths=np.array([len(note) - 1 for note, _ in step], "<u2").tobytes(),
                labels=np.concatenate([note[1:] for note, _ in step]).astype("<i4").tobytes(),
                plus=b"".join(rows[0].tobytes() for _, rows in step),
                minus=b"".join(rows[1].tobytes() for _, rows in step),
                encoding=Encoding.INT8,
            )
            for step in steps
        ]

    def _run_front(self, notes: Sequence[TokenIds]) -> list[np.ndarray]:
        """Return each note's encoded rows, [2, token_count]."""
        architecture, inputs = self._settings.architecture, [note[:-1] for note in notes]
        operations = PrefixOperations(architecture, self._weights, inputs, torch.bfloat16)
        hidden = operations.embed_tokens(operations.token_ids)
        hidden = run_blocks(operations, hidden, range(self._settings.cut_layer))
        passes = encode_passes(hidden.expand(2, -1, -1).numpy(), Encoding.INT8)
        rows = np.frombuffer(b"".join(passes), f"V{get_row_size(Encoding.INT8, architecture.hidden_size)}")
        rows = rows.reshape(2, -1)[:, operations.row_indexes.numpy()]
        return np.split(rows, np.cumsum([len(note) for note in inputs])[:-1], axis=1)


class SimulatedPool:
    """Each member compresses its own gradient. The stale steps go to members that are one version behind."""

    def __init__(self, job: JobDirectory, member_count: int, thread_count: int) -> None:
        settings = job.load_settings()
        engine_settings = EngineSettings.from_job(settings, thread_count)
        engine_settings = dataclasses.replace(engine_settings, uses_midpoint_gradient=True)
        self.engine, self._stale_engine = (Engine(engine_settings, load_base_arrays(job)) for _ in range(2))
        self._member_count, self._stale_fraction = member_count, settings.pool.max_stale_fraction
        self._updates: dict[int, Buffer] = {}

    def close(self) -> None:
        self.engine.close()
        self._stale_engine.close()

    def train_round(self, payloads: Sequence[StepPayload], progress: RoundProgress) -> list[StepScore]:
        engine, gradients, scores = self.engine, [[] for _ in self.engine.tiles], []
        stale_count = round(self._stale_fraction * len(payloads))
        stale_member_count = math.ceil(self._stale_fraction * self._member_count)
        for member_engine, steps, member_count in (
            (self._stale_engine, payloads[:stale_count], stale_member_count),
            (engine, payloads[stale_count:], max(self._member_count - stale_member_count, 1)),
        ):
            for rank in range(member_count):
                share = steps[rank::member_count]
                scores += member_engine.compute_steps(
                    share, lambda index, item: gradients[index].append(item)
                )

        def reduce_tile(index: int) -> Buffer:
            return engine.reduce_tile(engine.store.version, index, gradients[index], progress)

        self._stale_engine.apply_updates(self._updates)
        self._updates = dict(enumerate(engine.workers.run_tasks(reduce_tile, range(len(engine.tiles)))))
        engine.apply_updates(self._updates)
        return scores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--job-directory", "--train", "--heldout", "--output-directory"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--round-steps", type=int, default=8000)
    parser.add_argument("--reads", type=int, nargs="+", required=True, help="token counts, ascending")
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    job = JobDirectory(arguments.job_directory)
    training, front_weights = job.load_settings().training, load_front_arrays(job)
    texts = [note.text for note in read_corpus(arguments.heldout)]
    scorer = NoteScorer.from_job(job, texts, 2)
    source = RoundSource(job, arguments.train, ThreadPoolExecutor(2))
    generate_round = partial(source.generate_round, arguments.round_steps)
    pool = SimulatedPool(job, arguments.members, arguments.threads)
    totals, start_time = RunningTotals(), time.monotonic()
    with closing(pool), ThreadPoolExecutor(1) as executor:
        next_round = executor.submit(generate_round)
        for read_token_count in arguments.reads:
            while totals.token_count < read_token_count:
                payloads, next_round = next_round.result(), executor.submit(generate_round)
                token_counts, step_numbers = (
                    [payload.token_count for payload in payloads],
                    [0] * len(payloads),
                )
                progress = build_round_progress(
                    training.schedule, totals, training.get_token_budget(), sum(token_counts), step_numbers
                )
                scores = pool.train_round(payloads, progress)
                totals.add_round(sum(token_counts), step_numbers)
                loss = np.mean([score.loss for score in scores])
                seconds = time.monotonic() - start_time
                print(f"{totals.token_count:,} tokens, {seconds:.0f} s, loss {loss:.4f}", file=sys.stderr)
            for name in ("live", "average"):
                weights = {**front_weights, **pool.engine.copy_weights(is_averaged=name == "average")}
                weights = {name: np.ascontiguousarray(weight) for name, weight in weights.items()}
                save_file(weights, arguments.output_directory / f"{name}-{read_token_count}.safetensors")
                row = {"tokens": totals.token_count, "rounds": totals.update_count, "weights": name}
                print(json.dumps(row | msgspec.structs.asdict(scorer.compute_score(weights))), flush=True)


if __name__ == "__main__":
    main()
