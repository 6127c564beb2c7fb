from contextlib import closing

import numpy as np
import pytest

from splittune.common.checked_file import DamagedFileError
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.job.adapter_whitening import get_whitening_shapes
from splittune.job.checksums import verify_job_files
from splittune.model.preparation.adapter_weights import compute_directions
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.tensor_files import TensorReader
from splittune.model.weight_arrays import open_base_arrays
from tests.support.engines import PROGRESS, generate_payloads
from tests.support.models import build_model, save_model


@pytest.mark.parametrize("column_count", [12, 200])
@pytest.mark.parametrize(
    ("sizes", "expected_sizes"),
    [
        ([1000, 30, 4, 2, 1], [2, 2, 2, 2, 1]),
        ([1000, 30, 0, 0, 0], [30, 30, 0, 0, 0]),
        ([0, 0, 0, 0, 0], [0, 0, 0, 0, 0]),
    ],
)
def test_dominant_directions_shrink_to_the_size_of_the_next_one(column_count, sizes, expected_sizes):
    rng = np.random.default_rng(0)
    left, right = (np.linalg.qr(rng.normal(size=(count, len(sizes)))).Q for count in (50, column_count))
    inputs = (left * sizes @ right.T).astype(np.float32)

    directions = compute_directions(inputs, 3)

    whitened = inputs - inputs @ directions.T @ directions
    assert np.linalg.svd(whitened, compute_uv=False)[:5] == pytest.approx(expected_sizes, abs=0.01)


def test_tile_with_fewer_columns_than_directions_gets_zero_rows():
    directions = compute_directions(np.random.default_rng(0).normal(size=(50, 2)).astype(np.float32), 4)
    assert directions.any(axis=1).tolist() == [True, False, False, False]


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    directory = tmp_path_factory.mktemp("adapters")
    source = save_model(build_model(), directory / "source")
    overrides = {"training": {"adapter_rank": 8, "update_encoding": "float32"}}
    return prepare_job(PrepareOptions(model=source, overrides=overrides), directory / "job")


def test_engine_starts_from_the_stored_factors_and_whitens_their_updates(job):
    settings, tensors = job.load_settings(), TensorReader(job.adapter_weights_path)
    name, payloads = "blocks.2.mlp_output.down", generate_payloads(settings.architecture, 8)
    dominant_direction = tensors[f"{name}.whitening"][0]
    remaining_fraction = 1 - dominant_direction @ dominant_direction
    with closing(Engine(EngineSettings.from_job(settings, 1), open_base_arrays(job))) as engine:
        assert np.array_equal(engine.weights[name], tensors[name])
        for _ in range(2):  # The first round's up factors are 0, so its down factors have no gradient.
            engine.train_round(payloads, PROGRESS)
        update = engine.weights[name] - tensors[name]

    assert remaining_fraction < 0.5
    for matrix in (tensors[name], update):
        component = np.linalg.norm(matrix @ dominant_direction) / np.linalg.norm(dominant_direction)
        assert 0 < component < 2 * remaining_fraction * np.linalg.norm(matrix, 2)
    shapes = {key: tensors[key].shape for key in tensors if key.endswith(".whitening")}
    assert shapes == get_whitening_shapes(settings.get_trained_shapes())


def test_job_without_its_adapter_weights_is_refused(job, tmp_path):
    verify_job_files(job)
    moved_path = job.adapter_weights_path.rename(tmp_path / "moved")
    try:
        with pytest.raises(DamagedFileError, match=r"adapters\.safetensors is missing"):
            verify_job_files(job)
    finally:
        moved_path.rename(job.adapter_weights_path)
