"""Selects the rounds that the checker recomputes."""

LARGE_ROUND_TOKEN_COUNT = 4096


def is_recomputed(version: int, token_count: int, sample_interval: int) -> bool:
    """Return whether the round of token_count tokens that produces version is recomputed."""
    return version % sample_interval == 0 or token_count >= LARGE_ROUND_TOKEN_COUNT
