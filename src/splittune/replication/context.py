"""The components that the parts of one member share."""

from dataclasses import dataclass

from splittune.common.concurrency import ChangeSignal
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.peers import Peers
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.history.step_history import StepHistory
from splittune.replication.interface import MemberInfo, MemberSettings, StepSource
from splittune.replication.state.replica import Replica
from splittune.replication.storage.committed_log import CommittedLog
from splittune.replication.storage.log_writer import LogWriter
from splittune.replication.storage.monitored_disk import MonitoredDisk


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
    disk: MonitoredDisk
    log: RoundLog
    committed_log: CommittedLog
    log_writer: LogWriter
    history: StepHistory

    def get_coverages(self) -> dict[str, LogCoverage]:
        """Return what the logs of this server and of its reachable peers contain, by member id."""
        coverages = {key: peer.log_coverage for key, peer in self.peers.get_heartbeats().items()}
        return coverages | {self.info.member_id: self.committed_log.get_coverage(self.view.record)}
