import numpy as np
import pytest
import torch

from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations
from splittune.model.transformer import TorchOperations, build_positions, run_model
from tests.support.engines import ARCHITECTURES, generate_weights


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize("note_lengths", [[1], [7, 1, 40, 2]])
def test_logits_equal_those_of_pytorch(family, note_lengths):
    architecture, weights = ARCHITECTURES[family], generate_weights(ARCHITECTURES[family])
    token_ids = np.random.default_rng(0).integers(architecture.vocabulary_size, size=sum(note_lengths))
    reference = TorchOperations(architecture, weights, build_positions(note_lengths))
    operations = NumpyOperations(architecture, weights, note_lengths)

    logits = run_back(operations, operations.embed_tokens(token_ids), 0)

    assert logits.dtype == np.float32
    np.testing.assert_allclose(logits, run_model(reference, torch.tensor(token_ids)), atol=2e-5)


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_activation_is_accurate_over_its_whole_range(family):
    architecture = ARCHITECTURES[family]
    width = architecture.mlp_size * (1 + architecture.has_gated_mlp)
    inputs = np.linspace(-1, 1, 50 * width, dtype=np.float32).reshape(50, width) ** 5 * 1e4
    expected = TorchOperations(architecture, {}, torch.arange(50)).apply_activation(
        torch.tensor(inputs).double()
    )

    outputs = NumpyOperations(architecture, {}, [50]).apply_activation(inputs)

    np.testing.assert_allclose(outputs, expected, rtol=1e-5, atol=1e-5)
