import json

import pytest

from splittune.cli.main import main
from splittune.device.completion.word_list import WordList
from splittune.evaluation.suggestions import score_word_list
from tests.support.jobs import copy_tiny_job


def test_score_counts_long_words_and_one_keystroke_for_each_suggestion():
    word_list = WordList(["pallet pallet panel panel pack pack parcel", "a"])

    score = score_word_list(word_list, ["pallet a parcel", "unknown pack"])

    # "pallet " takes 1 keystroke, "a " 2, "parcel" 4, "unknown " 8 and "pack" 1.
    assert (score.accuracy, score.word_count) == (75, 4)
    assert score.keystrokes_saved == pytest.approx(100 * (1 - 16 / 27))
    assert score_word_list(word_list, ["a"]).accuracy is None


def test_command_compares_the_model_with_the_frequency_list(tmp_path, capsys):
    job, path = copy_tiny_job(tmp_path / "job"), tmp_path / "notes.txt"
    path.write_text("zebra größe\n")

    assert (
        main(["evaluate", f"--job-directory={job.path}", f"--heldout={path}", f"--train={path}", "--json"])
        == 0
    )

    scores = json.loads(capsys.readouterr().out)["suggestions"]
    assert {name: (score["accuracy"], score["word_count"]) for name, score in scores.items()} == {
        "model": (0, 2),
        "frequency_list": (100, 2),
        "model_with_notes": (100, 2),
    }
