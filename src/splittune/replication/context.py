"""The components that the parts of one member share."""

from dataclasses import dataclass

from splittune.replication.activity import ActivityMonitor
from splittune.replication.history import StepHistory
from splittune.replication.interface import MemberInfo, MemberSettings, StepSource
from splittune.replication.optimizer_states import OptimizerStates
from splittune.replication.peers import Peers
from splittune.replication.pool_view import PoolView
from splittune.replication.replica import Replica
from splittune.replication.storage.round_log import RoundLog
from splittune.replication.storage.spilled_tiles import SpilledTiles
from splittune.replication.waiting import ChangeSignal


@dataclass(frozen=True, kw_only=True)
class MemberContext:
    settings: MemberSettings
    info: MemberInfo
    step_source: StepSource
    signal: ChangeSignal
    activity: ActivityMonitor
    view: PoolView
    peers: Peers
    replica: Replica
    optimizer_states: OptimizerStates
    log: RoundLog
    spilled_tiles: SpilledTiles
    history: StepHistory
