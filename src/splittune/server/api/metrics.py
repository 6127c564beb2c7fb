"""The pool-wide status as Prometheus metrics.

Every label has a bounded set of values: none identifies a device, and sites are limited to MAX_SITE_COUNT.
Request counters are exported per server, because their sum decreases when one server restarts, which
`rate()` would interpret as a reset of the whole sum.
"""

import asyncio
import heapq
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from aiohttp import web
from prometheus_client import Metric, generate_latest
from prometheus_client.registry import Collector

from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.protocol.messages import RefusalCause, RejectionCause
from splittune.protocol.status import (
    CompletionMetrics,
    FirstPassMetrics,
    JobState,
    PoolStatus,
    ServerMetrics,
    SiteStatus,
    StepMetrics,
    TrainingHealth,
    WarningKind,
)
from splittune.replication.interface import MemberState
from splittune.server.admission.shared_call import SharedCall
from splittune.server.api.downloads import stream_bytes
from splittune.server.api.operator_api import require_operator
from splittune.server.services import Services

MAX_SITE_COUNT = 256
_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# Encoding holds the GIL for up to 0.1 s. Rounds use the event loop's default threads.
_COLLECTION_INTERVAL_SECONDS = 0.5
_EXECUTOR = ThreadPoolExecutor(1, "metrics")


def build_metrics_route(services: Services) -> web.RouteDef:
    async def collect_metrics() -> bytes:
        status = await services.status.collect_status()
        return await asyncio.get_running_loop().run_in_executor(_EXECUTOR, encode_metrics, status)

    collection = SharedCall(collect_metrics, _COLLECTION_INTERVAL_SECONDS)

    async def get_metrics(request: web.Request) -> web.StreamResponse:
        return await stream_bytes(request, await collection.wait_for_call(), _CONTENT_TYPE)

    return web.get("/metrics", require_operator(get_metrics, services, allows_monitor=True))


def encode_metrics(status: PoolStatus) -> bytes:
    """Return status in the Prometheus text format."""
    samples = _Samples({}, {})
    _add_pool(samples, status)
    _add_health(samples, status.health)
    _add_step_metrics(samples, "", status.recent)
    for server in status.servers:
        server_samples = samples.bind_labels(server=server.member_id)
        server_samples.add_sample(
            "server_info",
            "State, zone and release",
            1,
            state=server.state,
            zone=server.zone,
            release=server.release,
        )
        server_samples.add_sample("server_serving", "1 if serving", server.state == MemberState.SERVING)
        server_samples.add_sample("server_coordinator", "1 for the coordinator", server.is_coordinator)
        if server.figures:
            _add_server(server_samples, server.figures)
            _add_completions(server_samples, server.figures.completions)
    sites = heapq.nlargest(MAX_SITE_COUNT, status.sites, key=lambda site: site.acked_step_count)
    for site in sites:
        _add_site(samples.bind_labels(site=site.site), site)
    samples.add_sample("omitted_sites", "Sites beyond the label limit", len(status.sites) - len(sites))
    return generate_latest(samples)


class _Samples(Collector):
    def __init__(self, families: dict[str, Metric], labels: dict[str, str]) -> None:
        self._families = families
        self._labels = labels

    def bind_labels(self, **labels: str) -> "_Samples":
        """Return a view that adds labels to each of its samples."""
        return _Samples(self._families, self._labels | labels)

    def add_sample(self, name: str, description: str, value: float | None, **labels: str) -> None:
        """Add a counter if name ends in `_total`, otherwise a gauge. A value of None adds nothing."""
        if value is None:
            return
        name = f"splittune_{name}"
        if name not in self._families:
            metric_type = "counter" if name.endswith("_total") else "gauge"
            self._families[name] = Metric(name.removesuffix("_total"), description, metric_type)
        self._families[name].add_sample(name, self._labels | labels, value)

    def collect(self) -> Iterable[Metric]:
        return self._families.values()


def _add_pool(samples: _Samples, status: PoolStatus) -> None:
    add_sample, pinned = samples.add_sample, status.pinned_checkpoint
    add_sample("job_info", "The job and pool", 1, job_id=status.job_id, pool_id=status.pool_id)
    for state in JobState:
        add_sample("job_state", "1 for the current state", status.pool_state == state, state=state)
    can_count_copies = status.token_count is not None  # Some reachable server has the latest version.
    for kind in WarningKind:
        warning_count = sum(warning.kind == kind for warning in status.warnings)
        if can_count_copies or kind is not WarningKind.LOW_COPY_COUNT:
            add_sample("warnings", "Active warnings", warning_count, kind=kind)
    add_sample("epoch", "Membership epoch", status.epoch)
    add_sample("version", "Committed weight version", status.version)
    add_sample("committed_steps", "Committed steps", status.step_count)
    add_sample("pinned_version", "Version of the pinned checkpoint", pinned.version if pinned else None)
    if status.token_count is not None:
        add_sample("checkpoints", "Checkpoints that the pool keeps", len(status.checkpoints))
    add_sample("committed_tokens", "Tokens of committed steps", status.token_count)
    if status.token_budget != UNLIMITED_TOKEN_BUDGET:
        add_sample(
            "generated_tokens", "Committed tokens that do not spend the budget", status.generated_token_count
        )
        add_sample("token_budget", "Tokens after which the job finishes", status.token_budget)
    add_sample("devices", "Devices with an acked step", status.device_count)
    add_sample("revoked_devices", "Revoked devices", status.revoked_device_count)
    add_sample("serving_servers", "Servers that are serving", status.serving_server_count)
    add_sample("copies", "Durable copies of the last round", status.copy_count if can_count_copies else None)
    add_sample("max_staleness_versions", "The staleness bound", status.max_staleness_versions)
    add_sample("tokens_per_second", "Recent committed tokens", status.tokens_per_second)
    add_sample("rounds_per_second", "Recent committed rounds", status.rounds_per_second)
    for phase, seconds in status.phase_seconds.items():
        add_sample("round_phase_seconds", "Recent mean duration of a round phase", seconds, phase=phase)


def _add_health(samples: _Samples, health: TrainingHealth) -> None:
    add_sample = samples.add_sample
    add_sample("learning_rate", "Learning rate of the blocks' matrices", health.learning_rate)
    add_sample("training_age_seconds", "Time since the last committed step", health.loss_age_seconds)
    add_sample("training_loss", "Latest training loss in nats per token", health.loss)
    add_sample("heldout_loss", "Latest held-out loss in nats per token", health.heldout_loss)
    if health.heldout_accuracy is not None:
        add_sample("heldout_accuracy_ratio", "Latest held-out accuracy", health.heldout_accuracy / 100)
    add_sample("heldout_age_seconds", "Time since the held-out figures", health.heldout_age_seconds)
    add_sample("heldout_age_versions", "Versions since the held-out figures", health.heldout_age_versions)
    add_sample("scalar_rms", "Root mean square of the latest scalars", health.scalar_rms)
    add_sample("scalar_agreement", "Correlation of scalars with the gradient", health.scalar_agreement)
    add_sample("outlying_devices", "Devices with outlying steps", health.outlying_device_count)
    _add_first_pass(samples, "", health.first_pass)


def _add_first_pass(samples: _Samples, prefix: str, figures: FirstPassMetrics | None) -> None:
    if figures is None:
        return
    for name, description, value in (
        ("first_pass_loss", "Loss on the latest unseen notes", figures.loss),
        (
            "first_pass_accuracy_ratio",
            "Next-token accuracy on the latest unseen notes",
            figures.accuracy / 100,
        ),
        ("first_pass_best_loss", "Minimum of the first-pass loss", figures.best_loss),
        ("first_pass_age_seconds", "Time since the last unseen note", figures.age_seconds),
        ("repeated_loss", "Loss on the latest notes on a later pass", figures.repeated_loss),
    ):
        samples.add_sample(prefix + name, description, value)


def _add_step_metrics(samples: _Samples, prefix: str, figures: StepMetrics) -> None:
    samples.add_sample(f"{prefix}steps_per_second", "Recent acked steps", figures.steps_per_second)
    for name, description, distribution in (
        ("ack_seconds", "Recent time from the end of the upload to the ack", figures.ack_seconds),
        ("staleness_versions", "Recent staleness in versions", figures.staleness_versions),
        ("staleness_steps", "Recent staleness in committed steps", figures.staleness_steps),
        ("staleness_seconds", "Recent staleness in seconds", figures.staleness_seconds),
    ):
        for statistic in ("p50", "p90", "p99", "max"):
            value = getattr(distribution, statistic)
            samples.add_sample(prefix + name, description, value, statistic=statistic)


def _add_server(samples: _Samples, figures: ServerMetrics) -> None:
    add_sample, counters = samples.add_sample, figures.counters
    add_sample("server_version", "Weight version", figures.version)
    add_sample("server_copies", "Durable copies of the server's last round", figures.copy_count)
    add_sample("server_uptime_seconds", "Age of the process", figures.uptime_seconds)
    add_sample("server_resident_bytes", "Resident memory", figures.resident_bytes)
    add_sample("server_connections", "Open HTTPS connections", figures.connection_count)
    add_sample("server_queued_steps", "Steps waiting for a round", figures.queued_step_count)
    add_sample("server_steps_per_second", "Recent steps computed", figures.steps_per_second)
    add_sample("server_event_loop_lag_seconds", "Recent maximum lag", figures.max_event_loop_lag_seconds)
    add_sample("server_aborted_rounds_total", "Aborted rounds", figures.aborted_round_count)
    add_sample("server_acked_steps_total", "Acked steps", counters.acked_step_count)
    add_sample("server_duplicates_total", "Retries answered with the original ack", counters.duplicate_count)
    add_sample("server_upload_bytes_total", "Bytes received from devices", counters.upload_bytes)
    add_sample("server_peer_sent_bytes_total", "Bytes sent to other servers", counters.peer_sent_bytes)
    add_sample("server_disk_written_bytes_total", "Bytes written to disk", counters.disk_written_bytes)
    # A cause is exported before its first occurrence, so that `rate()` includes that occurrence.
    for cause, count in (dict.fromkeys(map(str, RefusalCause), 0) | counters.refusal_counts).items():
        add_sample("server_refusals_total", "Retryable refusals", count, cause=cause)
    for cause, count in (dict.fromkeys(map(str, RejectionCause), 0) | counters.rejection_counts).items():
        add_sample("server_rejections_total", "Rejected requests", count, cause=cause)


def _add_completions(samples: _Samples, figures: CompletionMetrics) -> None:
    for name, description, value in (
        ("core_limit", "Cores that completions may use", figures.core_limit),
        ("core_seconds_total", "CPU time of their batches", figures.core_seconds),
        ("searches_total", "Finished searches for words or a token", figures.search_count),
        ("requests_total", "Answered requests", figures.request_count),
        ("request_seconds_total", "Time of the answered requests in the server", figures.request_seconds),
        ("refusals_total", "Requests refused for lack of capacity", figures.refusal_count),
        ("cache_misses_total", "Requests that had to be sent again in full", figures.cache_miss_count),
        ("batches_total", "Computed batches", figures.batch_count),
        ("rows_total", "Tokens of the answered requests", figures.row_count),
        ("computed_rows_total", "Tokens that did not come from the cache", figures.computed_row_count),
        ("cache_bytes", "Size of the cached prompts", figures.cache_bytes),
    ):
        samples.add_sample(f"completion_{name}", description, value)


def _add_site(samples: _Samples, site: SiteStatus) -> None:
    _add_step_metrics(samples, "site_", site.recent)
    _add_first_pass(samples, "site_", site.first_pass)
    samples.add_sample("site_loss", "Latest training loss", site.recent_loss)
    samples.add_sample("site_loss_age_seconds", "Time since the site's last step", site.loss_age_seconds)
    samples.add_sample("site_outlying", "1 if most of the site's steps are outlying", site.is_outlying)
    samples.add_sample("site_acked_tokens", "Tokens of committed steps", site.acked_token_count)
    samples.add_sample("site_limit_steps_per_second", "Rate limit; 0 if paused", site.limit_steps_per_second)
    samples.add_sample("site_acked_steps", "Committed steps", site.acked_step_count)
    samples.add_sample("site_refusals", "Refusals by all servers", site.refusal_count)
