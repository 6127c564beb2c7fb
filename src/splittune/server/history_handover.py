"""Delays a planned stop while other servers still copy the step history or an operator's pin.

The server keeps serving meanwhile. Once it has left, `hand_over_history` waits for its own share's copies.
"""

import asyncio
import logging
import time

from splittune.protocol.durability import get_attainable_policy, is_durable
from splittune.protocol.status import ServerMetrics
from splittune.replication.interface import MemberState
from splittune.replication.membership.history_handover import SPARE_COPY_TIMEOUT_SECONDS
from splittune.server.services import Services

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.5
_LOG_INTERVAL_SECONDS = 30.0


async def wait_for_history_copies(services: Services) -> None:
    """Return once enough other servers have their shares and the pin, or this one cannot help."""
    next_log_time, deadline = 0.0, time.monotonic() + SPARE_COPY_TIMEOUT_SECONDS
    while services.member.get_status().state not in (MemberState.CATCHING_UP, MemberState.COPYING_HISTORY):
        own_figures = services.status.reporter.build_report().figures
        pinned = services.member.ledger.control.pinned_checkpoint
        has_pin = own_figures.has_pinned_checkpoint and pinned is not None and not pinned.is_automatic
        if services.member.history_repair.gaps is None and not has_pin:
            break
        servers = (await services.status.collect_local_status()).servers
        # A server with a failed disk will copy nothing.
        peer_ids = {info.member_id for info in services.member.history.list_current_peers()}
        servers = [server for server in servers if server.member_id in peer_ids]
        copying_ids = [server.member_id for server in servers if server.state == MemberState.COPYING_HISTORY]
        if not services.member.is_serving and not copying_ids:
            break
        has_copy_by_id = dict.fromkeys(copying_ids, False) | {
            server.member_id: _has_copies(server.figures, own_figures, has_pin)
            for server in servers
            if server.figures
            and server.member_id != services.info.member_id
            and server.state in (MemberState.SERVING, MemberState.RECONFIGURING)
        }
        zones = {server.member_id: server.zone for server in servers if server.member_id in has_copy_by_id}
        holder_zones = [zone for member_id, zone in zones.items() if has_copy_by_id[member_id]]
        if is_durable(holder_zones, get_attainable_policy(zones.values())):
            if has_copy_by_id:
                return
            break
        if time.monotonic() >= deadline:
            return
        if time.monotonic() >= next_log_time:
            next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
            member_ids = ", ".join(key for key, has_copy in has_copy_by_id.items() if not has_copy)
            _logger.warning(
                "delaying the stop until the step history and any pinned checkpoint are copied to %s",
                member_ids,
            )
        await asyncio.sleep(_POLL_SECONDS)
    copies, own_id = services.member.get_checkpoint_copies(), services.info.member_id
    if any(
        copies.list_holder_ids(version) == [own_id] for version in services.checkpoints.list_held_versions()
    ):
        _logger.warning(
            "no other server has confirmed a copy of some checkpoint; keep this data directory until "
            "`splittune check-removal %s` succeeds",
            services.info.member_id,
        )


def _has_copies(figures: ServerMetrics, own_figures: ServerMetrics, has_pin: bool) -> bool:
    """Return whether a peer has copied its share of the history, and the pin if this server has it."""
    has_history = (
        figures.has_full_history
        or figures.missing_step_count is not None
        or own_figures.missing_step_count is None
    )
    return has_history and figures.has_pinned_checkpoint >= has_pin
