"""Runs the kernels in memory that is full of NaN and ends at an inaccessible page. An overrun crashes."""

import ctypes
import dataclasses
import mmap
from contextlib import closing

import msgspec
import numpy as np
import pytest

from splittune.engine.engine import Engine
from splittune.engine.kernels.codegen.matrices import Arena, round_up
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.round_resources import RoundResources
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from splittune.protocol.messages import Encoding
from tests.support.engines import (
    PROGRESS,
    build_settings,
    compute_reference,
    compute_round,
    generate_payloads,
    generate_weights,
)


def reserve_guarded_bytes(arena, size_bytes):
    if getattr(arena, "guarded_size", None) != size_bytes:
        data_bytes = round_up(size_bytes, mmap.PAGESIZE)
        arena.mapping, arena.guarded_size = mmap.mmap(-1, data_bytes + 2 * mmap.PAGESIZE), size_bytes
        memory = np.frombuffer(arena.mapping, np.uint8)
        memory[:] = 0xFF
        start, stop = memory.ctypes.data, memory.ctypes.data + mmap.PAGESIZE + data_bytes
        for address in (start, stop):
            assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address), mmap.PAGESIZE, 0) == 0
        arena.guarded_address = stop - round_up(size_bytes, VECTOR_BYTES)
    return arena.guarded_address


def generate_architecture(rng, has_head_norm):
    def choose_size(*sizes):
        return int(rng.choice([*sizes, rng.integers(8, 100)]))

    group_count, head_size = int(rng.integers(1, 4)), choose_size(4, 64, 128)
    return Architecture(
        vocabulary_size=choose_size(513, 1100),
        hidden_size=choose_size(64, 65, 576),
        layer_count=2,
        head_count=group_count * int(rng.integers(1, 4)),
        key_value_head_count=group_count,
        head_size=head_size,
        mlp_size=choose_size(511, 512, 1025),
        max_position_count=256,
        norm_kind=rng.choice(np.array(NormKind, object)),
        activation_kind=rng.choice(np.array(ActivationKind, object)),
        **{
            name: bool(rng.integers(2))
            for name in ("has_gated_mlp", "has_attention_bias", "has_mlp_bias", "has_parallel_residual")
        },
        rotary_frequencies=tuple(0.8**index for index in range(rng.integers(head_size // 2 + 1))),
        has_head_norm=has_head_norm,
    )


@pytest.fixture(autouse=True)
def guard_memory(monkeypatch):
    monkeypatch.setattr(Arena, "reserve_bytes", reserve_guarded_bytes)
    shared_arena = Arena()
    monkeypatch.setattr(
        RoundResources, "reserve_shared_bytes", lambda _, __, size: shared_arena.reserve_bytes(size)
    )


@pytest.mark.parametrize(("seed", "rank"), list(enumerate([1, 63, 64, 65, 128, 200, 512])))
@pytest.mark.parametrize("precision", ["float32", "auto"])
def test_adapters_stay_within_their_memory(seed, rank, precision):
    architecture = generate_architecture(np.random.default_rng(seed), has_head_norm=False)
    architecture = msgspec.structs.replace(architecture, vocabulary_size=4200)  # The widest tile, and a rest.
    settings = build_settings(
        architecture=architecture,
        precision=precision,
        max_activation_bytes=1 if seed % 2 else 1 << 30,
        training=TrainingSettings(adapter_rank=rank),
    )
    payloads = generate_payloads(architecture, 3, seed)
    payloads += generate_payloads(architecture, 2, seed + 1, encoding=Encoding.FLOAT16)
    with closing(Engine(settings, generate_weights(architecture, seed))) as engine:
        losses = [sum(score.loss for score in engine.train_round(payloads, PROGRESS)) for _ in range(3)]
    assert losses[2] < losses[1] < losses[0]


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-4), ("auto", 0.2)])
def test_random_architecture_stays_within_its_memory(seed, precision, tolerance):
    rng = np.random.default_rng(seed)
    architecture = generate_architecture(rng, has_head_norm=seed % 3 == 0)
    # With 1 byte, each microbatch is a chunk, and its saved activations end at the inaccessible page.
    settings = build_settings(
        architecture=architecture,
        precision=precision,
        max_activation_bytes=1 if seed % 2 else 1 << 30,
    )
    weights = generate_weights(architecture, seed)
    # The default encoding compresses wide matrices, with a larger error than that of the products.
    training = TrainingSettings(gradient_encoding=TensorEncoding.BFLOAT16)
    with closing(Engine(dataclasses.replace(settings, training=training), weights)) as engine:
        for max_note_length in (2, 70):
            payloads = generate_payloads(architecture, int(rng.integers(1, 6)), seed, max_note_length)
            payloads += generate_payloads(architecture, seed % 3, seed, max_note_length, Encoding.FLOAT16)
            scores, gradients = compute_round(engine, payloads)
        expected_scores, expected_gradients = compute_reference(settings, weights, payloads)
    with closing(Engine(settings, weights)) as engine:
        engine.train_round(payloads, PROGRESS)

    assert [score.loss for score in scores] == pytest.approx(
        [score.loss for score in expected_scores], abs=tolerance
    )
    for name, expected in expected_gradients.items():
        assert (gradients[name] - expected).norm() <= tolerance * expected.norm(), name
