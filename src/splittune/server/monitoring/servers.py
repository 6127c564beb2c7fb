"""Fetches the servers' reports, and decides which absent servers the status still lists.

It lists as many servers as the pool has had members, so an absent one stays until another replaces it or
an operator shrinks the pool (journal/0177).
"""

import asyncio
import time
from collections.abc import Collection

import msgspec

from splittune.protocol.status import PoolStatus, ServerStatus
from splittune.replication.interface import MemberInfo
from splittune.server.monitoring.reports import ServerReport, ServerReporter
from splittune.server.monitoring.server_registry import MAX_WRITE_INTERVAL_SECONDS, ServerRegistry
from splittune.server.peers import LOCAL_STATUS_PATH, PEER_ERRORS, REPORT_PATH, PeerClient

SOURCE_TIMEOUT_SECONDS = 1.5


class ServerPoller:
    def __init__(
        self, info: MemberInfo, reporter: ServerReporter, peers: PeerClient, registry: ServerRegistry
    ) -> None:
        self._info = info
        self._reporter = reporter
        self._peers = peers
        self._registry = registry

    async def fetch_reports(self, max_distance: int | None = None) -> list[ServerReport]:
        """Return the reports of the servers that answer, which include this one.

        max_distance selects the servers that are so close to this one in the cyclic order of their ids.
        """
        infos, member_ids = self._get_servers()
        if max_distance is not None:
            ids = sorted(infos)
            index = ids.index(self._info.member_id)
            ids = [ids[(index + offset) % len(ids)] for offset in range(-max_distance, max_distance + 1)]
            infos = {key: infos[key] for key in ids}
        listed_ids = {*self._select_ids(set(member_ids), infos), self._info.member_id}
        fetches = [
            self._fetch_report(info)
            for member_id, info in sorted(infos.items())
            if member_id in listed_ids or not self._is_long_absent(info)
        ]
        reports = [report for report in await asyncio.gather(*fetches) if report]
        self._reporter.statistics.site_refusals.observe_reports(
            {report.member_id: report.site_refusals for report in reports},
            self._registry.get_refusal_counts(),
        )
        return reports

    def build_statuses(self, reports: Collection[ServerReport]) -> list[ServerStatus]:
        infos, member_ids = self._get_servers()
        reports_by_id = {report.member_id: report for report in reports}
        coordinator_rank = self._reporter.member.get_status().coordinator_rank
        statuses = []
        for member_id in sorted({*self._select_ids(set(member_ids), infos), *reports_by_id}):
            report, entry = reports_by_id.get(member_id), self._registry.entries.get(member_id)
            if (source := infos.get(member_id) or entry) is None:
                continue  # It left during this collection.
            # A planned stop removes the registration, unless the pool still needs the server's disk.
            is_stopped = member_id not in infos or self._registry.has_planned_stop(infos[member_id])
            statuses.append(
                ServerStatus(
                    member_id=member_id,
                    url=source.url,
                    zone=source.zone,
                    release=report.release if report else entry.release if entry else "",
                    state=report.state if report else "stopped" if is_stopped else "unreachable",
                    detail=report.detail if report else "",
                    is_coordinator=member_id in member_ids[coordinator_rank : coordinator_rank + 1],
                    figures=report.figures if report else None,
                )
            )
        return statuses

    async def fetch_status(self, member_id: str) -> PoolStatus | None:
        """Return the status that another server builds from its own ledger, if it answers."""
        if (info := self._get_servers()[0].get(member_id)) is None:
            return None
        timeout_seconds = 3 * SOURCE_TIMEOUT_SECONDS  # It waits for its own sources.
        try:
            async with self._peers.send_request("GET", info, LOCAL_STATUS_PATH, timeout_seconds) as response:
                return msgspec.json.decode(await response.read(), type=PoolStatus)
        except (*PEER_ERRORS, msgspec.DecodeError):
            return None

    def _get_servers(self) -> tuple[dict[str, MemberInfo], list[str]]:
        """Return the registered servers by id, and the ids of the epoch's members in rank order."""
        status = self._reporter.member.get_status()
        registered_members = status.registered_members or self._registry.registered_members
        infos = {info.member_id: info for info in [*status.members, *registered_members, self._info]}
        return infos, [info.member_id for info in status.members]

    def _select_ids(self, present_ids: set[str], registered_ids: Collection[str]) -> set[str]:
        """Return present_ids and the other servers that were members last, up to the expected count."""
        seen = {key: (entry.epoch, entry.unix_time) for key, entry in self._registry.entries.items()}
        absent_ids = sorted({*seen, *registered_ids} - present_ids)
        absent_ids.sort(key=lambda key: seen.get(key, (0, 0.0)), reverse=True)
        return {*present_ids, *absent_ids[: max(0, self._registry.expected_server_count - len(present_ids))]}

    def _is_long_absent(self, info: MemberInfo) -> bool:
        """Whether asking for its report would only delay the status by a timeout."""
        entry = self._registry.entries.get(info.member_id)
        return (
            entry is not None
            and entry.incarnation == info.incarnation
            and time.time() - entry.unix_time > 3 * MAX_WRITE_INTERVAL_SECONDS
            and entry.epoch < self._reporter.member.get_status().epoch
        )

    async def _fetch_report(self, info: MemberInfo) -> ServerReport | None:
        if info is self._info:
            return self._reporter.build_report()
        try:
            async with self._peers.send_request("GET", info, REPORT_PATH, SOURCE_TIMEOUT_SECONDS) as response:
                report = msgspec.msgpack.decode(await response.read(), type=ServerReport)
        except (*PEER_ERRORS, msgspec.DecodeError):
            return None
        # A replacement with another member id may have taken over the URL.
        return report if report.member_id == info.member_id else None
