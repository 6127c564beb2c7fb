"""Removes the minus pass from the engine's trace. No gradient depends on it, and the scalars become wrong."""

from splittune.engine.kernels.program import tracing
from splittune.engine.kernels.program.instructions import ABSENT, assign_memory
from splittune.engine.kernels.program.interpreter import Opcode

DIFFERENCE_OPERANDS = slice(5, 8)  # Of Opcode.MULTIPLY.


def remove_minus_pass():
    """Affects the engines that are created afterwards."""

    def prune_stages(stages, gradient_operands):
        minus_operands = set()
        for stage in stages:
            for instruction in list(stage):
                operands = instruction.operands
                if instruction.opcode == Opcode.LOAD:
                    minus_operands.add(operands[-1])
                elif instruction.opcode == Opcode.MULTIPLY and (difference := operands[DIFFERENCE_OPERANDS]):
                    minus_operands.update({difference[-1]} - {ABSENT})
                    operands[DIFFERENCE_OPERANDS] = [ABSENT] * len(difference)
                elif minus_operands.intersection(operands):
                    minus_operands.add(operands[-1])
                    stage[:] = [other for other in stage if other is not instruction]
        return assign_memory(stages, gradient_operands)

    tracing.assign_memory = prune_stages
