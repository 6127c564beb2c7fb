"""The read-only part of a device: a bundle's graph, embedding and tokenizer."""

import functools
import io
import itertools
import os
import weakref
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.common.checked_file import CheckedFile, DamagedFileError
from splittune.device.int8_front import (
    MAX_UPDATE_COUNT,
    MIN_UPDATE_COUNT,
    GraphInputs,
    Int8Front,
    QuantizedWeights,
)
from splittune.device.passes.packer import NoteTokenizer, PackedStep
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.front import Front
from splittune.job import bundle
from splittune.protocol.activations import encode_passes
from splittune.protocol.messages import Encoding, JobDescription, StepPayload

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


class _Embedding:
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
        self._files = {name: CheckedFile(directory / name) for name in bundle.list_file_names(directory)}
        bundle.verify_base_digest(directory, self.manifest.base_digest, lambda name: self._files[name].sha256)
        self.base_weights_file = self._files[bundle.WEIGHTS_FILE_NAME]
        self.manifest_sha256 = self._files[bundle.MANIFEST_FILE_NAME].sha256
        self.thread_count = thread_count
        self.base_weights_path = directory / bundle.WEIGHTS_FILE_NAME
        self.tokenizer = NoteTokenizer(directory / bundle.TOKENIZER_FILE_NAME, self.manifest.delimiters)
        self._embedding = _Embedding(self._files[bundle.EMBEDDING_FILE_NAME])
        self._sign_count = self.manifest.sign_count
        self._float_graph = Graph(self._files[bundle.GRAPH_FILE_NAME], thread_count)
        self._uses_int8_graph = False  # In the latest step.
        self._int8_fronts = weakref.WeakKeyDictionary[Front, Int8Front]()

    @property
    def is_damaged(self) -> bool:
        """Whether a read has raised DamagedFileError."""
        return any(file.is_damaged for file in self._files.values())

    def has_bundle(self, job: JobDescription) -> bool:
        """Return whether each file that this object loaded has the checksum that job lists."""
        checksums = {file.name: file.sha256 for file in job.bundle_files}
        return all(file.sha256 == checksums.get(name) for name, file in self._files.items())

    def compute_payload(
        self, front: Front, step: PackedStep, seed: int, encoding: Encoding = Encoding.FLOAT16
    ) -> StepPayload:
        """Run step through front at +epsilon and -epsilon along the direction of seed.

        Some seeds select the base front instead; see `DeviceSettings.base_front_fraction`. With int8 uploads,
        the products are int8 too if the bundle has that graph.
        """
        settings = self.manifest.device
        uses_base_front = front.step_count > 0 and seed >= (1 - settings.base_front_fraction) * _SEED_COUNT
        inputs = self._build_token_inputs(step.input_ids, step.note_lengths.tolist())
        uses_int8_graph = encoding == Encoding.INT8 and bundle.INT8_GRAPH_FILE_NAME in self._files
        self._uses_int8_graph = uses_int8_graph
        if uses_int8_graph:
            if uses_base_front or front.step_count == 0:
                int8_front = Int8Front(self.manifest, self._base_codes, max_update_count=0)
            else:
                int8_front = self._update_int8_front(front)
            inputs |= int8_front.build_inputs(seed, settings.epsilon)
            parts = [self._int8_graph.compute_passes(part) for part in _split_notes(inputs)]
            passes = np.concatenate(parts).transpose(1, 0, 2)
        else:
            weights = self._base_weights if uses_base_front else front.weights
            passes = self._run_float_graph(inputs | weights, seed, settings.epsilon)
        plus, minus = encode_passes(passes, encoding)
        return StepPayload(
            note_lengths=step.note_lengths.astype("<u2").tobytes(),
            labels=step.labels.astype("<i4").tobytes(),
            unseen_token_count=step.unseen_token_count,
            plus=plus,
            minus=minus,
            encoding=encoding,
            pass_marker=step.pass_marker,
        )

    def compute_activations(self, front: Front, input_ids: list[int]) -> npt.NDArray[np.float16]:
        """Return the unperturbed activations [token_count, hidden_size] of one note."""
        inputs = self._build_token_inputs(np.array(input_ids), [len(input_ids)])
        passes = self._run_float_graph(inputs | front.weights, seed=0, epsilon=0.0)
        with np.errstate(over="ignore"):  # The pool rejects infinite activations and names the cause.
            return np.asarray(passes[0], "<f2")

    def prepare_front(self, front: Front) -> None:
        """Do now what front's latest updates would add to the latency of its next step."""
        if self._uses_int8_graph:
            self._update_int8_front(front)
        else:
            front.add_pending_updates()

    def load_base_front(self, encoding: Encoding) -> None:
        """Load now what steps with encoding need of the base front, so that forked processes share it."""
        if encoding == Encoding.INT8 and bundle.INT8_GRAPH_FILE_NAME in self._files:
            _ = self._int8_graph, self._base_codes
            self._uses_int8_graph = True
        else:
            _ = self._base_weights

    def warm_up(self, front: Front) -> None:
        """Take the page faults of a first step now."""
        token_count = min(_MAX_RETAINED_TOKEN_COUNT, self.manifest.device.max_step_tokens)
        token_ids, note_lengths = np.zeros(token_count, np.int32), np.array([token_count], np.uint16)
        encoding = Encoding.INT8 if self._uses_int8_graph else Encoding.FLOAT16
        self.compute_payload(front, PackedStep(token_ids, token_ids, note_lengths, ()), 0, encoding)

    @functools.cached_property
    def _base_weights(self) -> dict[str, Float32Array]:
        return Front(self.manifest, self.base_weights_file).weights

    @functools.cached_property
    def _base_codes(self) -> QuantizedWeights:
        return QuantizedWeights(Front(self.manifest, self.base_weights_file), self.thread_count)

    @functools.cached_property
    def _int8_graph(self) -> Graph:
        return Graph(self._files[bundle.INT8_GRAPH_FILE_NAME], self.thread_count)

    def _update_int8_front(self, front: Front) -> Int8Front:
        """Return the int8 copy of front, with all of its updates."""
        # Seeds are random, so devices that start together do not quantize together.
        max_update_count = MIN_UPDATE_COUNT + front.last_seed % (MAX_UPDATE_COUNT - MIN_UPDATE_COUNT + 1)
        if (copy := self._int8_fronts.pop(front, None)) is None:  # An exception below discards it.
            copy = Int8Front(self.manifest, self._base_codes, MAX_UPDATE_COUNT)
            copy.set_weights(self._base_codes, max_update_count)
        updates = front.get_updates(copy.step_count)
        if updates is None or len(updates) > copy.free_update_count:
            if (weights := copy.weights) is self._base_codes:
                weights = QuantizedWeights(front, self.thread_count)
            else:
                weights.quantize_front(front)
            copy.set_weights(weights, max_update_count)
        else:
            for update in updates:
                copy.add_update(update)
        self._int8_fronts[front] = copy
        return copy

    def _build_token_inputs(self, input_ids: npt.NDArray[np.integer], note_lengths: list[int]) -> GraphInputs:
        positions = [position for length in note_lengths for position in range(length)]
        return {
            bundle.EMBEDDED_INPUT_NAME: self._embedding.read_rows(input_ids.tolist()),
            bundle.POSITIONS_INPUT_NAME: np.array(positions, np.int64),
        }

    def _run_float_graph(self, inputs: GraphInputs, seed: int, epsilon: float) -> Float32Array:
        direction = {
            bundle.SIGNS_INPUT_NAME: generate_signs(seed, self._sign_count),
            bundle.EPSILON_INPUT_NAME: np.array([epsilon], np.float32),
        }
        return self._float_graph.compute_passes(inputs | direction)  # [2, token_count, hidden_size]


def _split_notes(inputs: GraphInputs) -> Iterator[GraphInputs]:
    """Yield inputs for consecutive groups of notes. Only a single note exceeds _MAX_RETAINED_TOKEN_COUNT."""
    positions = inputs[bundle.POSITIONS_INPUT_NAME]
    offsets = [0]
    for start, end in itertools.pairwise([*np.flatnonzero(positions == 0).tolist(), len(positions)]):
        if start > offsets[-1] and end - offsets[-1] > _MAX_RETAINED_TOKEN_COUNT:
            offsets.append(start)
    for start, end in itertools.pairwise([*offsets, len(positions)]):
        names = (bundle.EMBEDDED_INPUT_NAME, bundle.POSITIONS_INPUT_NAME)
        yield inputs | {name: inputs[name][start:end] for name in names}
