"""The pin that a pool keeps without an operator."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.cli.main import main
from splittune.emulation.pool.local_pool import LocalPool
from splittune.engine.background_process import PROCESS_ERRORS
from splittune.model.checkpoint_files import write_checkpoint
from splittune.model.tensor_files import TensorReader
from splittune.protocol.control import PinnedCheckpoint
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.status import PoolWarning
from splittune.replication.interface import PoolUnavailableError
from splittune.server.automatic_pin import AutomaticPin
from tests.server.api.test_operator_api import predict_token
from tests.server.test_process import wait_until
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import RawDevice


def test_pool_pins_by_itself_until_an_operator_pins(tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"automatic_pin_seconds": 0.5})
    with LocalPool(job, tmp_path / "pool", thread_count=1) as pool, pool.create_client() as client:
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "device")
        device.take_step()
        wait_until(lambda: client.get_status().pinned_checkpoint)
        first = client.get_status().pinned_checkpoint
        device.take_step()
        wait_until(lambda: client.get_status().pinned_checkpoint != first)
        second = client.get_status().pinned_checkpoint
        assert first.is_automatic and second.is_automatic and second.version > first.version
        assert sum(server.figures.has_pinned_checkpoint for server in client.get_status().servers) == 3
        assert predict_token(device, device.build_payload().plus).version > second.version
        command = ["export", f"--job-directory={job.path}", f"--url={pool.urls[1]}", "--pinned"]
        assert main([*command, f"--output-directory={tmp_path / 'model'}"]) == 0

        pinned = client.pin_checkpoint()
        device.connection.close()

        assert client.get_status().pinned_checkpoint == pinned and not pinned.is_automatic


@pytest.fixture(autouse=True)
def equal_scores(monkeypatch):
    """The weights of `FakeServices` are no model."""

    async def compute_scores(*paths):
        return [SimpleNamespace(loss=1.0) for _ in paths]

    monkeypatch.setattr(
        "splittune.server.automatic_pin.PinComparison",
        lambda _: SimpleNamespace(compute_scores=compute_scores),
    )


class FakeServices:
    """A pool in which each day has one step."""

    job = None

    def __init__(self, directory):
        self.directory, self.warnings, self.is_serving = directory, [], True
        self.weights = {"a": np.ones(1, "f4")}
        self.missing_point_numbers = []  # Of the loss curve.
        self.ledger = SimpleNamespace(
            step_count=0, control=SimpleNamespace(pinned_checkpoint=None, timeline=0)
        )
        self.settings = SimpleNamespace(pool=SimpleNamespace(automatic_pin_seconds=86_400))
        self.member = self.checkpoints = self.status = self

    def get_status(self):
        return SimpleNamespace(member_id="a", members=[SimpleNamespace(member_id=name) for name in "ba"])

    async def wait_until_current(self):
        return self.ledger.step_count

    async def collect_status(self):
        numbers = *range(32, self.ledger.step_count, 32), self.ledger.step_count
        curve = [
            SimpleNamespace(step_number=number)
            for number in numbers
            if number not in self.missing_point_numbers
        ]
        return SimpleNamespace(warnings=self.warnings, health=SimpleNamespace(loss_curve=curve))

    @contextlib.asynccontextmanager
    async def export_latest(self, kinds):
        count = self.ledger.step_count
        version = PoolVersion(
            job_id="", version=count, step_count=count, token_count=count, budget_changes=[]
        )
        shapes = {name: array.shape for name, array in self.weights.items()}
        write_checkpoint(self.directory / "latest", version, shapes, {WeightKind.AVERAGE: self.weights})
        yield self.directory / "latest", version

    async def pin_file(self, path, checkpoint, after_version):
        path.rename(self.directory / checkpoint.sha256)
        self.ledger.control.pinned_checkpoint = checkpoint

    async def check_pin_space(self, size_bytes):
        pass

    async def check_directory(self):
        pass

    def has_pinned_file(self):
        return True

    async def fetch_verified_file(self, sha256):
        return self.directory / sha256

    def train_days(self, day_count):
        """Return the pinned version after each day. Each poll is a new process."""
        versions = []
        for _ in range(day_count):
            self.ledger.step_count += 1
            for path in self.directory.glob(".candidate-*"):
                os.utime(path, (0, path.stat().st_mtime - 86_400))
            for _ in range(2):
                asyncio.run(AutomaticPin(self)._advance_pin())
            versions.append((pinned := self.ledger.control.pinned_checkpoint) and pinned.version)
        return versions


@pytest.mark.parametrize(
    ("kind", "expected_versions"),
    [("divergence", [2, 2]), ("regression", [2, 2]), ("outlying_device", [3, 4])],
)
def test_pin_lags_by_an_interval_and_stays_while_the_model_is_bad(tmp_path, kind, expected_versions):
    services = FakeServices(tmp_path)
    assert services.train_days(3) == [None, 1, 2]

    services.warnings = [PoolWarning(kind, "")]

    assert services.train_days(2) == expected_versions


def test_candidate_from_the_time_of_a_warning_is_never_pinned(tmp_path):
    services = FakeServices(tmp_path)
    services.train_days(3)
    services.warnings = [PoolWarning("divergence", "")]
    services.train_days(1)

    services.warnings = []

    assert services.train_days(2) == [2, 5]


@pytest.mark.parametrize("missing_point_numbers", [[32, 64, 70], [32], [70]])
def test_pin_waits_for_the_losses_that_would_show_a_divergence(tmp_path, missing_point_numbers):
    """A restarted server reads them from the step history, and its status omits those that time out."""
    services = FakeServices(tmp_path)
    services.train_days(3)
    services.ledger.step_count, services.missing_point_numbers = 69, missing_point_numbers

    with contextlib.suppress(PoolUnavailableError):
        services.train_days(1)

    assert services.ledger.control.pinned_checkpoint.version == 2
    services.missing_point_numbers = []
    assert services.train_days(1) == [3]


def test_pin_advances_although_the_first_steps_are_lost(tmp_path):
    services = FakeServices(tmp_path)
    services.ledger.step_count, services.missing_point_numbers = 70, [32]
    services.warnings = [PoolWarning("missing_history", "")]

    assert services.train_days(3) == [None, 71, 72]


def test_candidate_from_a_clock_that_was_ahead_does_not_stop_the_pin(tmp_path):
    services = FakeServices(tmp_path)
    services.train_days(2)
    [path] = tmp_path.glob(".candidate-*")

    os.utime(path, (0, path.stat().st_mtime + 365 * 86_400))

    assert services.train_days(3) == [1, 2, 4]


def test_returning_member_does_not_move_the_pin_backward(tmp_path):
    services = FakeServices(tmp_path)
    services.train_days(2)
    [path] = tmp_path.glob(".candidate-*")
    absent_path = path.rename(tmp_path / "absent")
    assert services.train_days(3) == [1, 3, 4]

    next(tmp_path.glob(".candidate-*")).unlink()
    absent_path.rename(path)

    assert services.train_days(2) == [4, 6]


@pytest.fixture
def model_services(tmp_path, monkeypatch):
    """Its checkpoints hold a model with confident predictions, and are compared by the production code."""
    monkeypatch.undo()
    services = FakeServices(tmp_path)
    services.job = copy_tiny_job(tmp_path / "job")
    services.weights = dict(TensorReader(services.job.back_weights_path))
    services.weights["head.weight"] = build_head(services, seed=0)
    return services


def build_head(services, seed):
    return np.random.default_rng(seed).standard_normal(services.weights["head.weight"].shape, np.float32)


@pytest.mark.parametrize(("is_model_damaged", "expected_versions"), [(False, [3, 4, 5]), (True, [3, 3, 3])])
def test_pin_is_the_last_good_model_without_a_warning(model_services, is_model_damaged, expected_versions):
    model_services.train_days(3)

    model_services.weights["head.weight"] += (1 if is_model_damaged else 0.01) * build_head(
        model_services, seed=1
    )

    assert model_services.train_days(3) == expected_versions


def test_early_pin_is_replaced_although_the_model_has_changed_much(model_services):
    model_services.train_days(1)

    model_services.ledger.step_count = 24
    model_services.weights["head.weight"] = build_head(model_services, seed=1)

    assert model_services.train_days(2) == [1, 25]


def test_candidate_waits_until_its_comparison_succeeds(model_services):
    model_services.train_days(2)
    path = model_services.job.bundle_directory / "front.safetensors"
    moved_path = path.rename(path.with_name("moved"))

    with pytest.raises(PROCESS_ERRORS):
        model_services.train_days(1)

    moved_path.rename(path)
    assert model_services.train_days(1) == [2]


def test_pin_that_no_server_holds_is_replaced_without_a_comparison(model_services):
    model_services.train_days(2)
    (model_services.directory / model_services.ledger.control.pinned_checkpoint.sha256).unlink()
    model_services.warnings = [PoolWarning("missing_checkpoint", "")]

    assert model_services.train_days(1) == [2]


@pytest.mark.xfail(strict=True, reason="Equal scores do not show that a warning is false (journal/0570).")
def test_pin_advances_during_a_false_warning(model_services):
    model_services.train_days(3)

    model_services.warnings = [PoolWarning("regression", "")]

    assert model_services.train_days(3)[-1] > 3


@pytest.mark.xfail(strict=True, reason="Healthy training changes a model as much in a day (journal/0570).")
def test_gradual_damage_does_not_reach_the_pin(model_services):
    model_services.train_days(1)
    good_head = model_services.weights["head.weight"]

    for scale in (0.8, 0.6, 0.45, 0.35):
        model_services.weights["head.weight"] = scale * good_head
        model_services.train_days(1)

    assert model_services.train_days(1) < [5]


def test_pin_of_an_operator_is_never_replaced(tmp_path):
    services = FakeServices(tmp_path)
    services.train_days(2)

    services.ledger.control.pinned_checkpoint = PinnedCheckpoint(0, "")

    assert services.train_days(3) == [0, 0, 0]
    assert list(tmp_path.glob(".candidate-*")) == []


@pytest.mark.parametrize("cause", ["corruption", "rollback"])
def test_invalid_candidate_is_not_pinned(tmp_path, cause):
    services = FakeServices(tmp_path)
    services.train_days(2)
    if cause == "rollback":
        services.ledger.control.timeline += 1
    else:
        [path] = tmp_path.glob(".candidate-*")
        path.write_bytes(path.read_bytes()[:-1] + b"\0")

    assert services.train_days(2) == [1, 3]
