"""The result of a comparison, as data and as a text table."""

import json
from collections.abc import Sequence
from statistics import stdev

import msgspec

from splittune.evaluation.options import Arm, FullTrainingSettings
from splittune.evaluation.runs import CurvePoint, Run, RunResult
from splittune.evaluation.scores import SubsetScores, average_scores, average_subset_scores
from splittune.model.scoring import Score


class TuningResult(msgspec.Struct, frozen=True):
    settings: FullTrainingSettings
    validation_score: Score


class ArmReport(msgspec.Struct, frozen=True, kw_only=True):
    """Means over the seeds, and each seed's own result."""

    own_front: SubsetScores
    base_front: SubsetScores
    curve: list[CurvePoint]
    seeds: list[RunResult]


class ComparisonReport(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    # Full training's accuracy minus the service's, in points; None unless both arms ran.
    accuracy_gap: float | None = None  # With each device's own front.
    new_device_accuracy_gap: float | None = None  # With the base front.
    site_accuracy_gaps: dict[str, float] = msgspec.field(default_factory=dict)
    token_budget: int
    full_settings: FullTrainingSettings | None
    tuning: list[TuningResult]
    arms: dict[Arm, ArmReport]


def build_report(
    runs: Sequence[Run], results: Sequence[RunResult], tuning: list[TuningResult]
) -> ComparisonReport:
    """Combine results, which correspond to runs by index."""
    arms = {
        arm: _summarize_seeds(seeds)
        for arm in Arm
        if (seeds := [result for run, result in zip(runs, results, strict=True) if run.arm is arm])
    }
    full_settings = runs[0].full_settings if Arm.FULL in arms else None
    report = ComparisonReport(
        token_budget=runs[0].token_budget, full_settings=full_settings, tuning=tuning, arms=arms
    )
    if Arm.FULL not in arms or Arm.SERVICE not in arms:
        return report
    full, service = arms[Arm.FULL].own_front, arms[Arm.SERVICE]
    return msgspec.structs.replace(
        report,
        accuracy_gap=full.overall.accuracy - service.own_front.overall.accuracy,
        new_device_accuracy_gap=full.overall.accuracy - service.base_front.overall.accuracy,
        site_accuracy_gaps={
            site: score.accuracy - service.own_front.sites[site].accuracy
            for site, score in full.sites.items()
        },
    )


def format_report(report: ComparisonReport) -> str:
    """Return a table with one column per arm, followed by the gaps."""
    columns = [_list_cells(arm) for arm in report.arms.values()]
    rows = [["Accuracy in % (loss)", *report.arms]]
    rows += [[label, *(column[label] for column in columns)] for label in columns[0]]
    widths = [max(map(len, cells)) for cells in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows]
    lines += ["", f"- Token budget: {report.token_budget:,}"]
    if arm := report.arms.get(Arm.SERVICE) or report.arms.get(Arm.FROZEN):
        for site, token_count in sorted(arm.seeds[0].site_token_counts.items()):
            if site:
                score = arm.own_front.sites.get(site)
                lines.append(
                    f"- Site {json.dumps(site, ensure_ascii=False)}: {token_count:,} tokens trained, "
                    f"{score.token_count if score else 0:,} held out"
                )
    if report.full_settings:
        origin = f"the best of {len(report.tuning)} on a validation split" if report.tuning else "not tuned"
        lines.append(f"- Full training: {report.full_settings}, {origin}")
    if any(seed.size_limited_round_count > 1 for arm in report.arms.values() for seed in arm.seeds):
        lines.append(
            "- The service limited the size of some rounds to token_budget / training.min_round_count"
        )
    for label, gap in (
        ("with own fronts", report.accuracy_gap),
        ("for a newly enrolled device", report.new_device_accuracy_gap),
        ("at the worst site", max(report.site_accuracy_gaps.values(), default=None)),
    ):
        if gap is not None:
            lines.append(f"- Full training minus the service, {label}: {gap:+.2f} points")
    return "\n".join(lines)


def _summarize_seeds(seeds: list[RunResult]) -> ArmReport:
    return ArmReport(
        own_front=average_subset_scores([seed.own_front for seed in seeds]),
        base_front=average_subset_scores([seed.base_front for seed in seeds]),
        curve=[
            CurvePoint(points[0].trained_token_count, average_scores([point.score for point in points]))
            for points in zip(*(seed.curve for seed in seeds), strict=True)
        ],
        seeds=seeds,
    )


def _list_cells(arm: ArmReport) -> dict[str, str]:
    def format_score(score: Score | None) -> str:
        return f"{score.accuracy:.2f} ({score.loss:.3f})" if score else "-"

    accuracies = [seed.own_front.overall.accuracy for seed in arm.seeds]
    return {
        "Own front": format_score(arm.own_front.overall),
        "  standard deviation": f"{stdev(accuracies):.2f}" if len(accuracies) > 1 else "-",
        "  unseen texts": format_score(arm.own_front.unseen),
        **{
            f"  site {json.dumps(site, ensure_ascii=False)}": format_score(score)
            for site, score in arm.own_front.sites.items()
        },
        "Base front": format_score(arm.base_front.overall),
    }
