"""The read-only part of a device: a bundle's graph, embedding and tokenizer."""

import functools
import json
import mmap
import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.device.notes.packer import NoteTokenizer, PackedStep
from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.front import Front
from splittune.job import bundle
from splittune.protocol.activations import encode_passes
from splittune.protocol.messages import Encoding, StepPayload

_SEED_COUNT = 2**53
# Buffers stay allocated between steps up to this length, which saves their page faults (journal/0162).
_MAX_RETAINED_TOKEN_COUNT = 64


class FrontRuntime:
    """Runs forward passes of any `Front` of one bundle.

    With thread_count=1 it starts no threads, so forked processes can share one instance.
    """

    def __init__(self, bundle_directory: str | os.PathLike[str], *, thread_count: int = 1) -> None:
        # By default, importing ONNX Runtime starts a thread that uploads telemetry to Microsoft, and a forked
        # child then hangs at exit. Only this variable, set before the import, prevents that.
        os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
        import onnxruntime  # type: ignore[import-untyped]

        directory = Path(bundle_directory)
        self.manifest = bundle.load_manifest(directory)
        self.thread_count = thread_count
        self.base_weights_path = directory / bundle.WEIGHTS_FILE_NAME
        self.tokenizer = NoteTokenizer(directory / bundle.TOKENIZER_FILE_NAME, self.manifest.end_of_text_id)
        self._embedding = np.asarray(np.load(directory / bundle.EMBEDDING_FILE_NAME, mmap_mode="r"))
        self._sign_count = self.manifest.sign_count
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = thread_count
        options.enable_mem_pattern = False  # It would cache one allocation plan per token count.
        self._long_run_options = onnxruntime.RunOptions()
        self._long_run_options.add_run_config_entry("memory.enable_memory_arena_shrinkage", "cpu:0")
        self._session = onnxruntime.InferenceSession(
            directory / bundle.GRAPH_FILE_NAME, options, providers=["CPUExecutionProvider"]
        )

    def compute_payload(
        self, front: Front, step: PackedStep, seed: int, encoding: Encoding = Encoding.FLOAT16
    ) -> StepPayload:
        """Run step through front at +epsilon and -epsilon along the direction of seed.

        Some seeds select the base front instead; see `DeviceSettings.base_front_fraction`.
        """
        settings = self.manifest.device
        uses_base_front = front.step_count > 0 and seed >= (1 - settings.base_front_fraction) * _SEED_COUNT
        weights = self._base_weights if uses_base_front else front.weights
        positions = np.concatenate([np.arange(length) for length in step.note_lengths.tolist()])
        passes = self._run_graph(weights, step.input_ids, positions, seed, settings.epsilon)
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
        passes = self._run_graph(
            front.weights, np.array(input_ids), np.arange(len(input_ids)), seed=0, epsilon=0.0
        )
        with np.errstate(over="ignore"):  # The pool rejects infinite activations and names the cause.
            return np.asarray(passes[0], "<f2")

    @functools.cached_property
    def _base_weights(self) -> dict[str, Float32Array]:
        return _map_weights(self.base_weights_path)

    def _run_graph(
        self,
        weights: Mapping[str, Float32Array],
        input_ids: npt.NDArray[np.integer],
        positions: npt.NDArray[np.integer],
        seed: int,
        epsilon: float,
    ) -> Float32Array:
        inputs = {
            bundle.EMBEDDED_INPUT_NAME: self._embedding[input_ids].astype(np.float32),
            bundle.POSITIONS_INPUT_NAME: positions.astype(np.int64),
            bundle.SIGNS_INPUT_NAME: generate_signs(seed, self._sign_count),
            bundle.EPSILON_INPUT_NAME: np.array([epsilon], np.float32),
            **weights,
        }
        run_options = self._long_run_options if len(input_ids) > _MAX_RETAINED_TOKEN_COUNT else None
        (passes,) = self._session.run([bundle.ACTIVATIONS_OUTPUT_NAME], inputs, run_options)
        return np.asarray(passes)  # [2, token_count, hidden_size]


def _map_weights(path: Path) -> dict[str, Float32Array]:
    """Return views of a float32 safetensors file that a `Front` has loaded, and thereby validated.

    The safetensors library would copy them. Mapped pages are evictable, and shared between processes.
    """
    with path.open("rb") as file:
        content = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    data_offset = 8 + int.from_bytes(content[:8], "little")
    data = content[data_offset:]
    return {
        name: np.frombuffer(data[slice(*entry["data_offsets"])], "<f4").reshape(entry["shape"])
        for name, entry in json.loads(bytes(content[8:data_offset])).items()
        if name != "__metadata__"
    }
