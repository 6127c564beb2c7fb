"""A device's trainable weights: the base weights plus its acked (seed, scalar) list.

Training, recovery, export and verification all update weights through `Front.apply_steps`.
"""

import hashlib
import math
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

import numpy as np
from safetensors import SafetensorError, safe_open

from splittune.common.errors import InvalidInputError
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.step_rule import DECAY_INTERVAL_STEPS, StepRule
from splittune.device.replay.updates import CACHE_BLOCK_ELEMENTS, add_updates, decay_weights
from splittune.job.bundle import WEIGHTS_FILE_NAME, BundleManifest, load_manifest


class Front:
    """Holds `weights`, which are views of one float32 array, `flat_weights`, in manifest order."""

    def __init__(
        self,
        manifest: BundleManifest,
        base_weights_path: Path,
        *,
        snapshot_path: Path | None = None,
        applied_scalars: Iterable[float] = (),
    ) -> None:
        """Load a safetensors file: the base weights, or a snapshot that includes applied_scalars.

        Weight decay reads base_weights_path again, so the file must outlive this object.
        """
        self.manifest = manifest
        self._base_weights_path = base_weights_path.absolute()
        sizes = [math.prod(tensor.shape) for tensor in manifest.tensors]
        self.flat_weights: Float32Array = np.empty(sum(sizes), "<f4")
        views = np.split(self.flat_weights, np.cumsum(sizes)[:-1])
        self.weights = {
            tensor.name: view.reshape(tensor.shape)
            for tensor, view in zip(manifest.tensors, views, strict=True)
        }
        for block, stored_block in _read_blocks(snapshot_path or base_weights_path, self.weights):
            block[...] = stored_block
        self._sign_count = manifest.sign_count
        self._step_rule = StepRule(manifest.device)
        for scalar in applied_scalars:
            self._step_rule.compute_next_coefficient(scalar)

    @property
    def step_count(self) -> int:
        return self._step_rule.step_count

    def apply_step(self, seed: int, scalar: float) -> None:
        self.apply_steps([(seed, scalar)])

    def apply_steps(self, steps: Iterable[tuple[int, float]]) -> None:
        """Apply (seed, scalar) pairs in order. The result does not depend on how they are batched."""
        rule, steps = self._step_rule, iter(steps)
        # A batch ends at the next weight decay. Its signs take 210 MB for a front of 100M weights.
        while batch := list(islice(steps, DECAY_INTERVAL_STEPS - rule.step_count % DECAY_INTERVAL_STEPS)):
            updates = [(seed, rule.compute_next_coefficient(float(scalar))) for seed, scalar in batch]
            # A zero coefficient is no update: adding it could turn a weight of -0.0 into +0.0.
            if updates := [(seed, coefficient) for seed, coefficient in updates if coefficient != 0]:
                self._add_directions(updates)
            if decay_fraction := rule.compute_decay_fraction():
                for block, base_block in _read_blocks(self._base_weights_path, self.weights):
                    decay_weights(block, base_block, decay_fraction)

    def compute_digest(self) -> str:
        """Return the hexadecimal SHA-256 of the weights as little-endian float32, in manifest order."""
        return hashlib.sha256(self.flat_weights.data).hexdigest()

    def _add_directions(self, updates: list[tuple[int, float]]) -> None:
        coefficients = np.array([coefficient for _, coefficient in updates], np.float32)
        signs = np.empty((len(updates), self._sign_count), np.float32)
        for index, (seed, _) in enumerate(updates):
            signs[index] = generate_signs(seed, self._sign_count)
        offset = 0
        for weight in self.weights.values():
            row_signs = signs[:, offset : offset + len(weight)]
            column_signs = signs[:, offset + len(weight) : offset + sum(weight.shape)]
            offset += sum(weight.shape)
            if weight.ndim == 2:
                add_updates(weight, coefficients, row_signs, column_signs)
            else:
                for coefficient, step_signs in zip(coefficients, row_signs, strict=True):
                    weight += coefficient * step_signs


def replay_front(bundle_directory: Path, steps: Iterable[tuple[int, float]] = ()) -> Front:
    """Return the bundle's base front after the (seed, scalar) pairs in steps."""
    front = Front(load_manifest(bundle_directory), bundle_directory / WEIGHTS_FILE_NAME)
    front.apply_steps(steps)
    return front


def _read_blocks(path: Path, weights: dict[str, Float32Array]) -> Iterator[tuple[Float32Array, Float32Array]]:
    """Yield (a view of some rows of a weight, those rows in the safetensors file), covering all weights."""
    for name, weight in weights.items():
        try:
            # Mapping the file once per tensor keeps its pages from doubling the peak resident memory.
            with safe_open(path, framework="numpy") as file:
                tensor = file.get_slice(name)
                dtype, shape = tensor.get_dtype(), tuple(tensor.get_shape())
                if (dtype, shape) != ("F32", weight.shape):
                    raise InvalidInputError(
                        f"{path}: tensor {name} is {dtype} {shape}; expected F32 {weight.shape}"
                    )
                block_rows = max(1, CACHE_BLOCK_ELEMENTS // weight[0].size)
                for start in range(0, len(weight), block_rows):
                    rows = slice(start, min(start + block_rows, len(weight)))
                    yield weight[rows], tensor[rows]
        except SafetensorError as error:
            raise InvalidInputError(f"{path}: cannot read tensor {name}: {error}") from error
