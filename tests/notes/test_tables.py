"""Tables in which a row may be a header, or a quote may join rows."""

import pytest

from splittune.common.errors import InvalidInputError
from tests.notes.test_reader import parse_notes


@pytest.fixture
def parse_texts(tmp_path):
    return lambda content: [note.text for note in parse_notes(content.encode(), tmp_path / "a.csv")]


def mark_as_valid_csv(content):
    mark = pytest.mark.xfail(strict=True, reason="a correct writer produces the same bytes (journal/0803)")
    return pytest.param(content, marks=mark)


@pytest.mark.parametrize("header", ["text,time", "Text,created_at", mark_as_valid_csv("text,Created at")])
def test_header_that_shares_only_a_moved_text_column_is_an_error(parse_texts, header):
    with pytest.raises(InvalidInputError, match="line 3: the row may be data, or a header"):
        parse_texts(f"id,text\n1,bin empty\n{header}\npallet damaged,12:30\n")


@pytest.mark.parametrize(
    "rows",
    [["text,ok", "text,done"], ["voice,ok", "text,bin empty", "text,done"], ["voice,ok", "voice,text"]],
)
def test_column_with_the_value_text_is_data(parse_texts, rows):
    assert parse_texts("\n".join(["type,text", *rows])) == [row.partition(",")[2] for row in rows]


@pytest.mark.parametrize(
    "content",
    [
        'id,text\n1,"fragile, top\n2,bin empty\n3,pipe 12"\n',
        'text;site\n"fragile;north\nwet; pipe 12";south\n',
        mark_as_valid_csv('id,text\n1,"fragile\n2,4 pipes of 12"\n'),
    ],
)
def test_stray_quote_among_notes_that_contain_the_delimiter_is_an_error(parse_texts, content):
    with pytest.raises(InvalidInputError, match="a quote joins the rows"):
        parse_texts(content)


@pytest.mark.parametrize("text", ["damaged, wet\nbins A1,A2", "short, again\n1,000 cases"])
def test_quoted_prose_with_a_delimiter_in_each_line_is_one_note(parse_texts, text):
    assert parse_texts(f'id,text\n1,"{text}"\n') == [text]


@pytest.mark.parametrize(
    ("template", "text"),
    [
        ('id,text\n1,"{}"\n', "carton wet, reweighed\n2,5 kg missing"),
        ('id,text\n1,"{}"\n', "carton wet, reweighed\nA1,A2 empty"),
        ('id,text\n1,"{}"\n', "torn\n2,5 kg missing\n12:30,checked by Bob"),
        ('id,text,site\n1,"{}",north\n', "2,5 kg missing\nbolts,nuts missing"),
        ('text;site\n"{}";north\n', "see 3;4\nwet; torn"),
    ],
)
def test_quoted_prose_whose_lines_do_not_fit_the_columns_is_one_note(parse_texts, template, text):
    assert parse_texts(template.format(text)) == [text]


@pytest.mark.parametrize(
    "content",
    [
        "text;device_id;site\nbin empty;h1;north\npallet damaged,h1,north\n",
        "text;site\nbin empty;north\ntext,site\npallet damaged,north\n",
        "id,text,comment\n1,ok,\n2,bin 4 empty, picked from reserve,\n",
        "id,text,comment\n1,ok,\n2,box wet,  torn,\n",
        "id;text;comment\n1;ok;\n2;carton humide ; a retourner;\n",
        'id,text,comment\n1,ok,\n2,label says, "fragile",\n',
        pytest.param(
            "id,text,site\n1,line one\nline two,north\n",
            marks=pytest.mark.xfail(strict=True, reason="rows may omit their last fields (journal/1101)"),
        ),
    ],
)
def test_row_that_is_split_wrongly_is_an_error(parse_texts, content):
    with pytest.raises(InvalidInputError, match=r"line 3: the row has \d fields"):
        parse_texts(content)


@pytest.mark.parametrize(
    ("template", "text"),
    [
        ("text;site\n{}\n", "wet, torn"),
        ("text;device_id;site\n{}\n", "2,5 kg missing"),
        ('text;site\n"{}"\n', "bins A1,A2"),
        ("id,text,comment\n1,{},ok,,\n", "torn"),
        ("id, text, comment\n1, {}, ok,\n", "torn"),
        ("text,site,\n{}, north,\n", "torn"),
        ('id,text,comment\n1,"{}", ok,\n', "wet, torn"),
        ('id,text,comment\n1,{},"box torn, rewrapped",\n', "torn"),
        ('id,text,comment\n1,{},ok,\n2,,"wet, torn",\n', "torn"),
    ],
)
def test_row_may_omit_or_add_empty_fields(parse_texts, template, text):
    assert parse_texts(template.format(text)) == [text]


def test_unused_column_may_fill_the_limit_of_a_row(parse_texts):
    assert parse_texts(f"photo,text\n{'A' * 1_000_000},bin empty\n") == ["bin empty"]
