"""Instructions over symbolic operands, and the assignment of memory to those operands."""

from collections.abc import Sequence
from dataclasses import dataclass

from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.products.layouts import get_row_stride
from splittune.engine.kernels.program.interpreter import (
    MAX_OPERAND_COUNT,
    OPERAND_DTYPE,
    Opcode,
    Region,
)


@dataclass(eq=False)
class Operand:
    """A matrix with one row for each token. `assign_memory` locates one that has no region."""

    width: int
    element_type: ElementType = ElementType.FLOAT32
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


class _Allocator:
    """Assigns the first free range of offsets per row that is long enough."""

    def __init__(self) -> None:
        self.size = 0
        self.operands: list[Operand] = []  # Those whose ranges are in use.

    def allocate_range(self, operand: Operand) -> None:
        operand.offset_per_row = 0
        for other in sorted(self.operands, key=lambda other: other.offset_per_row):
            if operand.offset_per_row + operand.row_stride <= other.offset_per_row:
                break
            operand.offset_per_row = other.offset_per_row + other.row_stride
        self.operands.append(operand)
        self.size = max(self.size, operand.offset_per_row + operand.row_stride)


def assign_memory(
    stages: Sequence[Sequence[Instruction]],
    gradient_operands: set[Operand],
    saved_region: Region = Region.SAVED,
) -> dict[Region, int]:
    """Locate each operand that has no region, and return the regions' sizes in bytes per row.

    Operands that a later stage or a weight gradient reads are saved; the others are in the scratch region,
    which stays in the cache. An operand's memory is reused after its last use.
    """
    first_stages: dict[Operand, int] = {}
    last_uses: dict[Operand, int] = {}
    saved_operands = set(gradient_operands)
    instructions = [(index, instruction) for index, stage in enumerate(stages) for instruction in stage]
    for index, (stage_index, instruction) in enumerate(instructions):
        for operand in instruction.operands:
            last_uses[operand] = index
            if first_stages.setdefault(operand, stage_index) != stage_index:
                saved_operands.add(operand)

    allocators, follows_barrier = {Region.SCRATCH: _Allocator(), saved_region: _Allocator()}, False
    for index, (_, instruction) in enumerate(instructions):
        # Instructions on parts of the rows are interleaved, so none may reuse memory that another reads.
        is_barrier = instruction.opcode >= Opcode.MULTIPLY
        if is_barrier or follows_barrier:
            for allocator in allocators.values():
                allocator.operands = [
                    operand
                    for operand in allocator.operands
                    if last_uses[operand] >= index or operand in gradient_operands
                ]
        follows_barrier = is_barrier
        for operand in instruction.operands:
            if operand.region is None:
                operand.region = saved_region if operand in saved_operands else Region.SCRATCH
                operand.row_stride = get_row_stride(operand.width, operand.element_type)
                allocators[operand.region].allocate_range(operand)
    return {region: allocator.size for region, allocator in allocators.items()}
