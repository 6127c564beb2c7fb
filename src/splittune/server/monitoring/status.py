"""Builds the pool-wide status from every server's report. It answers even while the pool cannot commit."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Sequence

import msgspec

from splittune.job.settings import JobSettings
from splittune.protocol.status import (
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
from splittune.server.monitoring.curves import HeldoutCurve, LossCurve
from splittune.server.monitoring.health import find_warnings
from splittune.server.monitoring.quality import build_health, build_site_fields
from splittune.server.monitoring.reports import ServerReport, ServerReporter
from splittune.server.monitoring.server_registry import ServerRegistry
from splittune.server.monitoring.servers import SOURCE_TIMEOUT_SECONDS, ServerPoller
from splittune.server.peers import PeerClient
from splittune.server.statistics import Window, merge_windows
from splittune.server.step_histograms import METRIC_NAMES, StepHistograms, merge_histograms

_NO_STEPS = dict.fromkeys(METRIC_NAMES, Distribution())
# The least time between collections, for each server. It bounds the CPU time that many viewers take.
_COLLECTION_INTERVAL_SECONDS = 0.02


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
        self._heldout_curve = heldout_curve
        self._loss_curve = LossCurve(reporter.member)
        self._lock = asyncio.Lock()
        self._status: PoolStatus | None = None
        self._collection_start_time = -math.inf

    async def publish_server_record(self) -> None:
        """Forever: keep this server's entry current."""
        refusal_counts = self.reporter.statistics.site_refusal_counts
        await self._registry.publish_forever(self._member, self._info, refusal_counts)

    async def collect_status(self) -> PoolStatus:
        """Return a status that is no older than the call, with the totals of the most current server."""
        status = await self.collect_local_status()
        if status.state is not JobState.UNAVAILABLE:
            return status
        # This server's ledger is empty or old while it catches up or is cut off.
        *_, source_id = max(
            (
                server.state == MemberState.SERVING,
                server.figures.version,
                server.member_id == self._info.member_id,
                server.member_id,
            )
            for server in status.servers
            if server.figures
        )
        if source_id != self._info.member_id and (peer_status := await self._servers.fetch_status(source_id)):
            return msgspec.structs.replace(peer_status, state=status.state)
        return status

    async def collect_local_status(self) -> PoolStatus:
        """As `collect_status`, but from this server's ledger. Concurrent callers share one collection."""
        call_time = time.monotonic()
        async with self._lock:
            if self._status is None or self._collection_start_time < call_time:
                server_count = len(self._status.servers) if self._status else 0
                due_time = self._collection_start_time + _COLLECTION_INTERVAL_SECONDS * server_count
                await asyncio.sleep(max(0.0, due_time - time.monotonic()))
                start_time = time.monotonic()
                self._status = await self._build_status()
                self._collection_start_time = start_time
            return self._status

    async def _build_status(self) -> PoolStatus:
        reports, *_ = await asyncio.gather(
            self._servers.fetch_reports(),
            _refresh_source(self._registry.refresh_entries()),
            _refresh_source(self._loss_curve.refresh_points()),
            _refresh_source(self._heldout_curve.refresh_points()),
        )
        servers = self._servers.build_statuses(reports)
        # Merging is proportional to servers times sites, which is too slow for the event loop.
        window, distributions = await asyncio.to_thread(_merge_reports, reports)
        sites = await self._build_sites(reports, window.steps)
        # Every member observes every round; the one that has observed the most gives the pool's rates.
        observer = max(reports, key=lambda report: report.window.round_count)
        member_status, ledger = self._member.get_status(), self._member.ledger
        state = self.reporter.get_job_state()
        curves = self._loss_curve.get_points(), self._heldout_curve.points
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
            device_count=ledger.device_count - ledger.statistics.generated_device_count,
            revoked_device_count=len(ledger.control.revoked_device_ids),
            pinned_checkpoint=ledger.control.pinned_checkpoint,
            max_staleness_versions=self._settings.pool.get_max_staleness_versions(),
            copy_count=member_status.copy_count,
            gap_confirming_member_ids=self._registry.list_servers_with_same_gaps(self._member),
            serving_server_count=sum(server.state == MemberState.SERVING for server in servers),
            tokens_per_second=observer.window.pool_token_count / observer.window_seconds,
            rounds_per_second=observer.window.round_count / observer.window_seconds,
            phase_seconds=window.get_mean_phases(),
            recent=StepMetrics(
                steps_per_second=observer.window.pool_step_count / observer.window_seconds, **distributions
            ),
            counters=_sum_counters([report.figures.counters for report in reports]),
            health=build_health(ledger, self._settings.training, *curves, time.time()),
            warnings=[],
            servers=servers,
            sites=sites,
        )
        warnings = find_warnings(
            status,
            # An evicted server observes no commits, so only serving ones count if there are any.
            stalled_seconds=max(
                report.stalled_seconds
                for report in reports
                if report.state == MemberState.SERVING or not status.serving_server_count
            ),
            stall_timeout_seconds=self._settings.pool.max_upload_seconds
            + self._settings.pool.get_request_timeout_seconds(),
            size_limited_fraction=window.size_limited_round_count / max(window.round_count, 1),
            conflict_counts=sum((Counter(report.conflict_counts) for report in reports), Counter[str]()),
            recent_refusal_counts=window.refusal_counts,
            is_access_confirmed=not ledger.control.is_access_unconfirmed,
            rollback_evidence=ledger.control.rollback_evidence,
        )
        return msgspec.structs.replace(status, warnings=list(warnings))

    async def _build_sites(self, reports: Sequence[ServerReport], steps: StepHistograms) -> list[SiteStatus]:
        ledger = self._member.ledger
        # The thread gets copies, because rounds change the ledger meanwhile.
        rows = dict(zip(ledger.statistics.site_indexes, ledger.statistics.sites[1:].copy(), strict=True))
        version, limits, entries = (
            ledger.version,
            ledger.control.site_steps_per_second,
            self._registry.entries,
        )

        def build_sites() -> list[SiteStatus]:
            server_refusals = {key: Counter(entry.site_refusal_counts) for key, entry in entries.items()}
            rates = defaultdict[str, float](float)
            for report in reports:
                stored_counts = server_refusals.get(report.member_id, Counter())
                server_refusals[report.member_id] = stored_counts | Counter(report.site_refusal_counts)
                for site, count in report.window.steps.count_steps().items():
                    rates[site] += count / report.window_seconds
            refusal_counts = sum(server_refusals.values(), Counter[str]())
            distributions, unix_time = steps.build_distributions(), time.time()
            return [
                SiteStatus(
                    site=site,
                    limit_steps_per_second=limits.get(site),
                    refusal_count=refusal_counts[site],
                    recent=StepMetrics(steps_per_second=rates[site], **distributions.get(site, _NO_STEPS)),
                    **(build_site_fields(rows[site], version, unix_time) if site in rows else {}),
                )
                for site in sorted({*rows, *distributions, *refusal_counts, *limits})
            ]

        return await asyncio.to_thread(build_sites)


async def _refresh_source(refresh: Awaitable[None]) -> None:
    with contextlib.suppress(TimeoutError, PoolUnavailableError, MetadataUnavailableError):
        await asyncio.wait_for(refresh, SOURCE_TIMEOUT_SECONDS)


def _merge_reports(reports: Sequence[ServerReport]) -> tuple[Window, dict[str, Distribution]]:
    """Return the sum of the windows, and the distributions over all its sites."""
    window = merge_windows([report.window for report in reports])
    return window, merge_histograms([window.steps], site="").build_distributions().get("", _NO_STEPS)


def _sum_counters(counters: Sequence[RequestCounters]) -> RequestCounters:
    total = RequestCounters()
    for name, initial in msgspec.structs.asdict(total).items():
        values = [getattr(entry, name) for entry in counters]
        is_mapping = isinstance(initial, dict)
        setattr(total, name, dict(sum(map(Counter, values), Counter[str]())) if is_mapping else sum(values))
    return total
