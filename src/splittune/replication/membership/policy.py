"""Explains an unmet durability policy, and changes the policy for an operator (journal/1310).

A change needs no round, since the pool may be unable to run one. It raises the epoch, so that the members of
one epoch write the same policy into their manifests.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from splittune.common.errors import InvalidInputError
from splittune.protocol.durability import ZONE_COUNT, get_attainable_policy, is_durable
from splittune.protocol.operator import PolicyRequest, PoolSize, ShrinkRequest
from splittune.replication.context import MemberContext
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import MemberInfo, PoolUnavailableError

_logger = logging.getLogger(__name__)


def describe_unmet_policy(context: MemberContext) -> str:
    """Return the cause and the remedy if this server and its working peers cannot meet the policy."""
    view, heartbeats = context.view, context.peers.get_heartbeats()
    # A live server that this one does not hear may be working on the other side of a partition.
    unheard_ids = view.get_live_member_ids() - heartbeats.keys() - {context.info.member_id}
    zones = [info.zone for info in view.get_registered_members() if info.member_id in unheard_ids]
    zones += [context.info.zone, *(peer.info.zone for peer in heartbeats.values() if peer.is_eligible)]
    policy = view.record.get_required_policy(context.settings)
    if not view.has_grace_period_elapsed or is_durable(zones, policy):
        return ""
    message = (
        f"the pool acks only with {policy.describe_counts()}, and the working servers allow "
        f"{get_attainable_policy(zones).describe_counts()}; it resumes when servers return or join"
    )
    if len(zones) >= context.settings.min_member_count:
        message += f", or after `splittune shrink --server-count {len(zones)}`"
    return message


async def shrink_pool(context: MemberContext, request: ShrinkRequest) -> PoolSize:
    """Lower the policy to what request.server_count servers can meet, until the pool grows again."""

    def shrink_record(record: PoolRecord) -> PoolRecord:
        servers = _list_non_draining_servers(context)
        # Servers that are counted but not running may be in any zone.
        zone_count = len({s.zone for s in servers}) if len(servers) == request.server_count else ZONE_COUNT
        shrunk = record.shrink_pool(request.server_count, zone_count)
        if shrunk != record and record.epoch == request.epoch and len(servers) > request.server_count:
            raise InvalidInputError(
                f"server_count={request.server_count} is less than the {len(servers)} running servers "
                f"({', '.join(sorted(s.member_id for s in servers))}); stop the others first"
            )
        return shrunk

    return await _change_record(context, request.epoch, shrink_record)


async def set_policy(context: MemberContext, request: PolicyRequest) -> PoolSize:
    def configure_record(record: PoolRecord) -> PoolRecord:
        policy = record.get_policy().configure_counts(request.min_copy_count, request.min_zone_count)
        zones = [member.zone for member in record.members]
        if zones and not is_durable(zones, policy.current):  # They would run the next epoch.
            raise InvalidInputError(
                f"the members allow only {get_attainable_policy(zones).describe_counts()}; "
                f"add servers before you require {policy.current.describe_counts()}"
            )
        return record if policy == record.get_policy() else replace(record.store_policy(), policy=policy)

    return await _change_record(context, request.epoch, configure_record)


async def _change_record(
    context: MemberContext, epoch: int, change: Callable[[PoolRecord], PoolRecord]
) -> PoolSize:
    """Raises InvalidInputError, PoolUnavailableError or MetadataUnavailableError."""
    if not context.view.has_grace_period_elapsed:  # Running peers may not have sent a heartbeat yet.
        raise PoolUnavailableError("this server has only just reached the metadata store")
    while (changed := change(record := await context.view.read_record())) != record:
        if record.epoch != epoch:
            raise InvalidInputError(
                f"the pool went from {epoch=} to epoch={record.epoch} during the request; "
                "check its status and repeat the command"
            )
        if await context.view.swap_record(record, replace(changed, epoch=epoch + 1)):
            _logger.warning("an operator changed the pool's size or policy: %s", changed.get_policy())
            break
    policy = changed.get_required_policy(context.settings)
    return PoolSize(
        server_count=changed.get_peak_member_count(),
        min_member_count=policy.min_copy_count,
        min_zone_count=policy.min_zone_count,
    )


def _list_non_draining_servers(context: MemberContext) -> list[MemberInfo]:
    """Return the running servers that are not leaving, members or not; if there are none, this one."""
    infos = [peer.info for peer in context.peers.get_heartbeats().values() if not peer.is_leaving]
    return infos if infos and context.history.is_leaving else [context.info, *infos]
