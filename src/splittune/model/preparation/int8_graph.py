"""Export of the front's two perturbed passes with int8 products; `device.int8_front` describes the inputs.

The graph is built node by node: on a device every node starts with cold caches, and PyTorch's exporter
emits several times as many for attention and shapes (journal/0210).
"""

import itertools
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import onnx
from onnx import TensorProto, helper, numpy_helper

from splittune.device import int8_front
from splittune.job import bundle
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.model.definition import run_blocks
from splittune.model.transformer import Weights
from splittune.protocol.activations import MIN_SCALE

_OPSET_VERSION = 23  # The first with Attention and RotaryEmbedding.
_IR_VERSION = 10
_RUNTIME_DOMAIN = "com.microsoft"

# The name of a value, or a constant.
_Operand = str | npt.NDArray[Any] | np.generic


class _GraphBuilder:
    def __init__(self) -> None:
        self._nodes: list[onnx.NodeProto] = []
        self._inputs: list[onnx.ValueInfoProto] = []
        self._constants: list[onnx.TensorProto] = []
        self._names = (f"value_{index}" for index in itertools.count())

    def add_input(self, name: str, *shape: int | str, element_type: int = TensorProto.FLOAT) -> str:
        self._inputs.append(helper.make_tensor_value_info(name, element_type, shape))
        return name

    def add_node(self, operator: str, *operands: _Operand, **attributes: Any) -> str:
        output = next(self._names)
        self._nodes.append(helper.make_node(operator, self._name_operands(*operands), [output], **attributes))
        return output

    def split_columns(self, value: str, *sizes: int) -> list[str]:
        outputs = [next(self._names) for _ in sizes]
        inputs = self._name_operands(value, np.array(sizes, np.int64))
        self._nodes.append(helper.make_node("Split", inputs, outputs, axis=-1))
        return outputs

    def reshape_value(self, value: str, *shape: int) -> str:
        return self.add_node("Reshape", value, np.array(shape, np.int64))

    def save_model(self, output: str, path: Path) -> None:
        self._nodes.append(helper.make_node("Identity", [output], [bundle.ACTIVATIONS_OUTPUT_NAME]))
        outputs = [helper.make_tensor_value_info(bundle.ACTIVATIONS_OUTPUT_NAME, TensorProto.FLOAT, None)]
        graph = helper.make_graph(self._nodes, "front", self._inputs, outputs, self._constants)
        opsets = [helper.make_opsetid("", _OPSET_VERSION), helper.make_opsetid(_RUNTIME_DOMAIN, 1)]
        path.write_bytes(
            helper.make_model(graph, opset_imports=opsets, ir_version=_IR_VERSION).SerializeToString()
        )

    def _name_operands(self, *operands: _Operand) -> list[str]:
        names = []
        for operand in operands:
            if not isinstance(operand, str):
                self._constants.append(numpy_helper.from_array(np.asarray(operand), next(self._names)))
                operand = self._constants[-1].name
            names.append(operand)
        return names


class _Int8Operations(_GraphBuilder):
    """Values are [2 * token_count, width]: each token's plus row, then its minus row."""

    def __init__(self, architecture: Architecture, cut_layer: int) -> None:
        super().__init__()
        self.architecture = architecture
        self._shapes = architecture.get_block_shapes(range(cut_layer))
        self._head_counts = (architecture.head_count, *[architecture.key_value_head_count] * 2)
        self._positions = self.add_input(
            bundle.POSITIONS_INPUT_NAME, "token_count", element_type=TensorProto.INT64
        )
        self._vector_coefficients = self.add_input(int8_front.VECTOR_COEFFICIENTS_INPUT_NAME, 2, 2)
        coefficients = self.add_input(int8_front.COEFFICIENTS_INPUT_NAME, 2, "rank")
        token_count = self.add_node("Shape", self._positions)
        repeats = self.add_node("Concat", token_count, np.ones(1, np.int64), axis=0)
        self._row_coefficients = self.add_node("Tile", coefficients, repeats)
        self._bias_coefficients = self.add_node("Tile", self._vector_coefficients, repeats)

    def embed_tokens(self, weights: Weights) -> str:
        hidden_size = self.architecture.hidden_size
        hidden = self.add_input(bundle.EMBEDDED_INPUT_NAME, "token_count", hidden_size)
        if self.architecture.has_learned_positions:
            table = weights["position_embedding.weight"].numpy()
            hidden = self.add_node("Add", hidden, self.add_node("Gather", table, self._positions))
        return self.reshape_value(self.add_node("Concat", hidden, hidden, axis=1), -1, hidden_size)

    def apply_linear(self, name: str, inputs: str) -> str:
        output_size, input_size = self._shapes[f"{name}.weight"]
        column_factors = self.add_input(name + int8_front.COLUMN_FACTORS_SUFFIX, "rank", input_size)
        row_factors = self.add_input(name + int8_front.ROW_FACTORS_SUFFIX, "rank + 2", output_size)
        projections = self.add_node("Gemm", inputs, column_factors, transB=1)
        coefficients = self.add_node("Mul", projections, self._row_coefficients)
        coefficients = self.add_node("Concat", self._bias_coefficients, coefficients, axis=1)
        return self.add_node("Gemm", coefficients, row_factors, self._multiply_codes(name, inputs))

    def apply_norm(self, name: str, inputs: str) -> str:
        size, is_rms = self.architecture.hidden_size, self.architecture.norm_kind == NormKind.RMS
        outputs = self.add_node(
            "RMSNormalization" if is_rms else "LayerNormalization",
            inputs,
            np.ones(size, np.float32),  # A weight for each pass would select a slower kernel.
            epsilon=self.architecture.norm_epsilon,
        )
        outputs = self.reshape_value(outputs, -1, 2 * size)
        for operator, vector_name in (("Mul", f"{name}.weight"), ("Add", f"{name}.bias")):
            if vector_name in self._shapes:
                vectors = self._perturb_vector(vector_name)
                outputs = self.add_node(operator, outputs, self.reshape_value(vectors, -1))
        return self.reshape_value(outputs, -1, size)

    def apply_head_norm(self, name: str, projections: str) -> str:
        size, counts = self.architecture.head_size, self._head_counts
        parts = self.split_columns(projections, *(count * size for count in counts))
        weights = self.split_columns(self._perturb_vector(f"{name}.weight"), size, size)
        for index, weight in enumerate(weights):
            heads = self.reshape_value(parts[index], -1, 2, counts[index], size)
            heads = self.add_node(
                "RMSNormalization", heads, np.ones(size, np.float32), epsilon=self.architecture.norm_epsilon
            )
            heads = self.add_node("Mul", heads, self.reshape_value(weight, 2, 1, size))
            parts[index] = self.reshape_value(heads, -1, counts[index] * size)
        return self.add_node("Concat", *parts, axis=1)

    def apply_attention(self, projections: str) -> str:
        """Treat the heads of the minus pass as further heads of the same token."""
        head_size, pair_count = self.architecture.head_size, len(self.architecture.rotary_frequencies)
        head_count, group_count, _ = counts = self._head_counts
        parts = self.split_columns(projections, *(count * head_size for count in counts))
        parts = [
            self.reshape_value(part, 1, -1, 2 * count * head_size)
            for part, count in zip(parts, counts, strict=True)
        ]
        for index in (0, 1) if pair_count else ():
            parts[index] = self.add_node(
                "RotaryEmbedding",
                parts[index],
                *self._rotation,
                num_heads=2 * counts[index],
                rotary_embedding_dim=2 * pair_count,
            )
        context = self.add_node(
            "Attention",
            *parts,
            self._attention_mask,
            q_num_heads=2 * head_count,
            kv_num_heads=2 * group_count,
        )
        return self.reshape_value(context, -1, head_count * head_size)

    def apply_activation(self, inputs: str) -> str:
        if not self.architecture.has_gated_mlp:
            return self._apply_nonlinearity(inputs)
        gates, values = self.split_columns(inputs, *[self.architecture.mlp_size] * 2)
        return self.add_node("Mul", self._apply_nonlinearity(gates), values)

    def add_residual(self, hidden: str, branch: str) -> str:
        return self.add_node("Add", hidden, branch)

    def _perturb_vector(self, name: str) -> str:
        """Return [2, size]: the vector in the plus pass and in the minus pass."""
        return self.add_node(
            "MatMul", self._vector_coefficients, self.add_input(name, 2, *self._shapes[name])
        )

    def _apply_nonlinearity(self, inputs: str) -> str:
        match self.architecture.activation_kind:
            case ActivationKind.GELU:
                return self.add_node("Gelu", inputs)
            case ActivationKind.GELU_TANH:
                return self.add_node("Gelu", inputs, approximate="tanh")
            case ActivationKind.RELU:
                return self.add_node("Relu", inputs)
            case ActivationKind.SILU:
                return self.add_node("Mul", inputs, self.add_node("Sigmoid", inputs))

    def _multiply_codes(self, name: str, inputs: str) -> str:
        """Return inputs @ weight.T, with minus - plus rounded on its own scale as in journal/0130."""
        output_size, input_size = self._shapes[f"{name}.weight"]
        max_code, zero_point = self._code_range
        rotation = int8_front.build_rotation(input_size)
        pairs = self.reshape_value(inputs, -1, 2, input_size)
        pairs = self.add_node("MatMul", np.array([[1, 0], [-1, 1]], np.float32), pairs)
        rows = self.add_node("MatMul", self.reshape_value(pairs, -1, len(rotation)), rotation)
        rows = self.reshape_value(rows, -1, input_size)
        maxima = self.add_node("ReduceMax", self.add_node("Abs", rows), np.ones(1, np.int64), keepdims=0)
        scales = self.add_node("Add", self.add_node("Div", maxima, max_code), np.float32(MIN_SCALE))
        products = self.add_node(
            "MatMulIntegerToFloat",
            self.add_node("QuantizeLinear", rows, scales, self._row_zero_points, axis=0),
            self.add_input(
                name + int8_front.CODES_SUFFIX, input_size, output_size, element_type=TensorProto.INT8
            ),
            np.float32(1),
            self.add_input(name + int8_front.SCALES_SUFFIX, output_size),
            zero_point,
            domain=_RUNTIME_DOMAIN,
        )
        # One 2 x 2 matrix per token applies both scales, and adds the plus row to the difference.
        matrices = self.add_node("Mul", self.reshape_value(scales, -1, 1, 2), np.tri(2, dtype=np.float32))
        pairs = self.add_node("MatMul", matrices, self.reshape_value(products, -1, 2, output_size))
        return self.reshape_value(pairs, -1, output_size)

    @cached_property
    def _code_range(self) -> tuple[str, str]:
        """The largest magnitude of an input's code, as float32, and the uint8 zero point.

        x86 CPUs without VNNI saturate the sum of two products to int16, so they need 7-bit codes. These nodes
        test for that, and ONNX Runtime folds them into constants when a device loads the graph.
        """
        size, weight_code = 64, int8_front.MAX_WEIGHT_CODE
        totals = self.add_node(
            "MatMulInteger", np.full((2, size), 255, np.uint8), np.full((size, size), weight_code, np.int8)
        )
        total = self.add_node("ReduceMin", totals, keepdims=0)
        is_exact = self.add_node("Equal", total, np.int32(size * 255 * weight_code))
        max_code = self.add_node("Where", is_exact, np.float32(127), np.float32(64))
        return max_code, self.add_node("Cast", max_code, to=TensorProto.UINT8)

    @cached_property
    def _row_zero_points(self) -> str:
        row_count = self.add_node("Shape", self._row_coefficients, end=1)
        return self.add_node("Expand", self._code_range[1], row_count)

    @cached_property
    def _rotation(self) -> tuple[str, str]:
        positions = self.add_node("Cast", self.reshape_value(self._positions, 1, -1, 1), to=TensorProto.FLOAT)
        angles = self.add_node("Mul", positions, np.array(self.architecture.rotary_frequencies, np.float32))
        return self.add_node("Cos", angles), self.add_node("Sin", angles)

    @cached_property
    def _attention_mask(self) -> str:
        """[query, key]: true for the keys from the start of the query's note to the query."""
        indexes = self.add_node("Range", np.int64(0), self.add_node("Size", self._positions), np.int64(1))
        distances = self.add_node("Sub", self.reshape_value(indexes, -1, 1), indexes)
        is_in_note = self.add_node("LessOrEqual", distances, self.reshape_value(self._positions, -1, 1))
        return self.add_node("And", is_in_note, self.add_node("GreaterOrEqual", distances, np.int64(0)))


def export_int8_graph(architecture: Architecture, cut_layer: int, weights: Weights, path: Path) -> None:
    """Write front-int8.onnx. Of weights, the file contains only the position embedding."""
    operations = _Int8Operations(architecture, cut_layer)
    hidden = run_blocks(operations, operations.embed_tokens(weights), range(cut_layer))
    operations.save_model(operations.reshape_value(hidden, -1, 2, architecture.hidden_size), path)
