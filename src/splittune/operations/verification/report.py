"""Verdicts on the promises. A promise passes only if it has evidence and no violation."""

from collections.abc import Callable
from enum import StrEnum

import msgspec
import numpy as np
import numpy.typing as npt

MAX_VIOLATIONS_PER_CHECK = 20
PROMISE_TITLES = {
    "P1": "acked steps are applied exactly once",
    "P2": "each scalar comes from one weight version",
    "P3": "fronts replay bit-identically",
    "P4": "versions only increase and reads are current",
    "P5": "overload and staleness are refused",
}


class PromiseOutcome(StrEnum):
    PASSED = "passed"
    VIOLATED = "violated"
    UNVERIFIED = "unverified"


class Violation(msgspec.Struct, frozen=True):
    message: str
    step_numbers: list[int]


class PromiseReport(msgspec.Struct, frozen=True, kw_only=True):
    verdict: PromiseOutcome
    evidence: dict[str, int]  # What was checked, and how many of each.
    notes: list[str]  # What was not checked, and why.
    violation_count: int
    violations: list[Violation]  # At most MAX_VIOLATIONS_PER_CHECK from each check.


class Findings:
    """Accumulates the results of the checks of one promise."""

    def __init__(self) -> None:
        self._evidence: dict[str, int] = {}
        self._notes: list[str] = []
        self._violations: list[Violation] = []
        self._violation_count = 0
        self._is_incomplete = False

    def add_evidence(self, description: str, count: int, *, is_required: bool = True) -> None:
        if count:
            self._evidence[description] = count
        elif is_required:
            self.mark_incomplete(f"the evidence contains no {description}")

    def add_note(self, note: str) -> None:
        self._notes.append(note)

    def mark_incomplete(self, reason: str) -> None:
        self._is_incomplete = True
        self.add_note(reason)

    def add_violation(self, violation: Violation) -> None:
        self._violation_count += 1
        if len(self._violations) < MAX_VIOLATIONS_PER_CHECK:
            self._violations.append(violation)

    def add_violations(self, mask: npt.NDArray[np.bool_], describe: Callable[[int], Violation]) -> None:
        """Count one violation per true element of mask, and keep describe(index) for the first few."""
        indexes = np.flatnonzero(mask)
        self._violation_count += len(indexes)
        self._violations += [describe(int(index)) for index in indexes[:MAX_VIOLATIONS_PER_CHECK]]

    def build_report(self) -> PromiseReport:
        if self._violation_count:
            verdict = PromiseOutcome.VIOLATED
        elif self._is_incomplete or not self._evidence:
            verdict = PromiseOutcome.UNVERIFIED
        else:
            verdict = PromiseOutcome.PASSED
        return PromiseReport(
            verdict=verdict,
            evidence=self._evidence,
            notes=self._notes,
            violation_count=self._violation_count,
            violations=self._violations,
        )


class Report(msgspec.Struct, frozen=True, kw_only=True):
    is_deep: bool
    promises: dict[str, PromiseReport]

    @property
    def verdicts(self) -> dict[str, PromiseOutcome]:
        return {name: promise.verdict for name, promise in self.promises.items()}

    @property
    def is_passed(self) -> bool:
        return set(self.verdicts.values()) == {PromiseOutcome.PASSED}

    @property
    def has_violation(self) -> bool:
        return PromiseOutcome.VIOLATED in self.verdicts.values()

    def format_text(self) -> str:
        lines = []
        for name, promise in self.promises.items():
            lines.append(f"{name} {promise.verdict.upper()}: {PROMISE_TITLES[name]}")
            if promise.evidence:
                counts = (f"{count:,} {description}" for description, count in promise.evidence.items())
                lines.append(f"   checked {', '.join(counts)}")
            lines += [f"   note: {note}" for note in promise.notes]
            lines += [f"   violation: {violation.message}" for violation in promise.violations]
            if omitted_count := promise.violation_count - len(promise.violations):
                lines.append(f"   and {omitted_count:,} more violations")
        return "\n".join(lines)
