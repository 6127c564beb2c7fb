"""Delays a planned stop while other servers still copy the step history, which cannot be recomputed."""

import asyncio
import logging
import time

from splittune.rounds.interface import MemberState
from splittune.rounds.placement import COPY_COUNT
from splittune.server.services import Services

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.5
_LOG_INTERVAL_SECONDS = 30.0


async def wait_for_history_copies(services: Services) -> None:
    """Return once 3 other serving members, or all of them, hold the history, or this one cannot help."""
    next_log_time = 0.0
    while services.member.is_serving and services.member.get_status().has_full_history:
        has_history_by_id = {
            server.member_id: server.figures.has_full_history
            for server in (await services.status.collect_status()).servers
            if server.figures
            and server.member_id != services.info.member_id
            and server.state in (MemberState.SERVING, MemberState.REGROUPING)
        }
        if sum(has_history_by_id.values()) >= min(COPY_COUNT, len(has_history_by_id)):
            if has_history_by_id:
                return
            break
        if time.monotonic() >= next_log_time:
            next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
            member_ids = ", ".join(key for key, has_history in has_history_by_id.items() if not has_history)
            _logger.warning("delaying the stop until the step history is copied to %s", member_ids)
        await asyncio.sleep(_POLL_SECONDS)
    _logger.warning(
        "no other server has confirmed a full copy of the step history; keep this data directory until "
        "`splittune check-removal %s` succeeds",
        services.info.member_id,
    )
