"""Tokenizes notes and packs them into steps, with a limit on the passes over each note."""

import math
import random
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
from tokenizers import Tokenizer

from splittune.device.passes.compact import TextList
from splittune.device.passes.counts import PassCounts
from splittune.device.passes.note_index import NoteIndex
from splittune.device.passes.note_index import TokenIds as TokenIds
from splittune.device.passes.schedule import SegmentSchedule
from splittune.job.bundle import NoteDelimiters
from splittune.job.device_settings import DeviceSettings

_MAX_LOCAL_KEYS_PER_STEP = 128  # Every server receives them, also when a whole fleet is upgraded at once.
_MAX_WORD_TOKEN_COUNT = 16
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

    def encode_prompt(self, text: str, max_position_count: int) -> list[int]:
        """Encode an unfinished note, or only its end if that would leave too few positions for a word."""
        token_ids = self.encode_text(text.strip())
        return token_ids[-max(max_position_count - _MAX_WORD_TOKEN_COUNT, max_position_count // 2) :]

    def get_definition(self) -> str:
        """Return the content of a `tokenizer.json`."""
        return str(self._tokenizer.to_str())

    def decode_tokens(self, token_ids: Sequence[int]) -> str:
        return str(self._tokenizer.decode(list(token_ids)))

    def has_same_text(self, first_ids: Sequence[int], second_ids: Sequence[int]) -> bool:
        return self.decode_tokens(first_ids) == self.decode_tokens(second_ids)

    def decode_continuation(self, prompt_ids: Sequence[int], token_ids: Sequence[int]) -> str:
        """Return the text of token_ids after that of the prompt, up to the first incomplete character."""
        # One incomplete character makes some tokenizers decode all of the byte tokens before it as U+FFFD.
        prompt = self.decode_tokens(prompt_ids)
        texts = (self.decode_tokens(token_ids[:end]) for end in range(len(token_ids) + 1))
        continuations = (
            text[len(prompt) :].partition("\ufffd")[0] for text in texts if text.startswith(prompt)
        )
        return max(continuations, key=len, default="")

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
    note_keys: tuple[int, ...] = ()  # [note_count]; see `PassCounts`
    unseen_token_count: int = 0  # Of the leading notes that are on their first pass.

    @property
    def token_count(self) -> int:
        return len(self.labels)


class NotePacker:
    """Selects whole notes for each step, in the order of a `SegmentSchedule`."""

    def __init__(
        self,
        tokenizer: NoteTokenizer,
        settings: DeviceSettings,
        texts: Iterable[str] = (),
        temporary_directory: Path | None = None,
    ) -> None:
        self._tokenizer = tokenizer
        self._settings = settings
        self._temporary_directory = temporary_directory
        self._suspect_keys: set[int] = set()  # Each was in a rejected step with others.
        self._selected_keys = np.empty(0, np.uint64)  # The last result of `select_local_keys`.
        self.counts = PassCounts(settings.max_passes_per_note)
        self._replace_notes(list(texts))
        self.set_notes(self.index.texts)

    @property
    def has_notes(self) -> bool:
        """Whether any note is below the pass limit."""
        return bool(self.schedule.get_next_entries())

    def set_notes(self, texts: Sequence[str] | TextList) -> None:
        """Replace the notes. Keeps a reference to texts: after appending to it, pass it again."""
        if texts is not self.index.texts:
            self._replace_notes(texts)
        self.index.add_new_texts()

    def pack_step(self, seed: int) -> PackedStep | None:
        """Return the next step, or None if every note has reached the pass limit.

        Counts no pass: until `record_passes` is called, an equal seed gives an equal step.
        """
        if not (entries := self.schedule.get_next_entries()):
            return None
        self._calibrate_target()
        target = random.Random(seed).lognormvariate(self._target_log_mean, self._settings.step_tokens_sigma)
        for position, entry in enumerate(entries):
            if entry.note_key in self._suspect_keys:  # It gets a step of its own.
                del entries[max(position, 1) :]
                break
        segments: list[TokenIds] = []
        token_count = unseen_token_count = 0
        for entry in entries:
            segment = self.index.load_segment(entry.segment_index)
            if segments and _is_step_full(token_count, len(segment) - 1, target, self._settings):
                break
            segments.append(segment)
            token_count += len(segment) - 1
            if entry.pass_count == 0:
                unseen_token_count = token_count
        return PackedStep(
            input_ids=np.concatenate([segment[:-1] for segment in segments]),
            labels=np.concatenate([segment[1:] for segment in segments]),
            note_lengths=np.array([len(segment) - 1 for segment in segments], np.uint16),
            note_keys=tuple(entry.note_key for entry in entries[: len(segments)]),
            unseen_token_count=unseen_token_count,
        )

    def select_local_keys(self, step: PackedStep) -> tuple[int, ...]:
        """Return further keys to upload with step, for progress that the pool's history does not state."""
        limit = min(self._settings.max_step_tokens - len(step.note_keys), _MAX_LOCAL_KEYS_PER_STEP)
        self._selected_keys = self.schedule.find_local_keys(limit)
        if not len(self._selected_keys):  # The schedule has no removed note.
            self._selected_keys = self.counts.find_local_generation_keys(limit)
        return tuple(self._selected_keys.tolist())

    def record_passes(self, note_keys: Iterable[int], *, is_local: bool = False) -> bool:
        """Count the keys of acked steps. Returns whether each new one was a current note's next pass."""
        keys = np.fromiter(note_keys, np.uint64)
        self.counts.add_keys(keys, is_local=is_local)
        if len(self._selected_keys):
            keys = keys[np.isin(keys, self._selected_keys, invert=True)]
        return self.schedule.advance_segments(keys)

    def exclude_segments(self, note_keys: Iterable[int]) -> None:
        """Stop selecting the segment of a step that the pool rejected. Of several, try each alone first."""
        if len(keys := set(note_keys)) == 1:
            self.schedule.exclude_segment(keys.pop())
        else:
            self._suspect_keys |= keys

    def _replace_notes(self, texts: Sequence[str] | TextList) -> None:
        max_token_count = self._settings.max_step_tokens
        self.index = NoteIndex(
            texts, self._tokenizer.encode_segments, max_token_count, self._temporary_directory
        )
        self.schedule = SegmentSchedule(self.index, self.counts, max_token_count)
        self._calibrated_count = 0

    def _calibrate_target(self) -> None:
        """Calibrate on a sample that depends only on the notes, and changes when they grow by 1/16 to 1/8."""
        count = len(self.index)
        count -= count % 2 ** max(0, count.bit_length() - 4)
        if count != self._calibrated_count:
            indexes = random.Random(0).sample(range(count), min(count, _LENGTH_SAMPLE_SIZE))
            length_counts = Counter(len(self.index.load_segment(index)) - 1 for index in indexes)
            self._target_log_mean = _compute_target_log_mean(self._settings, length_counts)
            self._calibrated_count = count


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
