"""The instructions of linear layers that have a frozen matrix and a trained adapter (see `job.adapters`)."""

from splittune.engine.kernels.program.instructions import ABSENT, Operand
from splittune.engine.kernels.program.interpreter import Opcode
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.kernels.program.tracing import GradientOperands, Trace, Value, create_value
from splittune.job.adapters import get_factor_names


def build_trace(weights: PackedWeights) -> Trace:
    return AdapterTrace(weights) if weights.adapter_rank else Trace(weights)


class AdapterTrace(Trace):
    """Both factors are ordinary products, and the down factor reads the frozen matrix's rounded inputs."""

    def apply_linear(self, name: str, inputs: Value) -> Value:
        weights, frozen_name = self._weights, f"{name}.weight"
        down_name, up_name = get_factor_names(frozen_name)
        for factor_name in (down_name, up_name):
            self.first_stage_indexes[factor_name] = len(self._stages) - 1
        frozen, down, up = (weights.forward_matrices[key] for key in (frozen_name, down_name, up_name))
        rounded = self._emit_forward_rounding(frozen_name, inputs)
        gathered = self._emit_gathering(frozen_name, inputs.plus)
        input_norms = self._emit_input_norms(name, inputs.plus)
        saved_inputs = self._emit_saved_inputs(inputs.plus, input_norms)

        reduced, outputs = create_value(down.width), create_value(frozen.width)
        operands = self._list_pass_operands(rounded, reduced, is_completed=True)
        self._emit_instruction(Opcode.MULTIPLY, down, ABSENT, *operands, gathered)
        bias, calibration = weights.get_vector(f"{name}.bias"), weights.calibration.get_rows(frozen_name)
        operands = self._list_pass_operands(rounded, outputs, is_completed=False)
        self._emit_instruction(Opcode.MULTIPLY, frozen, bias, *operands, gathered, calibration)
        outputs.product = self._stages[-1][-1]
        rounded = self._emit_forward_rounding(up_name, reduced)
        gathered = self._emit_gathering(up_name, reduced.plus)
        saved_reduced = self._emit_saved_inputs(reduced.plus, input_norms, Opcode.PACK_GRADIENTS)
        is_completed = not name.endswith("_output")
        operands = self._list_pass_operands(rounded, outputs, is_completed=is_completed, is_added=True)
        self._emit_instruction(Opcode.MULTIPLY, up, ABSENT, *operands, gathered)
        self._stage_weight_count += inputs.plus.width * frozen.width

        def emit_backward() -> None:
            inputs.gradients = Operand(inputs.plus.width)
            reduced_gradients = self._emit_transposed_product(up_name, outputs.gradients)
            self._emit_transposed_product(frozen_name, outputs.gradients, inputs.gradients)
            self._emit_transposed_product(down_name, reduced_gradients, inputs.gradients, inputs.gradients)
            gradients = outputs.gradients
            if self._clips_weight_gradients(name):
                gradients = self._emit_weight_clipping(name, gradients, input_norms)
                reduced_gradients = self._emit_transposed_product(up_name, gradients)
            # The up factor is stored transposed, so its gradient's operands change sides.
            bias_gradient = weights.get_vector(f"{name}.bias", is_gradient=True)
            saved_gradients = self._emit_packing(Opcode.PACK_INPUTS, gradients, bias_gradient, input_norms)
            saved_reduced_gradients = self._emit_packing(
                Opcode.PACK_GRADIENTS, reduced_gradients, ABSENT, input_norms
            )
            stage_index = len(self._stages) - 1
            self.gradient_operands[up_name] = GradientOperands(saved_reduced, saved_gradients, stage_index)
            self.gradient_operands[down_name] = GradientOperands(
                saved_reduced_gradients, saved_inputs, stage_index
            )
            self._stage_weight_count += inputs.plus.width * frozen.width

        self._backward_steps.append(emit_backward)
        return outputs

    def _emit_transposed_product(
        self, name: str, gradients: Operand, results: Operand | None = None, addend: Operand = ABSENT
    ) -> Operand:
        """Set results to the gradients of a matrix's inputs plus addend, and return them."""
        matrix = self._weights.backward_matrices[name]
        operands = self._emit_backward_rounding(gradients), addend, results or Operand(matrix.width)
        return self._emit_instruction(Opcode.MULTIPLY, matrix, ABSENT, *operands)
