from types import SimpleNamespace

import pytest

from splittune.replication.membership.checkpoint_copies import CheckpointCopies

MEMBER_IDS = [f"{zone}{index}" for zone in "ab" for index in range(4)]


def list_priorities(version, holder_ids, leaving_ids=()):
    heartbeats = [
        SimpleNamespace(
            info=SimpleNamespace(member_id=member_id, zone=member_id[0]),
            is_eligible=True,
            is_leaving=member_id in leaving_ids,
            checkpoint_versions={version} if member_id in holder_ids else set(),
        )
        for member_id in MEMBER_IDS
    ]
    priorities = {key: CheckpointCopies(heartbeats, key).get_copy_priority(version) for key in MEMBER_IDS}
    return {key: priority for key, priority in priorities.items() if priority is not None}


@pytest.mark.parametrize(
    ("holder_ids", "leaving_ids", "expected_zones"),
    [
        (["a0", "a1", "b0"], [], ""),
        ([], [], ""),
        (["a0", "a1"], [], "b"),
        (["a0", "a1", "a2"], [], "b"),
        (["a0", "a1", "b0"], ["b0"], "b"),
        (["a0", "a1"], ["a0", "a1", "a2"], "abb"),
    ],
)
def test_only_the_missing_copies_are_made_at_once(holder_ids, leaving_ids, expected_zones):
    priorities = list_priorities(1, holder_ids, leaving_ids)

    assert "".join(key[0] for key, priority in priorities.items() if priority == 0) == expected_zones
    substitutes = sorted(filter(None, priorities.values()))
    assert substitutes == list(range(1, len(substitutes) + 1)) and bool(substitutes) == bool(expected_zones)


def test_copies_of_different_checkpoints_go_to_different_servers():
    priorities = [list_priorities(version, ["a0", "b0"]) for version in range(50)]

    assert len({min(entry, key=entry.get) for entry in priorities}) == 6
