"""Detects a device credential that several processes use at once.

A conflict is a request for a sequence that was committed with another upload. One process has one after a
restart or a restore. Processes that share a credential have one every few steps.

A repeat is a `begin` for the last committed sequence without `last_ticket`. One process has one after a lost
ack. Processes that alternate single steps have one for every sequence, so only consecutive repeats count.
"""

import heapq
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Generic, NamedTuple, TypeVar

_MAX_DEVICE_COUNT = 4096
_MAX_REPORTED_DEVICE_COUNT = 100
_EXPIRY_SECONDS = 300.0
_REPEAT_WINDOW_SEQUENCE_COUNT = 16
_Value = TypeVar("_Value")


class _DeviceConflicts(NamedTuple):
    conflict_count: int
    last_sequence: int


class _DeviceTable(Generic[_Value]):
    """Values by device id, which expire _EXPIRY_SECONDS after their last update."""

    def __init__(self, get_time: Callable[[], float], default: _Value) -> None:
        self._get_time = get_time
        self._default = default
        self._entries = OrderedDict[str, tuple[float, _Value]]()  # With their expiry times, earliest first.

    def get_value(self, device_id: str) -> _Value:
        entry = self._entries.get(device_id)
        return entry[1] if entry and entry[0] > self._get_time() else self._default

    def set_value(self, device_id: str, value: _Value) -> None:
        self._entries.pop(device_id, None)
        self._entries[device_id] = self._get_time() + _EXPIRY_SECONDS, value
        if len(self._entries) > _MAX_DEVICE_COUNT:
            self._entries.popitem(last=False)

    def select_largest(self, get_size: Callable[[_Value], int]) -> dict[str, _Value]:
        now = self._get_time()
        items = [(key, value) for key, (expiry_time, value) in self._entries.items() if expiry_time > now]
        return dict(heapq.nlargest(_MAX_REPORTED_DEVICE_COUNT, items, lambda item: get_size(item[1])))


class SequenceConflicts:
    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._conflicts = _DeviceTable(get_time, _DeviceConflicts(0, 0))
        self._repeats = _DeviceTable(get_time, frozenset[int]())

    def record_conflict(self, device_id: str, sequence: int) -> None:
        """Retries of one sequence count once."""
        count, last_sequence = self._conflicts.get_value(device_id)
        self._conflicts.set_value(device_id, _DeviceConflicts(count + (sequence != last_sequence), sequence))

    def record_repeat(self, device_id: str, sequence: int) -> None:
        window = range(sequence - _REPEAT_WINDOW_SEQUENCE_COUNT, sequence)
        self._repeats.set_value(
            device_id, self._repeats.get_value(device_id).intersection(window) | {sequence}
        )

    def get_counts(self) -> dict[str, int]:
        """Return the highest conflict counts by device id."""
        entries = self._conflicts.select_largest(lambda entry: entry.conflict_count)
        return {device_id: entry.conflict_count for device_id, entry in entries.items()}

    def get_repeated_sequences(self) -> dict[str, frozenset[int]]:
        """Return the latest repeats of the devices that have the most, by device id."""
        return self._repeats.select_largest(len)


def count_consecutive_repeats(server_repeats: Iterable[Mapping[str, frozenset[int]]]) -> Counter[str]:
    """Return the length of each device's longest run of repeats. Its processes may use different servers."""
    device_sequences = defaultdict[str, set[int]](set)
    for repeats in server_repeats:
        for device_id, repeated_sequences in repeats.items():
            device_sequences[device_id] |= repeated_sequences
    counts = Counter[str]()
    for device_id, sequences in device_sequences.items():
        # Consecutive sequences have the same offset from their index.
        offsets = Counter(sequence - index for index, sequence in enumerate(sorted(sequences)))
        if (run_length := max(offsets.values(), default=0)) > 1:
            counts[device_id] = run_length
    return counts
