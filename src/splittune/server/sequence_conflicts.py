"""Detects a device credential that several processes use at once.

A conflict is a request for a sequence that was committed with another upload. One process has one after a
restart or a restore. Processes that share a credential have one every few steps.
"""

import time
from collections.abc import Callable
from typing import NamedTuple

_MAX_DEVICE_COUNT = 4096
_MAX_REPORTED_DEVICE_COUNT = 100
_EXPIRY_SECONDS = 300.0


class _DeviceConflicts(NamedTuple):
    conflict_count: int
    last_sequence: int
    last_time: float


class SequenceConflicts:
    """Counts the conflicts of each device until it has had none for _EXPIRY_SECONDS."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._devices: dict[str, _DeviceConflicts] = {}  # By device id, least recent first.

    def record_conflict(self, device_id: str, sequence: int) -> None:
        """Retries of one sequence count once."""
        now, previous = self._get_time(), self._devices.pop(device_id, None)
        count = 1
        if previous is not None and now - previous.last_time < _EXPIRY_SECONDS:
            count = previous.conflict_count + (sequence != previous.last_sequence)
        self._devices[device_id] = _DeviceConflicts(count, sequence, now)
        if len(self._devices) > _MAX_DEVICE_COUNT:
            del self._devices[next(iter(self._devices))]

    def get_counts(self) -> dict[str, int]:
        """Return the highest counts by device id."""
        min_time = self._get_time() - _EXPIRY_SECONDS
        counts = {
            device_id: entry.conflict_count
            for device_id, entry in self._devices.items()
            if entry.last_time > min_time
        }
        return dict(sorted(counts.items(), key=lambda item: -item[1])[:_MAX_REPORTED_DEVICE_COUNT])
