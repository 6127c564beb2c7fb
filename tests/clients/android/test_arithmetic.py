"""The golden vectors of docs/protocol.md and random inputs, in a JVM and on emulated ARM CPUs."""

import dataclasses
import hashlib
import itertools
import json
import math
import struct
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import pytest

from splittune.common.durability import hash_file
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import replay_front
from splittune.job.device_settings import DeviceSettings
from splittune.protocol.activations import SCALES, encode_passes
from splittune.protocol.identifiers import derive_device_key, derive_seed
from splittune.protocol.messages import Encoding
from tests.clients.android.driver import CLIENT_DIRECTORY
from tests.device.replay.bundles import write_bundle
from tests.device.replay.test_golden_vectors import VECTORS
from tests.support.programs import find_program, run_program

NATIVE_DIRECTORY = CLIENT_DIRECTORY / "src" / "main" / "cpp"
# The ARMv7 CPU has a fused multiply-add too, which the compiler must not use.
ARM_TARGETS = {
    "arm64": ("aarch64-linux-gnu-gcc", "-mcpu=cortex-a53", "qemu-aarch64-static", "cortex-a53"),
    "armv7": ("arm-linux-gnueabihf-gcc", "-mfpu=neon-vfpv4", "qemu-arm-static", "cortex-a7"),
}


@dataclasses.dataclass
class Replay:
    weights: dict
    settings: DeviceSettings
    scalars: list

    def list_steps(self):
        key = derive_device_key(VECTORS["device_id"])
        return [
            (derive_seed(VECTORS["job_id"], key, index), value) for index, value in enumerate(self.scalars, 1)
        ]

    def write_bundle(self, directory):
        write_bundle(directory, self.weights, self.settings)
        manifest = json.loads((directory / "bundle.json").read_text()) | {"job_id": VECTORS["job_id"]}
        (directory / "bundle.json").write_text(json.dumps(manifest))

    def compute_python_digest(self, directory):
        self.write_bundle(directory)
        return replay_front(directory, self.list_steps()).compute_digest()

    def run_java(self, jvm, directory, group_size=100_000):
        self.write_bundle(directory)
        path = directory / "front.safetensors"
        paths = directory / "bundle.json", path.rename(directory / hash_file(path))
        return jvm.call_method("replayScalars", *paths, VECTORS["device_id"], self.scalars, group_size)

    def encode_operations(self):
        """Return the input of replay_updates.c. It repeats the float64 part of the rule, which is Java's."""
        settings, shapes = self.settings, [(0, *weight.shape)[-2:] for weight in self.weights.values()]
        parts = [np.array([len(shapes), *itertools.chain(*shapes)], "<u4"), *self.weights.values()]
        mean_square, coefficients, streams = 0.0, [], []
        for sequence, (seed, scalar) in enumerate(self.list_steps(), 1):
            mean_square += (scalar * scalar - mean_square) / min(sequence, settings.scalar_window_steps)
            horizon = min(max(sequence, settings.decay_start_steps), settings.decay_end_steps)
            step_size = (
                settings.step_ratio * settings.epsilon * math.sqrt(settings.decay_start_steps / horizon)
            )
            if mean_square and (count := round(-step_size * (scalar / math.sqrt(mean_square)) * 2**24)):
                coefficients.append(count / 2**24)
                streams.append(
                    np.packbits(generate_signs(seed, sum(map(sum, shapes))) < 0, bitorder="little")
                )
            if streams and (sequence % 128 == 0 or sequence == len(self.scalars)):
                parts += [
                    struct.pack(f"<II{len(streams)}f", len(streams), len(streams[0]), *coefficients),
                    *streams,
                ]
                coefficients, streams = [], []
            if sequence % 512 == 0 and sequence > settings.decay_start_steps:
                parts.append(struct.pack("<If", 0, (1 - math.sqrt(horizon / (horizon + 512))) * 2**24))
        return b"".join(parts)


def list_golden_replays():
    """Yield each replay with its expected state."""
    values = iter(VECTORS["base_weights"])
    weights = {
        tensor["name"]: np.fromiter(values, np.float32, math.prod(tensor["shape"])).reshape(tensor["shape"])
        for tensor in VECTORS["tensors"]
    }
    scalars = [step["scalar"] for step in VECTORS["steps"]]
    sequences = range(len(scalars) + 1, VECTORS["long_run"]["sequence"] + 1)
    scalars += [(sequence * 37 % 101 - 50) / 16 for sequence in sequences]
    for state in [*VECTORS["steps"], VECTORS["long_run"]]:
        yield Replay(weights, DeviceSettings(**VECTORS["device"]), scalars[: state["sequence"]]), state


def create_random_replay(step_ratio):
    """Its matrices use the tables of updates.c, and have weights on both sides of their conditions."""
    rng = np.random.default_rng(0)
    weights = {
        "vector": rng.standard_normal(67, np.float32),
        "unrounded": rng.standard_normal((130, 37), np.float32) / 8,
    }
    weights["rounded"] = np.round(rng.standard_normal((261, 70), np.float32) / 8 * 2**24) / 2**24
    special_values = [
        -0.0,
        1e-40,
        2.0**-25,
        0.25 + 2.0**-25,
        0.5,
        0.9,
        0.99,
        0.9999,
        -0.9999,
        1.0,
        -1.5,
        37.7,
    ]
    weights["rounded"].flat[:: 7 * 70 + 13] = np.resize(special_values, 37)
    scalars = rng.standard_t(2, 1100).astype(np.float32).tolist()
    return Replay(
        weights, DeviceSettings(decay_start_steps=100, step_ratio=step_ratio, epsilon=0.002), scalars
    )


def test_golden_replay(jvm, tmp_path):
    for replay, state in list_golden_replays():
        assert replay.run_java(jvm, tmp_path) == [state["chain_hash"], state["digest"]]


@pytest.mark.parametrize(
    ("step_ratio", "group_size"), [(0.1, 2000), (0.1, 61), (0.1, 7), (10, 2000), (0, 2000)]
)
def test_random_replay(jvm, tmp_path, step_ratio, group_size):
    replay = create_random_replay(step_ratio)
    expected_digest = replay.compute_python_digest(tmp_path)
    assert replay.run_java(jvm, tmp_path, group_size)[1] == expected_digest


@pytest.mark.parametrize("target", ARM_TARGETS)
def test_native_updates_on_arm(tmp_path, target):
    compiler, option, emulator, cpu = ARM_TARGETS[target]
    sources = Path(__file__).with_name("replay_updates.c"), NATIVE_DIRECTORY / "updates.c"
    options = f"@{NATIVE_DIRECTORY / 'compile_flags.txt'}", option, "-static", f"-I{NATIVE_DIRECTORY}"
    run_program(compiler, *options, *sources, "-lm", "-o", tmp_path / "replay")
    cases = [(replay, state["digest"]) for replay, state in list_golden_replays()]
    cases.append((replay := create_random_replay(0.1), replay.compute_python_digest(tmp_path)))

    for replay, expected_digest in cases:
        command = [find_program(emulator), "-cpu", cpu, tmp_path / "replay"]
        weights = subprocess.check_output(command, input=replay.encode_operations())
        assert hashlib.sha256(weights).hexdigest() == expected_digest


def encode_in_java(jvm, passes, encoding):
    passes = np.asarray(passes, "<f4")
    return jvm.call_method("encodePasses", passes.tobytes().hex(), passes.shape[2], encoding)


def test_golden_payloads_and_keys(jvm):
    def hash_payload(fields, encoding, note_keys=""):
        payload = {name: bytes.fromhex(fields[name]) for name in ("note_lengths", "labels", "plus", "minus")}
        payload |= {"encoding": encoding, "note_keys": bytes.fromhex(note_keys)}
        return jvm.call_method("hashPayload", msgspec.msgpack.encode(payload).hex())

    note, float16 = VECTORS["note"], VECTORS | VECTORS["payload"]
    for encoding, vector in (("float16", float16), ("int14_10", VECTORS["int14_10"])):
        assert encode_in_java(jvm, vector["activations"], encoding) == [vector["plus"], vector["minus"]]
        assert hash_payload(vector, encoding) == vector["payload_hash"]
    assert hash_payload(float16, "float16", note["note_keys"]) == note["payload_hash"]
    offset = note["generation"] * (note["max_passes_per_note"] + 1) + note["pass_number"]
    key, seed = str(int(note["segment_key"]) + offset), VECTORS["steps"][0]["seed"]
    assert jvm.call_method("maskNoteKey", key, note["note_secret"], seed) == note["note_keys"]
    segment_key = jvm.call_method("deriveSegmentKey", note["text"], note["id"], note["segment_index"])
    assert segment_key == note["identified_segment_key"]


@pytest.mark.parametrize("encoding", [Encoding.FLOAT16, Encoding.INT14_10])
def test_encodings_equal_those_of_python(jvm, encoding):
    rng = np.random.default_rng(0)
    plus = rng.standard_normal((510, 41)) * np.logspace(-12, 5.5, 510)[:, None]
    plus[::2, 0] = SCALES[:-1] * 8191  # The largest magnitude of each scale.
    plus[1, :8] = 0, -0.0, 65519.9, 65520, 2.0**-25, 3 * 2.0**-25, 1 + 2.0**-11, 1 + 3 * 2.0**-11
    passes = np.stack([plus, plus * (1 + 1e-4 * rng.standard_normal(plus.shape))]).astype(np.float32)

    assert encode_in_java(jvm, passes, encoding) == [field.hex() for field in encode_passes(passes, encoding)]


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
def test_invalid_value_gives_a_field_that_the_pool_rejects(jvm, value):
    passes = [[[1.0, value]], [[1.0, value]]]
    assert encode_in_java(jvm, passes, "int14_10")[0].startswith("ff")
    assert not np.isfinite(np.frombuffer(bytes.fromhex(encode_in_java(jvm, passes, "float16")[0]), "<f2")[1])


def test_every_float16_is_decoded(jvm):
    actual = np.array(jvm.call_method("decodeAllHalves"), np.int32).view(np.float32)
    np.testing.assert_array_equal(
        actual, np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float32)
    )
