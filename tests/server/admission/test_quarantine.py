import msgspec
import pytest

from splittune.protocol.control import SetRevoked
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.outliers import MAX_SUSPECT_COUNT
from splittune.server.admission.quarantine import is_device_deferred
from tests.support.rounds import ScoredStep, build_update, commit_round

HONEST_STEPS = [ScoredStep(f"honest-{index}", "site", 2.0) for index in range(33)]
FAULTY_STEP, FAULTY_KEY = ScoredStep("faulty", "site", 12.0), derive_device_key("faulty")


@pytest.fixture
def ledger():
    """The faulty device has trained alone, at unix_time=1000, until its first deferral."""
    ledger = Ledger("job", 10**9)
    commit_round(ledger, HONEST_STEPS)
    for _ in range(24):
        assert not is_device_deferred(ledger, FAULTY_KEY, 1000)
        commit_round(ledger, [FAULTY_STEP])
    return ledger


def test_device_waits_for_99_other_steps_or_ten_minutes_also_after_a_restart(ledger):
    ledger.import_state(ledger.export_state())

    assert [is_device_deferred(ledger, FAULTY_KEY, now) for now in (1599, 1600, 0)] == [True, False, False]
    assert not is_device_deferred(ledger, derive_device_key("honest-0"), 1000)
    for _ in range(3):
        assert is_device_deferred(ledger, FAULTY_KEY, 1000)
        commit_round(ledger, HONEST_STEPS)
    assert not is_device_deferred(ledger, FAULTY_KEY, 1000)
    commit_round(ledger, [FAULTY_STEP])
    assert is_device_deferred(ledger, FAULTY_KEY, 1000)


def test_one_ordinary_step_ends_the_deferral(ledger):
    commit_round(ledger, [ScoredStep("faulty", "site", 2.0)])

    assert not is_device_deferred(ledger, FAULTY_KEY, 1000)


@pytest.mark.parametrize("generated_count", [0, 256])
def test_diverged_model_defers_no_device(ledger, generated_count):
    generated_steps = [
        ScoredStep(REHEARSAL_SITE, REHEARSAL_SITE, 2.0, 0, device_key=key)
        for key in REHEARSAL_DEVICE_KEYS[:generated_count]
    ]
    if generated_steps:
        commit_round(ledger, generated_steps)
    for _ in range(24):
        commit_round(ledger, [ScoredStep(step.device_id, "site", 12.0) for step in HONEST_STEPS])

    assert not is_device_deferred(ledger, derive_device_key("honest-0"), 1000)


@pytest.mark.parametrize(("later_count", "unix_time"), [(1, 1001), (1000, 10_000)])
def test_earlier_outliers_that_fill_the_table_hide_no_later_one(later_count, unix_time):
    ledger = Ledger("job", 10**9)
    commit_round(ledger, [ScoredStep(f"honest-{index}", "site", 2.0) for index in range(1500)])
    earlier_ids = [f"earlier-{index}" for index in range(MAX_SUSPECT_COUNT)]
    later_ids = [f"later-{index}" for index in range(later_count)]
    for _ in range(24):
        commit_round(ledger, [ScoredStep(device_id, "site", 12.0) for device_id in earlier_ids], 1000)
    ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [SetRevoked(earlier_ids)])))
    for _ in range(24):
        commit_round(ledger, [ScoredStep(device_id, "site", 12.0) for device_id in later_ids], unix_time)

    assert set(map(derive_device_key, later_ids)) <= ledger.statistics.outliers.max_score_times.keys()
    assert is_device_deferred(ledger, derive_device_key(later_ids[-1]), unix_time)


def test_step_counts_as_soon_as_it_is_acked(ledger):
    assert not is_device_deferred(ledger, FAULTY_KEY, 1600)

    ledger.apply_update(msgspec.msgpack.encode(build_update(ledger, [FAULTY_STEP], unix_time=1600)))

    assert is_device_deferred(ledger, FAULTY_KEY, 1600)
