"""The committed record of the arithmetic with which each member computed each round (journal/0214)."""

import bisect
from collections.abc import Sequence

import msgspec


class Arithmetic(msgspec.Struct, frozen=True, kw_only=True):
    """Everything about a process that can change the rounding of its results."""

    software: str = ""  # The versions of splittune and of its numerical libraries.
    machine: str = ""  # The instruction set architecture.
    kernel_features: tuple[str, ...] = ()  # The LLVM target features of the kernels.
    # These two affect the generation of rehearsal steps, and the calibration of the kernels.
    numpy_features: tuple[str, ...] = ()
    blas_core: str = ""


class ArithmeticHistory(msgspec.Struct, frozen=True):
    arithmetics: tuple[Arithmetic, ...] = ()
    # (first scored_version, index into arithmetics for each rank). A single index applies to every rank.
    assignments: tuple[tuple[int, tuple[int, ...]], ...] = ()

    def get_arithmetics(self, scored_version: int) -> list[Arithmetic]:
        """Return a result of `collapse_arithmetics`, or an empty list if the round predates the record."""
        count = bisect.bisect_right(self.assignments, scored_version, key=lambda assignment: assignment[0])
        return [self.arithmetics[index] for index in self.assignments[count - 1][1]] if count else []

    def append_assignment(self, scored_version: int, by_rank: Sequence[Arithmetic]) -> "ArithmeticHistory":
        """Return the history in which by_rank applies from scored_version on."""
        arithmetics = tuple(dict.fromkeys([*self.arithmetics, *by_rank]))
        assignment = scored_version, tuple(map(arithmetics.index, by_rank))
        return ArithmeticHistory(arithmetics, (*self.assignments, assignment))


def collapse_arithmetics(by_rank: list[Arithmetic]) -> list[Arithmetic]:
    """Return one element if all are equal, so that membership changes do not grow a uniform pool's record."""
    return by_rank[:1] if len(set(by_rank)) == 1 else by_rank
