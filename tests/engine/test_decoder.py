import numpy as np
import pytest

from splittune.engine import decoder as decoder_module
from splittune.engine.decoder import Decoder, Row
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations, compute_softmax
from splittune.inference.token_table import TokenTable
from splittune.inference.word_search import TokenTree, WordSearch
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.completions import Goal
from tests.support.engines import ARCHITECTURES, generate_weights, open_engine

PARENTS = [-1, 0, 1, 2, 1, 4, 0, 3, *range(7, 75)]


def build_rows(architecture, seed=0):
    rng, rows = np.random.default_rng(seed), []
    for parent in PARENTS:
        inputs = rng.standard_normal(architecture.hidden_size).astype("f2")
        rows.append(Row(rows[parent], rows[parent].position + 1, inputs) if rows else Row(None, 0, inputs))
    return rows


def build_search(architecture, rows, index):
    """Ask for the token after rows[index]."""
    tree = TokenTree([0] * len(rows), PARENTS[: len(rows)], index)
    return rows, WordSearch(TokenTable([b"a"] * architecture.vocabulary_size), tree, Goal.TOKEN, 1, 256)


def assert_result_is_exact(result, architecture, weights, cut_layer, row, tolerance=1e-4):
    path = [row]
    while path[0].parent:
        path.insert(0, path[0].parent)
    inputs = np.stack([row.inputs for row in path]).astype("f4")
    logits = run_back(NumpyOperations(architecture, weights, [len(path)]), inputs, cut_layer)[-1]
    expected, (token_ids, probabilities) = compute_softmax(logits), zip(*row.selection.tokens, strict=True)
    assert probabilities == pytest.approx(expected[list(token_ids)], rel=tolerance)
    assert probabilities == pytest.approx(np.sort(expected)[::-1][: len(token_ids)], rel=tolerance)
    assert result.candidates[0].token_ids[-1] == token_ids[0]


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize("max_held_bytes", [1, 1 << 30])
def test_each_row_of_a_batch_of_trees_has_the_probabilities_of_its_path(family, max_held_bytes, monkeypatch):
    monkeypatch.setattr(decoder_module, "_MAX_HELD_WEIGHT_BYTES", max_held_bytes)
    architecture, weights = ARCHITECTURES[family], generate_weights(ARCHITECTURES[family])
    indexes = [0, 5, 6, len(PARENTS) - 1]
    searches = [build_search(architecture, build_rows(architecture, index), index) for index in indexes]

    results = Decoder(architecture, 1).run_searches(weights, 1, searches)

    for result, (rows, _), index in zip(results, searches, indexes, strict=True):
        assert_result_is_exact(result, architecture, weights, 1, rows[index])


def test_rows_are_computed_once_for_each_weights_key():
    architecture = ARCHITECTURES["neox"]
    decoder, rows = Decoder(architecture, 1), build_rows(architecture)
    for key, row_count, expected_count in [(1, 10, 10), (1, 11, 1), (1, 11, 0), (2, 12, 12), (1, 12, 12)]:
        weights, decoder.computed_row_count = generate_weights(architecture, seed=key), 0
        search = build_search(architecture, rows[:row_count], row_count - 1)

        [result] = decoder.run_searches(weights, key, [search])

        assert decoder.computed_row_count == expected_count
        assert_result_is_exact(result, architecture, weights, 1, rows[row_count - 1])


def test_result_does_not_depend_on_the_other_trees_of_its_batch():
    architecture, weights = ARCHITECTURES["neox"], generate_weights(ARCHITECTURES["neox"])
    decoder, invalid_rows = Decoder(architecture, 1), build_rows(architecture, seed=1)
    invalid_rows[1].inputs[:] = np.inf

    [expected] = decoder.run_searches(weights, 1, [build_search(architecture, build_rows(architecture), 7)])
    searches = [build_search(architecture, rows, 7) for rows in (invalid_rows, build_rows(architecture))]

    assert decoder.run_searches(weights, 1, searches) == [None, expected]


@pytest.mark.parametrize("precision", ["float32", "auto"])
def test_adapters_use_the_packed_frozen_matrices(precision):
    architecture, rng = ARCHITECTURES["opt"], np.random.default_rng(0)
    with open_engine("opt", precision=precision, training=TrainingSettings(adapter_rank=5)) as engine:
        trained = {
            name: weight + 0.05 * rng.standard_normal(weight.shape, np.float32)
            for name, weight in engine.weights.items()
        }
        searches = [build_search(architecture, build_rows(architecture), index) for index in (0, 20)]
        results = engine.create_decoder().run_searches(trained, 1, searches)

    weights = generate_weights(architecture) | trained
    for result, (rows, _), index in zip(results, searches, (0, 20), strict=True):
        assert_result_is_exact(result, architecture, weights, engine.settings.cut_layer, rows[index], 5e-3)
