import msgspec
import pytest

from splittune.engine.interface import StepScore
from splittune.protocol.control import SetPaused, SetSettings
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.messages import RejectionCause, StepPayload
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS
from splittune.replication.interface import MemberSettings, PendingStep
from splittune.replication.rounds.plan import (
    AdmissionResult,
    StepSelection,
    build_ledger_update,
    encode_identities,
    group_steps,
)
from splittune.replication.state.ledger import Ledger

SETTINGS = MemberSettings(
    job_id="job", token_budget=1000, min_round_count=10, max_staleness_versions=1, min_round_seconds=0
)


def create_step(device_key, *, sequence=1, chain_hash=EMPTY_CHAIN_HASH, ticket_version=0, token_count=1):
    return PendingStep(
        device_key=device_key,
        sequence=sequence,
        chain_hash=chain_hash,
        ticket_version=ticket_version,
        payload=StepPayload(note_lengths=b"", labels=bytes(4 * token_count), plus=b"", minus=b""),
        payload_hash=bytes(16),
        outcome=None,
    )


def admit_steps(selection, steps_by_rank, earlier=()):
    proposals = {rank: encode_identities(steps) for rank, steps in steps_by_rank.items()}
    return [list(results) for results in selection.admit_steps(proposals, earlier)]


def get_results(ledger, *proposals):
    return admit_steps(StepSelection(ledger.version + 1, ledger, SETTINGS), dict(enumerate(proposals)))


def commit_round(ledger, steps=(), commands=()):
    groups = group_steps("job", ledger.version, 0, steps, [StepScore(0.1, 2.0)] * len(steps))
    ledger.apply_update(msgspec.msgpack.encode(build_ledger_update(groups, list(commands), ledger, 1)))


def test_duplicate_stale_and_out_of_order_steps_are_dropped():
    ledger = Ledger("job", 1000)
    commit_round(ledger)
    commit_round(ledger)

    results = get_results(
        ledger,
        [create_step(1), create_step(2, sequence=2, ticket_version=2), create_step(3, ticket_version=3)],
        [],
        [create_step(1, ticket_version=1), create_step(1, ticket_version=2)],
        [create_step(4, chain_hash=b"x" * 16, ticket_version=2)],
    )

    assert results == [
        [AdmissionResult.STALE, AdmissionResult.OUT_OF_ORDER, AdmissionResult.STALE],
        [],
        [AdmissionResult.ADMITTED, AdmissionResult.DUPLICATE],
        [AdmissionResult.OUT_OF_ORDER],
    ]


def test_changed_settings_apply_to_the_next_round():
    ledger, values = Ledger("job", 1000), {"training.min_round_count": 1000}
    commit_round(ledger, commands=[SetSettings(values)])
    selection = StepSelection(2, ledger, SETTINGS)

    results = admit_steps(selection, {0: [create_step(1), create_step(2)]})

    assert results == [[AdmissionResult.ADMITTED, AdmissionResult.DEFERRED]]
    assert selection.close({0: 1}, []).setting_values == values


def test_full_round_defers_steps_of_every_member_equally():
    proposals = [[create_step(key, token_count=50) for key in keys] for keys in ((1, 2), (3, 4))]

    assert (
        get_results(Ledger("job", 1000), *proposals)
        == [[AdmissionResult.ADMITTED, AdmissionResult.DEFERRED]] * 2
    )


def test_paused_job_admits_nothing():
    ledger = Ledger("job", 1000)
    commit_round(ledger, commands=[SetPaused(True)])

    assert get_results(ledger, [create_step(1)]) == [[AdmissionResult.PAUSED]]


def test_imported_ledger_distinguishes_next_retried_behind_and_diverged_requests():
    original, chain_hashes, device_key = Ledger("job", 1000), [EMPTY_CHAIN_HASH], 2**64 - 1
    for sequence in (1, 2):
        step = create_step(device_key, sequence=sequence, chain_hash=chain_hashes[-1])
        commit_round(original, [create_step(sequence), step])
        ack = original.check_sequence(device_key, sequence, chain_hashes[-1])
        chain_hashes.append(extend_chain_hash(chain_hashes[-1], ack.seed, ack.scalar))
    ledger = Ledger("job", 1)

    ledger.import_state(original.export_state())

    assert ledger.compute_digest() == original.compute_digest()
    assert ledger.last_records.tobytes() == original.last_records.tobytes()
    assert (ack.step_number, ack.scored_version, ack.staleness) == (4, 1, 1)
    assert ledger.check_sequence(device_key, 3, chain_hashes[2]) is None
    assert ledger.check_sequence(device_key, 2, chain_hashes[1]) == ack
    assert ledger.check_sequence(device_key, 1, chain_hashes[0]).cause == RejectionCause.BEHIND
    for sequence, chain_hash in ((2, chain_hashes[0]), (3, chain_hashes[1]), (4, chain_hashes[2])):
        assert ledger.check_sequence(device_key, sequence, chain_hash).cause == RejectionCause.DIVERGED


def test_later_proposal_gets_what_earlier_ones_have_left():
    selection = StepSelection(1, Ledger("job", 1000), SETTINGS)
    admit_steps(selection, {2: [create_step(1, token_count=60)]})

    results = admit_steps(selection, {0: [create_step(key, token_count=60) for key in (1, 2, 3)]})

    assert results == [[AdmissionResult.DUPLICATE, AdmissionResult.ADMITTED, AdmissionResult.DEFERRED]]
    assert selection.is_size_limited


def test_open_round_excludes_only_the_devices_of_its_final_steps():
    ledger = Ledger("job", 1000)
    parent, child = StepSelection(1, ledger, SETTINGS), StepSelection(2, ledger, SETTINGS)
    admit_steps(parent, {0: [create_step(1, token_count=5), create_step(2)], 1: [create_step(3)]})
    parent.close({0: 1}, [])

    results = admit_steps(child, {0: [create_step(key, token_count=2) for key in (1, 2, 3)]}, [parent])
    progress = child.close({0: 2}, [parent])

    assert results == [[AdmissionResult.DUPLICATE, AdmissionResult.ADMITTED, AdmissionResult.ADMITTED]]
    assert (progress.round_token_count, progress.trained_token_count, progress.update_count) == (4, 5, 1)


def test_open_round_that_spends_the_budget_finishes_the_job():
    ledger = Ledger("job", 50)
    parent, child = StepSelection(1, ledger, SETTINGS), StepSelection(2, ledger, SETTINGS)
    admit_steps(parent, {0: [create_step(1, token_count=50)]})
    parent.close({0: 1}, [])

    assert admit_steps(child, {0: [create_step(2)]}, [parent]) == [[AdmissionResult.FINISHED]]


@pytest.mark.parametrize("device_keys", [[1], [2, 3, 2]])
def test_every_member_refuses_to_record_a_step_twice(device_keys):
    ledger = Ledger("job", 1000)
    commit_round(ledger, [create_step(1)])

    with pytest.raises(AssertionError, match="repeats or skips"):
        commit_round(ledger, [create_step(key) for key in device_keys])


def test_stale_steps_are_numbered_first_and_belong_to_their_round_after_an_import():
    ledger, imported = Ledger("job", 1000), Ledger("job", 1000)
    commit_round(ledger, [create_step(9)])
    scores = [StepScore(0.1, 2.0, version_lag=1), StepScore(0.2, 2.0)]
    groups = [
        group
        for rank, keys in enumerate([(1, 2), (3, 4)])
        for group in group_steps("job", 1, rank, list(map(create_step, keys)), scores)
    ]

    records = ledger.apply_update(msgspec.msgpack.encode(build_ledger_update(groups, [], ledger, 1)))
    imported.import_state(ledger.export_state())

    fields = ["device_key", "member_rank", "scored_version", "staleness"]
    assert records[fields].tolist() == [(1, 0, 0, 0), (3, 1, 0, 0), (2, 0, 1, 1), (4, 1, 1, 1)]
    assert imported.last_records.tobytes() == records.tobytes()


def test_generated_steps_spend_neither_the_budget_nor_a_rounds_share_of_it():
    ledger = Ledger("job", 1000)
    generated = [create_step(key, token_count=1000) for key in REHEARSAL_DEVICE_KEYS[:2]]
    first = StepSelection(1, ledger, SETTINGS)
    assert admit_steps(first, {0: generated[:1]}) == [[AdmissionResult.ADMITTED]]
    assert admit_steps(first, {1: [create_step(1, token_count=100), create_step(2), generated[1]]}) == [
        [AdmissionResult.ADMITTED, AdmissionResult.DEFERRED, AdmissionResult.ADMITTED]
    ]
    first.close({0: 1, 1: 2}, [])
    assert admit_steps(StepSelection(2, ledger, SETTINGS), {0: [create_step(2)]}, [first]) == [
        [AdmissionResult.ADMITTED]
    ]

    commit_round(ledger, [*generated, create_step(1, token_count=999)])
    assert not ledger.is_finished
    assert get_results(ledger, [create_step(2)]) == [[AdmissionResult.ADMITTED]]
    commit_round(ledger, [create_step(2)])
    assert ledger.is_finished
