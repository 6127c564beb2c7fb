"""The direction of a step: a stream of signs that depends only on the step's seed."""

import hashlib
import struct

import numpy as np
import numpy.typing as npt

Float32Array = npt.NDArray[np.float32]

_STREAM_PREFIX = b"splittune direction 1"


def generate_signs(seed: int, sign_count: int) -> Float32Array:
    """Return the first sign_count bits of the seed's SHAKE-128 stream as +1 (bit 0) or -1 (bit 1).

    Each byte is read from its least significant bit.
    """
    stream = hashlib.shake_128(_STREAM_PREFIX + struct.pack("<Q", seed)).digest((sign_count + 7) // 8)
    bits = np.unpackbits(np.frombuffer(stream, np.uint8), count=sign_count, bitorder="little")
    return (1 - 2 * bits.view(np.int8)).astype(np.float32)
