"""Builds the pool-wide status from every server's report. It answers even while the pool cannot commit."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Awaitable, Sequence

import msgspec

from splittune.job.settings import JobSettings
from splittune.protocol.control import JobControl
from splittune.protocol.status import (
    JobState,
    PoolStatus,
    RequestCounters,
    ServerStatus,
    SiteStatus,
    StepFigures,
    TrainingHealth,
)
from splittune.replication.interface import MemberInfo, MemberState, PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import MetadataUnavailableError
from splittune.server.monitoring.curves import HeldoutCurve, LossCurve
from splittune.server.monitoring.health import compute_agreement, find_warnings
from splittune.server.monitoring.reports import ServerReport, ServerReporter
from splittune.server.monitoring.statistics import StepSample, merge_windows
from splittune.server.peers import PEER_ERRORS, REPORT_PATH, PeerClient

_SOURCE_TIMEOUT_SECONDS = 1.5


class StatusCollector:
    def __init__(
        self,
        settings: JobSettings,
        info: MemberInfo,
        reporter: ServerReporter,
        peers: PeerClient,
        heldout_curve: HeldoutCurve,
    ) -> None:
        self.reporter = reporter
        self._settings = settings
        self._info = info
        self._member: Member = reporter.member
        self._peers = peers
        self._heldout_curve = heldout_curve
        self._loss_curve = LossCurve(reporter.member)
        self._lock = asyncio.Lock()
        self._status: PoolStatus | None = None
        self._collection_start_time = -math.inf

    async def collect_status(self) -> PoolStatus:
        """Return a status that is no older than the call. Concurrent callers share one collection."""
        call_time = time.monotonic()
        async with self._lock:
            if self._status is None or self._collection_start_time < call_time:
                start_time = time.monotonic()
                self._status = await self._build_status()
                self._collection_start_time = start_time
            return self._status

    async def _build_status(self) -> PoolStatus:
        (servers, reports), _, _ = await asyncio.gather(
            self._collect_reports(),
            _refresh_curve(self._loss_curve.refresh_points()),
            _refresh_curve(self._heldout_curve.refresh_points()),
        )
        # Merging is proportional to servers times sites, which is too slow for the event loop.
        sites = await asyncio.to_thread(_build_sites, reports, self._member.ledger.control)
        recent, _ = await asyncio.to_thread(_summarize_steps, reports, None)
        window = merge_windows(msgspec.structs.replace(report.window, sites={}) for report in reports)
        # Every member observes every round; the one that has observed the most gives the pool's rates.
        observer = max(reports, key=lambda report: report.window.round_count)
        member_status, ledger = self._member.get_status(), self._member.ledger
        status = PoolStatus(
            job_id=self._settings.job_id,
            pool_id=member_status.pool_id,
            state=self._get_job_state(),
            epoch=member_status.epoch,
            version=ledger.version,
            step_count=ledger.step_count,
            token_count=ledger.token_count,
            token_budget=ledger.control.token_budget,
            device_count=ledger.device_count,
            revoked_device_count=len(ledger.control.revoked_device_ids),
            pinned_checkpoint=ledger.control.pinned_checkpoint,
            max_staleness_versions=self._settings.pool.get_max_staleness_versions(),
            copy_count=member_status.copy_count,
            optimizer_resets=ledger.optimizer_resets,
            serving_server_count=sum(server.state == MemberState.SERVING for server in servers),
            tokens_per_second=observer.window.pool_token_count / observer.window_seconds,
            rounds_per_second=observer.window.round_count / observer.window_seconds,
            phase_seconds=window.get_mean_phases(),
            recent=msgspec.structs.replace(
                recent, steps_per_second=observer.window.pool_step_count / observer.window_seconds
            ),
            counters=_sum_counters([report.figures.counters for report in reports]),
            health=self._build_health(reports),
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
            is_access_confirmed=not ledger.control.is_access_unconfirmed,
        )
        return msgspec.structs.replace(status, warnings=list(warnings))

    async def _collect_reports(self) -> tuple[list[ServerStatus], list[ServerReport]]:
        status = self._member.get_status()
        infos = {info.member_id: info for info in [*status.members, *status.registered_members, self._info]}
        member_ids = sorted(infos)
        reports = await asyncio.gather(*(self._fetch_report(infos[member_id]) for member_id in member_ids))
        servers = [
            ServerStatus(
                member_id=member_id,
                url=infos[member_id].url,
                zone=infos[member_id].zone,
                state=report.state if report else "unreachable",
                detail=report.detail if report else "",
                is_coordinator=bool(status.members) and status.members[0].member_id == member_id,
                figures=report.figures if report else None,
            )
            for member_id, report in zip(member_ids, reports, strict=True)
        ]
        return servers, [report for report in reports if report]

    async def _fetch_report(self, info: MemberInfo) -> ServerReport | None:
        if info is self._info:
            return self.reporter.build_report()
        try:
            async with self._peers.send_request(
                "GET", info, REPORT_PATH, _SOURCE_TIMEOUT_SECONDS
            ) as response:
                report = msgspec.msgpack.decode(await response.read(), type=ServerReport)
        except (*PEER_ERRORS, msgspec.DecodeError):
            return None
        # A replacement with another member id may have taken over the URL.
        return report if report.member_id == info.member_id else None

    def _get_job_state(self) -> JobState:
        if not self._member.is_serving:
            return JobState.UNAVAILABLE
        if self._member.ledger.is_finished:
            return JobState.FINISHED
        control = self._member.ledger.control
        return JobState.PAUSED if control.is_paused or control.is_access_unconfirmed else JobState.TRAINING

    def _build_health(self, reports: Sequence[ServerReport]) -> TrainingHealth:
        loss_curve, heldout_curve = self._loss_curve.get_points(), self._heldout_curve.points
        samples = self._member.ledger.statistics.scalar_samples[["scalar", "linearized_scalar"]].tolist()
        return TrainingHealth(
            loss=loss_curve[-1].loss if loss_curve else None,
            heldout_loss=heldout_curve[-1].loss if heldout_curve else None,
            scalar_rms=loss_curve[-1].scalar_rms if loss_curve else None,
            scalar_agreement=compute_agreement(samples),
            loss_curve=loss_curve,
            heldout_curve=heldout_curve,
        )


async def _refresh_curve(refresh: Awaitable[None]) -> None:
    with contextlib.suppress(TimeoutError, PoolUnavailableError, MetadataUnavailableError):
        await asyncio.wait_for(refresh, _SOURCE_TIMEOUT_SECONDS)


def _summarize_steps(reports: Sequence[ServerReport], site: str | None) -> tuple[StepFigures, float | None]:
    """Return the recent figures and mean loss of site, or of all sites if it is None."""
    total, steps_per_second = StepSample(), 0.0
    for report in reports:
        for name in report.window.sites if site is None else {site} & report.window.sites.keys():
            total.add_sample(report.window.sites[name])
            steps_per_second += report.window.sites[name].step_count / report.window_seconds
    figures = StepFigures(
        steps_per_second=steps_per_second,
        ack_seconds=total.ack_seconds.build_distribution(),
        staleness_versions=total.staleness_versions.build_distribution(is_integer=True),
        staleness_steps=total.staleness_steps.build_distribution(is_integer=True),
        staleness_seconds=total.staleness_seconds.build_distribution(),
    )
    return figures, None


def _build_sites(reports: Sequence[ServerReport], control: JobControl) -> list[SiteStatus]:
    ack_counts = sum((Counter(report.site_ack_counts) for report in reports), Counter[str]())
    refusal_counts = sum((Counter(report.site_refusal_counts) for report in reports), Counter[str]())
    sites = []
    for site in sorted({*ack_counts, *refusal_counts, *control.site_steps_per_second}):
        recent, recent_loss = _summarize_steps(reports, site)
        sites.append(
            SiteStatus(
                site=site,
                limit_steps_per_second=control.site_steps_per_second.get(site),
                acked_step_count=ack_counts[site],
                refusal_count=refusal_counts[site],
                recent_loss=recent_loss,
                recent=recent,
            )
        )
    return sites


def _sum_counters(counters: Sequence[RequestCounters]) -> RequestCounters:
    total = RequestCounters()
    for name, initial in msgspec.structs.asdict(total).items():
        values = [getattr(entry, name) for entry in counters]
        is_mapping = isinstance(initial, dict)
        setattr(total, name, dict(sum(map(Counter, values), Counter[str]())) if is_mapping else sum(values))
    return total
