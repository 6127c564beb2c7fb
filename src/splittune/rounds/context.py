"""The components that the parts of one member share."""

from dataclasses import dataclass

from splittune.rounds.activity import ActivityMonitor
from splittune.rounds.history import StepHistory
from splittune.rounds.interface import MemberInfo, MemberSettings, StepSource
from splittune.rounds.peers import Peers
from splittune.rounds.pool_view import PoolView
from splittune.rounds.replica import Replica
from splittune.rounds.waiting import ChangeSignal
from splittune.storage.round_log import RoundLog
from splittune.storage.spilled_tiles import SpilledTiles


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
    log: RoundLog
    spilled_tiles: SpilledTiles
    history: StepHistory
