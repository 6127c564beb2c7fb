"""The stateless half of `begin` and `submit`: request checks, tickets and payload hashes."""

import time

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.common.signing import Signer, Ticket
from splittune.job.settings import JobSettings
from splittune.protocol.activations import SUPPORTED_ENCODINGS
from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_seed, extend_chain_hash, hash_payload
from splittune.protocol.messages import (
    Ack,
    BeginRequest,
    Grant,
    Rejection,
    RejectionCause,
    StepPayload,
    SubmitRequest,
)
from splittune.server.frontend.validation import PayloadValidator
from splittune.server.interface import Caller, Permit, StepGateway, Upload, build_rejection
from splittune.server.replies import check_job, verify_last_ticket, verify_ticket

_MAX_SEQUENCE = 2**32 - 1  # Step records hold the sequence as uint32.
_MIN_HEARTBEAT_SECONDS = 0.6


class StepRequests:
    """Methods raise RequestError for a refusal or a rejection."""

    def __init__(self, settings: JobSettings, signer: Signer, gateway: StepGateway) -> None:
        self.validator = PayloadValidator(settings)
        self.heartbeat_seconds = max(_MIN_HEARTBEAT_SECONDS, 0.75 * settings.pool.target_round_seconds)
        self._settings = settings
        self._signer = signer
        self._gateway = gateway

    async def begin_step(self, caller: Caller, request: BeginRequest, has_heartbeats: bool) -> Grant | Ack:
        self._validate_begin(caller, request)
        last_ticket = verify_last_ticket(self._signer, self._settings.job_id, caller, request.last_ticket)
        result = await self._gateway.begin_step(caller, request.sequence, request.chain_hash, last_ticket)
        if isinstance(result, Ack):
            return result
        return self._build_grant(caller, request.sequence, request.chain_hash, result, has_heartbeats)

    async def submit_step(self, caller: Caller, request: SubmitRequest, has_heartbeats: bool) -> Ack:
        ticket = verify_ticket(self._signer, self._settings.job_id, caller, request.ticket)
        submission = self._gateway.submit_step(caller, self._build_upload(ticket, request))
        del request  # Frees the payload of a concurrent duplicate before the wait.
        receipt = await submission
        ack = receipt.ack
        if receipt.next_permit is None:
            return ack
        chain_hash = extend_chain_hash(ticket.chain_hash, ack.seed, ack.scalar)
        grant = self._build_grant(caller, ack.sequence + 1, chain_hash, receipt.next_permit, has_heartbeats)
        return msgspec.structs.replace(ack, next_grant=grant)

    def _build_grant(
        self, caller: Caller, sequence: int, chain_hash: bytes, permit: Permit, has_heartbeats: bool
    ) -> Grant:
        """Without heartbeats, the interval that the grant announces is one within which the ack is due."""
        ticket = Ticket(
            job_id=self._settings.job_id,
            device_key=caller.device_key,
            sequence=sequence,
            chain_hash=chain_hash,
            version=permit.version,
            issued_at_seconds=time.time(),
            timeline=permit.timeline,
        )
        return Grant(
            seed=derive_seed(ticket.job_id, caller.device_key, sequence),
            ticket=self._signer.sign_ticket(ticket),
            version=permit.version,
            upload_url=permit.upload_url,
            server_list_hash=permit.server_list_hash,
            ack_timeout_seconds=permit.ack_timeout_seconds,
            heartbeat_seconds=self.heartbeat_seconds if has_heartbeats else permit.ack_timeout_seconds,
            lifetime_seconds=permit.lifetime_seconds,
            encodings=SUPPORTED_ENCODINGS,
            note_secret=self._signer.derive_note_secret(caller.device_id),
        )

    def _build_upload(self, ticket: Ticket, request: SubmitRequest) -> Upload:
        return Upload(
            ticket=ticket,
            payload=request.payload,
            payload_hash=hash_payload(request.payload),
            rejection=self._check_payload(request.payload),
            requests_next_grant=request.requests_next_grant,
        )

    def _check_payload(self, payload: StepPayload) -> Rejection | None:
        if payload.encoding not in SUPPORTED_ENCODINGS:
            # After this cause, devices of every release compute the same notes again under a new grant.
            message = f"encoding={payload.encoding} is not accepted; call begin, and use one of its encodings"
            return Rejection(cause=RejectionCause.INVALID_TICKET, message=message)
        try:
            self.validator.validate_step(payload)
        except InvalidInputError as error:
            return Rejection(cause=RejectionCause.INVALID_PAYLOAD, message=str(error))
        return None

    def _validate_begin(self, caller: Caller, request: BeginRequest) -> None:
        if request.device_id != caller.device_id:
            raise build_rejection(
                RejectionCause.UNAUTHORIZED,
                f"device_id={request.device_id!r:.100} differs from the credential's {caller.device_id!r}",
            )
        check_job(request.job_id, self._settings.job_id)
        if request.base_digest != self._settings.base_digest:
            raise build_rejection(
                RejectionCause.WRONG_BASE,
                f"base_digest={request.base_digest!r:.100}; expected {self._settings.base_digest!r}",
            )
        if not 1 <= request.sequence <= _MAX_SEQUENCE:
            raise build_rejection(
                RejectionCause.MALFORMED, f"sequence={request.sequence} must be between 1 and {_MAX_SEQUENCE}"
            )
        if len(request.chain_hash) != HASH_SIZE_BYTES:
            raise build_rejection(
                RejectionCause.MALFORMED,
                f"chain_hash has {len(request.chain_hash)} bytes; expected {HASH_SIZE_BYTES}",
            )
