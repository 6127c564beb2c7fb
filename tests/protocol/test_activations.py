import numpy as np
import pytest

from splittune.protocol.activations import decode_passes, encode_passes, get_row_size
from splittune.protocol.messages import Encoding, StepPayload


def encode_payload(passes, encoding):
    plus, minus = encode_passes(passes, encoding)
    return StepPayload(note_lengths=b"", labels=b"", plus=plus, minus=minus, encoding=encoding)


@pytest.mark.parametrize("hidden_size", [4, 64, 100, 512])
def test_int8_rounds_the_difference_relative_to_its_own_size(hidden_size):
    plus, direction = np.random.default_rng(0).standard_normal((2, 5, hidden_size), np.float32)
    plus[0] = direction[0] = 0
    passes = np.stack([plus, plus + 1e-3 * direction])

    payload = encode_payload(passes, Encoding.INT8)
    decoded = decode_passes(payload, hidden_size)

    assert len(payload.plus) == len(payload.minus) == 5 * get_row_size(Encoding.INT8, hidden_size)
    assert np.abs(decoded[0] - plus).max() <= np.abs(plus).max() / 253
    difference_errors = (decoded[1] - decoded[0]) - 1e-3 * direction
    assert np.abs(difference_errors).max() <= 1e-3 * np.abs(direction).max() / 240


def test_float16_holds_both_passes():
    passes = np.random.default_rng(0).standard_normal((2, 3, 10), np.float32)
    decoded = decode_passes(encode_payload(passes, Encoding.FLOAT16), 10)
    assert np.array_equal(decoded, passes.astype(np.float16))
