import pytest

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.options import Arm
from splittune.evaluation.runs import Run, execute_run
from splittune.notes.reader import Note
from tests.support.jobs import copy_tiny_job


@pytest.mark.parametrize("device_count", [2, 4])
def test_every_site_takes_its_turn_with_merged_devices(tmp_path, device_count):
    sites = ["north"] * 30 + ["south"] * 24 + ["west"] * 6
    texts = PickNoteGenerator().generate_notes(0, len(sites))
    notes = [Note(text, site=site) for text, site in zip(texts, sites, strict=True)]
    run = Run(
        job=copy_tiny_job(tmp_path),
        arm=Arm.FROZEN,
        seed=0,
        train_notes=notes,
        scored_notes=notes[:5],
        token_budget=5000,
        device_count=device_count,
        round_step_count=4,
        site_turn_count=1,
    )

    token_counts = execute_run(run, thread_count=1).site_token_counts

    assert set(token_counts) == set(sites)
    assert sum(token_counts.values()) >= run.token_budget
