"""Tokenizes notes and packs them into steps, with a limit on the passes over each note."""

import hashlib
import math
import random
import struct
import unicodedata
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
from tokenizers import Tokenizer

from splittune.device.passes.compact import BlobList, KeyCounter, Keys, TextList
from splittune.device.passes.pass_markers import PassMarkers
from splittune.device.passes.schedule import SegmentSchedule
from splittune.job.bundle import NoteDelimiters
from splittune.job.device_settings import DeviceSettings

TokenIds = npt.NDArray[np.int32]

_INDEX_BATCH_SIZE = 2**14
_SEGMENT_KEY_FIELDS = struct.Struct("<QQQ")  # Text key, occurrence from 1, and index within the note.
_LENGTH_SAMPLE_SIZE = 128
_CALIBRATION_NOTE_COUNT = 1000
_CALIBRATION_ITERATION_COUNT = 3


class NoteTokenizer:
    """Encodes notes as plain text: a note that spells a special token does not produce that token."""

    def __init__(self, tokenizer_path: Path, delimiters: NoteDelimiters) -> None:
        self.start_of_text_id, self.end_of_text_id = delimiters
        self._tokenizer = Tokenizer.from_file(str(tokenizer_path))
        self._tokenizer.encode_special_tokens = True
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()

    def encode_text(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text, add_special_tokens=False).ids)

    def decode_tokens(self, token_ids: Sequence[int]) -> str:
        return str(self._tokenizer.decode(list(token_ids)))

    def decode_continuation(self, prompt_ids: Sequence[int], token_ids: Sequence[int]) -> str:
        """Return the text that token_ids add to the prompt, up to the first incomplete character."""
        # Some tokenizers drop the leading space of the first token that they decode, and one incomplete
        # character makes some decode all of the byte tokens before it as U+FFFD.
        prompt = self.decode_tokens(prompt_ids)
        texts = (self.decode_tokens([*prompt_ids, *token_ids[:end]]) for end in range(len(token_ids) + 1))
        return max(
            (text[len(prompt) :].partition("\ufffd")[0] for text in texts if text.startswith(prompt)), key=len
        )

    def encode_segments(self, text: str, max_token_count: int) -> list[TokenIds]:
        """Return the note between its two delimiters, split into segments that overlap by one token.

        `segment[:-1]` are inputs and `segment[1:]` are labels, at most max_token_count of each, so every
        token of an over-long note is a label exactly once.
        """
        tokens = np.array([self.start_of_text_id, *self.encode_text(text), self.end_of_text_id], np.int32)
        starts = range(0, len(tokens) - 1, max_token_count)
        return [tokens[start : start + max_token_count + 1].copy() for start in starts]


@dataclass(frozen=True)
class PackedStep:
    input_ids: TokenIds  # [token_count]
    labels: TokenIds  # [token_count]
    note_lengths: npt.NDArray[np.uint16]  # [note_count]; the sum is token_count
    segment_keys: tuple[int, ...]  # [note_count]
    unseen_token_count: int = 0  # Of the leading notes that are on their first pass.
    pass_marker: bytes = b""

    @property
    def token_count(self) -> int:
        return len(self.labels)


class NotePacker:
    """Selects whole notes for each step, in the order of a `SegmentSchedule`.

    Pass counts are stored under 64-bit segment keys that depend on a note's text and on how many equal
    notes precede it, so they stay valid when the notes file is appended to, reordered or trimmed.

    A note is tokenized when a step takes it. Only a note that may have several segments is tokenized
    when it is added, and its tokens are kept, beyond the first MiB in temporary_directory.
    """

    def __init__(
        self,
        tokenizer: NoteTokenizer,
        settings: DeviceSettings,
        texts: Iterable[str] = (),
        temporary_directory: Path | None = None,
        marker_secret: bytes = b"",
        store_recovered_passes: Callable[[Keys], None] = lambda segment_keys: None,
    ) -> None:
        self._store_recovered_passes = store_recovered_passes
        self._tokenizer = tokenizer
        self._settings = settings
        self._temporary_directory = temporary_directory
        self._schedule = SegmentSchedule(settings.max_passes_per_note, settings.max_step_tokens)
        self._markers = PassMarkers(self._schedule, marker_secret)
        self._texts: Sequence[str] | TextList = ()
        self._suspect_keys: set[int] = set()  # Each was in a rejected step with others.
        self.set_notes(list(texts))

    @property
    def has_notes(self) -> bool:
        """Whether any note is below the pass limit."""
        return bool(self._schedule.get_next_indexes())

    @property
    def has_unmatched_marker(self) -> bool:
        return self._markers.has_unmatched_marker

    @property
    def segment_keys(self) -> Keys:
        """A copy of the keys of all segments, in the order of their notes."""
        return np.array(self._schedule.keys, np.uint64)

    def set_notes(self, texts: Sequence[str] | TextList) -> None:
        """Replace the notes. Keeps a reference to texts: after appending to it, pass it again."""
        if texts is not self._texts:
            self._texts = texts
            self._indexed_count = self._calibrated_count = 0
            self._occurrence_counts = KeyCounter()
            self._tokenized_segments = BlobList(self._temporary_directory)
            # By segment index: an index into _texts, or the complement of one into _tokenized_segments.
            self._locations = array("i")
            self._schedule.clear_segments()
            self._markers.reset_progress()
        while self._indexed_count < len(texts):
            self._index_notes(min(len(texts), self._indexed_count + _INDEX_BATCH_SIZE))
        self._apply_markers()

    def pack_step(self, seed: int) -> PackedStep | None:
        """Return the next step, or None if every note has reached the pass limit.

        Counts no pass: until `record_passes` is called, an equal seed gives an equal step.
        """
        if not (indexes := self._schedule.get_next_indexes()):
            return None
        self._calibrate_target()
        target = random.Random(seed).lognormvariate(self._target_log_mean, self._settings.step_tokens_sigma)
        for position, index in enumerate(indexes):
            if self._schedule.keys[index] in self._suspect_keys:  # It gets a step of its own.
                del indexes[max(position, 1) :]
                break
        segments: list[TokenIds] = []
        token_count = 0
        for segment in map(self._load_segment, indexes):
            if segments and _is_step_full(token_count, len(segment) - 1, target, self._settings):
                break
            segments.append(segment)
            token_count += len(segment) - 1
        while len(segments) > 1 and not self._markers.is_exact(len(segments)):
            segments.pop()
        keys = tuple(self._schedule.keys[index] for index in indexes[: len(segments)])
        lengths = [len(segment) - 1 for segment in segments]
        get_pass_count = self._schedule.get_pass_count
        return PackedStep(
            input_ids=np.concatenate([segment[:-1] for segment in segments]),
            labels=np.concatenate([segment[1:] for segment in segments]),
            note_lengths=np.array(lengths, np.uint16),
            segment_keys=keys,
            unseen_token_count=sum(
                length for index, length in enumerate(lengths) if not get_pass_count(index)
            ),
            pass_marker=self._markers.create_marker(len(segments)),
        )

    def record_passes(self, segment_keys: Iterable[int]) -> None:
        """Count one pass over each segment of an acked step."""
        self._schedule.record_passes(segment_keys)

    def record_markers(self, markers: Iterable[bytes]) -> None:
        """Call with the markers of acked steps, in their order."""
        self._markers.record_acked_markers(markers)

    def restore_passes(self, markers: Iterable[bytes]) -> None:
        """Count the passes that the markers of earlier steps imply, now and when their notes arrive."""
        self._markers.add_markers(markers)
        self._apply_markers()

    def restore_earlier_passes(self, segment_keys: Keys) -> None:
        """Also count the passes that those markers imply for earlier notes, given by their `segment_keys`."""
        texts = self._texts
        self.set_notes([])
        self._schedule.add_segments(map(int, segment_keys))
        self._apply_markers()
        self.set_notes(texts)

    def exclude_segments(self, segment_keys: Iterable[int]) -> None:
        """Stop selecting the segment of a step that the pool rejected. Of several, try each alone first."""
        if len(keys := set(segment_keys)) == 1:
            self._schedule.exclude_segments(keys)
        else:
            self._suspect_keys |= keys

    def _apply_markers(self) -> None:
        if len(segment_keys := self._markers.raise_pass_counts()):
            self._store_recovered_passes(segment_keys)

    def _index_notes(self, end_index: int) -> None:
        max_token_count = self._settings.max_step_tokens
        text_keys: list[int] = []
        segments: list[tuple[int, int, int]] = []  # Index in text_keys, index within the note, and location.
        for batch_index, text_index in enumerate(range(self._indexed_count, end_index)):
            text = self._texts[text_index]
            text_keys.append(_hash_bytes(text.encode()))
            if _compute_max_token_count(text) <= max_token_count:
                segments.append((batch_index, 0, text_index))
                continue
            for index, segment in enumerate(self._tokenizer.encode_segments(text, max_token_count)):
                segments.append((batch_index, index, ~len(self._tokenized_segments)))
                self._tokenized_segments.append_blob(segment.tobytes())
        occurrences = self._count_occurrences(text_keys)
        self._locations.extend(location for _, _, location in segments)
        self._schedule.add_segments(
            _hash_bytes(_SEGMENT_KEY_FIELDS.pack(text_keys[batch_index], occurrences[batch_index], index))
            for batch_index, index, _ in segments
        )
        self._indexed_count = end_index

    def _count_occurrences(self, text_keys: list[int]) -> list[int]:
        """Record text_keys, and return for each the number of equal keys up to and including it."""
        keys = np.array(text_keys, np.uint64)
        order = keys.argsort(kind="stable")
        occurrences = self._occurrence_counts.get_counts(keys)
        occurrences[order] += np.arange(1, len(keys) + 1) - keys[order].searchsorted(keys[order])
        self._occurrence_counts.add_keys(keys)
        return list(occurrences.tolist())

    def _load_segment(self, index: int) -> TokenIds:
        if (location := self._locations[index]) < 0:
            return np.frombuffer(self._tokenized_segments.get_blob(~location), np.int32)
        return self._tokenizer.encode_segments(self._texts[location], self._settings.max_step_tokens)[0]

    def _calibrate_target(self) -> None:
        """Calibrate on a sample that depends only on the notes, and changes when they grow by 1/16 to 1/8."""
        count = len(self._locations)
        count -= count % 2 ** max(0, count.bit_length() - 4)
        if count != self._calibrated_count:
            indexes = random.Random(0).sample(range(count), min(count, _LENGTH_SAMPLE_SIZE))
            length_counts = Counter(len(self._load_segment(index)) - 1 for index in indexes)
            self._target_log_mean = _compute_target_log_mean(self._settings, length_counts)
            self._calibrated_count = count


def _compute_max_token_count(text: str) -> int:
    """Return an upper bound: a token per byte after normalization, a leading space and the end of text."""
    if text.isascii():
        return len(text) + 2
    return max(len(text.encode()), len(unicodedata.normalize("NFKD", text).encode())) + 2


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
