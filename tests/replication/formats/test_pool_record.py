import re
from pathlib import Path

import msgspec

import splittune
from splittune.replication.formats.pool_record import Holder, Manifest, decode_record, encode_record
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


def test_released_pool_of_five_needs_three_members():
    assert decode_record(RELEASED_RECORD).raise_epoch(()).get_min_member_count(SETTINGS) == 3


def test_record_rebuilt_from_a_manifest_has_its_peak_member_count():
    manifest = msgspec.structs.replace(MANIFEST, holders=MANIFEST.holders[:3], peak_member_count=5)

    record = decode_record(RELEASED_RECORD).shrink_pool(2).commit_round(manifest)

    assert record.get_min_member_count(SETTINGS) == 3


def test_no_stored_type_has_a_boolean_literal():
    """msgspec decodes one only from release 0.22, and pyproject.toml allows 0.20."""
    paths = Path(splittune.__file__).parent.rglob("*.py")

    assert [path for path in paths if re.search(r"Literal\[[^]]*\b(True|False)\b", path.read_text())] == []
