"""A checkpoint file: the back of one version, as safetensors.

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

from splittune.common.errors import InvalidInputError
from splittune.job.architecture import WeightShapes
from splittune.model import tensor_files
from splittune.model.weight_arrays import WeightArrays
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion

FORMAT_VERSION = 2
_LIVE_PREFIX = "live."


@dataclass(frozen=True)
class CheckpointFile:
    pool_version: PoolVersion
    weights: dict[WeightKind, WeightArrays]  # Views of the file.

    def get_weights(self, kind: WeightKind) -> WeightArrays:
        if kind not in self.weights:
            raise InvalidInputError(
                f"the checkpoint of version={self.pool_version.version} has no {kind} weights; "
                "one that the pool pinned automatically, or with release 0.2.0, has only the average"
            )
        return self.weights[kind]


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
    """The result outlives the file's name. Raises InvalidInputError."""
    tensors, metadata = tensor_files.map_tensors(path, is_copy_on_write=True)  # As PyTorch requires.
    weights = {
        kind: {name.removeprefix(_LIVE_PREFIX): tensors[name] for name in names}
        for kind, names in _group_names(list(tensors), metadata).items()
    }
    return CheckpointFile(decode_pool_version(metadata), weights)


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
