"""Formats status documents for a terminal."""

from collections.abc import Mapping, Sequence

from splittune.protocol.operator import DeviceStatus
from splittune.protocol.status import Distribution, PoolStatus, ServerStatus, SiteStatus

_SERVER_COLUMNS = (
    "SERVER",
    "ZONE",
    "STATE",
    "VERSION",
    "COPIES",
    "STEPS/S",
    "QUEUE",
    "CONNECTIONS",
    "MEMORY",
)
_SITE_COLUMNS = ("SITE", "LIMIT", "STEPS/S", "ACKED", "REFUSED", "LOSS", "ACK P99", "STALENESS P99")
_ACK_COLUMNS = ("SEQUENCE", "STEP", "SEED", "SCALAR", "SCORED VERSION", "STALENESS")


def format_pool_status(status: PoolStatus) -> str:
    health, recent, counters = status.health, status.recent, status.counters
    pinned = status.pinned_checkpoint
    summary = {
        "Job": f"{status.job_id} ({status.state})",
        "Progress": f"{status.token_count:,} of {status.token_budget:,} tokens "
        f"({status.token_count / status.token_budget:.1%}), {status.step_count:,} steps, "
        f"version {status.version:,}",
        "Devices": f"{status.device_count:,} with acked steps, {status.revoked_device_count:,} revoked",
        "Throughput": f"{recent.steps_per_second:,.1f} steps/s, {status.tokens_per_second:,.0f} tokens/s, "
        f"{status.rounds_per_second:.2f} rounds/s",
        "Loss": f"training {_format_number(health.loss)}, held-out {_format_number(health.heldout_loss)}",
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
        "Pinned": f"version {pinned.version:,}" if pinned else "none",
    }
    if resets := status.optimizer_resets:
        summary["Optimizer resets"] = ", ".join(
            f"{len(reset.tile_indexes)} tiles at version {reset.version:,}" for reset in resets
        )
    sections = [
        _format_table(list(summary.items())),
        _format_table([_SERVER_COLUMNS, *map(_format_server, status.servers)]),
        _format_table([_SITE_COLUMNS, *map(_format_site, status.sites)]) if status.sites else "",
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
    return f"{summary}\n\n{_format_table([_ACK_COLUMNS, *rows])}" if rows else summary


def _format_server(server: ServerStatus) -> list[object]:
    name = f"{server.member_id} (coordinator)" if server.is_coordinator else server.member_id
    row: list[object] = [name, server.zone or "-", server.state]
    if figures := server.figures:
        row += [f"{figures.version:,}", figures.copy_count, f"{figures.steps_per_second:,.1f}"]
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
        _format_number(site.recent_loss),
        f"{recent.ack_seconds.p99:.2f} s",
        f"{recent.staleness_versions.p99:,.0f} versions, {recent.staleness_steps.p99:,.0f} steps, "
        f"{recent.staleness_seconds.p99:.2f} s",
    ]


def _format_table(rows: Sequence[Sequence[object]]) -> str:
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


def _format_number(value: float | None) -> str:
    return "-" if value is None else f"{value:.3f}"


def _format_bytes(size_bytes: int) -> str:
    return f"{size_bytes / 1e6:,.0f} MB"
