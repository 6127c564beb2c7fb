import numba
import numpy as np
import pytest

from splittune.engine.kernels.codegen.matrices import view_array
from splittune.engine.kernels.layers.uploads import load_uploads
from splittune.protocol.activations import decode_passes, get_row_sizes
from splittune.protocol.messages import Encoding, StepPayload
from tests.promise_audit.front import decode_blocks


@numba.njit  # The code cache would not notice a change of this file.
def run_load(uploads, plus, differences):
    load_uploads(uploads, plus, differences)


@pytest.mark.parametrize("hidden_size", [1, 16, 50])
def test_every_scale_and_arbitrary_codes_decode_as_specified(hidden_size):
    rng, fields, expected = np.random.default_rng(0), [], []
    for row_size, bit_count in zip(get_row_sizes(Encoding.INT14_10, hidden_size), (14, 10), strict=True):
        rows = rng.integers(256, size=(256, row_size), dtype=np.uint8)
        rows[:, :: 1 + 2 * bit_count] = np.arange(256)[:, None]
        fields.append(rows)
        expected.append(decode_blocks(rows.tobytes(), bit_count).reshape(256, -1)[:, :hidden_size])
        expected[-1][255] = np.nan
    addresses = [rows.ctypes.data + np.arange(256) * rows.shape[1] for rows in fields]
    outputs = np.zeros((2, 256, hidden_size), np.float32)
    plus, minus = (rows.tobytes() for rows in fields)
    payload = StepPayload(note_lengths=b"", labels=b"", plus=plus, minus=minus, encoding=Encoding.INT14_10)

    run_load(np.column_stack([*addresses, np.zeros(256, np.int64)]), *map(view_array, outputs))

    np.testing.assert_array_equal(outputs, expected)
    np.testing.assert_array_equal(decode_passes(payload, hidden_size), outputs.cumsum(axis=0))
