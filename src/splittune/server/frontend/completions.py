"""The stateless half of `complete` and `predict`. A request that passes cannot index out of range."""

import contextlib
import struct
from collections.abc import Iterator

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.common.signing import Signer
from splittune.inference.word_search import TokenTree
from splittune.job.settings import JobSettings
from splittune.protocol.completions import (
    MAX_FRONT_ID_SIZE_BYTES,
    MAX_WORD_COUNT,
    CacheMiss,
    Candidates,
    CompleteRequest,
    Goal,
    encode_tree,
    get_max_row_count,
)
from splittune.protocol.messages import Prediction, PredictRequest, RejectionCause
from splittune.server.frontend.link import RemoteGateway
from splittune.server.frontend.validation import PayloadValidator
from splittune.server.interface import Caller, build_rejection
from splittune.server.replies import check_job, verify_last_ticket


class CompletionRequests:
    """Methods raise RequestError for a refusal or a rejection."""

    def __init__(self, settings: JobSettings, signer: Signer, gateway: RemoteGateway) -> None:
        self._validator = PayloadValidator(settings)
        self._settings = settings
        self._signer = signer
        self._gateway = gateway

    async def complete_tree(self, caller: Caller, request: CompleteRequest) -> Candidates | CacheMiss:
        check_job(request.job_id, self._settings.job_id)
        with _reject_invalid_payload():
            tree = decode_tree(request, self._settings)
            if request.activations:
                self._validator.validate_float16_values("activations", request.activations)
        last_ticket = verify_last_ticket(self._signer, request.job_id, caller, request.last_ticket)
        return await self._gateway.complete_tree(caller, request, tree, last_ticket)

    async def predict_token(self, caller: Caller, request: PredictRequest) -> Prediction:
        """Answer a device of a release before 0.4.0. Its request has no token ids to cache by."""
        check_job(request.job_id, self._settings.job_id)
        with _reject_invalid_payload():
            self._validator.validate_prompt(request.activations)
        row_count = len(request.activations) // (2 * self._settings.architecture.hidden_size)
        token_ids, parents = encode_tree([0] * row_count, range(-1, row_count - 1))
        converted_request = CompleteRequest(
            goal=Goal.TOKEN,
            front_id=b"",
            token_ids=token_ids,
            parents=parents,
            prompt_index=row_count - 1,
            **msgspec.structs.asdict(request),
        )
        reply = await self.complete_tree(caller, converted_request)
        assert isinstance(reply, Candidates), "the request has all rows"
        token_id = reply.candidates[0].token_ids[-1]
        return Prediction(
            token_id=token_id, version=reply.version, weights=reply.weights, is_pinned=reply.is_pinned
        )


@contextlib.contextmanager
def _reject_invalid_payload() -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        raise build_rejection(RejectionCause.INVALID_PAYLOAD, str(error)) from error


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
