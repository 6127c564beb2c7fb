"""The settings of a new job, whose defaults depend on the model's size and on the previous job."""

from collections.abc import Mapping
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from splittune.job.adapters import get_trained_shapes
from splittune.job.architecture import Architecture, count_parameters
from splittune.job.pool_settings import PoolSettings
from splittune.job.settings import JobSettings, TunableSettings, apply_overrides
from splittune.job.training_settings import TrainingSettings

_REFERENCE_BACK_SIZE = 15_000_000  # The parameter count for which the default round time was chosen.
_ROUND_TIME_POWER = 0.8
# Relative to a trained matrix's weight. A factor is exchanged with more bits. A frozen weight is not
# exchanged, but a round must be long enough to compute the longest step (journal/1721).
_FACTOR_WEIGHT_COST, _FROZEN_WEIGHT_COST = 1.5, 1 / 16
# A large model's rounds are so long that snapshots cost little, and a restart must read all rounds since one.
_LARGE_SIZE_RATIO = 10
_LARGE_SNAPSHOT_INTERVAL_VERSIONS = 10
_ADAPTER_SNAPSHOT_INTERVAL_VERSIONS = 24  # A factor's updates take three times the bytes of a matrix's.
_ADAPTER_RATES = {"learning_rate": 2.8e-3, "head_learning_rate": 2.8e-3}  # See journal/1903.
# Not for adapters, which diverge at a higher rate (journal/1903).
_PEAK_ROUND_TOKENS = 320_000
_SIZE_DEPENDENT_POOL_NAMES = ("target_round_seconds", "peer_timeout_seconds", "snapshot_interval_versions")


def build_sections(
    previous: JobSettings | None, architecture: Architecture, cut_layer: int, overrides: Mapping[str, Any]
) -> TunableSettings:
    """Return the defaults with overrides, in which a training.adapter_rank of 0 removes the adapters.

    A successor keeps the previous job's values, except for those that depend on a rank that it changes.
    """
    sections = TunableSettings()
    if previous is not None:
        training = previous.resolve_training().build_successor()
        sections = TunableSettings(training=training, device=previous.device, pool=previous.pool)
    previous_rank, training_overrides = (
        sections.training.get_adapter_rank(),
        dict(overrides.get("training", {})),
    )
    rank = training_overrides.pop("adapter_rank", previous_rank)
    if rank == 0:
        sections = replace(sections, training=replace(sections.training, adapter_rank=UNSET))
    else:
        sections = apply_overrides(sections, {"training": {"adapter_rank": rank}})
    if rank != previous_rank or sections.training.peak_round_tokens is UNSET:
        training = replace(sections.training, peak_round_tokens=UNSET if rank else _PEAK_ROUND_TOKENS)
        sections = replace(sections, training=training)
    if previous is None or rank != previous_rank:
        pool = _build_pool_defaults(architecture, cut_layer, rank)
        rates = (
            _ADAPTER_RATES if rank else {name: getattr(TrainingSettings(), name) for name in _ADAPTER_RATES}
        )
        pool_values = {name: getattr(pool, name) for name in _SIZE_DEPENDENT_POOL_NAMES}
        overrides = {**overrides, "pool": pool_values | dict(overrides.get("pool", {}))}
        training_overrides = rates | training_overrides
    return apply_overrides(sections, {**overrides, "training": training_overrides})


def _build_pool_defaults(architecture: Architecture, cut_layer: int, adapter_rank: int) -> PoolSettings:
    # A round's fixed costs (exchange, optimizer and log) are proportional to the trained weights, but the
    # memory of the activations limits a large model's round to fewer tokens (journal/0292).
    trained_count = count_parameters(get_trained_shapes(architecture, cut_layer, adapter_rank))
    frozen_cost = _FROZEN_WEIGHT_COST * count_parameters(architecture.get_back_shapes(cut_layer))
    trained_cost = _FACTOR_WEIGHT_COST * trained_count if adapter_rank else trained_count
    size_ratio = max(trained_cost, frozen_cost) / _REFERENCE_BACK_SIZE
    round_seconds = round(PoolSettings().target_round_seconds * max(1, size_ratio) ** _ROUND_TIME_POWER, 1)
    # An exchange that fills the links for seconds also delays heartbeats (journal/0244).
    peer_timeout_seconds = max(PoolSettings().peer_timeout_seconds, round(round_seconds / 5, 1))
    pool = PoolSettings(target_round_seconds=round_seconds, peer_timeout_seconds=peer_timeout_seconds)
    if size_ratio > _LARGE_SIZE_RATIO:
        return replace(pool, snapshot_interval_versions=_LARGE_SNAPSHOT_INTERVAL_VERSIONS)
    if adapter_rank and size_ratio > 1:
        return replace(pool, snapshot_interval_versions=_ADAPTER_SNAPSHOT_INTERVAL_VERSIONS)
    return pool
