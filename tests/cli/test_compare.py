import json
from pathlib import Path
from xml.etree import ElementTree

import pytest

from splittune.cli.main import main
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from tests.support.jobs import copy_tiny_job

EVALUATE = ["evaluate", "--job-directory", "job", "--heldout", "heldout.jsonl"]
COMPARE = ["compare", *EVALUATE[1:], "--train", "train.jsonl", "--output-directory", "output", "--cores", "2"]


@pytest.fixture(autouse=True)
def create_inputs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    copy_tiny_job(tmp_path / "job")
    for split in ("train", "heldout"):
        PickNoteGenerator().write_corpus(
            Path(f"{split}.jsonl"), device_count=4, notes_per_device=10, split=split
        )


def test_compare_reports_every_arm(capsys: pytest.CaptureFixture[str]) -> None:
    assert main([*EVALUATE, "--json"]) == 0
    base_score = json.loads(capsys.readouterr().out)

    assert (
        main([*COMPARE, "--seeds", "2", "--json", "--full-settings", "adamw:1e-9:200", "muon:2e-2:200"]) == 0
    )

    report = json.loads(capsys.readouterr().out)
    own = {name: arm["own_front"]["overall"] for name, arm in report["arms"].items()}
    assert list(own) == ["base", "full", "service", "frozen", "random_sign"]
    assert own.pop("base")["loss"] == pytest.approx(base_score["loss"])
    assert all(score["loss"] < base_score["loss"] for score in own.values())
    assert len({score["loss"] for score in own.values()}) == 4
    assert report["accuracy_gap"] == own["full"]["accuracy"] - own["service"]["accuracy"]
    assert report["site_accuracy_gaps"].keys() == base_score["sites"].keys()
    assert report["full_settings"]["optimizer"] == "muon"
    for name in own:
        arm = report["arms"][name]
        assert (arm["own_front"] == arm["base_front"]) == (name in ("full", "frozen"))
        assert arm["seeds"][0] != arm["seeds"][1]
    assert json.loads(Path("output/comparison.json").read_text()) == report
    assert f"{report['accuracy_gap']:+.2f} points" in Path("output/comparison.txt").read_text()
    assert len(ElementTree.parse("output/learning-curves.svg").findall("{*}polyline")) == 4


def test_budget_beyond_the_pass_limit_is_rejected(capsys: pytest.CaptureFixture[str]) -> None:
    assert main([*COMPARE, "--token-budget", "1000000"]) != 0
    assert "token_budget=1000000 exceeds device.max_passes_per_note" in capsys.readouterr().err


@pytest.mark.parametrize("command", [EVALUATE, COMPARE])
def test_empty_heldout_file_is_rejected(command: list[str], capsys: pytest.CaptureFixture[str]) -> None:
    Path("heldout.jsonl").write_text("\n")

    assert main(command) != 0
    assert "heldout.jsonl contains no notes" in capsys.readouterr().err


def test_evaluate_reads_named_columns_in_a_named_encoding(capsys: pytest.CaptureFixture[str]) -> None:
    Path("heldout.jsonl").write_text(json.dumps({"text": "5 € fee", "site": "Malmö"}))
    Path("export.txt").write_bytes("Depot;Remark\nMalmö;5 € fee\n".encode("cp1252"))
    assert main(EVALUATE) == 0
    expected_output = capsys.readouterr().out
    options = ["--notes-format=csv", "--encoding=cp1252", "--text-column=Remark", "--site-column=Depot"]

    assert main([*EVALUATE[:-1], "export.txt", *options]) == 0
    assert capsys.readouterr().out == expected_output


def test_sites_train_in_turn_on_an_automatic_split(capsys: pytest.CaptureFixture[str]) -> None:
    arguments = [argument for argument in COMPARE if "heldout" not in argument]
    rows = [
        {"text": f"{site} pallet {number} is damaged", "site": site} for site in "ab" for number in range(600)
    ]
    Path("train.jsonl").write_text("\n".join(map(json.dumps, rows)))

    assert (
        main([*arguments, "--arms=frozen", "--seeds=1", "--site-turns=1", "--token-budget=30000", "--json"])
        == 0
    )

    arm = json.loads(capsys.readouterr().out)["arms"]["frozen"]
    counts = arm["seeds"][0]["site_token_counts"]
    assert counts["a"] == pytest.approx(counts["b"], rel=0.1)
    assert 0 < counts["(rehearsal)"] < counts["b"]
    assert f'Site "a": {counts["a"]:,} tokens trained' in Path("output/comparison.txt").read_text()
    assert arm["base_front"]["sites"].keys() == {"a", "b"}
