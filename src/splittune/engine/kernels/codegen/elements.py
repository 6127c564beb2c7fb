# mypy: disable-error-code="no-untyped-call"
"""The types of a matrix's elements."""

from enum import IntEnum, auto
from typing import Any

from numba.core import types

from splittune.engine.kernels.codegen.compilation import compile_inline, define_intrinsic

FLOAT32_BYTES = 4


class ElementType(IntEnum):
    """The values are not stored. See `products` and `encodings` for the scales of the integer types."""

    FLOAT32 = 0  # Also the type of words and hashes that are only moved.
    BFLOAT16 = auto()
    INT8 = auto()
    INT4 = auto()
    INT7 = auto()  # Bytes with half the range of INT8, which `integer_microkernel` multiplies faster.
    INT16 = auto()
    INT15 = auto()  # Shorts with smaller codes than INT16, so that their products need fewer sums.
    # See `compression`.
    LEVELS_4 = auto()
    LOW_RANK_LEVELS_4 = auto()
    LOW_RANK_LEVELS_6 = auto()
    LOW_RANK_LEVELS_16 = auto()
    FLOAT16 = auto()  # Only for `engine.base_weights`.


@compile_inline
def has_byte_codes(element_type: ElementType) -> bool:
    return element_type in (ElementType.INT8, ElementType.INT7)


@compile_inline
def has_short_codes(element_type: ElementType) -> bool:
    return element_type in (ElementType.INT16, ElementType.INT15)


@compile_inline
def has_integer_codes(element_type: ElementType) -> bool:
    """Return whether it is an operand type of `integer_products`."""
    return has_byte_codes(element_type) or has_short_codes(element_type)


@compile_inline
def get_element_size(element_type: ElementType) -> int:
    """Return the distance between two columns in bytes. It is 0 for INT4, whose values share bytes."""
    if element_type == ElementType.FLOAT32:
        return FLOAT32_BYTES
    is_short = has_short_codes(element_type) or element_type in (ElementType.BFLOAT16, ElementType.FLOAT16)
    return 2 if is_short else int(has_byte_codes(element_type))


@define_intrinsic(types.IntEnumMember(ElementType, types.int64)(types.int64))
def cast_element_type(builder: Any, value: Any) -> Any:
    """Return the member with a value from an integer table. Numba does not compile `ElementType(value)`."""
    return value
