"""Tokenizes notes and packs them into steps, with a limit on the passes over each note."""

import hashlib
import heapq
import math
import random
import struct
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
from tokenizers import Tokenizer

from splittune.protocol.device_settings import DeviceSettings

TokenIds = npt.NDArray[np.int32]

_CALIBRATION_NOTE_COUNT = 4000
_CALIBRATION_ITERATION_COUNT = 4


class NoteTokenizer:
    """Encodes notes as plain text: a note that spells a special token does not produce that token."""

    def __init__(self, tokenizer_path: Path, end_of_text_id: int) -> None:
        self.end_of_text_id = end_of_text_id
        self._tokenizer = Tokenizer.from_file(str(tokenizer_path))
        self._tokenizer.encode_special_tokens = True
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()

    def encode_text(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text, add_special_tokens=False).ids)

    def decode_tokens(self, token_ids: Sequence[int]) -> str:
        return str(self._tokenizer.decode(list(token_ids)))

    def encode_segments(self, text: str, max_token_count: int) -> list[TokenIds]:
        """Return the note between two end-of-text tokens, split into segments that overlap by one token.

        `segment[:-1]` are inputs and `segment[1:]` are labels, at most max_token_count of each, so every
        token of an over-long note is a label exactly once.
        """
        tokens = np.array([self.end_of_text_id, *self.encode_text(text), self.end_of_text_id], np.int32)
        starts = range(0, len(tokens) - 1, max_token_count)
        return [tokens[start : start + max_token_count + 1].copy() for start in starts]


@dataclass(frozen=True)
class PackedStep:
    input_ids: TokenIds  # [token_count]
    labels: TokenIds  # [token_count]
    note_lengths: npt.NDArray[np.uint16]  # [note_count]; the sum is token_count
    segment_keys: tuple[int, ...]  # [note_count]

    @property
    def token_count(self) -> int:
        return len(self.labels)


class NotePacker:
    """Selects whole notes for each step: those with the fewest passes first, in a pseudorandom order.

    Pass counts are stored under 64-bit segment keys that depend on a note's text and on how many equal
    notes precede it, so they stay valid when the notes file is appended to, reordered or trimmed.
    """

    def __init__(
        self,
        tokenizer: NoteTokenizer,
        settings: DeviceSettings,
        texts: Iterable[str] = (),
        pass_counts: Mapping[int, int] | None = None,
    ) -> None:
        self._tokenizer = tokenizer
        self._settings = settings
        self._pass_counts = Counter(pass_counts or {})
        self._texts: list[str] = []
        self._occurrence_counts: Counter[str] = Counter()
        self._length_counts: Counter[int] = Counter()
        self._segments: dict[int, TokenIds] = {}  # Only segments below the pass limit.
        # Entries are (pass count, order, key). An entry with an outdated pass count is dropped when popped.
        self._heap: list[tuple[int, int, int]] = []
        self.set_notes(texts)

    @property
    def has_notes(self) -> bool:
        """Whether any note is below the pass limit."""
        return bool(self._segments)

    def set_notes(self, texts: Iterable[str]) -> None:
        """Replace the notes. If texts extends the current notes, only the new ones are tokenized."""
        texts = list(texts)
        if texts[: len(self._texts)] != self._texts:
            self._texts, self._segments, self._heap = [], {}, []
            self._occurrence_counts, self._length_counts = Counter(), Counter()
        for text in texts[len(self._texts) :]:
            self._occurrence_counts[text] += 1
            segments = self._tokenizer.encode_segments(text, self._settings.max_step_tokens)
            text_key = _hash_bytes(text.encode())
            for index, segment in enumerate(segments):
                key = _hash_bytes(struct.pack("<QQQ", text_key, self._occurrence_counts[text], index))
                self._segments[key] = segment
                self._length_counts[len(segment) - 1] += 1
                self._schedule_segment(key)
        self._texts = texts
        self._target_log_mean = _compute_target_log_mean(self._settings, self._length_counts)

    def pack_step(self, seed: int) -> PackedStep | None:
        """Return the next step, or None if every note has reached the pass limit.

        Counts no pass: until `record_passes` is called, an equal seed gives an equal step.
        """
        settings = self._settings
        target = random.Random(seed).lognormvariate(self._target_log_mean, settings.step_tokens_sigma)
        keys: list[int] = []
        token_count = 0
        while self._heap:
            pass_count, _, key = self._heap[0]
            if key in self._segments and pass_count == self._pass_counts[key]:
                length = len(self._segments[key]) - 1
                if keys and _is_step_full(token_count, length, target, settings):
                    break
                keys.append(key)
                token_count += length
            heapq.heappop(self._heap)
        if not keys:
            return None
        for key in keys:
            self._schedule_segment(key)
        segments = [self._segments[key] for key in keys]
        return PackedStep(
            input_ids=np.concatenate([segment[:-1] for segment in segments]),
            labels=np.concatenate([segment[1:] for segment in segments]),
            note_lengths=np.array([len(segment) - 1 for segment in segments], np.uint16),
            segment_keys=tuple(keys),
        )

    def record_passes(self, segment_keys: Iterable[int]) -> None:
        """Count one pass over each segment of an acked step."""
        for key in segment_keys:
            self._pass_counts[key] += 1
            if key in self._segments:
                self._schedule_segment(key)

    def exclude_segments(self, segment_keys: Iterable[int]) -> None:
        """Stop selecting the segments of a step that the pool rejected."""
        for key in segment_keys:
            self._segments.pop(key, None)

    def _schedule_segment(self, key: int) -> None:
        pass_count = self._pass_counts[key]
        if pass_count >= self._settings.max_passes_per_note:
            del self._segments[key]
        else:
            heapq.heappush(self._heap, (pass_count, _hash_bytes(struct.pack("<QQ", key, pass_count)), key))


def _is_step_full(token_count: int, next_length: int, target: float, settings: DeviceSettings) -> bool:
    """Whether token_count is the allowed note boundary that is nearest to target."""
    return token_count + next_length / 2 > target or token_count + next_length > settings.max_step_tokens


def _compute_target_log_mean(settings: DeviceSettings, length_counts: Mapping[int, int]) -> float:
    """Return the mean of log(target) at which steps average mean_step_tokens.

    A step takes its first note whatever its target, which adds 10% with notes of 19 tokens. A simulation
    on these notes' lengths measures the excess. Notes that average more than the mean still exceed it.
    """
    sigma = settings.step_tokens_sigma
    target_mean: float = settings.mean_step_tokens
    if length_counts:
        generator = random.Random(0)
        lengths = generator.choices(
            list(length_counts), list(length_counts.values()), k=_CALIBRATION_NOTE_COUNT
        )
        factors = [generator.lognormvariate(-(sigma**2) / 2, sigma) for _ in lengths]
        for _ in range(_CALIBRATION_ITERATION_COUNT):
            step_index, token_count = 0, 0
            for length in lengths:
                if token_count and _is_step_full(
                    token_count, length, target_mean * factors[step_index], settings
                ):
                    step_index, token_count = step_index + 1, 0
                token_count += length
            target_mean *= settings.mean_step_tokens * sum(factors[: step_index + 1]) / sum(lengths)
    return math.log(target_mean) - sigma**2 / 2


def _hash_bytes(content: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(content, digest_size=8).digest(), "little")
