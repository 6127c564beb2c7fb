"""A synchronous client of the operator API (see `protocol.operator`)."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, Self, TypeVar
from urllib.parse import urlencode

import msgspec
import numpy as np

from splittune.common.credentials import Credential, Role, read_credential
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.names import normalize_name
from splittune.model.checkpoint_files import decode_pool_version
from splittune.model.tensor_files import decode_header
from splittune.operations.seen_positions import SeenPositions
from splittune.protocol.access import AccessRules
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint, SavedCheckpoint
from splittune.protocol.connection import (
    PROGRESS_HEADERS,
    ConnectionFailedError,
    PoolConnection,
    UntrustedServerError,
)
from splittune.protocol.control import Command, SetAccessConfirmed
from splittune.protocol.enrollment import EnrollmentToken, EnrollmentTokenList
from splittune.protocol.messages import Ack, HistoryPage, Refusal, Rejection, WeightKind
from splittune.protocol.operator import (
    MAX_STEP_RECORDS_PER_REQUEST,
    OPERATOR_PREFIX,
    Checkpoint,
    DeviceList,
    DeviceStatus,
    HistoryHolders,
    LineageQuery,
    PolicyRequest,
    PoolSize,
    PoolVersion,
    Position,
    ShrinkRequest,
)
from splittune.protocol.status import CheckpointStatus, JobState, PoolStatus
from splittune.protocol.steering import Revert
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords
from splittune.protocol.stored_steps import StoredSteps

_ROLLBACK_POLL_SECONDS = 0.2
_Reply = TypeVar("_Reply")
_BodyConsumer = Callable[[Iterator[bytes]], None]
_LOCAL_VERSION_PATH = "/version?local=true"
_RETRY_SECONDS = 0.2
_SURVEY_TIMEOUT_SECONDS = 2.0


class OperatorUnavailableError(SplittuneError):
    """No server answered within the timeout. A command may or may not have committed."""


class OperatorRejectedError(SplittuneError):
    """The request cannot succeed unchanged."""

    def __init__(self, rejection: Rejection) -> None:
        super().__init__(f"{rejection.cause}: {rejection.message}")
        self.rejection = rejection


class _RefusedError(ConnectionFailedError):
    """A server has answered with an error that another attempt may not get."""


def get_checkpoint_path(is_pinned: bool, weights: WeightKind) -> str:
    """Return the path of the smallest download that has those weights."""
    return "/checkpoint/pinned" if is_pinned else f"/checkpoint?weights={weights}"


class OperatorClient:
    """Retries each request on all of urls for timeout_seconds. Not thread-safe.

    A client belongs to one lineage; see `select_lineage`.
    A request may last longer while its server reports progress or sends the body.
    Methods raise OperatorUnavailableError, OperatorRejectedError, UntrustedServerError or SplittuneError.
    """

    def __init__(
        self,
        urls: Sequence[str],
        credential: Credential,
        timeout_seconds: float = 30.0,
        *,
        is_from_survivor: bool = False,
        seen_positions: SeenPositions | None = None,
    ) -> None:
        """See `LineageQuery` for is_from_survivor. seen_positions excludes the pools that are behind it."""
        self._connection = PoolConnection(urls, credential)
        self.credential = credential
        self.timeout_seconds = timeout_seconds
        self._seen_positions = seen_positions
        self._query = LineageQuery(from_survivor=is_from_survivor)

    @classmethod
    def from_credential_file(
        cls, urls: Sequence[str], path: Path, timeout_seconds: float = 30.0, *, is_from_survivor: bool = False
    ) -> Self:
        """Return the client of a command, which keeps its `SeenPositions` beside the credential at path."""
        return cls(
            urls,
            read_credential(path),
            timeout_seconds,
            is_from_survivor=is_from_survivor,
            seen_positions=SeenPositions(path),
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def select_lineage(self) -> None:
        """Restrict all further requests to the one lineage that the URLs serve. Raises SplittuneError.

        Every request does this first, except that for the status, which must also describe a broken pool.
        A monitor can neither read a version nor change anything, so its client selects none.
        """
        if self._query.history_id is not None or self.credential.role is not Role.OPERATOR:
            return
        version = _decode_reply(self._retry_request("GET", _LOCAL_VERSION_PATH), PoolVersion)
        urls = [url for url in self._connection.servers.urls if url != self._connection.request_url]
        with ThreadPoolExecutor(max(1, len(urls))) as executor:
            for url, lineage_id in zip(urls, executor.map(self._read_lineage_id, urls), strict=True):
                if lineage_id not in (None, version.history_id):
                    raise SplittuneError(
                        f"{url} runs history_id={lineage_id} and another server history_id="
                        f"{version.history_id}; stop the servers from before the last restore, recovery or "
                        "change of job"
                    )
        position = self._seen_positions.select_pool(version) if self._seen_positions else Position()
        self._query = msgspec.structs.replace(
            self._query,
            history_id=version.history_id,
            min_timeline=position.timeline,
            min_version=position.version,
        )

    def reset_lineage(self) -> None:
        """Make the next request select a lineage again, as it must after a restore or a recovery."""
        self._query = LineageQuery(from_survivor=self._query.from_survivor)

    def get_status(self) -> PoolStatus:
        """Return the status from a serving member if one of urls is serving, or else from any server."""
        for _ in self._connection.servers.urls:
            status = _decode_reply(self._retry_request("GET", "/status"), PoolStatus)
            if status.state is not JobState.UNAVAILABLE:
                break
            self._connection.fail_over()
        return status

    def wait_until_serving(self, server_count: int, timeout_seconds: float) -> PoolStatus:
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                status = self.get_status()
                if status.serving_server_count >= server_count:
                    return status
                cause = ", ".join(f"{server.member_id} is {server.state}" for server in status.servers)
            except OperatorUnavailableError as error:
                cause = str(error)
            if time.monotonic() >= deadline:
                raise OperatorUnavailableError(
                    f"fewer than server_count={server_count} servers are serving after "
                    f"timeout_seconds={timeout_seconds}: {cause}"
                )
            time.sleep(_RETRY_SECONDS)

    def get_version(self) -> PoolVersion:
        """Return a version that contains every step acked before the call."""
        return self._request_json("GET", "/version", PoolVersion)

    def download_checkpoint(
        self, is_pinned: bool = False, weights: WeightKind = WeightKind.AVERAGE
    ) -> Checkpoint:
        """Return the whole pinned checkpoint, or else weights that contain every step acked before the call.

        The result is in memory; `operations.downloads` suits a large model.
        """
        content = self._send_request("GET", get_checkpoint_path(is_pinned, weights))
        version = decode_pool_version(decode_header(content)[1])
        return Checkpoint(**msgspec.structs.asdict(version), safetensors=content)

    def stream_body(self, path: str, consume_body: _BodyConsumer) -> None:
        """Pass the body of `GET path` to consume_body in chunks. Each attempt calls it anew."""
        self._send_request("GET", path, consume_body=consume_body)

    def list_checkpoints(self) -> list[CheckpointStatus]:
        status = self.get_status()
        if status.token_count is None:
            raise OperatorUnavailableError("no reachable server has the pool's latest version")
        return status.checkpoints

    def find_checkpoint(self, reference: str) -> CheckpointStatus:
        """Return the checkpoint whose name or version is reference. Raises InvalidInputError."""
        self.get_version()  # The status of that server is then current.
        checkpoints, reference = self.list_checkpoints(), normalize_name(reference)
        for entry in checkpoints:
            if reference and reference in (entry.name, str(entry.version), f"{entry.version:,}"):
                return entry
        known = ", ".join(f"{e.version} ({e.name})" if e.name else str(e.version) for e in checkpoints)
        raise InvalidInputError(
            f"no checkpoint has the name or version {reference!r}; the pool keeps {known or 'none'}"
        )

    def pin_checkpoint(
        self, weights: WeightKind = WeightKind.AVERAGE, version: int | None = None
    ) -> PinnedCheckpoint:
        """Pin a kept checkpoint, or the current version. Predictions then use its weights of that kind."""
        selection = {} if version is None else {"version": version}
        query = urlencode({"after_version": self.get_version().version, "weights": weights, **selection})
        return self._request_json("POST", f"/checkpoint/pinned?{query}", PinnedCheckpoint, b"")

    def save_checkpoint(self, name: str) -> SavedCheckpoint:
        """Keep the current version under name."""
        query = urlencode({"name": name, "after_version": self.get_version().version})
        return self._request_json("POST", f"/checkpoint?{query}", SavedCheckpoint, b"")

    def revert_weights(self, checkpoint_version: int) -> Revert:
        """Save the current weights, and make those of a kept checkpoint a new version, exactly once."""
        query = urlencode({"version": checkpoint_version, "after_version": self.get_version().version})
        return self._request_json("POST", f"/revert?{query}", Revert, b"")

    def read_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return count consecutive records, or fewer at the end of the history."""
        pages = [np.empty(0, STEP_RECORD_DTYPE)]
        for offset in range(0, count, MAX_STEP_RECORDS_PER_REQUEST):
            page_count = min(count - offset, MAX_STEP_RECORDS_PER_REQUEST)
            query = urlencode({"first_step_number": first_step_number + offset, "count": page_count})
            pages.append(np.frombuffer(self._send_request("GET", f"/steps?{query}"), STEP_RECORD_DTYPE))
            if len(pages[-1]) < page_count:
                break
        return np.concatenate(pages)

    def read_stored_steps(self, first_step_number: int, count: int) -> StoredSteps:
        """Return the steps of one page, without those that no reachable server holds."""
        query = urlencode({"first_step_number": first_step_number, "count": count})
        return StoredSteps.decode(self._send_request("GET", f"/stored-steps?{query}"))

    def read_device_acks(self, device_id: str) -> list[Ack]:
        """Return all of a device's acks in ascending sequence."""
        pages: list[HistoryPage] = []
        while not pages or pages[-1].next_cursor is not None:
            cursor = {"cursor": pages[-1].next_cursor} if pages else {}
            query = urlencode({"device_id": device_id, **cursor})
            pages.append(self._request_json("GET", f"/acks?{query}", HistoryPage))
        return [ack for page in reversed(pages) for ack in page.acks]

    def get_device_status(self, device_id: str) -> DeviceStatus:
        return self._request_json("GET", f"/device?{urlencode({'device_id': device_id})}", DeviceStatus)

    def find_unseen_devices(self, device_ids: list[str]) -> list[str]:
        """Return those of device_ids that have neither an acked step in this job nor an enrollment."""
        body = msgspec.json.encode(DeviceList(device_ids))
        return self._request_json("POST", "/unseen-devices", DeviceList, body).device_ids

    def list_enrollment_tokens(self) -> list[EnrollmentToken]:
        return self._request_json("GET", "/enrollment-tokens", EnrollmentTokenList).tokens

    def get_access_rules(self) -> AccessRules:
        return self._request_json("GET", "/access-rules", AccessRules)

    def get_job_checksums(self) -> dict[str, str]:
        """Return `compute_job_checksums` of one server's copy of the job."""
        return self._request_json("GET", "/job-checksums", dict[str, str])

    def get_fixed_settings(self) -> dict[str, object]:
        return self._request_json("GET", "/fixed-settings", dict[str, object])

    def execute_command(self, command: Command) -> PoolVersion:
        """Commit command and return a version in which it is in effect.

        command.after_version defaults to the current version. Every attempt carries the same one.
        """
        if command.after_version is None:
            version = self.get_version()
            if isinstance(command, SetAccessConfirmed):
                version = self._wait_for_pending_rollback(version)
            command = msgspec.structs.replace(command, after_version=version.version)
        return self._request_json("POST", "/commands", PoolVersion, msgspec.json.encode(command))

    def _wait_for_pending_rollback(self, version: PoolVersion) -> PoolVersion:
        """That command sets the same value as a confirmation, and would conflict with an earlier one."""
        deadline = time.monotonic() + self.timeout_seconds
        while version.has_pending_rollback and time.monotonic() < deadline:
            time.sleep(_ROLLBACK_POLL_SECONDS)
            version = self.get_version()
        return version

    def get_history_holders(self) -> HistoryHolders:
        return self._request_json("GET", "/history-holders", HistoryHolders)

    def shrink_pool(self, server_count: int) -> PoolSize:
        """Make the pool count as one that never had more than server_count members."""
        request = ShrinkRequest(server_count=server_count, epoch=self._get_epoch())
        return self._request_json("POST", "/shrink", PoolSize, msgspec.json.encode(request))

    def set_policy(
        self, min_copy_count: Literal[2, 3] | None, min_zone_count: Literal[1, 2] | None
    ) -> PoolSize:
        """Change the durability policy. None leaves a count unchanged."""
        request = PolicyRequest(
            min_copy_count=min_copy_count, min_zone_count=min_zone_count, epoch=self._get_epoch()
        )
        return self._request_json("POST", "/durability", PoolSize, msgspec.json.encode(request))

    def _get_epoch(self) -> int:
        self.select_lineage()
        if (epoch := self.get_status().epoch) is None:
            raise OperatorUnavailableError(
                "the server has not read the pool's record from the metadata store"
            )
        return epoch

    def _request_json(
        self, method: str, path: str, reply_type: type[_Reply], body: bytes | None = None
    ) -> _Reply:
        reply = _decode_reply(self._send_request(method, path, body), reply_type)
        if self._seen_positions and isinstance(reply, PoolVersion):
            self._seen_positions.store_position(Position(reply.timeline, reply.version))
        return reply

    def _send_request(
        self, method: str, path: str, body: bytes | None = None, consume_body: _BodyConsumer | None = None
    ) -> bytes:
        self.select_lineage()
        return self._retry_request(method, path, body, consume_body)

    def _read_lineage_id(self, url: str) -> str | None:
        """Return None if url does not answer the first attempt."""
        timeout_seconds = min(self.timeout_seconds, _SURVEY_TIMEOUT_SECONDS)
        with OperatorClient([url], self.credential) as client, contextlib.suppress(SplittuneError):
            content = client._send_attempt("GET", _LOCAL_VERSION_PATH, None, timeout_seconds, None)
            return _decode_reply(content, PoolVersion).history_id
        return None

    def _retry_request(
        self, method: str, path: str, body: bytes | None = None, consume_body: _BodyConsumer | None = None
    ) -> bytes:
        deadline = time.monotonic() + self.timeout_seconds
        url_count = len(self._connection.servers.urls)
        # An unresponsive server must leave time to try another. The timeout doubles for slow requests.
        attempt_seconds = self.timeout_seconds / (4 if url_count > 1 else 1)
        failure_count, refusal = 0, ""
        while True:
            start_time = time.monotonic()
            try:
                timeout_seconds = min(attempt_seconds, max(deadline - start_time, _RETRY_SECONDS))
                return self._send_attempt(method, path, body, timeout_seconds, consume_body)
            except ConnectionFailedError as error:
                failure_count += 1
                refusal = str(error) if isinstance(error, _RefusedError) else refusal
                if consume_body:  # A long download that breaks must leave time to try another server.
                    excess_seconds = max(0, time.monotonic() - start_time - timeout_seconds)
                    start_time, deadline = start_time + excess_seconds, deadline + excess_seconds
                if isinstance(error, UntrustedServerError) and failure_count >= url_count:
                    raise
                if time.monotonic() >= deadline:  # The last attempt may be too short for a refusal.
                    causes = "; ".join(filter(None, dict.fromkeys([refusal, str(error)])))
                    raise OperatorUnavailableError(
                        f"no answer within timeout_seconds={self.timeout_seconds:g}: {causes}"
                    ) from error
            attempt_seconds = max(attempt_seconds, 2 * (time.monotonic() - start_time))
            if failure_count % url_count == 0:
                time.sleep(_RETRY_SECONDS)

    def _send_attempt(
        self,
        method: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        consume_body: _BodyConsumer | None,
    ) -> bytes:
        headers = {"Content-Type": "application/json", **PROGRESS_HEADERS}
        query = urlencode(msgspec.to_builtins(self._query))
        response = self._connection.send_request(
            method,
            OPERATOR_PREFIX + path + (query and f"{'&' if '?' in path else '?'}{query}"),
            body,
            timeout_seconds=timeout_seconds,
            headers=headers,
            consume_body=consume_body,
        )
        if response.status == 200:
            return response.body
        try:
            reply: Refusal | Rejection = msgspec.json.decode(response.body, type=Refusal | Rejection)
        except msgspec.DecodeError:
            cause = f"HTTP status {response.status}"
        else:
            if isinstance(reply, Rejection):
                raise OperatorRejectedError(reply)
            cause = f"{reply.cause} ({reply.message})" if reply.message else reply.cause
        self._connection.fail_over()
        raise _RefusedError(f"{self._connection.request_url} refused {method} {path}: {cause}")


def _decode_reply(content: bytes, reply_type: type[_Reply]) -> _Reply:
    try:
        return msgspec.json.decode(content, type=reply_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise SplittuneError(
            f"the reply is no {reply_type.__name__} ({error}); use the `splittune` of the pool's release"
        ) from error
