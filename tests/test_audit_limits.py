"""The audit accepts the product's compressed momentum, and rejects another momentum."""

import numpy as np
import pytest
import torch

from splittune.engine.kernels.codegen.elements import ElementType
from tests.promise_audit import recomputation
from tests.promise_audit.encodings import measure_compression_errors
from tests.support.engines import encode_values


@pytest.mark.parametrize(("residual_scale", "degrees_of_freedom"), [(1e-4, 3), (1.0, 100)])
def test_momentum_limits_hold_at_any_share_of_the_low_rank_part(residual_scale, degrees_of_freedom):
    rng = np.random.default_rng(0)
    low_rank = np.outer(*rng.choice([-1.0, 1.0], (2, 256)))
    momentum = (low_rank + residual_scale * rng.standard_t(degrees_of_freedom, (256, 256))).astype(np.float32)
    buffer = bytes(encode_values(momentum, ElementType.LOW_RANK_LEVELS_6))

    def measure_errors(expected):
        fraction = recomputation.MIN_STATE_DISTANCE_FRACTION
        return measure_compression_errors(buffer, torch.from_numpy(expected), fraction)

    errors = measure_errors(momentum)
    assert errors["values"] <= recomputation.COMPRESSED_STATE_TOLERANCE
    assert errors["scales"] <= recomputation.ENCODING_TOLERANCES["optimizer state"]
    assert measure_errors(0.5 * momentum)["values"] > recomputation.COMPRESSED_STATE_TOLERANCE
