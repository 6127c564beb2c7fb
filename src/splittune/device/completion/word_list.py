"""Word suggestions from the frequencies in a list of notes. They need no model."""

import bisect
import heapq
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

Ranking = list[tuple[str, float]]  # Words and their probabilities, the most likely first.

_SEPARATORS = " \t\n\r\f\v"  # As in `inference.word_search`.
_WORD = re.compile(f"[^{_SEPARATORS}]+")
# The frequency list counts as this many occurrences after the previous word (journal/1802).
_PRIOR_COUNT = 2.0
_LIST_WEIGHT = 1 / 3  # In a mixture with the model. For this and the next, see journal/2041.
_SAME_CASE_WEIGHT = 4  # Of an occurrence with the typed case. One with another case has 1.
_MIN_RECASED_LENGTH = 2  # Of the typed characters. One capital does not show the case of the rest.


def split_words(text: str) -> list[str]:
    return _WORD.findall(text)


def split_last_word(text: str) -> tuple[str, str]:
    """Return the text before the word that is being typed, and that word, which is empty after a space."""
    if text[-1:].isspace():
        return text, ""
    text = text.lstrip()
    index = max(map(text.rfind, _SEPARATORS)) + 1
    return text[:index], text[index:]


def mix_rankings(model_words: Ranking, listed_words: Ranking, count: int) -> Ranking:
    """Return the best words of a mixture. A word that one of the rankings lacks has probability 0 there."""
    weight = _LIST_WEIGHT if listed_words else 0.0
    scores = {word: (1 - weight) * probability for word, probability in model_words}
    for word, probability in listed_words:
        scores[word] = scores.get(word, 0.0) + weight * probability
    return heapq.nlargest(count, scores.items(), lambda item: item[1])


class WordList:
    """Not thread-safe."""

    def __init__(self, texts: Iterable[str] = ()) -> None:
        self._counts = Counter[str]()
        # By the previous word in upper case. "" precedes a note's first word.
        self._successor_counts = defaultdict[str, Counter[str]](Counter)
        self._sorted_words: list[tuple[str, str]] = []  # Each in upper case, and as it is.
        self.add_texts(texts)

    def add_texts(self, texts: Iterable[str]) -> None:
        for text in texts:
            words = split_words(text)
            self._counts.update(words)
            for previous_word, word in zip(["", *words], words, strict=False):
                self._successor_counts[previous_word.upper()][word] += 1
        if len(self._sorted_words) < len(self._counts):  # A dictionary's new keys are its last.
            self._sorted_words += [
                (word.upper(), word) for word in list(self._counts)[len(self._sorted_words) :]
            ]
            self._sorted_words.sort()

    def rank_words(self, text: str, count: int, *, is_plain: bool = False) -> Ranking:
        """Return the most likely words that extend the last word of text, with their probabilities.

        With is_plain, this is a frequency list: it ignores the previous word, and words in another case.
        """
        context, prefix = split_last_word(text)
        previous_word = ["", *split_words(context)][-1].upper()
        successors: Mapping[str, int] = {} if is_plain else self._successor_counts.get(previous_word, {})
        counts, successor_counts = defaultdict[str, int](int), defaultdict[str, int](int)
        for listed_word in self._list_words(prefix.upper()):
            word, weight = listed_word, _SAME_CASE_WEIGHT
            if not word.startswith(prefix):
                if is_plain or not (word := _convert_case(word, prefix)):
                    continue
                weight = 1
            counts[word] += weight * self._counts[listed_word]
            if listed_word in successors:
                successor_counts[word] += weight * successors[listed_word]
        prior_count = _SAME_CASE_WEIGHT * _PRIOR_COUNT
        scale, total = (
            prior_count / max(1, sum(counts.values())),
            prior_count + sum(successor_counts.values()),
        )
        scores = {word: scale * counts[word] + successor_counts.get(word, 0) for word in sorted(counts)}
        scores.pop(prefix, None)
        return [(word, scores[word] / total) for word in heapq.nlargest(count, scores, scores.__getitem__)]

    def _list_words(self, upper_prefix: str) -> list[str]:
        words, length = self._sorted_words, len(upper_prefix)
        start = bisect.bisect_left(words, (upper_prefix,))
        stop = bisect.bisect_right(words, upper_prefix, key=lambda item: item[0][:length])
        return [word for _, word in words[start:stop]]


def _convert_case(word: str, prefix: str) -> str:
    """Return word as it would continue prefix, or "" if its start differs by more than the case."""
    if len(prefix) < _MIN_RECASED_LENGTH or word[: len(prefix)].upper() != prefix.upper():
        return ""
    rest = word[len(prefix) :]
    return prefix + (rest.upper() if prefix == prefix.upper() else rest.lower())
