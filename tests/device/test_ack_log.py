import msgspec
import pytest

from splittune.common.errors import InvalidInputError
from splittune.device.ack_log import AckLog, AckRecord

RECORDS = [AckRecord(index, 2**52 + index, index / 4, (2**63 + index,), b"8 bytes.") for index in range(1, 5)]


def open_log(path, device_id="device"):
    return AckLog(path, job_id="job", device_id=device_id, sync_writes=False)


@pytest.mark.parametrize("damage", ["truncate", "zero_tail", "flip_bit"])
def test_damage_at_any_offset_keeps_every_earlier_record(tmp_path, damage):
    path = tmp_path / "acks.log"
    log = open_log(path)
    end_offsets = []
    for record in RECORDS:
        log.append_records([record])
        end_offsets.append(path.stat().st_size)
    content = path.read_bytes()

    for offset in range(len(content)):
        tails = {
            "truncate": b"",
            "zero_tail": bytes(100),
            "flip_bit": bytes([content[offset] ^ 4]) + content[offset + 1 :],
        }
        path.write_bytes(content[:offset] + tails[damage])
        intact_count = sum(end <= offset for end in end_offsets)

        log = open_log(path)
        assert list(log.read_records()) == RECORDS[:intact_count]
        log.append_records(RECORDS[intact_count:])
        assert path.read_bytes() == content


def test_log_of_another_device_is_rejected_and_unchanged(tmp_path):
    path = tmp_path / "acks.log"
    open_log(path).append_records(RECORDS)
    with pytest.raises(InvalidInputError, match="device_id='device'; expected 'other'"):
        open_log(path, "other")
    assert list(open_log(path).read_records()) == RECORDS


def test_record_without_a_pass_marker_decodes():
    released_record = msgspec.msgpack.encode([1, 2, 0.5, [3]])
    assert msgspec.msgpack.decode(released_record, type=AckRecord) == AckRecord(1, 2, 0.5, (3,), b"")
