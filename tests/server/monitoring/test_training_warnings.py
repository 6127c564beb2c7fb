"""Feeds rounds with chosen losses through the ledger, the loss curve and the warnings."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from splittune.job.training_settings import TrainingSettings
from splittune.protocol.control import SetRevoked
from splittune.protocol.status import HeldoutPoint, SiteStatus
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.server.monitoring.curves import LossCurve
from splittune.server.monitoring.quality import build_health, build_site_fields
from splittune.server.monitoring.status import _refresh_source
from splittune.server.monitoring.training_warnings import find_training_warnings
from tests.support.rounds import ScoredStep, commit_round


class Training:
    """Starts with a site of 99 devices whose loss falls from 6 to 3."""

    def __init__(self):
        self.ledger = Ledger("job", 10**9)
        self.heldout_losses = []
        self.rng = np.random.default_rng(0)
        self.missing_step_numbers = range(0)
        self._records = self.ledger.last_records[:0]
        for loss in [*np.linspace(6, 3, 10), *[3] * 10]:
            self.commit_steps(self.build_steps(loss))

    def build_steps(self, loss, site="first", device_count=99, scalar_noise=0.1, **fields):
        derivatives = self.rng.standard_t(2, device_count)
        scalars = derivatives + scalar_noise * self.rng.standard_normal(device_count)
        losses = loss * self.rng.uniform(0.8, 1.2, device_count)
        return [
            ScoredStep(f"{site}-{index}", site, loss, scalar=scalar, linearized_scalar=derivative, **fields)
            for index, (loss, scalar, derivative) in enumerate(zip(losses, scalars, derivatives, strict=True))
        ]

    def commit_steps(self, steps, unix_time=1000.0):
        commit_round(self.ledger, steps, unix_time)
        self._records = np.concatenate([self._records, self.ledger.last_records])

    async def read_steps(self, first_step_number, count):
        if first_step_number in self.missing_step_numbers:
            raise PoolUnavailableError(f"no member holds {first_step_number=}")
        return self._records[first_step_number - 1 :][:count]

    def build_status(self, unix_time=1000.0):
        ledger = self.ledger
        curve = LossCurve(SimpleNamespace(ledger=ledger, history=self))
        asyncio.run(_refresh_source(curve.refresh_points()))
        heldout_curve = [
            HeldoutPoint(step_number=index, version=index, loss=loss, unix_time=900.0)
            for index, loss in enumerate(self.heldout_losses)
        ]
        sites = [
            SiteStatus(
                site=site,
                limit_steps_per_second=None,
                refusal_count=0,
                recent=None,
                **build_site_fields(ledger.statistics.sites[[index]], ledger.version, unix_time)[0],
            )
            for site, index in ledger.statistics.site_indexes.items()
        ]
        health = build_health(ledger, TrainingSettings(), curve.get_points(), heldout_curve, unix_time)
        return SimpleNamespace(health=health, sites=sites, device_count=ledger.device_count)

    def get_warnings(self):
        return {warning.kind: warning.message for warning in find_training_warnings(self.build_status())}


@pytest.fixture
def training():
    return Training()


def test_figures_separate_passes_and_sites_and_state_their_age(training):
    training.heldout_losses = [6.0, 3.0]
    for _ in range(20):
        steps = training.build_steps(1.0, unseen_token_count=0)
        training.commit_steps([*steps, *training.build_steps(5.0, "second", correct_count=4)], 1100.0)

    status = training.build_status(1160.0)
    first, second = (site.first_pass for site in status.sites)
    assert (first.loss, first.repeated_loss, second.loss) == pytest.approx((3, 1, 5), rel=0.05)
    assert (first.accuracy, second.accuracy) == pytest.approx((25, 12.5))
    assert (first.age_seconds, first.age_versions, second.age_seconds, second.age_versions) == (
        160,
        20,
        60,
        0,
    )
    assert status.health.first_pass.token_count == first.token_count + second.token_count == 40 * 99 * 32
    assert (status.health.heldout_age_seconds, status.health.heldout_age_versions) == (260, 39)
    assert 0 < status.health.learning_rate <= TrainingSettings().learning_rate
    assert training.get_warnings() == {}


@pytest.mark.parametrize("honest_count", [99, 0])
def test_faulty_device_raises_only_its_own_warning_until_it_is_revoked(training, honest_count):
    faulty_id = "faulty"
    for index in range(16 if honest_count else 600):
        scalars = training.rng.normal(0, 1000, 2)
        step = ScoredStep(faulty_id, "first", 12.0, scalar=scalars[0], linearized_scalar=scalars[1])
        training.commit_steps([*training.build_steps(3.0, device_count=honest_count), step])
        if index < 11:
            assert training.get_warnings() == {}

    status = training.build_status()
    assert [(device.device_id, device.site, device.loss) for device in status.health.outlying_devices] == [
        (faulty_id, "first", 12)
    ]
    assert status.sites[0].first_pass.loss == pytest.approx(3, rel=0.1)
    assert list(training.get_warnings()) == ["outlying_device"]
    training.ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [SetRevoked([faulty_id])])))
    assert training.get_warnings() == {}


def test_occasional_outlying_steps_name_no_device(training):
    for index in range(60):
        training.commit_steps(
            [*training.build_steps(3.0), ScoredStep("odd", "first", 12 if index % 3 else 4)]
        )
    assert training.get_warnings() == {}


def test_one_extreme_loss_is_limited(training):
    training.commit_steps([ScoredStep("rare-token", "second", 1500.0)])
    assert training.build_status().sites[1].first_pass.loss == 16
    assert training.get_warnings() == {}


def test_generated_steps_count_only_in_totals(training):
    generated = [
        ScoredStep(REHEARSAL_SITE, REHEARSAL_SITE, 12.0, 0, device_key=key)
        for key in REHEARSAL_DEVICE_KEYS[:200]
    ]
    for _ in range(40):
        training.commit_steps([*generated, *training.build_steps(3.0)])
    status = training.build_status()
    assert (status.sites[1].acked_step_count, status.health.first_pass.repeated_loss) == (8000, None)
    assert status.health.loss == pytest.approx(3, rel=0.1)
    assert training.get_warnings() == {}


def test_new_site_with_unfamiliar_text_is_not_named(training):
    for loss in np.linspace(9.5, 5, 40):
        training.commit_steps(training.build_steps(loss, "second", 20))
        assert training.get_warnings() == {}


def test_site_whose_unfamiliar_text_is_learned_slowly_is_not_named(training):
    for loss in np.linspace(11, 9.5, 40):
        training.commit_steps(training.build_steps(loss, "second", 20))
    assert training.get_warnings() == {}


@pytest.mark.parametrize("has_memorized_notes", [False, True])
def test_one_device_with_other_text_raises_no_regression_or_overfitting(training, has_memorized_notes):
    for _ in range(5 * has_memorized_notes):
        training.commit_steps(training.build_steps(1.0, unseen_token_count=0))
    for index in range(600):
        steps = training.build_steps(3.0, device_count=int(index % 3 == 2))
        training.commit_steps([ScoredStep("other-text", "first", 5.0), *steps])
        assert training.get_warnings() == {}
    assert training.build_status().sites[0].first_pass.loss > 4.2


def test_one_device_with_other_text_raises_no_regression(training):
    for index in range(600):
        steps = training.build_steps(3.0, device_count=int(index % 5 == 4))
        training.commit_steps([ScoredStep("other-text", "first", 5.0), *steps])
        if index % 20 == 0:
            assert training.get_warnings() == {}
    assert training.build_status().sites[0].first_pass.loss > 4.5


def test_one_device_with_other_text_raises_no_overfitting(training):
    for _ in range(5):
        training.commit_steps(training.build_steps(1.0, unseen_token_count=0))
    for index in range(600):
        steps = training.build_steps(3.0, device_count=int(index % 5 == 4))
        training.commit_steps([ScoredStep("other-text", "first", 5.0), *steps])
    assert training.get_warnings() == {}


def test_other_devices_refute_a_rise_from_256_recent_tokens_on(training):
    for _ in range(300):
        training.commit_steps([ScoredStep("other-text", "first", 6.0, device_key=1)])
    for step_count, expected_kinds in (7, ["regression"]), (2, []):  # Of 32 tokens, which decay slowly.
        steps = [
            ScoredStep(str(key), "first", 3.0, device_key=key) for key in range(2, 2 + 8 * step_count, 8)
        ]
        training.commit_steps([ScoredStep("other-text", "first", 6.0, device_key=1), *steps])
        assert list(training.get_warnings()) == expected_kinds


@pytest.mark.parametrize(
    ("easy_loss", "hard_loss", "expected_kinds"), [(2.9, 5.0, ["regression"]), (1.65, 6.0, [])]
)
def test_device_with_easier_notes_is_compared_with_its_own_best(
    training, easy_loss, hard_loss, expected_kinds
):
    for losses in [(1.65, 3.7)] * 200 + [(easy_loss, hard_loss)] * 200:
        training.commit_steps(
            [ScoredStep(str(key), "second", loss, device_key=key) for key, loss in enumerate(losses, 1)]
        )
    assert list(training.get_warnings()) == expected_kinds


def test_device_that_starts_during_a_rise_does_not_refute_it(training):
    for losses in [[3.0]] * 200 + [[7.0]] * 20 + [[7.0, 3.0]] * 300:
        training.commit_steps(
            [ScoredStep(str(key), "second", loss, device_key=key) for key, loss in enumerate(losses, 1)]
        )
    assert list(training.get_warnings()) == ["regression"]


@pytest.mark.parametrize("device_keys", [[1], [1, 9], [1, 2]])
def test_regression_is_reported_as_soon_as_the_last_active_devices_show_it(training, device_keys):
    while (figures := training.build_status().sites[0].first_pass).loss < 1.2 * figures.best_loss + 0.3:
        training.commit_steps([ScoredStep(str(key), "first", 5.0, device_key=key) for key in device_keys * 5])
    assert list(training.get_warnings()) == ["regression"]


def test_low_loss_of_devices_that_have_stopped_does_not_hide_a_regression(training):
    for honest_count in [1] * 600 + [0] * 1200:
        steps = training.build_steps(3.0, device_count=honest_count)
        training.commit_steps([ScoredStep("last-active", "first", 6.0), *steps])
    assert list(training.get_warnings()) == ["regression"]


@pytest.mark.parametrize("device_count", [1, 2, 3])
def test_regression_of_a_small_site_is_reported(training, device_count):
    for loss in [3.0] * 200 + [5.0] * 100:
        training.commit_steps(training.build_steps(loss, "second", device_count))
    assert list(training.get_warnings()) == ["regression"]


def test_wrong_labels_are_named_once_their_loss_stops_falling_and_stay_named(training):
    for losses in [*np.linspace(15, 11, 40), *[11] * 50], np.linspace(11, 10, 40):
        for loss in losses:
            training.commit_steps([*training.build_steps(3.0), *training.build_steps(loss, "second", 20)])
        assert list(training.get_warnings()) == ["outlying_site"]


def test_site_with_wrong_labels_is_named(training):
    for _ in range(32):
        training.commit_steps([*training.build_steps(3.0), *training.build_steps(12.0, "second", 5)])
    warnings = training.get_warnings()
    assert list(warnings) == ["outlying_site"] and "'second'" in warnings["outlying_site"]


def test_new_notes_after_memorized_ones_are_healthy(training):
    for loss, unseen_token_count in [*[(0.5, 0)] * 10, *[(3.0, 32)] * 10]:
        training.commit_steps(training.build_steps(loss, unseen_token_count=unseen_token_count))
        assert training.get_warnings() == {}


@pytest.mark.parametrize(("repeated_loss", "expected_kind"), [(4.0, "regression"), (1.0, "overfitting")])
def test_rise_of_first_pass_loss_names_the_site(training, repeated_loss, expected_kind):
    for _ in range(5):
        training.commit_steps(training.build_steps(repeated_loss, unseen_token_count=0))
        training.commit_steps([*training.build_steps(4.5), *training.build_steps(3.0, "second")])
    [(kind, message)] = training.get_warnings().items()
    assert kind == expected_kind and "'first'" in message and "'second'" not in message


@pytest.mark.parametrize(
    ("training_loss", "heldout_losses", "expected_kinds"),
    [
        (3.0, [6, 3, 3.2], []),
        (1.0, [6, 3, 3.4], ["overfitting"]),
        (0.4, [3, 3.05], ["overfitting"]),
        (0.4, [6, 6.1], ["regression"]),  # The devices' unseen notes score 3, so these are other notes.
        (3.0, [6, 6.5], ["regression"]),
        (0.4, [6, 5], []),
        (3.0, [6, 3, 4], ["regression"]),
        (3.0, [6, 3, 8], ["divergence"]),
        (3.0, [6, float("nan")], ["divergence"]),
        (7.5, [], ["divergence"]),
        (14.0, [], ["divergence"]),
    ],
)
def test_losses_give_their_warning(training, training_loss, heldout_losses, expected_kinds):
    training.heldout_losses = heldout_losses
    for _ in range(15):
        training.commit_steps(training.build_steps(training_loss, unseen_token_count=0))
    assert list(training.get_warnings()) == expected_kinds


@pytest.mark.parametrize("loss", [7.5, 3.0])
@pytest.mark.parametrize("first_step_number", [1, 2400])
def test_gap_in_the_step_history_does_not_change_the_divergence_warning(training, first_step_number, loss):
    for _ in range(15):
        training.commit_steps(training.build_steps(loss, unseen_token_count=0))
    expected_kinds, curve = list(training.get_warnings()), training.build_status().health.loss_curve

    training.missing_step_numbers = range(first_step_number, 2500)

    assert list(training.get_warnings()) == expected_kinds == ["divergence"] * (loss > 6)
    assert (curve[0] in training.build_status().health.loss_curve) == (first_step_number > 1)


def test_gap_just_before_the_last_point_does_not_hide_the_divergence_of_few_devices(training):
    first_step_number = training.ledger.step_count - 100
    for _ in range(200):
        training.commit_steps(training.build_steps(7.5, device_count=5, unseen_token_count=0))
    last_missing_point = training.build_status().health.loss_curve[-3]
    assert list(training.get_warnings()) == ["divergence"]

    training.missing_step_numbers = range(first_step_number, last_missing_point.step_number)

    assert list(training.get_warnings()) == ["divergence"]


def test_noise_in_the_scalars_of_all_devices_is_reported(training):
    for _ in range(25):
        training.commit_steps(training.build_steps(3.0, scalar_noise=5))
    assert list(training.get_warnings()) == ["noisy_scalars"]


@pytest.mark.parametrize(("device_count", "expected_kinds"), [(1, []), (40, ["noisy_scalars"])])
def test_zero_scalars_are_reported_unless_one_device_sends_them(training, device_count, expected_kinds):
    for _ in range(40):
        training.commit_steps(
            [ScoredStep(f"d{index}", "first", 3.0, scalar=0) for index in range(device_count)]
        )
    assert list(training.get_warnings()) == expected_kinds


@pytest.mark.parametrize("loss_range", [(8.33, 8.5), (8.25, 8.5)])
def test_model_that_is_still_near_a_uniform_guess_names_no_site(loss_range):
    ledger, rng = Ledger("job", 10**9), np.random.default_rng(0)
    for _ in range(100):
        commit_round(ledger, [ScoredStep(str(index), "site", rng.uniform(*loss_range)) for index in range(9)])

        assert not build_site_fields(ledger.statistics.sites, ledger.version, 0)[1]["is_outlying"]
