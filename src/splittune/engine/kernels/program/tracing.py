"""Derives the kernels' forward and backward instructions from the definition in `model.definition`."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.layers import sparse_gradients
from splittune.engine.kernels.layers.attention import MAX_SCORE_SENSITIVITY
from splittune.engine.kernels.layers.rowwise import ACTIVATION_CODES
from splittune.engine.kernels.products import row_sampling
from splittune.engine.kernels.products.precision import Product
from splittune.engine.kernels.program.instructions import (
    ABSENT,
    Instruction,
    Operand,
    assign_memory,
    encode_operands,
)
from splittune.engine.kernels.program.interpreter import OPERAND_DTYPE, Code, Opcode, Region
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.model.definition import run_back

# A stage ends between two residual branches, after this many weights. Stages cannot be interrupted, and a
# stage starts only when all weights that it reads have arrived.
_FORWARD_STAGE_WEIGHT_COUNT = 3_000_000
_BACKWARD_STAGE_WEIGHT_COUNT = 3_000_000
_PRODUCT_ADDENDS = 3, 6  # Among the operands of Opcode.MULTIPLY.


@dataclass(frozen=True)
class GradientOperands:
    """A matrix's gradient is output_gradients.T @ inputs. Both are saved after stage_index."""

    output_gradients: Operand
    inputs: Operand
    stage_index: int
    pack_index: int  # Of the instruction that writes inputs.


class _Value:
    """An activation of the plus pass, then of the minus pass if there is one, and the former's gradients.

    The residual stream holds minus - plus instead of the minus pass, so that a product can add to it.
    """

    def __init__(self, *passes: Operand) -> None:
        self.passes, self.plus, self.gradients = passes, passes[0], ABSENT
        self.product: Instruction | None = None  # The one that computes it.
        self.is_at_cut = False  # Whether it is the upload or a norm of it.
        # For a linear layer's inputs: emits the code that restores a selection's rows of the plus pass.
        self.restore_rows: Callable[[Operand], Operand] | None = None


class Trace:
    """The code of both forward passes in lockstep, and of the plus pass's backward pass.

    The minus pass computes a linear layer as `plus outputs + weights @ (minus inputs - plus inputs)`. The
    plus pass's rounding error is then common to both losses, and the difference is rounded relative to its
    own size (journal/0130). With uses_midpoint_gradient, one pass at the midpoint replaces both.

    The backward pass omits the matrices' gradients: each tile's is one product over all microbatches, of
    the operands in `gradient_operands`. It clips the residual stream's gradient after each norm, and the
    gradients that leave a softmax only for their layer's weights. A gated MLP is quadratic in its input,
    and its outputs can dominate the residual stream, so with one, the gradients of the MLPs' and the norms'
    weights are clipped too (journal/0215). Losses do not depend on any of that.

    Except before a softmax, where it costs accuracy, a layer's backward products run on a selection of the
    rows (see `row_sampling`). Its inputs are packed only then, so norms and activations are computed again
    for those rows. A sampled microbatch also omits the gradient at the cut, so the norms of the upload learn
    only from the other microbatches.
    """

    def __init__(self, weights: PackedWeights, uses_midpoint_gradient: bool) -> None:
        self.architecture = weights.architecture
        self.gradient_operands: dict[str, GradientOperands] = {}
        self.first_stage_indexes: dict[str, int] = {}  # That read each matrix, in the order of first use.
        self.is_clip_propagated: list[bool] = []  # By clip index: whether it scales the gradient at the cut.
        self._weights = weights
        self._saved_type = ElementType.FLOAT32 if weights.types.name == "float32" else ElementType.BFLOAT16
        self._stages: list[list[Instruction]] = [[]]
        self._stage_weight_count = 0
        self._backward_steps: list[Callable[[], None]] = []
        self._reusable_results: dict[tuple[object, ...], Operand] = {}  # See `_emit_once`.

        hidden = _Value(*(Operand(self.architecture.hidden_size) for _ in range(2 - uses_midpoint_gradient)))
        hidden.is_at_cut = True
        self._emit_instruction(Opcode.LOAD, *hidden.passes)
        logits = run_back(self, hidden, weights.cut_layer)
        for opcode, operand in reversed(
            [*zip((Opcode.PLUS_LOSS, Opcode.MINUS_LOSS), logits.passes, strict=False)]
        ):
            logits.gradients = self._emit_instruction(opcode, operand)
        for emit_backward in reversed(self._backward_steps):
            emit_backward()
        with self._mark_gradient_of(hidden):
            self._emit_instruction(Opcode.PROJECT_DIFFERENCE, hidden.gradients)

        pairs = ((item.output_gradients, item.inputs) for item in self.gradient_operands.values())
        bytes_per_row = assign_memory(self._stages, set(itertools.chain(*pairs)))
        instructions = [instruction for stage in self._stages for instruction in stage]
        self.saved_bytes_per_row = bytes_per_row[Region.SAVED]
        self.vector_size = weights.vector_size
        opcodes = np.array([instruction.opcode for instruction in instructions], np.int64)
        is_clip = opcodes == Opcode.CLIP
        self.code = Code(
            opcodes=opcodes,
            operands=np.array([encode_operands(instruction) for instruction in instructions], OPERAND_DTYPE),
            stage_starts=np.cumsum([0, *map(len, self._stages)]),
            is_for_cut_gradient=np.array([instruction.is_for_cut_gradient for instruction in instructions]),
            clip_indexes=is_clip.cumsum() - is_clip,
            max_gradient_sizes=np.full(is_clip.sum(), np.inf),
            samples_address=weights.samples_address,
            scratch_bytes_per_row=bytes_per_row[Region.SCRATCH],
            head_count=self.architecture.head_count,
            head_size=self.architecture.head_size,
            # The midpoint's scalar comes from the gradient, and no factor can undo these two.
            max_score_sensitivity=np.inf if uses_midpoint_gradient else MAX_SCORE_SENSITIVITY,
            relative_row_threshold=0.0 if uses_midpoint_gradient else weights.types.relative_row_threshold,
            activation_code=ACTIVATION_CODES[self.architecture.activation_kind],
            norm_epsilon=float(self.architecture.norm_epsilon),
        )

    def apply_linear(self, name: str, inputs: _Value) -> _Value:
        weights, weight_name = self._weights, f"{name}.weight"
        self.first_stage_indexes.setdefault(weight_name, len(self._stages) - 1)
        matrix, (output_width, input_width) = (
            weights.get_matrix(weight_name, Product.FORWARD),
            weights.shapes[weight_name],
        )
        precedes_softmax = name.endswith(("head", "attention_input"))
        packed_type = weights.types.get_element_type(weight_name, Product.WEIGHT_GRADIENT)
        centers, start_direction = weights.get_centers(weight_name)
        if centers is not ABSENT:
            self._emit_instruction(Opcode.SAMPLE, inputs.plus, weights.get_samples(weight_name))
        factors = [self._emit_rounding(inputs.plus, centers, matrix.element_type)]
        for minus in inputs.passes[1:]:
            factors.append(
                self._emit_rounding(minus, inputs.plus, weights.types.get_difference_type(weight_name))
            )
        float_matrix, float_factor, coefficients = weights.get_float_matrix(weight_name), ABSENT, ABSENT
        if float_matrix is not ABSENT:
            float_factor = self._emit_rounding(inputs.plus, ABSENT, float_matrix.element_type)
        if centers is not ABSENT:
            operands = inputs.plus, centers, start_direction, factors[0], Operand(1)
            coefficients = self._emit_instruction(Opcode.ROUND_START, *operands)
        pack_index = 0

        def emit_input_packing(source: Operand) -> None:
            nonlocal pack_index
            pack_index = sum(map(len, self._stages))
            self._emit_instruction(Opcode.PACK_INPUTS, source, saved_inputs)

        if is_sparse := weights.types.has_sparse_gradients(weight_name):
            saved_inputs = self._emit_rounding(inputs.plus, ABSENT, sparse_gradients.DENSE_TYPE)
        else:
            saved_inputs = Operand(input_width, packed_type)
            if precedes_softmax:
                emit_input_packing(inputs.plus)
        outputs, bias = _Value(*(Operand(output_width) for _ in factors)), weights.get_vector(f"{name}.bias")
        passes = zip(factors, (ABSENT, outputs.plus), outputs.passes, strict=False)
        product_operands = [matrix, bias, *itertools.chain(*passes), ABSENT, ABSENT, ABSENT][:8]
        self._emit_instruction(Opcode.MULTIPLY, *product_operands, coefficients, float_matrix, float_factor)
        outputs.product = self._stages[-1][-1]
        self._stage_weight_count += input_width * output_width
        input_norms, has_gated_mlp = ABSENT, self.architecture.has_gated_mlp
        if has_gated_mlp and name.endswith("mlp_output"):
            input_norms = self._emit_instruction(Opcode.ROW_NORMS, inputs.plus, Operand(1))

        def emit_sparse_products(matrix: Operand) -> Operand:
            inputs.gradients = Operand(input_width)
            sample = Operand(sparse_gradients.CAPACITY, ElementType.SPARSE)
            self._emit_instruction(Opcode.SPARSIFY, outputs.gradients, sample)
            self._emit_instruction(Opcode.MULTIPLY_SPARSE, sample, matrix, inputs.gradients)
            self.is_clip_propagated.append(False)
            return self._emit_instruction(Opcode.CLIP, outputs.gradients, ABSENT, sample)

        def emit_dense_products(matrix: Operand) -> Operand:
            gradients, row_weights = outputs.gradients, input_norms
            if not precedes_softmax:
                gradients = gradients if gradients.selection else self._emit_sampling(gradients)
                assert gradients.selection and inputs.restore_rows
                emit_input_packing(inputs.restore_rows(gradients.selection))
                if input_norms is not ABSENT:
                    row_weights = self._emit_gathering(input_norms, gradients.selection)
            with self._mark_gradient_of(inputs):
                factor = gradients
                if matrix.element_type != gradients.element_type:
                    factor = Operand(output_width, matrix.element_type, selection=gradients.selection)
                    factor = self._emit_once(Opcode.ROUND, gradients, ABSENT, factor)
            term = inputs.gradients = Operand(input_width, selection=gradients.selection)

            def emit_product() -> None:
                with self._mark_gradient_of(inputs):
                    self._emit_instruction(Opcode.MULTIPLY, matrix, ABSENT, factor, ABSENT, term)

            # Clipping changes the gradients in place, so a product that reads them directly comes first.
            if is_product_first := factor is gradients:
                emit_product()
            if precedes_softmax or (has_gated_mlp and ".mlp_" in name):
                gradients = self._emit_clipping(gradients, row_weights, is_propagated=False)
            packed = self._emit_packing(
                gradients, packed_type, weights.get_vector(f"{name}.bias", is_gradient=True)
            )
            if not is_product_first:
                emit_product()
            return packed

        def emit_backward() -> None:
            matrix = weights.get_matrix(weight_name, Product.INPUT_GRADIENT)
            saved_gradients = (emit_sparse_products if is_sparse else emit_dense_products)(matrix)
            self.gradient_operands[weight_name] = GradientOperands(
                saved_gradients, saved_inputs, len(self._stages) - 1, pack_index
            )
            self._stage_weight_count += input_width * output_width

        self._backward_steps.append(emit_backward)
        return outputs

    def apply_norm(self, name: str, inputs: _Value) -> _Value:
        self._limit_stage(_FORWARD_STAGE_WEIGHT_COUNT)
        weight, bias = self._weights.get_vector(f"{name}.weight"), self._weights.get_vector(f"{name}.bias")
        outputs = _Value(*(Operand(weight.width) for _ in inputs.passes))
        self._emit_instruction(Opcode.NORM, inputs.plus, weight, bias, outputs.plus)
        for difference, minus in zip(inputs.passes[1:], outputs.passes[1:], strict=True):
            self._emit_instruction(Opcode.SUM, difference, inputs.plus, minus)
            self._emit_instruction(Opcode.NORM, minus, weight, bias, minus)
        backward_inputs, outputs.is_at_cut = inputs.plus, inputs.is_at_cut

        def restore_rows(selection: Operand) -> Operand:
            nonlocal backward_inputs
            backward_inputs = self._emit_gathering(inputs.plus, selection)
            restored = Operand(weight.width, selection=selection)
            return self._emit_instruction(Opcode.NORM, backward_inputs, weight, bias, restored)

        outputs.restore_rows = restore_rows

        @self._mark_gradient_of(inputs)
        def emit_backward() -> None:
            if name == "final_norm":
                self._emit_clipping(outputs.gradients, is_propagated=True)
            if bias is not ABSENT:
                bias_gradient = self._weights.get_vector(f"{name}.bias", is_gradient=True)
                self._emit_instruction(Opcode.ADD, outputs.gradients, bias_gradient)
            weight_gradient = self._weights.get_vector(f"{name}.weight", is_gradient=True)
            terms = weight_gradient
            if self.architecture.has_gated_mlp:
                terms = Operand(weight.width, selection=backward_inputs.selection)
            self._emit_instruction(
                Opcode.NORM_BACKWARD, backward_inputs, weight, bias, outputs.gradients, terms
            )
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

    def apply_head_norm(self, name: str, projections: _Value) -> _Value:
        weight = self._weights.get_vector(f"{name}.weight")
        outputs = _Value(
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

    def apply_attention(self, projections: _Value) -> _Value:
        rotation, width = (
            self._weights.get_rotation(),
            self.architecture.head_count * self.architecture.head_size,
        )
        context = _Value(
            *(
                self._emit_instruction(Opcode.ATTENTION, *rotation, operand, Operand(width))
                for operand in projections.passes
            )
        )

        saved_context = self._emit_rounding(context.plus, ABSENT, self._saved_type)
        context.restore_rows = lambda selection: self._emit_gathering(saved_context, selection)

        def emit_backward() -> None:
            operands = (
                projections.plus,
                self._emit_scattering(context.gradients),
                Operand(projections.plus.width),
            )
            self._add_gradient(
                projections, self._emit_instruction(Opcode.ATTENTION_BACKWARD, *rotation, *operands)
            )

        self._backward_steps.append(emit_backward)
        return context

    def apply_activation(self, inputs: _Value) -> _Value:
        width, is_gated = self.architecture.mlp_size, self.architecture.has_gated_mlp
        outputs = _Value(*(Operand(width) if is_gated else operand for operand in inputs.passes))
        saved_inputs, derivatives = (Operand(inputs.plus.width, self._saved_type) for _ in range(2))
        for source, target, copy in zip(inputs.passes, outputs.passes, (saved_inputs, ABSENT), strict=False):
            self._emit_instruction(Opcode.ACTIVATION, source, target, ABSENT, copy)

        def restore_rows(selection: Operand) -> Operand:
            source, derivatives.selection = self._emit_gathering(saved_inputs, selection), selection
            target = Operand(width, selection=selection) if is_gated else source
            self._emit_instruction(Opcode.ACTIVATION, source, target, derivatives)
            return target

        outputs.restore_rows = restore_rows

        def emit_backward() -> None:
            inputs.gradients = outputs.gradients
            if is_gated:
                inputs.gradients = Operand(inputs.plus.width, selection=derivatives.selection)
            self._emit_instruction(
                Opcode.ACTIVATION_BACKWARD, derivatives, outputs.gradients, inputs.gradients
            )

        self._backward_steps.append(emit_backward)
        return outputs

    def add_residual(self, hidden: _Value, branch: _Value) -> _Value:
        assert branch.product is not None, "a branch ends with a linear layer"
        for index, addend in zip(_PRODUCT_ADDENDS, hidden.passes, strict=False):
            branch.product.operands[index] = addend

        @self._mark_gradient_of(hidden)
        def emit_backward() -> None:
            self._add_gradient(hidden, branch.gradients)

        # hidden takes over the gradient's buffer, so the product's backward step must read it first.
        self._backward_steps.insert(-1, emit_backward)
        self._backward_steps.append(lambda: self._limit_stage(_BACKWARD_STAGE_WEIGHT_COUNT))
        return branch

    @contextlib.contextmanager
    def _mark_gradient_of(self, value: _Value) -> Iterator[None]:
        """Declare that the instructions of this context serve only the gradients of value and of its norm."""
        start = len(self._stages[-1])
        yield
        for instruction in self._stages[-1][start:]:
            instruction.is_for_cut_gradient = value.is_at_cut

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

    def _emit_packing(self, gradients: Operand, element_type: ElementType, bias_gradient: Operand) -> Operand:
        packed = Operand(gradients.width, element_type)
        key = Opcode.PACK_GRADIENTS, gradients, element_type
        if self._reusable_results.setdefault(key, packed) is packed:
            self._emit_instruction(Opcode.PACK_GRADIENTS, gradients, packed, bias_gradient)
        elif bias_gradient is not ABSENT:
            self._emit_instruction(Opcode.ADD, gradients, bias_gradient)
        return self._reusable_results[key]

    def _emit_rounding(self, source: Operand, centers: Operand, element_type: ElementType) -> Operand:
        if centers is ABSENT and element_type == source.element_type:
            return source
        rounded = Operand(source.width, element_type, selection=source.selection)
        return self._emit_instruction(Opcode.ROUND, source, centers, rounded)

    def _emit_sampling(self, gradients: Operand) -> Operand:
        selection = self._emit_once(Opcode.SELECT, gradients, Operand(row_sampling.SELECTION_WIDTH))
        sampled = Operand(gradients.width, selection=selection)
        return self._emit_once(Opcode.GATHER_GRADIENTS, gradients, selection, sampled)

    def _emit_gathering(self, source: Operand, selection: Operand) -> Operand:
        return self._emit_instruction(
            Opcode.GATHER, source, selection, Operand(source.width, selection=selection)
        )

    def _emit_scattering(self, source: Operand) -> Operand:
        if source.selection is None:
            return source
        return self._emit_instruction(Opcode.SCATTER, source, source.selection, Operand(source.width))

    def _emit_clipping(
        self, gradients: Operand, row_weights: Operand = ABSENT, *, is_propagated: bool
    ) -> Operand:
        """Clip in place."""
        self.is_clip_propagated.append(is_propagated)
        self._reusable_results.clear()
        return self._emit_instruction(Opcode.CLIP, gradients, row_weights, gradients)

    def _add_gradient(self, value: _Value, term: Operand) -> None:
        """Add term to the gradient of value, which may take over and later overwrite its buffer."""
        if value.gradients is ABSENT:
            value.gradients = self._emit_scattering(term)
        elif term.selection:
            self._emit_instruction(Opcode.SCATTER_ADD, term, term.selection, value.gradients)
        else:
            self._emit_instruction(Opcode.ADD, term, value.gradients)
