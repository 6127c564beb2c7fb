"""Checks a bundle's graphs against NumPy, for a job that has no checksums of them (journal/0857)."""

import math
from collections import Counter
from pathlib import Path

import numpy as np

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.device.int8_front import Int8Front, QuantizedWeights, build_rotation
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.front import Front
from splittune.device.runtime import Graph
from splittune.job import bundle
from splittune.job.checksums import REMEDY, has_checksums
from splittune.job.settings import JobDirectory
from splittune.model.definition import run_blocks
from splittune.model.numpy_operations import NumpyOperations
from splittune.model.weight_arrays import FrontLoader, WeightArrays

_NOTE_LENGTHS = (48, 8)
_EPSILON = 1e-3
_MAX_RELATIVE_ERRORS = {bundle.GRAPH_FILE_NAME: 0.01, bundle.INT8_GRAPH_FILE_NAME: 0.1}


def verify_front_graph(job: JobDirectory) -> None:
    """Raises DamagedFileError. Call it after `verify_job_files`, which covers the weights."""
    if has_checksums(job):
        return
    for name, max_error in _MAX_RELATIVE_ERRORS.items():
        path = job.bundle_directory / name
        if path.exists() and not (relative_error := measure_graph_error(job, path)) <= max_error:
            raise DamagedFileError(f"{path} is damaged: its activations have {relative_error=:.3g}; {REMEDY}")


def measure_graph_error(job: JobDirectory, path: Path) -> float:
    """Return the larger relative error of a pass and of the passes' difference. Raises DamagedFileError."""
    loader, manifest = FrontLoader(job), bundle.load_manifest(job.bundle_directory)
    weights = loader.map_arrays()
    signs, is_int8 = generate_signs(0, manifest.sign_count), path.name == bundle.INT8_GRAPH_FILE_NAME
    constants = [weights["position_embedding.weight"]] if "position_embedding.weight" in weights else []
    if is_int8:
        constants += [
            build_rotation(tensor.shape[1]) for tensor in manifest.tensors if len(tensor.shape) == 2
        ]
        front = _build_random_front(manifest, job.bundle_directory)
        weights |= front.weights
        inputs = Int8Front(manifest, QuantizedWeights(front, 1), max_update_count=0).build_inputs(0, _EPSILON)
    else:
        inputs = {bundle.SIGNS_INPUT_NAME: signs, bundle.EPSILON_INPUT_NAME: np.array([_EPSILON], np.float32)}
        inputs |= {tensor.name: weights[tensor.name] for tensor in manifest.tensors}
    _verify_constants(path, constants)
    note_lengths = [min(length, manifest.max_position_count) for length in _NOTE_LENGTHS]
    token_ids = np.random.default_rng(0).integers(manifest.vocabulary_size, size=sum(note_lengths))
    expected = []
    for scale in (_EPSILON, -_EPSILON):
        operations = NumpyOperations(
            loader.settings.architecture, _perturb_weights(weights, manifest, signs, scale), note_lengths
        )
        expected.append(
            run_blocks(operations, operations.embed_tokens(token_ids), range(loader.settings.cut_layer))
        )
    inputs[bundle.EMBEDDED_INPUT_NAME] = bundle.decode_embedding(weights["embedding.weight"][token_ids])
    inputs[bundle.POSITIONS_INPUT_NAME] = operations.positions
    graph = Graph(CheckedFile(path), thread_count=1)
    try:
        passes = graph.compute_passes(inputs)
        errors = (passes.transpose(1, 0, 2) if is_int8 else passes) - np.array(expected, np.float64)
    except Exception as error:  # The library's errors have no other common class.
        raise DamagedFileError(f"{path} is damaged: {error}") from error
    pairs = (errors, np.array(expected)), (errors[0] - errors[1], expected[0] - expected[1])
    return float(np.max([np.linalg.norm(error) / np.linalg.norm(value) for error, value in pairs]))


def _verify_constants(path: Path, constants: list[Float32Array]) -> None:
    """A graph holds these bytes unchanged. One evaluation would miss most changes of a single element."""
    content = path.read_bytes()
    if any(
        content.count(value) < count for value, count in Counter(map(np.ndarray.tobytes, constants)).items()
    ):
        raise DamagedFileError(f"{path} is damaged: a position embedding or rotation differs; {REMEDY}")


def _build_random_front(manifest: bundle.BundleManifest, bundle_directory: Path) -> Front:
    """The graph holds no block's weights. With these, its rounding error does not depend on the model's."""
    front, generator = Front(manifest, bundle_directory / bundle.WEIGHTS_FILE_NAME), np.random.default_rng(0)
    for tensor in front.weights.values():
        generator.standard_normal(dtype=np.float32, out=tensor)
        tensor /= math.sqrt(math.prod(tensor.shape[1:]))
    return front


def _perturb_weights(
    weights: WeightArrays, manifest: bundle.BundleManifest, signs: Float32Array, scale: float
) -> WeightArrays:
    sizes = [size for tensor in manifest.tensors for size in tensor.shape]
    vectors, perturbed = iter(np.split(signs, np.cumsum(sizes))), dict(weights)
    for tensor in manifest.tensors:
        direction = next(vectors) if len(tensor.shape) == 1 else np.outer(next(vectors), next(vectors))
        perturbed[tensor.name] = weights[tensor.name] + np.float32(scale) * direction
    return perturbed
