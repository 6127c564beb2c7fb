import pytest

from splittune.protocol.identifiers import derive_device_key
from splittune.replication.state.ledger import Ledger
from splittune.server.admission.quarantine import is_device_deferred
from tests.support.rounds import ScoredStep, commit_round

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


def test_diverged_model_defers_no_device(ledger):
    for _ in range(24):
        commit_round(ledger, [ScoredStep(step.device_id, "site", 12.0) for step in HONEST_STEPS])

    assert not is_device_deferred(ledger, derive_device_key("honest-0"), 1000)
