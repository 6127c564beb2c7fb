"""Detects a job.toml that differs from the pool's in a setting on which replicated state depends."""

import asyncio
import logging
from typing import Any

import msgspec

from splittune.job.settings import JobSettings
from splittune.replication.interface import PoolMismatchError
from splittune.replication.ports import MetadataStore, MetadataUnavailableError

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.5


async def check_shared_settings(settings: JobSettings, metadata: MetadataStore) -> None:
    """Record the settings at the job's first start, and afterwards raise PoolMismatchError if they differ."""
    key, encoded = f"settings/{settings.job_id}", msgspec.json.encode(_select_shared_values(settings))
    while True:
        try:
            if (stored := await metadata.get(key)) is not None:
                break
            await metadata.compare_and_swap(key, None, encoded)
        except MetadataUnavailableError as error:
            _logger.warning("%s", error)
            await asyncio.sleep(_RETRY_SECONDS)
    expected_values = msgspec.json.decode(stored)
    for name, value in msgspec.json.decode(encoded).items():
        if value != (expected := expected_values.get(name, value)):
            remedy = "use `splittune extend`" if name == "training.token_budget" else "prepare a new job"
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
    return {
        "format_version": settings.format_version,
        **{
            f"{section_name}.{name}": value
            for section_name, section in sections.items()
            for name, value in msgspec.to_builtins(section).items()
        },
        "training.token_budget": settings.training.get_token_budget(),
        "pool.max_staleness_versions": settings.pool.get_max_staleness_versions(),
        "pool.precision": settings.pool.precision,
        "pool.uses_midpoint_gradient": settings.pool.uses_midpoint_gradient,
    }
