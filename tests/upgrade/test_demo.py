"""A finished demo of an earlier release continues."""

import pytest

from tests.support.models import build_model, save_model
from tests.support.release import get_released_launcher, run_command
from tests.upgrade.deployment import CURRENT


@pytest.mark.parametrize("release", ["0.2.0"])  # Only its demo ended without storing the optimizer state.
def test_finished_demo_continues(release, tmp_path):
    model = save_model(build_model(), tmp_path / "source")
    arguments = [
        "demo",
        f"--model={model}",
        "--vocabulary-size=300",
        f"--output-directory={tmp_path / 'run'}",
    ]
    (notes_path := tmp_path / "notes.txt").write_text(
        "".join(f"bin {index} is empty\n" for index in range(40))
    )
    arguments += ["--servers=2", "--devices=2", f"--train={notes_path}", f"--heldout={notes_path}"]
    run_command(get_released_launcher(release), *arguments, "--steps=10")
    for path in tmp_path.glob("run/servers/*/optimizer-*"):  # Its write races with the servers' exit.
        path.unlink()

    result = run_command(CURRENT, *arguments, "--steps=20")

    assert result["acked_step_count"] == 20
    assert set(result["promises"].values()) == {"passed"}
