"""The search against an enumeration of all token sequences, on a model with random probabilities."""

import itertools
import json
import re
import zlib
from collections import Counter

import numpy as np
import pytest

from splittune.inference import word_search
from splittune.inference.token_table import Selection, TokenTable
from splittune.inference.word_search import TokenTree, WordSearch
from splittune.protocol.completions import Goal
from tests.support.models import VOCABULARY_SIZE, build_tokenizer

TEXTS = [b"", b" ", b" a", b" ab", b" abc", b"a", b"b", b"bc", b"c\n", b"\xc3", b"\xa4"]
TABLE = TokenTable(TEXTS)


def compute_probabilities(path):
    """A word ends after three tokens, so that an enumeration is finite."""
    weights = np.random.default_rng(zlib.crc32(bytes(path))).random(len(TEXTS)) ** 2
    if len(path) > 4:
        weights[5:] = 0
    return weights / weights.sum()


def run_search(token_ids, goal, ends_with_space=False, count=3, drafts=(), compute=compute_probabilities):
    """Return the candidates, and the number of rows at each level."""
    tokens, parents, row_counts = [], [], []
    extensions = [*enumerate([0, *token_ids], -1), *drafts]
    while extensions:
        parents, tokens = (
            parents + [item[0] for item in extensions],
            tokens + [item[1] for item in extensions],
        )
        tree = TokenTree(tokens, parents, len(token_ids), ends_with_space)
        search, selections = WordSearch(TABLE, tree, goal, count, 256), {}
        for index, query in search.queries.items():
            probabilities = compute([tokens[row] for row in tree.list_path(index)])
            selected = TABLE.order[query.start : query.stop].tolist()
            items = [(token, probabilities[token]) for token in (*selected, *query.token_ids)]
            selections[index] = Selection(probabilities[selected].sum(), [item for item in items if item[1]])
        candidates, extensions = search.rank_candidates(selections)
        row_counts.append(len(tokens))
    return candidates, row_counts


def enumerate_words(typed):
    """Return the probability of each rest of a word, given that typed follows the tokens (0, 5)."""
    words = Counter()

    def extend_path(path, text, probability):
        for token, value in enumerate(compute_probabilities(path)):
            child = text + TEXTS[token]
            if not value or not (typed.startswith(child) or child.startswith(typed)):
                continue
            if len(child) >= len(typed) and (not token or re.search(rb"\s", child[len(typed) :])):
                words[re.split(rb"\s", child[len(typed) :])[0]] += probability * value
            elif token:
                extend_path([*path, token], child, probability * value)

    extend_path([0, 5], b"", 1.0)
    return {rest: probability / words.total() for rest, probability in words.items()}


@pytest.mark.parametrize(
    ("token_ids", "typed"), [([5], b" "), ([5, 2], b" a"), ([5, 3], b" ab"), ([5, 1, 5, 6], b" ab")]
)
def test_words_have_their_exact_probabilities_however_the_prompt_is_tokenized(token_ids, typed, monkeypatch):
    monkeypatch.setattr(word_search, "MIN_PROBABILITIES", [0])
    monkeypatch.setattr(word_search, "MIN_ADVANTAGE", 0)
    expected = Counter(
        {rest.decode(errors="replace"): value for rest, value in enumerate_words(typed).items()}
    )
    valid_words = [(rest, value) for rest, value in expected.most_common() if rest.isalpha()]

    candidates, _ = run_search(token_ids, Goal.WORDS, ends_with_space=typed == b" ")

    expected_words = dict(valid_words[:3])
    assert {item.text: item.probability for item in candidates} == pytest.approx(expected_words)
    assert [item.text for item in candidates] == list(expected_words)


def test_prefix_gets_its_most_likely_spelling():
    spellings = {}
    for length in (1, 2, 3):
        for tokens in itertools.product(range(1, len(TEXTS)), repeat=length):
            texts = [TEXTS[token] for token in tokens]
            if b"".join(texts).startswith(b" ab") and len(b"".join(texts[:-1])) < 3:
                values = (compute_probabilities([0, 5, *tokens[:end]])[tokens[end]] for end in range(length))
                spellings[5, *tokens] = np.prod(list(values))

    [candidate], _ = run_search([5, 1, 5, 6], Goal.PREFIX)

    assert tuple(candidate.token_ids) == max(spellings, key=spellings.get)


def test_drafts_save_levels_and_change_no_result():
    def compute(path):
        """The words are " abc", " aba" and " abab"."""
        next_tokens = {(5,): [3, 4], (5, 3): [5], (5, 3, 5): [0, 6]}.get(tuple(path[1:]), [0])
        return np.eye(len(TEXTS))[next_tokens].mean(0)

    expected, row_counts = run_search([5, 3], Goal.WORDS, compute=compute)
    drafted, drafted_counts = run_search(
        [5, 3], Goal.WORDS, drafts=[(1, 4), (2, 5), (4, 6), (1, 7)], compute=compute
    )

    assert [(item.text, item.probability) for item in expected] == [("c", 0.5), ("a", 0.25), ("ab", 0.25)]
    assert drafted == expected and (len(row_counts), len(drafted_counts)) == (3, 1)


def test_search_for_a_word_without_an_end_stops_after_few_levels():
    candidates, row_counts = run_search([5], Goal.WORDS, compute=lambda _: np.eye(len(TEXTS))[5])
    assert candidates == [] and len(row_counts) == 1 + word_search.MAX_DISTANCE


def test_byte_level_tokens_spell_their_text():
    tokenizer, text = build_tokenizer(), "größe of\tpallet 北区\n"
    table = TokenTable.from_tokenizer(tokenizer.to_str(), VOCABULARY_SIZE + 3)

    assert b"".join(table.texts[token_id] for token_id in tokenizer.encode(text).ids) == text.encode()
    assert table.texts[0] == table.texts[-1] == b""  # A special token, and a padded one.


def test_sentencepiece_tokens_spell_their_text():
    definition = {
        "decoder": {"type": "Sequence", "decoders": [{"type": "ByteFallback"}]},
        "model": {"vocab": {"<s>": 0, "<0xC3>": 1, "\u2581grö": 2}},
        "added_tokens": [{"id": 0, "content": "<s>", "special": True}],
    }
    assert TokenTable.from_tokenizer(json.dumps(definition), 3).texts == [b"", b"\xc3", " grö".encode()]
