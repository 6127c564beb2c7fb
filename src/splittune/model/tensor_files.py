"""Safetensors files of float32 tensors that need not fit in memory.

The `safetensors` package writes a file only from tensors that all exist at once, and copies what it reads
into NumPy.
"""

import math
import mmap
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.checked_file import CheckedFile
from splittune.common.errors import InvalidInputError

SIZE_FIELD_BYTES = 8  # The header follows its size, and the tensors follow the header.
_METADATA_KEY = "__metadata__"
_DTYPE = np.dtype("<f4")
_ALIGNMENT_BYTES = 64


class TensorEntry(msgspec.Struct, frozen=True):
    dtype: Literal["F32"]
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def encode_header(shapes: Mapping[str, tuple[int, ...]], metadata: Mapping[str, str]) -> bytes:
    """Return the start of a file. The tensors' values follow it in the order of shapes."""
    table: dict[str, object] = {_METADATA_KEY: metadata}
    offset = 0
    for name, shape in shapes.items():
        start, offset = offset, offset + _DTYPE.itemsize * math.prod(shape)
        table[name] = TensorEntry("F32", shape, (start, offset))
    header = msgspec.json.encode(table)
    header += b" " * (-(SIZE_FIELD_BYTES + len(header)) % _ALIGNMENT_BYTES)
    return len(header).to_bytes(SIZE_FIELD_BYTES, "little") + header


def get_data_offset(content: bytes | mmap.mmap) -> int:
    """Return the offset of the first tensor, given at least the file's first SIZE_FIELD_BYTES bytes."""
    return SIZE_FIELD_BYTES + int.from_bytes(content[:SIZE_FIELD_BYTES], "little")


def decode_header(content: bytes | mmap.mmap) -> tuple[dict[str, TensorEntry], dict[str, str]]:
    """Return the entries by tensor name, and the metadata. Raises InvalidInputError."""
    try:
        table = msgspec.json.decode(content[SIZE_FIELD_BYTES : get_data_offset(content)], type=dict)
        metadata = msgspec.convert(table.pop(_METADATA_KEY, {}), dict[str, str])
        return msgspec.convert(table, dict[str, TensorEntry]), metadata
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"invalid header of a float32 safetensors file: {error}") from error


def map_tensors(
    path: Path, *, is_copy_on_write: bool = False
) -> tuple[dict[str, npt.NDArray[np.float32]], dict[str, str]]:
    """Return views of the tensors, by default read-only, and the metadata. Raises InvalidInputError."""
    try:
        with path.open("rb") as file:
            mapping = mmap.mmap(
                file.fileno(), 0, access=mmap.ACCESS_COPY if is_copy_on_write else mmap.ACCESS_READ
            )
        entries, metadata = decode_header(mapping)
        data_offset = get_data_offset(mapping)
        return {
            name: np.ndarray(entry.shape, _DTYPE, mapping, data_offset + entry.data_offsets[0])
            for name, entry in entries.items()
        }, metadata
    except (InvalidInputError, ValueError, TypeError) as error:  # The last two mean that it is too short.
        raise InvalidInputError(f"{path} is damaged: {error}") from error


class TensorReader(Mapping[str, npt.NDArray[np.float32]]):
    """Each look-up reads one tensor into memory that the file cannot change. Raises InvalidInputError."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._data_offset = get_data_offset(self._read_bytes(0, SIZE_FIELD_BYTES).tobytes())
        header = self._read_bytes(0, self._data_offset).tobytes()
        try:
            self._entries, self.metadata = decode_header(header)
        except InvalidInputError as error:
            raise InvalidInputError(f"{path} is damaged: {error}") from error

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __contains__(self, name: object) -> bool:
        return name in self._entries

    def __getitem__(self, name: str) -> npt.NDArray[np.float32]:
        entry = self._entries[name]
        offset, size_bytes = (
            self._data_offset + entry.data_offsets[0],
            _DTYPE.itemsize * math.prod(entry.shape),
        )
        return self._read_bytes(offset, size_bytes).view(_DTYPE).reshape(entry.shape)

    def _read_bytes(self, offset: int, size_bytes: int) -> npt.NDArray[np.uint8]:
        content = np.fromfile(self._path, np.uint8, min(size_bytes, self._path.stat().st_size), offset=offset)
        if len(content) != size_bytes:
            raise InvalidInputError(f"{self._path} is damaged: it lacks {size_bytes=} at {offset=}")
        return content


class CheckedTensorReader(TensorReader):
    """A look-up raises DamagedFileError if the tensor has changed since file was opened."""

    def __init__(self, file: CheckedFile) -> None:
        self._file = file
        super().__init__(file.path)

    def _read_bytes(self, offset: int, size_bytes: int) -> npt.NDArray[np.uint8]:
        return np.frombuffer(self._file.read_range(offset, offset + size_bytes), np.uint8)
