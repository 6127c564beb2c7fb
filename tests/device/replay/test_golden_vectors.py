"""Checks the implementation against the vectors that docs/protocol.md publishes."""

import json
from pathlib import Path

import numpy as np

from splittune.device.passes.compact import TextList
from splittune.device.passes.counts import PassCounts
from splittune.device.passes.note_index import NoteIndex
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import replay_front
from splittune.device.replay.step_rule import StepRule
from splittune.job.device_settings import DeviceSettings
from splittune.protocol import identifiers
from splittune.protocol.activations import encode_passes
from splittune.protocol.messages import PROTOCOL_VERSION, Encoding, StepPayload
from tests.device.replay.bundles import write_bundle

PAGE = (Path(__file__).parents[3] / "docs" / "protocol.md").read_text(encoding="utf-8")
VECTORS = json.loads(PAGE.split("```json")[1].split("```")[0])


def test_page_names_protocol_version():
    assert PAGE.startswith(f"# Device protocol, version {PROTOCOL_VERSION}\n")


def test_payload():
    fields = {name: bytes.fromhex(value) for name, value in VECTORS["payload"].items()}
    payload = StepPayload(**fields)
    marked = StepPayload(**fields, pass_marker=bytes.fromhex(VECTORS["pass_marker"]))

    assert encode_passes(np.float32(VECTORS["activations"]), Encoding.FLOAT16) == (
        payload.plus,
        payload.minus,
    )
    assert identifiers.hash_payload(payload).hex() == VECTORS["payload_hash"]
    assert identifiers.hash_payload(marked).hex() == VECTORS["marked_payload_hash"]
    # Stored step records hold the hashes of int8 payloads. Release 0.3.1 computed this one.
    int8_hash = identifiers.hash_payload(StepPayload(**fields, encoding=Encoding.INT8))
    assert int8_hash.hex() == "983a5397a3daa6019fc7f18d46c40d1f"


def test_int14_10_payload():
    vector = VECTORS["int14_10"]
    fields = {name: bytes.fromhex(vector[name]) for name in ("note_lengths", "labels", "plus", "minus")}
    payload = StepPayload(**fields, encoding=Encoding.INT14_10)

    assert encode_passes(np.float32(vector["activations"]), payload.encoding) == (payload.plus, payload.minus)
    assert identifiers.hash_payload(payload).hex() == vector["payload_hash"]


def test_note_keys():
    note, texts = VECTORS["note"], TextList()
    for note_id in (note["id"], None, None):
        texts.append_text(note["text"], note_id)
    index = NoteIndex(texts, None, 256, None)
    index.add_new_texts()
    identified_key, _, segment_key = index.segment_keys
    secret, seed = bytes.fromhex(note["note_secret"]), VECTORS["steps"][0]["seed"]
    fields = VECTORS["payload"] | {"note_keys": note["note_keys"]}
    payload = StepPayload(**{name: bytes.fromhex(value) for name, value in fields.items()})
    counts = PassCounts(note["max_passes_per_note"])
    counts.note_keys.add_keys(np.uint64(identifiers.unmask_note_keys(payload.note_keys, secret, seed)))

    assert (str(identified_key), str(segment_key)) == (note["identified_segment_key"], note["segment_key"])
    assert counts.get_counts(np.uint64([segment_key]))[0] == note["pass_number"]
    assert identifiers.hash_payload(payload).hex() == note["payload_hash"]


def test_steps(tmp_path):
    settings = DeviceSettings(**VECTORS["device"])
    values = iter(VECTORS["base_weights"])
    weights = {
        tensor["name"]: np.fromiter(values, np.float32, np.prod(tensor["shape"])).reshape(tensor["shape"])
        for tensor in VECTORS["tensors"]
    }
    write_bundle(tmp_path, weights, settings)
    front, rule, chain_hash = replay_front(tmp_path), StepRule(settings), identifiers.EMPTY_CHAIN_HASH
    device_key = identifiers.derive_device_key(VECTORS["device_id"])

    for sequence, expected in enumerate(VECTORS["steps"], 1):
        seed, scalar = identifiers.derive_seed(VECTORS["job_id"], device_key, sequence), expected["scalar"]
        front.apply_step(seed, scalar)
        chain_hash = identifiers.extend_chain_hash(chain_hash, seed, scalar)
        signs = generate_signs(seed, front.manifest.sign_count)
        assert expected == {
            "sequence": sequence,
            "seed": seed,
            "scalar": scalar,
            "signs": "".join("+" if sign > 0 else "-" for sign in signs),
            "coefficient": rule.compute_next_coefficient(scalar),
            "chain_hash": chain_hash.hex(),
            "digest": front.compute_digest(),
        }

    steps = [
        (identifiers.derive_seed(VECTORS["job_id"], device_key, sequence), (sequence * 37 % 101 - 50) / 16)
        for sequence in range(front.step_count + 1, VECTORS["long_run"]["sequence"] + 1)
    ]
    front.apply_steps(steps)
    for seed, scalar in steps:
        chain_hash = identifiers.extend_chain_hash(chain_hash, seed, scalar)
    actual = {"sequence": front.step_count, "chain_hash": chain_hash.hex(), "digest": front.compute_digest()}
    assert actual == VECTORS["long_run"]
