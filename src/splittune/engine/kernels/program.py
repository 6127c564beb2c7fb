"""Instructions over symbolic operands, and the assignment of memory to those operands."""

import collections
from collections.abc import Sequence
from dataclasses import dataclass

from splittune.engine.kernels.interpreter import MAX_OPERAND_COUNT, OPERAND_DTYPE, Opcode, Region
from splittune.engine.kernels.layouts import get_row_stride
from splittune.engine.kernels.matrices import FLOAT32_BYTES


@dataclass(eq=False)
class Operand:
    """A matrix with one row for each token. `assign_memory` locates one that has no region."""

    width: int
    item_size: int = FLOAT32_BYTES
    region: Region | None = None
    offset: int = 0
    offset_per_row: int = 0  # Scaled by the microbatch's row capacity, so that its buffers are contiguous.
    row_stride: int = 0


ABSENT = Operand(0, region=Region.ABSOLUTE)


@dataclass
class Instruction:
    opcode: Opcode
    operands: list[Operand]


def encode_operands(instruction: Instruction) -> list[tuple[int, ...]]:
    """Return the instruction's row of `Code.operands`."""
    padded = instruction.operands + [ABSENT] * (MAX_OPERAND_COUNT - len(instruction.operands))
    return [tuple(getattr(operand, name) for name in OPERAND_DTYPE.names or ()) for operand in padded]


def assign_memory(stages: Sequence[Sequence[Instruction]]) -> dict[Region, int]:
    """Locate each operand that has no region, and return the regions' sizes in bytes per row.

    Operands that a later stage or a weight gradient reads are saved. The others share scratch buffers,
    which therefore stay in the cache.
    """
    first_stages: dict[Operand, int] = {}
    last_uses: dict[Operand, Instruction] = {}
    saved_operands = set()
    for stage_index, stage in enumerate(stages):
        for instruction in stage:
            if instruction.opcode in (Opcode.PACK_INPUTS, Opcode.PACK_GRADIENTS):
                saved_operands.add(instruction.operands[1])
            for operand in instruction.operands:
                last_uses[operand] = instruction
                if first_stages.setdefault(operand, stage_index) != stage_index:
                    saved_operands.add(operand)

    sizes = {Region.SCRATCH: 0, Region.SAVED: 0}
    free_offsets = collections.defaultdict[int, list[int]](list)  # By row stride.
    for instruction in (instruction for stage in stages for instruction in stage):
        for operand in instruction.operands:
            if operand.region is not None:
                continue
            operand.region = Region.SAVED if operand in saved_operands else Region.SCRATCH
            operand.row_stride = get_row_stride(operand.width, operand.item_size)
            if operand.region is Region.SCRATCH and free_offsets[operand.row_stride]:
                operand.offset_per_row = free_offsets[operand.row_stride].pop()
            else:
                operand.offset_per_row = sizes[operand.region]
                sizes[operand.region] += operand.row_stride
        for operand in dict.fromkeys(instruction.operands):
            if operand.region is Region.SCRATCH and last_uses[operand] is instruction:
                free_offsets[operand.row_stride].append(operand.offset_per_row)
    return sizes
