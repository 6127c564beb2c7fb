"""Recovers the enrollments and renewals that a restored or successor pool lacks (journal/bugs/1750)."""

import asyncio
import contextlib

from splittune.protocol.enrollment import DEVICE_BATCH_SIZE, RecordCredentials, UnrecordedCredential
from splittune.protocol.messages import RefusalCause
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.admission.shared_call import SharedCall
from splittune.server.interface import Caller, build_refusal

_BATCH_INTERVAL_SECONDS = 0.2
_RETRY_SECONDS = 1.0


class CredentialRecorder:
    def __init__(self, member: Member, timeout_seconds: float) -> None:
        self._member = member
        self._timeout_seconds = timeout_seconds
        self._pending_credentials: set[UnrecordedCredential] = set()
        self._commit = SharedCall(self._commit_credentials, _BATCH_INTERVAL_SECONDS)

    async def record_credential(self, caller: Caller) -> None:
        """Return once the ledger has caller's generation or a higher one. Raises RequestError."""
        if self._is_recorded(caller):
            return
        if len(self._pending_credentials) < DEVICE_BATCH_SIZE:
            self._pending_credentials.add(
                UnrecordedCredential(caller.device_key, caller.generation, caller.enrollment_token_id)
            )
            await self._commit.wait_for_call()
        if not self._is_recorded(caller):
            raise build_refusal(RefusalCause.UNAVAILABLE, _RETRY_SECONDS)

    def _is_recorded(self, caller: Caller) -> bool:
        generation, _ = self._member.ledger.enrollments.get_generation_and_site(caller.device_key)
        return caller.generation <= generation

    async def _commit_credentials(self) -> None:
        credentials, self._pending_credentials = self._pending_credentials, set()
        with contextlib.suppress(PoolUnavailableError, TimeoutError):
            async with asyncio.timeout(self._timeout_seconds):
                await self._member.execute_command(RecordCredentials(list(credentials)))
