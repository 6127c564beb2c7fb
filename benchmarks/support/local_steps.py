"""Submits steps inside a server of the tests' tiny job, without TLS, tickets or a front end."""

import asyncio
import functools
import random
import time

import numpy as np

from splittune.common.signing import Ticket
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.messages import StepPayload
from splittune.replication.state.session_table import SESSION_POSITION
from splittune.server.admission.steps import StepService
from splittune.server.interface import Caller, RequestError, Upload

_HIDDEN_SIZE = 64


class LocalDevices:
    def __init__(self, steps: StepService, site_count: int, token_count: int) -> None:
        self._steps, self._site_count = steps, site_count
        passes = np.random.randn(2, token_count, _HIDDEN_SIZE).astype(np.float32)
        plus, minus = encode_passes(passes, DEFAULT_ENCODING)
        self._build_payload = functools.partial(
            StepPayload,
            plus=plus,
            minus=minus,
            encoding=DEFAULT_ENCODING,
            note_lengths=token_count.to_bytes(2, "little"),
            labels=bytes(4 * token_count),
            note_keys=bytes(8),
            unseen_token_count=1,
        )

    async def submit_step(self, index: int, *, is_first: bool = False) -> None:
        """Return once the device with that index has another ack, or any ack if is_first."""
        device_id, ledger = f"device-{index}", self._steps._member.ledger
        site_index = int(self._site_count * (index * 0.6180339887 % 1) ** 2)  # The first are the busiest.
        caller = Caller(device_id=device_id, device_key=derive_device_key(device_id), site=f"s{site_index}")
        while True:
            session = ledger._sessions.get_session(caller.device_key)
            _, last_sequence, chain_hash = SESSION_POSITION.unpack(session)
            if last_sequence and is_first:
                return
            ticket = Ticket(
                job_id=ledger.job_id,
                device_key=caller.device_key,
                sequence=last_sequence + 1,
                chain_hash=chain_hash,
                version=ledger.version,
                issued_at_seconds=time.time(),
            )
            upload = Upload(
                ticket=ticket, payload=self._build_payload(), payload_hash=bytes(16), requests_next_grant=True
            )
            try:
                await self._steps.submit_step(caller, upload)
                return
            except RequestError:
                await asyncio.sleep(random.uniform(0.5, 1.5))
