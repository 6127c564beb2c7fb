"""Counts the copies of each part of the step history, from the servers' inventories. It does no I/O."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.protocol.durability import COPY_COUNT, ZONE_COUNT
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange
from splittune.replication.formats.history_files import get_segment_index, get_segment_range
from splittune.replication.formats.history_placement import SLOT_COUNT
from splittune.replication.interface import MemberInfo

_Mask = npt.NDArray[np.bool_]


class HistoryInventory(msgspec.Struct, frozen=True, array_like=True):
    """The steps that are durable on one disk: those of coverage in the kept segments."""

    coverage: HistoryCoverage
    kept_segment_bits: bytes  # See `pack_indexes`.
    confirmed_segments: frozenset[int] = frozenset()  # See `StepHistory.build_inventory`.
    withdrawn_segments: tuple[int, ...] = ()  # Kept, but perhaps about to be deleted.
    is_leaving: bool = False  # The disk may be erased once its server has exited.
    has_failed: bool = False  # The disk is a source for others, but does not count as a copy.


def pack_indexes(indexes: Iterable[int]) -> bytes:
    return np.packbits(np.bincount(np.fromiter(indexes, np.intp)) > 0).tobytes()


class HistoryReplicaMap:
    """Divides steps 1 to step_count into ranges that each server holds either fully or not at all.

    A range lies within one segment. The arrays have one element for each range.
    """

    def __init__(self, inventories: Mapping[MemberInfo, HistoryInventory], step_count: int) -> None:
        self.inventories = inventories
        self.open_segment = get_segment_index(step_count + 1)  # All earlier ones are sealed.
        segment_size = get_segment_range(0)[1]
        coverages = [inventory.coverage for inventory in inventories.values()]
        counts = [step_count, *(coverage.checked_count for coverage in coverages)]
        counts += [
            count for coverage in coverages for first, last in coverage.gaps for count in (first - 1, last)
        ]
        boundaries = np.arange(0, step_count, segment_size)
        boundaries = np.sort(np.concatenate([boundaries, np.minimum(counts, step_count)]), kind="stable")
        boundaries = boundaries[np.diff(boundaries, prepend=-1) > 0]  # `np.unique` takes far longer.
        self._first_numbers, self._last_numbers = boundaries[:-1] + 1, boundaries[1:]
        self._segments = boundaries[:-1] // segment_size
        self._is_held = {info: self._find_held_ranges(inventory) for info, inventory in inventories.items()}
        self._is_copy = {
            info: held & (not inventories[info].has_failed) for info, held in self._is_held.items()
        }
        self._copy_counts = sum(self._is_copy.values(), np.zeros(len(self._segments), np.int16))
        self._is_available: _Mask = np.logical_or.reduce(list(self._is_held.values()))
        self._staying_counts = np.zeros_like(self._copy_counts)  # Of the copies that will remain.
        for info, inventory in inventories.items():
            if not inventory.is_leaving:
                is_withdrawn = np.isin(self._segments, inventory.withdrawn_segments)
                self._staying_counts += self._is_copy[info] & ~is_withdrawn
        zones = {info.zone for info in inventories}
        zone_counts = sum(
            self._is_held_by(info for info in inventories if info.zone == zone) for zone in zones
        )
        self._lacks_copies = (self._copy_counts < COPY_COUNT) | (zone_counts < min(ZONE_COUNT, len(zones)))

    @property
    def copy_count(self) -> int:
        """The fewest copies of a step that has any, and at most COPY_COUNT."""
        max_count = min(COPY_COUNT, len(self.inventories))
        return int(self._copy_counts.min(where=self._is_available, initial=max_count))

    @property
    def is_settled(self) -> bool:
        """Whether every available step of a sealed segment has COPY_COUNT copies that will remain."""
        is_sealed = self._is_available & (self._segments < self.open_segment)
        return bool((self._staying_counts >= COPY_COUNT).all(where=is_sealed))

    def find_missing_ranges(self) -> tuple[StepRange, ...]:
        """Return the steps that no server holds."""
        is_missing = ~self._is_available
        ranges = zip(
            self._first_numbers[is_missing].tolist(), self._last_numbers[is_missing].tolist(), strict=True
        )
        return HistoryCoverage(int(self._last_numbers.max(initial=0))).add_gaps(ranges).gaps

    def count_steps_to_hand_over(self, info: MemberInfo, step_count: int, copy_count: int) -> int:
        """Return how many of info's steps up to step_count have fewer than copy_count remaining copies."""
        is_pending = self._is_held[info] & (self._staying_counts < copy_count)
        sizes = np.minimum(self._last_numbers, step_count) + 1 - self._first_numbers
        return int(sizes.sum(where=is_pending & (sizes > 0)))

    def count_pending_copies(self, step_count: int, copy_count: int) -> int:
        """Return how many records staying servers must copy, for copy_count of each step up to step_count."""
        sizes = np.maximum(np.minimum(self._last_numbers, step_count) + 1 - self._first_numbers, 0)
        return int((sizes * np.maximum(copy_count - self._staying_counts, 0)).sum())

    def list_holders(self, step_number: int) -> list[MemberInfo]:
        index = int(self._last_numbers.searchsorted(step_number))
        return [info for info, is_held in self._is_held.items() if is_held[index : index + 1].any()]

    def list_holder_groups(self) -> list[list[str]]:
        """Return each distinct set of member ids that holds some step."""
        holdings = np.packbits(np.stack(list(self._is_copy.values()), axis=1)[self._is_available], axis=1)
        rows = sorted(set(holdings.view(f"V{holdings.shape[1]}").ravel().tolist()))
        infos = list(self._is_held)
        return [
            sorted(
                infos[index].member_id
                for index in np.flatnonzero(np.unpackbits(np.frombuffer(row, np.uint8)))
            )
            for row in rows
        ]

    def find_share(self, info: MemberInfo, placement: Sequence[Sequence[str]]) -> _Mask:
        """Return the ranges that info must hold: those of its slots, and the open segment."""
        has_slot = np.array([info.member_id in holder_ids for holder_ids in placement])
        is_in_share: _Mask = has_slot[self._segments % SLOT_COUNT] | (self._segments >= self.open_segment)
        return is_in_share

    def find_under_replicated_ranges(self, after_step_count: int, *, includes_missing: bool) -> _Mask:
        """Return the ranges after after_step_count that have too few copies, or have them in one zone."""
        is_under_replicated: _Mask = self._lacks_copies & (self._last_numbers > after_step_count)
        return is_under_replicated & (self._is_available | includes_missing)

    def lacks_any(self, info: MemberInfo, is_selected: _Mask, *, includes_missing: bool = False) -> bool:
        return bool((is_selected & ~self._is_held[info] & (self._is_available | includes_missing)).any())

    def list_segments_to_copy(self, info: MemberInfo, is_in_share: _Mask, is_extra: _Mask) -> list[int]:
        """Return the segments of the selected ranges that info lacks and can get, the most urgent first."""
        indexes = np.flatnonzero((is_in_share | is_extra) & self._is_available & ~self._is_held[info])
        segments, is_own = self._segments[indexes], is_in_share[indexes]
        # The holders of an extra segment copy it too, and start with their oldest.
        keys = (
            np.where(is_own, segments, -segments),
            self._staying_counts[indexes],
            ~is_own,
            ~(self._lacks_copies | (self._staying_counts < COPY_COUNT))[indexes],
        )
        return list(dict.fromkeys(segments[np.lexsort(keys)].tolist()))

    def list_redundant_segments(
        self, info: MemberInfo, placement: Sequence[Sequence[str]], max_count: int
    ) -> list[int]:
        """Return the oldest sealed segments that info keeps outside its share, and no holder needs."""
        is_extra = self._find_kept_ranges(self.inventories[info]) & ~self.find_share(info, placement)
        segments = dict.fromkeys(self._segments[is_extra].tolist())
        return list(islice((s for s in segments if self.is_redundant(info, placement, s)), max_count))

    def is_redundant(self, info: MemberInfo, placement: Sequence[Sequence[str]], segment: int) -> bool:
        """Return whether each holder of a sealed segment has all of it that info has."""
        ranges = slice(*self._segments.searchsorted([segment, segment + 1]))
        holdings = [
            held[ranges]
            for other, held in self._is_copy.items()
            if other.member_id in placement[segment % SLOT_COUNT]
        ]
        return (
            get_segment_range(segment)[1] <= self.inventories[info].coverage.checked_count
            and len(holdings) == COPY_COUNT
            and all((is_held >= self._is_held[info][ranges]).all() for is_held in holdings)
        )

    def _is_held_by(self, infos: Iterable[MemberInfo]) -> _Mask:
        is_held: _Mask = np.logical_or.reduce([self._is_copy[info] for info in infos])
        return is_held

    def _find_kept_ranges(self, inventory: HistoryInventory) -> _Mask:
        bits = inventory.kept_segment_bits.ljust(self.open_segment // 8 + 1, b"\0")
        is_kept: _Mask = np.unpackbits(np.frombuffer(bits, np.uint8)).view(np.bool_).take(self._segments)
        return is_kept

    def _find_held_ranges(self, inventory: HistoryInventory) -> _Mask:
        is_held, coverage = self._find_kept_ranges(inventory), inventory.coverage
        is_held[self._last_numbers.searchsorted(coverage.checked_count, "right") :] = False
        for first, last in coverage.gaps:
            is_held[self._first_numbers.searchsorted(first) : self._first_numbers.searchsorted(last + 1)] = (
                False
            )
        return is_held
