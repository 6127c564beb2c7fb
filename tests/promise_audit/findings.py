"""Counts the evaluations and failures of each check."""

from collections import Counter, defaultdict


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.failures: defaultdict[str, list[object]] = defaultdict(list)
        self.samples: defaultdict[str, list[float]] = defaultdict(list)
        self.scalar_pairs: list[tuple[float, float]] = []  # Recomputed and acked.

    def add_result(self, name: str, is_passed: bool, evidence: object = None) -> None:
        self.counts[name] += 1
        if not is_passed:
            self.failures[name].append(evidence)

    def add_error(self, name: str, error: float, tolerance: float, evidence: object) -> None:
        self.samples[name].append(error)
        self.add_result(name, error <= tolerance, (error, evidence))

    def merge_findings(self, other: "Findings") -> None:
        self.counts.update(other.counts)
        self.scalar_pairs += other.scalar_pairs
        for own, others in ((self.failures, other.failures), (self.samples, other.samples)):
            for name, values in others.items():
                own[name] += values

    def print_report(self) -> None:
        for name, count in sorted(self.counts.items()):
            failures = self.failures.get(name, [])
            print(f"{name}: {count}" + (f", FAILED {len(failures)}" if failures else ""))
            for evidence in failures[:3]:
                print(f"    {evidence!r:.900}")
        for name, values in sorted(self.samples.items()):
            values.sort()
            print(f"{name}: min {values[0]:.2g}, median {values[len(values) // 2]:.2g}, max {values[-1]:.2g}")
