"""The messages of completions. A tree that `decode_tree` returns cannot index out of range."""

import struct

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.inference.word_search import TokenTree
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.tensor_files import TensorReader
from splittune.protocol.completions import (
    MAX_FRONT_ID_SIZE_BYTES,
    MAX_WORD_COUNT,
    CompleteRequest,
    FrontDescription,
    Goal,
    encode_tree,
    get_max_row_count,
)
from splittune.protocol.messages import PredictRequest


def build_front_description(job: JobDirectory, settings: JobSettings) -> FrontDescription:
    position_embedding = b""
    if settings.architecture.has_learned_positions:
        rows = TensorReader(job.position_weights_path)["position_embedding.weight"]
        position_embedding = rows[: settings.device.max_step_tokens].astype("<f4").tobytes()
    return FrontDescription(
        job_id=settings.job_id,
        architecture=msgspec.to_builtins(settings.architecture),
        cut_layer=settings.cut_layer,
        position_embedding=position_embedding,
    )


def convert_prediction(request: PredictRequest, hidden_size: int) -> CompleteRequest:
    """Return the equivalent of a valid request of a device before 0.4.0. It has no token ids to cache by."""
    row_count = len(request.activations) // (2 * hidden_size)
    token_ids, parents = encode_tree([0] * row_count, range(-1, row_count - 1))
    return CompleteRequest(
        job_id=request.job_id,
        goal=Goal.TOKEN,
        front_id=b"",
        token_ids=token_ids,
        parents=parents,
        prompt_index=row_count - 1,
        activations=request.activations,
        weights=request.weights,
    )


def decode_tree(request: CompleteRequest, settings: JobSettings) -> TokenTree:
    """Raises InvalidInputError with a message that contains no token id."""
    row_count, max_step_tokens = len(request.parents) // 2, settings.device.max_step_tokens
    if (len(request.token_ids), len(request.parents)) != (4 * row_count, 2 * row_count):
        raise InvalidInputError(
            f"token_ids has {len(request.token_ids)} bytes and parents has {len(request.parents)}; "
            "expected 4 and 2 for each row"
        )
    if not 0 <= request.prompt_index < row_count <= get_max_row_count(max_step_tokens, max_step_tokens):
        raise InvalidInputError(
            f"prompt_index={request.prompt_index} must be at least 0 and less than {row_count=}, which must "
            f"be at most {get_max_row_count(max_step_tokens, max_step_tokens)}"
        )
    if not 1 <= request.word_count <= MAX_WORD_COUNT:
        raise InvalidInputError(f"word_count={request.word_count} must be between 1 and {MAX_WORD_COUNT}")
    if len(request.front_id) > MAX_FRONT_ID_SIZE_BYTES:
        raise InvalidInputError(
            f"front_id has {len(request.front_id)} bytes; the limit is {MAX_FRONT_ID_SIZE_BYTES}"
        )
    row_size_bytes = 2 * settings.architecture.hidden_size
    if len(request.activations) % row_size_bytes or len(request.activations) > row_count * row_size_bytes:
        raise InvalidInputError(
            f"activations has {len(request.activations)} bytes; expected {row_size_bytes} for each of at "
            f"most {row_count=} rows"
        )
    token_ids = struct.unpack(f"<{row_count}I", request.token_ids)  # Negative ids are large.
    if max(token_ids) >= (vocabulary_size := settings.architecture.vocabulary_size):
        raise InvalidInputError(f"token_ids must be at least 0 and less than {vocabulary_size=}")
    parents, lengths = struct.unpack(f"<{row_count}h", request.parents), {-1: 0}
    for index, parent in enumerate(parents):
        if not (0 <= parent < index if index else parent == -1):
            raise InvalidInputError(f"parents[{index}]={parent} must be an earlier row, or -1 for row 0")
        lengths[index] = lengths[parent] + 1
    if max(lengths.values()) > max_step_tokens:
        raise InvalidInputError(f"a path has {max(lengths.values())} rows; the limit is {max_step_tokens=}")
    if row_count > (max_row_count := get_max_row_count(lengths[request.prompt_index], max_step_tokens)):
        raise InvalidInputError(f"{row_count=} must be at most {max_row_count} with this prompt")
    if len(set(zip(parents, token_ids, strict=True))) < row_count:
        raise InvalidInputError("two rows have the same parent and token id")
    return TokenTree(token_ids, parents, request.prompt_index, request.ends_with_space)
