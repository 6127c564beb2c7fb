from collections import Counter

import numpy as np
import pytest

from splittune.device import FrontRuntime, StepStatus, note_source
from splittune.device.note_source import NoteSource
from splittune.protocol.errors import InvalidInputError


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def count_trained_notes(pool):
    tokenizer = FrontRuntime(pool.job.bundle_directory).tokenizer
    counts = Counter()
    for payload in pool.payloads:
        boundaries = np.cumsum(np.frombuffer(payload.note_lengths, "<u2"))[:-1]
        notes = np.split(np.frombuffer(payload.labels, "<i4"), boundaries)
        counts.update(tokenizer.decode_tokens(labels[:-1].tolist()) for labels in notes)
    return counts


def test_pass_limit_survives_restarts_and_appended_notes_are_trained(pool, open_device, tmp_path):
    path = tmp_path / "notes.txt"
    texts = [f"bin {index} empty" for index in range(50)]
    path.write_text("\n".join(texts) + "\n")
    for step_count in (3, 5, 1000):
        with open_device(notes=path) as device:
            device.train(step_count)
    assert count_trained_notes(pool) == dict.fromkeys(texts, 2)

    with open_device(notes=path) as device:
        assert device.run_step().status is StepStatus.IDLE
        append_text(path, "new note\n")
        device.add_notes(["added note"])
        device.train(1000)
    assert count_trained_notes(pool) == dict.fromkeys([*texts, "new note", "added note"], 2)


def test_half_written_line_waits_until_file_is_unchanged(tmp_path, monkeypatch):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0)
    path = tmp_path / "notes.txt"
    path.write_text("first\n")
    source = NoteSource(path)
    append_text(path, "second\nthi")
    assert source.get_texts() == ["first", "second"]
    append_text(path, "rd")
    assert source.get_texts() == ["first", "second"]
    assert source.get_texts() == ["first", "second", "third"]


def test_invalid_append_is_logged_and_keeps_notes(tmp_path, caplog):
    path = tmp_path / "notes.jsonl"
    path.write_text('{"text": "first"}\n')
    source = NoteSource(path)
    append_text(path, "not json\n")
    assert source.get_texts() == ["first"]
    assert f"{path}, line 2" in caplog.text


@pytest.mark.parametrize("texts", ["one string", [None], ["\ud800"]])
def test_invalid_texts_raise(texts):
    with pytest.raises(InvalidInputError):
        NoteSource([]).add_texts(texts)
