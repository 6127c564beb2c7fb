"""Parses JSON Lines and JSON arrays, one row at a time. Errors name the file, line and cause."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

from splittune.notes.text_files import MAX_LINE_CHARACTERS, Line, build_line_error

_WHITESPACE = re.compile(r"\s*")


def parse_json_lines(lines: Iterator[Line], path: Path) -> Iterator[tuple[int, object]]:
    for line_number, line in lines:
        if line.strip():
            try:
                yield line_number, json.loads(line)  # Unlike msgspec, it reads the NaN that Python writes.
            except (ValueError, RecursionError) as error:
                detail = error.msg if isinstance(error, json.JSONDecodeError) else error
                cause = f"expected one JSON object per line, or one array of objects ({detail}): {line!r:.60}"
                raise build_line_error(path, line_number, cause) from error


def parse_json_array(chunks: Iterator[str], path: Path) -> Iterator[tuple[int, object]]:
    """Yield each element with its line number. MAX_LINE_CHARACTERS limits an element, not a line."""
    decoder = json.JSONDecoder()
    text, offset, line_number = "", 0, 1

    def advance_to(end: int) -> None:
        """Move past end and any whitespace, and buffer more than the longest element."""
        nonlocal text, offset, line_number
        while True:
            match = _WHITESPACE.match(text, end)
            assert match is not None
            line_number += text.count("\n", offset, match.end())
            offset = match.end()
            if len(text) - offset > MAX_LINE_CHARACTERS or not (chunk := next(chunks, "")):
                return
            text, offset, end = text[offset:] + chunk, 0, 0

    def skip_token(token: str) -> bool:
        if is_found := text.startswith(token, offset):
            advance_to(offset + 1)
        return is_found

    advance_to(0)
    skip_token("[")
    is_first = True
    while not skip_token("]"):
        if not is_first and not skip_token(","):
            raise build_line_error(path, line_number, "expected ',' or ']' in the JSON array")
        is_first = False
        try:
            element, end = decoder.raw_decode(text, offset)
            if end - offset > MAX_LINE_CHARACTERS:
                raise ValueError("too long")
        except (ValueError, RecursionError) as error:
            detail = error.msg if isinstance(error, json.JSONDecodeError) else error
            cause = f"invalid JSON ({detail}), or an element of more than {MAX_LINE_CHARACTERS:,} characters"
            raise build_line_error(path, line_number, cause) from error
        yield line_number, element
        advance_to(end)
    if offset < len(text):
        raise build_line_error(path, line_number, "unexpected text after the JSON array")
