"""Runs the commands of either release on one deployment, and compares its backups."""

import contextlib
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND
from splittune.job.settings import JobDirectory
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.state.ledger import Ledger
from tests.server.test_process import wait_until
from tests.support.backups import ExportedState, load_state, load_tiles
from tests.support.release import Launcher, ReleasedPool, get_released_launcher, run_command

CURRENT = SPLITTUNE_COMMAND
DEVICE_SITES = {"kept": "north", "upgraded": "north", "lost": "south"}
TIMEOUT_SECONDS = 300
TOKEN_BUDGET = 20_000  # Small, so that the tests pass the warmup of the linear schedule.
EXTENDED_TOKEN_BUDGET = 30_000
_WORDS = ("aisle", "bin", "carton", "crushed", "level", "pallet", "picked", "scan", "short", "slot")


@dataclass
class Deployment:
    directory: Path
    pool: ReleasedPool

    def __post_init__(self) -> None:
        self.released = get_released_launcher(self.pool.release)
        (self.directory / "history").mkdir()
        rng = random.Random(0)
        notes = (" ".join(rng.choices(_WORDS, k=6)) + f" {index}\n" for index in range(5000))
        (self.directory / "notes.txt").write_text("".join(notes))

    @property
    def url_options(self) -> list[str]:
        return [f"--url={url}" for url in self.pool.urls]

    @property
    def job_options(self) -> list[str]:
        return [f"--job-directory={self.pool.job.path}", *self.url_options]

    @property
    def operator_options(self) -> list[str]:
        return [f"--credential={self.pool.secrets.operator_credential_path}", *self.url_options]

    def build_device_arguments(self, device_id: str, *options: str) -> list[str]:
        return [
            "device",
            *self.url_options,
            f"--credential={self.directory / device_id}.json",
            f"--notes={self.directory / 'notes.txt'}",
            f"--data-directory={self.directory / device_id}",
            f"--event-file={self.directory / 'history' / device_id}.jsonl",
            *options,
        ]

    def run_device(self, launcher: Launcher, device_id: str, step_count: int, *options: str) -> dict:
        result = run_command(
            launcher, *self.build_device_arguments(device_id, f"--steps={step_count}", *options)
        )
        assert result["acked_step_count"] == step_count
        return result

    def run_operator_command(self, launcher: Launcher, *arguments: str) -> dict:
        return run_command(launcher, *arguments, *self.operator_options)

    def train_on_release(self, step_count: int) -> dict[str, dict]:
        """Train all devices, use every control on the way, and return each device's last result."""
        with ThreadPoolExecutor() as executor:

            def run_devices(*device_ids: str) -> dict[str, dict]:
                results = executor.map(
                    lambda name: self.run_device(self.released, name, step_count), device_ids
                )
                return dict(zip(device_ids, results, strict=True))

            results = run_devices(*DEVICE_SITES)
            commands = (
                ["pin"],
                ["revoke", "--device-id=lost"],
                ["limit-site", "south", "--steps-per-second=7"],
                ["extend", f"--token-budget={EXTENDED_TOKEN_BUDGET}"],
            )
            list(executor.map(lambda command: self.run_operator_command(self.released, *command), commands))
            return results | run_devices("kept", "upgraded")

    def wait_for_log(self, index: int, text: str) -> None:
        server, deadline = self.pool.servers[index], time.monotonic() + TIMEOUT_SECONDS
        while text not in server.log_path.read_text():
            assert time.monotonic() < deadline, server.describe_log()
            time.sleep(0.1)

    def wait_for_any_log(self, text: str) -> None:
        wait_until(lambda: any(text in server.log_path.read_text() for server in self.pool.servers))

    def create_backup(self, launcher: Launcher, name: str) -> Path:
        run_command(launcher, "backup", *self.job_options, f"--output-directory={self.directory / name}")
        return self.directory / name

    @contextlib.contextmanager
    def restore_backup(self, backup: Path) -> Iterator[None]:
        """Replace the stopped pool with one of the current release that serves backup."""
        directory = self.directory / "restored"
        with ReleasedPool(JobDirectory(backup / "job"), directory, None) as self.pool:
            server = self.pool.servers[0]
            run_command(
                CURRENT,
                "restore",
                f"--backup-directory={backup}",
                f"--data-directory={server.data_directory}",
                f"--member-id={server.member_id}",
                f"--metadata-file={directory / 'metadata.sqlite'}",
            )
            self.pool.start_servers()
            self.run_operator_command(CURRENT, "confirm-access")
            yield

    def assert_device_is_revoked(self, launcher: Launcher) -> None:
        command = [*launcher, *self.build_device_arguments("lost", "--steps=1")]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1 and "revoked" in result.stderr, result.stderr

    def assert_promises_hold(self) -> None:
        report = run_command(CURRENT, "verify", self.directory, *self.url_options)
        assert [promise["verdict"] for promise in report["promises"].values()] == ["passed"] * 5


def load_weights(backup_directory: Path) -> np.ndarray:
    return load_tiles(backup_directory)[0]


def assert_same_state(expected_directory: Path, actual_directory: Path, *, has_optimizer_state=True) -> None:
    """Compare all that two backups hold except the version, which every new epoch raises.

    Release 0.2.0 stored its optimizer state only in backups and at a planned stop.
    """
    for name in ("history.bin", "pinned.safetensors"):
        assert (actual_directory / name).read_bytes() == (expected_directory / name).read_bytes(), name
    expected, actual = load_tiles(expected_directory), load_tiles(actual_directory)
    np.testing.assert_array_equal(actual[:2], expected[:2])
    assert all(expected[2])
    assert actual[2] == (expected[2] if has_optimizer_state else [b""] * len(expected[2]))
    assert _describe_ledger(load_state(actual_directory)) == _describe_ledger(load_state(expected_directory))


def _describe_ledger(state: ExportedState) -> dict[str, object]:
    ledger = Ledger(state.header.job_id, 1)
    ledger.import_state(state.parts[LEDGER_PART])
    ledger_fields = "step_count token_count update_count device_count budget_changes"
    control_fields = "token_budget is_paused revoked_device_ids site_steps_per_second pinned_checkpoint"
    return {name: getattr(ledger, name) for name in ledger_fields.split()} | {
        name: getattr(ledger.control, name) for name in control_fields.split()
    }
