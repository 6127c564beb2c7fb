import hashlib
import re
from pathlib import Path

import msgspec
import pytest

import splittune
from splittune.protocol.durability import DEFAULT_POOL_POLICY, DurabilityPolicy, PoolPolicy
from splittune.replication.formats.pool_record import (
    Holder,
    Manifest,
    PoolRecord,
    Recovery,
    decode_record,
    encode_record,
)
from splittune.replication.interface import MemberInfo
from tests.replication.rounds.test_plan import SETTINGS

# Written by release 0.1.0.
RELEASED_RECORD = (
    b'{"format_version":1,"pool_id":"p","job_id":"j","base_digest":"Yg==","epoch":2,"members":[]'
    b',"version":7,"manifest_hash":"4TBfHMPjYgiQ3IeWhy6ZNMjlLLcWipYvvrRl95H/O/g=","step_count":9'
    b',"commit_epoch":2,"snapshot_version":5,"holders":[["s0",""],["s1",""],["s2",""],["s3",""],'
    b'["s4",""]]}'
)
MANIFEST = Manifest(
    parent_hash=b"p",
    epoch=2,
    version=7,
    snapshot_version=5,
    step_count=9,
    parent_state_digest=b"d",
    holders=tuple(Holder(f"s{index}", "") for index in range(5)),
    ledger_checksum=b"l",
    tiles_checksum=b"t",
)


def test_released_record_and_manifest_keep_their_encodings():
    record = decode_record(RELEASED_RECORD)

    assert encode_record(record) == RELEASED_RECORD
    assert MANIFEST.compute_hash() == record.manifest_hash


@pytest.mark.parametrize(
    ("zones", "fields", "current", "configured"),
    [
        ("aaaaa", {}, (3, 1), (3, 2)),
        ("aaa", {}, (2, 1), (3, 2)),
        ("aab", {}, (2, 2), (3, 2)),
        ("aaa", {"peak_member_count": 24}, (3, 1), (3, 2)),
        ("aaa", {"peak_member_count": 6, "stopped_zone_member_ids": ("s3",)}, (3, 2), (3, 2)),
        ("a", {}, (1, 1), (3, 2)),
    ],
)
def test_released_pool_keeps_what_it_has(zones, fields, current, configured):
    holders = tuple(Holder(f"s{index}", zone) for index, zone in enumerate(zones))
    record = msgspec.structs.replace(decode_record(RELEASED_RECORD), holders=holders, **fields)

    stored = decode_record(encode_record(record.raise_epoch(())))

    assert stored.policy == PoolPolicy(DurabilityPolicy(*current), DurabilityPolicy(*configured))
    assert not stored.stopped_zone_member_ids


def create_members(zones):
    return tuple(
        MemberInfo(member_id=f"s{index}", incarnation="i", peer_address="", url="", zone=zone)
        for index, zone in enumerate(zones)
    )


@pytest.mark.parametrize(("zones", "expected"), [("aaaa", (2, 1)), ("aab", (2, 2)), ("aaaaa", (3, 1))])
def test_small_released_pool_needs_two_copies_until_it_grows(zones, expected):
    record = msgspec.structs.replace(
        decode_record(RELEASED_RECORD), members=create_members("aaaa"), holders=()
    )

    record = record.raise_epoch(create_members("aa")).raise_epoch(create_members(zones))

    assert record.get_required_policy(SETTINGS) == DurabilityPolicy(*expected)


def test_first_epoch_of_a_single_server_and_a_joiner_meets_its_policy():
    record = PoolRecord(pool_id="p", job_id="j", base_digest=b"", policy=DEFAULT_POOL_POLICY)

    record = record.raise_epoch(create_members("aa"))

    assert record.policy.current == DurabilityPolicy(2, 1)
    assert record.raise_epoch(create_members("aab")).policy.current == DurabilityPolicy(3, 2)


def test_record_and_manifest_of_a_stopped_zone_keep_their_encodings():
    """Release 0.3.1 computed these values."""
    manifest = msgspec.structs.replace(MANIFEST, peak_member_count=6, stopped_zone_member_ids=("s5",))
    record = msgspec.structs.replace(decode_record(RELEASED_RECORD).commit_round(manifest), format_version=4)

    assert manifest.compute_hash().hex()[:16] == "fb4261f52da747b6"
    assert hashlib.sha256(encode_record(record)).hexdigest()[:16] == "49f4f64f99c22fc7"


def test_record_rebuilt_from_a_manifest_has_its_policy():
    policy = DEFAULT_POOL_POLICY.configure_counts(2, 2)
    manifest = msgspec.msgpack.encode(msgspec.structs.replace(MANIFEST, policy=policy))

    record = decode_record(RELEASED_RECORD).commit_round(msgspec.msgpack.decode(manifest, type=Manifest))

    assert record.get_required_policy(SETTINGS) == DurabilityPolicy(2, 2)


def test_recovery_keeps_its_stored_field_names():
    value = b'{"recovery_id":"r","epoch":1,"is_deliberate":true,"unacked_rounds":[],"ticket_limit":null}'

    assert msgspec.json.encode(msgspec.json.decode(value, type=Recovery)) == value


def test_no_stored_type_has_a_boolean_literal():
    """msgspec decodes one only from release 0.22, and pyproject.toml allows 0.20."""
    paths = Path(splittune.__file__).parent.rglob("*.py")

    assert [path for path in paths if re.search(r"Literal\[[^]]*\b(True|False)\b", path.read_text())] == []
