"""Bodies of the device API's completions: `GET /v1/front` and `POST /v1/complete`.

The front runs on the device, so each token that the back continues from takes one round trip. A request holds
a tree of tokens, and the response names all the tokens by which to extend it. A search then takes one round
trip for each level of the tree, however many candidates it has.
"""

import struct
from collections.abc import Sequence
from enum import StrEnum
from typing import Any

import msgspec

from splittune.protocol.messages import WeightKind

MAX_WORD_COUNT = 10
MAX_FRONT_ID_SIZE_BYTES = 32
MAX_SEARCH_ROW_COUNT = 128  # Of the rows of a tree that are not the prompt's.


def get_max_row_count(prompt_row_count: int, max_step_tokens: int) -> int:
    """Return the limit of a tree. Its request is then no larger than a step's."""
    return prompt_row_count + min(MAX_SEARCH_ROW_COUNT, max_step_tokens)


def encode_tree(token_ids: Sequence[int], parents: Sequence[int]) -> tuple[bytes, bytes]:
    """Return those two fields of a `CompleteRequest`."""
    return struct.pack(f"<{len(token_ids)}i", *token_ids), struct.pack(f"<{len(parents)}h", *parents)


class Goal(StrEnum):
    TOKEN = "token"  # The most likely token after the prompt.
    PREFIX = "prefix"  # The most likely tokens that spell the prompt's text, and may continue its last word.
    WORDS = "words"  # The most likely whole words that start with the prompt's last word.


class FrontDescription(msgspec.Struct, frozen=True, kw_only=True, tag="front"):
    """What a device needs besides its bundle to run its front without the ONNX graph."""

    job_id: str
    architecture: dict[str, Any]  # The fields of `job.architecture.Architecture`.
    cut_layer: int
    position_embedding: bytes  # float32 [max_step_tokens, hidden_size], or empty with rotary positions


class CompleteRequest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    job_id: str
    goal: Goal
    front_id: bytes  # Random, and new whenever the front's weights change. If it is empty, nothing is cached.
    token_ids: bytes  # int32 [row_count]. Row 0 is the start of the text.
    parents: bytes  # int16 [row_count]: an earlier row, and -1 for row 0
    prompt_index: int  # The row of the prompt's last token.
    # float16 [count, hidden_size] of the last rows. The others were in the device's previous request.
    activations: bytes
    ends_with_space: bool = False  # The prompt's last word has ended, so the next one is the subject.
    word_count: int = 1  # With `Goal.WORDS`.
    previous_version: int | None = None  # Of the last response, if this request continues from it.
    weights: WeightKind | None = None  # None selects those of the pin, or else the average.
    last_ticket: bytes = b""  # As in `BeginRequest`.


class Candidate(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    probability: float  # Given the prompt's text.
    text: str = ""  # With `Goal.WORDS`: the rest of the word.
    token_ids: list[int] = []  # With the other goals: all tokens after row 0, the prompt's included.


class Candidates(msgspec.Struct, frozen=True, kw_only=True, tag="candidates"):
    """All probabilities come from one version. The search has ended if extensions is empty."""

    candidates: list[Candidate]  # The most likely first.
    extensions: list[tuple[int, int]]  # A parent row and a token id, for each row to add.
    version: int
    weights: WeightKind
    is_pinned: bool = False


class CacheMiss(msgspec.Struct, frozen=True, kw_only=True, tag="cache_miss"):
    """The server lacks earlier rows. The device repeats the request with the activations of all rows."""
