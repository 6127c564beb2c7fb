"""Each server's record in the metadata store, which lets the status name it after it has gone."""

import asyncio
import contextlib
import importlib.metadata
import math
import time
from collections import Counter
from typing import Literal

import msgspec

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

MAX_WRITE_INTERVAL_SECONDS = 60.0
_MIN_WRITE_INTERVAL_SECONDS = 3.0  # Unless the epoch changes.
_POLL_SECONDS = 0.5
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
    site_refusal_counts: dict[str, int]  # Over all runs of this server.
    history_gaps_checksum: bytes = b""  # See `_hash_history_gaps`.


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

    async def publish_forever(self, member: Member, info: MemberInfo, refusal_counts: Counter[str]) -> None:
        """Add the refusals of earlier runs to refusal_counts, then keep this server's entry current."""
        entry: ServerRecord | None = None
        is_loaded, write_time, epoch = False, -math.inf, 0
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if not (status := member.get_status()).pool_id:
                continue
            with contextlib.suppress(MetadataUnavailableError):
                if not is_loaded:
                    await self.refresh_entries()
                    if previous := self.entries.get(info.member_id):
                        refusal_counts.update(previous.site_refusal_counts)
                        epoch = min(previous.epoch, status.epoch)
                    is_loaded = True
                    member_ids = {other.member_id for other in [*status.members, info]}
                    await self._remove_old_entries(member_ids, refusal_counts)
                epoch = status.epoch if info in status.members else epoch
                gaps_checksum = _hash_history_gaps(member)
                if entry and (entry.epoch, entry.history_gaps_checksum) == (epoch, gaps_checksum):
                    is_current = entry.site_refusal_counts == refusal_counts
                    interval_seconds = (
                        MAX_WRITE_INTERVAL_SECONDS if is_current else _MIN_WRITE_INTERVAL_SECONDS
                    )
                    if time.monotonic() - write_time < interval_seconds:
                        continue
                new_entry = ServerRecord(
                    member_id=info.member_id,
                    incarnation=info.incarnation,
                    url=info.url,
                    zone=info.zone,
                    release=self.release,
                    epoch=epoch,
                    unix_time=time.time(),
                    site_refusal_counts=dict(refusal_counts),
                    history_gaps_checksum=gaps_checksum,
                )
                await self._metadata.put(_PREFIX + info.member_id, msgspec.msgpack.encode(new_entry))
                entry, write_time = new_entry, time.monotonic()

    async def _remove_old_entries(self, member_ids: set[str], refusal_counts: Counter[str]) -> None:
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


def _decode_entry(value: bytes) -> ServerRecord | None:
    try:
        return msgspec.msgpack.decode(value, type=ServerRecord)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None  # A running server writes its entry again.


def _hash_history_gaps(member: Member) -> bytes:
    """Return a checksum of the steps that member lacks; empty if there are none or it does not know."""
    gaps = member.history_repair.gaps
    return compute_checksum(msgspec.msgpack.encode(gaps)) if gaps else b""
