"""Checksums of many fixed-width rows at once. The step history stores them, so they must not change."""

import numpy as np
import numpy.typing as npt


def compute_row_checksums(words: npt.NDArray[np.uint64]) -> npt.NDArray[np.uint64]:
    """Return one checksum per row; that of an all-zero row is 1, so that file holes are invalid."""
    # Odd multipliers and an xorshift are bijections, so a change to any one word changes the sum.
    multipliers = np.arange(1, 2 * words.shape[1], 2, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    mixed = words * multipliers
    mixed ^= mixed >> np.uint64(29)
    checksums: npt.NDArray[np.uint64] = mixed @ multipliers + np.uint64(1)
    return checksums
