"""One level of a search for the continuations of a prompt, as a pure function of a tree of tokens.

A prompt that ends inside a word has tokens that the model never saw before the rest of that word. So the
search starts at the *anchor*, the token before the last word, and follows every sequence of tokens that
spells the typed bytes. A word is a run of bytes other than ASCII whitespace. Its probability includes that of
ending there, and is summed over its tokenizations.
"""

import contextlib
import heapq
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from splittune.inference.token_table import Selection, TokenQuery, TokenTable
from splittune.protocol.completions import Candidate, Goal, get_max_row_count

_WHITESPACE = re.compile(rb"\s")
_MAX_RESPELLED_BYTES = 24  # Text without spaces, such as Chinese, is one long word.
# These trade round trips and rows for accuracy (journal/1801).
# Of a branch that is extended, given the typed bytes, by its parent's distance from the prompt's rows.
MIN_PROBABILITIES = (0.001, 0.001, 0.03, 0.1)
MAX_DISTANCE = 10  # Otherwise a word that never ends would take a round trip for every free row.
EXTRA_BRANCH_COUNT = 3  # A level has this many more rows than the search needs words.
MIN_ADVANTAGE = 3.0  # A branch is extended if it is this many times as likely as the result's last word.


class Branch(NamedTuple):
    """A token that the tree lacks."""

    probability: float
    parent_index: int
    token_id: int


class SearchResult(NamedTuple):
    candidates: list[Candidate]
    extensions: list[tuple[int, int]]  # See `protocol.completions.Candidates`.


@dataclass(frozen=True)
class TokenTree:
    """See `protocol.completions.CompleteRequest`."""

    token_ids: Sequence[int]
    parents: Sequence[int]
    prompt_index: int
    ends_with_space: bool = False

    def list_path(self, index: int) -> list[int]:
        """Return the indexes of the rows from row 0 to index."""
        path = [index]
        while index := path[-1]:
            path.append(self.parents[index])
        return path[::-1]


class WordSearch:
    """The caller answers `queries` with the model, and passes the answers to `rank_candidates`."""

    def __init__(
        self, table: TokenTable, tree: TokenTree, goal: Goal, word_count: int, max_position_count: int
    ) -> None:
        self.table, self._tree, self._goal, self._word_count = table, tree, goal, word_count
        self._max_position_count = max_position_count
        prompt = tree.list_path(tree.prompt_index)
        self._distances = dict.fromkeys(prompt, 0)  # Without drafts, each unit is a round trip.
        self._free_row_count = get_max_row_count(len(prompt), max_position_count) - len(tree.token_ids)
        self._typed = b" " if tree.ends_with_space and len(prompt) > 1 and goal is not Goal.TOKEN else b""
        while goal is not Goal.TOKEN and len(prompt) > 1 and not _WHITESPACE.search(self._typed):
            text = table.texts[tree.token_ids[prompt[-1]]]
            if not text or (self._typed and len(text + self._typed) > _MAX_RESPELLED_BYTES):
                break
            self._typed = text + self._typed
            prompt.pop()
        self._anchor_index = prompt[-1]
        self._texts = {self._anchor_index: b""}  # The bytes after the anchor, by row.
        self._positions = {self._anchor_index: len(prompt) - 1}
        self._children: dict[tuple[int, int], int] = {}
        self.queries: dict[int, TokenQuery] = {}  # By row. A parent precedes its children.
        if goal is Goal.TOKEN or (goal is Goal.PREFIX and not self._typed):
            self.queries[self._anchor_index] = table.any_token
        else:
            self._plan_queries()

    def rank_candidates(self, selections: Mapping[int, Selection]) -> SearchResult:
        probabilities = {self._anchor_index: 1.0}
        typed_probability = 0.0
        words = defaultdict[bytes, float](float)  # By the bytes after the typed ones.
        spellings: list[Branch] = []  # Those that reach the end of the typed bytes.
        branches: list[Branch] = []
        for index in self.queries:
            if not (probability := probabilities.get(index)):
                continue  # The device proposed a token that is not among the likely ones.
            text, selection = self._texts[index], selections[index]
            if self._is_spelling(index):
                typed_probability += probability * selection.range_probability
            else:
                words[self._get_rest(text)] += probability * max(0.0, 1 - selection.range_probability)
            negligible_probability = typed_probability * MIN_PROBABILITIES[0] / 10 / probability
            for rank, (token_id, token_probability) in enumerate(selection.tokens):
                if rank and token_probability < negligible_probability:
                    continue
                branch = Branch(probability * token_probability, index, token_id)
                child_text = text + self.table.texts[token_id]
                if self._goal is not Goal.WORDS and len(child_text) >= len(self._typed):
                    spellings.append(branch)
                elif match := _WHITESPACE.search(rest := self._get_rest(child_text)):
                    words[rest[: match.start()]] += branch.probability
                elif (child_index := self._children.get((index, token_id))) is not None:
                    probabilities[child_index] = branch.probability
                elif self._positions[index] + 1 < self._max_position_count:
                    branches.append(branch)
        scale = 1 / typed_probability if typed_probability else 0.0
        if self._goal is Goal.WORDS:
            candidates = _rank_words(words, scale)[: self._word_count]
        else:
            candidates = [self._build_candidate(branch, scale) for branch in heapq.nlargest(1, spellings)]
        return SearchResult(candidates, self._select_extensions(branches, candidates, scale))

    def _select_extensions(
        self, branches: list[Branch], candidates: list[Candidate], scale: float
    ) -> list[tuple[int, int]]:
        """scale conditions a branch's probability on the typed bytes. It is 0 until rows spell them."""

        def is_promising(branch: Branch) -> bool:
            probability, distance = branch.probability * scale, self._distances[branch.parent_index]
            if distance >= MAX_DISTANCE:
                return False
            if not scale or (not candidates and branch is branches[0]):
                return True
            if self._goal is not Goal.WORDS:
                return bool(candidates) and probability > candidates[0].probability
            if (
                len(candidates) == self._word_count
                and probability <= MIN_ADVANTAGE * candidates[-1].probability
            ):
                return False
            return probability > MIN_PROBABILITIES[min(distance, len(MIN_PROBABILITIES) - 1)]

        branches = heapq.nlargest(min(self._word_count + EXTRA_BRANCH_COUNT, self._free_row_count), branches)
        return [(branch.parent_index, branch.token_id) for branch in filter(is_promising, branches)]

    def _plan_queries(self) -> None:
        """Query the anchor, and each descendant that can lead to a result."""
        tree, typed = self._tree, self._typed
        self.queries[self._anchor_index] = self.table.build_query(typed)
        for index in range(self._anchor_index + 1, len(tree.token_ids)):
            if (parent := tree.parents[index]) not in self.queries:
                continue
            text = self._texts[index] = self._texts[parent] + self.table.texts[tree.token_ids[index]]
            if len(text) < len(typed) and typed.startswith(text):
                self.queries[index] = self.table.build_query(typed[len(text) :])
            elif self._goal is Goal.WORDS and text.startswith(typed):
                self.queries[index] = self.table.word_continuation
            self._children[parent, tree.token_ids[index]] = index
            self._positions[index] = self._positions[parent] + 1
            self._distances.setdefault(index, self._distances[parent] + 1)

    def _is_spelling(self, index: int) -> bool:
        """Return whether the token after a row is constrained by the typed bytes."""
        return index == self._anchor_index or len(self._texts[index]) < len(self._typed)

    def _get_rest(self, text: bytes) -> bytes:
        """Some tokenizers put a space before the first word of a note."""
        return text[len(self._typed) :] if self._typed else text.removeprefix(b" ")

    def _build_candidate(self, branch: Branch, scale: float) -> Candidate:
        token_ids = [self._tree.token_ids[index] for index in self._tree.list_path(branch.parent_index)[1:]]
        return Candidate(probability=branch.probability * scale, token_ids=[*token_ids, branch.token_id])


def _rank_words(words: Mapping[bytes, float], scale: float) -> list[Candidate]:
    """Omit the typed word itself, and those that are not valid UTF-8 or not printable."""
    candidates = []
    for rest in sorted(words, key=words.__getitem__, reverse=True):
        with contextlib.suppress(UnicodeDecodeError):
            if words[rest] and (text := rest.decode()) and text.isprintable():
                candidates.append(Candidate(probability=min(1.0, words[rest] * scale), text=text))
    return candidates
