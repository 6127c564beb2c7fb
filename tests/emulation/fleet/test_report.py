import msgspec
import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.report import FleetIdentity, ShardReport, StageCounters, summarize_reports
from splittune.protocol.events import AckEvent

FLEET = FleetIdentity(
    job_id="job",
    load_source="device_processes",
    device_count=3,
    first_device_index=0,
    shard_count=3,
    workload=None,
)


def build_report(
    steps: list[tuple[float, float | None]], shard_index: int = 0, start_time: float = 0
) -> ShardReport:
    """steps holds (due time, latency or None if unacked). The window is seconds 10 to 110 of the run."""
    stage = StageCounters(
        start_time=start_time, window_start_time=start_time + 10, window_end_time=start_time + 110
    )
    for due_time, latency in steps:
        stage.add_due_step("site", due_time)
        if latency is not None:
            ack = AckEvent(
                device_id="device",
                sequence=1,
                time=due_time + latency,
                step_number=1,
                seed=0,
                scalar=0,
                scored_version=0,
                staleness=1,
                payload_hash="",
                request="submit",
                url="",
                due_time=due_time,
                sent_time=due_time,
                token_count=32,
            )
            stage.add_event("site", ack)
    report = ShardReport(
        fleet=FLEET,
        shard_index=shard_index,
        device_count=1,
        stages=[stage],
        cpu_seconds=1,
        private_bytes=1,
        errors=[],
    )
    return msgspec.json.decode(msgspec.json.encode(report), type=ShardReport)


def test_late_and_unacked_steps_are_misses_and_the_warmup_is_excluded() -> None:
    steps = [(1.0, 5.0), *[(20.0, 0.5)] * 95, *[(20.0, 2.5)] * 3, *[(20.0, None)] * 2]

    (stage,) = summarize_reports([build_report(steps)], has_timeline=True)["stages"]

    assert (stage["due_step_count"], stage["late_step_count"], stage["unacked_step_count"]) == (100, 3, 2)
    assert stage["on_time_fraction"] == 0.95
    assert stage["steps_per_second"] == 0.98
    assert (stage["ack_p50_seconds"], stage["ack_p99_seconds"]) == (0.5, None)
    assert [stage["timeline"]["acked"][second] for second in (6, 20, 22)] == [1, 95, 3]


def test_merged_shards_equal_one_shard_with_all_steps() -> None:
    rng = np.random.default_rng(0)
    latencies = rng.lognormal(0, 0.5, 3000)
    steps = list(zip(rng.uniform(10, 110, 3000).tolist(), latencies.tolist(), strict=True))

    merged = summarize_reports(
        [build_report(steps[index::3], index) for index in range(3)], has_timeline=True
    )

    assert merged["stages"] == summarize_reports([build_report(steps)], has_timeline=True)["stages"]
    assert 1 <= merged["stages"][0]["ack_p99_seconds"] / np.sort(latencies)[2969] <= 1.022


def test_shards_that_ran_one_after_another_do_not_add_their_rates() -> None:
    reports = [
        build_report([(start + 20.0, 0.5)] * 100, index, start) for index, start in enumerate((0, 100))
    ]

    assert summarize_reports(reports)["stages"][0]["steps_per_second"] == 1


def test_repeated_and_foreign_reports_are_rejected() -> None:
    report = build_report([])
    foreign = msgspec.structs.replace(
        report, shard_index=1, fleet=msgspec.structs.replace(FLEET, job_id="other")
    )

    with pytest.raises(InvalidInputError, match="more than once"):
        summarize_reports([report, report])
    with pytest.raises(InvalidInputError, match="not of one run"):
        summarize_reports([report, foreign])


def test_percentiles_count_latencies_that_round_to_the_same_bound() -> None:
    report = build_report([(20.0, latency) for latency in np.linspace(0.001, 0.002, 100).tolist()])

    [stage] = summarize_reports([report])["stages"]

    assert stage["ack_max_seconds"] == pytest.approx(0.002, abs=1e-4)
