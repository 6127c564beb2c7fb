"""The segments of a list of notes, and their keys (docs/protocol.md).

A segment key depends on a note's text, its id, and the number of equal notes before it. So it stays valid
when the notes file is appended to, reordered or trimmed.
"""

import hashlib
import struct
import unicodedata
from array import array
from collections.abc import Callable, Sequence
from enum import IntEnum
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.device.passes.compact import ID_SEPARATOR, BlobList, KeyCounter, Keys, TextList

TokenIds = npt.NDArray[np.int32]

_BATCH_SIZE = 2**14
_SEGMENT_KEY_FIELDS = struct.Struct("<QQQ")


class NoteKind(IntEnum):
    LISTED = 0  # Without an id, in the notes file or the list that replaces it.
    ADDED = 1  # Without an id, from `Device.add_notes`.
    IDENTIFIED = 2  # With an id, from either.


def derive_segment_key(text_key: int, occurrence: int, segment_index: int) -> int:
    """occurrence counts equal notes from 1, and segment_index the segments of one note from 0."""
    return _hash_bytes(_SEGMENT_KEY_FIELDS.pack(text_key, occurrence, segment_index))


class NoteIndex:
    """A note is tokenized when a step takes it.

    Only a note that may have several segments is tokenized when it is added, and its tokens are kept, beyond
    the first MiB in temporary_directory.
    """

    def __init__(
        self,
        texts: Sequence[str] | TextList,
        encode_segments: Callable[[str, int], list[TokenIds]],
        max_token_count: int,
        temporary_directory: Path | None,
    ) -> None:
        self.texts = texts
        self.segment_keys = array("Q")
        self.kinds = array("B")  # The `NoteKind` of each segment.
        self.text_keys = KeyCounter()  # One for each note.
        self.segment_counts: dict[int, int] = {}  # By text key, for notes with several segments.
        self._encode_segments = encode_segments
        self._max_token_count = max_token_count
        self._indexed_count = 0
        self._new_duplicates: list[Keys] = []
        self._tokenized_segments = BlobList(temporary_directory)
        # By segment index: an index into texts, or the complement of one into _tokenized_segments.
        self._locations = array("i")

    def __len__(self) -> int:
        return len(self.segment_keys)

    def add_new_texts(self) -> None:
        """Index the notes that were appended to texts."""
        while self._indexed_count < len(self.texts):
            self._add_texts(min(len(self.texts), self._indexed_count + _BATCH_SIZE))

    def pop_duplicates(self) -> list[Keys]:
        """Return batches of the text keys that have gained an equal note since the last call."""
        batches, self._new_duplicates = self._new_duplicates, []
        return batches

    def select_keys(self, kind: NoteKind) -> Keys:
        is_selected = np.frombuffer(self.kinds, np.uint8) == kind
        return np.asarray(np.frombuffer(self.segment_keys, np.uint64)[is_selected])

    def load_segment(self, index: int) -> TokenIds:
        if (location := self._locations[index]) < 0:
            return np.frombuffer(self._tokenized_segments.get_blob(~location), np.int32)
        return self._encode_segments(self.texts[location], self._max_token_count)[0]

    def _add_texts(self, end_index: int) -> None:
        texts, start_index = self.texts, self._indexed_count
        if isinstance(texts, TextList):
            blobs = texts.iterate_blobs(start_index, end_index)
        else:
            blobs = (text.encode() for text in texts[start_index:end_index])
        listed_kind = NoteKind.LISTED.value
        text_keys: list[int] = []
        segments: list[tuple[int, int]] = []  # The index in text_keys, and the index within the note.
        for batch_index, blob in enumerate(blobs):
            text, separator, note_id = blob.partition(ID_SEPARATOR)
            text_keys.append(_hash_bytes(blob if note_id else text))
            kind = (NoteKind.IDENTIFIED if note_id else NoteKind.ADDED) if separator else listed_kind
            if _compute_max_token_count(text) <= self._max_token_count:
                segments.append((batch_index, 0))
                self._locations.append(start_index + batch_index)
                self.kinds.append(kind)
                continue
            for index, segment in enumerate(self._encode_segments(text.decode(), self._max_token_count)):
                segments.append((batch_index, index))
                self._locations.append(~len(self._tokenized_segments))
                self._tokenized_segments.append_blob(segment.tobytes())
                self.kinds.append(kind)
            if index > 0:
                self.segment_counts[text_keys[-1]] = index + 1
        occurrences = self._count_occurrences(np.array(text_keys, np.uint64))
        self.segment_keys.extend(
            derive_segment_key(text_keys[batch_index], occurrences[batch_index], index)
            for batch_index, index in segments
        )
        self._indexed_count = end_index

    def _count_occurrences(self, keys: Keys) -> list[int]:
        """Record the text keys, and return for each the number of equal keys up to and including it."""
        order = keys.argsort(kind="stable")
        occurrences = self.text_keys.get_counts(keys)
        occurrences[order] += np.arange(1, len(keys) + 1) - keys[order].searchsorted(keys[order])
        self.text_keys.add_keys(keys)
        self._new_duplicates.append(np.unique(keys[occurrences > 1]))
        return list(occurrences.tolist())


def _compute_max_token_count(text: bytes | bytearray) -> int:
    """Return an upper bound: a token per byte after normalization, a leading space and the end of text."""
    if text.isascii():
        return len(text) + 2
    return max(len(text), len(unicodedata.normalize("NFKD", text.decode()).encode())) + 2


def _hash_bytes(content: bytes | bytearray) -> int:
    return int.from_bytes(hashlib.blake2b(content, digest_size=8).digest(), "little")
