"""A member's view of the metadata store: the pool record and the registry of servers.

A registration's heartbeat only shows that a server which its peers cannot hear is alive. So the servers of
a healthy pool, who all hear each other, write it rarely (journal/0148).

A registration belongs to one process, and changes only by compare-and-swap. A starting process takes it over
from a silent predecessor. If that one was only paused, it finds the successor's registration and exits.
If it cannot reach the store, its peers report that registration to it.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from splittune.common.concurrency import ChangeSignal, cancel_tasks, get_time
from splittune.replication.formats.ancestry import CommitId
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    POOL_PREFIX,
    PROBE_PREFIX,
    REGISTRY_PREFIX,
    LostCommitError,
    PoolRecord,
    decode_record,
    encode_record,
)
from splittune.replication.interface import MemberInfo, PoolMismatchError
from splittune.replication.ports import MetadataFullError, MetadataStore, MetadataUnavailableError

POLL_INTERVAL_SECONDS = 0.5
_MIN_CONTACT_TIMEOUT_SECONDS = 3.0
_MAX_PUBLISH_INTERVAL_SECONDS = 60.0  # Reveals a store that can only be read.
# Expiry counts this member's successful polls, so an outage of the store expires nobody.
_EXPIRY_INTERVAL_COUNT = 5
_MAX_HEARTBEATS_PER_POLL = 24  # Of all servers together. Each poll transfers them.
_MAX_EQUIVALENT_RECORD_COUNT = 16
_SETTLED_POLL_COUNT = 3
_SWAP_REPEAT_INTERVAL_SECONDS = 0.1
_SWAP_REPEAT_SECONDS = 1.9  # An election of etcd's leader takes up to 2 s with etcd's default settings.
_logger = logging.getLogger(__name__)


class Registration(msgspec.Struct, frozen=True):
    info: MemberInfo
    heartbeat_count: int


@functools.lru_cache(1024)
def decode_registration(value: bytes | None) -> Registration | None:
    """Return None if value is absent or malformed. A running server then writes its registration again."""
    try:
        return msgspec.json.decode(value or b"", type=Registration)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


@dataclass(frozen=True, kw_only=True)
class Connectivity:
    reachable_member_ids: frozenset[str]
    is_healthy: bool  # The epoch works, and this server is connected to its members and to all live servers.


@dataclass
class _RegistryEntry:
    registration: Registration
    changed_at_poll_count: int  # Also advances while the server is heard.


class PoolView:
    """`record` is always a value that the store held, and it never moves backwards."""

    def __init__(
        self, metadata: MetadataStore, info: MemberInfo, signal: ChangeSignal, round_seconds: float = 0.0
    ) -> None:
        """A store that answers within round_seconds counts as connected, since it hardly delays a round."""
        self._contact_timeout_seconds = max(_MIN_CONTACT_TIMEOUT_SECONDS, round_seconds)
        self.record = PoolRecord(pool_id="", job_id="", base_digest=b"")
        # Recent records that only empty rounds have followed, so their versions have the same content.
        self.equivalent_records: deque[PoolRecord] = deque(maxlen=_MAX_EQUIVALENT_RECORD_COUNT)
        self.full_store_error = ""  # Why the last poll could not write, if the store is full.
        self.predecessor: MemberInfo | None = None  # The result of `check_member_id_unused`.
        self._metadata = metadata
        self._decode_record = functools.lru_cache(1)(decode_record)
        self._info = info
        self._signal = signal
        self._registry: dict[str, _RegistryEntry] = {}
        self._poll_count = 0
        self._connected_at_poll_count = self._publish_poll_count = 0
        self._contact_time: float | None = None
        self._has_logged_failure = False  # Since the last contact.
        self._announced_epoch = 0
        self._next_publish_time = -math.inf
        self._probe: bytes | None = None
        self._registration: bytes | None = None  # The last value that this process wrote.
        # A commit that a peer has named and the record lacks, with the poll count at that time.
        self._unconfirmed_commits: dict[MemberInfo, tuple[CommitId, int]] = {}
        self._confirmation_lock = asyncio.Lock()
        self._successor: MemberInfo | None = None  # As reported by a peer.
        self._failed_swap_bytes = 0  # Of a swap that got no answer, until one of that size gets one.

    @property
    def has_polled(self) -> bool:
        """Whether a poll has succeeded or failed."""
        return self._contact_time is not None or self._has_logged_failure

    @property
    def is_starting(self) -> bool:
        """Whether this process is so new that a running peer may not have sent it a heartbeat yet."""
        return self._poll_count < _SETTLED_POLL_COUNT

    @property
    def is_connected(self) -> bool:
        return (
            self._contact_time is not None and get_time() - self._contact_time < self._contact_timeout_seconds
        )

    @property
    def has_failed_swap(self) -> bool:
        """Whether the store has yet to answer a write as large as one that it did not answer."""
        return self._failed_swap_bytes > 0

    @property
    def has_grace_period_elapsed(self) -> bool:
        """Whether the store has been reachable for long enough that peers have reached it too."""
        return self.is_connected and self._poll_count - self._connected_at_poll_count >= _SETTLED_POLL_COUNT

    def get_registered_members(self) -> list[MemberInfo]:
        return [entry.registration.info for entry in self._registry.values()]

    def is_registered(self, info: MemberInfo) -> bool:
        entry = self._registry.get(info.member_id)
        return entry is not None and entry.registration.info == info

    def find_successor(self, info: MemberInfo) -> MemberInfo | None:
        """Return any other process that has the registration of info.member_id. It may precede info."""
        entry = self._registry.get(info.member_id)
        return (
            entry.registration.info
            if entry and entry.registration.info != info and self.is_connected
            else None
        )

    def observe_successor(self, successor: MemberInfo) -> None:
        """Accept a peer's result of `find_successor`, if this process cannot read the registry itself.

        The peer has read it within the contact timeout, and so after this process registered.
        """
        if (
            successor.member_id == self._info.member_id
            and successor.peer_address != self._info.peer_address
            and successor != self.predecessor
            and self._contact_time is not None
            and not self.is_connected
        ):
            self._successor = successor

    def list_live_servers(self) -> list[MemberInfo]:
        """Return the servers that were recently heard, or whose heartbeat in the store has not expired."""
        min_count = self._poll_count - _EXPIRY_INTERVAL_COUNT * self._get_heartbeat_poll_count()
        return [e.registration.info for e in self._registry.values() if e.changed_at_poll_count > min_count]

    def get_live_member_ids(self) -> frozenset[str]:
        return frozenset(info.member_id for info in self.list_live_servers())

    def is_version_current(self, version: int | None) -> bool:
        """Return whether only empty rounds are known to have followed version."""
        return version is not None and version >= next(iter(self.equivalent_records), self.record).version

    def observe_record(self, record: PoolRecord) -> None:
        """Accept a record that the store is known to have held. Raises PoolMismatchError."""
        record.check_not_fenced()
        if record.lineage_id != self.record.lineage_id:
            raise PoolMismatchError("a recovery has replaced the pool record; start this server again")
        if record.position >= self.record.position and not record.contains_record(self.record):
            raise LostCommitError(
                f"this server's version={self.record.version} differs from the pool's: the pool continued "
                "from an earlier state, as after a restore of its metadata store"
            )
        if record.position > self.record.position:
            if record.get_content_id() != self.record.get_content_id():
                self.equivalent_records.clear()
            elif record.version > self.record.version:
                self.equivalent_records.append(self.record)
            self.record = record
            self._unconfirmed_commits = {
                peer: item
                for peer, item in self._unconfirmed_commits.items()
                if item[0].version > record.version
            }
            self._signal.notify()

    async def confirm_commit(self, commit: CommitId) -> bool:
        """Return whether the store shows that a peer's commit is in this pool's history."""
        if commit.version > self.record.version:
            with contextlib.suppress(
                MetadataUnavailableError, PoolMismatchError
            ):  # The next poll reports it.
                async with self._confirmation_lock:
                    if commit.version > self.record.version and self.is_connected:
                        await self._poll_record()
        return self.record.ancestry.contains_commit(commit)

    def is_of_other_history(self, peer: MemberInfo, commit: CommitId) -> bool:
        """Return whether the record contradicts peer's commit, or several polls have not reached it."""
        if commit.version <= self.record.version:
            return not self.record.ancestry.contains_commit(commit)
        _, poll_count = self._unconfirmed_commits.setdefault(peer, (commit, self._poll_count))
        return self._poll_count - poll_count >= _SETTLED_POLL_COUNT

    def observe_epoch(self, epoch: int) -> None:
        """Schedule an immediate read if a peer reports a later epoch."""
        if epoch > max(self._announced_epoch, self.record.epoch):
            self._announced_epoch = epoch
            self._signal.notify()

    async def wait_for_change(self, record: PoolRecord, timeout_seconds: float | None = None) -> None:
        await self._signal.wait_until(lambda: self.record is not record, timeout_seconds)

    async def read_record(self) -> PoolRecord:
        """Read the record linearizably. Raises PoolMismatchError if the store lost a change."""
        known = self.record
        value = await self._metadata.get(POOL_KEY)
        record = None if value is None else decode_record(value)
        if record is None or record.pool_id != known.pool_id:
            raise PoolMismatchError(f"the metadata store no longer holds pool_id={known.pool_id}")
        if record.epoch < known.epoch or record.version < known.version:
            raise LostCommitError(
                f"the metadata store is behind this server: it went from (epoch, version)={known.position} "
                f"back to {record.position}"
            )
        self.observe_record(record)
        return record

    async def swap_record(self, expected: PoolRecord, record: PoolRecord) -> bool:
        """Replace expected with record, and return whether the store then holds record.

        Raises MetadataUnavailableError if the outcome is unknown. After False, a later record may already
        have followed record.
        """
        value = encode_record(record)
        try:
            is_swapped = await _swap_repeatedly(self._metadata, encode_record(expected), value)
        except (MetadataUnavailableError, asyncio.CancelledError):  # An eviction can precede the timeout.
            self._failed_swap_bytes = len(value)
            raise
        if is_swapped:
            self.observe_record(record)
            return True
        return await self.read_record() == record

    async def poll_forever(self, get_connectivity: Callable[[], Connectivity]) -> None:
        """Publish this member's heartbeat, and follow the registry and the record."""
        next_poll_time = get_time()
        while True:
            if self._successor:
                raise _build_replacement_error(self._successor)
            self._announced_epoch = 0
            if is_due := get_time() >= next_poll_time:
                next_poll_time = get_time() + POLL_INTERVAL_SECONDS
            try:
                values = await self._poll_record()
                await self._repeat_failed_swap()
                if is_due:
                    await self._update_registry(values, get_connectivity())
                    self.full_store_error = ""
            except MetadataUnavailableError as error:
                self._next_publish_time = -math.inf
                self.full_store_error = str(error) if isinstance(error, MetadataFullError) else ""
                if not self._has_logged_failure:
                    _logger.warning("%s", error)
                self._has_logged_failure = True
            if not await self._signal.wait_until(
                lambda: self._announced_epoch > self.record.epoch, next_poll_time - get_time()
            ):
                next_poll_time = get_time()

    async def deregister_member(self) -> None:
        await self._metadata.delete(REGISTRY_PREFIX + self._info.member_id)

    async def _poll_record(self) -> dict[str, bytes]:
        """Follow the record with a read that may be stale, and return all keys of that read.

        Only a linearizable read can prove a rollback.
        """
        known, values = self.record, await self._metadata.get_prefix(POOL_PREFIX)
        record = self._decode_record(values[POOL_KEY]) if POOL_KEY in values else None
        if (
            record is not None
            and record.pool_id == known.pool_id
            and record.epoch >= known.epoch
            and record.version >= known.version
        ):
            self.observe_record(record)
        else:
            await self.read_record()
        return values

    async def _repeat_failed_swap(self) -> None:
        """Send a swap of the same size that cannot match. A path may lose only requests above its MTU."""
        if value := bytes(self._failed_swap_bytes):
            await self._metadata.compare_and_swap(PROBE_PREFIX + self._info.member_id, value, value)
            self._failed_swap_bytes = 0

    async def _update_registry(self, values: dict[str, bytes], connectivity: Connectivity) -> None:
        member_id = self._info.member_id
        probe = values.get(PROBE_PREFIX + member_id)
        is_due = probe != self._probe or get_time() >= self._next_publish_time
        if self._poll_count >= self._publish_poll_count + self._get_heartbeat_poll_count():
            is_due |= not connectivity.is_healthy
        if is_due or not self.is_registered(self._info):
            values[REGISTRY_PREFIX + member_id] = await self._publish_registration()
            self._publish_poll_count = self._poll_count
            self._probe, self._next_publish_time = probe, get_time() + _MAX_PUBLISH_INTERVAL_SECONDS
        if not self.is_connected:
            self._connected_at_poll_count = self._poll_count
            if self._contact_time is not None:
                silent_seconds = get_time() - self._contact_time
                _logger.warning("the metadata store answers again, after %.1f s", silent_seconds)
        self._contact_time, self._has_logged_failure = get_time(), False
        self._poll_count += 1
        if self._poll_count - self._connected_at_poll_count == _SETTLED_POLL_COUNT:
            self._signal.notify()
        previous_registry, self._registry = self._registry, {}
        keys = sorted(key for key in values if key.startswith(REGISTRY_PREFIX))
        for registration in filter(None, (decode_registration(values[key]) for key in keys)):
            key = registration.info.member_id
            entry = previous_registry.get(key) or _RegistryEntry(registration, self._poll_count)
            if entry.registration != registration:
                entry = _RegistryEntry(registration, self._poll_count)
            elif key == member_id or key in connectivity.reachable_member_ids:
                entry.changed_at_poll_count = self._poll_count
            self._registry[key] = entry

    def _get_heartbeat_poll_count(self) -> int:
        """Return the interval between two heartbeats of one server, in polls."""
        return math.ceil(len(self._registry) / _MAX_HEARTBEATS_PER_POLL)

    async def _publish_registration(self) -> bytes:
        """Return the stored value. Raises PoolMismatchError if another process has the member id."""
        info, expected = self._info, self._registration
        key = REGISTRY_PREFIX + info.member_id
        value = msgspec.json.encode(Registration(info, self._poll_count))
        while not await self._metadata.compare_and_swap(key, expected, value):
            expected = await self._metadata.get(key)
            owner = registration.info if (registration := decode_registration(expected)) else info
            is_predecessor = owner == self.predecessor or owner.peer_address == info.peer_address
            if owner != info and not (is_predecessor and self._registration is None):
                raise _build_replacement_error(owner)
        self._registration = value
        return value


async def _swap_repeatedly(metadata: MetadataStore, expected: bytes, value: bytes) -> bool:
    """Send copies of a swap of the record until one is answered, and return that answer (journal/1662).

    etcd loses a request that reaches a failed leader. At most one copy takes effect, because the record
    never returns to an earlier value. So False may mean that another copy has made the swap.
    """
    tasks, end_time = set[asyncio.Task[bool]](), get_time() + _SWAP_REPEAT_SECONDS
    try:
        while True:
            if get_time() < end_time or not tasks:
                tasks.add(asyncio.create_task(metadata.compare_and_swap(POOL_KEY, expected, value)))
            send_time = get_time() + _SWAP_REPEAT_INTERVAL_SECONDS
            while tasks and get_time() < send_time:
                done, _ = await asyncio.wait(
                    tasks, timeout=send_time - get_time(), return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    tasks.remove(task)
                    try:
                        return task.result()
                    except MetadataUnavailableError as error:
                        if isinstance(error, MetadataFullError) or get_time() >= end_time:
                            raise
            await asyncio.sleep(send_time - get_time())
    finally:
        await cancel_tasks(tasks)


def _build_replacement_error(successor: MemberInfo) -> PoolMismatchError:
    return PoolMismatchError(
        f"member_id={successor.member_id} is in use by the server at {successor.peer_address}, which has "
        "replaced this process"
    )
