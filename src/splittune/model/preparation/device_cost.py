"""Estimates of what a cut costs a device, from the architecture alone."""

import math

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.job.architecture import Architecture, count_parameters
from splittune.job.device_settings import DeviceSettings
from splittune.protocol.activations import DEFAULT_ENCODING, get_row_sizes

# Resident memory of the Python client on Linux, measured by benchmarks/device/real_size.py.
_RUNTIME_BYTES = 110_000_000
_TOKENIZER_BYTES_PER_TOKEN = 1_200


class DeviceCost(msgspec.Struct, frozen=True, kw_only=True):
    trainable_parameter_count: int
    memory_bytes: int  # Peak, in the longest step.
    step_flop_count: int  # Both passes and the update of a step of mean length.
    mean_upload_bytes: int
    max_upload_bytes: int


def estimate_device_cost(architecture: Architecture, cut_layer: int, device: DeviceSettings) -> DeviceCost:
    """Return the memory, compute and upload that a front of cut_layer blocks needs."""
    shapes = architecture.get_block_shapes(range(cut_layer))
    parameter_count = count_parameters(shapes)
    position_count = math.prod(architecture.get_embedding_shapes().get("position_embedding.weight", (0,)))
    row_count = 2 * device.max_step_tokens
    widest_layer_size = max(shape[0] for shape in shapes.values())
    activation_count = row_count * (8 * widest_layer_size + 3 * architecture.head_count * row_count)
    token_upload_bytes = sum(get_row_sizes(DEFAULT_ENCODING, architecture.hidden_size)) + 4  # An int32 label.
    return DeviceCost(
        trainable_parameter_count=parameter_count,
        memory_bytes=4 * (parameter_count + position_count + activation_count)
        + 4 * parameter_count  # The base front.
        + _TOKENIZER_BYTES_PER_TOKEN * architecture.vocabulary_size
        + _RUNTIME_BYTES,
        step_flop_count=parameter_count * (2 * 2 * device.mean_step_tokens + 1),
        mean_upload_bytes=token_upload_bytes * device.mean_step_tokens,
        max_upload_bytes=token_upload_bytes * device.max_step_tokens,
    )


def check_device_memory(
    architecture: Architecture, cut_layer: int, device: DeviceSettings, device_memory_bytes: int
) -> None:
    """Raise InvalidInputError, naming the largest cut that fits, if cut_layer needs more memory."""
    required_bytes = [
        estimate_device_cost(architecture, block_count, device).memory_bytes
        for block_count in range(1, cut_layer + 1)
    ]
    largest_cut_layer = sum(size_bytes <= device_memory_bytes for size_bytes in required_bytes)
    if largest_cut_layer < cut_layer:
        advice = (
            f"cut_layer={largest_cut_layer} is the largest that fits" if largest_cut_layer else "no cut fits"
        )
        raise InvalidInputError(
            f"cut_layer={cut_layer} needs {required_bytes[-1] / 1e6:,.0f} MB on a device, more than "
            f"device_memory={device_memory_bytes / 1e6:,.0f} MB; {advice}"
        )
