"""Moves the minus pass of a trace behind its backward pass, with the same results (journal/1771).

No gradient depends on the minus pass, so a server can compute it while the gradients are exchanged. It reads
the plus pass's activations. The plus pass saves those that are expensive, and the others are computed again.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

from splittune.engine.kernels.program.instructions import ABSENT, Instruction, Operand, assign_memory
from splittune.engine.kernels.program.interpreter import Opcode, Region

# The index of the operand that each of these writes. The cheap ones read only their first operand's rows.
_SAVED_RESULTS = {Opcode.LOAD: 0, Opcode.ATTENTION: 3}
_RECOMPUTED_RESULTS = {Opcode.NORM: 3, Opcode.ACTIVATION: 1}
_PLUS_COPY, _DIFFERENCE = 5, slice(6, 10)  # Among the operands of Opcode.MULTIPLY.


class DeferredStages(NamedTuple):
    stages: list[list[Instruction]]  # As many as before without the minus pass, and then that pass.
    bytes_per_row: dict[Region, int]  # Of the minus pass's Region.SCRATCH and Region.DEFERRED.


def defer_minus_pass(stages: Sequence[Sequence[Instruction]]) -> DeferredStages:
    """The operands of stages must have their memory, and the products must be in integers."""
    splitter = _Splitter()
    plus_stages = [splitter.split_stage(stage) for stage in stages]
    minus_stages = [stage for stage in splitter.minus_stages if stage]
    sizes = assign_memory(
        [[Instruction(Opcode.SAVE, splitter.copies)], *minus_stages], set(), Region.DEFERRED
    )
    for stage in plus_stages:
        stage[:] = [
            item for plus in stage for item in (plus, splitter.saves.get(id(plus))) if item is not None
        ]
    return DeferredStages(plus_stages + minus_stages, sizes)


def _is_activation(operand: Operand) -> bool:
    return operand.region in (Region.SCRATCH, Region.SAVED)


def _create_like(operand: Operand) -> Operand:
    return Operand(operand.width, operand.element_type)


class _Splitter:
    def __init__(self) -> None:
        self.minus_stages: list[list[Instruction]] = []
        self.saves: dict[int, Instruction] = {}  # By the id of the instruction that each follows.
        self.copies: list[Operand] = []  # All that the plus pass saves.
        # Both give an operand's counterpart in minus_stages. That of the plus pass is created on demand.
        self._minus_operands: dict[Operand, Operand] = {}
        self._plus_operands: dict[Operand, Callable[[], Operand]] = {}

    def split_stage(self, stage: Sequence[Instruction]) -> list[Instruction]:
        """Append the minus pass of stage to minus_stages, and return the rest."""
        self.minus_stages.append([])
        return [plus for instruction in stage if (plus := self._split_instruction(instruction))]

    def _split_instruction(self, instruction: Instruction) -> Instruction | None:
        opcode, operands = instruction.opcode, instruction.operands
        if opcode == Opcode.MULTIPLY and operands[_DIFFERENCE]:  # Not one of the backward pass.
            return self._split_product(operands)
        if opcode == Opcode.LOAD:
            self._emit_minus(opcode, _create_like(operands[0]), self._translate_operand(operands[1]))
        elif not self._minus_operands.keys().isdisjoint(operands):
            self._emit_minus(opcode, *map(self._translate_operand, operands))
            return None
        if (index := _SAVED_RESULTS.get(opcode)) is not None:
            self._plus_operands[operands[index]] = cache(partial(self._save, instruction, operands[index]))
        elif (index := _RECOMPUTED_RESULTS.get(opcode)) is not None:
            recompute = partial(self._recompute, instruction, self._plus_operands[operands[0]], index)
            self._plus_operands[operands[index]] = cache(recompute)
        return instruction

    def _split_product(self, operands: list[Operand]) -> Instruction:
        """The product of the plus pass saves its outputs itself."""
        plus, (weights, _, inputs, _, outputs, *_) = Instruction(Opcode.MULTIPLY, list(operands)), operands

        def save_outputs() -> Operand:
            plus.operands[_PLUS_COPY] = _create_like(outputs)
            self.copies.append(plus.operands[_PLUS_COPY])
            return self.copies[-1]

        self._plus_operands[outputs] = cache(save_outputs)
        difference = list(map(self._translate_operand, operands[_DIFFERENCE]))
        skipped = replace(ABSENT, width=inputs.width, element_type=inputs.element_type), ABSENT, difference[2]
        self._emit_minus(Opcode.MULTIPLY, weights, ABSENT, *skipped, ABSENT, *difference)
        plus.operands[_DIFFERENCE] = [ABSENT] * len(difference)
        return plus

    def _translate_operand(self, operand: Operand) -> Operand:
        if operand in self._plus_operands:
            return self._plus_operands[operand]()
        if _is_activation(operand):
            return self._minus_operands.setdefault(operand, _create_like(operand))
        return operand

    def _save(self, producer: Instruction, operand: Operand) -> Operand:
        self.saves[id(producer)] = Instruction(Opcode.SAVE, [operand, copy := _create_like(operand)])
        self.copies.append(copy)
        return copy

    def _recompute(self, producer: Instruction, get_inputs: Callable[[], Operand], index: int) -> Operand:
        outputs = _create_like(producer.operands[index])
        self._emit_minus(producer.opcode, get_inputs(), *producer.operands[1:index], outputs)
        return outputs

    def _emit_minus(self, opcode: Opcode, *operands: Operand) -> None:
        self.minus_stages[-1].append(Instruction(opcode, list(operands)))
