"""Detects a job.toml that differs from the pool's in a setting on which replicated state depends."""

import asyncio
import logging
from typing import Any

import msgspec

from splittune.job.live_settings import LIVE_NAMES
from splittune.job.pool_settings import migrate_pool_section
from splittune.job.settings import JobSettings
from splittune.job.training_settings import Schedule
from splittune.replication.interface import PoolMismatchError
from splittune.replication.ports import MetadataStore, MetadataUnavailableError

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.5


async def check_shared_settings(settings: JobSettings, metadata: MetadataStore) -> bytes:
    """Record each setting that the store lacks, and return all. Raises PoolMismatchError if one differs."""
    key, values = get_settings_key(settings.job_id), build_shared_values(settings)
    while True:
        try:
            expected_values = _decode_values(key, stored := await metadata.get(key))
            compare_shared_values(values, expected_values)
            encoded = msgspec.json.encode(values | expected_values)
            if values.keys() <= expected_values.keys() or await metadata.compare_and_swap(
                key, stored, encoded
            ):
                return encoded
        except MetadataUnavailableError as error:
            _logger.warning("%s", error)
            await asyncio.sleep(_RETRY_SECONDS)


def encode_shared_settings(settings: JobSettings) -> bytes:
    return msgspec.json.encode(_select_shared_values(settings))


def build_shared_values(settings: JobSettings) -> dict[str, Any]:
    """Return the values with the types that they have after decoding."""
    return msgspec.json.decode(encode_shared_settings(settings), type=dict[str, Any])


async def store_shared_settings(job_id: str, encoded_settings: bytes, metadata: MetadataStore) -> None:
    await metadata.put(get_settings_key(job_id), encoded_settings)


def get_settings_key(job_id: str) -> str:
    return f"settings/{job_id}"


def _decode_values(key: str, stored: bytes | None) -> dict[str, Any]:
    try:
        return msgspec.json.decode(stored or b"{}", type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise PoolMismatchError(
            f"the metadata store's {key=} is damaged ({error}); run `splittune recover-metadata`"
        ) from error


def compare_shared_values(values: dict[str, Any], expected_values: dict[str, Any]) -> None:
    if "pool.precision" in expected_values:
        section = migrate_pool_section({"precision": expected_values["pool.precision"]})
        expected_values = expected_values | {"pool.precision": section["precision"]}
    for name, value in values.items():
        if value != (expected := expected_values.get(name, value)):
            remedy = "use `splittune set`" if name in LIVE_NAMES else "prepare a new job"
            raise PoolMismatchError(
                f"job.toml gives {name}={value}, but the pool started with {expected}; set it to that, "
                f"and {remedy} to change it"
            )


def _select_shared_values(settings: JobSettings) -> dict[str, Any]:
    """Timeouts are absent: they may differ between servers, so a rolling restart can change them."""
    sections: dict[str, msgspec.Struct] = {
        "training": settings.training,
        "architecture": settings.architecture,
    }
    values = {
        "format_version": settings.format_version,
        **{
            f"{section_name}.{name}": value
            for section_name, section in sections.items()
            for name, value in msgspec.to_builtins(section).items()
        },
        "training.token_budget": settings.training.get_token_budget(),
        "pool.max_staleness_versions": settings.pool.get_max_staleness_versions(),
        "pool.precision": settings.pool.precision,
    }
    if settings.training.schedule is Schedule.LINEAR:  # It keeps no average, and that default has changed.
        del values["training.average_power"]
    return values
