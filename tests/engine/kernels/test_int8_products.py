"""The int8 weight gradient on operands whose codes are all at their limit."""

import numpy as np
import pytest

from splittune.engine.kernels.clipping import SEGMENT_LENGTH
from splittune.engine.kernels.compilation import compile_entry_point
from splittune.engine.kernels.elements import ElementType
from splittune.engine.kernels.int8_products import accumulate_gradient
from splittune.engine.kernels.layouts import PANEL_WIDTH, get_packed_size
from splittune.engine.kernels.matrices import ABSENT_MATRIX, Arena, view_array
from splittune.engine.kernels.quantization import pack_columns

_pack_columns, _accumulate_gradient = map(compile_entry_point, (pack_columns, accumulate_gradient))


# The second count exceeds the longest microbatch, which ends with a note of 65,535 tokens.
@pytest.mark.parametrize("token_count", [8, 2**16 + 8 * SEGMENT_LENGTH])
@pytest.mark.parametrize("magnitude", [0, 1e-12, 1, 1e12])
def test_extreme_codes_neither_saturate_nor_overflow(token_count, magnitude):
    signs = np.outer(np.repeat([1, -1], token_count // 2), np.resize([1, -1], PANEL_WIDTH))
    values, arenas = (magnitude * signs).astype(np.float32), [Arena(), Arena()]
    size_bytes = get_packed_size(token_count, PANEL_WIDTH, ElementType.INT8)
    addresses = [arena.reserve_bytes(size_bytes) for arena in arenas]
    for address, is_left in zip(addresses, (True, False), strict=True):
        _pack_columns(view_array(values), address, is_left, ABSENT_MATRIX)
    total = np.full((PANEL_WIDTH, PANEL_WIDTH), np.nan, np.float32)

    _accumulate_gradient(np.array([[*addresses, token_count]]), view_array(total), False)

    np.testing.assert_allclose(total, values.T.astype(np.float64) @ values, rtol=2e-3)
