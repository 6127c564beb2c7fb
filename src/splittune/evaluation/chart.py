"""Draws a comparison's learning curves as SVG."""

import math

from splittune.evaluation.options import Arm
from splittune.evaluation.report import ComparisonReport

_LEFT, _RIGHT, _TOP, _BOTTOM = 60, 560, 40, 340  # The plot area, in pixels.
_TICK_COUNT = 5
_COLORS = {Arm.FULL: "#000000", Arm.SERVICE: "#0072b2", Arm.FROZEN: "#009e73", Arm.RANDOM_SIGN: "#d55e00"}


def draw_learning_curves(report: ComparisonReport) -> str:
    """Return a chart of each trained arm's accuracy against the tokens trained on."""
    curves = {arm: result.curve for arm, result in report.arms.items() if result.curve}
    accuracies = [point.score.accuracy for curve in curves.values() for point in curve]
    max_accuracy = 10 * math.ceil(max([1, *accuracies]) / 10)

    def locate_point(token_fraction: float, accuracy_fraction: float) -> tuple[int, int]:
        return (
            round(_LEFT + (_RIGHT - _LEFT) * token_fraction),
            round(_BOTTOM - (_BOTTOM - _TOP) * accuracy_fraction),
        )

    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 680 390" style="font: 13px sans-serif">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{_LEFT}" y="{_TOP - 16}">Accuracy on a held-out sample, with the base front</text>',
        f'<text x="{_RIGHT}" y="{_BOTTOM + 40}" text-anchor="end">Tokens trained on</text>',
    ]
    for fraction in (index / _TICK_COUNT for index in range(_TICK_COUNT + 1)):
        x, y = locate_point(fraction, fraction)
        token_count = round(fraction * report.token_budget)
        elements += [
            f'<path d="M{_LEFT} {y}H{_RIGHT}" stroke="#dddddd"/>',
            f'<text x="{_LEFT - 8}" y="{y + 4}" text-anchor="end">{fraction * max_accuracy:.0f}%</text>',
            f'<text x="{x}" y="{_BOTTOM + 20}" text-anchor="middle">{token_count:,}</text>',
        ]
    for index, (arm, curve) in enumerate(curves.items()):
        vertices = [
            locate_point(point.trained_token_count / report.token_budget, point.score.accuracy / max_accuracy)
            for point in curve
        ]
        points = " ".join(f"{x},{y}" for x, y in vertices)
        elements += [
            f'<polyline points="{points}" fill="none" stroke="{_COLORS[arm]}" stroke-width="2"/>',
            f'<text x="{_RIGHT + 16}" y="{_TOP + 20 * (index + 1)}" fill="{_COLORS[arm]}">{arm}</text>',
        ]
    return "\n".join([*elements, "</svg>\n"])
