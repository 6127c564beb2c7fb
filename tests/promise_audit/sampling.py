"""Selects the rounds that the checker recomputes."""

from splittune.engine.kernels.products.row_sampling import EXACT_TOKEN_COUNT

# A member with this many tokens samples about half of them for its backward products.
LARGE_ROUND_TOKEN_COUNT = 2 * EXACT_TOKEN_COUNT


def is_recomputed(version: int, token_count: int, sample_interval: int) -> bool:
    """Return whether the round of token_count tokens that produces version is recomputed."""
    return version % sample_interval == 0 or token_count >= LARGE_ROUND_TOKEN_COUNT
