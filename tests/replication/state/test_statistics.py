import msgspec

from splittune.replication.state.ledger import Ledger
from splittune.replication.state.outliers import MAX_SUSPECT_COUNT, WARNING_SCORE_THRESHOLD
from splittune.replication.state.statistics import (
    MAX_SITE_COUNT,
    OTHER_SITES,
    POOL_INDEX,
    TrainingStatistics,
    compute_means,
)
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


def test_each_of_5000_sites_has_its_own_figures_and_a_round_changes_only_those_of_its_sites():
    ledger = Ledger("job", 10**9)
    commit_round(ledger, [ScoredStep(f"d{index}", f"s{index}", 1 + index / 5000) for index in range(5000)])
    earlier_sites = ledger.statistics.sites.copy()
    commit_round(ledger, [ScoredStep("d4999", "s4999", 3.0), ScoredStep("faulty", "s7", 12.0)])

    statistics = ledger.statistics
    changed_indexes = [POOL_INDEX, statistics.site_indexes["s7"], statistics.site_indexes["s4999"]]
    assert (statistics.sites != earlier_sites).nonzero()[0].tolist() == changed_indexes
    assert statistics.sites["step_count"][changed_indexes].tolist() == [5002, 2, 2]
    assert 2.4 < compute_means(statistics.sites["training"])[changed_indexes[2]] < 2.6
