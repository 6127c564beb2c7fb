"""The hashes, directions and update rule of docs/protocol.md."""

import hashlib
import json
import math
import random
import string
import struct
from pathlib import Path

import numpy as np
import onnxruntime
import safetensors.numpy
from tokenizers import Tokenizer

EVENTS = ("short pick", "carton crushed", "barcode wont scan", "wrong item in slot")
_BLOCK_SCALES = np.array([(8 + index % 8) * 2.0 ** (index // 8 - 27) for index in range(256)])
STEP_DTYPE = np.dtype(
    [(name, "<u8") for name in ("step_number", "previous_step_number")]
    + [("device_key", "V8"), ("scored_version", "<u4"), ("member_rank", "<u2"), ("version_lag", "<u2")]
    + [
        ("sequence", "<u4"),
        ("scalar", "<f4"),
        ("loss", "<f4"),
        ("staleness", "<u2"),
        ("token_count", "<u2"),
        ("payload_hash", "V16"),
    ]
)


def derive_device_key(device_id: str) -> bytes:
    return hashlib.sha256(device_id.encode()).digest()[:8]


def derive_seed(job_id: str, device_id: str, sequence: int) -> int:
    message = job_id.encode() + derive_device_key(device_id) + struct.pack("<Q", sequence)
    return int.from_bytes(hashlib.sha256(message).digest()[:8], "little") % 2**53


def is_generated(steps: np.ndarray) -> np.ndarray:
    """Return whether each step record is one of rehearsal."""
    return np.asarray(steps["device_key"]).copy().view("<u8") >= 2**64 - 2**20


def hash_payload(payload: dict) -> bytes:
    parts = [payload[name] for name in ("note_lengths", "labels", "plus", "minus")]
    encoding, note_keys = payload.get("encoding", "float16"), payload.get("note_keys")
    parts += [encoding.encode(), note_keys] if note_keys else [encoding.encode()] * (encoding != "float16")
    digest = hashlib.sha256(b"".join(struct.pack("<I", len(part)) + part for part in parts)).digest()
    marker = payload.get("pass_marker") or b""
    return digest[: 16 - len(marker)] + marker


def digest_tensors(tensors: dict[str, np.ndarray]) -> str:
    return hashlib.sha256(b"".join(tensors[name].tobytes() for name in sorted(tensors))).hexdigest()


def encode_blocks(rows: np.ndarray, bit_count: int) -> bytes:
    """The length of each of rows must be a multiple of 16."""
    blocks = rows.reshape(-1, 16)
    indexes = np.searchsorted(_BLOCK_SCALES * (2 ** (bit_count - 1) - 1), np.abs(blocks).max(1))[:, None]
    codes = np.rint(blocks / _BLOCK_SCALES[indexes]).astype(int)
    bits = (codes[:, :, None] >> np.arange(bit_count) & 1).reshape(len(blocks), -1)
    return np.hstack([indexes.astype(np.uint8), np.packbits(bits, axis=1, bitorder="little")]).tobytes()


def decode_blocks(field: bytes, bit_count: int) -> np.ndarray:
    blocks = np.frombuffer(field, np.uint8).reshape(-1, 1 + 2 * bit_count)
    bits = np.unpackbits(blocks[:, 1:], axis=1, bitorder="little").reshape(-1, 16, bit_count)
    codes = bits @ 2.0 ** np.arange(bit_count) - bits[:, :, -1] * 2.0**bit_count
    return (codes * _BLOCK_SCALES[blocks[:, :1]]).astype("<f4")


def decode_passes(payload: dict) -> list[np.ndarray]:
    """Return the float32 inputs of the plus pass and of the minus pass. Blocks keep their padding."""
    token_count = len(payload["labels"]) // 4
    if payload.get("encoding") == "int14_10":
        plus = decode_blocks(payload["plus"], 14).reshape(token_count, -1)
        return [plus, plus + decode_blocks(payload["minus"], 10).reshape(token_count, -1)]
    return [
        np.frombuffer(payload[name], "<f2").astype("<f4").reshape(token_count, -1)
        for name in ("plus", "minus")
    ]


def generate_note(rng: random.Random) -> str:
    """The random code makes the gradients of different steps linearly independent."""
    code = "".join(rng.choices(string.ascii_letters, k=6))
    return f"aisle {code} {rng.randrange(999)}, {rng.choice(EVENTS)}, picked {rng.randrange(99)}"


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

    def encode_text(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids

    def compute_passes(
        self, weights: dict, seed: int, token_ids: list[int], note_lengths: list[int], epsilon: float
    ) -> np.ndarray:
        inputs = {
            "embedded": self._embedding[token_ids],
            "positions": np.concatenate([np.arange(length) for length in note_lengths]),
            "signs": self.derive_signs(seed),
            "epsilon": np.array([epsilon], np.float32),
        }
        return self._graph.run(["activations"], inputs | weights)[0]

    def build_payload(self, weights: dict, seed: int, notes: list[str], encoding: str = "int14_10") -> dict:
        end_id = self.manifest["end_of_text_id"]
        token_lists = list(map(self.encode_text, notes))
        lengths = [len(tokens) + 1 for tokens in token_lists]
        token_ids = [token for tokens in token_lists for token in (end_id, *tokens)]
        plus, minus = self.compute_passes(
            weights, seed, token_ids, lengths, self.manifest["device"]["epsilon"]
        )
        labels = [token for tokens in token_lists for token in (*tokens, end_id)]
        payload = {
            "note_lengths": np.array(lengths, "<u2").tobytes(),
            "labels": np.array(labels, "<i4").tobytes(),
        }
        if encoding == "float16":
            return payload | {"plus": plus.astype("<f2").tobytes(), "minus": minus.astype("<f2").tobytes()}
        return payload | {
            "plus": encode_blocks(plus, 14),
            "minus": encode_blocks(minus - plus, 10),
            "encoding": encoding,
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
