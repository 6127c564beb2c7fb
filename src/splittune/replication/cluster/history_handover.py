"""Delays a planned stop until servers that are not leaving hold this server's part of the step history.

A server marks its inventory as leaving before it asks for the others'. So of all holders of a step that stop
together, the last one to do so counts none of the others.

Only the number of absent servers distinguishes the removal of some from a stop of the whole pool, one server
after another. Without a limit, that would move the whole history to the last server (journal/0371).
"""

import asyncio
import logging
import math

from splittune.common.concurrency import get_time, run_until_first
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.placement import COPY_COUNT

_POOL_STOP_TIMEOUT_SECONDS = 20.0
_POLL_INTERVAL_SECONDS = 0.5
_CATCH_UP_POLL_INTERVAL_SECONDS = 0.05
_LOG_INTERVAL_SECONDS = 30.0
_logger = logging.getLogger(__name__)


async def wait_until_history_checked(context: MemberContext, timeout_seconds: float) -> None:
    """Wait until this server can offer its disk's steps to the others, which it cannot just after its start.

    Logs a warning if the wait ends earlier: by the timeout, a stop of the whole pool or a cancellation.
    """
    history, view, deadline = context.history, context.view, get_time() + timeout_seconds
    try:
        last_step_number = await history.store.files.get_last_step_number()
    except OSError:  # No other server can copy from this disk.
        return

    def is_checked() -> bool:
        return not last_step_number or (
            history.is_verified.is_set()
            and not view.is_starting
            and context.replica.ledger.step_count >= last_step_number
            and history.store.coverage.checked_count >= min(last_step_number, history.earlier_step_count)
        )

    try:
        while not is_checked() and get_time() < deadline:
            if not view.is_starting and _is_pool_stopping(context):
                break
            await asyncio.sleep(_CATCH_UP_POLL_INTERVAL_SECONDS)
    finally:
        if not is_checked():
            _warn_about_last_copy(context, "this server has not caught up")


async def hand_over_history(context: MemberContext, settled_server_count: int) -> None:
    """Return once this disk may be erased, or the whole pool is stopping. Set `history.is_leaving` first.

    settled_server_count is `HistoryRepair.settled_server_count`.
    """
    history, step_count = context.history, context.history.earlier_step_count
    if not (history.is_verified.is_set() and step_count):
        return
    # Servers that stop together must exit together, to confirm each other's copies of the last version.
    pool_stop = context.peers.membership_signal.wait_until(lambda: _is_pool_stopping(context))
    if await run_until_first(pool_stop, _wait_for_copies(context, step_count, settled_server_count)):
        _warn_about_last_copy(context, "most of the pool is stopping or unreachable")


async def _wait_for_copies(context: MemberContext, step_count: int, settled_server_count: int) -> bool:
    """Wait until other servers hold this disk's steps up to step_count. Return True after a timeout."""
    history, deadline, next_log_time = context.history, math.inf, 0.0
    while get_time() < deadline:
        successor_count = len(history.list_staying_peers())
        absent_count = settled_server_count - successor_count
        # With two copies, a rolling restart need not wait, and the pool still survives the loss of a disk.
        copy_count = 2 if successor_count > 1 and absent_count <= COPY_COUNT else 1
        survey = await history.survey_copies()
        if not (pending_count := survey.count_steps_to_hand_over(context.info, step_count, copy_count)):
            return False
        if successor_count and absent_count <= max(COPY_COUNT, successor_count):
            deadline = math.inf
        else:
            deadline = min(deadline, get_time() + _POOL_STOP_TIMEOUT_SECONDS)
        if get_time() >= next_log_time:
            next_log_time = get_time() + _LOG_INTERVAL_SECONDS
            _logger.warning(
                "delaying the stop until %d steps of the history have copy_count=%d on other servers",
                pending_count,
                copy_count,
            )
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    return True


def _is_pool_stopping(context: MemberContext) -> bool:
    return all(peer.is_leaving for peer in context.peers.get_heartbeats().values())


def _warn_about_last_copy(context: MemberContext, reason: str) -> None:
    _logger.warning(
        "%s, so this disk may hold the last copy of some step history; keep it until "
        "`splittune check-removal %s` succeeds",
        reason,
        context.info.member_id,
    )
