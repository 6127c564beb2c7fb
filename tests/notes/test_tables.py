"""RFC 4180, and the dialects in which databases export a table."""

import csv
import io
import random

import pytest

from splittune.common.errors import InvalidInputError
from splittune.notes.formats import NotesFormat
from splittune.notes.reader import Note, NotesReader
from tests.notes.test_reader import parse_notes

TEXTS = ['cut to 6" by hand', "two\nlines", "wet, torn", "C:\\new", "a\tb", '"fragile"']
# Each export has TEXTS at the site north, with one NULL note.
EXPORTS = {
    "backslash": (
        '"text","site"\n"cut to 6\\" by hand","north"\n"two\\\nlines","north"\n\\N,"north"\n'
        '"wet, torn","north"\n"C:\\\\new","north"\n"a\tb","north"\n"\\"fragile\\"","north"\n'
    ),
    "unquoted-backslash": (
        'text\tsite\ncut to 6" by hand\tnorth\ntwo\\r\\nlines\tnorth\n\\N\tnorth\nwet, torn\tnorth\n'
        'C:\\\\new\tnorth\na\\tb\tnorth\n"fragile"\tnorth\n'
    ),
    "standard": (
        'text\tsite\n"cut to 6"" by hand"\tnorth\n"two\nlines"\tnorth\nNULL\tnorth\nwet, torn\tnorth\n'
        'C:\\new\tnorth\n"a\tb"\tnorth\n"""fragile"""\tnorth\n'
    ),
}


@pytest.fixture
def parse_texts(tmp_path):
    return lambda content, name="a.csv", **options: [
        note.text for note in parse_notes(content.encode(), tmp_path / name, **options)
    ]


@pytest.mark.parametrize("dialect", EXPORTS)
def test_export_is_refused_without_its_dialect_and_read_with_it(parse_texts, dialect):
    with pytest.raises(InvalidInputError, match=rf"line \d: .*--csv-dialect.* {dialect} "):
        parse_texts(EXPORTS[dialect])
    assert parse_texts(EXPORTS[dialect], csv_dialect=dialect) == TEXTS


@pytest.mark.parametrize(
    ("content", "dialect", "expected_texts"),
    [
        ('text,site\n"C:\\\\bins",x\n', "backslash", ["C:\\bins"]),
        ('text,site\n"two\\\nlines",x\n', "backslash", ["two\nlines"]),
        ("site\ttext\nx\ttwo\\\nlines\n", "unquoted-backslash", ["two\nlines"]),
        ("text\ntwo\\nlines\n\\\\N\n", "unquoted-backslash", ["two\nlines", "\\N"]),
        ('text,site\n"two\r\\\nlines\\\n\\\nend",x\n', "backslash", ["two\nlines\n\nend"]),
        ("text,site\nwet\\, torn,x\n", "unquoted-backslash", ["wet, torn"]),
        ('site\ttext\nx\t"wet\ny\tpipe 12"\n', "unquoted", ['"wet', 'pipe 12"']),
        ('text|site\n"wet" box|x\n', "unquoted", ['"wet" box']),
    ],
)
def test_one_value_of_another_dialect_is_refused_without_it(parse_texts, content, dialect, expected_texts):
    with pytest.raises(InvalidInputError, match=rf"line 2: .*--csv-dialect.* {dialect} "):
        parse_texts(content, "a.tsv")
    assert parse_texts(content, "a.tsv", csv_dialect=dialect) == expected_texts


@pytest.mark.parametrize("delimiter", ["\t", "|"])
@pytest.mark.parametrize("texts", [['"fragile"', "bin empty"], ['cut to 6"', '"do not stack"']])
def test_quoted_note_in_an_unquoted_export_is_refused_without_its_dialect(parse_texts, delimiter, texts):
    content = "".join(f"{text}{delimiter}site\n" for text in ["text", *texts])
    with pytest.raises(InvalidInputError, match=r"line 3: .*--csv-dialect.* unquoted "):
        parse_texts(content)
    assert parse_texts(content, csv_dialect="unquoted") == texts


@pytest.mark.parametrize(
    "rows",
    [
        '"bin empty"\n"wet, torn"\n"ok"',  # PostgreSQL's FORCE_QUOTE
        '"bin empty"\n"wet, torn"\nok',  # sqlite3 -csv
        'bin empty\n"wet, torn"\nok',  # Excel
    ],
)
def test_tab_separated_output_of_a_quoting_writer_needs_no_dialect(parse_texts, rows):
    content = "".join(f"{row}\tsite\n" for row in ["text", *rows.split("\n")])
    assert parse_texts(content) == ["bin empty", "wet, torn", "ok"]


def test_dialect_applies_to_an_export_without_a_header(parse_texts):
    content = "two\\nlines\n\\N\nC:\\\\new\n"
    assert parse_texts(content, "a.txt") == ["two\\nlines", "C:\\\\new"]
    assert parse_texts(content, "a.txt", csv_dialect="unquoted-backslash") == ["two\nlines", "C:\\new"]
    for content, dialect in (("two\\\nlines\n", "unquoted-backslash"), ('"bin empty"\n', "backslash")):
        with pytest.raises(InvalidInputError, match=r"line 1: .*header"):
            parse_texts(content, "a.txt", csv_dialect=dialect)


@pytest.mark.parametrize("dialect", EXPORTS)
def test_export_that_grows_by_single_bytes_gives_its_notes(tmp_path, dialect):
    reader = NotesReader(tmp_path / "a.csv", NotesFormat(csv_dialect=dialect))
    content = EXPORTS[dialect].replace("\\r\\n", "\\\n").encode()
    notes = [
        note for byte in content for note in reader.read_notes(io.BytesIO(bytes([byte])), is_complete=False)
    ]
    assert [note.text for note in notes] == TEXTS


@pytest.mark.parametrize("null", ["NULL", "\\N", "#N/A", " NULL "])
def test_null_is_an_empty_value(tmp_path, null):
    content = f"text,device_id,site\n{null},h1,north\nNULL scan,{null},{null}\n"
    assert parse_notes(content.encode(), tmp_path / "a.csv") == [Note("NULL scan")]
    assert parse_notes(f"{null}\nNULL scan\n".encode(), tmp_path / "a.txt") == [Note("NULL scan")]


@pytest.mark.parametrize(
    "content",
    [
        "text,site\n----,----\nbin empty,north\n---,north\n\n(2 rows affected)\n",
        "text     \n---------\nbin empty\n---\n\n(2 rows affected)\n",
        "text|site\nbin empty|north\n---|north\n(2 rows)\n",
    ],
)
def test_underline_and_row_count_are_not_notes(parse_texts, content):
    assert parse_texts(content) == ["bin empty", "---"]


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_output_of_a_standard_writer_is_read_exactly(parse_texts, delimiter):
    generator = random.Random(0)
    fragments = ["text", "bin", "2", ",", ", ", ";", '"', "\n", "\t", "y\\n", "\\\\host\\share"]
    texts = [f"<{''.join(generator.choices(fragments, k=6))}>" for _ in range(2000)]
    output = io.StringIO()
    csv.writer(output, delimiter=delimiter).writerows([("id", "text"), *enumerate(texts)])
    assert parse_texts(output.getvalue()) == texts


@pytest.mark.parametrize(
    ("content", "expected_texts"),
    [
        ('id,text\n1,"fragile\n2,4 pipes of 12"\n', ["fragile\n2,4 pipes of 12"]),
        ("id,text\n1,bin empty\ntext,Created at\n", ["bin empty", "Created at"]),
        ("type,text\nvoice,ok\ntext,done\nvoice,text\n", ["ok", "done", "text"]),
        ("id,picker,text\n1,Ann,first\nid,text,operator\n2,second,Bob\n", ["first", "second"]),
        ("text,site,,\nfirst,north\nsecond,north,,\n", ["first", "second"]),
        ("text\nsaved in C:\\temp\n", ["saved in C:\\temp"]),
    ],
)
def test_valid_csv_has_its_standard_reading(parse_texts, content, expected_texts):
    assert parse_texts(content) == expected_texts


@pytest.mark.parametrize(
    "content",
    [
        "text;device_id;site\nbin empty;h1;north\npallet damaged,h1,north\n",
        "text;site\nbin empty;north\ntext,site\npallet damaged,north\n",
        "id,text,comment\n1,ok,\n2,bin 4 empty, picked from reserve,\n",
        "id,text,comment\n1,ok,\n2,bins A1,A2 empty,\n",
        "text,\nok,\nwet, torn\n",
        "id,text,site\n1,line one\nline two,north\n",
        "id,text,site\n1,line one\nline two\nline three,north\n",
        "id,site,text\n1,north,line one\nline two, and more\n",
        "id,text,site\n\n1,line one\nline two, and more,north\n",
        'id,text,comment\n1,ok,\n2,label says, "fragile",\n',
        "text,site\nbin empty,north\nExported on Monday\n",
        "text;site\nbin empty;north\nwet; torn;\n",
    ],
)
def test_row_of_another_width_is_an_error(parse_texts, content):
    with pytest.raises(InvalidInputError, match=r"line 3: the row has \d fields"):
        parse_texts(content)


@pytest.mark.parametrize(
    "content",
    [
        "text,device_id,site\nfirst,h1\nsecond,h2\n",
        "id,text,site\n1,first\n2,second,north\n",
        "id,text,site,comment\n1,first,north\n2,second,north\n",
        "id,text\n1,first,\n2,second,,\n",
        'text,site\n"first","north",\n"second","north",\n',
        "text;site\nfirst;north;\nsecond;north;\n",
        "text\tsite\nfirst\tnorth\t\nsecond\tnorth\n",
    ],
)
def test_row_may_omit_or_add_trailing_empty_fields(parse_texts, content):
    assert parse_texts(content) == ["first", "second"]


def test_unused_column_may_fill_the_limit_of_a_row(parse_texts):
    assert parse_texts(f"photo,text\n{'A' * 1_000_000},bin empty\n") == ["bin empty"]
