"""The memory and the disk space that one server of a job needs. docs/sizing.md compares them with runs."""

import math

import msgspec

from splittune.job.pool_settings import get_max_logged_round_count
from splittune.job.settings import JobSettings
from splittune.job.training_settings import TensorEncoding

# The activations of one round. A server takes no more tokens than fit: 3,850 with Pythia-1.4b.
MAX_ACTIVATION_BYTES = 5632 << 20
LARGE_POOL_SERVER_COUNT = 24
# The free space that a copy of the whole state needs, as for a backup, including what it must leave.
EXPORT_BYTES_PER_WEIGHT = 12
# While its disk has room, a log may exceed its bound by less than this, if such a copy is smaller too.
SPARE_LOG_BYTES = 4_000_000_000

_PROCESS_BYTES = 600 << 20  # The server and its front end, without the weights.
_ROUND_TOKEN_COUNT = 4096
_ACTIVATION_BYTES_PER_FEATURE = 2  # For each token, and each input or output of a matrix.
_ACTIVATION_PADDING = 1.2
_STATE_BYTES = 8  # For each weight, like those below: its float32 value and average.
_PACKED_BYTES = {"auto": 2, "int8": 2, "bfloat16": 4, "float32": 8}
_VALUE_BYTES = {
    TensorEncoding.INT4: 0.5,
    TensorEncoding.INT8: 1,
    TensorEncoding.BFLOAT16: 2,
    TensorEncoding.FLOAT32: 4,
}
_GRADIENT_BYTES = _VALUE_BYTES | {TensorEncoding.COMPRESSED: 0.5}
_MOMENTUM_BYTES = _VALUE_BYTES | {TensorEncoding.COMPRESSED: 0.6}
_UPDATE_BYTES = _VALUE_BYTES | {TensorEncoding.COMPRESSED: 0.3}
_OPEN_ROUND_COUNT = 3
_UPDATE_COPY_COUNT = 4  # The last one, staged ones, and those that a checkpoint defers.
_HOLDER_COUNT = 4  # Of each tile.
_PIN_BYTES = 8  # An automatic pin and its successor.


class ServerCost(msgspec.Struct, frozen=True, kw_only=True):
    memory_bytes: int
    heap_bytes: int  # The part of memory_bytes that holds the updates of overlapping rounds.
    log_bytes: int  # Of the round log of a server that logs every tile, as in a pool of up to 7.
    export_bytes: int  # The free space that a server needs in order to send a backup.
    pin_bytes: int

    def get_log_bytes(self, member_count: int) -> int:
        """Return the largest log. With several zones, one member may hold every tile of its group."""
        group_count = max(1, member_count // _HOLDER_COUNT)
        return self.log_bytes * math.ceil(member_count / group_count) // member_count

    def describe_memory(self) -> str:
        return f"about {self.memory_bytes / 2**30:,.1f} GiB"

    def describe_disk(self) -> str:
        share_bytes = self.get_log_bytes(LARGE_POOL_SERVER_COUNT - 1)
        return (
            f"up to {self.log_bytes / 1e9:,.1f} GB for the log "
            f"({share_bytes / 1e9:,.1f} GB with {LARGE_POOL_SERVER_COUNT} servers, or one fewer), "
            f"{self.pin_bytes / 1e9:,.1f} GB for automatic pins, "
            f"and {self.export_bytes / 1e9:,.1f} GB during a backup"
        )


def estimate_server_cost(settings: JobSettings) -> ServerCost:
    shapes = settings.architecture.get_back_shapes(settings.cut_layer).values()
    weight_count = sum(map(math.prod, shapes))
    token_bytes = _ACTIVATION_BYTES_PER_FEATURE * sum(sum(shape) for shape in shapes if len(shape) == 2)
    training, is_float32 = settings.resolve_training(), settings.pool.precision == "float32"
    gradient_bytes = _GRADIENT_BYTES[TensorEncoding.FLOAT32 if is_float32 else training.gradient_encoding]
    update_bytes = _UPDATE_BYTES[training.update_encoding] + _MOMENTUM_BYTES[training.state_encoding]
    weight_bytes = (
        _STATE_BYTES
        + _PACKED_BYTES[settings.pool.precision]
        + _OPEN_ROUND_COUNT * gradient_bytes
        + _UPDATE_COPY_COUNT * update_bytes
    )
    activation_bytes = _ACTIVATION_PADDING * min(MAX_ACTIVATION_BYTES, _ROUND_TOKEN_COUNT * token_bytes)
    # `LogWriter` enforces this bound. The further round is the first one of a new epoch.
    round_count = get_max_logged_round_count(settings.pool.snapshot_interval_versions) + 1
    log_bytes = 2 * (_STATE_BYTES + update_bytes) + round_count * update_bytes
    return ServerCost(
        memory_bytes=round(_PROCESS_BYTES + weight_count * weight_bytes + activation_bytes),
        heap_bytes=round(weight_count * _OPEN_ROUND_COUNT * update_bytes),
        log_bytes=round(weight_count * log_bytes),
        export_bytes=weight_count * EXPORT_BYTES_PER_WEIGHT,
        pin_bytes=weight_count * _PIN_BYTES,
    )
