"""Decodes a user's text file in chunks, also while it grows. Errors name the file, line and cause."""

import codecs
import io
import json
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from splittune.common.errors import InvalidInputError

MAX_LINE_CHARACTERS = 2**20
_CHUNK_BYTES = 2**18
_BYTE_ORDER_MARKS = (codecs.BOM_UTF8, codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, codecs.BOM_UTF32_BE)
_DECODING_HINT = (
    "save the file as CSV, JSON Lines or plain text in UTF-8, or pass its encoding, such as "
    "--encoding cp1252 for Windows-1252"
)

Line = tuple[int, str]  # The line number, and the content without its line ending.


def build_line_error(path: Path, line_number: int, cause: str) -> InvalidInputError:
    return InvalidInputError(f"{path}, line {line_number}: {cause}")


def open_input_file(path: Path) -> BinaryIO:
    if path.is_dir():
        raise InvalidInputError(f"{path} is a directory; expected a file")
    return path.open("rb")


def read_lines(path: Path, encoding: str) -> Iterator[Line]:
    """Yield the lines of a complete file."""
    reader = TextReader(path, encoding)
    with open_input_file(path) as file:
        yield from reader.split_lines(reader.read_chunks(file, is_complete=True), is_complete=True)


class TextReader:
    """Each call continues where the previous one reached the end of the file. An error ends its use."""

    def __init__(self, path: Path, encoding: str) -> None:
        """encoding applies unless a byte-order mark identifies UTF-8, UTF-16 or UTF-32."""
        self._path = path
        self._encoding = encoding
        self._decoder: io.IncrementalNewlineDecoder | None = None
        self._line_count = 0
        self._partial_line = ""
        self.has_unterminated_line = False  # The last line that was returned has no line ending.
        self.checksum = 0  # The CRC-32 of the bytes that were read.

    @property
    def has_held_line(self) -> bool:
        return bool(self._partial_line)

    def read_chunks(self, file: BinaryIO, *, is_complete: bool) -> Iterator[str]:
        """Yield text with "\\n" as line ending. Unless is_complete, a partial character is held back."""
        while True:
            content = file.read(_CHUNK_BYTES)
            self.checksum = zlib.crc32(content, self.checksum)
            if text := self._decode_chunk(content, is_final=is_complete and not content):
                yield text
            if not content:
                return

    def split_lines(self, chunks: Iterator[str], *, is_complete: bool) -> Iterator[Line]:
        """Yield the lines of `read_chunks`. Unless is_complete, an unterminated line is held back."""
        for text in chunks:
            first_line_number = self._line_count - text.count("\n") + 1
            lines = (self._partial_line + text).split("\n")
            if len(lines[0]) > MAX_LINE_CHARACTERS:  # The other lines are shorter than a chunk.
                cause = f"the line exceeds the limit of {MAX_LINE_CHARACTERS:,} characters"
                raise build_line_error(self._path, first_line_number, cause)
            if self.has_unterminated_line:
                if lines.pop(0):
                    raise LineExtendedError
                self.has_unterminated_line = False
                first_line_number += 1
            self._partial_line = lines.pop()
            for line_number, line in enumerate(lines, first_line_number):
                yield line_number, line.removeprefix("\ufeff")  # Concatenated files repeat the mark.
        if is_complete and self._partial_line:
            line, self._partial_line, self.has_unterminated_line = self._partial_line, "", True
            yield self._line_count + 1, line.removeprefix("\ufeff")

    def _decode_chunk(self, content: bytes, *, is_final: bool) -> str:
        if self._decoder is None:
            if not content:
                return ""
            if content.startswith(_BYTE_ORDER_MARKS):  # Without one, the call would guess.
                self._encoding = json.detect_encoding(content)
            decoder = codecs.getincrementaldecoder(self._encoding)()
            self._decoder = io.IncrementalNewlineDecoder(decoder, translate=True)
        try:
            text = self._decoder.decode(content, is_final)
        except UnicodeDecodeError as error:
            name = self._encoding.removesuffix("-sig").upper()
            cause = f"byte 0x{error.object[error.start]:02x} is not valid {name}"
            prefix = error.object[: error.start].decode(error.encoding, "replace")
            raise self._build_decode_error(prefix, cause) from error
        except UnicodeError as error:
            raise self._build_decode_error("", str(error)) from error
        if (offset := text.find("\0")) >= 0:
            raise self._build_decode_error(text[:offset], "contains a NUL byte, as UTF-16 does (utf-16-le)")
        self._line_count += text.count("\n")
        return text

    def _build_decode_error(self, prefix: str, cause: str) -> InvalidInputError:
        line_number = self._line_count + prefix.count("\n") + 1
        return build_line_error(self._path, line_number, f"{cause}; {_DECODING_HINT}")


class LineExtendedError(Exception):
    """A line that was returned as the last one of a complete file has since grown."""
