import msgspec

from splittune.replication.state.ledger import Ledger
from splittune.replication.state.outliers import MAX_SUSPECT_COUNT, WARNING_SCORE_THRESHOLD
from splittune.replication.state.statistics import MAX_SITE_COUNT, OTHER_SITES, POOL_INDEX, TrainingStatistics
from tests.support.rounds import ScoredStep, build_update, commit_round

STEPS = [
    *(
        ScoredStep(f"honest-{index}", f"site-{index % 3}", 2 + index / 50, linearized_scalar=1)
        for index in range(50)
    ),
    ScoredStep("faulty", "site-0", 12.0),
]


def test_ledger_from_a_snapshot_continues_with_the_same_bytes():
    ledger, copy = Ledger("job", 10**9), Ledger("job", 10**9)
    for _ in range(5):
        commit_round(ledger, STEPS)
    copy.import_state(ledger.export_state())
    for replica in (ledger, copy):
        commit_round(replica, [*STEPS, ScoredStep("new", "new site", 3.0)])

    assert copy.export_state() == ledger.export_state()
    assert copy.statistics.sites["step_count"].tolist() == [307, 108, 102, 96, 1]
    assert copy.statistics.outliers.device_ids.tolist() == ["faulty"]


def test_snapshot_and_update_without_statistics_open_with_an_equal_digest():
    ledger, released = Ledger("job", 10**9), Ledger("job", 10**9)
    commit_round(ledger, STEPS)
    released.import_state(msgspec.msgpack.encode(msgspec.msgpack.decode(ledger.export_state())[:2]))
    update = build_update(ledger, STEPS)
    ledger.apply_update(msgspec.msgpack.encode(update))
    released.apply_update(msgspec.msgpack.encode({"sessions": update.sessions, "commands": []}))

    assert released.compute_digest() == ledger.compute_digest()
    commit_round(released, STEPS)
    assert released.statistics.sites["step_count"][POOL_INDEX] == len(STEPS)


def test_statistics_of_an_earlier_release_continue():
    ledger = Ledger("job", 10**9)
    commit_round(ledger, STEPS)
    state = msgspec.msgpack.decode(ledger.statistics.export_state())
    del state["trimmed_means"], state["outlier_baselines"]
    statistics, update = TrainingStatistics(msgspec.msgpack.encode(state)), build_update(ledger, STEPS)
    ledger.apply_update(msgspec.msgpack.encode(update))
    ledger.update_statistics()

    statistics.add_round(ledger.last_records, update.observations)

    assert statistics.sites["unseen"].tobytes() == ledger.statistics.sites["unseen"].tobytes()
    assert len(msgspec.msgpack.decode(statistics.export_state())["sites"]) == 4 * 232  # As in 0.3.0.


def test_tables_are_bounded_and_keep_the_strongest_evidence():
    ledger = Ledger("job", 10**9)
    for _ in range(WARNING_SCORE_THRESHOLD):
        commit_round(ledger, STEPS)
    commit_round(
        ledger, [ScoredStep(f"d{index}", "site-0", 12.0) for index in range(2 * MAX_SUSPECT_COUNT)], 2000
    )
    commit_round(ledger, [ScoredStep(f"e{index}", f"s{index}", 2.0) for index in range(2 * MAX_SITE_COUNT)])

    statistics = ledger.statistics
    assert len(statistics.outliers.rows) == MAX_SUSPECT_COUNT
    assert statistics.outliers.device_ids[0] == "faulty"
    assert list(statistics.site_indexes)[MAX_SITE_COUNT:] == [OTHER_SITES]
    assert statistics.sites["step_count"][1:].sum() == ledger.step_count


def test_round_whose_addition_fails_halfway_leaves_the_statistics_unchanged(monkeypatch):
    ledger = Ledger("job", 10**9)
    for _ in range(3):
        commit_round(ledger, STEPS)
    state = ledger.statistics.export_state()
    monkeypatch.setattr(TrainingStatistics, "_add_samples", None)
    commit_round(
        ledger, [*STEPS[:-1], ScoredStep("faulty", "site-0", 2.0), ScoredStep("new", "new site", 3.0)]
    )

    assert ledger.version == 4 and ledger.statistics.export_state() == state
