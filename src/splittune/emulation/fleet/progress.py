"""Live progress of a fleet on stderr."""

import sys
import time
from collections.abc import Callable
from typing import Self


class ProgressPrinter:
    """Rewrites one line every second on a terminal, and otherwise prints a line every five seconds."""

    def __init__(
        self, total_step_count: int | None = None, describe_steps: Callable[[int], str] | None = None
    ) -> None:
        """describe_steps takes the number of acked steps and returns text for the end of the line."""
        self._total_step_count = total_step_count
        self._describe_steps = describe_steps
        self._is_terminal = sys.stderr.isatty()
        self._first: tuple[float, int] | None = None  # (monotonic time, step count)
        self._previous = (0.0, 0)

    def show_progress(self, step_count: int) -> None:
        now = time.monotonic()
        if self._first is None:
            self._first = self._previous = (now, step_count)
        previous_time, previous_count = self._previous
        if now - previous_time < (1 if self._is_terminal else 5):
            return
        self._previous = (now, step_count)
        parts = [
            f"{step_count:,} steps",
            f"{(step_count - previous_count) / (now - previous_time):,.0f} steps/s",
        ]
        first_time, first_count = self._first
        if self._total_step_count and step_count > first_count:
            seconds_per_step = (now - first_time) / (step_count - first_count)
            parts[0] = f"{step_count:,} of {self._total_step_count:,} steps"
            parts.append(f"{(self._total_step_count - step_count) * seconds_per_step:.0f} s left")
        if self._describe_steps is not None and step_count:
            parts.append(self._describe_steps(step_count))
        line = ", ".join(parts)
        print(f"\r{line}\033[K" if self._is_terminal else f"{line}\n", end="", file=sys.stderr, flush=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        if self._is_terminal:
            print("\r\033[K", end="", file=sys.stderr, flush=True)
