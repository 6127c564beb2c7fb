"""Derives the instructions of completions from the definition in `inference.definition`."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Arena, Matrix
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.decoding.interpreter import FIELD_COUNT, MAX_OPERAND_COUNT, Code, Opcode
from splittune.engine.kernels.layers.rowwise import ACTIVATION_CODES
from splittune.engine.kernels.products.dispatch import ROW_WORKSPACE_BYTES
from splittune.engine.kernels.products.layouts import get_row_capacity, get_row_stride
from splittune.engine.kernels.products.weight_panels import CENTERS_ROW, INPUT_FACTORS_ROW
from splittune.engine.kernels.program.instructions import Operand
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import compute_rotation
from splittune.job.adapters import get_factor_names
from splittune.job.architecture import Architecture


class WeightSlot(NamedTuple):
    """An operand whose address and row stride each batch sets, from that column of `Code.operands` on."""

    name: str
    instruction_index: int
    column: int


def _view_constant(operand: Operand) -> Matrix:
    return Matrix(operand.offset, operand.row_stride, 0, operand.width, operand.element_type)


class Trace:
    """The code of the back, and its buffers, for up to max_row_count rows at positions below that count.

    All blocks share their buffers: a value is last read before the next block computes its counterpart.
    """

    def __init__(
        self,
        architecture: Architecture,
        cut_layer: int,
        packed_weights: PackedWeights | None,
        max_row_count: int,
    ) -> None:
        """packed_weights supplies the frozen matrices of a job with adapters."""
        self.architecture = architecture
        self.max_row_count = max_row_count
        self.weight_slots: list[WeightSlot] = []
        self._packed_weights = packed_weights
        self._shapes = packed_weights.shapes if packed_weights else architecture.get_back_shapes(cut_layer)
        self._buffers: dict[tuple[str, int], tuple[Matrix, npt.NDArray[np.float32]]] = {}
        self._opcodes: list[Opcode] = []
        self._operands: list[list[int]] = []
        self._first_query_index = self._stored_bytes = 0
        self._rotation = compute_rotation(architecture, np.arange(max_row_count))
        self._workspace = Arena()

        hidden = self._get_buffer("inputs", architecture.hidden_size)
        self._emit_instruction(Opcode.SELECT, run_back(self, hidden, cut_layer))
        _, self.inputs = self._buffers["inputs", architecture.hidden_size]
        _, self.probabilities = self._buffers["head", architecture.vocabulary_size]
        self.code = Code(
            opcodes=np.array(self._opcodes, np.int64),
            operands=np.array(self._operands, np.int64),
            first_query_index=self._first_query_index,
            workspace=self._workspace.reserve_bytes(ROW_WORKSPACE_BYTES),
            head_count=architecture.head_count,
            activation_code=ACTIVATION_CODES[architecture.activation_kind],
            norm_epsilon=float(architecture.norm_epsilon),
        )

    def apply_linear(self, name: str, inputs: Matrix) -> Matrix:
        weight_name, packed = f"{name}.weight", self._packed_weights
        if packed is None or weight_name not in packed.frozen_shapes:
            outputs = self._emit_bias(name, self._shapes[weight_name][0])
            return self._emit_instruction(Opcode.ADD_TRANSPOSED_PRODUCT, inputs, weight_name, outputs)
        matrix, (down_name, up_name) = packed.forward_matrices[weight_name], get_factor_names(name)
        outputs = self._emit_bias(name, matrix.width)
        constants = (packed.calibration.get_row(weight_name, row) for row in (CENTERS_ROW, INPUT_FACTORS_ROW))
        rounded = self._get_buffer("rounded", inputs.column_count, matrix.element_type)
        self._emit_instruction(Opcode.ROUND, inputs, *map(_view_constant, constants), rounded)
        self._emit_instruction(Opcode.ADD_PACKED_PRODUCT, rounded, _view_constant(matrix), outputs)
        reduced = self._emit_bias(down_name, packed.adapter_rank)
        self._emit_instruction(Opcode.ADD_TRANSPOSED_PRODUCT, inputs, down_name, reduced)
        return self._emit_instruction(Opcode.ADD_PRODUCT, reduced, up_name, outputs)

    def apply_norm(self, name: str, inputs: Matrix) -> Matrix:
        outputs = self._get_buffer("norm", inputs.column_count)
        return self._emit_instruction(Opcode.NORM, inputs, f"{name}.weight", f"{name}.bias", outputs)

    def apply_head_norm(self, name: str, projections: Matrix) -> Matrix:
        outputs = self._get_buffer(name, projections.column_count)
        return self._emit_instruction(Opcode.HEAD_NORM, projections, f"{name}.weight", outputs)

    def apply_attention(self, projections: Matrix) -> Matrix:
        context = self._get_buffer("context", self.architecture.head_count * self.architecture.head_size)
        width = projections.column_count - context.column_count
        stored = Matrix(self._stored_bytes, 0, 0, width, ElementType.FLOAT32)
        self._stored_bytes += width * FLOAT32_BYTES
        cosines, sines = (
            Matrix(table.ctypes.data, table.strides[0], 0, table.shape[1], ElementType.FLOAT32)
            for table in self._rotation
        )
        self._emit_instruction(Opcode.STORE_KEYS, projections, cosines, sines, stored)
        self._first_query_index = len(self._opcodes)  # No other row reads what the last block computes next.
        scores = self._get_buffer("scores", self.max_row_count)
        return self._emit_instruction(Opcode.ATTENTION, projections, stored, scores, context)

    def apply_activation(self, inputs: Matrix) -> Matrix:
        outputs = self._get_buffer("activation", self.architecture.mlp_size)
        return self._emit_instruction(Opcode.ACTIVATION, inputs, outputs)

    def add_residual(self, hidden: Matrix, branch: Matrix) -> Matrix:
        return self._emit_instruction(Opcode.ADD, hidden, branch)

    def _emit_bias(self, name: str, width: int) -> Matrix:
        """Return the outputs of a layer, set to its bias or to 0."""
        return self._emit_instruction(Opcode.FILL, f"{name}.bias", self._get_buffer(name, width))

    def _get_buffer(self, name: str, width: int, element_type: ElementType = ElementType.FLOAT32) -> Matrix:
        """Return the buffer for the last component of name. Only the rows that a batch uses take memory."""
        if (key := (name.rpartition(".")[2], width)) not in self._buffers:
            row_stride = get_row_stride(width, element_type)
            size_bytes = get_row_capacity(self.max_row_count) * row_stride
            memory = np.zeros(size_bytes + VECTOR_BYTES, np.uint8)
            memory = memory[-memory.ctypes.data % VECTOR_BYTES :][:size_bytes]
            array = memory.view(np.float32).reshape(-1, row_stride // FLOAT32_BYTES)[:, :width]
            self._buffers[key] = Matrix(memory.ctypes.data, row_stride, 0, width, element_type), array
        return self._buffers[key][0]

    def _emit_instruction(self, opcode: Opcode, *operands: Matrix | str) -> Matrix:
        """Append an instruction and return its last operand. A string names a weight, which may be absent."""
        matrices = [ABSENT_MATRIX] * MAX_OPERAND_COUNT
        for index, operand in enumerate(operands):
            if isinstance(operand, Matrix):
                matrices[index] = operand
            elif operand in self._shapes:
                self.weight_slots.append(WeightSlot(operand, len(self._opcodes), index * FIELD_COUNT))
                matrices[index] = ABSENT_MATRIX._replace(column_count=self._shapes[operand][-1])
        self._opcodes.append(opcode)
        self._operands.append([field for matrix in matrices for field in matrix])
        return matrices[len(operands) - 1]
