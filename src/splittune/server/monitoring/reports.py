"""One server's contribution to the pool-wide status."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import msgspec
import psutil

from splittune.engine.trainer import EngineTrainer
from splittune.protocol.control import get_pinned_checkpoint
from splittune.protocol.status import CompletionMetrics, JobState, ServerMetrics
from splittune.replication.adapters.transport.network import TcpNetwork
from splittune.replication.interface import MemberState
from splittune.replication.member import Member
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.statistics.counters import ServerStatistics, Window
from splittune.server.statistics.site_refusals import RefusalReport


class ServerReport(msgspec.Struct, kw_only=True, tag=5):
    """The tag is the format version."""

    member_id: str
    release: str
    state: str
    detail: str
    figures: ServerMetrics
    window: Window
    window_seconds: float
    request_periods: list[tuple[float, float]]  # See `ServerStatistics.list_request_periods`.
    checkpoint_sha256s: list[str] = []  # Of its durable files, whichever its ledger lists.
    site_refusals: RefusalReport
    conflict_counts: dict[str, int] = {}  # By device id; see `server.statistics.sequence_conflicts`.
    repeated_sequences: dict[str, frozenset[int]] = {}  # Likewise.


class FrontEndUsage(Protocol):
    def get_resident_bytes(self) -> int: ...

    def count_connections(self) -> int: ...


@dataclass(kw_only=True)
class ServerReporter:
    release: str
    member: Member
    scheduler: StepScheduler
    statistics: ServerStatistics
    trainer: EngineTrainer
    network: TcpNetwork
    front_end: FrontEndUsage
    list_checkpoint_sha256s: Callable[[], list[str]] = list
    get_completion_metrics: Callable[[], CompletionMetrics] = CompletionMetrics

    def get_job_state(self) -> JobState:
        if not self.member.is_serving:
            return JobState.UNAVAILABLE
        if self.member.ledger.is_finished:
            return JobState.FINISHED
        control = self.member.ledger.control
        is_paused = control.is_paused or control.is_access_unconfirmed
        return JobState.PAUSED if is_paused else JobState.TRAINING

    def build_report(self) -> ServerReport:
        """Return a report that shares no mutable object with the server."""
        status, statistics = self.member.get_status(), self.statistics
        window, window_seconds = statistics.get_window()
        repair = self.member.history_repair
        knows_missing_steps = self.member.is_serving or not (
            status.state is MemberState.CATCHING_UP or repair.has_starting_peer
        )
        engine_settings = self.trainer.engine.settings
        process = psutil.Process()
        pinned, sha256s = get_pinned_checkpoint(self.member.ledger.control), self.list_checkpoint_sha256s()
        figures = ServerMetrics(
            epoch=status.epoch if status.pool_id else None,
            version=status.version,
            snapshot_version=status.snapshot_version if status.pool_id else None,
            copy_count=status.copy_count if status.pool_id else None,
            has_full_history=status.has_full_history,
            missing_step_count=repair.missing_step_count if knows_missing_steps else None,
            history_copy_count=repair.copy_count if self.member.is_serving else None,
            has_pinned_checkpoint=pinned is not None and pinned.sha256 in sha256s,
            aborted_round_count=status.aborted_round_count,
            thread_count=engine_settings.thread_count,
            precision=engine_settings.product_types.name,
            uptime_seconds=statistics.uptime_seconds,
            resident_bytes=process.memory_info().rss + self.front_end.get_resident_bytes(),
            connection_count=self.front_end.count_connections(),
            queued_step_count=len(self.scheduler.queue),
            round_token_budget=self.scheduler.capacity.round_token_budget,
            compute_tokens_per_second=self.scheduler.capacity.tokens_per_second,
            steps_per_second=window.local_step_count / window_seconds,
            phase_seconds=window.get_mean_phases(),
            max_event_loop_lag_seconds=window.max_event_loop_lag_seconds,
            counters=msgspec.structs.replace(
                statistics.counters,
                refusal_counts=dict(statistics.counters.refusal_counts),
                rejection_counts=dict(statistics.counters.rejection_counts),
                peer_sent_bytes=self.network.sent_bytes,
                disk_written_bytes=process.io_counters().write_bytes if psutil.LINUX else 0,
            ),
            completions=self.get_completion_metrics(),
        )
        return ServerReport(
            member_id=status.member_id,
            release=self.release,
            state="draining" if self.scheduler.is_draining else status.state.value,
            detail=status.detail,
            figures=figures,
            window=window,
            window_seconds=window_seconds,
            request_periods=statistics.list_request_periods(),
            checkpoint_sha256s=sha256s,
            site_refusals=statistics.site_refusals.build_report(),
            conflict_counts=statistics.conflicts.get_counts(),
            repeated_sequences=statistics.conflicts.get_repeated_sequences(),
        )
