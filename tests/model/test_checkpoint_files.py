import hashlib

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from splittune.common.errors import InvalidInputError
from splittune.model.checkpoint_files import digest_checkpoint, map_checkpoint, write_checkpoint
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion

VERSION = PoolVersion(job_id="job", version=3, step_count=5, token_count=70, budget_changes=[])
SHAPES = {"head.weight": (3, 5), "blocks.2.mlp_norm.weight": (5,)}
RNG = np.random.default_rng(0)
WEIGHTS = {
    kind: {name: RNG.random(shape, np.float32) for name, shape in SHAPES.items()} for kind in WeightKind
}


@pytest.fixture
def path(tmp_path):
    write_checkpoint(tmp_path / "checkpoint", VERSION, SHAPES, WEIGHTS)
    return tmp_path / "checkpoint"


def test_safetensors_reads_the_average_and_the_live_weights(path):
    live_weights = {f"live.{name}": array for name, array in WEIGHTS[WeightKind.LIVE].items()}
    np.testing.assert_equal(safetensors.numpy.load_file(path), WEIGHTS[WeightKind.AVERAGE] | live_weights)


@pytest.mark.parametrize("kinds", [[WeightKind.AVERAGE], [WeightKind.LIVE], list(WeightKind)[::-1]])
@pytest.mark.parametrize("chunk_size", [1, 7, 10_000])
def test_file_maps_and_streams_as_the_kinds_that_were_written(path, kinds, chunk_size):
    weights = {kind: WEIGHTS[kind] for kind in kinds}
    write_checkpoint(path, VERSION, SHAPES, weights)
    content = path.read_bytes()
    chunks = (content[start : start + chunk_size] for start in range(0, len(content), chunk_size))

    np.testing.assert_equal(map_checkpoint(path).weights, weights)
    values = {kind: b"".join(weights[kind][name].tobytes() for name in sorted(SHAPES)) for kind in kinds}
    digests = {kind: hashlib.sha256(values[kind]).hexdigest() for kind in kinds}
    assert digest_checkpoint(chunks) == (VERSION, digests)


def test_format_1_has_only_the_average(path):
    metadata = {"format_version": "1", "pool_version": msgspec.json.encode(VERSION).decode()}
    safetensors.numpy.save_file(WEIGHTS[WeightKind.AVERAGE], path, metadata)

    checkpoint = map_checkpoint(path)

    assert checkpoint.pool_version == VERSION
    np.testing.assert_equal(checkpoint.get_weights(WeightKind.AVERAGE), WEIGHTS[WeightKind.AVERAGE])
    with pytest.raises(InvalidInputError, match="has no live weights"):
        checkpoint.get_weights(WeightKind.LIVE)


@pytest.mark.parametrize("size_bytes", [0, 5, 40, -1])
def test_truncated_file_is_refused(path, size_bytes):
    path.write_bytes(content := path.read_bytes()[:size_bytes])

    with pytest.raises(InvalidInputError, match="damaged"):
        map_checkpoint(path)
    with pytest.raises(InvalidInputError, match="truncated"):
        digest_checkpoint(iter([content]))
