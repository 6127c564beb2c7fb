"""Builds the pool-wide status from every server's report. It answers even while the pool cannot commit."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Sequence

import msgspec

from splittune.common.concurrency import get_time, run_until_first
from splittune.job.live_settings import apply_live_values
from splittune.job.settings import JobSettings
from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.control import JobControl, get_catalog, get_pinned_checkpoint
from splittune.protocol.status import (
    CheckpointStatus,
    Distribution,
    JobState,
    PoolStatus,
    RequestCounters,
    SiteStatus,
    StepMetrics,
)
from splittune.replication.interface import MemberInfo, MemberState, PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.state.ledger import Ledger
from splittune.server.admission.shared_call import SharedCall
from splittune.server.monitoring.curves import HeldoutCurve, LossCurve
from splittune.server.monitoring.health import find_warnings, replace_server_warnings
from splittune.server.monitoring.quality import build_health, build_site_fields
from splittune.server.monitoring.reports import ServerReport, ServerReporter
from splittune.server.monitoring.server_registry import RecordPublisher, ServerRegistry
from splittune.server.monitoring.servers import SOURCE_TIMEOUT_SECONDS, ServerPoller
from splittune.server.monitoring.site_shares import SiteShares
from splittune.server.peers import PeerClient
from splittune.server.statistics.counters import Window, compute_stalled_seconds, merge_windows
from splittune.server.statistics.sequence_conflicts import count_consecutive_repeats
from splittune.server.statistics.site_refusals import sum_refusals
from splittune.server.statistics.step_histograms import METRIC_NAMES, StepHistograms, merge_histograms

_NO_STEPS = dict.fromkeys(METRIC_NAMES, Distribution())
# The least time between collections, for each server. It bounds the CPU time that many viewers take.
_COLLECTION_INTERVAL_SECONDS = 0.02
_PROGRESS_POLL_SECONDS = 0.5
_REGISTRATION_TIMEOUT_SECONDS = 0.7  # The reports follow it, and the dashboard waits for 2.5 s.


class StatusCollector:
    def __init__(
        self,
        settings: JobSettings,
        info: MemberInfo,
        reporter: ServerReporter,
        peers: PeerClient,
        heldout_curve: HeldoutCurve,
        registry: ServerRegistry,
    ) -> None:
        self.reporter = reporter
        self._settings = settings
        self._info = info
        self._member: Member = reporter.member
        self._registry = registry
        self._servers = ServerPoller(info, reporter, peers, registry)
        self._publisher = RecordPublisher(
            registry, self._member, info, reporter.statistics.site_refusals, self._servers.fetch_reports
        )
        self._heldout_curve = heldout_curve
        self._loss_curve = LossCurve(reporter.member)
        self._site_shares = SiteShares(reporter.statistics.window_seconds)
        self._collection = SharedCall(self._build_status, 0.0)
        self._source_id = info.member_id  # The server that supplied the last totals.

    async def publish_server_record(self) -> None:
        """Forever: keep this server's entry current, and follow the pool's progress."""
        await run_until_first(self._publisher.publish_forever(), self._follow_progress())

    async def record_planned_stop(self) -> None:
        """Call it after `publish_server_record` has ended."""
        await _refresh_source(self._publisher.store_entry(is_stopped=True))

    async def collect_status(self) -> PoolStatus:
        """Return a status that is no older than the call, with the totals of the most current server."""
        # Both collections may wait for a silent server, so they run concurrently.
        own_id = self._info.member_id
        expected_id = own_id if self._member.is_serving else self._source_id
        status, peer_status = await asyncio.gather(
            self.collect_local_status(), self._fetch_status(expected_id)
        )
        if status.state is not JobState.UNAVAILABLE:
            return status
        # This server's ledger is empty or old while it catches up or is cut off.
        *_, source_id = max(
            (
                server.state == MemberState.SERVING,
                server.state == MemberState.SERVING and server.member_id == expected_id,
                server.figures.version,
                server.member_id == own_id,
                server.member_id,
            )
            for server in status.servers
            if server.figures
        )
        self._source_id = source_id
        if source_id != expected_id:
            peer_status = await self._fetch_status(source_id)
        if peer_status is None:
            return status
        # The peer may be unable to reach this server.
        servers = [server for server in peer_status.servers if server.member_id != own_id]
        servers += [server for server in status.servers if server.member_id == own_id]
        servers.sort(key=lambda server: server.member_id)
        status = msgspec.structs.replace(peer_status, state=status.state, servers=servers)
        return msgspec.structs.replace(status, warnings=replace_server_warnings(status))

    async def collect_local_status(self) -> PoolStatus:
        """As `collect_status`, but from this server's ledger. Concurrent callers share one collection."""
        return await self._collection.wait_for_call()

    async def _fetch_status(self, member_id: str) -> PoolStatus | None:
        return None if member_id == self._info.member_id else await self._servers.fetch_status(member_id)

    async def _follow_progress(self) -> None:
        """Run forever. The commit record also shows the rounds in which this server has no part."""
        step_count = 0
        while True:
            previous_count, step_count = step_count, self._member.get_status().committed_step_count
            if step_count != previous_count:
                self.reporter.statistics.record_commit()
            if self._has_current_ledger():
                self._site_shares.record_totals(self._member.ledger.statistics, get_time())
            await asyncio.sleep(_PROGRESS_POLL_SECONDS)

    def _has_current_ledger(self) -> bool:
        status = self._member.get_status()
        # A member learns of a commit just before it applies that.
        min_version = status.committed_version - (self._info in status.members)
        return self._member.is_serving or (
            bool(status.pool_id) and self._member.ledger.version >= min_version
        )

    async def _build_status(self) -> PoolStatus:
        earlier_checkpoints = get_catalog(self._member.ledger.control).checkpoints
        reports, *_, is_store_reachable = await asyncio.gather(
            self._fetch_reports(),
            _refresh_source(self._registry.refresh_entries()),
            _refresh_source(self._loss_curve.refresh_points()),
            _refresh_source(self._heldout_curve.refresh_points()),  # A linearizable read.
        )
        servers = self._servers.build_statuses(reports)
        self._collection.min_interval_seconds = _COLLECTION_INTERVAL_SECONDS * len(servers)
        # Merging is proportional to servers times sites, which is too slow for the event loop.
        window, distributions = await asyncio.to_thread(_merge_reports, reports)
        # Every member observes every round; the one that has observed the most gives the pool's rates.
        observer = max(reports, key=lambda report: report.window.round_count)
        steps_per_second = observer.window.pool_step_count / observer.window_seconds
        has_totals = self._has_current_ledger()
        ledger = self._member.ledger if has_totals else Ledger(self._settings.job_id, 1)
        sites = await self._build_sites(reports, window.steps, steps_per_second) if has_totals else []
        member_status = self._member.get_status()
        state = self.reporter.get_job_state()
        curves = self._loss_curve.get_points() if has_totals else [], self._heldout_curve.points
        training = apply_live_values(self._settings.training, ledger.control.get_setting_values())
        last_changes = {change.name: change for change in ledger.setting_changes}
        status = PoolStatus(
            job_id=self._settings.job_id,
            pool_id=member_status.pool_id,
            state=state,
            pool_state=state,
            epoch=member_status.epoch,
            # Even if no server has loaded the state yet, the commit record shows that the pool is not empty.
            version=max(ledger.version, member_status.committed_version),
            step_count=max(ledger.step_count, member_status.committed_step_count),
            token_count=ledger.token_count,
            generated_token_count=ledger.generated_token_count,
            token_budget=ledger.control.token_budget,
            device_count=ledger.uploading_device_count,
            revoked_device_count=len(ledger.control.revoked_device_ids),
            pinned_checkpoint=get_pinned_checkpoint(ledger.control),
            checkpoints=_build_checkpoints(ledger.control, earlier_checkpoints, reports, state),
            changed_settings=[change for _, change in sorted(last_changes.items())],
            reverts=list(ledger.reverts),
            max_staleness_versions=self._settings.pool.get_max_staleness_versions(),
            copy_count=member_status.copy_count,
            min_copy_count=member_status.policy.min_copy_count if member_status.pool_id else None,
            min_zone_count=member_status.policy.min_zone_count if member_status.pool_id else None,
            gap_confirming_member_ids=self._registry.list_servers_with_same_gaps(self._member),
            serving_server_count=sum(server.state == MemberState.SERVING for server in servers),
            tokens_per_second=observer.window.pool_token_count / observer.window_seconds,
            rounds_per_second=observer.window.round_count / observer.window_seconds,
            phase_seconds=window.get_mean_phases(),
            recent=StepMetrics(steps_per_second=steps_per_second, **distributions),
            counters=_sum_counters([report.figures.counters for report in reports]),
            health=build_health(ledger, training, *curves, time.time()),
            warnings=[],
            servers=servers,
            sites=sites,
        )
        status = status if has_totals else _remove_totals(status)
        if not status.pool_id:  # This server has not read the pool's record yet.
            status = msgspec.structs.replace(
                status, epoch=None, version=None, step_count=None, copy_count=None
            )
        warnings = find_warnings(
            status,
            stalled_seconds=self._compute_stalled_seconds(reports),
            is_isolated=not (is_store_reachable or self._has_majority(reports)),
            stall_timeout_seconds=self.reporter.statistics.stall_timeout_seconds,
            save_failure_count=get_catalog(ledger.control).timer.failure_count,
            size_limited_fraction=window.size_limited_round_count / max(window.round_count, 1),
            conflict_counts=sum(
                (Counter(report.conflict_counts) for report in reports),
                count_consecutive_repeats(report.repeated_sequences for report in reports),
            ),
            recent_refusal_counts=window.refusal_counts,
            unmet_policy=self._member.describe_unmet_policy(),
            is_access_confirmed=not ledger.control.is_access_unconfirmed,
            rollback_evidence=ledger.control.rollback_evidence,
        )
        return msgspec.structs.replace(status, warnings=list(warnings))

    async def _fetch_reports(self) -> list[ServerReport]:
        if not self._member.get_status().registered_members:
            await _refresh_source(self._registry.refresh_registrations(), _REGISTRATION_TIMEOUT_SECONDS)
        return await self._servers.fetch_reports()

    def _has_majority(self, reports: Sequence[ServerReport]) -> bool:
        member_ids = {info.member_id for info in self._member.get_status().members}
        return 2 * len(member_ids & {report.member_id for report in reports}) > len(member_ids)

    def _compute_stalled_seconds(self, reports: Sequence[ServerReport]) -> float:
        ledger = self._member.ledger
        if ledger.control.is_paused or ledger.is_finished:
            return 0.0
        # A device that reaches only a server which is not serving does not show that the pool is stalled.
        reports = [report for report in reports if report.state == MemberState.SERVING] or reports
        periods = (period for report in reports for period in report.request_periods)
        return compute_stalled_seconds(periods, self.reporter.statistics.stall_timeout_seconds)

    async def _build_sites(
        self, reports: Sequence[ServerReport], steps: StepHistograms, steps_per_second: float
    ) -> list[SiteStatus]:
        ledger = self._member.ledger
        # A server that has just started has no shares yet, and only the reports' acks.
        weights = self._site_shares.compute_shares(ledger.statistics) or steps.count_steps()
        rate_per_weight = steps_per_second / (sum(weights.values()) or 1)
        # The thread gets copies, because rounds change the ledger meanwhile.
        statistics = ledger.statistics.copy()
        version, limits = ledger.version, ledger.control.site_steps_per_second
        stored_counts = self._registry.get_refusal_counts()
        unstored_counts = dict(self.reporter.statistics.site_refusals.unstored_counts)

        def build_sites() -> list[SiteStatus]:
            refusal_reports = {report.member_id: report.site_refusals for report in reports}
            refusal_counts = sum_refusals(refusal_reports, stored_counts, unstored_counts)
            distributions = steps.build_distributions()
            site_fields = build_site_fields(statistics.sites[1:], version, time.time())
            fields = dict(zip(statistics.site_indexes, site_fields, strict=True))
            return [
                SiteStatus(
                    site=site,
                    limit_steps_per_second=limits.get(site),
                    refusal_count=refusal_counts[site],
                    recent=StepMetrics(
                        steps_per_second=rate_per_weight * weights.get(site, 0),
                        **distributions.get(site, _NO_STEPS),
                    ),
                    **fields.get(site, {}),
                )
                for site in sorted({*fields, *distributions, *refusal_counts, *limits})
            ]

        return await asyncio.to_thread(build_sites)


async def _refresh_source(refresh: Awaitable[None], timeout_seconds: float = SOURCE_TIMEOUT_SECONDS) -> bool:
    """Return whether refresh has succeeded in time."""
    with contextlib.suppress(
        TimeoutError, PoolUnavailableError, MetadataUnavailableError, msgspec.DecodeError
    ):
        await asyncio.wait_for(refresh, timeout_seconds)
        return True
    return False


def _build_checkpoints(
    control: JobControl,
    earlier_checkpoints: Sequence[SavedCheckpoint],
    reports: Sequence[ServerReport],
    state: JobState,
) -> list[CheckpointStatus]:
    """Omits a checkpoint that has committed since earlier_checkpoints, unless the reports already show it."""
    # A server that cannot catch up with a serving pool must not hide a loss.
    reports = [r for r in reports if state is JobState.UNAVAILABLE or r.state != MemberState.CATCHING_UP]
    pinned, earlier_versions = control.pinned_checkpoint, {entry.version for entry in earlier_checkpoints}
    statuses = (
        CheckpointStatus(
            **msgspec.structs.asdict(entry),
            is_pinned=pinned is not None and not pinned.is_automatic and pinned.version == entry.version,
            holder_ids=[report.member_id for report in reports if entry.sha256 in report.checkpoint_sha256s],
        )
        for entry in get_catalog(control).checkpoints
    )
    return [status for status in statuses if status.holder_ids or status.version in earlier_versions]


def _remove_totals(status: PoolStatus) -> PoolStatus:
    names = "token_count", "generated_token_count", "token_budget", "device_count", "revoked_device_count"
    health = msgspec.structs.replace(status.health, heldout_age_versions=None, outlying_device_count=None)
    return msgspec.structs.replace(status, health=health, **dict.fromkeys(names))


def _merge_reports(reports: Sequence[ServerReport]) -> tuple[Window, dict[str, Distribution]]:
    """Return the sum of the windows, and the distributions over all its sites."""
    window = merge_windows([report.window for report in reports])
    return window, merge_histograms([window.steps], lambda site: "").build_distributions().get("", _NO_STEPS)


def _sum_counters(counters: Sequence[RequestCounters]) -> RequestCounters:
    total = RequestCounters()
    for name, initial in msgspec.structs.asdict(total).items():
        values = [getattr(entry, name) for entry in counters]
        is_mapping = isinstance(initial, dict)
        setattr(total, name, dict(sum(map(Counter, values), Counter[str]())) if is_mapping else sum(values))
    return total
