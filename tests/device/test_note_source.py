from collections import Counter

import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.device import FrontRuntime, NotesFormat, StepStatus, note_source
from splittune.device.note_source import NoteSource
from splittune.device.note_store import NoteStore


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def list_texts(source):
    texts = source.get_texts()
    return [texts[index] for index in range(len(texts))]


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
    assert list_texts(source) == ["first", "second"]
    append_text(path, "rd")
    assert list_texts(source) == ["first", "second"]
    assert list_texts(source) == ["first", "second", "third"]


def test_invalid_append_is_logged_and_keeps_notes(tmp_path, caplog):
    path = tmp_path / "notes.jsonl"
    path.write_text('{"text": "first"}\n')
    source = NoteSource(path)
    append_text(path, "not json\n")
    assert list_texts(source) == ["first"]
    assert f"{path}, line 2" in caplog.text


@pytest.mark.parametrize("texts", ["one string", [None], ["\ud800"]])
def test_invalid_texts_raise(texts):
    with pytest.raises(InvalidInputError):
        note_source.normalize_texts(texts)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("delay_seconds", [0, 1000])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("notes.csv", 'Export\r\nsite,Remark\r\nx,"größe\r\n箱"\r\ny,second\r\n'),
        ("notes.jsonl", '{"remark": "größe\\n箱"}\n{"remark": "second"}\n'),
        ("notes.json", '["größe\\n箱", "second"]'),
    ],
)
def test_file_written_byte_by_byte_gives_its_notes(
    tmp_path, monkeypatch, name, content, delay_seconds, encoding
):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", delay_seconds)
    path = tmp_path / name
    path.touch()
    source = NoteSource(path, NotesFormat(text_column="remark"))
    encoded = content.encode(encoding)
    with path.open("ab", buffering=0) as file:
        file.write(encoded[:2])
        for offset in range(2, len(encoded)):
            source.get_texts()
            source.get_texts()
            file.write(encoded[offset : offset + 1])
    source.get_texts()
    assert list_texts(source) == ["größe\n箱", "second"]


def test_append_parses_only_new_rows_and_rewrite_replaces_notes(tmp_path, monkeypatch):
    path = tmp_path / "notes.txt"
    texts = [f"{index} {'x' * 300}" for index in range(10_000)]  # More than a TextList keeps in memory.
    path.write_text("\n".join(texts))
    store = NoteStore(tmp_path / "notes.sqlite", sync_writes=False)
    source = NoteSource(path, temporary_directory=tmp_path, store=store)
    store.add_notes(["added"], None)
    parsed_texts = []
    monkeypatch.setattr("splittune.notes.reader.validate_note_text", parsed_texts.append)
    append_text(path, "\nappended\n")
    assert list_texts(source) == [*texts, "appended", "added"]
    assert parsed_texts == ["appended"]

    path.write_text("\n".join(["new first line", *texts, "appended\n"]))
    assert list_texts(source) == ["new first line", *texts, "appended", "added"]


def test_corrected_file_is_read_again(tmp_path):
    path = tmp_path / "notes.jsonl"
    path.write_text('{"text": "first"}\n')
    source = NoteSource(path)
    for line in ("not json\n", '{"text": "third"}\n'):
        append_text(path, line)
        assert list_texts(source) == ["first"]
    path.write_text(path.read_text().replace("not json", '{"text": "second"}'))
    assert list_texts(source) == ["first", "second", "third"]


@pytest.mark.parametrize(
    ("name", "parts"),
    [("notes.txt", ["first\nse", "c", "ond\n"]), ("notes.jsonl", ['"first"\n"se', "c", 'ond"\n'])],
)
def test_line_that_is_being_written_at_the_start_is_held_back(tmp_path, monkeypatch, name, parts):
    (path := tmp_path / name).write_text(parts[0])
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 1000)
    monkeypatch.setattr(note_source.time, "sleep", lambda seconds: append_text(path, parts[1]))
    source = NoteSource(path)
    assert list_texts(source) == ["first"]
    append_text(path, parts[2])
    assert list_texts(source) == ["first", "second"]


def test_edit_in_the_middle_of_a_large_file_that_also_grew_is_read(tmp_path):
    padding = "\n" * 100_000
    (path := tmp_path / "notes.txt").write_text(f"{padding}old{padding}")
    source = NoteSource(path)
    path.write_text(f"{padding}new{padding}appended\n")
    assert list_texts(source) == ["new", "appended"]


def test_rewritten_json_array_logs_no_error(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0)
    (path := tmp_path / "notes.json").write_text('["first"]')
    source = NoteSource(path)
    path.write_text('["first", "second"]')
    assert [list_texts(source) for _ in range(3)] == [["first", "second"]] * 3
    assert not caplog.text


def test_file_is_read_after_repeated_io_errors(tmp_path, monkeypatch):
    def fail_to_open(path):
        raise OSError("input/output error")

    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0)
    (path := tmp_path / "notes.txt").write_text("first\n")
    source = NoteSource(path)
    append_text(path, "second\n")
    with monkeypatch.context() as patch:
        patch.setattr(note_source, "open_input_file", fail_to_open)
        assert [list_texts(source) for _ in range(3)] == [["first"]] * 3
    assert list_texts(source) == ["first", "second"]


def test_fields_that_a_device_does_not_use_may_have_any_value(tmp_path):
    (path := tmp_path / "notes.jsonl").write_text('{"text": "first", "site": {"id": 3}, "device_id": []}\n')
    assert list_texts(NoteSource(path)) == ["first"]


def test_only_a_byte_order_mark_overrides_the_encoding(tmp_path):
    (path := tmp_path / "notes.txt").write_text("退货\n空箱\n", encoding="utf-16-le")
    assert list_texts(NoteSource(path, NotesFormat(encoding="utf-16-le"))) == ["退货", "空箱"]


@pytest.mark.parametrize(
    ("start", "rest"),
    [
        (b"Export\n", b"site\ttext\nnorth\tbin empty\n"),
        (b"Export\t2027-01-09\n", b"site\tshift\ttext\nnorth\t1\tbin empty\n"),
        (b"\xff", b"\xfe" + "bin empty\n".encode("utf-16-le")),
    ],
)
def test_file_whose_start_hides_its_format_is_read_once_it_has_grown(tmp_path, start, rest):
    (path := tmp_path / "notes.txt").touch()
    source = NoteSource(path)
    path.write_bytes(start)
    source.get_texts()
    with path.open("ab") as file:
        file.write(rest)

    assert list_texts(source) == ["bin empty"]


@pytest.mark.parametrize("line_count", [1, 100])
@pytest.mark.parametrize("invalid_line", [b"caf\xe9\n", b"a\0b\n"])
def test_undecodable_line_is_logged_once_until_it_is_corrected(tmp_path, caplog, line_count, invalid_line):
    (path := tmp_path / "notes.txt").write_text("bin empty\n" * line_count)
    source = NoteSource(path)
    for line in (invalid_line, b"torn label\n", b"torn label\n"):
        with path.open("ab") as file:
            file.write(line)
        assert len(source.get_texts()) == line_count
    assert len(caplog.records) == 1

    path.write_bytes(path.read_bytes().replace(invalid_line, b""))
    assert len(source.get_texts()) == line_count + 2


def change_file_during_read(monkeypatch, trigger_text, change_file):
    """Call change_file once, when a reader has parsed the note trigger_text."""
    changes = [change_file]
    monkeypatch.setattr(
        "splittune.notes.reader.validate_note_text",
        lambda text: changes.pop()() if text == trigger_text and changes else None,
    )


@pytest.mark.parametrize("read_kind", ["first", "whole", "appended"])
def test_trim_during_a_read_splices_no_note(tmp_path, monkeypatch, read_kind):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0)
    texts = ["first", *(f"{index} {'x' * 300}" for index in range(10_000))]
    (path := tmp_path / "notes.txt").write_text("first\n" if read_kind == "appended" else "torn label\n")
    source = NoteSource(path)
    earlier_texts = list_texts(source)
    path.write_text("\n".join([*texts, ""]))
    change_file_during_read(monkeypatch, texts[1], lambda: path.write_text("\n".join([*texts[1:], ""])))
    if read_kind == "first":
        source = NoteSource(path)
    else:
        assert list_texts(source) == earlier_texts

    assert list_texts(source) == texts[1:]


def test_half_line_that_is_appended_during_a_read_is_held_back(tmp_path, monkeypatch):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0)
    (path := tmp_path / "notes.txt").write_text("first\n")
    source = NoteSource(path)
    append_text(path, "second\n")
    source.get_texts()

    def append_and_open(path):
        monkeypatch.undo()
        append_text(path, "thi")
        return path.open("rb")

    monkeypatch.setattr(note_source, "open_input_file", append_and_open)
    assert list_texts(source) == ["first", "second"]
    append_text(path, "rd\n")
    assert list_texts(source) == ["first", "second", "third"]


def test_append_during_a_read_discards_no_note(tmp_path, monkeypatch):
    (path := tmp_path / "notes.txt").write_text("first\n")
    source = NoteSource(path)
    append_text(path, "second\n")
    change_file_during_read(monkeypatch, "second", lambda: append_text(path, "third\nfou"))

    assert list_texts(source) == ["first", "second", "third"]


def test_device_is_not_idle_while_its_reads_are_discarded(open_device, tmp_path, monkeypatch):
    (path := tmp_path / "notes.txt").touch()
    rewrite_indexes = iter(range(1, 4))

    def rewrite_file(text):
        if (index := next(rewrite_indexes, None)) is not None:
            path.write_text("bin empty\n" * index + "torn label\n")

    with open_device(notes=path) as device:
        path.write_text("torn label\n")
        monkeypatch.setattr("splittune.notes.reader.validate_note_text", rewrite_file)

        assert device.train(1) == 1
