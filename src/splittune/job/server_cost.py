"""The memory and the disk space that one server of a job needs, on any CPU type.

tests/job/test_server_cost.py compares each term with the engine's allocations, and docs/sizing.md compares
the totals with runs.
"""

import math
from collections import Counter

import msgspec

from splittune.job.adapter_whitening import get_whitening_shapes
from splittune.job.adapters import get_tile_width, get_trained_shapes, pad_rank
from splittune.job.architecture import count_parameters
from splittune.job.pool_settings import get_max_logged_round_count
from splittune.job.settings import JobSettings
from splittune.job.training_settings import MatrixOptimizer, TensorEncoding
from splittune.protocol.checkpoint_catalog import MAX_GENERATION_COUNT
from splittune.protocol.completions import get_max_row_count

# The activations of one round. A server takes no more tokens than fit: about 3,900 with Pythia-1.4b.
MAX_ACTIVATION_BYTES = 5632 << 20
# An adapter job's rounds are short, because they exchange little: about 700 tokens with that model.
_MAX_ADAPTER_ACTIVATION_BYTES = 1024 << 20
# From this size, memory limits a round's tokens and the links set its period, so gradients and momenta get
# fewer bits (journal/0361, 0362).
LARGE_BACK_WEIGHT_COUNT = 800_000_000
MAX_OPEN_ROUND_COUNT = 3
LARGE_POOL_SERVER_COUNT = 24
# The free space that a copy of the whole state needs, as for a backup, including what it must leave.
EXPORT_BYTES_PER_WEIGHT = 12
# While its disk has room, a log may exceed its bound by less than this, if such a copy is smaller too.
SPARE_LOG_BYTES = 4_000_000_000
# The most that connections without a valid token take: 4,096 TLS handshakes of 260 KB, and their headers.
ANONYMOUS_CONNECTION_BYTES = 1200 << 20
LOW_MEMORY_ANONYMOUS_CONNECTION_BYTES = 350 << 20  # The same for 1,024; see `ServerCost.memory_bytes`.
COMPLETION_CACHE_BYTES = 128 << 20  # Of the prompts' keys and values.
# As in `server.completions.service`. Such a row keeps its memory after the cache has evicted it.
MAX_QUEUED_COMPLETION_ROW_COUNT = 1024
MAX_LOADED_PIN_BYTES = 128 << 20  # Completions read and verify a larger pin again for each batch.

_PROCESS_BYTES = 600 << 20  # The server and its front end, without the weights.
_ADAPTER_MARGIN_BYTES = 256 << 20  # What the other terms lack of a measured peak (journal/1902).
_DEFAULT_THREAD_COUNT = 8
_ROUND_TOKEN_COUNT = 4096  # A fast server of a small model takes more.
_ACTIVATION_BYTES_PER_FEATURE = 2  # For each token, and each input or output of a matrix.
_ACTIVATION_PADDING = 1.2
# The last part of the activations' memory serves deferred minus passes, if it suffices for this many tokens.
DEFERRED_MEMORY_FRACTION, MIN_DEFERRED_TOKEN_COUNT = 0.25, 4096
_DEFERRED_BYTES_PER_OUTPUT = 4  # For each token, and each output of a matrix.
_UPLOAD_FRACTION = 0.05  # Of the activations: the uploads of the open rounds and of a full queue.
_MICROBATCH_ROW_COUNT = 224  # With padding. A microbatch can exceed it by one step.
_MIN_MICROBATCH_COUNT, _PADDING_ROW_COUNT = 8, 32  # These give the shorter microbatches of a short round.
_SCRATCH_BYTES_PER_FEATURE = 8  # For each row of a microbatch, and each logit.
_STATE_BYTES = 8  # For each weight, like those below: its float32 value and average.
# See `engine.base_weights`. The head is float32, and so is all of a model that was trained in that type.
_BASE_BYTES, _FLOAT32_BASE_BYTES = 2, 4
_WHITENING_BYTES = 2
_PACKED_BYTES = {"auto": 3.12, "float32": 8}  # With their scales.
_VALUE_BYTES = {
    TensorEncoding.INT4: 0.5,
    TensorEncoding.INT8: 1,
    TensorEncoding.BFLOAT16: 2,
    TensorEncoding.FLOAT32: 4,
}
_GRADIENT_BYTES = _VALUE_BYTES | {TensorEncoding.COMPRESSED: 0.5}
_UPDATE_BYTES = _VALUE_BYTES | {TensorEncoding.COMPRESSED: 0.3}  # Without the optimizer state.
_COMPRESSED_UPDATE_BYTES = 0.25, 0.5  # The values of an update and of its momentum; twice that if narrow.
_ADAM_BYTES, _FLOAT32_ADAM_BYTES = 6, 12  # An update and two moments.
_FACTOR_BYTES = 36.1  # For each row and column of a tile: scales, low-rank factors and headers.
_NARROW_ROW_BYTES = 36  # The same for a narrow tile, which has only scales and headers.
_TILE_SIDE, _MIN_COMPRESSED_SIDE = 512, 128  # As in `engine.tiles` and `engine.codecs`, which import Numba.
# Besides the open rounds' updates: the last one, one that a backup holds, and one that a slow disk writes.
_MAX_RETAINED_UPDATE_COUNT = 3
_DEFERRED_ROUND_COUNT = 3  # While a version is held. They have no momentum.
_HOLDER_COUNT = 4  # Of each tile.


class ServerCost(msgspec.Struct, frozen=True, kw_only=True):
    # Under full load. A server with less allows a quarter of the connections without a valid token.
    memory_bytes: int
    # With the largest rounds and microbatches, a full queue of completions, a backup and a slow disk at once.
    # A member that is more than its open rounds behind also buffers the later updates, until its lag timeout.
    max_memory_bytes: int
    heap_bytes: int  # The part of memory_bytes that holds the updates of overlapping rounds.
    log_bytes: int  # Of the round log of a server that logs every tile, as in a pool of up to 7.
    export_bytes: int  # The free space that a server needs in order to send a backup.
    checkpoint_bytes: int  # Every generation, the next one and a pin, as in a pool of up to 3.

    @property
    def min_memory_bytes(self) -> int:
        """A machine with less is refused."""
        return self.memory_bytes - ANONYMOUS_CONNECTION_BYTES + LOW_MEMORY_ANONYMOUS_CONNECTION_BYTES

    @property
    def spare_log_bytes(self) -> int:
        return SPARE_LOG_BYTES if self.export_bytes <= SPARE_LOG_BYTES else 0

    def get_log_bytes(self, member_count: int) -> int:
        """Return the largest log. With several zones, one member may hold every tile of its group."""
        group_count = max(1, member_count // _HOLDER_COUNT)
        return self.log_bytes * math.ceil(member_count / group_count) // member_count

    def describe_memory(self) -> str:
        return (
            f"about {self.memory_bytes / 2**30:,.1f} GiB (at least {self.min_memory_bytes / 2**30:,.1f}), "
            f"and {self.max_memory_bytes / 2**30:,.1f} GiB in the worst case"
        )

    def describe_disk(self) -> str:
        share_bytes = self.get_log_bytes(LARGE_POOL_SERVER_COUNT - 1)
        spare = f"; {self.spare_log_bytes / 1e9:g} GB more if free" if self.spare_log_bytes else ""
        return (
            f"up to {self.log_bytes / 1e9:,.1f} GB for the log "
            f"({share_bytes / 1e9:,.1f} GB with {LARGE_POOL_SERVER_COUNT} servers, or one fewer{spare}), "
            f"{self.checkpoint_bytes / 1e9:,.1f} GB for checkpoints, "
            f"and {self.export_bytes / 1e9:,.1f} GB during a backup"
        )


def get_max_open_round_count(weight_count: int) -> int:
    """The third open round hides a commit's latency.

    A large back commits long before the next round has computed, and a round takes over 1 GiB (journal/0450).
    """
    return 2 if weight_count >= LARGE_BACK_WEIGHT_COUNT else MAX_OPEN_ROUND_COUNT


def get_max_activation_bytes(settings: JobSettings) -> int:
    return _MAX_ADAPTER_ACTIVATION_BYTES if settings.training.get_adapter_rank() else MAX_ACTIVATION_BYTES


def estimate_server_cost(settings: JobSettings, thread_count: int = _DEFAULT_THREAD_COUNT) -> ServerCost:
    shapes, trained_shapes = (
        settings.architecture.get_back_shapes(settings.cut_layer).values(),
        settings.get_trained_shapes(),
    )
    weight_count, max_activation_bytes = count_parameters(trained_shapes), get_max_activation_bytes(settings)
    token_bytes = _ACTIVATION_BYTES_PER_FEATURE * sum(sum(shape) for shape in shapes if len(shape) == 2)
    training, is_float32 = settings.resolve_training(), settings.pool.precision == "float32"
    gradient_bytes = _GRADIENT_BYTES[TensorEncoding.FLOAT32 if is_float32 else training.gradient_encoding]
    if 0 < training.get_adapter_rank() < _MIN_COMPRESSED_SIDE:
        gradient_bytes = max(gradient_bytes, _VALUE_BYTES[TensorEncoding.INT8])
    update_bytes, open_round_count = estimate_update_bytes(settings), get_max_open_round_count(weight_count)
    fixed_bytes = (
        _PROCESS_BYTES
        + ANONYMOUS_CONNECTION_BYTES
        + COMPLETION_CACHE_BYTES
        + weight_count * (_STATE_BYTES + open_round_count * gradient_bytes)
        + estimate_packed_bytes(settings)
        + _WHITENING_BYTES * count_parameters(get_whitening_shapes(trained_shapes))
        + open_round_count * update_bytes
    )
    head_weight_count = math.prod(trained_shapes.get("head.weight", [0]))
    round_token_count = min(max_activation_bytes // token_bytes, _ROUND_TOKEN_COUNT)
    row_count = min(_MICROBATCH_ROW_COUNT, round_token_count // _MIN_MICROBATCH_COUNT + _PADDING_ROW_COUNT)
    deferred_bytes = _DEFERRED_BYTES_PER_OUTPUT * sum(shape[0] for shape in shapes if len(shape) == 2)
    max_deferred_bytes = 0 if training.get_adapter_rank() else DEFERRED_MEMORY_FRACTION * max_activation_bytes
    can_defer = MIN_DEFERRED_TOKEN_COUNT * deferred_bytes <= max_deferred_bytes
    memory_bytes = (
        fixed_bytes
        + can_defer * min(max_deferred_bytes, _ROUND_TOKEN_COUNT * deferred_bytes)
        + _BASE_BYTES * (weight_count - head_weight_count)
        + _FLOAT32_BASE_BYTES * head_weight_count
        + _ACTIVATION_PADDING * min(max_activation_bytes, _ROUND_TOKEN_COUNT * token_bytes)
        + thread_count * estimate_scratch_bytes(settings, row_count)
        + (_ADAPTER_MARGIN_BYTES if training.get_adapter_rank() else 0)
    )
    max_row_count = _MICROBATCH_ROW_COUNT + settings.device.max_step_tokens
    max_memory_bytes = (
        fixed_bytes
        + _FLOAT32_BASE_BYTES * weight_count
        + (_ACTIVATION_PADDING + _UPLOAD_FRACTION) * max_activation_bytes
        + thread_count * estimate_scratch_bytes(settings, max_row_count)
        + estimate_uncached_completion_bytes(settings)
        + _MAX_RETAINED_UPDATE_COUNT * update_bytes
        + _DEFERRED_ROUND_COUNT * weight_count * _UPDATE_BYTES[training.update_encoding]
    )
    # `LogWriter` enforces this bound. The further round is the first one of a new epoch.
    round_count = get_max_logged_round_count(settings.pool.snapshot_interval_versions) + 1
    generation_count = MAX_GENERATION_COUNT + 1 if settings.pool.automatic_pin_seconds else 0
    return ServerCost(
        memory_bytes=round(memory_bytes),
        max_memory_bytes=round(max_memory_bytes),
        heap_bytes=open_round_count * update_bytes,
        log_bytes=2 * (_STATE_BYTES * weight_count + update_bytes) + round_count * update_bytes,
        export_bytes=weight_count * EXPORT_BYTES_PER_WEIGHT,
        checkpoint_bytes=weight_count * _STATE_BYTES * (generation_count + 1),
    )


def estimate_update_bytes(settings: JobSettings) -> int:
    """Return an upper bound on one round's updates, with their optimizer state."""
    training = settings.resolve_training()
    encodings = training.update_encoding, training.state_encoding

    def estimate_tile_bytes(row_count: int, column_count: int) -> float:
        is_narrow = min(row_count, column_count) < _MIN_COMPRESSED_SIDE
        if row_count == 1 or training.matrix_optimizer is MatrixOptimizer.ADAMW:
            weight_bytes: float = (
                _ADAM_BYTES if TensorEncoding.FLOAT32 not in encodings else _FLOAT32_ADAM_BYTES
            )
        else:
            weight_bytes = sum(
                _VALUE_BYTES.get(encoding, compressed_bytes * (1 + is_narrow))
                for encoding, compressed_bytes in zip(encodings, _COMPRESSED_UPDATE_BYTES, strict=True)
            )
        factor_bytes = (
            _NARROW_ROW_BYTES * row_count if is_narrow else _FACTOR_BYTES * (row_count + column_count)
        )
        return weight_bytes * row_count * column_count + factor_bytes

    def count_sides(size: int, max_side: int) -> Counter[int]:
        return Counter(min(max_side, size - start) for start in range(0, size, max_side))

    shapes, tile_width = settings.get_trained_shapes().values(), get_tile_width(training.get_adapter_rank())
    return round(
        sum(
            row_tile_count * column_tile_count * estimate_tile_bytes(row_count, column_count)
            for shape in shapes
            for row_count, row_tile_count in count_sides(math.prod(shape[:-1]), _TILE_SIDE).items()
            for column_count, column_tile_count in count_sides(shape[-1], tile_width).items()
        )
    )


def estimate_packed_bytes(settings: JobSettings) -> int:
    """Return an upper bound on `PackedWeights`, on a CPU with AVX2."""
    split, rank = (settings.architecture, settings.cut_layer), settings.training.get_adapter_rank()
    weight_count = count_parameters(settings.architecture.get_back_shapes(settings.cut_layer))
    if rank:
        weight_count += count_parameters(get_trained_shapes(*split, pad_rank(rank)))
    return round(_PACKED_BYTES[settings.pool.precision] * weight_count)


def estimate_uncached_completion_bytes(settings: JobSettings) -> int:
    """Return an upper bound on a full queue of completions, the buffers of the largest tree, and a pin."""
    architecture, max_step_tokens = settings.architecture, settings.device.max_step_tokens
    tree_row_count = get_max_row_count(max_step_tokens, max_step_tokens)
    block_value_count = 2 * architecture.key_value_head_count * architecture.head_size
    row_value_count = (architecture.layer_count - settings.cut_layer) * block_value_count
    return (
        4 * (MAX_QUEUED_COMPLETION_ROW_COUNT + tree_row_count) * (row_value_count + architecture.hidden_size)
        + estimate_scratch_bytes(settings, tree_row_count)
        + MAX_LOADED_PIN_BYTES
    )


def estimate_scratch_bytes(settings: JobSettings, row_count: int) -> int:
    """Return an upper bound on one compute thread's temporary memory for a microbatch of row_count rows."""
    architecture = settings.architecture
    feature_count = architecture.vocabulary_size + 2 * architecture.mlp_size
    return _SCRATCH_BYTES_PER_FEATURE * row_count * feature_count
