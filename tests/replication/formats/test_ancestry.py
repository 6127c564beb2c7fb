from splittune.replication.formats.ancestry import MAX_RECENT_BRANCH_COUNT, Ancestry


def extend_ancestry(ancestry, branch_number, round_count=3, *, is_operator_approved=False):
    branches = ancestry.start_branch(branch_number.to_bytes(8), is_operator_approved=is_operator_approved)
    return Ancestry(branches, ancestry.version + round_count)


def test_higher_version_does_not_make_a_descendant():
    released = Ancestry(b"", 5)
    origin = extend_ancestry(released, 1)
    short, long = extend_ancestry(origin, 2), extend_ancestry(origin, 3, 100)

    assert all(long.contains_commit(other.get_last_commit()) for other in (released, origin, long))
    for other in (short, origin._replace(version=origin.version + 1), Ancestry(b"", 6)):
        assert not long.contains_commit(other.get_last_commit())
    assert not long.has_abandoned(short)


def test_size_is_bounded_and_an_operators_choice_is_never_forgotten():
    origin = extend_ancestry(Ancestry(b"", 0), 1)
    abandoned, chosen = extend_ancestry(origin, 2), extend_ancestry(origin, 3, is_operator_approved=True)
    ancestries = [chosen]
    for number in range(4, 2 * MAX_RECENT_BRANCH_COUNT):
        ancestries.append(extend_ancestry(ancestries[-1], number))
    latest = ancestries[-1]

    assert len(latest.branches) == len(ancestries[-100].branches)
    assert latest.has_abandoned(abandoned)
    assert all(
        latest.contains_commit(a.get_last_commit()) and not latest.has_abandoned(a) for a in ancestries
    )
