"""Selects the type of each matrix product's operands."""

import itertools
from dataclasses import dataclass
from enum import StrEnum
from typing import Literal

from splittune.engine.kernels.codegen.compilation import HAS_AVX2, HAS_NATIVE_BFLOAT16, HAS_SEPARATE_ADDERS
from splittune.engine.kernels.codegen.elements import ElementType

Precision = Literal["auto", "float32", "bfloat16", "int8"]


class Product(StrEnum):
    FORWARD = "forward"  # Of the plus pass and of the difference, which read the same weights.
    INPUT_GRADIENT = "input_gradient"
    WEIGHT_GRADIENT = "weight_gradient"


LAYER_KINDS = ("attention_input", "attention_output", "mlp_input", "mlp_output", "head")
_INT8_PRODUCTS = frozenset(itertools.product(LAYER_KINDS, Product))
_FORWARD_PRODUCTS = frozenset((kind, Product.FORWARD) for kind in LAYER_KINDS)
# A gated MLP's activations have outliers that take most of the codes' range (journal/0192).
_GATED_FLOAT_PRODUCTS = frozenset([("mlp_output", Product.FORWARD)])
# A saturated softmax amplifies the errors of the queries' and keys' differences (journal/0351).
_SENSITIVE_PRODUCTS = frozenset([("attention_input", Product.FORWARD)])
_RELATIVE_ROW_THRESHOLD = 0.75  # A larger one adds more variance than it saves time (journal/0420).


@dataclass(frozen=True)
class ProductTypes:
    float_type: ElementType  # Of Muon's products, and of those that are not in int8_products.
    int8_products: frozenset[tuple[str, Product]] = frozenset()  # By layer kind.
    # Those of int8_products with 7-bit codes. Of a forward product, only the difference has them.
    int7_products: frozenset[tuple[str, Product]] = frozenset()
    # Whether the plus pass computes queries and keys in float_type, although the attention input is in int8.
    # A saturated softmax amplifies their rounding errors (journal/0350).
    has_float_scores: bool = False
    has_sparse_head: bool = False  # Whether `sparse_gradients` replaces the head's two backward products.
    relative_row_threshold: float = 0.0  # See `row_sampling.select_rows`; 0 disables the sampling of rows.
    # An ill-conditioned step's scalar can change sign in int8, and by a fifth in bfloat16 (journal/0654).
    has_float32_forward: bool = False

    @property
    def name(self) -> Precision:
        return "int8" if self.int8_products else self.float_name

    @property
    def float_name(self) -> Literal["float32", "bfloat16"]:
        return "bfloat16" if self.float_type == ElementType.BFLOAT16 else "float32"

    def get_element_type(self, matrix_name: str, product: Product) -> ElementType:
        key = matrix_name.split(".")[-2], product
        if self.has_float32_forward and product is Product.FORWARD:
            return ElementType.FLOAT32
        if key not in self.int8_products:
            return self.float_type
        is_int7 = key in self.int7_products and product is not Product.FORWARD
        return ElementType.INT7 if is_int7 else ElementType.INT8

    def has_sparse_gradients(self, matrix_name: str) -> bool:
        return self.has_sparse_head and matrix_name == "head.weight"

    def get_difference_type(self, matrix_name: str) -> ElementType:
        """Return the type of the forward product's rows of minus - plus."""
        element_type = self.get_element_type(matrix_name, Product.FORWARD)
        is_int7 = (matrix_name.split(".")[-2], Product.FORWARD) in self.int7_products
        return ElementType.INT7 if is_int7 and element_type == ElementType.INT8 else element_type


def select_product_types(
    precision: Precision,
    *,
    has_gated_mlp: bool = False,
    uses_int8_passes: bool = False,
    uses_sampled_gradients: bool = False,
) -> ProductTypes:
    """Resolve precision for the CPU that the kernels target; "auto" selects the fastest accurate types."""
    if precision in ("float32", "bfloat16"):
        return ProductTypes(ElementType.FLOAT32 if precision == "float32" else ElementType.BFLOAT16)
    float_type = ElementType.BFLOAT16 if HAS_NATIVE_BFLOAT16 else ElementType.FLOAT32
    if precision == "int8":
        return ProductTypes(float_type, _INT8_PRODUCTS)
    if not HAS_AVX2:
        return ProductTypes(float_type)
    int8_products = _INT8_PRODUCTS - _GATED_FLOAT_PRODUCTS if has_gated_mlp else _INT8_PRODUCTS
    if not uses_int8_passes:
        int8_products -= _FORWARD_PRODUCTS
    # Gradients and differences have 7 bits if that is faster (journal/0280, 0351).
    int7_products = int8_products - _SENSITIVE_PRODUCTS if HAS_SEPARATE_ADDERS else frozenset()
    return ProductTypes(
        float_type,
        int8_products,
        int7_products,
        has_float_scores=uses_int8_passes,
        has_float32_forward=not uses_int8_passes,
        has_sparse_head=uses_sampled_gradients,
        relative_row_threshold=_RELATIVE_ROW_THRESHOLD if uses_sampled_gradients else 0.0,
    )
