"""Changes to the job's files after an engine or a server has loaded them."""

from contextlib import closing

import numpy as np
import pytest
import torch

from splittune.common.errors import InvalidInputError
from splittune.engine.base_weights import compact_values
from splittune.engine.codecs import build_update
from splittune.engine.engine import Engine
from splittune.engine.trainer import load_engine
from splittune.job.training_settings import TensorEncoding
from splittune.model.weight_arrays import FrontLoader
from tests.support.engines import ARCHITECTURES, build_settings, encode_values, generate_weights
from tests.support.jobs import copy_tiny_job


def decay_from_zero_to_base(engine):
    for index, tile in enumerate(engine.tiles):
        zeros = np.zeros(tile.shape, np.float32)
        engine.import_tile(index, zeros.tobytes())
        engine.apply_updates({index: build_update(encode_values(zeros, TensorEncoding.FLOAT32), 1.0, 1.0)})


def damage_file(path, is_truncated):
    """Change the file in place, as a disk fault or `cp` does."""
    content = path.read_bytes()
    path.write_bytes(content[:20] if is_truncated else content[:-2] + bytes([content[-2] ^ 1, content[-1]]))


@pytest.mark.parametrize("is_truncated", [False, True])
def test_weight_decay_does_not_read_the_file_again(tmp_path, is_truncated):
    job = copy_tiny_job(tmp_path)
    with closing(load_engine(job, 1)) as engine:
        expected = engine.copy_weights()
        damage_file(job.back_weights_path, is_truncated)

        decay_from_zero_to_base(engine)

        np.testing.assert_equal(engine.weights, expected)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32])
def test_base_is_exact_and_takes_the_memory_of_its_original_type(dtype):
    weights = generate_weights(ARCHITECTURES["opt"])
    weights["head.weight"][0, :3] = torch.tensor([6e-8, -3e-5, 0])  # Subnormal in float16.
    weights = {name: weight.to(dtype).float() for name, weight in weights.items()}
    with closing(Engine(build_settings("opt"), weights)) as engine:
        decay_from_zero_to_base(engine)

        np.testing.assert_equal(engine.weights, {name: weights[name].numpy() for name in engine.weights})
    assert compact_values(weights["head.weight"].numpy()).array.itemsize == dtype.itemsize


@pytest.mark.parametrize("size_bytes", [0, 20, -1])
def test_short_back_is_named_at_the_start(tmp_path, size_bytes):
    job = copy_tiny_job(tmp_path)
    job.back_weights_path.write_bytes(job.back_weights_path.read_bytes()[:size_bytes])

    with pytest.raises(InvalidInputError, match=r"back\.safetensors is damaged"):
        load_engine(job, 1)


@pytest.mark.parametrize("name", ["front.safetensors", "embedding.npy"])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_late_read_of_a_damaged_front_is_an_error(tmp_path, name, is_truncated):
    job = copy_tiny_job(tmp_path)
    front = FrontLoader(job)
    damage_file(job.bundle_directory / name, is_truncated)

    with pytest.raises(InvalidInputError, match=f"is damaged.*{name}"):
        front.load_arrays()
