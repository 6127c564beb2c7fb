"""Thousands of devices in one process, which upload precomputed activations over the real protocol.

Each device has its own credential, TLS connection, sequence, hash chain and event log, so the pool does the
same work as for a handheld. There is no front: activations come from the base weights, along directions
that are unrelated to the granted seeds. The load therefore measures capacity, not training quality.
"""

import asyncio
import contextlib
import itertools
import random
import socket
import ssl
import time
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec
import uvloop

from splittune.common.credentials import create_client_context
from splittune.common.errors import SplittuneError
from splittune.device import DeviceOptions, FrontRuntime
from splittune.device.recorder import EventRecorder
from splittune.device.replay.front import Front
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import EmulatedDevice, WorkerTable
from splittune.emulation.fleet.workload import sample_steps
from splittune.job.bundle import BundleManifest
from splittune.protocol import events, messages
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash, hash_payload
from splittune.protocol.messages import Ack, Grant, HistoryPage, Refusal, RefusalCause, Rejection, StepPayload

_PAYLOAD_COUNT = 256
_CANDIDATES_PER_PAYLOAD = 32
_SAMPLED_DEVICE_COUNT = 16
_CONCURRENT_CONNECT_COUNT = 32
_CONNECT_TIMEOUT_SECONDS = 60.0
_MAX_RETRY_DELAY_SECONDS = 0.2
_REPLY_DECODER = msgspec.msgpack.Decoder(Grant | Ack | HistoryPage | Refusal | Rejection)


def precompute_payloads(
    runtime: FrontRuntime, texts: Sequence[str], count: int, seed: int
) -> list[StepPayload]:
    """Return count payloads whose token counts are evenly spaced quantiles of a device's step lengths."""
    candidate_count = count * _CANDIDATES_PER_PAYLOAD
    candidates = list(sample_steps(runtime.tokenizer, runtime.manifest.device, texts, candidate_count, seed))
    candidates.sort(key=lambda step: step.token_count)
    front = Front(runtime.manifest, runtime.base_weights_path)
    steps = candidates[_CANDIDATES_PER_PAYLOAD // 2 :: _CANDIDATES_PER_PAYLOAD]
    return [runtime.compute_payload(front, step, index) for index, step in enumerate(steps)]


class _LightDevice:
    """Follows the retry rules of `splittune.device`, with a constant instead of an exponential backoff."""

    def __init__(
        self,
        settings: FleetSettings,
        manifest: BundleManifest,
        emulated: EmulatedDevice,
        context: ssl.SSLContext,
    ) -> None:
        def create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
            tcp_socket = socket.socket(*address[:3])
            if settings.tcp_segment_bytes is not None:
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, settings.tcp_segment_bytes)
            return tcp_socket

        credential = emulated.credential
        options = DeviceOptions(
            event_path=settings.get_event_path(credential.id), keep_payloads=settings.keep_payloads
        )
        self.emulated = emulated
        self._manifest = manifest
        self._url = emulated.urls[0]
        self._sequence = 1
        self._chain_hash = EMPTY_CHAIN_HASH
        self._due_time = time.time()
        self._sent_token_counts: dict[bytes, int] = {}  # By the hash of each payload of this sequence.
        self._request_fields: dict[str, Any] = {}  # Describes the latest request in its event.
        self._recorder = EventRecorder(credential.id, options)
        self._recorder.record_event(events.StartEvent, 0, job_id=manifest.job_id, site=credential.site)
        self._min_timeout_seconds = options.min_request_timeout_seconds
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, socket_factory=create_socket),
            headers={"Authorization": credential.authorization, "Content-Type": messages.CONTENT_TYPE},
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def restore_acks(self) -> None:
        """Continue the sequence and the hash chain of this device's earlier runs."""
        acks: list[Ack] = []
        cursor = None
        while True:
            request = messages.HistoryRequest(job_id=self._manifest.job_id, after_sequence=0, cursor=cursor)
            page = await self._send_request("history", msgspec.msgpack.encode(request))
            if isinstance(page, HistoryPage):
                acks[:0] = page.acks
                if (cursor := page.next_cursor) is None:
                    break
        for ack in acks:
            self._accept_ack(events.RestoreEvent, ack)

    async def run_step(self, due_time: float, payload: StepPayload, payload_hash: bytes) -> None:
        """Retry until the next sequence is acked."""
        self._due_time = due_time
        request = messages.BeginRequest(
            job_id=self._manifest.job_id,
            base_digest=self._manifest.base_digest,
            device_id=self.emulated.credential.id,
            sequence=self._sequence,
            chain_hash=self._chain_hash,
        )
        reply = None
        while not isinstance(reply, Ack):
            reply = await self._send_request("begin", msgspec.msgpack.encode(request))
            if isinstance(reply, Grant):
                reply = await self._upload_payload(reply, payload, payload_hash)
        token_count = self._sent_token_counts.get(reply.payload_hash, 0)
        self._accept_ack(events.AckEvent, reply, token_count=token_count, **self._request_fields)

    async def close(self) -> None:
        await self._session.close()
        self._recorder.close()

    async def _upload_payload(self, grant: Grant, payload: StepPayload, payload_hash: bytes) -> object:
        self._record_event(
            events.GrantEvent,
            url=self._url,
            sent_time=self._request_fields["sent_time"],
            seed=grant.seed,
            ticket_version=grant.version,
        )
        self._url = grant.upload_url or self._url
        self._sent_token_counts[payload_hash] = payload.token_count
        self._recorder.record_payload(payload_hash, payload)
        body = msgspec.msgpack.encode(messages.SubmitRequest(ticket=grant.ticket, payload=payload))
        reply = None
        while reply is None:
            self._record_event(
                events.SubmitEvent,
                url=self._url,
                ticket_version=grant.version,
                payload_hash=payload_hash.hex(),
                token_count=payload.token_count,
                sent_bytes=len(body),
            )
            reply = await self._send_request("submit", body, grant.ack_timeout_seconds)
        return reply

    async def _send_request(self, name: str, body: bytes, timeout_seconds: float = 0) -> object:
        """Return the reply, or None after failing over. After a failure, waits until a retry is allowed."""
        fields = {"request": name, "url": self._url, "due_time": self._due_time, "sent_time": time.time()}
        self._request_fields = fields
        timeout = aiohttp.ClientTimeout(total=max(timeout_seconds, self._min_timeout_seconds))
        try:
            async with self._session.post(f"{self._url}/v1/{name}", data=body, timeout=timeout) as response:
                reply = _REPLY_DECODER.decode(await response.read())
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            self._record_event(events.TimeoutEvent, message=str(error) or type(error).__name__, **fields)
            await asyncio.sleep(random.uniform(0, _MAX_RETRY_DELAY_SECONDS))
        else:
            if isinstance(reply, Rejection):
                self._record_event(events.RejectionEvent, **msgspec.structs.asdict(reply), **fields)
                raise SplittuneError(f"{self._url} rejected {name} ({reply.cause}): {reply.message}")
            if not isinstance(reply, Refusal):
                return reply
            self._record_event(events.RefusalEvent, **msgspec.structs.asdict(reply), **fields)
            await asyncio.sleep(reply.retry_after_seconds)
            if reply.cause is not RefusalCause.UNAVAILABLE:
                return reply
        self._url = random.choice([url for url in self.emulated.urls if url != self._url] or [self._url])
        return None

    def _accept_ack(self, event_type: type[events.Event], ack: Ack, **fields: Any) -> None:
        ack_fields = events.get_ack_fields(ack)
        self._recorder.record_event(event_type, **ack_fields, **fields)
        self._chain_hash = extend_chain_hash(self._chain_hash, ack.seed, ack.scalar)
        self._sequence += 1
        self._sent_token_counts.clear()

    def _record_event(self, event_type: type[events.Event], **fields: Any) -> None:
        self._recorder.record_event(event_type, self._sequence, **fields)


def run_load_worker(
    settings: FleetSettings,
    runtime: FrontRuntime,
    emulated_devices: Sequence[EmulatedDevice],
    table: WorkerTable,
    worker_index: int,
) -> None:
    texts = [text for emulated in emulated_devices[:_SAMPLED_DEVICE_COUNT] for text in emulated.load_notes()]
    payloads = precompute_payloads(runtime, texts, _PAYLOAD_COUNT, worker_index)
    random.Random(worker_index).shuffle(payloads)
    payload_cycle = itertools.cycle([(payload, hash_payload(payload)) for payload in payloads])
    context = create_client_context(emulated_devices[0].credential.ca_certificate)
    connect_slots = asyncio.Semaphore(_CONCURRENT_CONNECT_COUNT)

    async def connect_device(device: _LightDevice) -> None:
        try:
            async with connect_slots, asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                await device.restore_acks()
        except TimeoutError:
            raise SplittuneError(f"no server of urls={settings.urls} is serving") from None

    async def follow_schedule(device: _LightDevice, start_time: float) -> None:
        for step in device.emulated.list_steps(start_time):
            await asyncio.sleep(step.due_time - time.time())
            if (now := time.time()) < step.skip_time:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(step.abandon_time - now):
                        await device.run_step(step.due_time, *next(payload_cycle))
                    table.rows["step_count"][worker_index] += 1

    async def run_devices() -> None:
        devices = [
            _LightDevice(settings, runtime.manifest, emulated, context) for emulated in emulated_devices
        ]
        try:
            await asyncio.gather(*map(connect_device, devices))
            with table.join_run(worker_index) as start_time:
                await asyncio.gather(*(follow_schedule(device, start_time) for device in devices))
        finally:
            await asyncio.gather(*(device.close() for device in devices))

    uvloop.run(run_devices())
