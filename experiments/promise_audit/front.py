"""The hashes, directions and update rule of docs/protocol.md."""

import hashlib
import json
import math
import random
import struct
from pathlib import Path

import numpy as np
import onnxruntime
import safetensors.numpy
from tokenizers import Tokenizer


def derive_device_key(device_id: str) -> bytes:
    return hashlib.sha256(device_id.encode()).digest()[:8]


def derive_seed(job_id: str, device_id: str, sequence: int) -> int:
    message = job_id.encode() + derive_device_key(device_id) + struct.pack("<Q", sequence)
    return int.from_bytes(hashlib.sha256(message).digest()[:8], "little") % 2**53


def hash_payload(payload: dict) -> bytes:
    parts = [payload[name] for name in ("note_lengths", "labels", "plus", "minus")]
    return hashlib.sha256(b"".join(struct.pack("<I", len(part)) + part for part in parts)).digest()[:16]


def generate_note(rng: random.Random) -> str:
    event = rng.choice(["short pick", "carton crushed", "barcode wont scan", "wrong item in slot"])
    return f"aisle {rng.choice('ABCDEF')} {rng.randrange(999)}, {event}, picked {rng.randrange(99)}"


class Bundle:
    def __init__(self, directory: Path) -> None:
        self.manifest = json.loads((directory / "bundle.json").read_text())
        self.base_weights = safetensors.numpy.load_file(directory / "front.safetensors")
        self._embedding = np.load(directory / "embedding.npy").astype(np.float32)
        self._tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
        self._sign_count = sum(sum(tensor["shape"]) for tensor in self.manifest["tensors"])
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self._graph = onnxruntime.InferenceSession(directory / "front.onnx", options)

    def derive_signs(self, seed: int) -> np.ndarray:
        stream = hashlib.shake_128(b"splittune direction 1" + struct.pack("<Q", seed))
        octets = np.frombuffer(stream.digest(math.ceil(self._sign_count / 8)), np.uint8)
        return 1 - 2 * np.unpackbits(octets, count=self._sign_count, bitorder="little").astype(np.float32)

    def build_payload(self, weights: dict, seed: int, notes: list[str]) -> dict:
        end_id = self.manifest["end_of_text_id"]
        token_lists = [self._tokenizer.encode(note, add_special_tokens=False).ids for note in notes]
        lengths = [len(tokens) + 1 for tokens in token_lists]
        inputs = {
            "embedded": self._embedding[[token for tokens in token_lists for token in (end_id, *tokens)]],
            "positions": np.concatenate([np.arange(length) for length in lengths]),
            "signs": self.derive_signs(seed),
            "epsilon": np.array([self.manifest["device"]["epsilon"]], np.float32),
        }
        plus, minus = self._graph.run(["activations"], inputs | weights)[0].astype("<f2")
        labels = [token for tokens in token_lists for token in (*tokens, end_id)]
        return {
            "note_lengths": np.array(lengths, "<u2").tobytes(),
            "labels": np.array(labels, "<i4").tobytes(),
            "plus": plus.tobytes(),
            "minus": minus.tobytes(),
        }


class Front:
    def __init__(self, bundle: Bundle) -> None:
        self.weights = dict(bundle.base_weights)
        self.sequence = 0
        self.chain_hash = bytes(16)
        self._bundle = bundle
        self._mean_square = 0.0

    def apply_ack(self, seed: int, scalar: float) -> None:
        settings = self._bundle.manifest["device"]
        decay_start = settings["decay_start_steps"]
        self.sequence += 1
        self.chain_hash = hashlib.sha256(self.chain_hash + struct.pack("<Qf", seed, scalar)).digest()[:16]
        window = min(self.sequence, settings["scalar_window_steps"])
        self._mean_square += (scalar * scalar - self._mean_square) / window
        horizon = min(max(self.sequence, decay_start), settings["decay_end_steps"])
        step_size = settings["step_ratio"] * settings["epsilon"] * math.sqrt(decay_start / horizon)
        raw = -step_size * (scalar / math.sqrt(self._mean_square)) if self._mean_square > 0 else 0.0
        coefficient = np.float32(round(raw * 2**24) / 2**24)
        signs = self._bundle.derive_signs(seed)
        for tensor in self._bundle.manifest["tensors"]:
            name, shape = tensor["name"], tensor["shape"]
            weight, update = self.weights[name], coefficient * signs[: shape[0]]
            if len(shape) == 2:
                update = update[:, None] * signs[shape[0] : sum(shape)]
            signs = signs[sum(shape) :]
            if coefficient:
                weight = weight + update
            if self.sequence % 512 == 0 and self.sequence > decay_start:
                factor = np.float32((1 - math.sqrt(horizon / (horizon + 512))) * 2**24)
                decay = np.rint((weight - self._bundle.base_weights[name]) * factor)
                weight = weight - decay * np.float32(2**-24)
            self.weights[name] = weight

    def compute_digest(self) -> str:
        tensors = self._bundle.manifest["tensors"]
        return hashlib.sha256(b"".join(self.weights[item["name"]].tobytes() for item in tensors)).hexdigest()
