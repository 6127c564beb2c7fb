import msgspec
import pytest

from splittune.protocol.access import AccessRules, read_access_rules, write_access_rules
from splittune.protocol.enrollment import (
    AddEnrollmentToken,
    Claim,
    GrantClaims,
    MoveDevices,
    RecordCredentials,
    ReserveDevices,
    ResetDevices,
    RevokeEnrollmentToken,
    UnrecordedCredential,
)
from splittune.protocol.identifiers import derive_device_key
from splittune.replication.state.ledger import Ledger, LedgerUpdate

TOKEN = AddEnrollmentToken("token", "north", expiry_seconds=1, device_limit=2)


def build_claim(device_id, secret=1, token_id="token", generation=0):
    return Claim(derive_device_key(device_id), bytes([secret] * 16), token_id, generation)


def commit_commands(ledger, *commands):
    commands = [GrantClaims([command], 0) if isinstance(command, Claim) else command for command in commands]
    ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", commands)))


def get_generation_and_site(ledger, device_id):
    return ledger.enrollments.get_generation_and_site(derive_device_key(device_id))


@pytest.fixture
def ledger():
    ledger = Ledger("job", 1000)
    commit_commands(ledger, TOKEN)
    return ledger


def test_duplicates_count_once_and_the_first_claim_of_an_id_wins(ledger):
    claims = [build_claim("a"), build_claim("a", 2), build_claim("a"), build_claim("b"), build_claim("c")]
    commit_commands(ledger, *claims, TOKEN, *claims)

    assert [ledger.enrollments.is_granted(claim) for claim in claims] == [True, False, True, True, False]
    assert ledger.enrollments.find_rejection_cause(claims[1]) == "device_id_in_use"
    assert ledger.enrollments.find_rejection_cause(claims[4]) == "enrollment_exhausted"
    assert ledger.enrollments.get_token("token").device_count == 2
    assert get_generation_and_site(ledger, "a") == (1, "north")


def test_replaced_credential_renews_only_as_a_retry(ledger):
    first, second = (build_claim("file", secret, None) for secret in (1, 2))
    commit_commands(ledger, first, second, first)

    assert ledger.enrollments.is_granted(first)
    assert ledger.enrollments.find_rejection_cause(second) == "unauthorized"
    assert ledger.enrollments.find_rejection_cause(build_claim("file", 3)) == "device_id_in_use"
    assert get_generation_and_site(ledger, "file") == (1, None)


def test_late_duplicates_undo_no_later_enrollment_or_move(ledger):
    commit_commands(ledger, build_claim("a"))
    reset, move = ResetDevices(["a"], after_version=2), MoveDevices(["a"], "south", after_version=2)
    commit_commands(ledger, reset, move)
    commit_commands(ledger, build_claim("a", 2))
    commit_commands(ledger, reset, move, build_claim("a"))

    assert ledger.enrollments.is_granted(build_claim("a", 2))
    assert get_generation_and_site(ledger, "a") == (3, "north")
    assert not ledger.enrollments.describe_conflict(reset)
    assert "device_id='a'" in ledger.enrollments.describe_conflict(move)


def test_revocation_resets_only_the_devices_of_its_token(ledger):
    revocation = RevokeEnrollmentToken("token", resets_devices=True)
    commit_commands(
        ledger, AddEnrollmentToken("next", "north", 1, 9), build_claim("a"), build_claim("b", 1, "next")
    )
    commit_commands(ledger, revocation, build_claim("a", 2), build_claim("a", 3, "next"), revocation)

    assert ledger.enrollments.is_granted(build_claim("a", 3, "next"))
    assert ledger.enrollments.is_granted(build_claim("b", 1, "next"))


def test_credentials_of_an_earlier_pool_are_recorded_once_and_own_their_ids(ledger):
    credentials = [
        UnrecordedCredential(derive_device_key(device_id), generation, token_id)
        for device_id, generation, token_id in (("a", 5, "token"), ("a", 7, "token"), ("b", 5, "later"))
    ]
    commit_commands(ledger, RecordCredentials(credentials), RecordCredentials(credentials))

    assert [token.device_count for token in ledger.enrollments.tokens] == [1, 1]
    assert get_generation_and_site(ledger, "a") == (7, None)
    assert ledger.enrollments.find_rejection_cause(build_claim("a")) == "device_id_in_use"
    assert ledger.enrollments.find_rejection_cause(build_claim("c", 1, "later")) == "unauthorized"


def test_credential_of_a_reset_token_does_not_reset_the_next_owner(ledger):
    record = RecordCredentials([UnrecordedCredential(derive_device_key("a"), 5, "token")])
    revocations = RevokeEnrollmentToken("token", resets_devices=True), RevokeEnrollmentToken("token")
    commit_commands(ledger, *revocations, AddEnrollmentToken("next", "north", 1, 9), record)
    commit_commands(ledger, build_claim("a", 1, "next"), record)

    assert ledger.enrollments.is_granted(build_claim("a", 1, "next"))
    assert get_generation_and_site(ledger, "a") == (7, "north")


def test_generation_exceeds_one_that_a_restore_has_erased(ledger):
    commit_commands(
        ledger, build_claim("a", 1, None, generation=500), ResetDevices(["b"], min_generation=700)
    )

    assert [get_generation_and_site(ledger, device_id)[0] for device_id in "ab"] == [501, 700]


def test_imported_state_has_the_same_digest_and_each_change_alters_it(ledger):
    digests = set()
    for command in (
        build_claim("a"),
        ReserveDevices(["b"]),
        MoveDevices(["a"], "south", after_version=2),
        ResetDevices(["b"]),
        RevokeEnrollmentToken("token"),
    ):
        commit_commands(ledger, command)
        copy = Ledger("job", 1000)
        copy.import_state(ledger.export_state())
        assert copy.compute_digest() == ledger.compute_digest()
        assert copy.export_state() == ledger.export_state()
        digests.add(ledger.enrollments.compute_digest())

    assert len(digests) == 5


def test_successor_job_keeps_owners_and_counts_and_accepts_commands(ledger, tmp_path):
    commit_commands(ledger, build_claim("a"), build_claim("b"))
    write_access_rules(
        tmp_path, AccessRules(enrollments=ledger.enrollments.export_state(is_for_successor=True))
    )
    successor = Ledger("successor", 1000, read_access_rules(tmp_path))
    commit_commands(successor, MoveDevices(["a"], "south", after_version=0))

    assert successor.enrollments.find_rejection_cause(build_claim("a", 2)) == "device_id_in_use"
    assert successor.enrollments.find_rejection_cause(build_claim("c")) == "enrollment_exhausted"
    assert get_generation_and_site(successor, "a") == (1, "south")
