"""The `[pool]` section of job.toml. Timeouts and the staleness bound follow from the round time."""

import math
from collections.abc import Mapping
from typing import Any, Literal

import msgspec
from msgspec import UNSET, UnsetType

from splittune.common.errors import InvalidInputError

_MAX_STALENESS_VERSIONS = 65_535  # Step records hold staleness as uint16.
# Heartbeats take a fifth of the timeout. Below this, an ordinary scheduling delay expels a healthy server.
_MIN_PEER_TIMEOUT_SECONDS = 0.2


def migrate_pool_section(section: Mapping[str, Any]) -> dict[str, Any]:
    """Return a stored section with the default arithmetic in place of any that gave wrong scalars."""
    return {
        name: "auto" if name == "precision" and value in ("int8", "bfloat16") else value
        for name, value in section.items()
        if name not in ("uses_int8_passes", "uses_midpoint_gradient", "uses_sampled_gradients")
    }


def reject_removed_settings(section: Mapping[str, Any]) -> dict[str, Any]:
    """Like `migrate_pool_section`, for an operator's new choice, which must not be replaced silently."""
    migrated = migrate_pool_section(section)
    for name, value in section.items():
        if value is not migrated.get(name, False):
            raise InvalidInputError(
                f"pool.{name}={value!r} was removed in release 0.4.0, because its results were inexact; "
                "omit it"
            )
    return migrated


def get_max_logged_round_count(snapshot_interval_versions: int) -> int:
    """Return the length of a log at which the next round waits for the snapshot that is being written."""
    return snapshot_interval_versions + max(4, snapshot_interval_versions // 4)


class PoolSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # A full round computes for 0.7 to 0.8 of it. The slowest acks take about twice as long.
    target_round_seconds: float = 0.7
    # Minimum period between the starts of two rounds. Default: target_round_seconds / 7, or divided by
    # max_staleness_versions if that is smaller.
    min_round_seconds: float | UnsetType = UNSET
    # Time from `begin` to the end of the upload that the slowest supported device needs.
    max_upload_seconds: float = 10.0
    # Default: the versions that can commit in max_upload_seconds plus three full rounds.
    max_staleness_versions: int | UnsetType = UNSET
    # Silence after which a member counts as failed.
    peer_timeout_seconds: float = 0.8
    # Duration after which one disk or model operation counts as lagging. Default: six full rounds.
    lag_timeout_seconds: float | UnsetType = UNSET
    snapshot_interval_versions: int = 128
    # The training time between two generations of the checkpoints (journal/1380). 0 saves none.
    automatic_pin_seconds: float = 86_400.0
    # Under a backlog, a member computes this share of the tokens that it takes at the previous version,
    # instead of waiting for the update (journal/0243, 0390).
    max_stale_fraction: float = 0.25
    # "auto" multiplies in the fastest types that keep every scalar exact. "float32" also keeps the gradients
    # exact, at less than half the speed; use it as a reference for accuracy (journal/0654, 1430).
    precision: Literal["auto", "float32"] = "auto"

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            is_checked = type(value) in (int, float) and name not in (
                "max_staleness_versions",
                "max_stale_fraction",
            )
            if is_checked and (name, value) != ("automatic_pin_seconds", 0) and not 0 < value < math.inf:
                raise InvalidInputError(f"pool.{name}={value} must be positive and finite")
            if is_checked and value and not 1e-100 < value < 1e100:  # The derived values would overflow.
                raise InvalidInputError(f"pool.{name}={value} must be between 1e-100 and 1e100")
        if not 0 <= self.get_max_staleness_versions() <= _MAX_STALENESS_VERSIONS:
            raise InvalidInputError(
                f"pool.max_staleness_versions={self.get_max_staleness_versions()} must be between 0 and "
                f"{_MAX_STALENESS_VERSIONS}"
            )
        if not 0 <= self.max_stale_fraction <= 0.25:
            raise InvalidInputError(
                f"pool.max_stale_fraction={self.max_stale_fraction} must be from 0 to 0.25"
            )
        if self.get_min_round_seconds() > self.target_round_seconds:
            raise InvalidInputError(
                f"pool.min_round_seconds={self.min_round_seconds} must not exceed "
                f"target_round_seconds={self.target_round_seconds}"
            )
        if self.peer_timeout_seconds < _MIN_PEER_TIMEOUT_SECONDS:
            raise InvalidInputError(
                f"pool.peer_timeout_seconds={self.peer_timeout_seconds} must be at least "
                f"{_MIN_PEER_TIMEOUT_SECONDS}"
            )
        if self.get_lag_timeout_seconds() < 2 * self.target_round_seconds:
            raise InvalidInputError(
                f"pool.lag_timeout_seconds={self.lag_timeout_seconds} must be at least twice "
                f"target_round_seconds={self.target_round_seconds}, or a full round would count as lagging"
            )

    def get_min_round_seconds(self) -> float:
        if self.min_round_seconds is not UNSET:
            return self.min_round_seconds
        # Under a tight staleness bound, short rounds would make every ticket stale before its upload.
        version_count = 7 if self.max_staleness_versions is UNSET else self.max_staleness_versions
        return self.target_round_seconds / min(max(version_count, 1), 7)

    def get_max_staleness_versions(self) -> int:
        if self.max_staleness_versions is not UNSET:
            return self.max_staleness_versions
        max_age_seconds = self.max_upload_seconds + 3 * self.target_round_seconds
        return math.ceil(max_age_seconds / self.get_min_round_seconds())

    def get_grant_lifetime_seconds(self) -> float:
        """Return how long after a grant its upload may start, even if rounds commit as fast as they can."""
        max_age_seconds = self.get_max_staleness_versions() * self.get_min_round_seconds()
        return max(0.0, max_age_seconds - 3 * self.target_round_seconds)

    def get_lag_timeout_seconds(self) -> float:
        if self.lag_timeout_seconds is not UNSET:
            return self.lag_timeout_seconds
        return max(4.0, 6 * self.target_round_seconds)

    def get_request_timeout_seconds(self) -> float:
        """Return how long a server holds a request that waits for a commit before it refuses."""
        return max(10.0, 10 * self.target_round_seconds)
