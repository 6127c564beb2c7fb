from types import SimpleNamespace

import pytest

from splittune.operations.removal import list_removal_blockers
from splittune.protocol.status import JobState


@pytest.mark.parametrize(
    ("holder_zones", "other_zones", "expected_blockers"),
    [
        ("aaa", "a", []),
        ("aab", "bc", []),
        ("ab", "a", ["the step history has copy_count=2; expected 3"]),
        ("aaa", "b", ["the step history is only in zone='a'"]),
    ],
)
def test_history_needs_three_copies_in_two_zones(holder_zones, other_zones, expected_blockers):
    servers = [
        SimpleNamespace(
            member_id=str(index),
            zone=zone,
            state="serving",
            figures=SimpleNamespace(missing_step_count=0),
        )
        for index, zone in enumerate(holder_zones + other_zones)
    ]
    status = SimpleNamespace(state=JobState.TRAINING, servers=servers, copy_count=3, pinned_checkpoint=None)

    groups = [[server.member_id for server in servers], [*map(str, range(len(holder_zones))), "stopped"]]

    assert list_removal_blockers(status, groups, ["stopped"]) == expected_blockers
