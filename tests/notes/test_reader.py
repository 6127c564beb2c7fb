import gzip
import json
import random
import tracemalloc
from pathlib import Path

import pytest

from splittune.common.errors import InvalidInputError
from splittune.notes.formats import NotesFormat
from splittune.notes.reader import Note, read_notes

EXPECTED = [Note("bin 4, empty", "7", "north"), Note("パレット破損\u2028x", None, None)]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def parse_notes(content, path, **options):
    path.write_bytes(content)
    return read_notes(path, NotesFormat(**options))


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("suffix", ["", ".1", "-20260301", ".bak"])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", 'text,device_id,site\n"bin 4, empty",7,north\nパレット破損\u2028x,,\n'),
        ("a.CSV", "Export\n\n Text ;Device ID;SITE;\nbin 4, empty; 7;north;\n;;\n\nパレット破損\u2028x;;"),
        ("a.txt", 'Export\nsite\tdevice_id\ttext\nnorth\t7\t"bin 4, empty"\n\t\tパレット破損\u2028x\n'),
        ("a.csv", 'sep=;\ntext;device_id;site\nbin 4, empty;="7";"=""north"""\nパレット破損\u2028x;;'),
        (
            "a.jsonl",
            '{"text": "bin 4, empty", "device_id": 7.0, "site": "north"}\n{"text": NaN}\n'
            '{"text": "パレット破損\u2028x", "device_id": NaN, "weight": Infinity}',
        ),
        ("a.tsv", "site\tdevice_id\ttext\nnorth\t7\tbin 4, empty\n\t\tパレット破損\u2028x\n"),
        ("a.csv", 'text,device_id,site\n"bin 4, empty",7,north\n\ufeffSite,Text\n,パレット破損\u2028x\n'),
        (
            "a.json",
            '[\n{"text": "bin 4, empty", "device_id": 7.0, "site": "north"},\n"パレット破損\u2028x"]\n',
        ),
        (
            "a.jsonl",
            '{"Text": "bin 4, empty ", "device_id": 7, "site": "north"}\n\n{"text": ""}\n'
            '{"text": "パレット破損\u2028x", "site": null, "other": [1]}',
        ),
    ],
)
def test_variants_give_equal_notes(name, content, suffix, encoding, newline):
    assert parse_notes(content.replace("\n", newline).encode(encoding), Path(name + suffix)) == EXPECTED


@pytest.mark.parametrize(("name", "header"), [("a.txt", ""), ("a.csv", "text\n")])
def test_single_column_keeps_punctuation(name, header):
    notes = parse_notes(f'{header}a, b; 3" bolt\n \nnext'.encode(), Path(name))
    assert notes == [Note('a, b; 3" bolt'), Note("next")]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", b"ok\ncaf\xe9\n", "a.txt, line 2: byte 0xe9 is not valid UTF-8"),
        ("a.txt", b"okay\nx\0", "a.txt, line 2: contains a NUL byte"),
        ("a.txt", b"caf\xe9", "--encoding cp1252"),
        ("a.csv.gz", gzip.compress(b"text\nx\n", mtime=0), "save the file as CSV, JSON Lines or plain text"),
        ("a.txt", b"device_id\tnote\nx\ty\n", "a.txt, line 1: .* a row of a table.* --notes-format csv"),
        ("a.txt", b'ok\n"12"" pipe"\n', "line 2: .* looks like a quoted cell; add the header 'text'"),
        ("a.txt", b"{\\rtf1\\ansi\nbin 4}", "line 1: .* looks like an RTF"),
        ("a.xls", b"<HTML><table>", "line 1: .* or HTML document"),
        ("a.txt", b"17\tbin 4 empty\n", "a.txt, line 1: .* looks like a row of a table"),
        ("a", b"Export\ndevice_id;site\n", "a, line 2: .* looks like a row of a table"),
        ("a.log", b'\n{"text": "x"}\n', "a.log, line 2: .* looks like JSON.* --notes-format json"),
        ("a.csv", b",type,remark\n0,text,x\n", "line 1: .* 'type', 'remark'.* --text-column"),
        ("a.csv", b"remark\nx\ntext\ny\n", "line 1: .*'remark'.* --text-column"),
        ("a.csv", b"text,site,site\n", "line 1: the header repeats the 'site' column"),
        ("a.csv", b'text\n"wet" box\n', r"line 2: invalid CSV \(end of line expected"),
        ("a.json", b'[{"text": "x"},\n{"text": "y"}', "a.json, line 2: expected ',' or ']'"),
        ("a.json", b'["x"]\n["y"]', "a.json, line 2: unexpected text after"),
        ("a.jsonl", b'{"text": "x", "Text": "y"}', "line 1: the object repeats the field 'text'"),
        ("a.jsonl", b'{"text": "x", "device_id": 1e17}', "line 1: device_id=1e.17 must be a string"),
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
    for _ in range(2000):
        content = b"".join(generator.choices(fragments, k=generator.randrange(10)))
        try:
            assert all(note.text.encode() for note in parse_notes(content, Path(name)))
        except InvalidInputError as error:
            assert str(error).startswith(f"{name}, line ")


@pytest.mark.parametrize(
    ("file_format", "content"),
    [
        ("csv", "Scanner\tDepot\tType\tRemark\n7\tMalmö\ttext\t5 € fee\n"),
        ("json", '{"scanner": 7, "depot": "Malmö", "text": "other", "remark": "5 € fee"}'),
    ],
)
def test_options_select_format_encoding_and_columns(file_format, content):
    options = {"file_format": file_format, "encoding": "cp1252", "text_column": "Remark"}
    encoded, path = content.encode("cp1252"), Path("a.txt")
    notes = parse_notes(encoded, path, device_column="scanner", site_column="depot", **options)
    assert notes == [Note("5 € fee", "7", "Malmö")]
    with pytest.raises(InvalidInputError, match="no note has a value in site_column='misspelled'"):
        parse_notes(encoded, path, site_column="misspelled", **options)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize(
    ("name", "content", "expected_texts"),
    [
        ("a.csv", "```csv\ntext\n#TYPE A\n```\n", ["#TYPE A"]),
        ("a.csv", "sep=;\ntext\nbin 4\n", ["bin 4"]),
        ("a.csv", '#TYPE System.Object\n"text"\n"a"\n#TYPE System.Object\n"text"\n"b"\n', ["a", "b"]),
        ("a.txt", 'text\n"wet, 12"" pipe"\n"two\nlines"\n', ['wet, 12" pipe', "two\nlines"]),
        (
            "a.csv",
            'site,text\nx,"wet\nbox, torn"\ny,"lost\n1,000 bolts"\n',
            ["wet\nbox, torn", "lost\n1,000 bolts"],
        ),
        ("a.txt", '"wet" box\n"fragile"\ntext\n', ['"wet" box', '"fragile"', "text"]),
        ("a.txt", "北区货架上缺货\nਪੈਲੇਟ ਟੁੱਟਿਆ\n", ["北区货架上缺货", "ਪੈਲੇਟ ਟੁੱਟਿਆ"]),
    ],
)
def test_unambiguous_content_is_read(name, content, expected_texts, encoding):
    assert [note.text for note in parse_notes(content.encode(encoding), Path(name))] == expected_texts


def test_text_format_accepts_any_line():
    assert parse_notes(b"text\ta\n", Path("a.csv"), file_format="text") == [Note("text\ta")]


def test_directory_and_unknown_encoding_are_named(tmp_path):
    with pytest.raises(InvalidInputError, match="is a directory"):
        read_notes(tmp_path)
    with pytest.raises(InvalidInputError, match="encoding='base64' is not a text encoding"):
        NotesFormat(encoding="base64")


def test_json_array_may_exceed_the_line_limit():
    texts = [f"{index} {'é' * 500}" for index in range(1500)]
    content = json.dumps([{"text": text} for text in texts]).encode()
    assert [note.text for note in parse_notes(content, Path("a.json"))] == texts


@pytest.mark.parametrize(
    ("name", "prefix"),
    [("a.txt", "x\n"), ("a.csv", "text\n"), ("a.jsonl", '\n{"text": "'), ("a.json", '[\n{"text": "')],
)
@pytest.mark.parametrize("size_bytes", [200_000, 20_000_000])
def test_oversized_note_is_refused_without_loading_it(name, prefix, size_bytes):
    Path(name).write_text(prefix + "x" * size_bytes + '"}')
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError, match=f"{name}, line 2: .*(limit|more than)"):
            read_notes(Path(name))
        assert tracemalloc.get_traced_memory()[1] < 8_000_000
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.tsv", "\ttext\n0\tfirst\n1\tsecond\n"),
        ("a.csv", "id,picker,text\n1,Ann,first\nid,operator,text\n2,Bob,second\n"),
        ("a.json", '["first", null, NaN, "second"]'),
    ],
)
def test_unnamed_columns_changed_headers_and_null_rows_give_the_notes(name, content):
    assert parse_notes(content.encode(), Path(name)) == [Note("first"), Note("second")]


@pytest.mark.parametrize(
    ("encoding", "text"),
    [
        *(("cp1252", text) for text in ("NESTLÉ® NESCAFÉ®", "Fuß…", "CASSÉ\xa0!", "«\xa0cassé\xa0»")),
        ("cp1251", "\u041d\u0456"),
        *(("cp866", text) for text in ("тип", "шов")),
        ("cp1252", "AMANHÃ…"),
        ("gbk", "状态"),
        ("gbk", "A1位"),
        ("cp1252", "cafÃ©"),
        ("utf-8", "cafÃ©"),
        ("utf-16-le", "\u6f74\u6e72\u0a0d"),
        ("utf-16-le", "\ua9c3"),
    ],
)
def test_bytes_are_read_in_the_named_encoding(encoding, text):
    assert parse_notes(text.encode(encoding), Path("a.txt"), encoding=encoding) == [Note(text)]
