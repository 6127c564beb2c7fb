"""Per-shard counters of a fleet run, which merge by addition, and the figures derived from them.

Counters come from the schedule and the devices' event logs, so the steps of a crashed device are misses.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.common.histogram import compute_bucket_indexes, compute_upper_bounds, find_quantile
from splittune.emulation.fleet.machine_load import MachineLoad
from splittune.emulation.fleet.workload import LATENCY_TARGET_SECONDS, Workload
from splittune.protocol.events import AckEvent, Event, RefusalEvent, RejectionEvent, SubmitEvent, TimeoutEvent

_Key = TypeVar("_Key")
_BUCKETS_PER_DOUBLING = 32  # A reported percentile is at most 2.2% above the exact one.
_MIN_LATENCY_SECONDS = 1e-4
WINDOW_SECONDS = 10

LoadSource = Literal["device_processes", "precomputed_activations"]


class StageCounters(msgspec.Struct, kw_only=True):
    """Latency and staleness cover the steps due in the measured window; the rest, the events in it."""

    start_time: float  # Start of the warm-up, and second 0 of the timeline.
    window_start_time: float
    window_end_time: float
    window_ack_count: int = 0
    window_token_count: int = 0
    upload_bytes: int = 0
    timeout_count: int = 0
    refusal_counts: dict[str, int] = {}
    rejection_counts: dict[str, int] = {}
    latency_buckets: dict[int, int] = {}
    upload_delay_buckets: dict[int, int] = {}  # From the due time to the upload that was acked.
    staleness_counts: dict[int, int] = {}
    site_due_counts: dict[str, int] = {}
    site_on_time_counts: dict[str, int] = {}
    due_timeline: dict[int, int] = {}
    on_time_timeline: dict[int, int] = {}  # By the second in which the step was due.
    ack_timeline: dict[int, int] = {}  # By the second in which the ack arrived.

    def add_due_step(self, site: str, due_time: float) -> None:
        _increment(self.due_timeline, int(due_time - self.start_time))
        if self._is_measured(due_time):
            _increment(self.site_due_counts, site)

    def add_event(self, site: str, event: Event) -> None:
        if isinstance(event, AckEvent):
            self._add_ack(site, event)
        if not self._is_measured(event.time):
            return
        match event:
            case AckEvent():
                self.window_ack_count += 1
                self.window_token_count += event.token_count
            case SubmitEvent():
                self.upload_bytes += event.sent_bytes
            case RefusalEvent():
                _increment(self.refusal_counts, event.cause.value)
            case RejectionEvent():
                _increment(self.rejection_counts, event.cause.value)
            case TimeoutEvent():
                self.timeout_count += 1

    def add_counters(self, other: "StageCounters") -> None:
        for name, value in msgspec.structs.asdict(other).items():
            if isinstance(value, dict):
                for key, count in value.items():
                    _increment(getattr(self, name), key, count)
            elif not name.endswith("_time"):
                setattr(self, name, getattr(self, name) + value)
        # Shards that did not start together widen the window, so their rates are never overstated.
        self.window_start_time = min(self.window_start_time, other.window_start_time)
        self.window_end_time = max(self.window_end_time, other.window_end_time)

    def _add_ack(self, site: str, ack: AckEvent) -> None:
        latency_seconds = ack.time - ack.due_time
        is_on_time = latency_seconds <= LATENCY_TARGET_SECONDS
        _increment(self.ack_timeline, int(ack.time - self.start_time))
        _increment(self.on_time_timeline, int(ack.due_time - self.start_time), is_on_time)
        if self._is_measured(ack.due_time):
            _increment(self.latency_buckets, _find_bucket(latency_seconds))
            _increment(self.upload_delay_buckets, _find_bucket(ack.sent_time - ack.due_time))
            _increment(self.staleness_counts, ack.staleness)
            _increment(self.site_on_time_counts, site, is_on_time)

    def _is_measured(self, time: float) -> bool:
        return self.window_start_time <= time <= self.window_end_time


class FleetIdentity(msgspec.Struct, frozen=True, kw_only=True):
    """What the shards of one run have in common."""

    job_id: str
    load_source: LoadSource
    device_count: int
    first_device_index: int
    shard_count: int
    workload: Workload | None  # None in a closed loop.
    step_count: int | None = None  # Of a closed loop.
    start_time: float | None = None
    seed: int = 0


class ShardReport(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    fleet: FleetIdentity
    shard_index: int
    device_count: int
    stages: list[StageCounters]
    cpu_seconds: float  # Of all device processes, from their first step to their last.
    private_bytes: int  # Of all device processes, after their last step.
    errors: list[str]
    machine_loads: list[MachineLoad] = []  # By stage. Empty in a closed loop.


def read_shard_report(path: Path) -> ShardReport:
    try:
        return msgspec.json.decode(path.read_bytes(), type=ShardReport)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is not a fleet report: {error}") from error


def summarize_reports(reports: Sequence[ShardReport], *, has_timeline: bool = False) -> dict[str, Any]:
    """Merge the reports of one run's shards into a JSON object."""
    fleet = reports[0].fleet
    if any(report.fleet != fleet for report in reports):
        raise InvalidInputError(
            "the reports differ in job, fleet size, workload, seed or start time, so they are not of one run"
        )
    shard_indexes = {report.shard_index for report in reports}
    if len(shard_indexes) < len(reports):
        raise InvalidInputError("the reports include the same shard more than once")
    stages = []
    for stage_index, first in enumerate(reports[0].stages):
        merged = StageCounters(
            start_time=first.start_time,
            window_start_time=first.window_start_time,
            window_end_time=first.window_end_time,
        )
        for report in reports:
            merged.add_counters(report.stages[stage_index])
        stage = _summarize_stage(merged)
        stage["shards"] = [_summarize_shard(r, stage_index) for r in reports if r.machine_loads]
        stages.append(stage | ({"timeline": _list_timeline(merged)} if has_timeline else {}))
    step_count = sum(sum(stage.ack_timeline.values()) for report in reports for stage in report.stages)
    device_count = sum(report.device_count for report in reports)
    return {
        "load_source": fleet.load_source,
        "device_count": device_count,
        "acked_step_count": step_count,
        "device_cpu_seconds_per_step": _divide(sum(report.cpu_seconds for report in reports), step_count),
        "private_bytes_per_device": _divide(sum(report.private_bytes for report in reports), device_count),
        "errors": [error for report in reports for error in report.errors],
        "stages": stages,
    }


def _summarize_shard(report: ShardReport, stage_index: int) -> dict[str, Any]:
    stage, load = report.stages[stage_index], report.machine_loads[stage_index]
    return {
        "shard_index": report.shard_index,
        "on_time_fraction": _divide(
            sum(stage.site_on_time_counts.values()), sum(stage.site_due_counts.values())
        ),
        "timeout_count": stage.timeout_count,
        **msgspec.structs.asdict(load),
        "saturation_causes": load.list_saturation_causes(),
    }


def _summarize_stage(stage: StageCounters) -> dict[str, Any]:
    duration_seconds = stage.window_end_time - stage.window_start_time
    due_count = sum(stage.site_due_counts.values())
    acked_count = sum(stage.latency_buckets.values())
    on_time_count = sum(stage.site_on_time_counts.values())
    latencies, upload_delays = map(_convert_buckets, (stage.latency_buckets, stage.upload_delay_buckets))
    # Acks arrive a round at a time, so a window can contain more acks than steps were due in it.
    steps_per_second = _divide(min(stage.window_ack_count, due_count), duration_seconds)
    quantiles = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}
    return {
        "window_start_time": stage.window_start_time,
        "duration_seconds": duration_seconds,
        "offered_steps_per_second": _divide(due_count, duration_seconds),
        "steps_per_second": steps_per_second,
        "tokens_per_second": steps_per_second * _divide(stage.window_token_count, stage.window_ack_count),
        "due_step_count": due_count,
        "late_step_count": acked_count - on_time_count,
        "unacked_step_count": due_count - acked_count,  # Skipped or abandoned.
        "on_time_fraction": _divide(on_time_count, due_count),
        "worst_window_on_time_fraction": _find_worst_window(stage),
        # An unacked step has infinite latency. A percentile that falls on one is None.
        **{
            f"ack_{name}_seconds": find_quantile(latencies, value, due_count)
            for name, value in quantiles.items()
        },
        "upload_delay_seconds": {
            name: find_quantile(upload_delays, value, acked_count) for name, value in quantiles.items()
        },
        "staleness_versions": {
            name: find_quantile(stage.staleness_counts, value, acked_count)
            for name, value in quantiles.items()
        },
        "refusal_counts": stage.refusal_counts,
        "rejection_counts": stage.rejection_counts,
        "timeout_count": stage.timeout_count,
        "upload_bytes_per_step": _divide(stage.upload_bytes, stage.window_ack_count),
        "sites": {
            site: {
                "due_step_count": count,
                "on_time_fraction": stage.site_on_time_counts.get(site, 0) / count,
            }
            for site, count in sorted(stage.site_due_counts.items())
        },
    }


def _find_worst_window(stage: StageCounters) -> float:
    """Return the lowest on-time fraction of any WINDOW_SECONDS consecutive seconds of the measured window."""
    first_second = round(stage.window_start_time - stage.start_time)
    seconds = range(first_second, max(stage.due_timeline, default=0) + 1)
    windows = [
        seconds[index : index + WINDOW_SECONDS] for index in range(max(1, len(seconds) - WINDOW_SECONDS + 1))
    ]
    counts = [
        [
            sum(timeline.get(second, 0) for second in window)
            for timeline in (stage.on_time_timeline, stage.due_timeline)
        ]
        for window in windows
    ]
    return min((on_time / due for on_time, due in counts if due), default=0.0)


def _list_timeline(stage: StageCounters) -> dict[str, Any]:
    columns = {"due": stage.due_timeline, "on_time": stage.on_time_timeline, "acked": stage.ack_timeline}
    seconds = range(max([*stage.due_timeline, *stage.ack_timeline], default=-1) + 1)
    counts = {name: [column.get(second, 0) for second in seconds] for name, column in columns.items()}
    return {"start_time": stage.start_time, **counts}


def format_stage(stage: Mapping[str, Any]) -> str:
    """Return one element of a summary's stages as text."""
    latencies = (stage[f"ack_{name}_seconds"] for name in ("p50", "p99"))
    median, tail = ("unacked" if seconds is None else f"{seconds:.2f} s" for seconds in latencies)
    warnings = (
        f"\nwarning: shard {shard['shard_index']} was saturated: {'; '.join(shard['saturation_causes'])}. "
        f"It had {shard['on_time_fraction']:.2%} within {LATENCY_TARGET_SECONDS:g} s"
        for shard in stage["shards"]
        if shard["saturation_causes"]
    )
    return (
        f"{stage['steps_per_second']:,.1f} steps/s of {stage['offered_steps_per_second']:,.1f} offered "
        f"({stage['tokens_per_second']:,.0f} tokens/s); {stage['on_time_fraction']:.2%} within "
        f"{LATENCY_TARGET_SECONDS:g} s ({stage['worst_window_on_time_fraction']:.2%} in the worst "
        f"{WINDOW_SECONDS} s); p50 {median}, p99 {tail}; {stage['late_step_count']:,} late, "
        f"{stage['unacked_step_count']:,} skipped or abandoned, "
        f"{sum(stage['refusal_counts'].values()):,} refusals{''.join(warnings)}"
    )


def format_summary(summary: Mapping[str, Any]) -> str:
    """Return the result of summarize_reports as text."""
    header = (
        f"{summary['device_count']:,} devices ({summary['load_source'].replace('_', ' ')}): "
        f"{summary['acked_step_count']:,} acked steps, "
        f"{summary['device_cpu_seconds_per_step'] * 1e3:.1f} ms of "
        f"CPU per step, {summary['private_bytes_per_device'] / 1e6:.1f} MB of private memory per device"
    )
    errors = (f"error: {error}" for error in summary["errors"])
    return "\n".join([header, *map(format_stage, summary["stages"]), *errors])


def _find_bucket(seconds: float) -> int:
    return int(compute_bucket_indexes(max(seconds, _MIN_LATENCY_SECONDS), _BUCKETS_PER_DOUBLING))


def _convert_buckets(buckets: Mapping[int, int]) -> dict[float, int]:
    """Return the counts by each bucket's upper bound in seconds."""
    counts: dict[float, int] = {}
    for bucket, count in buckets.items():  # Rounding merges the buckets below 5 ms.
        _increment(counts, round(float(compute_upper_bounds(bucket, _BUCKETS_PER_DOUBLING)), 4), count)
    return counts


def _increment(counts: dict[_Key, int], key: _Key, amount: int = 1) -> None:
    counts[key] = counts.get(key, 0) + amount


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0.0
