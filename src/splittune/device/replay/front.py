"""A device's trainable weights: the base weights plus its acked (seed, scalar) list.

Training, recovery, export and verification all update weights through `Front.apply_steps`.
"""

import hashlib
import itertools
import math
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.common.checked_file import CheckedFile
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.step_rule import DECAY_INTERVAL_STEPS, StepRule
from splittune.device.replay.updates import add_updates, decay_weights, limit_blas_threads
from splittune.job.bundle import WEIGHTS_FILE_NAME, BundleManifest, load_manifest

_BLOCK_ELEMENTS = 2**17  # The temporaries of larger blocks miss the cache, and cost page faults.
_MIN_BLOCK_ROWS = 128  # BLAS packs the column signs once for each block.
# Up to this count, adding all updates to the base again costs less than the page faults of a whole front.
_MAX_REPEATED_UPDATE_COUNT = 256
_HEADER_OFFSET = 8  # A safetensors file starts with the size of its JSON header.


class WeightBlock(NamedTuple):
    name: str
    rows: slice
    values: Float32Array  # Those rows of the tensor.


class _TensorEntry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class Update(NamedTuple):
    seed: int
    coefficient: float


class Front:
    """Defers updates until the weights are read, because a batch costs far less per step.

    A thread other than the one that applies steps must hold `lock` while it uses the weights.
    It allocates the weights when they are first read, and at the latest at step DECAY_INTERVAL_STEPS.
    """

    def __init__(
        self,
        manifest: BundleManifest,
        base_weights: Path | CheckedFile,
        *,
        snapshot_path: Path | None = None,
        applied_scalars: Iterable[float] = (),
        thread_count: int | None = None,
    ) -> None:
        """Start from a safetensors file: the base weights, or a snapshot that includes applied_scalars.

        base_weights is read later too, which raises DamagedFileError if it has changed. thread_count limits
        BLAS.
        """
        self.manifest = manifest
        self.lock = threading.RLock()
        self.is_intact = True  # False after an exception during an update. Reading the weights then raises.
        self._base_file = CheckedFile(base_weights) if isinstance(base_weights, Path) else base_weights
        self._thread_count = thread_count
        self._weights: dict[str, Float32Array] = {}
        if snapshot_path is not None:
            is_base = snapshot_path == self._base_file.path
            self._load_weights(self._base_file if is_base else CheckedFile(snapshot_path))
        self._step_rule = StepRule(manifest.device)
        for scalar in applied_scalars:
            self._step_rule.compute_next_coefficient(scalar)
        self._updates: list[Update] = []  # One for each step since the last decay or the snapshot.
        self._added_count = 0  # The length of the prefix of _updates that _weights includes.

    @property
    def step_count(self) -> int:
        return self._step_rule.step_count

    @property
    def weights(self) -> dict[str, Float32Array]:
        """The current tensors, in manifest order. They are valid until the next `apply_steps`."""
        self.add_pending_updates()
        return self._weights

    @property
    def flat_weights(self) -> Float32Array:
        """The array of which `weights` are views."""
        self.add_pending_updates()
        return self._flat_weights

    def apply_step(self, seed: int, scalar: float) -> None:
        self.apply_steps([(seed, scalar)])

    def apply_steps(self, steps: Iterable[tuple[int, float]]) -> None:
        """Apply (seed, scalar) pairs in order. The result does not depend on when the weights are read."""
        with self.lock:
            self._apply_steps(steps)

    def _apply_steps(self, steps: Iterable[tuple[int, float]]) -> None:
        rule = self._step_rule
        for seed, scalar in steps:
            self._updates.append(Update(seed, rule.compute_next_coefficient(float(scalar))))
            # A batch ends at the next weight decay. Its signs take 50 MB for a front of 100M weights.
            if rule.step_count % DECAY_INTERVAL_STEPS == 0:
                self.add_pending_updates()
                self._updates, self._added_count = [], 0
                if decay_fraction := rule.compute_decay_fraction():
                    self.is_intact = False
                    for name, rows, base_values in _read_blocks(self.manifest, self._base_file):
                        decay_weights(self._weights[name][rows], base_values, decay_fraction)
                    self.is_intact = True

    def iterate_blocks(self) -> Iterator[WeightBlock]:
        """Return the current weights in manifest order. After few steps, this does not allocate `weights`."""
        if self._weights or len(self._updates) > _MAX_REPEATED_UPDATE_COUNT:
            return _split_weights(self.weights)
        return self._add_updates(_read_blocks(self.manifest, self._base_file), self._updates)

    def compute_digest(self) -> str:
        """Return the hexadecimal SHA-256 of the weights as little-endian float32, in manifest order."""
        digest = hashlib.sha256()
        for block in self.iterate_blocks():
            digest.update(block.values.data)
        return digest.hexdigest()

    def add_pending_updates(self) -> None:
        """Allocate the weights if necessary, and add the deferred updates to them."""
        with self.lock:
            self._add_pending_updates()

    def _add_pending_updates(self) -> None:
        if not self.is_intact:
            raise SplittuneError("an update of the front was interrupted; replay it into a new Front")
        if not self._weights:
            self._load_weights(self._base_file)
        if updates := self._updates[self._added_count :]:
            self.is_intact = False
            for _ in self._add_updates(_split_weights(self._weights), updates):
                pass
            self._added_count, self.is_intact = len(self._updates), True

    def _load_weights(self, file: CheckedFile) -> None:
        sizes = [math.prod(tensor.shape) for tensor in self.manifest.tensors]
        self._flat_weights: Float32Array = np.empty(sum(sizes), "<f4")
        views = np.split(self._flat_weights, np.cumsum(sizes)[:-1])
        weights = {
            tensor.name: view.reshape(tensor.shape)
            for tensor, view in zip(self.manifest.tensors, views, strict=True)
        }
        for name, rows, values in _read_blocks(self.manifest, file):
            weights[name][rows] = values
        self._weights = weights

    def _add_updates(self, blocks: Iterable[WeightBlock], updates: list[Update]) -> Iterator[WeightBlock]:
        """Add updates to each block in place, and yield it. blocks covers the front in manifest order."""
        # A zero coefficient is no update: adding it could turn a weight of -0.0 into +0.0.
        updates = [update for update in updates if update.coefficient != 0]
        coefficients = np.array([update.coefficient for update in updates], np.float32)
        signs = np.empty((len(updates), self.manifest.sign_count), np.int8)
        for index, update in enumerate(updates):
            signs[index] = generate_signs(update.seed, self.manifest.sign_count)
        groups = itertools.groupby(blocks, lambda block: block.name)
        for tensor, (_, tensor_blocks) in zip(self.manifest.tensors, groups, strict=True):
            row_signs, column_signs, signs = np.split(signs, [tensor.shape[0], sum(tensor.shape)], axis=1)
            float_column_signs = column_signs.astype(np.float32)
            for block in tensor_blocks:
                values, block_signs = block.values, row_signs[:, block.rows].astype(np.float32)
                if values.ndim == 2:
                    with limit_blas_threads(self._thread_count):
                        add_updates(values, coefficients, block_signs, float_column_signs)
                else:
                    for changes in coefficients[:, None] * block_signs:
                        values += changes
                yield block


def replay_front(bundle_directory: Path, steps: Iterable[tuple[int, float]] = ()) -> Front:
    """Return the bundle's base front after the (seed, scalar) pairs in steps."""
    weights_path = bundle_directory / WEIGHTS_FILE_NAME
    front = Front(load_manifest(bundle_directory), weights_path, snapshot_path=weights_path)
    front.apply_steps(steps)
    return front


def _split_rows(shape: tuple[int, ...]) -> list[slice]:
    block_rows = max(_MIN_BLOCK_ROWS, _BLOCK_ELEMENTS // math.prod(shape[1:]))
    return [slice(start, min(start + block_rows, shape[0])) for start in range(0, shape[0], block_rows)]


def _split_weights(weights: dict[str, Float32Array]) -> Iterator[WeightBlock]:
    for name, weight in weights.items():
        yield from (WeightBlock(name, rows, weight[rows]) for rows in _split_rows(weight.shape))


def read_header(file: CheckedFile) -> memoryview:
    """Return the JSON header of a safetensors file."""
    size_bytes = int.from_bytes(file.read_range(0, _HEADER_OFFSET), "little")
    return file.read_range(_HEADER_OFFSET, _HEADER_OFFSET + size_bytes)


def _read_blocks(manifest: BundleManifest, file: CheckedFile) -> Iterator[WeightBlock]:
    """Yield writable copies of the blocks of a safetensors file, in manifest order.

    The safetensors library maps the whole file, which takes its size of address space and verifies nothing.
    """
    header = read_header(file)
    data_offset = _HEADER_OFFSET + len(header)
    for name, shape in ((tensor.name, tensor.shape) for tensor in manifest.tensors):
        try:
            entries = msgspec.json.decode(header, type=dict[str, msgspec.Raw])
            entry = msgspec.json.decode(entries[name], type=_TensorEntry)
        except (msgspec.DecodeError, UnicodeDecodeError, KeyError) as error:
            raise InvalidInputError(f"{file.path}: cannot read tensor {name}: {error!r}") from error
        if (entry.dtype, entry.shape) != ("F32", shape):
            raise InvalidInputError(
                f"{file.path}: tensor {name} is {entry.dtype} {entry.shape}; expected F32 {shape}"
            )
        offset, row_bytes = data_offset + entry.data_offsets[0], 4 * math.prod(shape[1:])
        for rows in _split_rows(shape):
            content = file.read_range(offset + rows.start * row_bytes, offset + rows.stop * row_bytes)
            yield WeightBlock(name, rows, np.frombuffer(content, "<f4").reshape(-1, *shape[1:]))
