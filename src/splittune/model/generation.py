"""Samples notes from the unsplit model, and turns them into steps for rehearsal.

With one BLAS thread, on one CPU type, the results are a pure function of the weights and the seed.
"""

import numpy as np

from splittune.device.passes.packer import TokenIds
from splittune.inference.definition import run_back, run_blocks
from splittune.inference.numpy_operations import Array, NumpyOperations, compute_softmax
from splittune.job.architecture import Architecture
from splittune.job.settings import JobSettings
from splittune.model.scoring import group_segments
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import StepPayload

_MAX_BATCH_NOTE_COUNT = 128
_MAX_CACHE_BYTES = 512 << 20  # Of a batch's keys and values.
_MAX_NOTE_TOKENS = 64
_MAX_STEP_TOKENS = 128
_FLOAT_BYTES = 4


class _DecodingOperations(NumpyOperations):
    """Each row is the token at one position of a different note. Extends caches, one for each block."""

    def __init__(self, architecture: Architecture, weights: WeightSource, caches: list[Array]) -> None:
        _, _, note_count, position, _ = caches[0].shape  # [2, key_value_head_count, ..., head_size]
        super().__init__(architecture, weights, [1] * note_count)
        self.positions += position
        self._caches = caches
        self._layer_index = 0

    def apply_attention(self, projections: Array) -> Array:
        query, key, value = self.split_heads(projections)
        entry = np.stack([key, value]).swapaxes(2, 3)
        keys, values = self._caches[self._layer_index] = np.concatenate(
            [self._caches[self._layer_index], entry], 3
        )
        self._layer_index += 1
        context: Array = compute_softmax(query.swapaxes(1, 2) @ keys.mT) @ values
        return context.swapaxes(0, 1).reshape(len(projections), -1)


def sample_notes(settings: JobSettings, weights: WeightSource, note_count: int, seed: int) -> list[TokenIds]:
    """Return notes in the format of `NoteTokenizer.encode_segments`. A long one lacks its end."""
    architecture = settings.architecture
    start_of_text_id, end_of_text_id = settings.build_manifest().delimiters
    rng = np.random.RandomState(seed)  # Its stream is the same in every NumPy version.
    open_notes = notes = [[start_of_text_id] for _ in range(note_count)]
    shape = 2, architecture.key_value_head_count, note_count, 0, architecture.head_size
    caches: list[Array] = [np.zeros(shape, np.float32)] * architecture.layer_count
    for _ in range(min(_MAX_NOTE_TOKENS, settings.device.max_step_tokens)):
        operations = _DecodingOperations(architecture, weights, caches)
        logits = run_back(operations, operations.embed_tokens([note[-1] for note in open_notes]), 0)
        totals = compute_softmax(logits).cumsum(1, np.float64)
        token_ids = (totals < rng.random_sample((len(totals), 1)) * totals[:, -1:]).sum(1)
        for note, token_id in zip(open_notes, token_ids.tolist(), strict=True):
            note.append(token_id)
        if not (open_notes := [note for note in open_notes if note[-1] != end_of_text_id]):
            break
        for index, cache in enumerate(caches):  # In place, because a second list would double the memory.
            caches[index] = cache[:, :, token_ids != end_of_text_id]
    return [np.array(note, np.int32) for note in notes]


def estimate_generation_bytes(settings: JobSettings) -> int:
    """Return the memory that `generate_steps` needs besides the weights: the caches and logits."""
    architecture = settings.architecture
    value_count = 4 * _MAX_BATCH_NOTE_COUNT * architecture.vocabulary_size
    cache_bytes = _count_batch_notes(architecture) * _get_note_cache_bytes(architecture)
    return _FLOAT_BYTES * value_count + cache_bytes


def _get_note_cache_bytes(architecture: Architecture) -> int:
    width = 2 * architecture.key_value_head_count * architecture.head_size
    return _FLOAT_BYTES * _MAX_NOTE_TOKENS * architecture.layer_count * width


def _count_batch_notes(architecture: Architecture) -> int:
    return max(1, min(_MAX_BATCH_NOTE_COUNT, _MAX_CACHE_BYTES // _get_note_cache_bytes(architecture)))


def generate_steps(settings: JobSettings, weights: WeightSource, seed: int) -> list[StepPayload]:
    """Return one batch of sampled notes as uploads of the unperturbed front in weights."""
    notes, payloads = sample_notes(settings, weights, _count_batch_notes(settings.architecture), seed), []
    for group in group_segments(notes, min(_MAX_STEP_TOKENS, settings.device.max_step_tokens)):
        lengths = [len(note) - 1 for note in group]
        operations = NumpyOperations(settings.architecture, weights, lengths)
        hidden = operations.embed_tokens(np.concatenate([note[:-1] for note in group]))
        hidden = run_blocks(operations, hidden, range(settings.cut_layer))
        plus, minus = encode_passes(np.stack([hidden, hidden]), DEFAULT_ENCODING)
        labels = np.concatenate([note[1:] for note in group]).astype("<i4").tobytes()
        note_lengths = np.array(lengths, "<u2").tobytes()
        payloads.append(
            StepPayload(
                note_lengths=note_lengths, labels=labels, plus=plus, minus=minus, encoding=DEFAULT_ENCODING
            )
        )
    return payloads
