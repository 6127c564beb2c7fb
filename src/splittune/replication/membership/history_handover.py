"""Delays a planned stop until servers that are not leaving hold this server's part of the step history.

A server marks its inventory as leaving before it asks for the others'. So of all holders of a step that stop
together, the last one to do so counts none of the others.

The wait continues while the staying servers copy, however few they are. It ends at once if all servers stop.
Its checkpoints are handed over in the same way (journal/0371, 0565).
"""

import asyncio
import logging
import math
from collections.abc import Callable, Set

from splittune.common.concurrency import get_time, run_until_first
from splittune.protocol.durability import COPY_COUNT
from splittune.replication.context import MemberContext

# Both are times without progress. The first applies if most of the pool is absent, and the second only once
# staying servers have one copy of everything.
_POOL_STOP_TIMEOUT_SECONDS = 20.0
SPARE_COPY_TIMEOUT_SECONDS = 600.0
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


async def hand_over_history(
    context: MemberContext, settled_server_count: int, list_checkpoints: Callable[[], Set[int]]
) -> None:
    """Wait until this disk may be erased, or the whole pool is stopping. Set `history.is_leaving` first.

    settled_server_count is `HistoryRepair.settled_server_count`. list_checkpoints returns the versions of
    this disk's checkpoints.
    """
    history, step_count = context.history, context.history.earlier_step_count
    if not (history.is_verified.is_set() and (step_count or list_checkpoints())):
        return
    # Servers that stop together must exit together, to confirm each other's copies of the last version.
    is_copied = await run_until_first(
        _wait_for_pool_stop(context),
        _wait_for_copies(context, step_count, settled_server_count, list_checkpoints),
    )
    if not is_copied:
        _warn_about_last_copy(context, "most of the pool is stopping, unreachable or unable to copy")


async def _wait_for_pool_stop(context: MemberContext) -> bool:
    await context.peers.membership_signal.wait_until(lambda: _is_pool_stopping(context))
    return False


async def _wait_for_copies(
    context: MemberContext,
    step_count: int,
    settled_server_count: int,
    list_checkpoints: Callable[[], Set[int]],
) -> bool:
    """Return True once other servers hold this disk's steps up to step_count, or False at a timeout."""
    history, next_log_time = context.history, 0.0
    previous_count, progress_time, majority_time = math.inf, get_time(), get_time()

    def lacks_checkpoint_copies(copy_count: int) -> bool:
        peers = context.peers.get_heartbeats().values()
        return any(
            sum(version in peer.checkpoint_versions and not peer.is_leaving for peer in peers) < copy_count
            for version in list_checkpoints()
        )

    while True:
        # A server with a working disk can copy once it has caught up, or reaches the metadata store again.
        peers = context.peers.get_heartbeats().values()
        successor_count = sum(
            (peer.is_eligible or peer.has_intact_log) and not peer.is_leaving for peer in peers
        )
        absent_count = settled_server_count - successor_count
        # With two copies, a rolling restart need not wait, and the pool still survives the loss of a disk.
        copy_count = 2 if successor_count > 1 and absent_count <= COPY_COUNT else 1
        survey = await history.survey_copies()
        pending_count = survey.count_steps_to_hand_over(context.info, step_count, copy_count)
        if not (pending_count or lacks_checkpoint_copies(copy_count)):
            return True
        # The staying servers may first copy the shares of other leaving ones.
        if (total_count := survey.count_pending_copies(step_count, COPY_COUNT)) < previous_count:
            progress_time = get_time()
        previous_count = total_count
        if successor_count and absent_count <= max(COPY_COUNT, successor_count):
            has_last_copy = survey.count_steps_to_hand_over(context.info, step_count, 1) > 0
            deadline = math.inf if has_last_copy else progress_time + SPARE_COPY_TIMEOUT_SECONDS
            majority_time = get_time()
        else:
            deadline = max(progress_time, majority_time) + _POOL_STOP_TIMEOUT_SECONDS
        if successor_count and lacks_checkpoint_copies(1):  # A download in progress is not observable.
            progress_time = get_time()
        elif get_time() >= deadline:
            return False
        if get_time() >= next_log_time:
            next_log_time = get_time() + _LOG_INTERVAL_SECONDS
            _logger.warning(
                "delaying the stop until %d steps of the history and any checkpoints have "
                "copy_count=%d on other servers, or all servers are stopping",
                pending_count,
                copy_count,
            )
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


def _is_pool_stopping(context: MemberContext) -> bool:
    return all(peer.is_leaving for peer in context.peers.get_heartbeats().values())


def _warn_about_last_copy(context: MemberContext, reason: str) -> None:
    _logger.warning(
        "%s, so this disk may hold the last copy of some step history or checkpoint; keep it until "
        "`splittune check-removal %s` succeeds",
        reason,
        context.info.member_id,
    )
