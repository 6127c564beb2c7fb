"""Each server's record in the metadata store, which lets the status name it after it has gone."""

import asyncio
import contextlib
import importlib.metadata
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Literal

import msgspec

from splittune.common.concurrency import run_until_first
from splittune.replication.cluster.pool_view import decode_registration
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.pool_record import (
    MEMBER_KEY_PREFIXES,
    POOL_KEY,
    REGISTRY_PREFIX,
    decode_record,
)
from splittune.replication.interface import MemberInfo
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore, MetadataUnavailableError
from splittune.server.statistics.site_refusals import SiteCounts, SiteRefusals

MAX_WRITE_INTERVAL_SECONDS = 60.0
_MIN_WRITE_INTERVAL_SECONDS = 3.0  # Unless the epoch changes.
_POLL_SECONDS = 0.5
_MAX_OBSERVER_DISTANCE = 3  # So many servers on each side keep the counts that a server cannot store.
_MIN_REMOVED_AGE_SECONDS = 24 * 3600
_PREFIX = "roster/"  # The stored keys keep this name.


class ServerRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    member_id: str
    incarnation: str
    url: str
    zone: str
    release: str
    epoch: int  # The last in which it was a member, or 0. Before release 0.3.1, the last that it saw.
    unix_time: float
    site_refusal_counts: SiteCounts  # Over all runs of this server.
    history_gaps_checksum: bytes = b""  # See `_hash_history_gaps`.
    is_stopped: bool = False  # That incarnation ended with a planned stop.


class ServerRegistry:
    def __init__(self, metadata: MetadataStore) -> None:
        self.release = importlib.metadata.version("splittune")
        self.entries: dict[str, ServerRecord] = {}  # By member id.
        self.expected_server_count = 0  # The most members since the pool was created or shrunk.
        # A member follows the registrations itself, but only once it has written its own.
        self.registered_members: list[MemberInfo] = []
        self._metadata = metadata

    async def refresh_entries(self) -> None:
        """Raises MetadataUnavailableError."""
        if record := (await self._metadata.get_prefix(POOL_KEY)).get(POOL_KEY):
            self.expected_server_count = decode_record(record).get_peak_member_count()
        values = (await self._metadata.get_prefix(_PREFIX)).values()
        self.entries = {entry.member_id: entry for entry in map(_decode_entry, values) if entry}
        if any(entry.is_stopped for entry in self.entries.values()):
            await self.refresh_registrations()  # A member's copy may lack a restart.

    def has_planned_stop(self, info: MemberInfo) -> bool:
        """Return whether that process recorded a planned stop, and no other has registered in its place."""
        entry = self.entries.get(info.member_id)
        infos = [info, *(other for other in self.registered_members if other.member_id == info.member_id)]
        return (
            entry is not None and entry.is_stopped and {i.incarnation for i in infos} == {entry.incarnation}
        )

    async def refresh_registrations(self) -> None:
        """Raises MetadataUnavailableError."""
        values = (await self._metadata.get_prefix(REGISTRY_PREFIX)).values()
        self.registered_members = [entry.info for entry in map(decode_registration, values) if entry]

    def list_servers_with_same_gaps(self, member: Member) -> list[str]:
        """Return the servers, also stopped ones, that last reported the gaps of member's history."""
        checksum = _hash_history_gaps(member)
        return [
            key for key, entry in self.entries.items() if checksum and entry.history_gaps_checksum == checksum
        ]

    def get_refusal_counts(self) -> dict[str, SiteCounts]:
        """Return the stored counts by member id, as of the last `refresh_entries`."""
        return {key: entry.site_refusal_counts for key, entry in self.entries.items()}

    async def put_entry(self, entry: ServerRecord) -> None:
        """Raises MetadataUnavailableError."""
        await self._metadata.put(_PREFIX + entry.member_id, msgspec.msgpack.encode(entry))

    async def raise_refusal_counts(self, member_id: str, min_counts: Counter[str]) -> None:
        """Raise the counts in another server's entry, if it has one. Raises MetadataUnavailableError."""
        key = _PREFIX + member_id
        while (value := await self._metadata.get(key)) and (entry := _decode_entry(value)):
            counts = Counter(entry.site_refusal_counts) | min_counts
            raised = msgspec.structs.replace(entry, site_refusal_counts=dict(counts))
            if raised == entry or await self._metadata.compare_and_swap(
                key, value, msgspec.msgpack.encode(raised)
            ):
                self.entries = self.entries | {member_id: raised}
                return

    async def remove_old_entries(self, member_ids: set[str], refusal_counts: Counter[str]) -> None:
        """Delete the keys of long-absent servers that the status cannot list, and take over their refusals.

        A running server writes its keys again, so a wrong clock loses nothing.
        """
        # A server that crashed before it stored its entry gets one, from which its age counts.
        registered_ids = {
            key.removeprefix(REGISTRY_PREFIX) for key in await self._metadata.get_prefix(REGISTRY_PREFIX)
        }
        for member_id in sorted(registered_ids - self.entries.keys() - member_ids):
            entry = ServerRecord(
                member_id=member_id,
                incarnation="",
                url="",
                zone="",
                release="",
                epoch=0,
                unix_time=time.time(),
                site_refusal_counts={},
            )
            await self._metadata.compare_and_swap(_PREFIX + member_id, None, msgspec.msgpack.encode(entry))
        entries = [entry for entry in self.entries.values() if entry.member_id not in member_ids]
        entries.sort(key=lambda entry: (entry.epoch, entry.unix_time), reverse=True)
        for entry in entries[self.expected_server_count :]:
            if time.time() - entry.unix_time > _MIN_REMOVED_AGE_SECONDS:
                key, emptied = (
                    _PREFIX + entry.member_id,
                    msgspec.structs.replace(entry, site_refusal_counts={}),
                )
                # Of servers that start together, only one takes the counts.
                if await self._metadata.compare_and_swap(key, *map(msgspec.msgpack.encode, (entry, emptied))):
                    refusal_counts.update(entry.site_refusal_counts)
                    # The entry is last, so that the next server resumes an interrupted removal.
                    for prefix in (*MEMBER_KEY_PREFIXES, _PREFIX):
                        await self._metadata.delete(prefix + entry.member_id)


class RecordPublisher:
    """Keeps this server's entry current, and stores the refusal counts that crashed servers could not."""

    def __init__(
        self,
        registry: ServerRegistry,
        member: Member,
        info: MemberInfo,
        refusals: SiteRefusals,
        poll_peers: Callable[[int], Awaitable[object]],
    ) -> None:
        """poll_peers is `ServerPoller.fetch_reports`, which calls `refusals.observe_reports`."""
        self._registry = registry
        self._member = member
        self._info = info
        self._refusals = refusals
        self._poll_peers = poll_peers
        self._epoch = 0  # See `ServerRecord.epoch`.
        self._entry: ServerRecord | None = None  # The last that this process stored.
        self._write_time = -math.inf

    async def publish_forever(self) -> None:
        await run_until_first(self._store_entries_forever(), self._poll_peers_during_outages())

    async def store_entry(self, *, is_stopped: bool = False) -> None:
        """Write this server's entry if that is due. Raises MetadataUnavailableError."""
        if not (status := self._member.get_status()).pool_id:
            return
        info, refusals = self._info, self._refusals
        if not refusals.includes_earlier_runs:
            await self._load_previous_entry()
        self._epoch = status.epoch if info in status.members else min(self._epoch, status.epoch)
        entry = ServerRecord(
            member_id=info.member_id,
            incarnation=info.incarnation,
            url=info.url,
            zone=info.zone,
            release=self._registry.release,
            epoch=self._epoch,
            unix_time=time.time(),
            site_refusal_counts=dict(refusals.counts),
            history_gaps_checksum=_hash_history_gaps(self._member),
            is_stopped=is_stopped,
        )
        if is_stopped or time.monotonic() - self._write_time >= self._get_write_interval(entry):
            await self._registry.put_entry(entry)
            self._entry, self._write_time = entry, time.monotonic()

    def _get_write_interval(self, entry: ServerRecord) -> float:
        last = self._entry
        if not last or (last.epoch, last.history_gaps_checksum) != (entry.epoch, entry.history_gaps_checksum):
            return 0.0
        is_current = last.site_refusal_counts == entry.site_refusal_counts
        return MAX_WRITE_INTERVAL_SECONDS if is_current else _MIN_WRITE_INTERVAL_SECONDS

    async def _load_previous_entry(self) -> None:
        registry, refusals, member_id = self._registry, self._refusals, self._info.member_id
        # A peer forgets the unstored counts only after it has stored them, so the store is read second.
        await self._poll_peers(_MAX_OBSERVER_DISTANCE)
        await self._store_peer_counts()
        await registry.refresh_entries()
        previous = registry.entries.get(member_id)
        self._epoch = previous.epoch if previous else 0
        refusals.add_earlier_runs(previous.site_refusal_counts if previous else {})
        member_ids = {member_id, *(info.member_id for info in self._member.get_status().members)}
        await registry.remove_old_entries(member_ids, refusals.counts)

    async def _store_peer_counts(self) -> None:
        unstored_counts = self._refusals.unstored_counts
        for member_id, counts in list(unstored_counts.items()):
            await self._registry.raise_refusal_counts(member_id, counts)
            if unstored_counts[member_id] == counts:
                del unstored_counts[member_id]

    async def _store_entries_forever(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                await self.store_entry()
                await self._store_peer_counts()

    async def _poll_peers_during_outages(self) -> None:
        """If the metadata store is unreachable, no server is serving, and none can store its counts."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if not self._member.is_serving:
                await self._poll_peers(_MAX_OBSERVER_DISTANCE)
                self._refusals.keep_reported_counts(self._registry.get_refusal_counts())
                await asyncio.sleep(_MIN_WRITE_INTERVAL_SECONDS - _POLL_SECONDS)


def _decode_entry(value: bytes) -> ServerRecord | None:
    try:
        return msgspec.msgpack.decode(value, type=ServerRecord)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None  # A running server writes its entry again.


def _hash_history_gaps(member: Member) -> bytes:
    """Return a checksum of the steps that member lacks; empty if there are none or it does not know."""
    gaps = member.history_repair.gaps
    return compute_checksum(msgspec.msgpack.encode(gaps)) if gaps else b""
