"""Word suggestions that never wait for a step, and wait for the pool only while it answers.

Each attempt runs on a thread of its own, with its own connection, so no socket, name lookup or download can
extend the caller's timeout. After a failure, callers get the notes' words at once, and an attempt in the
background finds out when the pool is back.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from enum import StrEnum
from typing import NamedTuple

from splittune.common.checked_file import DamagedFileError
from splittune.device.client import DeviceClient, RejectedError, RetryableError, UnknownRequestError
from splittune.device.completion.completer import Completer
from splittune.device.completion.word_list import WordList, mix_rankings, split_last_word
from splittune.device.note_source import NoteSource
from splittune.device.passes.compact import TextList
from splittune.device.runtime import FrontRuntime
from splittune.device.state import FrontState
from splittune.protocol.completions import Candidates
from splittune.protocol.connection import ConnectionFailedError
from splittune.protocol.messages import RefusalCause

_MAX_LISTED_CHARACTER_COUNT = 500_000  # Of the newest notes. The list is built again at twice as many.
_MAX_IMMEDIATE_RETRY_COUNT, _IMMEDIATE_RETRY_SECONDS = 3, 2.0
_UPGRADE_POLL_SECONDS = 60.0


class SuggestionSource(StrEnum):
    MODEL = "model"
    NOTES = "notes"  # Only the device's own notes, because the pool did not answer.


class Suggestion(NamedTuple):
    word: str  # With the characters that are already typed.
    probability: float  # Given those characters.


class Suggestions(NamedTuple):
    words: list[Suggestion]  # The most likely first.
    source: SuggestionSource
    version: int | None = None  # Of the back.
    reason: str = ""  # Why the source is not the model.


class ReadyFront(NamedTuple):
    runtime: FrontRuntime
    state: FrontState


class Suggester:
    def __init__(
        self, notes: NoteSource, client: DeviceClient, prepare_front: Callable[[bool], ReadyFront]
    ) -> None:
        """prepare_front(True) compares the job, the credential and the acks with the pool's first."""
        self.is_closed = False
        self._notes = notes
        self._client = client
        self._prepare_front = prepare_front
        self._lock = threading.Lock()
        self._word_list = WordList()
        self._listed_texts: TextList | None = None
        self._listed_count = self._listed_character_count = 0
        self._recent_words: list[str] = []
        self._completer: Completer | None = None
        self._attempt: Future[Candidates] | None = None  # The latest, unless its outcome has been used.
        self._failure = ""  # Empty while the pool answers.
        self._is_refused = False
        self._retry_time = 0.0
        client.should_continue = lambda: not self.is_closed

    def close(self) -> None:
        """An attempt in progress ends after its current request."""
        self.is_closed = True
        if (attempt := self._attempt) is None:
            self._client.connection.close()
        else:
            attempt.add_done_callback(lambda _: self._client.connection.close())

    def suggest_words(self, text: str, count: int, deadline: float) -> Suggestions:
        context, prefix = split_last_word(text)
        with self._lock:
            self._update_word_list()
            listed_words = self._word_list.rank_words(text, count)
            self._finish_attempt()  # That of an earlier call.
            if self._attempt is None and time.monotonic() >= self._retry_time:
                words = [word for word in self._recent_words if word.startswith(prefix) and prefix]
                drafts = [context + word for word in (*words, *dict(listed_words))]
                self._start_attempt(text, count, [draft.lstrip() for draft in drafts])
                if self._is_refused or not self._failure:
                    self._failure = "the pool did not answer within the timeout"
                    self._is_refused, remaining_seconds = False, deadline - time.monotonic()
                    assert self._attempt is not None
                    wait([self._attempt], None if remaining_seconds == math.inf else remaining_seconds)
                    if reply := self._finish_attempt():
                        model_words = [(prefix + item.text, item.probability) for item in reply.candidates]
                        self._recent_words = list(dict(model_words))
                        ranking = mix_rankings(model_words, listed_words, count)
                        return Suggestions(_convert_ranking(ranking), SuggestionSource.MODEL, reply.version)
            return Suggestions(_convert_ranking(listed_words), SuggestionSource.NOTES, reason=self._failure)

    def _start_attempt(self, text: str, count: int, drafts: list[str]) -> None:
        attempt = self._attempt = Future[Candidates]()

        def run_attempt() -> None:
            try:
                attempt.set_result(self._search_words(text, count, drafts))
            except BaseException as error:
                attempt.set_exception(error)

        threading.Thread(target=run_attempt, name="suggest", daemon=True).start()

    def _finish_attempt(self) -> Candidates | None:
        """Use the outcome of the attempt if it has ended. Raises an error that no retry can correct."""
        if (attempt := self._attempt) is None or not attempt.done():
            return None
        self._attempt, self._failure, self._is_refused = None, "", False
        try:
            return attempt.result()
        except RetryableError as error:
            self._failure, self._retry_time = str(error), time.monotonic() + error.delay_seconds
            self._is_refused = error.cause in (RefusalCause.OVERLOADED, RefusalCause.RATE_LIMITED)
        except UnknownRequestError as error:
            self._failure, self._retry_time = str(error), time.monotonic() + _UPGRADE_POLL_SECONDS
        except ConnectionFailedError as error:  # A foreign certificate, as of a captive portal.
            self._failure = str(error)
        return None

    def _search_words(self, text: str, count: int, drafts: list[str]) -> Candidates:
        """Repeat a failure that needs no wait, such as that of one server among several."""
        needs_check, end_time = False, time.monotonic() + _IMMEDIATE_RETRY_SECONDS
        for retry_count in itertools.count():
            try:
                runtime, state = self._prepare_front(needs_check)
                if self._completer is None or self._completer.runtime is not runtime:
                    self._completer = Completer(runtime, self._client)
                return self._completer.search_words(state, text, count, drafts)
            except (RejectedError, DamagedFileError):
                if needs_check:
                    raise
                needs_check = True
            except RetryableError as error:
                is_exhausted = retry_count >= _MAX_IMMEDIATE_RETRY_COUNT or time.monotonic() > end_time
                if error.delay_seconds or is_exhausted or self.is_closed:
                    raise
        raise AssertionError

    def _update_word_list(self) -> None:
        with self._notes.hold_texts() as texts:
            is_too_long = self._listed_character_count > 2 * _MAX_LISTED_CHARACTER_COUNT
            if texts is not self._listed_texts or is_too_long:
                self._word_list, self._listed_texts = WordList(), texts
                self._listed_count = self._listed_character_count = 0
            new_texts, character_count = [], 0
            for index in reversed(range(self._listed_count, len(texts))):
                new_texts.append(texts[index][:_MAX_LISTED_CHARACTER_COUNT])
                if (character_count := character_count + len(new_texts[-1])) >= _MAX_LISTED_CHARACTER_COUNT:
                    break
            self._listed_count = len(texts)
        self._listed_character_count += character_count
        self._word_list.add_texts(new_texts)


def _convert_ranking(ranking: list[tuple[str, float]]) -> list[Suggestion]:
    return [Suggestion(*item) for item in ranking]
