"""Derives the kernels' forward and backward instructions from the definition in `model.transformer`."""

from collections.abc import Callable
from dataclasses import dataclass

from splittune.model.kernels.interpreter import Opcode
from splittune.model.kernels.packed_weights import PackedWeights
from splittune.model.kernels.program import ABSENT, Instruction, Operand, Program, Region
from splittune.model.transformer import run_back

_FLOAT16_BYTES = 2
_ADDEND_INDEX = 3  # Among the operands of MULTIPLY.
# A stage ends between two residual branches, after this many weights. Stages cannot be interrupted, and
# the end of a backward stage releases its weights' gradients.
_FORWARD_STAGE_WEIGHT_COUNT = 16_000_000
_BACKWARD_STAGE_WEIGHT_COUNT = 3_000_000


@dataclass(frozen=True)
class GradientOperands:
    """A matrix's gradient is output_gradients.T @ inputs. Both are packed and saved after stage_index."""

    output_gradients: Operand
    inputs: Operand
    stage_index: int


class Trace:
    """The program of a pass that computes token losses and, if has_backward, backpropagates their sum.

    Its input is the mean of the two uploads in sources. The backward pass omits the matrices' gradients:
    each tile's is one product over all microbatches, of the operands in `gradient_operands`.
    """

    def __init__(self, weights: PackedWeights, sources: tuple[Region, Region], *, has_backward: bool) -> None:
        self.architecture = weights.architecture
        self.gradient_operands: dict[str, GradientOperands] = {}
        self._weights = weights
        self._has_backward = has_backward
        self._stages: list[list[Instruction]] = [[]]
        self._stage_weight_count = 0
        self._backward_steps: list[Callable[[], None]] = []
        self._gradients: dict[Operand, Operand] = {}

        width = self.architecture.hidden_size
        first, second, plus, minus = (
            Operand(width, _FLOAT16_BYTES, region, row_stride=width * _FLOAT16_BYTES)
            for region in (*sources, Region.PLUS_UPLOAD, Region.MINUS_UPLOAD)
        )
        hidden = self._emit_instruction(Opcode.AVERAGE_UPLOADS, first, second, Operand(width))
        logits = run_back(self, hidden, weights.cut_layer)
        logit_gradients = self._create_factor(logits.width) if has_backward else ABSENT
        self._gradients[logits] = self._emit_instruction(Opcode.LOSS, logits, logit_gradients)
        if has_backward:
            for emit_backward in reversed(self._backward_steps):
                emit_backward()
            self._emit_instruction(Opcode.PROJECT_DIFFERENCE, self._gradients[hidden], plus, minus)
        self.program = Program(self._stages)

    def apply_linear(self, name: str, inputs: Operand) -> Operand:
        weights, weight_name, bias_name = self._weights, f"{name}.weight", f"{name}.bias"
        packed_inputs = self._emit_packing(inputs) if self._has_backward else ABSENT
        matrix = weights.get_matrix(weight_name, is_transposed=True)
        outputs = self._emit_product(
            inputs, matrix, weights.get_vector(bias_name), weights.shapes[weight_name][0]
        )

        def emit_backward() -> None:
            gradients = self._gradients[outputs]
            self._emit_bias_gradient(bias_name, gradients)
            if gradients.item_size != weights.item_size:
                gradients = self._emit_instruction(Opcode.COPY, gradients, self._create_factor(outputs.width))
            self.gradient_operands[weight_name] = GradientOperands(
                self._emit_packing(gradients), packed_inputs, len(self._stages) - 1
            )
            matrix = weights.get_matrix(weight_name, is_transposed=False)
            self._add_gradient(inputs, self._emit_product(gradients, matrix, ABSENT, inputs.width))

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_norm(self, name: str, inputs: Operand) -> Operand:
        self._limit_stage(_FORWARD_STAGE_WEIGHT_COUNT)
        weight, bias = self._weights.get_vector(f"{name}.weight"), self._weights.get_vector(f"{name}.bias")
        outputs = self._emit_instruction(Opcode.NORM, inputs, weight, bias, self._create_factor(inputs.width))

        def emit_backward() -> None:
            gradients = self._gradients[outputs]
            weight_gradient = self._weights.get_vector(f"{name}.weight", is_gradient=True)
            self._emit_bias_gradient(f"{name}.bias", gradients)
            self._emit_instruction(Opcode.NORM_BACKWARD, inputs, weight, bias, gradients, weight_gradient)
            self._add_gradient(inputs, gradients)

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_attention(self, projections: Operand) -> Operand:
        operands = [*self._weights.get_rotation(), projections]
        context = self._create_factor(self.architecture.head_count * self.architecture.head_size)
        self._defer_backward(Opcode.ATTENTION_BACKWARD, operands, projections, context)
        return self._emit_instruction(Opcode.ATTENTION, *operands, context)

    def apply_activation(self, inputs: Operand) -> Operand:
        outputs = self._create_factor(self.architecture.mlp_size)
        derivatives = self._create_factor(inputs.width) if self._has_backward else ABSENT
        self._defer_backward(Opcode.ACTIVATION_BACKWARD, [derivatives], inputs, outputs)
        self._emit_instruction(Opcode.ACTIVATION, inputs, outputs, derivatives)
        return outputs

    def add_residual(self, hidden: Operand, branch: Operand) -> Operand:
        product = self._stages[-1][-1]
        assert product.opcode is Opcode.MULTIPLY and product.operands[-1] is branch
        product.operands[_ADDEND_INDEX] = hidden
        # hidden takes over the gradient's buffer, so the product's backward step must read it first.
        self._backward_steps.insert(-1, lambda: self._add_gradient(hidden, self._gradients[branch]))
        self._backward_steps.append(lambda: self._limit_stage(_BACKWARD_STAGE_WEIGHT_COUNT))
        return branch

    def _create_factor(self, width: int) -> Operand:
        """Return a new operand of the type that the linear layers' products read."""
        return Operand(width, self._weights.item_size)

    def _limit_stage(self, max_weight_count: int) -> None:
        if self._stage_weight_count >= max_weight_count:
            self._stages.append([])
            self._stage_weight_count = 0

    def _emit_instruction(self, opcode: Opcode, *operands: Operand) -> Operand:
        """Append an instruction and return its last operand."""
        self._stages[-1].append(Instruction(opcode, list(operands)))
        return operands[-1]

    def _emit_product(self, inputs: Operand, matrix: Operand, bias: Operand, width: int) -> Operand:
        self._stage_weight_count += inputs.width * width
        return self._emit_instruction(Opcode.MULTIPLY, inputs, matrix, bias, ABSENT, Operand(width))

    def _emit_packing(self, source: Operand) -> Operand:
        return self._emit_instruction(Opcode.PACK, source, self._create_factor(source.width))

    def _emit_bias_gradient(self, name: str, output_gradients: Operand) -> None:
        if (total := self._weights.get_vector(name, is_gradient=True)) is not ABSENT:
            self._emit_instruction(Opcode.ADD, output_gradients, total)

    def _defer_backward(
        self, opcode: Opcode, operands: list[Operand], inputs: Operand, outputs: Operand
    ) -> None:
        """Record the backward step opcode(*operands, gradients of outputs, gradients of inputs)."""

        def emit_backward() -> None:
            gradients = self._create_factor(inputs.width)
            self._emit_instruction(opcode, *operands, self._gradients[outputs], gradients)
            self._add_gradient(inputs, gradients)

        self._backward_steps.append(emit_backward)

    def _add_gradient(self, value: Operand, term: Operand) -> None:
        """Add term to the gradient of value, which may take over and later overwrite its buffer."""
        if (total := self._gradients.setdefault(value, term)) is not term:
            self._emit_instruction(Opcode.ADD, term, total)
