from pathlib import Path

import pytest

from tests.support.commands import run_failing_command, run_json_command
from tests.support.models import build_model, save_model


def test_bench_reports_consistent_figures_and_labels_its_load(tmp_path: Path) -> None:
    model_arguments = ["--model", save_model(build_model(), tmp_path), "--vocabulary-size", 300]

    result = run_json_command(
        "bench",
        *model_arguments,
        "--server-cores",
        1,
        "--compare-stock",
        "--rate",
        40,
        "--duration-seconds",
        4,
    )

    assert result["load_source"] == "precomputed_activations"
    assert result["offered_steps_per_second"] == pytest.approx(40, rel=0.1)
    assert (
        result["roofline_fraction"] == result["tokens_per_second"] / result["roofline_tokens_per_second"] > 0
    )
    assert result["speedup_over_stock"] > 0
    assert "compute" in result["phase_seconds"]
    assert 0 <= result["core_contention_fraction"] <= 1
    assert result["promises"] == {
        "P1": "passed",
        "P2": "passed",
        "P3": "unverified",
        "P4": "passed",
        "P5": "passed",
    }


def test_bench_rejects_more_cores_than_the_machine_has() -> None:
    assert "usable cores" in run_failing_command("bench", "--server-cores", 100_000)
