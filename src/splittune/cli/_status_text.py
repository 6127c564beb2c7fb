"""Formats status documents for a terminal."""

from collections.abc import Mapping, Sequence
from datetime import timedelta

from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.operator import DeviceStatus
from splittune.protocol.status import (
    Distribution,
    FirstPassMetrics,
    OutlyingDevice,
    PoolStatus,
    ServerStatus,
    SiteStatus,
    TrainingHealth,
)

_SERVER_COLUMNS = (
    "SERVER",
    "ZONE",
    "RELEASE",
    "STATE",
    "VERSION",
    "COPIES",
    "STEPS/S",
    "QUEUE",
    "CONNECTIONS",
    "MEMORY",
)
_SITE_COLUMNS = ("SITE", "LIMIT", "STEPS/S", "ACKED", "REFUSED", "ACK P99", "STALENESS P99")
_QUALITY_COLUMNS = (
    "SITE",
    "TOKENS",
    "INITIAL LOSS",
    "LOSS",
    "AGE",
    "FIRST-PASS LOSS",
    "BEST",
    "ACCURACY",
    "FIRST-PASS AGE",
)
_OUTLIER_COLUMNS = ("OUTLYING DEVICE", "SITE", "OUTLYING STEPS", "LOSS", "AGE")
_ACK_COLUMNS = ("SEQUENCE", "STEP", "SEED", "SCALAR", "SCORED VERSION", "STALENESS")


def format_pool_status(status: PoolStatus) -> str:
    health, recent, counters = status.health, status.recent, status.counters
    tokens = f"{_format_number(status.token_count, ',')} tokens"
    if (
        status.token_count is not None
        and status.token_budget
        and status.token_budget != UNLIMITED_TOKEN_BUDGET
    ):
        spent_count = status.token_count - (status.generated_token_count or 0)
        fraction = spent_count / status.token_budget
        tokens = f"{spent_count:,} of {status.token_budget:,} tokens ({fraction:.1%})"
    summary = {
        "Job": f"{status.job_id} ({status.pool_state})",
        "Progress": f"{tokens}, {status.step_count:,} steps, version {status.version:,}"
        if status.pool_id
        else "-",
        "Devices": f"{_format_number(status.device_count, ',')} with acked steps, "
        f"{_format_number(status.revoked_device_count, ',')} revoked",
        "Throughput": f"{recent.steps_per_second:,.1f} steps/s, {status.tokens_per_second:,.0f} tokens/s, "
        f"{status.rounds_per_second:.2f} rounds/s",
        "First pass": _format_first_pass(health.first_pass),
        "Held-out": _format_heldout(health),
        "Training": f"loss {_format_number(health.loss)}, "
        f"learning rate {_format_number(health.learning_rate, '.3g')}, "
        f"age {_format_age(health.loss_age_seconds)}",
        "Scalars": f"RMS {_format_number(health.scalar_rms)}, "
        f"agreement with the gradient {_format_number(health.scalar_agreement)}",
        "Upload to ack": _format_distribution(recent.ack_seconds, ".2f", "s"),
        "Staleness": _format_distribution(recent.staleness_versions, ",.0f", "versions")
        + f" (bound {status.max_staleness_versions})",
        "  in steps": _format_distribution(recent.staleness_steps, ",.0f", "steps"),
        "  in time": _format_distribution(recent.staleness_seconds, ".2f", "s"),
        "Round (ms)": _format_counts({name: 1000 * value for name, value in status.phase_seconds.items()}),
        "Refusals": _format_counts(counters.refusal_counts),
        "Rejections": _format_counts(counters.rejection_counts),
        "Duplicates": f"{counters.duplicate_count:,}",
        "Traffic": f"{_format_bytes(counters.upload_bytes)} uploaded, "
        f"{_format_bytes(counters.peer_sent_bytes)} between servers, "
        f"{_format_bytes(counters.disk_written_bytes)} to disk",
        "Pinned": _format_pin(status.pinned_checkpoint),
        "Checkpoints": ", ".join(entry.name or str(entry.version) for entry in status.checkpoints) or "none",
    }
    if status.token_count is None:
        summary |= dict.fromkeys(["First pass", "Pinned", "Checkpoints"], "-")
    changes = [
        ("Setting", f"{c.name}={c.value} since version {c.version:,}") for c in status.changed_settings
    ]
    changes += [
        (
            "Last revert",
            f"version {revert.version:,} restored version {revert.checkpoint_version:,}, "
            f"after saving version {revert.undo_version:,}",
        )
        for revert in status.reverts[-1:]
    ]
    sections = [
        format_table([*summary.items(), *changes]),
        format_table([_SERVER_COLUMNS, *map(_format_server, status.servers)]),
        format_table([_SITE_COLUMNS, *map(_format_site, status.sites)]) if status.sites else "",
        format_table([_QUALITY_COLUMNS, *map(_format_quality, status.sites)]) if status.sites else "",
        format_table([_OUTLIER_COLUMNS, *map(_format_outlier, health.outlying_devices)])
        if health.outlying_devices
        else "",
        "\n".join(f"WARNING {warning.kind}: {warning.message}" for warning in status.warnings),
    ]
    return "\n\n".join(filter(None, sections))


def format_device_status(status: DeviceStatus) -> str:
    summary = (
        f"{status.device_id}{' (revoked)' if status.is_revoked else ''}: {status.acked_step_count:,} acked "
        f"steps, recent loss {_format_number(status.recent_loss)}"
    )
    rows = [
        (ack.sequence, ack.step_number, ack.seed, f"{ack.scalar:.6g}", ack.scored_version, ack.staleness)
        for ack in status.recent_acks
    ]
    return f"{summary}\n\n{format_table([_ACK_COLUMNS, *rows])}" if rows else summary


def _format_pin(pinned: PinnedCheckpoint | None) -> str:
    if pinned is None:
        return "none"
    return f"version {pinned.version:,}, {pinned.weights} weights" + (
        ", automatic" if pinned.is_automatic else ""
    )


def _format_server(server: ServerStatus) -> list[object]:
    name = f"{server.member_id} (coordinator)" if server.is_coordinator else server.member_id
    row: list[object] = [name, server.zone or "-", server.release or "-", server.state]
    if figures := server.figures:
        row += [
            f"{figures.version:,}",
            _format_number(figures.copy_count, "d"),
            f"{figures.steps_per_second:,.1f}",
        ]
        row += [figures.queued_step_count, figures.connection_count, _format_bytes(figures.resident_bytes)]
    return row + ["-"] * (len(_SERVER_COLUMNS) - len(row))


def _format_site(site: SiteStatus) -> list[object]:
    limit, recent = site.limit_steps_per_second, site.recent
    return [
        site.site or "-",
        "-" if limit is None else f"{limit:g}/s" if limit else "paused",
        f"{recent.steps_per_second:,.1f}",
        f"{site.acked_step_count:,}",
        f"{site.refusal_count:,}",
        f"{recent.ack_seconds.p99:.2f} s" if recent.ack_seconds.count else "-",
        f"{recent.staleness_versions.p99:,.0f} versions, {recent.staleness_steps.p99:,.0f} steps, "
        f"{recent.staleness_seconds.p99:.2f} s"
        if recent.ack_seconds.count
        else "-",
    ]


def _format_quality(site: SiteStatus) -> list[object]:
    row: list[object] = [site.site or "-", f"{site.acked_token_count:,}", _format_number(site.initial_loss)]
    row += [_format_number(site.recent_loss), _format_age(site.loss_age_seconds)]
    if figures := site.first_pass:
        row += [_format_number(figures.loss), _format_number(figures.best_loss), f"{figures.accuracy:.1f}%"]
        row.append(_format_age(figures.age_seconds, figures.age_versions))
    return row + ["-"] * (len(_QUALITY_COLUMNS) - len(row))


def _format_outlier(device: OutlyingDevice) -> list[object]:
    figures = [f"{device.step_count:,}", _format_number(device.loss), _format_age(device.age_seconds)]
    return [device.device_id, device.site or "-", *figures]


def _format_first_pass(figures: FirstPassMetrics | None) -> str:
    if figures is None:
        return "no device has reported a note's first pass"
    return (
        f"loss {figures.loss:.3f}, accuracy {figures.accuracy:.1f}%, "
        f"age {_format_age(figures.age_seconds, figures.age_versions)}; "
        f"repeated notes: loss {_format_number(figures.repeated_loss)}"
    )


def _format_heldout(health: TrainingHealth) -> str:
    if health.heldout_loss is None:
        return "none"
    accuracy = "" if health.heldout_accuracy is None else f", accuracy {health.heldout_accuracy:.1f}%"
    age = _format_age(health.heldout_age_seconds, health.heldout_age_versions)
    return f"loss {health.heldout_loss:.3f}{accuracy}, age {age}"


def _format_age(seconds: float | None, versions: int | None = None) -> str:
    text = "-" if seconds is None else str(timedelta(seconds=round(seconds)))
    return text if versions is None else f"{text} ({versions:,} versions)"


def format_table(rows: Sequence[Sequence[object]]) -> str:
    cells = [[str(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def _format_distribution(distribution: Distribution, number_format: str, unit: str) -> str:
    if distribution.count == 0:
        return "no recent steps"
    values = {"p50": distribution.p50, "p99": distribution.p99, "max": distribution.max}
    return ", ".join(f"{name} {value:{number_format}}" for name, value in values.items()) + f" {unit}"


def _format_counts(counts: Mapping[str, float]) -> str:
    return ", ".join(f"{name} {count:,.0f}" for name, count in counts.items()) or "none"


def _format_number(value: float | None, number_format: str = ".3f") -> str:
    return "-" if value is None else format(value, number_format)


def _format_bytes(size_bytes: int) -> str:
    return f"{size_bytes / 1e6:,.0f} MB"
