"""Trains the production engine with rounds of thousands of steps, on shuffled notes that are each used once.

For speed, every step has the unperturbed base front, which runs in bfloat16 on many notes at once.
"""

import itertools
import math
import random
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import torch

from splittune.common.buffers import Buffer
from splittune.device.passes.packer import TokenIds
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.inference.definition import run_blocks
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.model.weight_arrays import WeightArrays, load_base_arrays, load_front_arrays
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes, get_row_sizes
from splittune.protocol.messages import StepPayload

_FRONT_BATCH_TOKEN_COUNT = 2048
_MEMBER_COUNT = 24
_CORES_PER_FRONT_THREAD = 3
# A real round's stale share exceeds max_stale_fraction, since its deadline drops other steps (journal/0243).
_STALE_SHARE_FACTOR = 1.1


class RoundSource:
    def __init__(
        self, job: JobDirectory, texts: Sequence[str], seed: int, executor: ThreadPoolExecutor
    ) -> None:
        self._settings, self._executor, self._rng = job.load_settings(), executor, random.Random(seed)
        self._weights = {
            name: weight.bfloat16() if name.startswith("blocks.") and weight.ndim == 2 else weight
            for name, weight in load_base_weights(job).items()
        }
        texts, tokenizer = list(texts), load_tokenizer(job)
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
                plus=b"".join(rows["plus"].tobytes() for _, rows in step),
                minus=b"".join(rows["minus"].tobytes() for _, rows in step),
                encoding=DEFAULT_ENCODING,
            )
            for step in steps
        ]

    def _run_front(self, notes: Sequence[TokenIds]) -> list[np.ndarray]:
        """Return each note's encoded rows, with the fields `plus` and `minus`."""
        architecture, inputs = self._settings.architecture, [note[:-1] for note in notes]
        operations = PrefixOperations(architecture, self._weights, inputs, torch.bfloat16)
        hidden = operations.embed_tokens(operations.token_ids)
        hidden = run_blocks(operations, hidden, range(self._settings.cut_layer))
        passes = encode_passes(hidden.expand(2, -1, -1).numpy(), DEFAULT_ENCODING)
        row_sizes = get_row_sizes(DEFAULT_ENCODING, architecture.hidden_size)
        fields = [np.frombuffer(field, f"V{size}") for field, size in zip(passes, row_sizes, strict=True)]
        rows = np.rec.fromarrays(fields, names="plus,minus").view(np.ndarray)[operations.row_indexes.numpy()]
        return np.split(rows, np.cumsum([len(note) for note in inputs])[:-1])


class LargeRoundTraining:
    """Simulates a saturated pool, with the interface of `ServiceTraining`. Call close() when done.

    Each member compresses its own gradient. The stale share of the members, rounded up,
    compute before the preceding update is applied.
    """

    def __init__(
        self,
        job: JobDirectory,
        texts: Sequence[str],
        round_step_count: int,
        seed: int,
        core_count: int,
        stale_share: float | None = None,
    ) -> None:
        """By default, stale_share is that of a saturated pool."""
        torch.set_num_threads(1)
        settings = job.load_settings()
        if stale_share is None:
            stale_share = _STALE_SHARE_FACTOR * settings.pool.max_stale_fraction
        front_thread_count = math.ceil(core_count / _CORES_PER_FRONT_THREAD)
        # The front's threads idle once the next round is ready, so the engine shares one of their cores.
        engine_settings = EngineSettings.from_job(settings, core_count - front_thread_count + 1)
        self.totals = RunningTotals()
        self._training, self._stale_member_count = settings.training, math.ceil(stale_share * _MEMBER_COUNT)
        self._engine, self._front_weights = (
            Engine(engine_settings, load_base_arrays(job)),
            load_front_arrays(job),
        )
        self._executor = ThreadPoolExecutor(1 + front_thread_count)  # One thread waits for the others.
        source = RoundSource(job, texts, seed, self._executor)
        self._request_round = partial(self._executor.submit, source.generate_round, round_step_count)
        self._next_round = self._request_round()
        self._start_round()

    @property
    def token_count(self) -> int:
        return self.totals.token_count

    @property
    def weights(self) -> WeightArrays:
        """The unsplit model that `export` would return, with the base front."""
        return {**self._front_weights, **self._engine.copy_weights(is_averaged=True)}

    def train_until(self, token_count: int, site: str | None = None) -> None:
        while self.token_count < token_count:
            updates = self._finish_round()
            self._start_round()
            self._engine.apply_updates(updates)

    def close(self) -> None:
        self._next_round.result()
        self._executor.shutdown()
        self._engine.close()

    def _start_round(self) -> None:
        """Take the next round's steps, and compute the stale ones."""
        self._payloads = self._next_round.result()
        self._next_round = self._request_round()
        self._gradients: list[list[Buffer]] = [[] for _ in self._engine.tiles]
        self._compute_shares(range(self._stale_member_count))

    def _finish_round(self) -> dict[int, Buffer]:
        """Compute the other steps, and return each tile's update."""
        engine, training = self._engine, self._training
        self._compute_shares(range(len(self._gradients[0]), _MEMBER_COUNT))
        token_count = sum(payload.token_count for payload in self._payloads)
        step_numbers = [0] * len(self._payloads)
        progress = build_round_progress(
            training.schedule, self.totals, training.get_token_budget(), token_count, step_numbers
        )
        self.totals.add_round(token_count, step_numbers)

        def reduce_tile(index: int) -> Buffer:
            return engine.reduce_tile(engine.store.version, index, self._gradients[index], progress)

        return dict(enumerate(engine.workers.run_tasks(reduce_tile, range(len(engine.tiles)))))

    def _compute_shares(self, ranks: range) -> None:
        for rank in ranks:
            self._engine.compute_steps(
                self._payloads[rank::_MEMBER_COUNT],
                lambda index, gradient: self._gradients[index].append(gradient),
            )
