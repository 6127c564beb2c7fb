"""Typed calls of the device API. Each makes one attempt, and never sleeps.

A server sends heartbeats while a step waits. The client leaves a server that misses them, and stays with one
that is merely slow, so a pool under load receives no second uploads (journal/0161).
"""

import contextlib
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from http import HTTPStatus
from typing import Any, NoReturn, TypeVar, cast

import msgspec

from splittune.common.credentials import Credential
from splittune.common.errors import SplittuneError
from splittune.device.options import DeviceOptions
from splittune.device.recorder import EventRecorder
from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest, FrontDescription
from splittune.protocol.connection import (
    PROGRESS_HEADERS,
    ConnectionFailedError,
    InactivityTimeouts,
    PoolConnection,
    Response,
    UntrustedServerError,
)
from splittune.protocol.events import Event, RefusalEvent, RejectionEvent, TimeoutEvent
from splittune.protocol.messages import (
    PROTOCOL_VERSION,
    Ack,
    BeginRequest,
    EnrollRequest,
    Grant,
    HistoryPage,
    HistoryRequest,
    IssuedCredential,
    JobDescription,
    Refusal,
    RefusalCause,
    Rejection,
    RejectionCause,
    RenewRequest,
)

_MIN_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 5.0
_RETRY_AFTER_JITTER = 0.1
_TIMEOUT_RESPONSE_TIME_RATIO = 3
_RESPONSE_TIME_DECAY = 0.8
_MAX_ADAPTIVE_TIMEOUT_SECONDS = 600.0
_MAX_TIMEOUT_SECONDS = 86_400.0  # A socket needs a finite timeout.
_HANDSHAKE_SECONDS = 0.3  # Allows one retransmission.
_INITIAL_INACTIVITY_SECONDS = 1.0  # Until a grant states the interval of heartbeats.
_INACTIVITY_HEARTBEAT_RATIO = 1.75  # Allows one retransmission of a lost heartbeat.
# Inactivity timeouts grow with each expiry and shrink with each success, to suit busy links and servers.
# With a slower growth, the repeated uploads keep a shared link congested (journal/0471).
_MULTIPLIER_GROWTH = 2.0
_MULTIPLIER_DECAY = 0.9
_MAX_MULTIPLIER = 16.0
_STEP_REQUESTS = ("begin", "submit")
_REQUESTS_WITH_HEARTBEATS = (*_STEP_REQUESTS, "job")
_MAX_IMMEDIATE_RETRY_COUNT = 2  # More refusals in a row suggest that the whole pool is unavailable.
_MAX_DAMAGED_DOWNLOAD_COUNT = 10  # Behind a load balancer, one URL stands for several servers.

_Reply = TypeVar("_Reply")
_REPLY_DECODER = msgspec.msgpack.Decoder(
    Grant
    | Ack
    | HistoryPage
    | FrontDescription
    | Candidates
    | CacheMiss
    | JobDescription
    | IssuedCredential
    | Refusal
    | Rejection
)

logger = logging.getLogger(__name__)


class RetryableError(SplittuneError):
    """An attempt failed, and the next should start after delay_seconds."""

    def __init__(self, message: str, delay_seconds: float, cause: RefusalCause | None = None) -> None:
        super().__init__(message)
        self.delay_seconds = delay_seconds
        self.cause = cause


class RejectedError(SplittuneError):
    """The pool rejected a request, which cannot succeed unchanged."""

    def __init__(self, message: str, cause: RejectionCause) -> None:
        super().__init__(message)
        self.cause = cause


class UnknownRequestError(SplittuneError):
    """The pool runs a release that lacks the request."""


class DeviceClient:
    """Every call raises RetryableError or RejectedError on failure, after recording an event."""

    def __init__(
        self, urls: Sequence[str], credential: Credential, recorder: EventRecorder, options: DeviceOptions
    ) -> None:
        self.connection = PoolConnection(urls, credential, tcp_segment_bytes=options.tcp_segment_bytes)
        # The caller sets these: sequence and due_time label events; max_timeout_seconds caps timeouts.
        self.sequence = 0
        self.due_time = 0.0
        self.max_timeout_seconds = math.inf
        self.should_continue: Callable[[], bool] = lambda: True  # Applies in operations of many requests.
        self.progress_count = 0  # Of the calls of `record_progress`.
        # These describe the latest request.
        self.request_name = ""
        self.sent_time = 0.0
        self.server_list_hash = 0  # Of the latest grant.
        # Once set, a foreign certificate is a fault of the network, such as a captive portal.
        self.has_reached_pool = False
        self._damaged_file_urls: set[str] = set()
        self._damaged_download_count = 0
        self._recorder = recorder
        self._min_timeout_seconds = options.min_request_timeout_seconds
        self._ack_timeout_seconds, self._heartbeat_seconds = 0.0, math.inf  # Of the latest grant.
        self._timeout_multiplier = 1.0
        self._unavailable_count = 0  # Since the last success.
        self._response_seconds: dict[str, float] = {}  # Longest recent wait, by request name.
        self._backoff_seconds = 0.0
        self._untrusted_urls: set[str] = set()

    @property
    def request_url(self) -> str:
        return self.connection.request_url

    def get_job(self) -> JobDescription:
        job = self._decode_reply(self._send_request("job"), JobDescription)
        if job.protocol_version != PROTOCOL_VERSION:
            raise SplittuneError(
                f"the pool has protocol_version={job.protocol_version}; expected {PROTOCOL_VERSION}"
            )
        self.connection.servers.set_announced_urls(job.server_urls)
        return job

    def request_credential(
        self, request: EnrollRequest | RenewRequest, bearer: Credential
    ) -> IssuedCredential:
        name = "enroll" if isinstance(request, EnrollRequest) else "renew"
        response = self._send_request(
            name, msgspec.msgpack.encode(request), {"Authorization": bearer.authorization}
        )
        return self._decode_reply(self._check_known_request(response), IssuedCredential)

    def record_progress(self) -> None:
        """Call where an operation has advanced and can resume. Raises RetryableError unless it may go on."""
        self.progress_count += 1
        self.check_continuation()

    def check_continuation(self) -> None:
        """Call between the requests of an operation. Raises RetryableError unless it may go on."""
        if not self.should_continue():
            raise RetryableError(f"the call was interrupted after a request of /v1/{self.request_name}", 0.0)

    def read_bundle_range(self, name: str, start: int, end: int) -> bytes:
        """Return bytes start to end - 1 of a bundle file, or fewer once should_continue returns False."""
        headers = {"Range": f"bytes={start}-{end - 1}"}
        response = self._send_request(f"bundle/{name}", headers=headers, should_continue=self.should_continue)
        if response.status != HTTPStatus.PARTIAL_CONTENT or not 0 < len(response.body) <= end - start:
            return self._decode_reply(response, bytes)  # Raises: no reply has this type.
        self._record_success()
        return response.body

    def leave_damaged_server(self) -> bool:
        """Select another server after a damaged download. Returns False if no intact one is likely."""
        self._damaged_file_urls.add(self.request_url)
        self.connection.fail_over()
        if not self._damaged_file_urls.issuperset(self.connection.servers.urls):
            return True
        self._damaged_download_count += 1
        # With equally many requests in each attempt, round robin could select the same server every time.
        for _ in range(random.randrange(3)):
            self.get_job()
        return self._damaged_download_count < _MAX_DAMAGED_DOWNLOAD_COUNT

    def record_intact_download(self) -> None:
        self._damaged_file_urls.clear()
        self._damaged_download_count = 0

    def begin_step(self, request: BeginRequest) -> Grant | Ack:
        response = self._send_request("begin", msgspec.msgpack.encode(request))
        return cast(Grant | Ack, self._decode_reply(response, Grant, Ack))

    def submit_step(self, encoded_request: bytes) -> Ack:
        response = self._send_request("submit", encoded_request)
        return self._decode_reply(response, Ack)

    def accept_grant(self, grant: Grant) -> None:
        """Adopt the grant's timeouts and upload server."""
        self.server_list_hash = grant.server_list_hash
        self._ack_timeout_seconds = grant.ack_timeout_seconds
        self._heartbeat_seconds = grant.heartbeat_seconds
        if grant.upload_url is not None:
            self.connection.select_server(grant.upload_url)

    def prepare_connection(self) -> None:
        """Connect now, so that the next request need not. A failure selects another server."""
        with contextlib.suppress(ConnectionFailedError):
            self.connection.connect(_HANDSHAKE_SECONDS * self._timeout_multiplier)

    def read_history(self, request: HistoryRequest) -> HistoryPage:
        return self._decode_reply(self._send_request("history", msgspec.msgpack.encode(request)), HistoryPage)

    def get_front(self) -> FrontDescription:
        return self._decode_reply(self._check_known_request(self._send_request("front")), FrontDescription)

    def complete_tree(self, request: CompleteRequest) -> Candidates | CacheMiss:
        response = self._send_request("complete", msgspec.msgpack.encode(request))
        return cast(Candidates | CacheMiss, self._decode_reply(response, Candidates, CacheMiss))

    def raise_with_backoff(self, message: str, waited_seconds: float = 0.0) -> NoReturn:
        """Raise RetryableError with a jittered delay that starts at 0 and doubles with each failure.

        waited_seconds, the duration of the failed attempt, counts toward the delay.
        """
        delay_seconds = self._backoff_seconds
        self._backoff_seconds = min(max(2 * delay_seconds, _MIN_BACKOFF_SECONDS), _MAX_BACKOFF_SECONDS)
        if delay_seconds < self._backoff_seconds == _MAX_BACKOFF_SECONDS:
            logger.warning("Offline, and retrying until the pool answers: %s", message)
        raise RetryableError(message, max(0.0, delay_seconds * random.random() - waited_seconds))

    def _get_inactivity_timeouts(self) -> InactivityTimeouts:
        # Before the first grant, a slow handshake may be one of thousands at a shift change.
        if self._heartbeat_seconds == math.inf:
            if len(self.connection.servers.urls) == 1 or self.request_name == "submit":
                return InactivityTimeouts()
            seconds = _INITIAL_INACTIVITY_SECONDS * self._timeout_multiplier
            return InactivityTimeouts(seconds, seconds)
        return InactivityTimeouts(
            _HANDSHAKE_SECONDS * self._timeout_multiplier,
            _INACTIVITY_HEARTBEAT_RATIO * self._heartbeat_seconds * self._timeout_multiplier,
        )

    def _send_request(
        self,
        name: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        should_continue: Callable[[], bool] = lambda: True,
    ) -> Response:
        self.request_name, self.sent_time = name, time.time()
        start_time = time.monotonic()
        adaptive_seconds = _TIMEOUT_RESPONSE_TIME_RATIO * self._response_seconds.get(name, 0)
        timeout_seconds = max(
            self._min_timeout_seconds,
            self._ack_timeout_seconds if name == "submit" else 0,
            min(adaptive_seconds, _MAX_ADAPTIVE_TIMEOUT_SECONDS),
        )
        timeout_seconds = min(
            timeout_seconds, max(self.max_timeout_seconds, _MIN_BACKOFF_SECONDS), _MAX_TIMEOUT_SECONDS
        )
        method = "GET" if body is None else "POST"
        inactivity = InactivityTimeouts()
        if name in _REQUESTS_WITH_HEARTBEATS:
            inactivity, headers = self._get_inactivity_timeouts(), PROGRESS_HEADERS
        try:
            return self.connection.send_request(
                method,
                f"/v1/{name}",
                body,
                timeout_seconds=timeout_seconds,
                inactivity=inactivity,
                headers=headers,
                should_continue=should_continue,
            )
        except ConnectionFailedError as error:
            self._record_failure(TimeoutEvent, message=str(error))
            if isinstance(error.__cause__, TimeoutError):
                self._timeout_multiplier = min(_MULTIPLIER_GROWTH * self._timeout_multiplier, _MAX_MULTIPLIER)
            if isinstance(error, UntrustedServerError) and not self.has_reached_pool:
                self._untrusted_urls.add(self.request_url)
                if self._untrusted_urls.issuperset(self.connection.servers.urls):
                    raise
            self.raise_with_backoff(str(error), time.monotonic() - start_time)
        finally:
            # A timeout counts as a response time, so the timeout grows until it covers an overlong round.
            # It shrinks slowly, because a refusal or the retry of a committed step is answered at once.
            decayed_seconds = _RESPONSE_TIME_DECAY * self._response_seconds.get(name, 0)
            self._response_seconds[name] = max(time.monotonic() - start_time, decayed_seconds)

    def _check_known_request(self, response: Response) -> Response:
        if response.status == HTTPStatus.NOT_FOUND:
            raise UnknownRequestError(
                f"{self.request_url} has no /v1/{self.request_name}; upgrade the pool to release 0.4.0"
            )
        return response

    def _decode_reply(self, response: Response, *expected_types: type[_Reply]) -> _Reply:
        try:
            reply = _REPLY_DECODER.decode(response.body)
        except (msgspec.DecodeError, UnicodeDecodeError):
            reply = None
        if isinstance(reply, expected_types):
            self._record_success()
            return reply
        source = f"{self.request_url}/v1/{self.request_name}"
        if isinstance(reply, Refusal):
            self._record_failure(
                RefusalEvent, cause=reply.cause, retry_after_seconds=reply.retry_after_seconds
            )
            delay_seconds = reply.retry_after_seconds * (1 + _RETRY_AFTER_JITTER * random.random())
            if reply.cause is RefusalCause.UNAVAILABLE and self._leave_unavailable_server(reply):
                delay_seconds = 0.0
            if reply.cause is RefusalCause.OVERLOADED and self.request_name not in _STEP_REQUESTS:
                self.connection.fail_over()  # Each server has its own limit of concurrent reads.
            raise RetryableError(f"{source} refused the request ({reply.cause})", delay_seconds, reply.cause)
        if isinstance(reply, Rejection):
            self._record_failure(RejectionEvent, cause=reply.cause, message=reply.message)
            raise RejectedError(
                f"{source} rejected the request ({reply.cause}): {reply.message}", reply.cause
            )
        message = f"{source} returned an unexpected body with status={response.status}"
        self._record_failure(TimeoutEvent, message=message)
        self.connection.fail_over()
        self.raise_with_backoff(message)

    def _leave_unavailable_server(self, refusal: Refusal) -> bool:
        """Select another server, and return whether to try it without waiting for the retry-after."""
        servers = self.connection.servers
        for url in refusal.unavailable_urls:
            servers.record_failure(url)
        self.connection.fail_over()
        self._unavailable_count += 1
        is_other_server = self.connection.url != self.request_url
        return (
            is_other_server
            and self._unavailable_count <= _MAX_IMMEDIATE_RETRY_COUNT
            and not servers.has_failed_recently(self.connection.url)
        )

    def _record_success(self) -> None:
        if self._backoff_seconds == _MAX_BACKOFF_SECONDS:
            logger.info("Online again, through %s", self.request_url)
        self._backoff_seconds = 0.0
        self._timeout_multiplier = max(1.0, _MULTIPLIER_DECAY * self._timeout_multiplier)
        self._unavailable_count = 0
        self.has_reached_pool = True

    def _record_failure(self, event_type: type[Event], **fields: Any) -> None:
        self._recorder.record_event(
            event_type,
            self.sequence,
            request=self.request_name,
            url=self.request_url,
            due_time=self.due_time,
            sent_time=self.sent_time,
            **fields,
        )
