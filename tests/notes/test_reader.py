import random
from pathlib import Path

import pytest

from splittune.notes.reader import Note, parse_notes
from splittune.protocol.errors import InvalidInputError

EXPECTED = [Note("bin 4, empty", "7", "north"), Note("パレット破損\u2028x", None, None)]


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", 'text,device_id,site\n"bin 4, empty",7,north\nパレット破損\u2028x,,\n'),
        ("a.CSV", "Export\n\n Text ;Device ID;SITE;\nbin 4, empty; 7;north;\n;;\n\nパレット破損\u2028x"),
        ("a.tsv", "site\tdevice_id\ttext\nnorth\t7\tbin 4, empty\n\t\tパレット破損\u2028x\n"),
        (
            "a.jsonl",
            '{"Text": "bin 4, empty ", "device_id": 7, "site": "north"}\n\n{"text": ""}\n'
            '{"text": "パレット破損\u2028x", "site": null, "other": [1]}',
        ),
    ],
)
def test_variants_give_equal_notes(name, content, encoding, newline):
    assert parse_notes(content.replace("\n", newline).encode(encoding), Path(name)) == EXPECTED


@pytest.mark.parametrize(("name", "header"), [("a.txt", ""), ("a.csv", "text\n")])
def test_single_column_keeps_punctuation(name, header):
    notes = parse_notes(f'{header}a, b; 3" bolt\n \nnext'.encode(), Path(name))
    assert notes == [Note('a, b; 3" bolt'), Note("next")]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", b"ok\ncaf\xe9\n", "a.txt, line 2: byte 0xe9 is not valid UTF-8"),
        ("a.txt", "ok".encode("utf-16-le"), "a.txt, line 1: contains a NUL byte"),
        ("a.csv", b"note,site\nx,y\n", "a.csv, line 1: expected a header with a 'text' column"),
        ("a.csv", b"text,site\nx,y\nx,y,z\n", "a.csv, line 3: the row has 3 fields"),
        ("a.csv", b'text,site\n"x,y\nz,y\n', "a.csv, line 2: invalid CSV"),
        ("a.jsonl", b'{"text": "x"}\n{"text": ', "a.jsonl, line 2: expected one JSON object"),
        ("a.jsonl", b'{"note": "x"}', "a.jsonl, line 1: the field 'text' is missing"),
        ("a.jsonl", b'{"text": true}', "a.jsonl, line 1: text=True must be a string"),
    ],
)
def test_error_names_file_line_and_cause(name, content, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_notes(content, Path(name))


@pytest.mark.parametrize("name", ["a.txt", "a.csv", "a.jsonl"])
def test_random_content_gives_notes_or_input_error(name):
    fragments = [
        b"text",
        b",",
        b";",
        b'"',
        b"\n",
        b"\r",
        b'{"text":',
        b"}",
        b"[",
        b"1",
        b"\\ud800",
        b"\xff",
        b" ",
    ]
    generator = random.Random(0)
    for _ in range(5000):
        content = b"".join(generator.choices(fragments, k=generator.randrange(10)))
        try:
            assert all(note.text.encode() for note in parse_notes(content, Path(name)))
        except InvalidInputError as error:
            assert str(error).startswith(f"{name}, line ")
