"""Keeps this server's share of the step history complete and intact, and deletes the rest.

Every server keeps the open segment, and `history_placement` gives each sealed segment three holders. Another
server deletes its copy in three steps: it withdraws the copy, so that it confirms it to nobody; then each
holder confirms a durable copy that it has reread; then it deletes. Of all servers that delete a segment,
consider the one that withdrew last. Its three holders had not withdrawn when they confirmed, so none of them
deletes. That needs neither a clock nor agreement on the holders (journal/0321).
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass

from splittune.common.concurrency import get_time, run_until_first
from splittune.protocol.durability import COPY_COUNT
from splittune.replication.context import MemberContext
from splittune.replication.formats.history_coverage import StepRange
from splittune.replication.formats.history_files import get_segment_index, get_segment_range
from splittune.replication.formats.history_placement import SLOT_COUNT, place_slots
from splittune.replication.history import store as history_store
from splittune.replication.history.replica_map import HistoryReplicaMap
from splittune.replication.history.store import split_range
from splittune.replication.interface import MemberInfo

# Between chunks. It limits copying, and rereading on request, to about 20 MB/s.
_COPY_INTERVAL_SECONDS = 0.05
_SCRUB_INTERVAL_SECONDS = 0.25  # Between chunks: about 65,000 records a second.
_RETRY_INTERVAL_SECONDS = 1.0
_POLL_INTERVAL_SECONDS = 0.2
_IDLE_SURVEY_INTERVAL_SECONDS = 10.0
_MAX_WITHDRAWN_SEGMENT_COUNT = 64
_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class _Assessment:
    """What a survey means for this server."""

    epoch: int
    peers: frozenset[MemberInfo]
    missing_ranges: tuple[StepRange, ...] | None  # None if this server had not checked its own disk yet.
    copy_count: int
    must_copy: bool
    segments_to_copy: list[int]
    segments_to_delete: list[int]


class HistoryRepair:
    def __init__(self, context: MemberContext, can_survey: Callable[[], bool]) -> None:
        """can_survey returns whether this server is caught up and has a working disk, even a full one."""
        self.settled_server_count = 0  # Of the last survey that found all copies on staying servers.
        self.is_replacement = False  # This disk is new, so even a member copies what a joining server would.
        self._context = context
        self._history = context.history
        self._store = context.history.store
        self._can_survey = can_survey
        self._assessment: _Assessment | None = None  # None before the first survey, and while none is needed.
        self._has_copied_share = False
        self._placement: list[list[str]] = []
        self._placement_zones: dict[str, str] = {}

    @property
    def gaps(self) -> tuple[StepRange, ...] | None:
        """The steps that no reachable server holds, or None until this server has copied its share.

        It does not become None again while that share grows because another server has gone,
        but it does while the disk is unreadable.
        """
        if not (self._history.is_checked and self._context.disk.is_readable):
            return None
        if self._store.holds_steps_after(0):
            return ()
        return self._assessment.missing_ranges if self._assessment and self._has_copied_share else None

    @property
    def missing_step_count(self) -> int | None:
        """The size of gaps, or all steps before the last round's if all running servers' disks failed."""
        disk, peers = self._context.disk, self._context.peers.get_heartbeats().values()
        if disk.error and not (
            disk.is_readable or any(peer.has_intact_log or peer.is_eligible for peer in peers)
        ):
            return self._history.earlier_step_count
        return None if (gaps := self.gaps) is None else sum(last + 1 - first for first, last in gaps)

    @property
    def has_starting_peer(self) -> bool:
        """Whether a peer with a working disk is catching up, so that it may soon offer missing steps."""
        version, peers = self._context.replica.ledger.version, self._context.peers.get_heartbeats().values()
        return any(
            p.has_intact_log and (p.state_version or 0) < version and not p.missing_data for p in peers
        )

    @property
    def copy_count(self) -> int | None:
        """See `HistoryReplicaMap.copy_count`. None unless a survey was needed."""
        return self._assessment.copy_count if self._assessment else None

    @property
    def must_copy(self) -> bool:
        """Whether this server must not join yet, because steps since its disk left the pool lack copies.

        It may be the replacement of a disk that held them, and its joining would invite the next replacement.
        """
        if self._history.is_checked and self._store.holds_steps_after(self._store.member_step_count):
            return False
        if (assessment := self._assessment) is None or assessment.epoch != self._context.view.record.epoch:
            return True
        return assessment.must_copy or not assessment.peers.issuperset(self._history.list_current_peers())

    def update_files(self, lost_names: Collection[str], found_names: Collection[str]) -> None:
        """See `MonitoredDisk.monitor_forever`."""
        if self._store.update_files(lost_names, found_names):
            self._assessment, self._has_copied_share = None, False

    def start_replacement(self) -> None:
        self.is_replacement, self._assessment = True, None

    async def repair_forever(self) -> None:
        await self._history.is_verified.wait()
        await run_until_first(
            self._backfill_forever(),
            self._survey_forever(),
            self._copy_forever(),
            self._verify_forever(),
            self._scrub_forever(),
        )

    async def _backfill_forever(self) -> None:
        """Extend the coverage to the last flushed round. Surveys handle sealed segments without a file."""
        history, store = self._history, self._store
        while True:
            await history.needs_backfill.wait()
            store.skip_segments(
                get_segment_index(min(history.earlier_step_count, history.flushed_step_count) + 1)
            )
            first = store.coverage.checked_count + 1
            if first > history.flushed_step_count:
                history.needs_backfill.clear()
            elif not await self._copy_chunk((first, history.flushed_step_count), keeps_segment=True):
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            elif (
                history.flushed_step_count - store.coverage.checked_count >= history_store.CHUNK_RECORD_COUNT
            ):
                await self._limit_rate()

    async def _survey_forever(self) -> None:
        while True:
            inputs = self._get_survey_inputs()
            if self._can_survey() and not self._history.is_leaving:
                await self._assess_copies()
            assessment = self._assessment
            is_idle = assessment is None or (
                assessment.missing_ranges == ()
                and assessment.copy_count == COPY_COUNT
                and not (assessment.must_copy or assessment.segments_to_copy or assessment.segments_to_delete)
            )
            deadline = get_time() + (_IDLE_SURVEY_INTERVAL_SECONDS if is_idle else _RETRY_INTERVAL_SECONDS)
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            while get_time() < deadline and inputs == self._get_survey_inputs():
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _get_survey_inputs(self) -> tuple[object, ...]:
        """Return the values whose change makes a survey due."""
        history = self._history
        return (
            self._context.view.record.epoch,
            self._can_survey(),
            set(history.list_current_peers()),
            set(history.list_staying_peers()),
            history.is_checked,
            get_segment_index(history.earlier_step_count + 1),
            self._store.holds_steps_after(0),
            bool(self._store.coverage.gaps),
        )

    async def _assess_copies(self) -> None:
        """Survey the servers, and delete the segments that the previous survey found redundant."""
        context, history, store = self._context, self._history, self._store
        epoch, is_checked, peers = context.view.record.epoch, history.is_checked, history.list_current_peers()
        if is_member := context.info in context.view.record.members and not self.is_replacement:
            store.member_step_count = store.coverage.checked_count
        staying_peers = history.list_staying_peers()
        can_delete = (
            len(staying_peers) >= COPY_COUNT and get_segment_index(history.earlier_step_count + 1) > 0
        )
        if is_checked and store.holds_steps_after(0) and not can_delete:
            self._assessment, self._has_copied_share = None, True
            return
        placement = self._place_slots([context.info, *staying_peers])
        survey = history.survey = await self._survey_and_delete(placement)
        if survey.is_settled:
            self.settled_server_count = len(staying_peers) + 1
        is_in_share = survey.find_share(context.info, placement)
        # A peer that has not answered may hold the steps that seem to be missing.
        is_incomplete = not survey.inventories.keys() >= set(peers)
        is_under_replicated = survey.find_under_replicated_ranges(
            store.member_step_count, includes_missing=is_incomplete
        )
        is_under_replicated &= not is_member
        if is_checked and not is_incomplete and not survey.lacks_any(context.info, is_in_share):
            self._has_copied_share = True
        redundant_segments = survey.list_redundant_segments(
            context.info, placement, _MAX_WITHDRAWN_SEGMENT_COUNT
        )
        self._assessment = _Assessment(
            epoch=epoch,
            peers=frozenset(peers),
            missing_ranges=survey.find_missing_ranges() if is_checked else None,
            copy_count=survey.copy_count,
            must_copy=survey.lacks_any(context.info, is_under_replicated, includes_missing=is_incomplete),
            segments_to_copy=survey.list_segments_to_copy(context.info, is_in_share, is_under_replicated),
            segments_to_delete=[segment for segment in redundant_segments if segment in store.kept_segments],
        )

    async def _survey_and_delete(self, placement: list[list[str]]) -> HistoryReplicaMap:
        history, info = self._history, self._context.info
        segments = self._assessment.segments_to_delete if self._assessment else []
        segments_by_id = defaultdict(list)
        for segment in segments:
            for member_id in placement[segment % SLOT_COUNT]:
                segments_by_id[member_id].append(segment)
        history.withdrawn_segments = segments
        try:
            survey = await history.survey_copies(segments_by_id)
            counts = Counter(
                s for inventory in survey.inventories.values() for s in inventory.confirmed_segments
            )
            for segment in segments:
                # Rereading may have revealed damage, which this copy can still repair.
                if counts[segment] >= COPY_COUNT and survey.is_redundant(info, placement, segment):
                    try:
                        await self._store.delete_segment(segment)
                    except OSError as error:
                        _logger.warning("cannot delete a segment of the step history: %s", error)
            return survey
        finally:
            history.withdrawn_segments = ()

    def _place_slots(self, servers: list[MemberInfo]) -> list[list[str]]:
        zones = {info.member_id: info.zone for info in servers}
        if zones != self._placement_zones:
            self._placement, self._placement_zones = place_slots(zones), zones
        return self._placement

    async def _copy_forever(self) -> None:
        """Fill the gaps of kept segments, whose holders may start at any time, then start another one."""
        store = self._store
        while True:
            has_working_disk = await self._fill_gaps()
            segments = self._assessment.segments_to_copy if self._assessment and has_working_disk else []
            step_ranges = (
                get_segment_range(segment) for segment in segments if segment not in store.kept_segments
            )
            step_range = next((r for r in step_ranges if r[1] <= store.coverage.checked_count), None)
            if step_range is None or not await self._copy_chunk(step_range, keeps_segment=True):
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def _fill_gaps(self) -> bool:
        """Ask once for each gap, and return whether the disk worked."""
        store, next_number, has_working_disk = self._store, 1, True
        while gap := next((gap for gap in store.coverage.gaps if gap[1] >= next_number), None):
            chunk = _get_first_chunk((max(gap[0], next_number), store.coverage.gaps[-1][1]))
            next_number = chunk[1] + 1
            if await self._copy_chunk(chunk, keeps_segment=False):
                await self._limit_rate()
            else:
                has_working_disk = False
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        return has_working_disk

    async def _copy_chunk(self, step_range: StepRange, *, keeps_segment: bool) -> bool:
        """Repair the first chunk of a range, and return whether the disk worked."""
        try:
            if keeps_segment:
                await self._store.keep_segment(get_segment_index(step_range[0]))
            await self._history.fetch_range(_get_first_chunk(step_range))
        except OSError as error:
            _logger.warning("cannot copy the step history: %s", error)
            return False
        return True

    async def _limit_rate(self) -> None:
        # Without an open round there is nothing to disturb, and the pool may wait for this copy.
        has_round = any(
            peer.waiting_seconds is not None for peer in self._context.peers.get_heartbeats().values()
        )
        await asyncio.sleep(_COPY_INTERVAL_SECONDS if has_round else 0)

    async def _verify_forever(self) -> None:
        while True:
            segment = await self._history.segments_to_verify.get()
            if segment not in self._store.verified_segments:
                await self._reread_segment(segment, _COPY_INTERVAL_SECONDS)

    async def _scrub_forever(self) -> None:
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            for segment in sorted(self._store.kept_segments):
                await self._reread_segment(segment, _SCRUB_INTERVAL_SECONDS)

    async def _reread_segment(self, segment: int, interval_seconds: float) -> None:
        """Turn damaged and foreign steps into gaps."""
        store, (first, last) = self._store, get_segment_range(segment)
        checked_count = store.coverage.checked_count
        is_reread = last <= self._context.replica.ledger.step_count  # Otherwise some tags are unknown.
        for chunk in split_range((first, min(last, checked_count)), history_store.CHUNK_RECORD_COUNT):
            await asyncio.sleep(interval_seconds)
            if self._context.disk.error:
                return
            try:
                if chunk[0] == first:
                    await store.files.evict_segment(segment)
                await store.read_steps(chunk)
            except OSError as error:
                _logger.warning("cannot scrub the step history: %s", error)
                is_reread = False
            try:
                await store.save_coverage_if_outdated()
            except OSError as error:
                _logger.warning("cannot save the coverage of the step history: %s", error)
            if segment not in store.kept_segments:
                return
        if is_reread and last <= checked_count:
            store.verified_segments.add(segment)


def _get_first_chunk(step_range: StepRange) -> StepRange:
    first, last = step_range
    return split_range((first, min(last, first + history_store.CHUNK_RECORD_COUNT - 1)))[0]
