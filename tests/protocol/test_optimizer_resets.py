import msgspec
import pytest

from splittune.engine.interface import RoundProgress
from splittune.engine.schedule import compute_tile_progress
from splittune.protocol.optimizer_resets import RECENT_RESET_COUNT, OptimizerReset, count_resets
from splittune.replication.state.ledger import Ledger, LedgerUpdate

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


def test_ledger_keeps_the_recent_resets_and_each_tiles_last_one():
    ledger = Ledger("job", token_budget=1)
    tiles_by_version = [[0, 1], [1, 2], [2, 3], *([3, 4 + version % 2] for version in range(1000))]

    for tiles in tiles_by_version:
        ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [], tiles)))

    versions = [reset.version for reset in ledger.optimizer_resets]
    assert versions == [0, 1, 2, *range(ledger.version - RECENT_RESET_COUNT, ledger.version)]
    assert count_resets(ledger.optimizer_resets) == len(tiles_by_version)
