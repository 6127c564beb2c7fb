"""Derives the kernels' forward and backward instructions from the definition in `model.definition`."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from splittune.engine.kernels.interpreter import OPERAND_DTYPE, Code, Opcode, Region
from splittune.engine.kernels.packed_weights import PackedWeights
from splittune.engine.kernels.program import ABSENT, Instruction, Operand, assign_memory, encode_operands
from splittune.engine.kernels.rowwise import ACTIVATION_CODES
from splittune.model.definition import run_back

_ADDEND_INDEX = 3  # Among the operands of MULTIPLY.
# A stage ends between two residual branches, after this many weights. Stages cannot be interrupted, and a
# stage starts only when all weights that it reads have arrived.
_FORWARD_STAGE_WEIGHT_COUNT = 3_000_000
_BACKWARD_STAGE_WEIGHT_COUNT = 3_000_000


@dataclass(frozen=True)
class GradientOperands:
    """A matrix's gradient is output_gradients.T @ inputs. Both are packed and saved after stage_index."""

    output_gradients: Operand
    inputs: Operand
    stage_index: int


class Trace:
    """The code of the plus pass, which also backpropagates the summed losses, and of the minus pass.

    The backward pass omits the matrices' gradients: each tile's is one product over all microbatches, of
    the operands in `gradient_operands`. With uses_midpoint_gradient, one pass at the midpoint replaces both.

    The head's inputs can have a large mean, so rounding them to bfloat16 would dominate a scalar's error.
    Both passes therefore correct their losses for that rounding, to first order (journal/0012).

    The backward pass clips the residual stream's gradient after each norm. It also clips the gradients that
    leave a softmax, but only for their layer's weights. Losses do not depend on any of that.
    """

    def __init__(self, weights: PackedWeights, uses_midpoint_gradient: bool) -> None:
        self.architecture = weights.architecture
        self.gradient_operands: dict[str, GradientOperands] = {}
        self.first_stage_indexes: dict[str, int] = {}  # That read each matrix, in the order of first use.
        self.is_clip_propagated: list[bool] = []  # By clip index: whether it scales the gradient at the cut.
        self._weights = weights
        self._has_backward = True
        self._stages: list[list[Instruction]] = []
        self._stage_weight_count = 0
        self._backward_steps: list[Callable[[], None]] = []
        self._gradients: dict[Operand, Operand] = {}
        self._head_inputs = ABSENT, ABSENT  # Of the current pass: in float32, and as the product reads them.
        self._head_input_gradients = self._create_factor(self.architecture.hidden_size)

        hidden = self._emit_forward(Opcode.LOAD_MIDPOINT if uses_midpoint_gradient else Opcode.LOAD_PLUS)
        for emit_backward in reversed(self._backward_steps):
            emit_backward()
        self._emit_instruction(Opcode.PROJECT_DIFFERENCE, self._gradients[hidden])
        first_minus_stage, self._has_backward = len(self._stages), False
        if not uses_midpoint_gradient:
            self._emit_forward(Opcode.LOAD_MINUS)
            self._limit_stage(0)  # Only the last stage waits for the plus pass.
            self._emit_instruction(Opcode.CORRECT_MINUS_LOSS, *self._head_inputs, self._head_input_gradients)

        bytes_per_row = assign_memory(self._stages)
        instructions = [instruction for stage in self._stages for instruction in stage]
        self.saved_bytes_per_row = bytes_per_row[Region.SAVED]
        self.vector_size = weights.vector_size
        opcodes = np.array([instruction.opcode for instruction in instructions], np.int64)
        is_clip = opcodes == Opcode.CLIP
        self.code = Code(
            opcodes=opcodes,
            operands=np.array([encode_operands(instruction) for instruction in instructions], OPERAND_DTYPE),
            stage_starts=np.cumsum([0, *map(len, self._stages)]),
            first_minus_stage=first_minus_stage,
            clip_indexes=is_clip.cumsum() - is_clip,
            max_gradient_sizes=np.full(is_clip.sum(), np.inf),
            scratch_bytes_per_row=bytes_per_row[Region.SCRATCH],
            item_size=weights.item_size,
            head_size=self.architecture.head_size,
            activation_code=ACTIVATION_CODES[self.architecture.activation_kind],
            norm_epsilon=float(self.architecture.norm_epsilon),
        )

    def apply_linear(self, name: str, inputs: Operand) -> Operand:
        weights, weight_name, bias_name = self._weights, f"{name}.weight", f"{name}.bias"
        self.first_stage_indexes.setdefault(weight_name, len(self._stages) - 1)
        packed_inputs = self._emit_packing(inputs) if self._has_backward else ABSENT
        matrix = weights.get_matrix(weight_name, is_transposed=True)
        outputs = self._emit_product(
            inputs, matrix, weights.get_vector(bias_name), weights.shapes[weight_name][0]
        )

        def emit_backward() -> None:
            gradients = self._gradients[outputs]
            factors = gradients
            if gradients.item_size != weights.item_size:
                factors = self._emit_instruction(Opcode.COPY, gradients, self._create_factor(outputs.width))
            matrix = weights.get_matrix(weight_name, is_transposed=False)
            self._add_gradient(inputs, self._emit_product(factors, matrix, ABSENT, inputs.width))
            if name.endswith(("head", "attention_input")):
                assert factors is gradients
                self._emit_clipping(gradients, is_propagated=False)
            self._emit_bias_gradient(bias_name, gradients)
            self.gradient_operands[weight_name] = GradientOperands(
                self._emit_packing(factors), packed_inputs, len(self._stages) - 1
            )

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_norm(self, name: str, inputs: Operand) -> Operand:
        self._limit_stage(_FORWARD_STAGE_WEIGHT_COUNT)
        weight, bias = self._weights.get_vector(f"{name}.weight"), self._weights.get_vector(f"{name}.bias")
        outputs = self._create_factor(inputs.width)
        if precedes_head := name == "final_norm":
            exact_outputs = self._emit_instruction(Opcode.NORM, inputs, weight, bias, Operand(inputs.width))
            self._head_inputs = exact_outputs, self._emit_instruction(Opcode.COPY, exact_outputs, outputs)
        else:
            self._emit_instruction(Opcode.NORM, inputs, weight, bias, outputs)

        def emit_backward() -> None:
            gradients = self._gradients[outputs]
            if precedes_head:
                saved = self._emit_instruction(Opcode.COPY, gradients, self._head_input_gradients)
                self._emit_instruction(Opcode.CORRECT_PLUS_LOSS, *self._head_inputs, saved)
                self._emit_clipping(gradients, is_propagated=True)
            weight_gradient = self._weights.get_vector(f"{name}.weight", is_gradient=True)
            self._emit_bias_gradient(f"{name}.bias", gradients)
            self._emit_instruction(Opcode.NORM_BACKWARD, inputs, weight, bias, gradients, weight_gradient)
            self._add_gradient(inputs, gradients)
            # The gradient of a parallel block's input is complete only after its attention norm.
            if not (self.architecture.has_parallel_residual and name.endswith("mlp_norm")):
                self._emit_clipping(self._gradients[inputs], is_propagated=True)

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

    def _emit_forward(self, load_opcode: Opcode) -> Operand:
        """Start a stage, emit a forward pass up to the losses, and return its input."""
        self._limit_stage(0)
        hidden = self._emit_instruction(load_opcode, Operand(self.architecture.hidden_size))
        logits = run_back(self, hidden, self._weights.cut_layer)
        logit_gradients = self._create_factor(logits.width) if self._has_backward else ABSENT
        self._gradients[logits] = self._emit_instruction(Opcode.LOSS, logits, logit_gradients)
        return hidden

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

    def _emit_clipping(self, gradients: Operand, *, is_propagated: bool) -> None:
        self.is_clip_propagated.append(is_propagated)
        self._emit_instruction(Opcode.CLIP, gradients)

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
