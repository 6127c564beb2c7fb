"""Scores word suggestions by typing held-out notes, one character at a time.

The typist sees SUGGESTION_COUNT words before each character of a word, and takes the right one as soon as it
appears. That costs one keystroke, and enters the rest of the word and the space after it.
"""

import functools
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np

from splittune.common.machine import count_usable_cores
from splittune.device.completion.word_list import Ranking, WordList, mix_rankings, split_words
from splittune.device.passes.packer import NoteTokenizer
from splittune.engine.decoder import Decoder, Row
from splittune.evaluation.models import UnsplitModel
from splittune.inference.numpy_operations import NumpyOperations
from splittune.inference.token_table import TokenTable
from splittune.inference.word_search import SearchResult, TokenTree, WordSearch
from splittune.job.architecture import Architecture
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.completions import Goal

SUGGESTION_COUNT = 3
TYPED_LETTER_COUNT = 3
_CONCURRENT_NOTE_COUNT = 16  # Of each thread. Their searches share batches.
_MAX_POSITION_COUNT = 256  # The default of `device.max_step_tokens`.

_RowCache = dict[tuple[Row | None, int], Row]  # By parent and token id.
_Searches = Generator[tuple[list[Row], WordSearch], SearchResult, None]


class SuggestionScore(msgspec.Struct, frozen=True, kw_only=True):
    # Percent of the word_count words longer than TYPED_LETTER_COUNT that are suggested after those letters.
    accuracy: float | None
    word_count: int
    keystrokes_saved: float  # Percent.

    @classmethod
    def from_typists(cls, typists: Sequence["Typist"]) -> Self:
        word_count = sum(typist.word_count for typist in typists)
        keystroke_count = sum(len(" ".join(typist.words)) for typist in typists)
        return cls(
            accuracy=100 * sum(typist.correct_count for typist in typists) / word_count
            if word_count
            else None,
            word_count=word_count,
            keystrokes_saved=100 * sum(typist.saved_count for typist in typists) / max(1, keystroke_count),
        )


@dataclass
class Typist:
    """Types one note. The caller sets suggestions after each text of `iterate_texts`."""

    words: list[str]
    suggestions: Sequence[str] = ()
    word_count: int = 0
    correct_count: int = 0
    saved_count: int = 0

    def iterate_texts(self) -> Iterator[tuple[str, str]]:
        """Yield the text so far and its last word, wherever the suggestions affect the score."""
        for index, word in enumerate(self.words):
            context, is_taken = " ".join([*self.words[:index], ""]), False
            for length in range(len(word)):
                if is_taken and length != TYPED_LETTER_COUNT:
                    continue
                yield context + word[:length], word[:length]
                is_suggested = word in self.suggestions
                if length == TYPED_LETTER_COUNT:
                    self.word_count += 1
                    self.correct_count += is_suggested
                if is_suggested and not is_taken:
                    is_taken = True
                    self.saved_count += len(word) - length - (index == len(self.words) - 1)


def score_suggestions(
    model: UnsplitModel, texts: Sequence[str], train_texts: Sequence[str]
) -> dict[str, SuggestionScore]:
    """Score the model; with train_texts also their frequency list, and a device with those notes."""
    scorer = SuggestionScorer(*model)
    scores = {"model": scorer.compute_score(texts)}
    if train_texts:
        word_list = WordList(train_texts)
        scores["frequency_list"] = score_word_list(word_list, texts)
        scores["model_with_notes"] = scorer.compute_score(texts, word_list)
    return scores


def score_word_list(word_list: WordList, texts: Sequence[str]) -> SuggestionScore:
    """Score word_list as a plain frequency list."""
    rank_words = functools.cache(functools.partial(word_list.rank_words, is_plain=True))
    typists = [Typist(split_words(text)) for text in texts]
    for typist in typists:
        for _, prefix in typist.iterate_texts():
            typist.suggestions = list(dict(rank_words(prefix, SUGGESTION_COUNT)))
    return SuggestionScore.from_typists(typists)


class SuggestionScorer:
    """Runs the servers' search and kernels on an unsplit model."""

    def __init__(self, architecture: Architecture, tokenizer: NoteTokenizer, weights: WeightSource) -> None:
        self._architecture, self._tokenizer = architecture, tokenizer
        self._weights = {name: np.asarray(weight) for name, weight in weights.items()}
        self._table = TokenTable.from_tokenizer(tokenizer.get_definition(), architecture.vocabulary_size)
        self._max_position_count = min(_MAX_POSITION_COUNT, architecture.max_position_count)
        self._rankings: dict[str, Ranking] = {}  # By text.

    def compute_score(self, texts: Sequence[str], word_list: WordList | None = None) -> SuggestionScore:
        """word_list stands for a device's own notes, which `Device.suggest` mixes with the model."""
        typists = [Typist(split_words(text)) for text in texts]
        pending_typists, thread_count = iter(typists), count_usable_cores()
        run_typists = functools.partial(self._run_typists, word_list or WordList())
        with ThreadPoolExecutor(thread_count) as executor:
            try:
                list(executor.map(run_typists, [pending_typists] * thread_count))
            finally:
                list(pending_typists)  # After an interruption, the threads start no further note.
        return SuggestionScore.from_typists(typists)

    def _run_typists(self, word_list: WordList, typists: Iterator[Typist]) -> None:
        decoder = Decoder(self._architecture, cut_layer=0)
        streams = [self._type_notes(word_list, typists) for _ in range(_CONCURRENT_NOTE_COUNT)]
        searches = {stream: search for stream in streams if (search := next(stream, None))}
        while searches:
            results = decoder.run_searches(self._weights, "the only weights", list(searches.values()))
            for stream, result in zip(list(searches), results, strict=True):
                try:
                    searches[stream] = stream.send(result or SearchResult([], []))
                except StopIteration:
                    del searches[stream]

    def _type_notes(self, word_list: WordList, typists: Iterator[Typist]) -> _Searches:
        cached_rows: _RowCache = {}
        for typist in typists:
            for text, prefix in typist.iterate_texts():
                if len(cached_rows) > _MAX_POSITION_COUNT:
                    cached_rows.clear()
                if text not in self._rankings:
                    yield from self._search_words(text, prefix, cached_rows)
                listed_words = word_list.rank_words(text, SUGGESTION_COUNT)
                ranking = mix_rankings(self._rankings[text], listed_words, SUGGESTION_COUNT)
                typist.suggestions = list(dict(ranking))

    def _search_words(self, text: str, prefix: str, cached_rows: _RowCache) -> _Searches:
        """Store the ranking of text."""
        operations = NumpyOperations(self._architecture, self._weights, [1])
        prompt_ids = self._tokenizer.encode_prompt(text, self._max_position_count)
        token_ids, parents, rows = list[int](), list[int](), list[Row]()
        result = SearchResult([], list(enumerate([self._tokenizer.start_of_text_id, *prompt_ids], -1)))
        while result.extensions:
            for parent_index, token_id in result.extensions:
                parent = rows[parent_index] if rows else None
                if (parent, token_id) not in cached_rows:
                    operations.positions[0] = position = parent.position + 1 if parent else 0
                    cached_rows[parent, token_id] = Row(
                        parent, position, operations.embed_tokens([token_id])[0]
                    )
                token_ids.append(token_id)
                parents.append(parent_index)
                rows.append(cached_rows[parent, token_id])
            tree = TokenTree(token_ids, parents, len(prompt_ids), ends_with_space=not prefix)
            search = WordSearch(self._table, tree, Goal.WORDS, SUGGESTION_COUNT, self._max_position_count)
            result = yield rows, search
        self._rankings[text] = [(prefix + item.text, item.probability) for item in result.candidates]
