"""The metadata store of a pool on several machines: etcd's v3 API, through its JSON gateway.

A read goes to further endpoints while earlier ones are silent. A write is sent at most once: a second
copy of a compare-and-swap could report False for a swap that the first copy made, and a delayed copy
of a put could overwrite a later value. While a write is unanswered, the next one takes another endpoint.

Before 3.4.42, 3.5.28 and 3.6.9, etcd can answer a linearizable range with an old value after one of its
processes was paused (etcd issue 20418). `get` therefore reads inside a write transaction, which the Raft
log orders after every completed write. `get_prefix` is a plain range, so polling with it writes nothing,
and it transfers only the keys that have changed since the previous call (journal/1661).
"""

import asyncio
import contextlib
import itertools
import logging
import ssl
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self

import aiohttp
import msgspec
from yarl import URL

from splittune.common.errors import InvalidInputError
from splittune.replication.ports import MetadataFullError, MetadataUnavailableError

# A member without a leader then fails at once instead of waiting for an election.
_REQUEST_HEADERS = {"Content-Type": "application/json", "Grpc-Metadata-hasleader": "true"}
_ROOT_PREFIX = "/splittune/"
_ALL_KEYS: dict[str, object] = {"key": b"\0", "range_end": b"\0"}
# Between two reads that are further apart, etcd may have been restored, and have reused its revisions.
_MAX_PREFIX_READ_AGE_SECONDS = 3.0
_NO_SPACE_ERROR = b"database space exceeded"
_NO_SPACE_MESSAGE = (
    "etcd has raised its NOSPACE alarm and refuses writes; run `etcdctl compact REVISION`, "
    "`etcdctl defrag --cluster` and `etcdctl alarm disarm`, or raise its --quota-backend-bytes"
)
_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class EtcdSettings:
    endpoints: list[str]
    prefix: str = _ROOT_PREFIX
    ca_certificate_path: Path | None = None  # None selects the system's trust store.
    certificate_path: Path | None = None  # Client certificate for mutual TLS.
    key_path: Path | None = None  # None if certificate_path holds the key too.
    timeout_seconds: float = 2.0  # Limit on one operation, over all endpoints.
    failover_seconds: float = 0.25  # Silence after which a read also goes to the next endpoint.
    # etcd never compacts by default, and refuses writes once it holds 2 GiB. Compaction discards older
    # revisions of all keys, so it is skipped while etcd has keys of other applications. None always skips it.
    compaction_interval_seconds: float | None = 300.0

    def __post_init__(self) -> None:
        if not self.endpoints:
            raise InvalidInputError("endpoints must contain at least one etcd URL")
        if self.key_path and not self.certificate_path:
            raise InvalidInputError(f"the etcd client key {self.key_path} requires a client certificate")
        schemes = ("https",) if self.ca_certificate_path or self.certificate_path else ("http", "https")
        for endpoint in self.endpoints:
            if not _is_valid_url(endpoint, schemes):
                forms = " or ".join(f"{scheme}://HOST:PORT" for scheme in schemes)
                raise InvalidInputError(f"etcd {endpoint=} must have the form {forms}")


def build_default_prefix(job_id: str) -> str:
    return f"{_ROOT_PREFIX}{job_id}/"


def _build_range(prefix: str) -> dict[str, object]:
    # etcd refuses an empty key, and 0xff is greater than every byte of UTF-8.
    return {"key": prefix.encode() or b"\0", "range_end": prefix.encode() + b"\xff"}


def _is_valid_url(text: str, schemes: tuple[str, ...]) -> bool:
    try:
        url = URL(text)
        return url.scheme in schemes and bool(url.host and url.port) and url.path_qs in ("", "/")
    except ValueError:
        return False


def create_tls_context(settings: EtcdSettings) -> ssl.SSLContext:
    path = settings.ca_certificate_path
    try:
        context = ssl.create_default_context(cafile=path)
        if path := settings.certificate_path:
            context.load_cert_chain(path, settings.key_path)
    except OSError as error:
        raise InvalidInputError(f"cannot load the etcd certificate {path} or its key: {error}") from error
    return context


class _Header(msgspec.Struct):
    revision: int


class _Entry(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class _Range(msgspec.Struct):
    kvs: list[_Entry] = msgspec.field(default_factory=list)
    count: int = 0


class _OperationResponse(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _EtcdResponse(msgspec.Struct):
    """The gateway omits fields with default values, and writes bytes as base64 and int64 as strings."""

    header: _Header
    kvs: list[_Entry] = msgspec.field(default_factory=list)
    count: int = 0  # Of the keys in the range, whatever the filters omit from kvs.
    succeeded: bool = False
    responses: list[_OperationResponse] = msgspec.field(default_factory=list)


@dataclass
class _KeyRead:
    """The latest read of one key. It answers every call that began before it was sent."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    sent_event_index: int = -1
    value: bytes | None = None


class _PrefixRead(NamedTuple):
    values: dict[str, bytes]
    mod_revision: int  # The highest of values. A later write has a higher one, unless etcd is restored.
    send_time: float


class _EtcdRequestError(Exception):
    """One endpoint failed. The request may have been applied."""


class _ConnectError(_EtcdRequestError):
    """The request was not sent."""


class EtcdMetadataStore:
    """Implements `ports.MetadataStore`. Construct it on the event loop that will use it."""

    def __init__(self, settings: EtcdSettings) -> None:
        self._settings = settings
        # In order of preference: a failure moves an endpoint to the end, a success to the start.
        self._endpoints = [endpoint.rstrip("/") for endpoint in settings.endpoints]
        self._revision = 0
        self._event_indexes = itertools.count()  # Orders the calls of `get` and their requests.
        self._key_reads: defaultdict[str, _KeyRead] = defaultdict(_KeyRead)
        self._prefix_reads: dict[str, _PrefixRead] = {}  # The last of each prefix, unless that failed.
        connector = aiohttp.TCPConnector(ssl=create_tls_context(settings))
        timeout = aiohttp.ClientTimeout(connect=settings.timeout_seconds / len(self._endpoints))
        self._session = aiohttp.ClientSession(connector=connector, timeout=timeout, headers=_REQUEST_HEADERS)
        self._compaction_task = asyncio.create_task(self._compact_periodically())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._compaction_task.cancel()
        await asyncio.wait([self._compaction_task])
        await self._session.close()

    async def get(self, key: str) -> bytes | None:
        """Concurrent calls share requests, so that one read of key is in progress at a time."""
        read, call_event_index = self._key_reads[key], next(self._event_indexes)
        deadline = self._compute_deadline()
        async with read.lock:  # Every earlier call releases it by an earlier deadline.
            if read.sent_event_index < call_event_index:
                sent_event_index = next(self._event_indexes)
                read.value = await self._read_through_log(key, deadline)
                read.sent_event_index = sent_event_index
            return read.value

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        now, root, deadline = (
            asyncio.get_running_loop().time(),
            self._settings.prefix,
            self._compute_deadline(),
        )
        previous = self._prefix_reads.pop(prefix, None)
        if previous is None or now > previous.send_time + _MAX_PREFIX_READ_AGE_SECONDS:
            previous = _PrefixRead({}, 0, now)
        request = _build_range(root + prefix) | {"min_mod_revision": previous.mod_revision + 1}
        response = await self._send_read("range", request, deadline)
        values = previous.values | {e.key.decode().removeprefix(root): e.value for e in response.kvs}
        if previous.values and (
            len(values) != response.count or response.header.revision < previous.mod_revision
        ):
            return await self.get_prefix(prefix)  # A key was deleted, or etcd was restored.
        mod_revision = max((entry.mod_revision for entry in response.kvs), default=previous.mod_revision)
        self._prefix_reads[prefix] = _PrefixRead(values, mod_revision, now)
        return dict(values)

    async def list_prefixes(self, key: str) -> list[str]:
        """Return every prefix under which this etcd has key."""
        entries = (
            await self._send_read("range", _ALL_KEYS | {"keys_only": True}, self._compute_deadline())
        ).kvs
        suffix = key.encode()
        return [entry.key.removesuffix(suffix).decode() for entry in entries if entry.key.endswith(suffix)]

    async def put(self, key: str, value: bytes) -> None:
        await self._send_write("put", {"key": self._encode_key(key), "value": value})

    async def delete(self, key: str) -> None:
        await self._send_write("deleterange", {"key": self._encode_key(key)})

    async def compare_and_swap(self, key: str, expected: bytes | None, value: bytes) -> bool:
        encoded_key = self._encode_key(key)
        comparison: dict[str, object] = {"key": encoded_key, "result": "EQUAL"}
        if expected is None:
            comparison |= {"target": "CREATE", "create_revision": 0}
        else:
            comparison |= {"target": "VALUE", "value": expected}
        put = {"request_put": {"key": encoded_key, "value": value}}
        return (await self._send_write("txn", {"compare": [comparison], "success": [put]})).succeeded

    def _encode_key(self, key: str) -> bytes:
        return (self._settings.prefix + key).encode()

    def _compute_deadline(self) -> float:
        return asyncio.get_running_loop().time() + self._settings.timeout_seconds

    async def _read_through_log(self, key: str, deadline: float) -> bytes | None:
        # Without comparisons the failure branch never runs, but it makes etcd treat the request as a write.
        # Unlike a put, a deletion is also accepted while etcd is out of space.
        target = {"key": self._encode_key(key)}
        request = {"success": [{"request_range": target}], "failure": [{"request_delete_range": target}]}
        (response,) = (await self._send_read("txn", request, deadline)).responses
        entries = response.response_range.kvs
        return entries[0].value if entries else None

    async def _send_read(self, method: str, request: object, deadline: float) -> _EtcdResponse:
        """Return the first answer of any endpoint to a request that changes nothing."""
        remaining_endpoints = list(self._endpoints)
        tasks: set[asyncio.Task[_EtcdResponse]] = set()
        failures: list[str] = []
        try:
            async with asyncio.timeout_at(deadline):
                while remaining_endpoints or tasks:
                    if remaining_endpoints:
                        endpoint = remaining_endpoints.pop(0)
                        tasks.add(asyncio.create_task(self._post_request(endpoint, method, request)))
                    completed_tasks, _ = await asyncio.wait(
                        tasks, timeout=self._settings.failover_seconds, return_when=asyncio.FIRST_COMPLETED
                    )
                    if not completed_tasks and not remaining_endpoints and method == "txn":
                        # etcd does not repeat a proposal that it forwarded to a failed leader.
                        remaining_endpoints = list(self._endpoints)
                    for task in completed_tasks:
                        tasks.remove(task)
                        try:
                            return task.result()
                        except _EtcdRequestError as error:
                            failures.append(str(error))
        except TimeoutError:
            failures.append(self._describe_timeout(", ".join(self._endpoints)))
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        raise MetadataUnavailableError(f"etcd is unavailable: {'; '.join(failures)}")

    async def _send_write(self, method: str, request: object) -> _EtcdResponse:
        failures: list[str] = []
        try:
            async with asyncio.timeout(self._settings.timeout_seconds):
                for endpoint in list(self._endpoints):
                    self._endpoints.sort(key=endpoint.__eq__)  # Until it answers.
                    try:
                        return await self._post_request(endpoint, method, request)
                    except _ConnectError as error:
                        failures.append(str(error))
        except (TimeoutError, _EtcdRequestError) as error:
            failures.append(str(error) or self._describe_timeout(endpoint))
        raise MetadataUnavailableError(f"etcd is unavailable: {'; '.join(failures)}")

    def _describe_timeout(self, endpoint: str) -> str:
        return f"{endpoint}: no answer within timeout_seconds={self._settings.timeout_seconds}"

    async def _post_request(self, endpoint: str, method: str, request: object) -> _EtcdResponse:
        url, data = f"{endpoint}/v3/kv/{method}", msgspec.json.encode(request)
        try:
            async with self._session.post(url, data=data, allow_redirects=False) as http_response:
                content = await http_response.read()
            if http_response.status != 200:
                if _NO_SPACE_ERROR in content:
                    raise MetadataFullError(_NO_SPACE_MESSAGE)
                detail = " ".join(content[:200].decode(errors="replace").split())
                raise _EtcdRequestError(f"{endpoint}: HTTP status {http_response.status}: {detail}")
            response = msgspec.json.decode(content, type=_EtcdResponse, strict=False)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise _ConnectError(f"{endpoint}: {error}") from error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise _EtcdRequestError(f"{endpoint}: {error}") from error
        self._endpoints.sort(key=lambda candidate: candidate != endpoint)
        self._revision = response.header.revision
        return response

    async def _compact_periodically(self) -> None:
        has_warned = False
        while interval_seconds := self._settings.compaction_interval_seconds:
            revision = self._revision
            await asyncio.sleep(interval_seconds)
            # etcd answers with an error if another server has already compacted past revision.
            with contextlib.suppress(MetadataUnavailableError):
                if not revision:
                    continue
                if not (foreign_key_count := await self._count_foreign_keys()):
                    await self._send_write("compaction", {"revision": revision})
                elif not has_warned:
                    has_warned = True
                    _logger.warning(
                        "not compacting etcd, which has %d keys of other applications; start it with "
                        "--auto-compaction-retention, or it will fill up",
                        foreign_key_count,
                    )

    async def _count_foreign_keys(self) -> int:
        """Return the number of keys outside this pool's prefix and outside those of pools by default."""
        shorter, longer = sorted([_ROOT_PREFIX, self._settings.prefix], key=len)
        prefixes = [shorter] if longer.startswith(shorter) else [shorter, longer]
        ranges = [_ALL_KEYS, *map(_build_range, prefixes)]
        request = {"success": [{"request_range": keys | {"count_only": True}} for keys in ranges]}
        responses = (await self._send_read("txn", request, self._compute_deadline())).responses
        total_count, *own_counts = (response.response_range.count for response in responses)
        return total_count - sum(own_counts)
