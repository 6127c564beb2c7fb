"""The best accuracy after three letters that a learned ranking of several sources of words reaches.

    python experiments/completions/ranking_ceiling.py DEMO fit.jsonl validation.jsonl TOKENIZER

DEMO is the output directory of `splittune demo --train fit.jsonl`, and TOKENIZER the `tokenizer.json` of
the untrimmed model. It takes about ten minutes on three cores.
"""

import bisect
import json
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch

from splittune.device.completion.word_list import WordList, split_last_word
from splittune.evaluation import suggestions
from splittune.evaluation.models import load_base_model, load_exported_model
from splittune.inference import word_search
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes

THREAD_COUNT = 3
CASED_SOURCES = "model", "warm", "exact"  # The words of the others are converted to the typed case.
MODEL_SOURCES = ["model", "warm", "lower", "upper", "base", "lexicon"]
LIST_SOURCES = ["exact", "folded", "unigram"]


def search_words(model, prompts, convert_text=str, temperature=1.0, count=6):
    """Return a function from a prompt to its ranking."""
    weights = dict(model.weights) | {"head.weight": np.asarray(model.weights["head.weight"]) / temperature}
    scorer = suggestions.SuggestionScorer(model.architecture, model.tokenizer, weights)
    suggestions.SUGGESTION_COUNT = count
    texts = [(text, split_last_word(text)[1]) for text in map(convert_text, prompts)]
    typists = iter([SimpleNamespace(iterate_texts=texts[i : i + 8].copy) for i in range(0, len(texts), 8)])
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda _: scorer._run_typists(WordList(), typists), range(THREAD_COUNT)))
    return lambda prompt: scorer._rankings[convert_text(prompt)]


def load_lexicon(tokenizer_path):
    """A token with a lower id is more frequent."""
    weights = Counter()
    for token, token_id in json.loads(Path(tokenizer_path).read_text())["model"]["vocab"].items():
        if token[0] == "Ġ" and token[1:].isascii() and token[1:].isalpha():
            weights[token[1:].lower()] += (token_id + 100) ** -1.5
    words = sorted(weights)

    def rank_words(prompt):
        prefix = split_last_word(prompt)[1].lower()
        matches = words[bisect.bisect(words, prefix) : bisect.bisect(words, prefix + "~")]
        total = sum(weights[word] for word in matches)
        return Counter({word: weights[word] / total for word in matches}).most_common(10)

    return rank_words


def build_features(cases, sources):
    """Return padded features, and the masks of the candidates and of the right ones."""
    rows = []
    for prompt, expected in cases:
        prefix, candidates = split_last_word(prompt)[1], defaultdict(lambda: np.zeros(len(sources)))
        for index, (name, rank_words) in enumerate(sources.items()):
            for word, probability in rank_words(prompt):
                if name not in CASED_SOURCES:
                    word = prefix + (str.upper if prefix.isupper() else str.lower)(word[len(prefix) :])
                candidates[word][index] += probability
        row = [
            [
                *np.log(p + 1e-5) / 10,
                *p,
                *(p > 0),
                len(word) / 10,
                word.isalpha(),
                prefix.isupper(),
                1,
                word == expected,
            ]
            for word, p in candidates.items()
        ]
        rows.append(torch.tensor(np.array(row, np.float32)).reshape(-1, 3 * len(sources) + 5))
    padded = torch.nn.utils.rnn.pad_sequence(rows, batch_first=True)
    return padded[..., :-2], padded[..., -2] > 0, padded[..., -1] > 0


def count_ranked_words(features, is_candidate, is_expected):
    """Cross-validate on two halves."""
    count = 0
    for fold in range(2):
        is_test = torch.arange(len(features)) * 2 // len(features) == fold
        is_train = ~is_test & is_expected.any(1)
        layers = torch.nn.Linear(features.shape[-1], 16), torch.nn.GELU(), torch.nn.Linear(16, 1)
        network = torch.nn.Sequential(*layers)
        optimizer = torch.optim.AdamW(network.parameters(), 0.03)
        for _ in range(200):
            optimizer.zero_grad()
            scores = network(features[is_train])[..., 0].masked_fill(~is_candidate[is_train], -1e9)
            (-scores.log_softmax(1)[is_expected[is_train]].mean()).backward()
            optimizer.step()
        scores = network(features[is_test])[..., 0].masked_fill(~is_candidate[is_test], -1e9)
        count += is_expected[is_test].gather(1, scores.topk(3).indices).sum().item()
    return count


def main():
    directory, fit_path, validation_path, source_tokenizer_path = map(Path, sys.argv[1:])
    fit, validation = ([note.text for note in read_notes(path)] for path in (fit_path, validation_path))
    cases = [
        (" ".join([*words[:index], word[:3]]), word)
        for words in map(str.split, validation)
        for index, word in enumerate(words)
        if len(word) > 3
    ]
    word_search.MIN_PROBABILITIES, word_search.MIN_ADVANTAGE = (0.001, 0.001, 0.003, 0.01), 1.0
    model, prompts = load_exported_model(str(directory / "model")), [prompt for prompt, _ in cases]
    exact, folded = WordList(fit), WordList(map(str.lower, fit))
    sources = {
        "model": search_words(model, prompts, count=10),
        "warm": search_words(model, prompts, temperature=1.5, count=10),
        "lower": search_words(model, prompts, str.lower, 1.5),
        "upper": search_words(model, prompts, str.upper, 1.5),
        "base": search_words(load_base_model(JobDirectory(directory / "job")), prompts, str.lower),
        "lexicon": load_lexicon(source_tokenizer_path),
        "tokens": load_lexicon(directory / "model" / "tokenizer.json"),
        "exact": lambda prompt: exact.rank_words(prompt, 10),
        "folded": lambda prompt: folded.rank_words(prompt.lower(), 10),
        "unigram": lambda prompt: folded.rank_words(prompt.lower(), 10, is_plain=True),
    }
    for names in (
        *(["model"], ["model", "tokens"], ["model", "lower", "upper"], MODEL_SOURCES),
        *(LIST_SOURCES, ["model", *LIST_SOURCES], MODEL_SOURCES + LIST_SOURCES),
    ):
        features, is_candidate, is_expected = build_features(cases, {name: sources[name] for name in names})
        ranked_fraction = count_ranked_words(features, is_candidate, is_expected) / len(cases)
        print(f"{names}: ranked {ranked_fraction:.2%}, in the union {is_expected.any(1).float().mean():.2%}")


if __name__ == "__main__":
    main()
