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
_LIST_WEIGHT = 0.25  # In a mixture with the model (journal/1802).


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
        self._successor_counts = defaultdict[str, Counter[str]](Counter)  # "" precedes a note's first word.
        self._sorted_words: list[str] = []
        self.add_texts(texts)

    def add_texts(self, texts: Iterable[str]) -> None:
        for text in texts:
            words = split_words(text)
            self._counts.update(words)
            for previous_word, word in zip(["", *words], words, strict=False):
                self._successor_counts[previous_word][word] += 1
        if len(self._sorted_words) < len(self._counts):  # A dictionary's new keys are its last.
            self._sorted_words += list(self._counts)[len(self._sorted_words) :]
            self._sorted_words.sort()

    def rank_words(self, text: str, count: int, *, uses_context: bool = True) -> Ranking:
        """Return the most likely words that extend the last word of text, with their probabilities.

        Without uses_context, this is a plain frequency list.
        """
        context, prefix = split_last_word(text)
        start = bisect.bisect_left(self._sorted_words, prefix)
        stop = bisect.bisect_right(self._sorted_words, prefix, key=lambda word: word[: len(prefix)])
        words, counts = self._sorted_words[start:stop], self._counts
        previous_word = ["", *split_words(context)][-1]
        successors: Mapping[str, int] = self._successor_counts.get(previous_word, {}) if uses_context else {}
        weight = _PRIOR_COUNT / max(1, sum(map(counts.__getitem__, words)))
        scores = {word: weight * counts[word] + successors.get(word, 0) for word in words}
        total = sum(scores.values())
        scores.pop(prefix, None)
        return [(word, scores[word] / total) for word in heapq.nlargest(count, scores, scores.__getitem__)]
