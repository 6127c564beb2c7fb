"""Checks a bundle's graph against NumPy, for a job that has no checksum of it (journal/0857)."""

from pathlib import Path

import numpy as np

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.runtime import Graph, GraphInputs
from splittune.inference.definition import run_blocks
from splittune.inference.numpy_operations import NumpyOperations
from splittune.job import bundle
from splittune.job.checksums import REMEDY, has_checksums
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import FrontLoader, WeightArrays

_NOTE_LENGTHS = (48, 8)
_EPSILON = 1e-3
_MAX_RELATIVE_ERROR = 0.01


def verify_front_graph(job: JobDirectory) -> None:
    """Raises DamagedFileError. Call it after `verify_job_files`, which covers the weights."""
    if has_checksums(job):
        return
    path = job.bundle_directory / bundle.GRAPH_FILE_NAME
    if not (relative_error := _measure_graph_error(job, path)) <= _MAX_RELATIVE_ERROR:
        raise DamagedFileError(f"{path} is damaged: its activations have {relative_error=:.3g}; {REMEDY}")


def _measure_graph_error(job: JobDirectory, path: Path) -> float:
    """Return the larger relative error of a pass and of the passes' difference. Raises DamagedFileError."""
    loader, manifest = FrontLoader(job), bundle.load_manifest(job.bundle_directory)
    weights = loader.map_arrays()
    # One evaluation would miss most changes of a single element. The graph holds these bytes unchanged.
    position_embedding = weights.get("position_embedding.weight")
    if position_embedding is not None and position_embedding.tobytes() not in path.read_bytes():
        raise DamagedFileError(f"{path} is damaged: its position embedding differs; {REMEDY}")
    signs = generate_signs(0, manifest.sign_count)
    inputs: GraphInputs = {tensor.name: weights[tensor.name] for tensor in manifest.tensors}
    inputs |= {bundle.SIGNS_INPUT_NAME: signs, bundle.EPSILON_INPUT_NAME: np.array([_EPSILON], np.float32)}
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
        errors = graph.compute_passes(inputs) - np.array(expected, np.float64)
    except Exception as error:  # The library's errors have no other common class.
        raise DamagedFileError(f"{path} is damaged: {error}") from error
    pairs = (errors, np.array(expected)), (errors[0] - errors[1], expected[0] - expected[1])
    return float(np.max([np.linalg.norm(error) / np.linalg.norm(value) for error, value in pairs]))


def _perturb_weights(
    weights: WeightArrays, manifest: bundle.BundleManifest, signs: Float32Array, scale: float
) -> WeightArrays:
    sizes = [size for tensor in manifest.tensors for size in tensor.shape]
    vectors, perturbed = iter(np.split(signs, np.cumsum(sizes))), dict(weights)
    for tensor in manifest.tensors:
        direction = next(vectors) if len(tensor.shape) == 1 else np.outer(next(vectors), next(vectors))
        perturbed[tensor.name] = weights[tensor.name] + np.float32(scale) * direction
    return perturbed
