"""A device written from docs/protocol.md that loses, delays and duplicates its requests and acks."""

import asyncio
import random
from contextlib import AbstractAsyncContextManager

from tests.promise_audit.front import Bundle, Front, generate_note, hash_payload
from tests.promise_audit.recorder import Recorder

_NAN = b"\xff\x7e" * 2  # Two float16 values, or the start of a block with an invalid scale.


class AuditDevice:
    def __init__(self, recorder: Recorder, bundle: Bundle, credential: dict, urls: list[str], seed: float):
        self.credential = credential
        self.front = Front(bundle)
        self.max_note_count = 2
        self.timeout_seconds = 5.0
        self._recorder = recorder
        self._bundle = bundle
        self._urls = urls
        self._rng = random.Random(seed)
        self._url = self._rng.choice(urls)
        self._is_released_client = (
            self._rng.random() < 0.15
        )  # Like 0.3.1, it uploads float16 and no note keys.
        self._last_ticket = b""
        self._submits: list[tuple[dict, dict]] = []

    def hold_connection(self) -> AbstractAsyncContextManager[None]:
        return self._recorder.hold_connection(self.credential, self._url)

    async def run_steps(self, interval_seconds: float, stop: asyncio.Event) -> None:
        next_grant = None
        while not stop.is_set():
            await asyncio.sleep(self._rng.uniform(0, 2 * interval_seconds))
            response = next_grant | {"type": "grant"} if next_grant else await self.begin_step()
            if response.get("type") == "grant":
                self._url = response["upload_url"] or self._url
                response = await self._submit_step(response)
            next_grant = response.get("next_grant")
            if response.get("type") == "ack":
                await self._apply_acks([response])
                if self._rng.random() < 0.01:  # The device loses its state.
                    self.front, next_grant = Front(self._bundle), None
            elif response.get("cause") == "behind":
                await self.restore_history()
            else:
                if response.get("cause") in (None, "unavailable"):
                    self._url = self._rng.choice(self._urls)
                await asyncio.sleep(min(response.get("retry_after_seconds", 0.2), 3))

    async def begin_step(self) -> dict:
        body = {name: self._bundle.manifest[name] for name in ("job_id", "base_digest")} | {
            "device_id": self.credential["id"],
            "sequence": self.front.sequence + 1,
            "chain_hash": self.front.chain_hash,
        }
        if not self._is_released_client:
            body["last_ticket"] = self._last_ticket
        exchange = await self._recorder.send_request(
            self.credential, self._url, "/v1/begin", body, timeout_seconds=self.timeout_seconds
        )
        return exchange.response

    async def submit_payload(self, payload: dict) -> dict:
        """Attempt one step and return the last response. The next call applies its ack."""
        if (grant := await self.begin_step()).get("type") == "ack":
            await self._apply_acks([grant])
            grant = await self.begin_step()
        if grant.get("type") != "grant":
            return grant
        submit = self._record_submit(grant, payload, "none")
        return await self._send_submit(submit, self._url, self.timeout_seconds)

    async def submit_late_step(self, staleness: int) -> dict:
        """Upload once the ticket is at least staleness versions old, and return the answer."""
        while (grant := await self.begin_step()).get("type") != "grant":
            await asyncio.sleep(grant.get("retry_after_seconds", 0.2))
        submit = await self._build_submit(grant, "delay")
        while self._recorder.max_version < grant["version"] + staleness:
            await asyncio.sleep(0.02)
        return await self._send_submit(submit, self._url)

    async def _submit_step(self, grant: dict) -> dict:
        rng = self._rng
        weights = {"none": 76, "duplicate": 6, "other_notes": 6, "abandon": 6, "replay": 4, "delay": 2}
        [fault] = rng.choices(list(weights), list(weights.values()))
        submit = await self._build_submit(grant, fault)
        if fault == "abandon":  # The connection closes before or after the commit.
            await self._send_submit(submit, self._url, rng.uniform(0.001, 0.2))
            return {}
        if fault == "none" and rng.random() < 0.03:
            body, summary = submit
            payload = body["payload"] | {"plus": _NAN + body["payload"]["plus"][4:]}
            return await self._send_submit(
                (body | {"payload": payload}, summary | {"fault": "nan"}), self._url
            )
        if fault == "delay":
            await asyncio.sleep(rng.uniform(2, 6))
        requests = [self._send_submit(submit, self._url)]
        if fault == "replay":
            requests.append(self._send_submit(rng.choice(self._submits[-4:]), rng.choice(self._urls), 1))
        if fault in ("duplicate", "other_notes"):
            for url in rng.sample(self._urls, 2):
                copy = submit if fault == "duplicate" else await self._build_submit(grant, fault)
                requests.append(self._send_submit(copy, url, 1))
        return (await asyncio.gather(*requests))[0]

    async def _build_submit(self, grant: dict, fault: str) -> tuple[dict, dict]:
        notes = [generate_note(self._rng) for _ in range(self._rng.randint(1, self.max_note_count))]
        encoding = "float16" if self._is_released_client else "int14_10"
        payload = await asyncio.to_thread(
            self._bundle.build_payload, self.front.weights, grant["seed"], notes, encoding
        )
        if not self._is_released_client:
            payload["note_keys"] = self._rng.randbytes(8 * (len(notes) + self._rng.choice([0, 0, 1, 128])))
        return self._record_submit(grant, payload, fault)

    def _record_submit(self, grant: dict, payload: dict, fault: str) -> tuple[dict, dict]:
        summary = {
            "sequence": self.front.sequence + 1,
            "ticket_version": grant["version"],
            "payload_hash": hash_payload(payload),
            "fault": fault,
        }
        self._recorder.record.payloads[summary["payload_hash"]] = payload
        self._last_ticket = grant["ticket"]
        body = {"ticket": grant["ticket"], "payload": payload}
        self._submits.append((body | {"requests_next_grant": not self._is_released_client}, summary))
        return self._submits[-1]

    async def _send_submit(self, submit: tuple[dict, dict], url: str, timeout_seconds: float = 5) -> dict:
        exchange = await self._recorder.send_request(
            self.credential, url, "/v1/submit", submit[0], summary=submit[1], timeout_seconds=timeout_seconds
        )
        return exchange.response

    async def restore_history(self) -> None:
        acks, cursor = [], None
        body = {"job_id": self._bundle.manifest["job_id"], "after_sequence": self.front.sequence}
        body["includes_note_keys"] = True
        while True:
            exchange = await self._recorder.send_request(
                self.credential, self._url, "/v1/history", body | {"cursor": cursor}
            )
            if exchange.status != 200:
                return
            acks = exchange.response["acks"] + acks
            if (cursor := exchange.response["next_cursor"]) is None:
                return await self._apply_acks(acks)

    async def _apply_acks(self, acks: list[dict]) -> None:
        for ack in acks:
            await asyncio.to_thread(self.front.apply_ack, ack["seed"], ack["scalar"])
