import numpy as np
import pytest

from splittune.protocol.activations import SUPPORTED_ENCODINGS, decode_passes, encode_passes, get_row_sizes
from splittune.protocol.messages import Encoding, StepPayload


def round_passes(passes, encoding):
    plus, minus = encode_passes(passes, encoding)
    _, token_count, hidden_size = passes.shape
    assert [len(plus), len(minus)] == [token_count * size for size in get_row_sizes(encoding, hidden_size)]
    payload = StepPayload(note_lengths=b"", labels=b"", plus=plus, minus=minus, encoding=encoding)
    return decode_passes(payload, hidden_size)


def test_float16_holds_both_passes():
    passes = np.random.default_rng(0).standard_normal((2, 3, 10), np.float32)

    assert np.array_equal(round_passes(passes, Encoding.FLOAT16), passes.astype(np.float16))


@pytest.mark.parametrize("hidden_size", [1, 15, 16, 17, 576])
@pytest.mark.parametrize("scale", [1e-2, 1, 1e4])
def test_int14_10_rounds_the_plus_pass_and_the_difference_separately(hidden_size, scale):
    plus, direction = scale * np.random.default_rng(0).standard_normal((2, 20, hidden_size), np.float32)
    passes = np.stack([plus, plus + 0.01 * direction])

    errors = round_passes(passes, Encoding.INT14_10) - passes

    # A scale is at most 9/8 of the ideal one. The constants cover the lowest scale and float32's rounding.
    assert (abs(errors[0]).max(1) <= 9 / 16 * abs(plus).max(1) / 8191 + 2**-25).all()
    limits = 9 / 16 * abs(0.01 * direction).max(1) / 511 + 2**-25 + 1e-6 * scale
    assert (abs(errors[1] - errors[0]).max(1) <= limits).all()


def test_huge_value_affects_only_its_block():
    passes = np.random.default_rng(0).standard_normal((2, 1, 32), np.float32)
    expected = round_passes(passes, Encoding.INT14_10)
    passes[:, 0, 0] = 50_000, -50_000

    decoded = round_passes(passes, Encoding.INT14_10)

    assert decoded[:, 0, 0] == pytest.approx([50_000, -50_000], rel=2e-3)
    assert np.array_equal(decoded[:, :, 16:], expected[:, :, 16:])


@pytest.mark.parametrize("encoding", SUPPORTED_ENCODINGS)
@pytest.mark.parametrize("scale", [0, 1e-42, 1, 1e4])
def test_equal_passes_stay_equal(encoding, scale):
    rows = scale * np.random.default_rng(0).standard_normal((3, 40), np.float32)

    plus, minus = round_passes(np.stack([rows, rows]), encoding)

    assert np.array_equal(plus, minus)
