import subprocess
import sys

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


def test_short_write_raises_and_leaves_only_whole_rows(tmp_path):
    script = """
import resource, sys, pathlib
from splittune.protocol.events import EventWriter, StartEvent
writer = EventWriter(pathlib.Path(sys.argv[1]))
for sequence, limit in enumerate([1000, 120, 1000]):
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit, 1000))
    try:
        writer.write_event(StartEvent(device_id="device", sequence=sequence, time=0, job_id="job", site=""))
    except OSError:
        print(sequence)
"""
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path / "events"]) == b"1\n"
    assert [event.sequence for event in read_events(tmp_path / "events")] == [0, 2]
