"""Pass counts of steps whose note keys the pool did not store, on a pool that is upgraded."""

import shutil
import signal

import pytest

from tests.support.release import LAST_RELEASE, run_command
from tests.upgrade.deployment import CURRENT

# Each note fills a step.
NOTES = [f"pallet {index} is short, " * 9 for index in range(4)]
PASS_COUNT = 4


@pytest.fixture
def server_count() -> int:
    return 1


@pytest.mark.parametrize("release", [LAST_RELEASE])
def test_replacement_after_an_upgrade_and_a_trim_repeats_no_pass(deployment):
    def write_notes(notes):
        (deployment.directory / "notes.txt").write_text("".join(f"{note}\n" for note in notes))

    write_notes(NOTES[:3])
    deployment.run_device(deployment.released, "kept", 3 * PASS_COUNT)
    deployment.run_device(CURRENT, "upgraded", 3 * PASS_COUNT)
    deployment.pool.upgrade_servers(signal.SIGTERM)
    write_notes(NOTES[1:])
    for device_id in ("kept", "upgraded"):
        deployment.run_device(CURRENT, device_id, 1)
        shutil.rmtree(deployment.directory / device_id)
        result = run_command(CURRENT, *deployment.build_device_arguments(device_id, "--steps=100"))
        assert result["acked_step_count"] == PASS_COUNT - 1
