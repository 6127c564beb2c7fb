"""The learning rate, weight decay and average, as functions of the tokens so far and of the round's size."""

import math

from splittune.engine.interface import RoundProgress
from splittune.job.training_settings import Schedule, TrainingSettings

_WARMUP_ROUND_COUNT = 4
_DECAYS_PER_HORIZON = 1024
_AVERAGE_INTERVALS_PER_WINDOW = 1024


def compute_round_fraction(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the fraction of a whole optimizer step, in rate and in momentum decay, that a round takes."""
    fraction = min(progress.round_token_count / settings.linear_round_tokens, 1)
    return fraction * progress.device_diversity if settings.schedule is Schedule.LINEAR else fraction


def compute_learning_rate_factor(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the multiplier of the configured learning rates for one round.

    Muon's update has the same size for any gradient, so a smaller round, whose gradient is noisier, needs
    a lower rate. The useful round size grows with the square root of the token count (journal/0165).
    """
    whole_round_tokens = max(progress.round_token_count, settings.linear_round_tokens)
    if settings.schedule is Schedule.LINEAR:
        token_count, ramp = progress.token_budget, _compute_linear_ramp(progress, settings)
    else:
        token_count = _count_effective_tokens(progress, settings)
        ramp = min(token_count / (_WARMUP_ROUND_COUNT * whole_round_tokens), 1)
    reference_tokens = settings.reference_round_tokens * math.sqrt(token_count / 1_000_000)
    max_factor = max(whole_round_tokens / settings.get_peak_round_tokens(), 1)
    size_factor = min(math.sqrt(whole_round_tokens / reference_tokens), max_factor)
    return ramp * size_factor * compute_round_fraction(progress, settings)


def compute_average_weight(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the fraction in (0, 1] by which the average moves toward the weights that the round produces.

    Every round gets at least the share of its tokens. Float32 rounding can lose a small round's share, so
    such a round gets that of a whole interval if it completes one (journal/0271, 0653).
    """
    if settings.schedule is Schedule.LINEAR or not progress.trained_token_count:
        return 1.0
    start_count, stop_count = (
        _count_average_intervals(progress.trained_token_count + token_count, settings)
        for token_count in (0, progress.round_token_count)
    )
    interval_count = max(stop_count - start_count, math.floor(stop_count) > math.floor(start_count))
    return -math.expm1(-interval_count / _AVERAGE_INTERVALS_PER_WINDOW)


def get_average_window_tokens(token_count: int, settings: TrainingSettings) -> float:
    """Return the average's window, or time constant, after token_count tokens."""
    return min(token_count / (settings.average_power + 1), settings.average_window_tokens)


def _count_average_intervals(token_count: int, settings: TrainingSettings) -> float:
    """Integrates the reciprocal of `get_average_window_tokens`."""
    exponent, max_window_tokens = settings.average_power + 1, settings.average_window_tokens
    growing_token_count = min(token_count, exponent * max_window_tokens)
    window_count = (
        exponent * math.log(growing_token_count) + (token_count - growing_token_count) / max_window_tokens
    )
    return window_count * _AVERAGE_INTERVALS_PER_WINDOW


def compute_decay_fraction(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the fraction by which the weights move toward the base weights before the round's update.

    The time constant is horizon_tokens, which bounds the weights' random walk (journal/0224). The decay comes
    at intervals, because a small round's share would be lost in float32 rounding.
    """
    if settings.schedule is Schedule.LINEAR:
        return 0.0
    interval_tokens = math.ceil(settings.horizon_tokens / _DECAYS_PER_HORIZON)
    token_count = progress.trained_token_count % interval_tokens + progress.round_token_count
    return -math.expm1(-(token_count - token_count % interval_tokens) / settings.horizon_tokens)


def _count_effective_tokens(progress: RoundProgress, settings: TrainingSettings) -> int:
    return max(min(progress.trained_token_count + progress.round_token_count, settings.horizon_tokens), 1)


def _compute_linear_ramp(progress: RoundProgress, settings: TrainingSettings) -> float:
    trained_fraction = (progress.trained_token_count + progress.round_token_count / 2) / progress.token_budget
    if trained_fraction < settings.warmup_fraction:
        return trained_fraction / settings.warmup_fraction
    return max((1 - trained_fraction) / (1 - settings.warmup_fraction), settings.final_learning_rate_fraction)
