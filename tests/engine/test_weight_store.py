from contextlib import closing

import numpy as np
import pytest
import xxhash

from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import build_state_update, build_update
from splittune.engine.engine import Engine
from splittune.engine.tile_state import split_exported_tile
from splittune.job.training_settings import TensorEncoding
from tests.support.engines import ARCHITECTURES, build_settings, encode_values, generate_weights


def open_engine():
    return closing(Engine(build_settings(), generate_weights(ARCHITECTURES["neox"])))


@pytest.fixture
def engine():
    with open_engine() as instance:
        yield instance


def read_tile(engine, index):
    """Return the tile's weights, followed by its average if it has one."""
    return split_exported_tile(engine.export_tile(index), engine.tiles[index])[0]


def add_random_values(engine, index, average_weight, seed=0, decay_fraction=0.0):
    values = np.random.default_rng(seed).normal(size=engine.tiles[index].shape).astype(np.float32)
    update = build_update(encode_values(values, TensorEncoding.FLOAT32), average_weight, decay_fraction)
    engine.apply_updates({index: update})
    return values


@pytest.mark.parametrize("index", [0, -1], ids=["head", "vectors"])
def test_average_has_the_bits_of_three_float32_operations(engine, index):
    index %= len(engine.tiles)
    [weights] = [average] = read_tile(engine, index)
    for seed, average_weight in enumerate([0.5, 0.3, 0.0, 1e-3]):
        weights = weights + add_random_values(engine, index, average_weight, seed)
        average = average + (weights - average) * np.float32(average_weight)
        engine.apply_updates({index: b""})
        assert read_tile(engine, index).tobytes() == weights.tobytes() + average.tobytes()


@pytest.mark.parametrize("index", [0, -1], ids=["head", "vectors"])
def test_decay_has_the_bits_of_three_float32_operations_toward_the_base(engine, index):
    index %= len(engine.tiles)
    [base] = read_tile(engine, index)
    weights = base + 1
    engine.import_tile(index, weights.tobytes())  # As a restart does.
    for seed, decay_fraction in enumerate([0.3, 0.0, 1e-3]):
        weights = weights + (base - weights) * np.float32(decay_fraction)
        weights = weights + add_random_values(engine, index, 1, seed, decay_fraction)
        assert read_tile(engine, index).tobytes() == weights.tobytes()


def test_copy_selects_the_weights_or_their_average(engine):
    add_random_values(engine, 0, 0.25)
    tile, copies = engine.tiles[0], [engine.copy_weights(is_averaged=flag) for flag in (False, True)]
    for copy, expected in zip(copies, read_tile(engine, 0), strict=True):
        assert np.array_equal(copy.pop(tile.matrix_name)[tile.rows, tile.columns], expected)
        assert all(np.array_equal(copy[name], engine.weights[name]) for name in copy)


def test_digest_and_export_cover_the_average(engine):
    with open_engine() as other:
        add_random_values(engine, 0, 0.25)
        add_random_values(other, 0, 0.5)
        assert np.array_equal(read_tile(engine, 0)[0], read_tile(other, 0)[0])
        assert engine.compute_digest() != other.compute_digest()
        other.import_tile(0, engine.export_tile(0))
        assert engine.compute_digest() == other.compute_digest()


def test_update_or_tile_without_an_average_resets_it(engine):
    base_digest, base_tile = engine.compute_digest(), engine.export_tile(0)
    add_random_values(engine, 0, 0.25)
    add_random_values(engine, 0, 1)
    assert len(read_tile(engine, 0)) == 1
    add_random_values(engine, 0, 0.25)
    engine.import_tile(0, base_tile)
    assert (engine.compute_digest(), engine.export_tile(0)) == (base_digest, base_tile)


def test_digest_without_an_average_is_that_of_stored_manifests(engine):
    """Manifests and backups store the digest, so its definition is a format."""
    column_hashes = []
    for index, tile in enumerate(engine.tiles):
        hashes = np.zeros(tile.shape[1], np.uint32)
        for row in read_tile(engine, index)[0].view(np.uint32):
            total = hashes + row * np.uint32(0x85EBCA77)
            hashes = (total << 13 | total >> 19) * np.uint32(0x9E3779B1)
        column_hashes.append(hashes)
    assert engine.compute_digest() == xxhash.xxh3_128_digest(np.concatenate(column_hashes).tobytes())


@pytest.mark.parametrize("value", [-0.5, 1.5, float("nan")])
@pytest.mark.parametrize("name", ["average_weight", "decay_fraction"])
def test_invalid_fraction_changes_nothing(engine, name, value):
    digest = engine.compute_digest()
    with pytest.raises(InvalidInputError, match=f"{name}={value}"):
        add_random_values(engine, 0, **{"average_weight": 0.5, name: value})
    assert engine.compute_digest() == digest


def test_optimizer_state_is_the_last_non_empty_update_of_a_committed_or_staged_version(engine):
    matrix = encode_values(np.ones(engine.tiles[0].shape, np.float32), TensorEncoding.FLOAT32)
    first, second = (build_update(matrix, 0.5, state=state) for state in (b"1111", b"2222"))
    store = engine.store
    for version, update in enumerate([first, b"", second], 1):
        for index in range(len(engine.tiles)):
            store.stage_update(version, index, b"" if index else update)

    for committed_version in range(3):
        updates = [store.get_last_update(version, 0) for version in range(committed_version, 4)]
        assert updates == [b"", first, first, second][committed_version:]
        store.commit_version(committed_version + 1)
    assert store.get_last_update(3, 0) == second


def test_export_and_digest_include_the_optimizer_state(engine):
    add_random_values(engine, 0, 0.25)
    digest, weights = engine.compute_digest(), read_tile(engine, 0)

    engine.apply_updates({0: build_state_update(b"1111")})

    assert engine.compute_digest() != digest
    assert np.array_equal(read_tile(engine, 0), weights)
    with open_engine() as other:
        other.import_tile(0, engine.export_tile(0))
        assert other.store.get_last_update(0, 0) == build_state_update(b"1111")
        assert other.compute_digest() == engine.compute_digest()
