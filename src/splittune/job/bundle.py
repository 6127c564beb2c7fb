"""The bundle: every file that a device downloads, and the interface of its ONNX graph.

| File                | Content                                                                    |
|---------------------|----------------------------------------------------------------------------|
| `bundle.json`       | `BundleManifest`                                                           |
| `front.onnx`        | The front's blocks, without their weights                                  |
| `front.safetensors` | The float32 base value of each tensor in `BundleManifest.tensors`          |
| `embedding.npy`     | Frozen `[vocabulary_size, hidden_size]`; see `decode_embedding`            |
| `tokenizer.json`    | Encode with `add_special_tokens=False`                                     |

Format 2 adds `start_of_text_id` and bfloat16 embeddings. A bundle that needs neither has format 1.

One run of `front.onnx` computes both perturbed passes, so each weight is read once.

| Input         | Type                                | Value                                          |
|---------------|-------------------------------------|------------------------------------------------|
| `embedded`    | float32 `[token_count, hidden_size]`| Embedding rows of the packed notes' inputs     |
| `positions`   | int64 `[token_count]`               | 0, 1, 2, ..., restarting at 0 in each note     |
| `signs`       | float32 `[sign_count]`              | The direction; every element is +1 or -1       |
| `epsilon`     | float32 `[1]`                       | 0 gives the unperturbed front                  |
| a tensor name | float32, the tensor's shape         | Current weights; read in place, never written  |

`signs` concatenates one sign vector per dimension of each tensor, in the order of `tensors`. A matrix
`[row_count, column_count]` takes `u` (row_count signs) and then `v` (column_count signs); its direction
is `outer(u, v)`. The graph derives the causal attention mask of each note from `positions`, and holds
the frozen position embedding if the model has one.

The only output is `activations`, float32 `[2, token_count, hidden_size]`: the front at
`weights + epsilon * direction`, then at `weights - epsilon * direction`.
"""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.checked_file import DamagedFileError
from splittune.common.errors import InvalidInputError
from splittune.job.device_settings import DeviceSettings

BUNDLE_FORMAT_VERSIONS = (1, 2)

MANIFEST_FILE_NAME = "bundle.json"
GRAPH_FILE_NAME = "front.onnx"
WEIGHTS_FILE_NAME = "front.safetensors"
EMBEDDING_FILE_NAME = "embedding.npy"
TOKENIZER_FILE_NAME = "tokenizer.json"
# Only in jobs of releases 0.3.0 and 0.3.1. Their devices never run it, but consider their bundle outdated if
# they hold it and the pool does not list it.
LEGACY_GRAPH_FILE_NAME = "front-int8.onnx"
BUNDLE_FILE_NAMES = (
    MANIFEST_FILE_NAME,
    GRAPH_FILE_NAME,
    WEIGHTS_FILE_NAME,
    EMBEDDING_FILE_NAME,
    TOKENIZER_FILE_NAME,
)
_BASE_FILE_NAMES = (WEIGHTS_FILE_NAME, EMBEDDING_FILE_NAME, TOKENIZER_FILE_NAME)

EMBEDDED_INPUT_NAME = "embedded"
POSITIONS_INPUT_NAME = "positions"
SIGNS_INPUT_NAME = "signs"
EPSILON_INPUT_NAME = "epsilon"
ACTIVATIONS_OUTPUT_NAME = "activations"


def compute_base_digest(get_sha256: Callable[[str], str]) -> str:
    """Return `BundleManifest.base_digest`. get_sha256 gives the hexadecimal SHA-256 of a file, by name."""
    hashes = "".join(map(get_sha256, _BASE_FILE_NAMES))
    return hashlib.sha256(bytes.fromhex(hashes)).hexdigest()[:32]


def verify_base_digest(bundle_directory: Path, base_digest: str, get_sha256: Callable[[str], str]) -> None:
    if compute_base_digest(get_sha256) != base_digest:
        raise DamagedFileError(
            f"{bundle_directory} is damaged: {', '.join(_BASE_FILE_NAMES)} do not have "
            f"base_digest={base_digest}; restore them from another copy of the job"
        )


def decode_embedding(rows: npt.NDArray[Any]) -> npt.NDArray[np.float32]:
    """Convert rows of embedding.npy exactly. They are float32, float16, or the bits of bfloat16 as uint16."""
    if rows.dtype == np.uint16:
        bits: npt.NDArray[np.uint32] = np.left_shift(rows, 16, dtype=np.uint32)
        return bits.view(np.float32)
    return rows.astype(np.float32)


class NoteDelimiters(NamedTuple):
    """The ids of the tokens before and after each note."""

    start_id: int
    end_id: int


class TensorSpecification(msgspec.Struct, frozen=True):
    """One trainable tensor of the front: a vector, or a matrix [output_size, input_size]."""

    name: str
    shape: tuple[int, ...]


class BundleManifest(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    job_id: str
    base_digest: str  # Opaque; identifies the base front, the embedding and the tokenizer.
    hidden_size: int
    vocabulary_size: int
    max_position_count: int  # Every element of `positions` must be below it.
    start_of_text_id: int | msgspec.UnsetType = msgspec.UNSET  # Absent if it equals end_of_text_id.
    end_of_text_id: int
    device: DeviceSettings
    tensors: tuple[TensorSpecification, ...]

    @property
    def delimiters(self) -> NoteDelimiters:
        start_id = self.end_of_text_id if self.start_of_text_id is msgspec.UNSET else self.start_of_text_id
        return NoteDelimiters(start_id, self.end_of_text_id)

    @property
    def sign_count(self) -> int:
        return sum(sum(tensor.shape) for tensor in self.tensors)


class _FormatHeader(msgspec.Struct):
    format_version: int


def load_manifest(bundle_directory: Path) -> BundleManifest:
    """Read and validate bundle.json. Raises InvalidInputError, or OSError if the file is unreadable."""
    path = bundle_directory / MANIFEST_FILE_NAME
    content = path.read_bytes()
    try:
        format_version = msgspec.json.decode(content, type=_FormatHeader).format_version
        if format_version not in BUNDLE_FORMAT_VERSIONS:
            raise InvalidInputError(
                f"format_version={format_version} must be one of {BUNDLE_FORMAT_VERSIONS}; upgrade splittune"
            )
        return msgspec.json.decode(content, type=BundleManifest)
    except (msgspec.DecodeError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def encode_manifest(manifest: BundleManifest) -> bytes:
    """Return the content of bundle.json."""
    return msgspec.json.format(msgspec.json.encode(manifest)) + b"\n"
