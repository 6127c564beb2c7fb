import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.events import EventWriter, StartEvent, read_events


def append_start_event(path, **fields):
    event = StartEvent(device_id="device", sequence=0, time=0, job_id="job", site="", **fields)
    writer = EventWriter(path)
    writer.write_event(event)
    writer.close()
    return event


def test_incomplete_row_is_ignored_and_overwritten(tmp_path):
    path = tmp_path / "events.jsonl"
    event = append_start_event(path)
    path.write_bytes(path.read_bytes() + b'{"event": "ac\0\0')
    assert list(read_events(path)) == [event]
    append_start_event(path)
    assert list(read_events(path)) == [event, event]


def test_unknown_format_version_raises(tmp_path):
    append_start_event(tmp_path / "events.jsonl", format_version=99)
    with pytest.raises(InvalidInputError, match="line 1: format_version=99"):
        list(read_events(tmp_path / "events.jsonl"))
