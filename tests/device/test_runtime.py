from pathlib import Path

import numpy as np
import pytest

from splittune.device import FrontRuntime
from splittune.device.int8_front import QuantizedWeights
from splittune.device.passes.packer import NotePacker, PackedStep
from splittune.device.replay.front import Front, replay_front
from splittune.job.bundle import INT8_GRAPH_FILE_NAME
from splittune.protocol.activations import decode_passes
from splittune.protocol.identifiers import derive_seed
from splittune.protocol.messages import Encoding
from tests.support.jobs import copy_tiny_job


@pytest.mark.parametrize(("fraction", "expected_counts"), [(0, [0]), (0.25, range(35, 66)), (1, [200])])
def test_a_fraction_of_steps_runs_on_the_base_front(tmp_path: Path, fraction, expected_counts) -> None:
    job = copy_tiny_job(tmp_path, device={"base_front_fraction": fraction, "step_ratio": 5})
    runtime = FrontRuntime(job.bundle_directory)
    base_front, own_front = replay_front(job.bundle_directory), replay_front(job.bundle_directory, [(1, 1.0)])
    own_digest = own_front.compute_digest()
    step = NotePacker(runtime.tokenizer, runtime.manifest.device, ["aisle 7 short pick"]).pack_step(0)

    base_step_count = sum(
        runtime.compute_payload(own_front, step, seed) == runtime.compute_payload(base_front, step, seed)
        for seed in (derive_seed("job", 0, sequence) for sequence in range(200))
    )

    assert base_step_count in expected_counts
    assert own_front.compute_digest() == own_digest


def compute_passes(runtime, front, encoding):
    step = NotePacker(runtime.tokenizer, runtime.manifest.device, ["aisle 7 short pick"]).pack_step(0)
    return decode_passes(runtime.compute_payload(front, step, 0, encoding), runtime.manifest.hidden_size)


@pytest.mark.parametrize("is_prepared", [False, True])
def test_int8_passes_follow_the_front_through_updates_and_decay(tmp_path: Path, is_prepared) -> None:
    job = copy_tiny_job(tmp_path, device={"step_ratio": 10, "decay_start_steps": 16})
    runtime = FrontRuntime(job.bundle_directory)
    front, exact_front = (
        Front(runtime.manifest, runtime.base_weights_path),
        replay_front(job.bundle_directory),
    )

    for step_count in (1, 63, 64, 65, 300, 511, 512, 520):
        previous = compute_passes(runtime, exact_front, Encoding.FLOAT16)
        for seed in range(front.step_count, step_count):
            for target in (front, exact_front):
                target.apply_step(seed, (-1) ** seed)
            if is_prepared:
                runtime.prepare_front(front)
        actual = compute_passes(runtime, front, Encoding.INT8)
        expected = compute_passes(runtime, exact_front, Encoding.FLOAT16)

        error = np.linalg.norm(actual - expected)
        assert error < 0.03 * np.linalg.norm(expected)
        assert error < 0.5 * np.linalg.norm(actual - previous)
        assert front.compute_digest() == exact_front.compute_digest()


def test_a_bundle_without_the_int8_graph_multiplies_in_float32(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path)
    (job.bundle_directory / INT8_GRAPH_FILE_NAME).unlink()
    runtime, front = FrontRuntime(job.bundle_directory), replay_front(job.bundle_directory, [(1, 1.0)])

    actual, expected = (compute_passes(runtime, front, encoding) for encoding in Encoding)

    assert np.linalg.norm(actual - expected) < 0.01 * np.linalg.norm(expected)


def test_int8_passes_of_a_note_do_not_depend_on_how_a_long_step_is_split(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path)
    runtime, front = FrontRuntime(job.bundle_directory), replay_front(job.bundle_directory, [(1, 1.0)])
    notes = [np.arange(length, dtype=np.int32) + length for length in (70, 30, 34, 1, 80, 5)]

    def compute_note_passes(step_notes):
        token_ids, note_lengths = np.concatenate(step_notes), np.array([len(note) for note in step_notes])
        payload = runtime.compute_payload(
            front, PackedStep(token_ids, token_ids, note_lengths, ()), 0, Encoding.INT8
        )
        return decode_passes(payload, runtime.manifest.hidden_size)

    expected = np.concatenate([compute_note_passes([note]) for note in notes], axis=1)
    assert np.linalg.norm(compute_note_passes(notes) - expected) < 0.005 * np.linalg.norm(expected)


def test_devices_quantize_their_fronts_at_different_steps(tmp_path: Path, monkeypatch) -> None:
    runtime, step_counts = FrontRuntime(copy_tiny_job(tmp_path).bundle_directory), []
    runtime.load_base_front(Encoding.INT8)
    quantize_front = QuantizedWeights.quantize_front

    def record_step_count(weights, front):
        step_counts.append(front.step_count)
        quantize_front(weights, front)

    monkeypatch.setattr(QuantizedWeights, "quantize_front", record_step_count)
    for device_key in range(20):
        front = Front(runtime.manifest, runtime.base_weights_path)
        while len(step_counts) == device_key:
            front.apply_step(derive_seed("job", device_key, front.step_count + 1), 1.0)
            runtime.prepare_front(front)

    assert len(set(step_counts)) > 10
    assert set(step_counts) <= set(range(33, 97))
