import numpy as np
import pytest
import torch

from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.model.families import convert_to_canonical, read_architecture
from splittune.model.transformer import run_model
from tests.support.models import FAMILY_OPTIONS, build_model


@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("model_type", FAMILY_OPTIONS)
def test_logits_equal_those_of_each_note_alone(model_type, is_sorted):
    model, rng = build_model(model_type), np.random.default_rng(0)
    architecture = read_architecture(model.config)
    weights = convert_to_canonical(model.config, model.state_dict())
    # With 2 tokens, many notes are equal or are prefixes of others.
    notes = [rng.integers(2, size=length) for length in [100, *rng.integers(1, 10, size=150)]]
    if is_sorted:
        notes.sort(key=np.ndarray.tolist)

    operations = PrefixOperations(architecture, weights, notes, torch.float32)
    logits = run_model(operations, operations.token_ids)

    expected = torch.cat([model(torch.from_numpy(note)[None]).logits[0] for note in notes])
    torch.testing.assert_close(logits[operations.row_indexes], expected, rtol=0, atol=1e-4)
    if is_sorted:
        assert len(logits) < 0.6 * len(expected)
