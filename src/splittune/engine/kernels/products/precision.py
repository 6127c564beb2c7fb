"""Selects the type of each matrix product's operands."""

from dataclasses import dataclass
from typing import Literal

from splittune.engine.kernels.codegen.compilation import HAS_AVX2, HAS_NATIVE_BFLOAT16, HAS_SEPARATE_ADDERS
from splittune.engine.kernels.codegen.elements import ElementType

Precision = Literal["auto", "float32"]
BYTE_TYPE = ElementType.INT7 if HAS_SEPARATE_ADDERS else ElementType.INT8  # See journal/0280.


@dataclass(frozen=True, kw_only=True)
class ProductTypes:
    name: str = "float32"  # For the status.
    # Of both passes. An ill-conditioned step's scalar can change sign in int8 or bfloat16 (journal/0654).
    forward: ElementType = ElementType.FLOAT32
    difference: ElementType = ElementType.FLOAT32  # Of the inputs' minus - plus, which needs less precision.
    backward: ElementType = ElementType.FLOAT32  # Of the inputs' and the weights' gradients.
    derivatives: ElementType = ElementType.FLOAT32  # Those of the activations, which the forward pass saves.
    muon: ElementType = ElementType.FLOAT32


def select_product_types(precision: Precision) -> ProductTypes:
    """Resolve precision for the CPU that the kernels target; "auto" selects the fastest accurate types."""
    if precision == "float32" or not HAS_AVX2:
        return ProductTypes()
    return ProductTypes(
        name="int16",
        forward=ElementType.INT16,
        difference=ElementType.INT15,
        backward=BYTE_TYPE,
        derivatives=ElementType.BFLOAT16,
        muon=ElementType.BFLOAT16 if HAS_NATIVE_BFLOAT16 else ElementType.FLOAT32,
    )
