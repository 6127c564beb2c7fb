"""The learning-rate schedule: a function of the job's progress and of the round's size."""

import math
from collections.abc import Sequence

import msgspec

from splittune.engine.interface import RoundProgress
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.optimizer_resets import OptimizerReset


def compute_decay_factor(trained_fraction: float, settings: TrainingSettings) -> float:
    """Return the linear warm-up and linear decay factor after trained_fraction of the token budget."""
    if trained_fraction < settings.warmup_fraction:
        return trained_fraction / settings.warmup_fraction
    return max((1 - trained_fraction) / (1 - settings.warmup_fraction), settings.final_learning_rate_fraction)


def compute_round_fraction(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the fraction of a whole optimizer step, in rate and in momentum decay, that a round takes."""
    return min(progress.round_token_count / settings.linear_round_tokens, 1) * progress.device_diversity


def compute_learning_rate_factor(progress: RoundProgress, settings: TrainingSettings) -> float:
    """Return the multiplier of the configured learning rates for one round."""
    trained_fraction = (progress.trained_token_count + progress.round_token_count / 2) / progress.token_budget
    # The useful round size grows with the square root of the budget. Muon's update has the same size for
    # any gradient, so a smaller round, whose gradient is noisier, needs a lower rate (journal/0027).
    reference_tokens = settings.reference_round_tokens * math.sqrt(progress.token_budget / 1_000_000)
    whole_round_tokens = max(progress.round_token_count, settings.linear_round_tokens)
    size_factor = math.sqrt(min(whole_round_tokens / reference_tokens, 1))
    return (
        compute_decay_factor(trained_fraction, settings)
        * size_factor
        * compute_round_fraction(progress, settings)
    )


def compute_tile_progress(
    progress: RoundProgress, resets: Sequence[OptimizerReset], tile_index: int
) -> RoundProgress:
    """Return progress with update_count counted from the tile's last reset, for Adam's bias correction."""
    reset_counts = [
        reset.update_count
        for reset in resets
        if reset.update_count <= progress.update_count and tile_index in reset.tile_indexes
    ]
    update_count = progress.update_count - max(reset_counts, default=0)
    return msgspec.structs.replace(progress, update_count=update_count)
