"""Updates that replace the weights, on each path by which a member applies an update."""

import contextlib

import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import build_replacement, view_update
from splittune.engine.interface import TileDelta
from splittune.engine.replacements import iterate_replacements
from splittune.engine.scheduler import RoundControl
from splittune.engine.tile_state import join_exported_tile
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.messages import WeightKind
from tests.support.engines import PROGRESS, generate_payloads, open_engine


def commit_staged(engine, updates):
    for index, update in enumerate(updates):
        engine.store.stage_update(1, index, update)
    engine.store.commit_version(1)


def commit_while_held(engine, updates):
    with contextlib.closing(engine.store.hold_version()) as held:
        tiles = [bytes(held.export_tile(index)) for index in range(len(updates))]
        commit_staged(engine, updates)
        digest = engine.compute_digest()
        assert [bytes(held.export_tile(index)) for index in range(len(updates))] == tiles
    engine.store.apply_deferred()
    assert engine.compute_digest() == digest


def replay_log(engine, updates):
    last_updates = [engine.store.get_last_update(0, index) for index in range(len(updates))]
    deltas = [TileDelta(None, [*pair, b""]) for pair in zip(last_updates, updates, strict=True)]
    engine.store.advance_tiles(dict(enumerate(deltas)))


@pytest.mark.parametrize("apply_updates", [commit_staged, commit_while_held, replay_log])
@pytest.mark.parametrize(
    ("training", "round_count"),
    [(TrainingSettings(), 0), (TrainingSettings(), 2), (TrainingSettings(adapter_rank=4), 2)],
    ids=["base", "trained", "adapters"],
)
def test_replaced_tiles_are_the_checkpoint_without_optimizer_state(apply_updates, training, round_count):
    with open_engine(training=training) as engine, open_engine(training=training) as expected:
        payloads = generate_payloads(engine.settings.architecture, 3)
        for _ in range(round_count):
            engine.train_round(payloads, PROGRESS)
        for index in range(len(engine.tiles)):
            expected.import_tile(index, join_exported_tile(engine.store.read_tile(0, index), b""))
        with contextlib.closing(engine.store.hold_version()) as held:
            weights, average = held.copy_weights(WeightKind.LIVE), held.copy_weights(WeightKind.AVERAGE)
            updates = list(iterate_replacements(engine.tiles, held.shapes, weights, average))
        engine.train_round(payloads[:1], PROGRESS)

        apply_updates(engine, updates)

        assert engine.compute_digest() == expected.compute_digest()
        assert all(engine.export_tile(i) == expected.export_tile(i) for i in range(len(engine.tiles)))
        assert engine.train_round(payloads, PROGRESS) == expected.train_round(payloads, PROGRESS)
        assert engine.compute_digest() == expected.compute_digest()


def test_round_reads_a_staged_replacement():
    with open_engine() as engine:
        payloads, weights = generate_payloads(engine.settings.architecture, 3), engine.copy_weights()
        expected_scores = engine.train_round(payloads, PROGRESS)
        shapes = {name: tensor.shape for name, tensor in weights.items()}
        for index, update in enumerate(iterate_replacements(engine.tiles, shapes, weights, weights)):
            engine.store.stage_update(1, index, update)

        assert engine.compute_steps(payloads, lambda *_: None, RoundControl(1)) == expected_scores
        assert engine.compute_steps(payloads, lambda *_: None, RoundControl(0)) != expected_scores


@pytest.mark.parametrize("size_bytes", [4, 30, 40, 59])
def test_truncated_replacement_is_refused(size_bytes):
    update = build_replacement(np.zeros((2, 3), np.float32), np.ones((2, 3), np.float32))

    assert len(update) == 60
    with pytest.raises(InvalidInputError):
        view_update(update[:size_bytes], (2, 3))
