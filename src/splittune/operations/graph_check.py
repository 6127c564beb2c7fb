"""Checks front.onnx against the front's weights, for a job that has no checksum of it (journal/0857)."""

import numpy as np

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.runtime import Graph
from splittune.job import bundle
from splittune.job.checksums import has_checksums
from splittune.job.settings import JobDirectory
from splittune.model.definition import run_blocks
from splittune.model.numpy_operations import NumpyOperations
from splittune.model.weight_arrays import FrontLoader, WeightArrays

_NOTE_LENGTHS = (48, 8)
_MAX_RELATIVE_ERROR = 0.01


def verify_front_graph(job: JobDirectory) -> None:
    """Raises DamagedFileError. Call it after `verify_job_files`, which covers the weights."""
    if has_checksums(job):
        return
    if not (relative_error := measure_graph_error(job)) <= _MAX_RELATIVE_ERROR:
        raise DamagedFileError(
            f"{job.bundle_directory / bundle.GRAPH_FILE_NAME} is damaged: its activations have "
            f"{relative_error=:.3g}; restore it from another copy of the job"
        )


def measure_graph_error(job: JobDirectory) -> float:
    """Return the relative error of the graph's two passes. Raises DamagedFileError if it does not run."""
    loader, manifest = FrontLoader(job), bundle.load_manifest(job.bundle_directory)
    weights, epsilon = loader.map_arrays(), manifest.device.epsilon
    note_lengths = [min(length, manifest.max_position_count) for length in _NOTE_LENGTHS]
    token_ids = np.random.default_rng(0).integers(manifest.vocabulary_size, size=sum(note_lengths))
    signs, expected = generate_signs(0, manifest.sign_count), []
    for scale in (epsilon, -epsilon):
        operations = NumpyOperations(
            loader.settings.architecture, _perturb_weights(weights, manifest, signs, scale), note_lengths
        )
        expected.append(
            run_blocks(operations, operations.embed_tokens(token_ids), range(loader.settings.cut_layer))
        )
    inputs = {
        bundle.EMBEDDED_INPUT_NAME: bundle.decode_embedding(weights["embedding.weight"][token_ids]),
        bundle.POSITIONS_INPUT_NAME: operations.positions,
        bundle.SIGNS_INPUT_NAME: signs,
        bundle.EPSILON_INPUT_NAME: np.array([epsilon], np.float32),
    } | {tensor.name: weights[tensor.name] for tensor in manifest.tensors}
    graph = Graph(CheckedFile(path := job.bundle_directory / bundle.GRAPH_FILE_NAME), thread_count=1)
    try:
        errors = graph.compute_passes(inputs) - np.array(expected, np.float64)
    except Exception as error:  # The library's errors have no other common class.
        raise DamagedFileError(f"{path} is damaged: {error}") from error
    return float(np.linalg.norm(errors) / np.linalg.norm(expected))


def _perturb_weights(
    weights: WeightArrays, manifest: bundle.BundleManifest, signs: Float32Array, scale: float
) -> WeightArrays:
    sizes = [size for tensor in manifest.tensors for size in tensor.shape]
    vectors, perturbed = iter(np.split(signs, np.cumsum(sizes))), dict(weights)
    for tensor in manifest.tensors:
        direction = next(vectors) if len(tensor.shape) == 1 else np.outer(next(vectors), next(vectors))
        perturbed[tensor.name] = weights[tensor.name] + np.float32(scale) * direction
    return perturbed
