"""What a member tells its server about itself and its peers, from the record and the heartbeats."""

from collections.abc import Collection, Mapping

from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.interface import MemberInfo, MemberState, MemberStatus
from splittune.replication.membership.checkpoint_copies import CheckpointCopies
from splittune.replication.membership.copies import count_copies
from splittune.replication.membership.lifecycle import Lifecycle, Phase
from splittune.replication.membership.supervisor import Supervisor
from splittune.replication.rounds.runner import EpochRunner


class PoolReport:
    def __init__(
        self, context: MemberContext, runner: EpochRunner, lifecycle: Lifecycle, supervisor: Supervisor
    ) -> None:
        self._context = context
        self._runner = runner
        self._lifecycle = lifecycle
        self._supervisor = supervisor

    def get_status(self) -> MemberStatus:
        context, runner = self._context, self._runner
        record = context.view.record
        if self._lifecycle.state.phase is Phase.STOPPED:
            state = MemberState.LEFT
        elif self._supervisor.is_copying_history:
            state = MemberState.COPYING_HISTORY
        elif context.info not in record.members:
            state = MemberState.JOINING if self._lifecycle.state.is_caught_up else MemberState.CATCHING_UP
        elif not self._supervisor.unavailable_reason and record.commit_epoch == record.epoch:
            state = MemberState.SERVING
        else:
            state = MemberState.RECONFIGURING
        return MemberStatus(
            member_id=context.info.member_id,
            pool_id=record.pool_id,
            state=state,
            detail=self._supervisor.unavailable_reason,
            epoch=record.epoch,
            version=context.replica.ledger.version,
            committed_version=record.version,
            committed_step_count=record.step_count,
            snapshot_version=record.snapshot_version,
            members=list(record.members),
            coordinator_rank=runner.coordinator_rank if runner.logged_epoch == record.epoch else 0,
            registered_members=context.view.get_registered_members(),
            copy_count=self.count_copies(context.peers.get_heartbeats()),
            policy=record.get_required_policy(context.settings),
            has_full_history=self._lifecycle.state.is_caught_up
            and self._supervisor.history_repair.gaps == (),
            aborted_round_count=runner.aborted_round_count,
        )

    def count_copies_on(self, servers: Collection[MemberInfo]) -> int:
        """Return the copy count of the last round, on the disks of this member and of servers."""
        heartbeats = self._context.peers.get_heartbeats()
        return self.count_copies({key: peer for key, peer in heartbeats.items() if peer.info in servers})

    def count_copies(self, peer_heartbeats: Mapping[str, Heartbeat]) -> int:
        context = self._context
        heartbeats = {**peer_heartbeats, context.info.member_id: self._supervisor.build_heartbeat()}
        return count_copies(context.view.record, heartbeats, context.replica.trainer.tile_sizes)

    def get_checkpoint_copies(self) -> CheckpointCopies:
        heartbeats = [*self._context.peers.get_heartbeats().values(), self._supervisor.build_heartbeat()]
        return CheckpointCopies(heartbeats, self._context.info.member_id)

    def get_member_urls(self) -> list[str]:
        """Return the distinct URLs of the epoch's members, in rank order."""
        return list(dict.fromkeys(info.url for info in self._context.view.record.members))

    def get_peer_loads(self) -> list[tuple[MemberInfo, bytes]]:
        """Return the load report of each other member that can take uploads."""
        members = set(self._context.view.record.members)
        return [
            (heartbeat.info, heartbeat.load_report)
            for heartbeat in self._context.peers.get_heartbeats().values()
            if heartbeat.info in members and heartbeat.is_eligible and not heartbeat.is_leaving
        ]

    def list_unavailable_servers(self) -> list[MemberInfo]:
        """Return the other servers that probably refuse steps: non-members, and `_list_stopped_members`."""
        view = self._context.view
        others = {*view.get_registered_members()} - {*view.record.members, self._context.info}
        return [*others, *self._list_stopped_members()]

    def has_pool_stopped(self) -> bool:
        """Return whether this server is in contact with most members, and they cannot serve either."""
        return 2 * (len(self._list_stopped_members()) + 1) > len(self._context.view.record.members)

    def _list_stopped_members(self) -> list[MemberInfo]:
        """Return the reachable members that cannot serve. In a minority, that is all of them."""
        members = self._context.view.record.members
        peers = [peer for peer in self._context.peers.get_heartbeats(0.5).values() if peer.info in members]
        is_minority = self._context.info in members and 2 * (len(peers) + 1) < len(members)
        return [peer.info for peer in peers if is_minority or not peer.is_eligible]
