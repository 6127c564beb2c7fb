"""Small random models and steps, and a float64 autograd reference for the engine."""

from collections.abc import Sequence
from contextlib import closing

import msgspec
import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from splittune.common.buffers import Buffer
from splittune.engine.codecs import allocate_matrices, view_matrices
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress, StepScore
from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.codegen.matrices import Arena, view_array
from splittune.engine.kernels.updates.encodings import encode_rows
from splittune.engine.kernels.updates.low_rank import get_factors_size
from splittune.engine.tiles import TiledTensors
from splittune.inference.definition import run_back
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.job.training_settings import TensorEncoding
from splittune.model.job_weights import convert_to_tensors
from splittune.model.transformer import TorchOperations, Weights, build_positions
from splittune.protocol.activations import DEFAULT_ENCODING, decode_passes, encode_passes
from splittune.protocol.messages import Encoding, StepPayload

PROGRESS = RoundProgress(round_token_count=100, trained_token_count=5000, token_budget=10_000, update_count=3)

# By the header's encoding index: rank, level count, and values a byte.
_COMPRESSED_FORMATS = {4: (0, 4, 4), 5: (16, 4, 4), 6: (16, 6, 3), 7: (16, 16, 2)}
_encode_rows = compile_entry_point(encode_rows)
_NEOX = Architecture(
    vocabulary_size=600,
    hidden_size=64,
    layer_count=3,
    head_count=4,
    key_value_head_count=4,
    head_size=16,
    mlp_size=128,
    max_position_count=512,
    has_parallel_residual=True,
    rotary_frequencies=(1.0, 0.01),
)
# The sizes include ones that are not multiples of a vector register's width, and ones above a tile's side.
ARCHITECTURES = {
    "neox": _NEOX,
    "neox_tanh": msgspec.structs.replace(
        _NEOX, activation_kind=ActivationKind.GELU_TANH, has_parallel_residual=False, head_size=80
    ),
    "opt": msgspec.structs.replace(
        _NEOX,
        vocabulary_size=77,
        hidden_size=40,
        head_size=10,
        mlp_size=531,
        activation_kind=ActivationKind.RELU,
        has_parallel_residual=False,
        rotary_frequencies=(),
    ),
    "llama": msgspec.structs.replace(
        _NEOX,
        hidden_size=48,
        key_value_head_count=2,
        head_size=12,
        mlp_size=300,
        norm_kind=NormKind.RMS,
        activation_kind=ActivationKind.SILU,
        has_gated_mlp=True,
        has_attention_bias=False,
        has_mlp_bias=False,
        has_parallel_residual=False,
        rotary_frequencies=tuple(0.3**index for index in range(6)),
    ),
}
# Both additions of the Qwen families: Qwen2's biases and Qwen3's norms.
ARCHITECTURES["qwen"] = msgspec.structs.replace(
    ARCHITECTURES["llama"],
    head_size=20,
    has_attention_bias=True,
    omits_attention_output_bias=True,
    has_head_norm=True,
)


def build_settings(family: str = "neox", **overrides) -> EngineSettings:
    defaults = {"architecture": ARCHITECTURES[family], "cut_layer": 1, "epsilon": 0.01, "thread_count": 2}
    return EngineSettings(**defaults | overrides)


def generate_weights(architecture: Architecture, seed: int = 0) -> dict[str, Tensor]:
    generator = torch.Generator().manual_seed(seed)
    return {
        name: torch.randn(shape, generator=generator) * (shape[1] ** -0.5 if len(shape) == 2 else 0.2)
        + name.endswith("norm.weight")
        for name, shape in architecture.get_weight_shapes().items()
    }


def open_engine(family="neox", **overrides):
    return closing(Engine(build_settings(family, **overrides), generate_weights(ARCHITECTURES[family])))


def randomize_up_factors(engine: Engine) -> None:
    rng = np.random.default_rng(0)
    for index, tile in enumerate(engine.tiles):
        if tile.matrix_name.endswith(".up"):
            engine.import_tile(index, rng.normal(0, 0.1, tile.shape).astype("<f4").tobytes())


def generate_payloads(
    architecture: Architecture,
    step_count: int,
    seed: int = 0,
    max_note_length: int = 24,
    encoding: Encoding = DEFAULT_ENCODING,
    perturbation: float = 0.05,
) -> list[StepPayload]:
    rng, start_rng, payloads = np.random.default_rng(seed), np.random.default_rng([seed, 1]), []
    for _ in range(step_count):
        note_lengths = rng.integers(1, max_note_length + 1, rng.integers(1, 4))
        center, direction = rng.normal(size=(2, note_lengths.sum(), architecture.hidden_size))
        # As on a device, most notes start with the same token.
        starts = (note_lengths.cumsum() - note_lengths)[start_rng.random(len(note_lengths)) < 0.8]
        center[starts], direction[starts] = center[0], direction[0]
        plus, minus = encode_passes(
            np.stack([center + perturbation * direction, center - perturbation * direction]), encoding
        )
        payloads.append(
            StepPayload(
                note_lengths=note_lengths.astype("<u2").tobytes(),
                labels=rng.integers(architecture.vocabulary_size, size=len(center)).astype("<i4").tobytes(),
                plus=plus,
                minus=minus,
                encoding=encoding,
            )
        )
    return payloads


def replace_passes(payload: StepPayload, passes: np.ndarray) -> StepPayload:
    plus, minus = encode_passes(passes, payload.encoding)
    return msgspec.structs.replace(payload, plus=plus, minus=minus)


def corrupt_payload(payload: StepPayload, value: float = np.nan, pass_index: int = 0) -> StepPayload:
    """Replace the last value of one pass in a payload of the neox architecture."""
    passes = decode_passes(payload, ARCHITECTURES["neox"].hidden_size)
    passes[pass_index, -1, -1] = value
    return replace_passes(payload, passes)


def compute_round(engine: Engine, payloads: Sequence[StepPayload]) -> tuple[list[StepScore], Weights]:
    """Return the engine's scores, and its gradient by weight name."""
    emitted: list[tuple[int, Buffer]] = []
    scores = engine.compute_steps(payloads, lambda *arguments: emitted.append(arguments))
    assert sorted(tile_index for tile_index, _ in emitted) == list(range(len(engine.tiles)))
    gradients = TiledTensors({name: weight.shape for name, weight in engine.weights.items()})
    for tile_index, gradient in emitted:
        tile = engine.tiles[tile_index]
        gradients.get_tile(tile)[:] = decode_values(gradient, tile.shape)
    return scores, convert_to_tensors(gradients.by_name)


def compute_reference(
    settings: EngineSettings, weights: Weights, payloads: Sequence[StepPayload]
) -> tuple[list[StepScore], Weights]:
    """Return the same as compute_round, from autograd in float64 on one step at a time."""
    names = settings.architecture.get_back_shapes(settings.cut_layer)
    leaves, scores = {name: torch.as_tensor(weights[name]).double().requires_grad_() for name in names}, []
    for payload in payloads:
        positions = build_positions(np.frombuffer(payload.note_lengths, "<u2").tolist())
        operations = TorchOperations(settings.architecture, leaves, positions, torch.float64)
        labels, losses = torch.tensor(np.frombuffer(payload.labels, "<i4")).long(), []
        for hidden in torch.tensor(decode_passes(payload, settings.architecture.hidden_size)).double():
            losses.append(functional.cross_entropy(run_back(operations, hidden, settings.cut_layer), labels))
        (losses[0] * len(labels)).backward()
        scores.append(StepScore((losses[0] - losses[1]).item() / (2 * settings.epsilon), losses[0].item()))
    return scores, {name: leaf.grad.float() for name, leaf in leaves.items()}


def encode_values(matrix: np.ndarray, encoding: TensorEncoding | ElementType) -> bytes:
    """Return a float32 matrix in the format of `engine.codecs`."""
    buffer, workspace = allocate_matrices(matrix.shape, 1, ElementType[encoding.name]), Arena()
    padded = np.pad(matrix, (0, 16), constant_values=np.nan)[:-16, :-16]
    address = workspace.reserve_bytes(get_factors_size(*matrix.shape))
    _encode_rows(view_array(padded), *view_matrices(buffer, matrix.shape, 1), address)
    return bytes(buffer)


def decode_values(buffer: Buffer, shape: tuple[int, int]) -> np.ndarray:
    """Decode the first matrix of buffer to float64, without the kernels."""
    if buffer[2] in _COMPRESSED_FORMATS:
        return _decode_compressed(buffer, shape, *_COMPRESSED_FORMATS[buffer[2]])
    encoding, size = list(TensorEncoding)[buffer[2]], shape[0] * shape[1]
    if encoding in (TensorEncoding.INT8, TensorEncoding.INT4):
        scales = np.frombuffer(buffer, "<f4", shape[0], offset=4).astype(np.float64)[:, None]
        values = np.frombuffer(buffer, np.int8, offset=4 + 4 * shape[0])
        if encoding is TensorEncoding.INT8:
            return scales * values[:size].reshape(shape)
        high, biased_low = np.divmod(values.reshape(shape[0], -1, 16) + 8, 16)
        return scales * np.concatenate([biased_low - 8, high], 2).reshape(shape[0], -1)[:, : shape[1]]
    dtype = torch.bfloat16 if encoding is TensorEncoding.BFLOAT16 else torch.float32
    return torch.frombuffer(bytearray(buffer), dtype=dtype, count=size, offset=4).double().view(shape).numpy()


def _decode_compressed(buffer, shape, rank, level_count, values_per_byte):
    count = (1 + rank) * sum(shape)
    prefix = (np.frombuffer(buffer, "<u2", count, 4).astype("<u4") << 16).view("<f4").astype(np.float64)
    left, right = (part.reshape(1 + rank, -1) for part in np.split(prefix, [(1 + rank) * shape[0]]))
    group_count = -(-shape[1] // (16 * values_per_byte))
    codes = np.frombuffer(buffer, np.int8, shape[0] * group_count * 16, 4 + 2 * count).astype(int) + 128
    levels = codes.reshape(-1, 1, 16) // level_count ** np.arange(values_per_byte)[:, None] % level_count
    values = levels.reshape(shape[0], -1)[:, : shape[1]] - (level_count - 1) / 2
    return values * np.outer(left[0], right[0]) + left[1:].T @ right[1:]
