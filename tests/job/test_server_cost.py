"""Each term of a server's stated cost covers what the engine allocates, with models of real sizes."""

import math
from collections import Counter

import msgspec
import numpy as np
import pytest

from splittune.engine.batches import partition_notes
from splittune.engine.codecs import allocate_gradient
from splittune.engine.decoder import Decoder
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import MAX_STAGED_VERSION_COUNT, RoundProgress
from splittune.engine.kernels.codegen.matrices import Arena
from splittune.engine.kernels.decoding.tracing import Trace
from splittune.engine.kernels.products import precision
from splittune.engine.kernels.products.layouts import get_row_capacity
from splittune.engine.kernels.program import packed_weights, task_graph
from splittune.engine.kernels.program.adapter_tracing import build_trace
from splittune.engine.optimizer import compute_update
from splittune.engine.round_resources import RoundResources
from splittune.engine.tiles import build_job_tiles
from splittune.engine.weight_store import MAX_DEFERRED_VERSION_COUNT
from splittune.job import server_cost
from splittune.job.architecture import Architecture
from splittune.job.settings import ADAPTER_JOB_FORMAT_VERSION, JobSettings
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.completions import get_max_row_count
from tests.support.engines import ARCHITECTURES


def resize_architecture(family: str, *sizes: int) -> Architecture:
    names = "vocabulary_size hidden_size layer_count head_count key_value_head_count head_size mlp_size"
    return msgspec.structs.replace(ARCHITECTURES[family], **dict(zip(names.split(), sizes, strict=True)))


MODELS = {
    "pythia-70m": resize_architecture("neox", 4096, 512, 6, 8, 8, 64, 2048),
    "pythia-1.4b": resize_architecture("neox", 50304, 2048, 24, 16, 16, 128, 8192),
    "smollm2-135m": resize_architecture("llama", 49152, 576, 30, 9, 3, 64, 1536),
    "qwen2.5-1.5b": resize_architecture("qwen", 151936, 1536, 28, 12, 2, 128, 8960),
}


@pytest.fixture(params=[*((name, 0) for name in MODELS), ("pythia-1.4b", 16), ("qwen2.5-1.5b", 128)], ids=str)
def settings(request):
    name, rank = request.param
    adapters = {
        "format_version": ADAPTER_JOB_FORMAT_VERSION,
        "training": TrainingSettings(adapter_rank=rank or 1),
    }
    return JobSettings(
        **adapters if rank else {},
        job_id="job",
        base_digest="",
        cut_layer=2,
        end_of_text_id=0,
        max_activation=1.0,
        architecture=MODELS[name],
    )


@pytest.fixture(params=[False, True])
def packed_weights_and_size(request, settings, monkeypatch):
    """For a CPU without and with bfloat16. The matrices are not allocated."""
    sizes_bytes = []

    class RecordingArena(Arena):
        def reserve_bytes(self, size_bytes):
            sizes_bytes.append(size_bytes)
            return super().reserve_bytes(0)

    monkeypatch.setattr(packed_weights, "Arena", RecordingArena)
    monkeypatch.setattr(precision, "HAS_AVX2", True)
    monkeypatch.setattr(precision, "HAS_NATIVE_BFLOAT16", request.param)
    types = EngineSettings.from_job(settings, 1).product_types
    rank = settings.training.get_adapter_rank()
    return packed_weights.PackedWeights(settings.architecture, settings.cut_layer, types, rank), sum(
        sizes_bytes
    )


def test_packed_weights_fit_their_estimate(settings, packed_weights_and_size):
    _, size_bytes = packed_weights_and_size
    assert size_bytes <= server_cost.estimate_packed_bytes(settings) <= 1.5 * size_bytes


def test_updates_of_a_small_round_fit_their_estimate(settings):
    tiles = build_job_tiles(settings)
    progress = RoundProgress(round_token_count=1, trained_token_count=0, token_budget=1, update_count=0)
    size_bytes = sum(
        tile_count * sum(map(len, compute_update(kind, shape, [], b"", progress, settings.training)))
        for (kind, shape), tile_count in Counter((tile.kind, tile.shape) for tile in tiles).items()
    )
    assert size_bytes <= server_cost.estimate_update_bytes(settings) <= 1.1 * size_bytes


def test_completions_fit_their_estimate(settings, packed_weights_and_size):
    model = settings.architecture, settings.cut_layer, packed_weights_and_size[0]
    row_count = get_max_row_count(settings.device.max_step_tokens, settings.device.max_step_tokens)
    size_bytes = (
        (server_cost.MAX_QUEUED_COMPLETION_ROW_COUNT + row_count) * Decoder(*model).row_size_bytes
        + sum(array[:row_count].nbytes for _, array in Trace(*model, row_count)._buffers.values())
        + server_cost.MAX_LOADED_PIN_BYTES
    )
    assert size_bytes <= server_cost.estimate_uncached_completion_bytes(settings) <= 1.6 * size_bytes


def test_largest_rounds_fit_the_maximum_memory(settings, packed_weights_and_size):
    weights, packed_bytes = packed_weights_and_size
    trace, engine_settings = build_trace(weights), EngineSettings.from_job(settings, 8)
    max_token_count = engine_settings.max_activation_bytes // trace.saved_bytes_per_row
    step_tokens = settings.device.max_step_tokens

    def partition_round(note_length):
        note_lengths = np.full(max_token_count // note_length, note_length, np.uint16)
        segment_lengths = np.full(note_length * len(note_lengths), note_length)
        return np.diff(partition_notes(note_lengths, segment_lengths, max_token_count).token_starts).tolist()

    partitions = list(map(partition_round, (1, 127, step_tokens)))
    row_count = max(sum(map(get_row_capacity, token_counts)) for token_counts in partitions)
    private_bytes = RoundResources(engine_settings.max_activation_bytes, None).private_bytes
    scratch_bytes = task_graph.get_scratch_size(trace.code, max(map(max, partitions)), step_tokens + 1)
    shapes = Counter(tile.shape for tile in build_job_tiles(settings))
    weight_count = sum(count * math.prod(shape) for shape, count in shapes.items())
    gradient_bytes = sum(
        count * len(allocate_gradient(shape, engine_settings.gradient_encoding, weight_count))
        for shape, count in shapes.items()
    )
    open_round_count = server_cost.get_max_open_round_count(weight_count)
    assert open_round_count < MAX_STAGED_VERSION_COUNT
    update_bytes = server_cost.estimate_update_bytes(settings)
    allocated_bytes = (
        12 * weight_count  # The live weights, their average, and a float32 base.
        + packed_bytes
        + row_count * trace.saved_bytes_per_row
        + private_bytes
        + engine_settings.thread_count * scratch_bytes
        + open_round_count * (gradient_bytes + update_bytes)
        + 3 * update_bytes  # The last round's, a backup's and a slow disk's.
        + MAX_DEFERRED_VERSION_COUNT * weight_count * 0.26
        + server_cost.COMPLETION_CACHE_BYTES
        + server_cost.estimate_uncached_completion_bytes(settings)
        + server_cost.ANONYMOUS_CONNECTION_BYTES  # See tests/server/frontend/test_anonymous_memory.py.
    )

    cost = server_cost.estimate_server_cost(settings, engine_settings.thread_count)
    assert allocated_bytes + 500 * 2**20 <= cost.max_memory_bytes <= 1.25 * allocated_bytes
    assert cost.memory_bytes < cost.max_memory_bytes
