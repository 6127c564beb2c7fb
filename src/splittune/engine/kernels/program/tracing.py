"""Derives the kernels' forward and backward instructions from the definition in `inference.definition`."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from splittune.engine.kernels.codegen.elements import ElementType, has_byte_codes, has_short_codes
from splittune.engine.kernels.layers.rowwise import ACTIVATION_CODES
from splittune.engine.kernels.products.layouts import get_row_stride
from splittune.engine.kernels.products.weight_panels import CENTERS_ROW, INPUT_FACTORS_ROW
from splittune.engine.kernels.program import shared_products
from splittune.engine.kernels.program.deferral import defer_minus_pass
from splittune.engine.kernels.program.instructions import (
    ABSENT,
    Instruction,
    Operand,
    assign_memory,
    encode_operands,
)
from splittune.engine.kernels.program.interpreter import OPERAND_DTYPE, Code, Opcode, Region
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.inference.definition import run_back

# A stage ends between two residual branches, after this many weights. Stages cannot be interrupted, and a
# stage starts only when all weights that it reads have arrived.
_FORWARD_STAGE_WEIGHT_COUNT = 3_000_000
_BACKWARD_STAGE_WEIGHT_COUNT = 3_000_000
_PRODUCT_ADDENDS = 3, 7  # Among the operands of Opcode.MULTIPLY.


@dataclass(frozen=True)
class GradientOperands:
    """A matrix's gradient is output_gradients.T @ inputs. Both are saved after stage_index."""

    output_gradients: Operand
    inputs: Operand
    stage_index: int


class Value:
    """An activation of the plus pass and of the minus pass, and the former's gradients.

    The residual stream holds minus - plus instead of the minus pass, so that a product can add to it.
    """

    def __init__(self, plus: Operand, minus: Operand) -> None:
        self.passes, self.plus, self.minus, self.gradients = (plus, minus), plus, minus, ABSENT
        self.product: Instruction | None = None  # The one that computes it.


def create_value(width: int) -> Value:
    return Value(Operand(width), Operand(width))


def _encode_stages(stages: list[list[Instruction]]) -> dict[str, Any]:
    """Return the fields of `Code` that depend on the instructions."""
    instructions = list(itertools.chain(*stages))
    opcodes = np.array([instruction.opcode for instruction in instructions], np.int64)
    is_clip = opcodes == Opcode.CLIP
    return {
        "opcodes": opcodes,
        "operands": np.array(list(map(encode_operands, instructions)), OPERAND_DTYPE),
        "stage_starts": np.cumsum([0, *map(len, stages)]),
        "clip_indexes": is_clip.cumsum() - is_clip,
    }


class Trace:
    """The code of both forward passes in lockstep, and of the plus pass's backward pass.

    The minus pass computes a linear layer as `plus outputs + weights @ (minus inputs - plus inputs)`. The
    plus pass's rounding error is then common to both losses, and the difference is rounded relative to its
    own size (journal/0130).

    The backward pass omits the matrices' gradients: each tile's is one product over all microbatches, of
    the operands in `gradient_operands`. It clips the residual stream's gradient after each norm, and the
    gradients that leave a softmax only for their layer's weights. A gated MLP is quadratic in its input,
    and its outputs can dominate the residual stream, so with one, the gradients of the MLPs' and the norms'
    weights are clipped too (journal/0215). Losses do not depend on any of that.
    """

    def __init__(self, weights: PackedWeights) -> None:
        self.architecture = weights.architecture
        self.gradient_operands: dict[str, GradientOperands] = {}
        self.first_stage_indexes: dict[str, int] = {}  # That read each matrix, in the order of first use.
        self.is_clip_propagated: list[bool] = []  # By clip index: whether it scales the gradient at the cut.
        self._weights = weights
        self._stages: list[list[Instruction]] = [[]]
        self._stage_weight_count = self._unrounded_bytes_per_row = 0
        self._backward_steps: list[Callable[[], None]] = []
        self._reusable_results: dict[tuple[object, ...], Operand] = {}  # See `_emit_once`.

        hidden = create_value(self.architecture.hidden_size)
        self._emit_instruction(Opcode.LOAD, *hidden.passes)
        logits = run_back(self, hidden, weights.cut_layer)
        self._emit_instruction(Opcode.MINUS_LOSS, logits.minus)
        logits.gradients = self._emit_instruction(Opcode.PLUS_LOSS, logits.plus)
        for emit_backward in reversed(self._backward_steps):
            emit_backward()
        self._emit_instruction(Opcode.PROJECT_DIFFERENCE, hidden.gradients)

        pairs = ((item.output_gradients, item.inputs) for item in self.gradient_operands.values())
        bytes_per_row = assign_memory(self._stages, set(itertools.chain(*pairs)))
        self.saved_bytes_per_row = bytes_per_row[Region.SAVED]
        self.vector_size = weights.vector_size
        self.code = Code(
            **_encode_stages(self._stages),
            max_gradient_sizes=np.full(len(self.is_clip_propagated), np.inf),
            samples_address=weights.calibration.samples_address,
            scratch_bytes_per_row=bytes_per_row[Region.SCRATCH],
            unrounded_bytes_per_row=self._unrounded_bytes_per_row,
            part_weight_count=shared_products.PART_WEIGHT_COUNT,
            head_count=self.architecture.head_count,
            head_size=self.architecture.head_size,
            activation_code=ACTIVATION_CODES[self.architecture.activation_kind],
            norm_epsilon=float(self.architecture.norm_epsilon),
        )
        # The same computation, with the minus pass in further stages. 0 bytes if there is no such code.
        self.deferring_code, self.deferred_bytes_per_row = self.code, 0
        if has_short_codes(weights.types.forward) and not weights.adapter_rank:
            stages, sizes = defer_minus_pass(self._stages)
            scratch_bytes = max(sizes[Region.SCRATCH], bytes_per_row[Region.SCRATCH])
            self.deferring_code = self.code._replace(
                **_encode_stages(stages), scratch_bytes_per_row=scratch_bytes
            )
            self.deferred_bytes_per_row = sizes[Region.DEFERRED]

    def apply_linear(self, name: str, inputs: Value) -> Value:
        weights, weight_name = self._weights, f"{name}.weight"
        self.first_stage_indexes.setdefault(weight_name, len(self._stages) - 1)
        (output_width, input_width), matrix = (
            weights.shapes[weight_name],
            weights.forward_matrices[weight_name],
        )
        rounded = self._emit_forward_rounding(weight_name, inputs)
        gathered = self._emit_gathering(weight_name, inputs.plus)
        input_norms = self._emit_input_norms(name, inputs.plus)
        saved_inputs = self._emit_saved_inputs(inputs.plus, input_norms)
        outputs, bias = create_value(output_width), weights.get_vector(f"{name}.bias")
        operands = self._list_pass_operands(rounded, outputs, is_completed=not name.endswith("_output"))
        self._emit_instruction(Opcode.MULTIPLY, matrix, bias, *operands, gathered)
        outputs.product = self._stages[-1][-1]
        self._stage_weight_count += input_width * output_width

        def emit_backward() -> None:
            inputs.gradients = Operand(input_width)
            saved_gradients = self._emit_linear_backward(
                name, outputs.gradients, inputs.gradients, input_norms
            )
            stage_index = len(self._stages) - 1
            self.gradient_operands[weight_name] = GradientOperands(saved_gradients, saved_inputs, stage_index)
            self._stage_weight_count += input_width * output_width

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_norm(self, name: str, inputs: Value) -> Value:
        self._limit_stage(_FORWARD_STAGE_WEIGHT_COUNT)
        weight, bias = self._weights.get_vector(f"{name}.weight"), self._weights.get_vector(f"{name}.bias")
        outputs = create_value(weight.width)
        self._emit_instruction(Opcode.NORM, inputs.plus, weight, bias, outputs.plus)
        minus_inputs = self._emit_once(Opcode.SUM, inputs.minus, inputs.plus, Operand(weight.width))
        self._emit_instruction(Opcode.NORM, minus_inputs, weight, bias, outputs.minus)

        def emit_backward() -> None:
            if name == "final_norm":
                self._emit_clipping(outputs.gradients, is_propagated=True)
            if bias is not ABSENT:
                bias_gradient = self._weights.get_vector(f"{name}.bias", is_gradient=True)
                self._emit_instruction(Opcode.ADD, outputs.gradients, bias_gradient)
            weight_gradient = self._weights.get_vector(f"{name}.weight", is_gradient=True)
            terms = Operand(weight.width) if self.architecture.has_gated_mlp else weight_gradient
            self._emit_instruction(Opcode.NORM_BACKWARD, inputs.plus, weight, bias, outputs.gradients, terms)
            if terms is not weight_gradient:
                self._emit_instruction(
                    Opcode.ADD, self._emit_clipping(terms, is_propagated=False), weight_gradient
                )
            self._add_gradient(inputs, outputs.gradients)
            # The gradient of a parallel block's input is complete only after its attention norm.
            if not (self.architecture.has_parallel_residual and name.endswith("mlp_norm")):
                self._emit_clipping(inputs.gradients, is_propagated=True)

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_head_norm(self, name: str, projections: Value) -> Value:
        weight = self._weights.get_vector(f"{name}.weight")
        outputs = Value(
            *(
                self._emit_instruction(Opcode.HEAD_NORM, operand, weight, Operand(operand.width))
                for operand in projections.passes
            )
        )

        def emit_backward() -> None:
            gradient = self._weights.get_vector(f"{name}.weight", is_gradient=True)
            operands = projections.plus, weight, outputs.gradients, gradient
            self._emit_instruction(Opcode.HEAD_NORM_BACKWARD, *operands)
            self._add_gradient(projections, outputs.gradients)

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_attention(self, projections: Value) -> Value:
        rotation, width = (
            self._weights.get_rotation(),
            self.architecture.head_count * self.architecture.head_size,
        )
        context = Value(
            *(
                self._emit_instruction(Opcode.ATTENTION, *rotation, operand, Operand(width))
                for operand in projections.passes
            )
        )

        def emit_backward() -> None:
            operands = projections.plus, context.gradients, Operand(projections.plus.width)
            self._add_gradient(
                projections, self._emit_instruction(Opcode.ATTENTION_BACKWARD, *rotation, *operands)
            )

        self._backward_steps.append(emit_backward)
        return context

    def apply_activation(self, inputs: Value) -> Value:
        width, is_gated = self.architecture.mlp_size, self.architecture.has_gated_mlp
        outputs = create_value(width) if is_gated else Value(*inputs.passes)
        derivatives = Operand(inputs.plus.width, self._weights.types.derivatives)
        self._emit_instruction(Opcode.ACTIVATION, inputs.plus, outputs.plus, derivatives)
        self._emit_instruction(Opcode.ACTIVATION, inputs.minus, outputs.minus)

        def emit_backward() -> None:
            inputs.gradients = Operand(inputs.plus.width) if is_gated else outputs.gradients
            self._emit_instruction(
                Opcode.ACTIVATION_BACKWARD, derivatives, outputs.gradients, inputs.gradients
            )

        self._backward_steps.append(emit_backward)
        return outputs

    def add_residual(self, hidden: Value, branch: Value) -> Value:
        assert branch.product is not None, "a branch ends with a linear layer"
        for index, addend in zip(_PRODUCT_ADDENDS, hidden.passes, strict=True):
            branch.product.operands[index] = addend

        def emit_backward() -> None:
            self._add_gradient(hidden, branch.gradients)

        # hidden takes over the gradient's buffer, so the product's backward step must read it first.
        self._backward_steps.insert(-1, emit_backward)
        self._backward_steps.append(lambda: self._limit_stage(_BACKWARD_STAGE_WEIGHT_COUNT))
        return branch

    def _list_pass_operands(
        self, inputs: tuple[Operand, Operand], outputs: Value, *, is_completed: bool, is_added: bool = False
    ) -> list[Operand]:
        """Return both `PassOperands` of a product, given a result of `_emit_forward_rounding`.

        If is_completed, the difference becomes the minus pass. One that joins the residual stream does not.
        """
        addends = outputs.passes if is_added else (ABSENT, ABSENT)
        plus_outputs = ABSENT, outputs.plus if is_completed else ABSENT
        return list(itertools.chain(*zip(inputs, addends, outputs.passes, plus_outputs, strict=True)))

    def _emit_linear_backward(
        self, name: str, gradients: Operand, input_gradients: Operand, input_norms: Operand
    ) -> Operand:
        """Emit the inputs' gradients, and return the packed gradients of the outputs."""
        matrix = self._weights.backward_matrices[f"{name}.weight"]
        factor = self._emit_backward_rounding(gradients)
        # Clipping changes the gradients in place, so a product that reads them directly comes first.
        if is_product_first := factor is gradients:
            self._emit_instruction(Opcode.MULTIPLY, matrix, ABSENT, factor, ABSENT, input_gradients)
        if self._clips_weight_gradients(name):
            gradients = self._emit_weight_clipping(name, gradients, input_norms)
        bias_gradient = self._weights.get_vector(f"{name}.bias", is_gradient=True)
        packed = self._emit_packing(Opcode.PACK_GRADIENTS, gradients, bias_gradient, input_norms)
        if not is_product_first:
            self._emit_instruction(Opcode.MULTIPLY, matrix, ABSENT, factor, ABSENT, input_gradients)
        return packed

    def _emit_gathering(self, weight_name: str, inputs: Operand) -> Operand:
        """Return the inputs for `unrounded_products`, which stay valid until the next gathering."""
        if not has_short_codes(self._weights.types.forward):
            return ABSENT
        row_stride = get_row_stride(inputs.width, ElementType.FLOAT32)
        self._unrounded_bytes_per_row = max(self._unrounded_bytes_per_row, row_stride)
        gathered = Operand(inputs.width, region=Region.UNROUNDED, row_stride=row_stride)
        centers = self._weights.calibration.get_row(weight_name, CENTERS_ROW)
        return self._emit_instruction(Opcode.GATHER, inputs, centers, gathered)

    def _emit_input_norms(self, name: str, inputs: Operand) -> Operand:
        """Return the row weights for `_emit_weight_clipping`."""
        if self.architecture.has_gated_mlp and name.endswith("mlp_output"):
            return self._emit_instruction(Opcode.ROW_NORMS, inputs, Operand(1))
        return ABSENT

    def _emit_saved_inputs(
        self, inputs: Operand, input_norms: Operand, opcode: Opcode = Opcode.PACK_INPUTS
    ) -> Operand:
        """Pack inputs after their rounding for the forward product. See `_balances_rows`."""
        if self._balances_rows(input_norms):
            self._emit_instruction(Opcode.SCALE_ROWS, inputs, ABSENT, input_norms)
        return self._emit_instruction(opcode, inputs, Operand(inputs.width, self._weights.types.backward))

    def _balances_rows(self, input_norms: Operand) -> bool:
        """Return whether packing divides each token's inputs by their norm, and multiplies its gradients.

        A packed column has one scale, so the rounding error of one token's large gradient would otherwise be
        multiplied by another token's huge inputs (journal/bugs/1623). Both operands are scaled in place.
        """
        return input_norms is not ABSENT and has_byte_codes(self._weights.types.backward)

    def _emit_backward_rounding(self, gradients: Operand) -> Operand:
        """Return the left operand of a backward product, which in float32 is gradients itself."""
        if (element_type := self._weights.types.backward) == gradients.element_type:
            return gradients
        return self._emit_once(
            Opcode.ROUND, gradients, ABSENT, ABSENT, Operand(gradients.width, element_type)
        )

    def _clips_weight_gradients(self, name: str) -> bool:
        is_gated = self.architecture.has_gated_mlp and ".mlp_" in name
        return is_gated or name.endswith(("head", "attention_input"))

    def _emit_weight_clipping(self, name: str, gradients: Operand, input_norms: Operand) -> Operand:
        """Return the clipped gradients of a layer's outputs, which may overwrite the unclipped ones."""
        if name.endswith("mlp_output"):  # Its gradients are also those of the residual stream.
            gradients = self._emit_instruction(
                Opcode.ROUND, gradients, ABSENT, ABSENT, Operand(gradients.width)
            )
        return self._emit_clipping(gradients, input_norms, is_propagated=False)

    def _limit_stage(self, max_weight_count: int) -> None:
        if self._stage_weight_count >= max_weight_count:
            self._stages.append([])
            self._reusable_results.clear()
            self._stage_weight_count = 0

    def _emit_instruction(self, opcode: Opcode, *operands: Operand) -> Operand:
        """Append an instruction and return its last operand."""
        self._stages[-1].append(Instruction(opcode, list(operands)))
        return operands[-1]

    def _emit_once(self, opcode: Opcode, *operands: Operand) -> Operand:
        """Like `_emit_instruction`, but reuse an equal result of this stage from after the last clipping.

        Both branches of a parallel block have the same gradients. Elsewhere, a clipping follows each change.
        """
        key = opcode, *operands[:-1], operands[-1].element_type
        if key not in self._reusable_results:
            self._reusable_results[key] = self._emit_instruction(opcode, *operands)
        return self._reusable_results[key]

    def _emit_packing(
        self, opcode: Opcode, gradients: Operand, bias_gradient: Operand, input_norms: Operand
    ) -> Operand:
        if self._balances_rows(input_norms):
            if bias_gradient is not ABSENT:
                self._emit_instruction(Opcode.ADD, gradients, bias_gradient)
            self._emit_instruction(Opcode.SCALE_ROWS, gradients, input_norms)
            bias_gradient = ABSENT
        packed, key = Operand(gradients.width, self._weights.types.backward), (opcode, gradients)
        if self._reusable_results.setdefault(key, packed) is packed:
            self._emit_instruction(opcode, gradients, packed, bias_gradient)
        elif bias_gradient is not ABSENT:
            self._emit_instruction(Opcode.ADD, gradients, bias_gradient)
        return self._reusable_results[key]

    def _emit_forward_rounding(self, weight_name: str, inputs: Value) -> tuple[Operand, Operand]:
        """Return the left operands of the plus pass and of the difference."""
        calibration, element_type = self._weights.calibration, self._weights.types.forward
        centers, factors = (calibration.get_row(weight_name, row) for row in (CENTERS_ROW, INPUT_FACTORS_ROW))
        plus, difference = inputs.plus, Operand(inputs.plus.width, self._weights.types.difference)
        if centers is not ABSENT:
            self._emit_instruction(Opcode.SAMPLE, plus, calibration.get_samples(weight_name))
            plus = self._emit_instruction(
                Opcode.ROUND, plus, centers, factors, Operand(plus.width, element_type)
            )
        return plus, self._emit_instruction(Opcode.ROUND, inputs.minus, inputs.plus, factors, difference)

    def _emit_clipping(
        self, gradients: Operand, row_weights: Operand = ABSENT, *, is_propagated: bool
    ) -> Operand:
        """Clip in place."""
        self.is_clip_propagated.append(is_propagated)
        self._reusable_results.clear()
        self._emit_instruction(Opcode.CLIP, gradients, row_weights)
        return gradients

    def _add_gradient(self, value: Value, term: Operand) -> None:
        """Add term to the gradient of value, which may take over and later overwrite its buffer."""
        if value.gradients is ABSENT:
            value.gradients = term
        else:
            self._emit_instruction(Opcode.ADD, term, value.gradients)
