"""A checkpoint file: the trained weights of one version (see `job.adapters`), as safetensors.

The file has one or both `WeightKind`s. The first has the canonical names, and the metadata's `weights` says
which it is. If the live weights follow the average, their names start with `live.`. Each kind's tensors are
contiguous and sorted by name. Format 1 has only the first kind, which is the average.
"""

import hashlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.common.errors import InvalidInputError
from splittune.job.architecture import WeightShapes
from splittune.model import tensor_files
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion

FORMAT_VERSION = 2
_LIVE_PREFIX = "live."
_Tensors = Mapping[str, npt.NDArray[np.float32]]


@dataclass(frozen=True)
class CheckpointFile:
    pool_version: PoolVersion
    weights: Mapping[WeightKind, _Tensors]

    def get_weights(self, kind: WeightKind) -> _Tensors:
        if kind not in self.weights:
            raise InvalidInputError(
                f"the checkpoint of version={self.pool_version.version} has no {kind} weights; "
                "a pin of release 0.2.0, and an automatic one of a release before 0.4.0, has only the average"
            )
        return self.weights[kind]


class _TensorGroup(_Tensors):
    """Some tensors by their canonical names. It reads one only when that is looked up."""

    def __init__(self, tensors: _Tensors, names: Sequence[str]) -> None:
        self._tensors = tensors
        self._names = {name.removeprefix(_LIVE_PREFIX): name for name in names}

    def __len__(self) -> int:
        return len(self._names)

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __getitem__(self, name: str) -> npt.NDArray[np.float32]:
        return self._tensors[self._names[name]]


def write_checkpoint(
    path: Path,
    pool_version: PoolVersion,
    shapes: WeightShapes,
    weights: Mapping[WeightKind, Mapping[str, npt.NDArray[np.float32]]],
) -> None:
    """Write a file without syncing it. Looks up one tensor at a time."""
    kinds = [kind for kind in WeightKind if kind in weights]
    tensors = {
        prefix + name: (kind, name)
        for prefix, kind in zip(("", _LIVE_PREFIX), kinds, strict=False)
        for name in sorted(shapes)
    }
    metadata = {
        "format_version": str(FORMAT_VERSION),
        "pool_version": msgspec.json.encode(pool_version).decode(),
        "weights": kinds[0].value,
    }
    with path.open("wb") as file:
        file.write(tensor_files.encode_header({key: shapes[tensors[key][1]] for key in tensors}, metadata))
        for kind, name in tensors.values():
            file.write(np.ascontiguousarray(weights[kind][name]).data)


def map_checkpoint(path: Path) -> CheckpointFile:
    """For a temporary file, whose name the result outlives. Raises InvalidInputError."""
    tensors, metadata = tensor_files.map_tensors(path, is_copy_on_write=True)  # As PyTorch requires.
    weights = {kind: dict(group) for kind, group in _group_tensors(tensors, metadata).items()}
    return CheckpointFile(decode_pool_version(metadata), weights)


def open_checkpoint(path: Path, sha256: str | None = None) -> CheckpointFile:
    """Read the file once. This call and each look-up of a tensor raise DamagedFileError if it has changed."""
    file = CheckedFile(path)
    if sha256 not in (None, file.sha256):
        raise DamagedFileError(f"{path} is damaged: it has sha256={file.sha256}; expected {sha256}")
    tensors = tensor_files.CheckedTensorReader(file)
    return CheckpointFile(decode_pool_version(tensors.metadata), _group_tensors(tensors, tensors.metadata))


def _group_tensors(tensors: _Tensors, metadata: Mapping[str, str]) -> dict[WeightKind, _Tensors]:
    return {
        kind: _TensorGroup(tensors, names) for kind, names in _group_names(list(tensors), metadata).items()
    }


def decode_pool_version(metadata: Mapping[str, str]) -> PoolVersion:
    """Return the version in a checkpoint's safetensors metadata. Raises InvalidInputError."""
    if (format_version := metadata.get("format_version")) not in ("1", str(FORMAT_VERSION)):
        raise InvalidInputError(
            f"the checkpoint has format_version={format_version}; expected 1 or {FORMAT_VERSION}"
        )
    try:
        return msgspec.json.decode(metadata.get("pool_version", ""), type=PoolVersion)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"the checkpoint has an invalid pool_version: {error}") from error


def digest_checkpoint(chunks: Iterator[bytes]) -> tuple[PoolVersion, dict[WeightKind, str]]:
    """Consume a file in chunks, and return its version and the SHA-256 of each kind's values."""
    chunk = b""
    while len(chunk) < (data_offset := tensor_files.get_data_offset(chunk)):
        chunk += _read_chunk(chunks)
    entries, metadata = tensor_files.decode_header(chunk)
    pool_version, digests = decode_pool_version(metadata), {}
    chunk, offset = chunk[data_offset:], 0
    for kind, names in _group_names(list(entries), metadata).items():
        digest, stop = hashlib.sha256(), max(entries[name].data_offsets[1] for name in names)
        while offset < stop:
            chunk = chunk or _read_chunk(chunks)
            values, chunk = chunk[: stop - offset], chunk[stop - offset :]
            digest.update(values)
            offset += len(values)
        digests[kind] = digest.hexdigest()
    if chunk or any(chunks):
        raise InvalidInputError("the checkpoint continues after its last tensor")
    return pool_version, digests


def _read_chunk(chunks: Iterator[bytes]) -> bytes:
    if (chunk := next(chunks, None)) is None:
        raise InvalidInputError("the checkpoint is truncated")
    return chunk


def _group_names(names: Sequence[str], metadata: Mapping[str, str]) -> dict[WeightKind, list[str]]:
    first_kind = WeightKind.LIVE if metadata.get("weights") == WeightKind.LIVE else WeightKind.AVERAGE
    groups = {first_kind: [name for name in names if not name.startswith(_LIVE_PREFIX)]}
    live_names = [name for name in names if name.startswith(_LIVE_PREFIX)]
    return groups | {WeightKind.LIVE: live_names} if live_names else groups
