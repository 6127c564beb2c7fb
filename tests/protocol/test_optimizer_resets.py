import pytest

from splittune.engine.interface import RoundProgress
from splittune.engine.schedule import compute_tile_progress
from splittune.protocol.optimizer_resets import OptimizerReset

RESETS = [
    OptimizerReset(version=12, update_count=10, tile_indexes=[0, 1]),
    OptimizerReset(version=25, update_count=20, tile_indexes=[1]),
]


@pytest.mark.parametrize(
    ("update_count", "expected_counts"), [(9, [9, 9, 9]), (10, [0, 0, 10]), (23, [13, 3, 23])]
)
def test_update_count_starts_at_each_tiles_last_reset(update_count, expected_counts):
    progress = RoundProgress(
        round_token_count=1, trained_token_count=0, token_budget=1, update_count=update_count
    )

    counts = [compute_tile_progress(progress, RESETS, index).update_count for index in range(3)]

    assert counts == expected_counts
