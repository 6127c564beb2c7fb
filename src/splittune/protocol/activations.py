"""The encodings of a step's two passes, which docs/protocol.md specifies. All values are little-endian.

float16: a row holds hidden_size values.

int14_10: `plus` holds the plus pass in 14-bit codes, and `minus` holds minus - plus in 10-bit codes. A row is
a sequence of blocks. A block has the index of its scale in one byte, and then a bit stream of BLOCK_LENGTH
two's complement codes. A value is its code times the scale (journal/1500).

An argument's encoding must be in SUPPORTED_ENCODINGS.
"""

import math
from collections.abc import Collection

import numpy as np
import numpy.typing as npt

from splittune.protocol.messages import Encoding, StepPayload

DEFAULT_ENCODING = Encoding.INT14_10
SUPPORTED_ENCODINGS = (DEFAULT_ENCODING, Encoding.FLOAT16)  # In the order of a device's preference.

BLOCK_LENGTH = 16
PLUS_BIT_COUNT, DIFFERENCE_BIT_COUNT = 14, 10
# By index: floats with 5 exponent bits and 3 fraction bits, from 2**-24. The last marks an invalid block.
SCALES = np.array(
    [math.ldexp(8 + index % 8, index // 8 - 27) for index in range(255)] + [math.nan], np.float32
)
_GROUP_LENGTH = 4  # This many codes fill whole bytes and fit a uint64.

Float32Array = npt.NDArray[np.float32]


def select_encoding(granted_names: Collection[str]) -> Encoding:
    """Return the preferred encoding among those that a grant lists. Every pool accepts float16."""
    return next((encoding for encoding in SUPPORTED_ENCODINGS if encoding in granted_names), Encoding.FLOAT16)


def get_block_size(bit_count: int) -> int:
    """Return the size in bytes of a block of bit_count-bit codes."""
    return 1 + BLOCK_LENGTH * bit_count // 8


def get_row_sizes(encoding: Encoding, hidden_size: int) -> tuple[int, int]:
    """Return the size in bytes of one token in `plus` and in `minus`."""
    if encoding is Encoding.FLOAT16:
        return 2 * hidden_size, 2 * hidden_size
    block_count = math.ceil(hidden_size / BLOCK_LENGTH)
    return block_count * get_block_size(PLUS_BIT_COUNT), block_count * get_block_size(DIFFERENCE_BIT_COUNT)


def encode_passes(passes: Float32Array, encoding: Encoding) -> tuple[bytes, bytes]:
    """Return the fields `plus` and `minus` for passes [2, token_count, hidden_size].

    A row depends only on its token's values. A value out of range gives a field that the pool rejects, with a
    message that names the cause.
    """
    with np.errstate(over="ignore", invalid="ignore"):
        if encoding is Encoding.FLOAT16:
            plus, minus = passes.astype("<f2")
            return plus.tobytes(), minus.tobytes()
        if padding_count := -passes.shape[2] % BLOCK_LENGTH:
            passes = np.pad(passes, ((0, 0), (0, 0), (0, padding_count)))
        plus, minus = passes.reshape(2, -1, BLOCK_LENGTH)
        return _encode_blocks(plus, PLUS_BIT_COUNT), _encode_blocks(minus - plus, DIFFERENCE_BIT_COUNT)


def decode_passes(payload: StepPayload, hidden_size: int) -> Float32Array:
    """Return the plus and minus inputs of the back, [2, token_count, hidden_size]."""
    if payload.encoding is Encoding.FLOAT16:
        values = np.frombuffer(payload.plus + payload.minus, "<f2")
        return values.reshape(2, -1, hidden_size).astype(np.float32)
    plus = _decode_blocks(payload.plus, PLUS_BIT_COUNT)
    passes = np.stack([plus, plus + _decode_blocks(payload.minus, DIFFERENCE_BIT_COUNT)])
    return passes.reshape(2, -1, hidden_size + -hidden_size % BLOCK_LENGTH)[:, :, :hidden_size]


def compute_magnitude_bound(payload: StepPayload) -> float:
    """Return an upper bound of an int14_10 payload's magnitudes, or NaN. It reads only the scales."""
    return sum(
        SCALES.item(np.frombuffer(field, np.uint8)[:: get_block_size(bit_count)].max())
        * 2.0 ** (bit_count - 1)
        for field, bit_count in ((payload.plus, PLUS_BIT_COUNT), (payload.minus, DIFFERENCE_BIT_COUNT))
    )


def _encode_blocks(values: Float32Array, bit_count: int) -> bytes:
    """values is [block_count, BLOCK_LENGTH]."""
    columns = np.ascontiguousarray(values.T)  # NumPy is slow along a short last axis.
    max_magnitudes = SCALES[:-1] * (2 ** (bit_count - 1) - 1)
    scale_indexes = max_magnitudes.searchsorted(np.abs(columns).max(axis=0))  # NaN sorts last.
    codes = np.rint(columns / SCALES[scale_indexes]).astype(np.int32) & (2**bit_count - 1)
    groups = np.zeros((BLOCK_LENGTH // _GROUP_LENGTH, len(values)), "<i8")
    for index in range(_GROUP_LENGTH):
        groups |= np.left_shift(codes[index::_GROUP_LENGTH], index * bit_count, dtype=np.int64)
    blocks = np.empty((len(values), get_block_size(bit_count)), np.uint8)
    blocks[:, 0] = scale_indexes
    group_type = f"V{_GROUP_LENGTH * bit_count // 8}"
    blocks[:, 1:].view(group_type)[:] = groups.view("V8").T.astype(group_type)  # Drops the unused high bytes.
    return blocks.tobytes()


def _decode_blocks(field: bytes, bit_count: int) -> Float32Array:
    """Return [block_count, BLOCK_LENGTH]."""
    blocks = np.frombuffer(field, np.uint8).reshape(-1, get_block_size(bit_count))
    groups = blocks[:, 1:].view(f"V{_GROUP_LENGTH * bit_count // 8}").astype("V8").view("<i8")
    shifts = 64 - bit_count * np.arange(1, _GROUP_LENGTH + 1)
    codes = (groups[:, :, None] << shifts) >> (64 - bit_count)
    return np.asarray(codes.reshape(-1, BLOCK_LENGTH).astype(np.float32) * SCALES[blocks[:, :1]])
