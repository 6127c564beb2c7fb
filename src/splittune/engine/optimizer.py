"""The server optimizer, as a pure function of one tile's gradient and state.

Only a tile's owner runs it, so it need not be bit-exact across CPUs; `kernels.encodings.add_encoded` is.
"""

import math
from collections.abc import Sequence
from enum import StrEnum
from typing import cast

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.engine.codecs import (
    MatrixShape,
    allocate_matrices,
    compute_max_magnitude,
    is_compressible,
    select_element_type,
    view_matrices,
)
from splittune.engine.interface import RoundProgress
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.codegen.matrices import ThreadArena, build_table
from splittune.engine.kernels.updates import tile_update
from splittune.engine.schedule import compute_learning_rate_factor, compute_round_fraction
from splittune.job.training_settings import MatrixOptimizer, TensorEncoding, TrainingSettings

_SECOND_MOMENT_DECAY = 0.95
NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
# Far above any step that leaves a usable model, and far below one whose top exponent bit has flipped.
_MAX_UPDATE_MAGNITUDE = 1e6
_MIN_DIRECTION_SCALE = 1 / 16
# Curvature limits the rate along the dominant input directions, whatever the round's size (journal/0390).
_MAX_DOMINANT_RATE_FACTOR = 0.6
_BLOCK_ROUND_TOKENS = 4096  # The round size for which muon_block_rows holds (journal/0262).
# From this size, the exchange and the log limit a pool, so the momentum gets fewer bits (journal/0260).
_LARGE_ROUND_TOKENS = 4096
_LARGE_BACK_ROUND_TOKENS = 768  # Replaces it for a large back, whose updates take gigabytes (journal/0450).
_WORKSPACE = ThreadArena()


class TileKind(StrEnum):
    MATRIX = "matrix"  # Part of a block's weight matrix, [output features, input features].
    HEAD = "head"  # Rows of the output head, [tokens, input features].
    VECTOR = "vector"  # Concatenated biases and norm weights.


def sum_gradients(shape: MatrixShape, gradients: Sequence[Buffer], encoding: TensorEncoding) -> Buffer:
    """Return the encoded sum. If it is compressed, it has about a fifth of a gradient's squared error."""
    return _sum_matrices(
        shape, gradients, select_element_type(encoding, shape, ElementType.LOW_RANK_LEVELS_16)
    )


def _sum_matrices(shape: MatrixShape, matrices: Sequence[Buffer], element_type: ElementType) -> Buffer:
    total = allocate_matrices(shape, 1, element_type)
    views = view_matrices(total, shape, 1)
    tile_update.sum_gradients(
        build_table([view_matrices(matrix, shape, 1)[0] for matrix in matrices]),
        build_table(views),
        _WORKSPACE.reserve_bytes(tile_update.get_workspace_size(views[0], None)),
    )
    return total


def _whiten_sum(
    shape: MatrixShape, matrices: Sequence[Buffer], directions: npt.NDArray[np.float16]
) -> Buffer:
    """Return the float32 sum times `I - directions.T @ directions`."""
    total = _sum_matrices(shape, matrices, ElementType.FLOAT32)
    values = np.frombuffer(total, np.float32)[-math.prod(shape) :].reshape(shape)
    factor = directions.astype(np.float32)
    values -= values @ factor.T @ factor
    return total


def compute_update(
    kind: TileKind,
    shape: MatrixShape,
    gradients: Sequence[Buffer],
    state: Buffer,
    progress: RoundProgress,
    settings: TrainingSettings,
    element_type: ElementType = ElementType.FLOAT32,
    key_rows: range = range(0),
    key_columns: range = range(0),
    *,
    is_large_back: bool = False,
    whitening_directions: npt.NDArray[np.float16] | None = None,
) -> tuple[Buffer, Buffer]:
    """Return (encoded update, new state) without changing gradients or state.

    The sum of gradients is that over the round's tokens. An empty state is the initial one, and the
    state of a tile without momentum stays empty. Raises AssertionError on a huge or non-finite result, which
    would corrupt the tile permanently, as after a hardware fault (journal/0222). whitening_directions, of an
    adapter's down factor, apply to the gradient and to the update (`job.adapter_whitening`).
    """
    uses_muon = kind is not TileKind.VECTOR and settings.matrix_optimizer is MatrixOptimizer.MUON
    block_row_count = min(shape[0], _count_block_rows(progress, settings))
    learning_rate, momentum = {
        TileKind.MATRIX: (
            settings.learning_rate,
            settings.matrix_momentum if uses_muon else settings.momentum,
        ),
        TileKind.HEAD: (settings.head_learning_rate, settings.momentum),
        TileKind.VECTOR: (settings.vector_learning_rate, settings.momentum),
    }[kind]
    rate_factor = compute_learning_rate_factor(progress, settings)
    factor = -learning_rate * rate_factor
    # If the mean outlasted the mean square, Adam's update would grow exponentially while a gradient is 0.
    second_moment_decay = max(_SECOND_MOMENT_DECAY, float(momentum))
    if uses_muon:  # Gives the direction a root mean square of about 1.
        factor *= math.sqrt(max(block_row_count, shape[1]))
        momentum **= compute_round_fraction(progress, settings)
    else:
        count = progress.update_count + 1
        factor *= math.sqrt(1 - second_moment_decay**count) / (1 - momentum**count)
    # A factor has too few rows to distinguish its dominant inputs from its signal (journal/1903).
    shrinks_dominant_directions = is_compressible(shape) and not settings.get_adapter_rank()
    hyperparameters = tile_update.Hyperparameters(
        gradient_norm=math.sqrt(progress.round_token_count),
        first_moment_decay=float(momentum),
        second_moment_decay=second_moment_decay,
        factor=factor,
        key_factor=float(settings.key_learning_rate_fraction),
        key_rows=(key_rows.start, len(key_rows)),
        key_columns=(key_columns.start, len(key_columns)),
        min_direction_scale=_MIN_DIRECTION_SCALE if shrinks_dominant_directions else 1.0,
        dominant_factor=_MAX_DOMINANT_RATE_FACTOR / max(rate_factor, _MAX_DOMINANT_RATE_FACTOR),
        block_row_count=block_row_count,
        coefficients=np.array([NEWTON_SCHULZ_COEFFICIENTS] * settings.muon_iteration_count),
        element_type=int(element_type),
    )

    moment_count = int(momentum > 0) if uses_muon else 2
    state = state if moment_count else b""  # An operator may have just set the momentum to 0.
    large_round_tokens = _LARGE_BACK_ROUND_TOKENS if is_large_back else _LARGE_ROUND_TOKENS
    update_type, state_type = _select_element_types(
        shape, settings, uses_muon=uses_muon, is_large_round=progress.round_token_count >= large_round_tokens
    )
    if whitening_directions is not None:
        gradients = [_whiten_sum(shape, gradients, whitening_directions)]
    update, new_state = (
        allocate_matrices(shape, 1, update_type if whitening_directions is None else ElementType.FLOAT32),
        allocate_matrices(shape, moment_count, state_type),
    )
    [update_view] = view_matrices(update, shape, 1)
    tile_update.compute_tile_update(
        build_table([view_matrices(gradient, shape, 1)[0] for gradient in gradients]),
        build_table(view_matrices(state, shape, moment_count if len(state) else 0)),
        build_table(view_matrices(new_state, shape, moment_count)),
        update_view._replace(element_type=cast(ElementType, int(update_view.element_type))),
        hyperparameters,
        _WORKSPACE.reserve_bytes(
            tile_update.get_workspace_size(update_view, block_row_count if uses_muon else None)
        ),
    )
    if whitening_directions is not None:
        update = _sum_matrices(shape, [_whiten_sum(shape, [update], whitening_directions)], update_type)
    max_update, max_state = (compute_max_magnitude(buffer, shape) for buffer in (update, new_state))
    if not (max_update <= _MAX_UPDATE_MAGNITUDE and math.isfinite(max_state)):
        raise AssertionError(f"the optimizer computed {max_update=:g} and {max_state=:g} for a {kind} tile")
    return update, new_state


def _count_block_rows(progress: RoundProgress, settings: TrainingSettings) -> int:
    """Larger blocks learn more and cost more, so their size doubles when the round's size quadruples."""
    doubling_count = math.floor(math.log2(max(progress.round_token_count / _BLOCK_ROUND_TOKENS, 1)) / 2)
    return settings.muon_block_rows << doubling_count


def _select_element_types(
    shape: MatrixShape, settings: TrainingSettings, *, uses_muon: bool, is_large_round: bool
) -> tuple[ElementType, ElementType]:
    """Return the types of the update and of the state."""
    update_type = select_element_type(settings.update_encoding, shape, ElementType.LEVELS_4, ElementType.INT4)
    if not uses_muon:  # Only Muon's rows are close to normally distributed.
        is_below_8_bits = update_type in (ElementType.LEVELS_4, ElementType.INT4)
        return ElementType.INT8 if is_below_8_bits else update_type, ElementType.BFLOAT16
    state_type = ElementType.LOW_RANK_LEVELS_4 if is_large_round else ElementType.LOW_RANK_LEVELS_16
    return update_type, select_element_type(settings.state_encoding, shape, state_type)
