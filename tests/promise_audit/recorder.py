"""Sends HTTPS requests to a pool and records each request with its response."""

import asyncio
import contextlib
import json
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import aiohttp
import msgspec
import safetensors.numpy

from tests.promise_audit.front import digest_tensors


@dataclass
class Exchange:
    """Times are on one monotonic clock. status is 0 if no response arrived."""

    actor: str
    path: str
    url: str
    request: dict
    sent_time: float
    received_time: float = float("inf")
    status: int = 0
    retry_after: str | None = None
    response: dict = field(default_factory=dict)


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    payloads: dict[bytes, dict] = field(default_factory=dict)  # By payload hash.
    step_records: bytes = b""  # The pool's final step history.
    scenarios: list[dict] = field(default_factory=list)
    sample_interval: int = 1  # See `observer.py`.
    # The checker fails unless each of its counts "Coverage: NAME" is positive.
    required_coverage: list[str] = field(
        default_factory=lambda: [
            "recomputed rounds that overlapped their parent",
            "recomputed rehearsal steps",
            "completions from a cached prompt",
        ]
    )


class Recorder:
    def __init__(self, ca_certificate: str) -> None:
        self.record = Record()
        self.ack_count = 0
        self.max_version = 0
        self._context = ssl.create_default_context(cadata=ca_certificate)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self._context, limit=0))
        self._device_sessions: dict[str, aiohttp.ClientSession] = {}

    @contextlib.asynccontextmanager
    async def hold_connection(self, credential: dict, url: str) -> AsyncIterator[None]:
        """Open a connection for this device alone, so that its next requests do not time a handshake."""
        connector = aiohttp.TCPConnector(ssl=self._context, keepalive_timeout=100)
        async with aiohttp.ClientSession(connector=connector) as session:
            self._device_sessions[credential["id"]] = session
            try:
                await self.send_request(credential, url, "/healthz")
                yield
            finally:
                del self._device_sessions[credential["id"]]

    async def send_request(
        self,
        credential: dict,
        url: str,
        path: str,
        body: dict | None = None,
        *,
        summary: dict | None = None,
        timeout_seconds: float = 5.0,
    ) -> Exchange:
        """POST body, or GET if it is None. summary replaces body in the record."""
        exchange = Exchange(credential["id"], path, url, summary or body or {}, time.monotonic())
        self.record.exchanges.append(exchange)
        encoding = "json" if credential["role"] == "operator" else "msgpack"
        headers = {
            "Authorization": f"Bearer {credential['token']}",
            "Content-Type": f"application/{encoding}",
        }
        try:
            async with self._device_sessions.get(credential["id"], self.session).request(
                "GET" if body is None else "POST",
                url + path,
                data=None if body is None else getattr(msgspec, encoding).encode(body),
                headers=headers,
                server_hostname="pool.splittune.internal",
                timeout=aiohttp.ClientTimeout(total=timeout_seconds),
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError):
            return exchange
        exchange.received_time, exchange.status = time.monotonic(), response.status
        exchange.retry_after = response.headers.get("Retry-After")
        if response.content_type == f"application/{encoding}":
            exchange.response = getattr(msgspec, encoding).decode(content)
        elif response.status == 200 and "/checkpoint" in path:
            exchange.response = await asyncio.to_thread(self._summarize_checkpoint, content)
        else:
            exchange.response = {"content": content}
        self.ack_count += exchange.response.get("type") == "ack"
        self.max_version = max(self.max_version, exchange.response.get("version") or 0)
        return exchange

    def _summarize_checkpoint(self, content: bytes) -> dict:
        data_offset = 8 + int.from_bytes(content[:8], "little")
        version = json.loads(json.loads(content[8:data_offset])["__metadata__"]["pool_version"])
        tensors_by_kind = defaultdict(dict)
        for name, value in safetensors.numpy.load(content).items():
            tensors_by_kind["live" if name.startswith("live.") else "average"][name.removeprefix("live.")] = (
                value
            )
        return version | {
            "digests": {kind: digest_tensors(tensors) for kind, tensors in tensors_by_kind.items()}
        }
