"""The device's side of `protocol.completions`. Methods make one attempt, and raise as `DeviceClient` does."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from splittune.common.errors import InvalidInputError
from splittune.device.client import DeviceClient, RejectedError
from splittune.device.completion.front_rows import FrontRows, TokenPath
from splittune.device.runtime import FrontRuntime
from splittune.device.state import FrontState
from splittune.protocol.completions import (
    CacheMiss,
    Candidates,
    CompleteRequest,
    Goal,
    encode_tree,
    get_max_row_count,
)
from splittune.protocol.messages import RejectionCause, WeightKind


class Completion(NamedTuple):
    text: str  # The continuation, without the prompt.
    version: int  # Of the back that predicted the last token.
    weights: WeightKind


@dataclass
class PartialCompletion:
    token_ids: list[int] = field(default_factory=list)  # Of the prompt and its continuation, once it has any.
    added_count: int = 0  # Of the tokens that add text.
    reply: Candidates | None = None  # The latest.


class Completer:
    """Not thread-safe."""

    def __init__(self, runtime: FrontRuntime, client: DeviceClient) -> None:
        self.runtime = runtime
        self._client = client
        self._max_position_count = runtime.manifest.device.max_step_tokens
        self._rows: FrontRows | None = None
        self._sent_tree: tuple[bytes, set[TokenPath]] = b"", set()  # The front_id and rows that a server has.

    def complete_text(
        self,
        state: FrontState,
        text: str,
        max_token_count: int,
        weights: WeightKind | None,
        partial: PartialCompletion,
    ) -> Completion:
        """Return up to max_token_count predicted tokens after text, ending at the end of the note.

        A retry with the same partial continues after its tokens. A change of the pin discards them.
        """
        tokenizer, position_count = self.runtime.tokenizer, self._max_position_count
        prompt_ids = tokenizer.encode_text(text.strip())
        if len(prompt_ids) >= position_count:
            raise InvalidInputError(f"text has {len(prompt_ids)} tokens; the limit is {position_count - 1}")
        while True:
            if (previous := partial.reply) is None:
                reply = self._search_tree(
                    state, Goal.PREFIX, prompt_ids, text[-1:].isspace(), weights=weights
                )
            else:
                reply = self._search_tree(
                    state, Goal.TOKEN, partial.token_ids, weights=weights, previous_version=previous.version
                )
                if _get_pinned_version(reply) != _get_pinned_version(previous):
                    partial.reply, partial.added_count = None, 0
                    continue
            token_ids = reply.candidates[0].token_ids if reply.candidates else prompt_ids
            if has_ended := token_ids[-1:] == [tokenizer.end_of_text_id]:
                token_ids = token_ids[:-1]
            partial.token_ids, partial.reply = token_ids, reply
            partial.added_count += previous is not None or not tokenizer.has_same_text(prompt_ids, token_ids)
            if has_ended or partial.added_count == max_token_count or len(token_ids) >= position_count:
                continuation = tokenizer.decode_continuation(prompt_ids, token_ids)
                continuation = continuation.lstrip() if text[-1:].isspace() else continuation
                return Completion(continuation, reply.version, reply.weights)
            self._client.record_progress()

    def search_words(self, state: FrontState, text: str, count: int, drafts: Iterable[str]) -> Candidates:
        """Return the words that extend the last one of text.

        Each of drafts is text with a likely word. The first request has them, which saves round trips.
        """
        tokenizer = self.runtime.tokenizer
        prompt_ids = tokenizer.encode_prompt(text, self._max_position_count)
        draft_ids = list(map(tokenizer.encode_text, drafts))
        if draft_ids and prompt_ids != tokenizer.encode_text(text.strip()):  # The prompt lacks its start.
            draft_ids = []
        return self._search_tree(state, Goal.WORDS, prompt_ids, text[-1:].isspace(), count, draft_ids)

    def _search_tree(
        self,
        state: FrontState,
        goal: Goal,
        prompt_ids: list[int],
        ends_with_space: bool = False,
        word_count: int = 1,
        drafts: Iterable[list[int]] = (),
        *,
        weights: WeightKind | None = None,
        previous_version: int | None = None,
    ) -> Candidates:
        rows, start_id = self._get_rows(), self.runtime.tokenizer.start_of_text_id
        prompt = (start_id, *prompt_ids)
        all_paths = (
            (start_id, *token_ids[:length])
            for token_ids in (prompt_ids, *drafts)
            for length in range(min(len(token_ids) + 1, self._max_position_count))
        )
        # Half of the rows stay free for the search.
        max_row_count = (len(prompt) + get_max_row_count(len(prompt), self._max_position_count)) // 2
        paths = list(dict.fromkeys(all_paths))[:max_row_count]
        while True:
            paths = rows.set_tree(state.front, paths)
            sent_paths = self._sent_tree[1] if self._sent_tree[0] == rows.front_id else set()
            paths.sort(key=lambda path: path not in sent_paths)
            new_paths = [path for path in paths if path not in sent_paths]
            indexes = {(): -1} | {path: index for index, path in enumerate(paths)}
            token_ids, parents = encode_tree(
                [path[-1] for path in paths], [indexes[path[:-1]] for path in paths]
            )
            request = CompleteRequest(
                job_id=self.runtime.manifest.job_id,
                goal=goal,
                front_id=rows.front_id,
                token_ids=token_ids,
                parents=parents,
                prompt_index=indexes[prompt],
                activations=rows.get_activations(new_paths),
                ends_with_space=ends_with_space,
                word_count=word_count,
                previous_version=previous_version,
                weights=weights,
                last_ticket=state.last_ticket,
            )
            self._sent_tree = b"", set()  # After a failure, the next request may reach another server.
            reply = self._client.complete_tree(request)
            if isinstance(reply, CacheMiss):
                if len(new_paths) == len(paths):
                    self._client.raise_with_backoff(
                        "the pool reports a cache miss for a request with all rows"
                    )
                continue
            self._sent_tree, previous_version = (rows.front_id, set(paths)), reply.version
            if not reply.extensions:
                return reply
            paths += [(*paths[parent_index], token_id) for parent_index, token_id in reply.extensions]
            self._client.check_continuation()

    def _get_rows(self) -> FrontRows:
        if self._rows is None:
            description = self._client.get_front()
            if description.job_id != self.runtime.manifest.job_id:
                raise RejectedError(f"the pool runs job_id={description.job_id}", RejectionCause.WRONG_JOB)
            self._rows = FrontRows(self.runtime, description)
        return self._rows


def _get_pinned_version(reply: Candidates) -> int | None:
    return reply.version if reply.is_pinned else None
