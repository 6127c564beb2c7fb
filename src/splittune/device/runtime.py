"""The read-only part of a device: a bundle's graph, embedding and tokenizer."""

import functools
import io
import os
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.device.passes.packer import NoteTokenizer, PackedStep
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.front import Front
from splittune.job import bundle
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import Encoding, JobDescription, StepPayload

GraphInputs = dict[str, npt.NDArray[np.generic]]

_SEED_COUNT = 2**53
# Buffers stay allocated between steps up to this length, which saves their page faults (journal/0162).
_MAX_RETAINED_TOKEN_COUNT = 64
_MAX_NPY_HEADER_BYTES = 4096


class Graph:
    """An ONNX Runtime session whose output is `activations`."""

    def __init__(self, file: CheckedFile, thread_count: int) -> None:
        # By default, importing ONNX Runtime starts a thread that uploads telemetry to Microsoft, and a forked
        # child then hangs at exit. Only this variable, set before the import, prevents that.
        os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
        import onnxruntime  # type: ignore[import-untyped]

        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = thread_count
        options.enable_mem_pattern = False  # It would cache one allocation plan per token count.
        self._long_run_options = onnxruntime.RunOptions()
        self._long_run_options.add_run_config_entry("memory.enable_memory_arena_shrinkage", "cpu:0")
        content = bytes(file.read_range(0, file.size_bytes))
        try:
            self._session = onnxruntime.InferenceSession(content, options, providers=["CPUExecutionProvider"])
        except Exception as error:  # The library's errors have no other common class.
            raise DamagedFileError(
                f"{file.path} is damaged, or needs a later onnxruntime: {error}"
            ) from error

    def compute_passes(self, inputs: GraphInputs) -> Float32Array:
        is_long = len(inputs[bundle.POSITIONS_INPUT_NAME]) > _MAX_RETAINED_TOKEN_COUNT
        run_options = self._long_run_options if is_long else None
        return np.asarray(self._session.run([bundle.ACTIVATIONS_OUTPUT_NAME], inputs, run_options)[0])


class Embedding:
    """Reads the rows of embedding.npy that a step needs."""

    def __init__(self, file: CheckedFile) -> None:
        header = io.BytesIO(file.read_range(0, min(_MAX_NPY_HEADER_BYTES, file.size_bytes)))
        np.lib.format.read_magic(header)
        (_, hidden_size), _, self._dtype = np.lib.format.read_array_header_1_0(header)
        self._file, self._data_offset = file, header.tell()
        self._row_bytes = hidden_size * self._dtype.itemsize

    def read_rows(self, token_ids: list[int]) -> Float32Array:
        offsets = (self._data_offset + token_id * self._row_bytes for token_id in token_ids)
        content = b"".join(self._file.read_range(offset, offset + self._row_bytes) for offset in offsets)
        return bundle.decode_embedding(np.frombuffer(content, self._dtype).reshape(len(token_ids), -1))


class FrontRuntime:
    """Runs forward passes of any `Front` of one bundle.

    With thread_count=1 it starts no threads, so forked processes can share one instance. Threads can share it
    too, but not a `Front` that has steps.
    """

    def __init__(self, bundle_directory: str | os.PathLike[str], *, thread_count: int = 1) -> None:
        """Raises DamagedFileError unless the bundle has its base_digest. So does any later read."""
        directory = Path(bundle_directory)
        self.manifest = bundle.load_manifest(directory)
        self._files = {name: CheckedFile(directory / name) for name in bundle.BUNDLE_FILE_NAMES}
        bundle.verify_base_digest(directory, self.manifest.base_digest, lambda name: self._files[name].sha256)
        self.base_weights_file = self._files[bundle.WEIGHTS_FILE_NAME]
        self.manifest_sha256 = self._files[bundle.MANIFEST_FILE_NAME].sha256
        self.thread_count = thread_count
        self.base_weights_path = directory / bundle.WEIGHTS_FILE_NAME
        self.tokenizer = NoteTokenizer(directory / bundle.TOKENIZER_FILE_NAME, self.manifest.delimiters)
        self.embedding = Embedding(self._files[bundle.EMBEDDING_FILE_NAME])
        self._sign_count = self.manifest.sign_count
        self._graph = Graph(self._files[bundle.GRAPH_FILE_NAME], thread_count)

    @property
    def is_damaged(self) -> bool:
        """Whether a read has raised DamagedFileError."""
        return any(file.is_damaged for file in self._files.values())

    def has_bundle(self, job: JobDescription) -> bool:
        """Return whether each file that this object loaded has the checksum that job lists."""
        checksums = {file.name: file.sha256 for file in job.bundle_files}
        return all(file.sha256 == checksums.get(name) for name, file in self._files.items())

    def compute_payload(
        self, front: Front, step: PackedStep, seed: int, encoding: Encoding = DEFAULT_ENCODING
    ) -> StepPayload:
        """Run step through front at +epsilon and -epsilon along the direction of seed.

        Some seeds select the base front instead; see `DeviceSettings.base_front_fraction`.
        """
        settings = self.manifest.device
        uses_base_front = front.step_count > 0 and seed >= (1 - settings.base_front_fraction) * _SEED_COUNT
        inputs = self._build_token_inputs(step.input_ids, step.note_lengths.tolist())
        weights = self._base_weights if uses_base_front else front.weights
        passes = self._run_graph(inputs | weights, seed, settings.epsilon)
        plus, minus = encode_passes(passes, encoding)
        return StepPayload(
            note_lengths=step.note_lengths.astype("<u2").tobytes(),
            labels=step.labels.astype("<i4").tobytes(),
            unseen_token_count=step.unseen_token_count,
            plus=plus,
            minus=minus,
            encoding=encoding,
        )

    def compute_activations(self, front: Front, input_ids: list[int]) -> npt.NDArray[np.float16]:
        """Return the unperturbed activations [token_count, hidden_size] of one note."""
        inputs = self._build_token_inputs(np.array(input_ids), [len(input_ids)])
        passes = self._run_graph(inputs | front.weights, seed=0, epsilon=0.0)
        with np.errstate(over="ignore"):  # The pool rejects infinite activations and names the cause.
            return np.asarray(passes[0], "<f2")

    def load_base_front(self) -> None:
        """Load the base front now, so that forked processes share it."""
        _ = self._base_weights

    def warm_up(self, front: Front) -> None:
        """Take the page faults of a first step now."""
        token_count = min(_MAX_RETAINED_TOKEN_COUNT, self.manifest.device.max_step_tokens)
        token_ids, note_lengths = np.zeros(token_count, np.int32), np.array([token_count], np.uint16)
        self.compute_payload(front, PackedStep(token_ids, token_ids, note_lengths, ()), seed=0)

    @functools.cached_property
    def _base_weights(self) -> dict[str, Float32Array]:
        return Front(self.manifest, self.base_weights_file).weights

    def _build_token_inputs(self, input_ids: npt.NDArray[np.integer], note_lengths: list[int]) -> GraphInputs:
        positions = [position for length in note_lengths for position in range(length)]
        return {
            bundle.EMBEDDED_INPUT_NAME: self.embedding.read_rows(input_ids.tolist()),
            bundle.POSITIONS_INPUT_NAME: np.array(positions, np.int64),
        }

    def _run_graph(self, inputs: GraphInputs, seed: int, epsilon: float) -> Float32Array:
        direction = {
            bundle.SIGNS_INPUT_NAME: generate_signs(seed, self._sign_count),
            bundle.EPSILON_INPUT_NAME: np.array([epsilon], np.float32),
        }
        return self._graph.compute_passes(inputs | direction)  # [2, token_count, hidden_size]
