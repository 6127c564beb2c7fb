"""The Python API of one handheld."""

import contextlib
import gc
import logging
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from types import EllipsisType
from typing import Self, TypeVar

from splittune.common.checked_file import DamagedFileError
from splittune.common.credentials import Credential, read_credential
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.device.client import DeviceClient, RejectedError, RetryableError
from splittune.device.completion.completer import Completion, PartialCompletion
from splittune.device.completion.suggester import ReadyFront, Suggester, Suggestions
from splittune.device.data_directory import DataDirectory
from splittune.device.download import download_bundle, find_missing_files
from splittune.device.enrollment import CredentialStore
from splittune.device.files import lock_directory
from splittune.device.note_source import NoteSource, normalize_note_ids, normalize_texts, validate_text
from splittune.device.note_store import NoteStore
from splittune.device.options import DeviceOptions
from splittune.device.recorder import EventRecorder
from splittune.device.runtime import FrontRuntime
from splittune.device.session import JobSession, StepResult, StepStatus
from splittune.device.state import DeviceState, FrontState
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.protocol.completions import MAX_WORD_COUNT
from splittune.protocol.messages import JobDescription, RefusalCause, RejectionCause, WeightKind

_FLAG_POLL_SECONDS = 0.1
_PROGRESS_TIMEOUT_SECONDS = 60.0
_MIN_STEP_GAP_SECONDS = 0.001
_JOB_POLL_SECONDS = 300.0
_FAILED_JOB_POLL_SECONDS = 30.0
_MIN_JOB_POLL_ATTEMPT_COUNT = 3  # Behind a load balancer, one URL stands for several servers.
_POLL_SECONDS = {StepStatus.IDLE: 1.0, StepStatus.FINISHED: 10.0}
_STATUS_MESSAGES = {
    StepStatus.ACKED: "Training",
    StepStatus.IDLE: "Idle: no note is below the pass limit",
    StepStatus.FINISHED: "Idle: the job's token budget is spent",
    StepStatus.STOPPED: "Stopped",
}

_Result = TypeVar("_Result")
_Timeout = float | EllipsisType | None  # In seconds. The ellipsis stands for an omitted argument.

logger = logging.getLogger(__name__)


class Device:
    """Trains a personal front on local notes, through a pool.

        with Device("https://pool.example:8443", "credential.json", "state", notes="notes.txt") as device:
            device.train(step_count=100)
            print(device.complete("pallet damaged in"))

    The constructor uses no network. The first call downloads the bundle and any acks that data_directory
    lacks, and later calls follow the pool to a new job. Every method may be called from any thread;
    `pause`, `resume` and `stop` also from a signal handler. A request that the device cannot correct, such
    as one with a revoked credential, raises RejectedError.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        credential: Credential | str | os.PathLike[str],
        data_directory: str | os.PathLike[str],
        notes: str | os.PathLike[str] | Iterable[str] = (),
        *,
        serial_number: str | None = None,
        notes_format: NotesFormat = DEFAULT_NOTES_FORMAT,
        runtime: FrontRuntime | None = None,
        options: DeviceOptions | None = None,
        state: DeviceState | None = None,
    ) -> None:
        """notes is a list of texts or the path of a notes file. runtime replaces the bundle download.

        If credential is an enrollment token, the first call redeems it with serial_number.
        state replaces the notes, the front and the ack log in the job of runtime, for load generators.
        """
        if not isinstance(credential, Credential):
            credential = read_credential(Path(credential))
        self._marker_secret = credential.token.encode()
        self._options = options or DeviceOptions()
        self._directory = DataDirectory(Path(data_directory))
        self._preinstalled_directories = [runtime.base_weights_path.parent] if runtime else []
        self._lock = threading.RLock()  # Held during each attempt.
        self._is_paused = self._is_stopped = self._is_closed = self._has_job_changed = False
        self._next_job_poll_time = 0.0
        self._server_list_hash: int | None = 0  # Of the saved list; None if it may be outdated.
        self._attempt_start_time = 0.0  # Of the latest attempt of a step.
        self._session: JobSession | None = None
        self._suggester: Suggester | None = None
        self._suggester_lock = threading.Lock()
        self._closed_step_count = 0  # Of the previous session, while the next one is being opened.
        with contextlib.ExitStack() as resources:
            resources.enter_context(lock_directory(self._directory.path))
            self._credentials = CredentialStore(
                self._directory.credential_directory, credential, serial_number
            )
            credential = self._credentials.credential
            self._store = NoteStore(self._directory.note_store_path, sync_writes=self._options.sync_writes)
            self._notes = NoteSource(notes, notes_format, self._directory.path, self._store)
            self._recorder = EventRecorder(credential.id, self._options)
            resources.callback(self._recorder.close)
            urls = [urls] if isinstance(urls, str) else urls
            self._client = DeviceClient(urls, credential, self._recorder, self._options)
            resources.callback(self._client.connection.close)
            if job := self._directory.load_job():
                self._client.connection.servers.set_announced_urls(job.server_urls)
                self._client.has_reached_pool = True
                bundle_directory = self._directory.get_bundle_directory(job.job_id)
                if state is None and runtime is not None and runtime.manifest.job_id == job.job_id:
                    runtime = runtime if runtime.has_bundle(job) else None
                if runtime is None and not find_missing_files(job, bundle_directory):
                    runtime = FrontRuntime(bundle_directory)
            self._saves_job = state is None
            self._needs_server_list = state is not None  # Other devices load or fetch it with the job.
            if runtime is not None:
                # A given bundle is compared with the pool's before its first use.
                self._has_job_changed = state is None and not (job and runtime.has_bundle(job))
                self._open_session(runtime, state)
            resources.callback(self._close_session)
            self._resources = resources.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def job_id(self) -> str | None:
        """The current job, or None before the first bundle is downloaded."""
        session = self._session
        return session.job_id if session else None

    @property
    def step_count(self) -> int:
        """The number of this device's acked steps in the current job."""
        # The state is opened again after an interrupted update, unless an attempt is in progress.
        with contextlib.suppress(RetryableError, DamagedFileError), self._hold_lock(deadline=0.0):
            return self._session.get_state().step_count if self._session else 0
        session = self._session
        return session.step_count if session else self._closed_step_count

    def compute_digest(self) -> str | None:
        """Return the digest of the front, or None before the first bundle is downloaded."""
        with self._lock, contextlib.suppress(DamagedFileError):
            return self._session.get_state().compute_digest() if self._session else None
        return self._retry_operation(  # An attempt repairs the bundle.
            lambda session: session.get_state().compute_digest(),
            progress_timeout_seconds=self._options.min_request_timeout_seconds,
        )

    def add_notes(self, texts: Iterable[str], note_ids: Iterable[str] | None = None) -> list[str]:
        """Store texts in data_directory, train on them until they are removed, and return their ids.

        Adding a note again with the same id changes nothing. Without note_ids, the nth addition of a text
        since the constructor has the same id at each start, and continues its passes on a replacement. So a
        program that adds each note only once must pass note_ids.
        """
        self._check_open()
        texts = normalize_texts(texts)
        if note_ids is None:
            return self._store.add_notes(texts, None)
        note_ids = normalize_note_ids(note_ids)
        if len(note_ids) != len(texts):
            raise InvalidInputError(f"note_ids has {len(note_ids)} ids; expected {len(texts)}, as texts has")
        if len(set(note_ids)) < len(set(zip(note_ids, texts, strict=True))):
            raise InvalidInputError("note_ids gives two different texts the same id")
        return self._store.add_notes(texts, note_ids)

    def get_note_ids(self) -> list[str]:
        """Return the ids of the added notes, oldest first."""
        return [note_id for _, note_id, _, _ in self._store.read_notes()]

    def remove_notes(self, note_ids: Iterable[str]) -> int:
        """Delete added notes, and return how many were found. Waits for an attempt in progress."""
        if not (note_ids := normalize_note_ids(note_ids)):
            return 0
        with self._lock:
            self._check_open()
            state = self._session.get_state() if self._session else None
            if not (isinstance(state, FrontState) and state.step_count):  # The pool may have its passes.
                return self._store.remove_notes(note_ids, is_deferred=True)
            with state.track_removal():
                return self._store.remove_notes(note_ids)

    def run_step(self, due_time: float | None = None, timeout_seconds: float | None = None) -> StepResult:
        """Take one step, retrying through refusals and failures. Blocks while the device is paused.

        due_time (Unix seconds, default now) is only the start of the reported latency.
        """
        due_time = time.time() if due_time is None else due_time
        deadline = _get_deadline(timeout_seconds)
        previous_cause = None

        def should_continue() -> bool:
            return not self._is_stopped and not self._is_paused and time.monotonic() < deadline

        while True:
            if self._is_paused:
                logger.info("Paused; waiting to be resumed")
            self._wait_while(lambda: self._is_paused, deadline)
            if self._is_stopped:
                return StepResult(StepStatus.STOPPED)
            if time.monotonic() >= deadline:
                return StepResult(StepStatus.TIMED_OUT)
            try:
                with self._hold_lock(deadline, should_continue):
                    self._attempt_start_time = time.monotonic()
                    result = self._run_attempt(JobSession.attempt_step, due_time, deadline, should_continue)
                    if result.status is StepStatus.ACKED:
                        self._refresh_server_list()
                    is_idle = result.status is StepStatus.IDLE
                    if not is_idle or not self._poll_for_new_job(deadline, should_continue):
                        return result
            except RetryableError as error:
                if error.cause is RefusalCause.FINISHED:
                    return StepResult(StepStatus.FINISHED)
                if error.cause is RefusalCause.PAUSED and previous_cause is not RefusalCause.PAUSED:
                    logger.info("Waiting: the operator has paused the job or this site")
                previous_cause = error.cause
                self._sleep_until(min(time.monotonic() + error.delay_seconds, deadline))

    def train(self, step_count: int | None = None, interval_seconds: float = 0.0) -> int:
        """Start a step every interval_seconds, and return the number of steps acked.

        With step_count, returns early if the notes or the job's budget are used up. Without it, waits
        for new notes, a larger budget or a new job, and returns only after `stop`.
        """
        if step_count is not None and step_count < 0:
            raise InvalidInputError(f"{step_count=} must not be negative")
        if not 0 <= interval_seconds < math.inf:
            raise InvalidInputError(f"{interval_seconds=} must be finite and not negative")
        acked_count = 0
        previous_status = None
        next_step_time = 0.0
        while acked_count != step_count:
            # Locks are not fair: without a gap, a call from another thread could wait for many steps.
            self._sleep_until(max(next_step_time, time.monotonic() + _MIN_STEP_GAP_SECONDS))
            status = self.run_step().status
            if status is not previous_status:
                logger.info("%s (step_count=%d)", _STATUS_MESSAGES[status], self.step_count)
            previous_status = status
            if status is StepStatus.ACKED:
                acked_count += 1
            elif status is StepStatus.STOPPED or step_count is not None:
                break
            next_step_time = self._attempt_start_time + _POLL_SECONDS.get(status, interval_seconds)
        return acked_count

    def synchronize(self, timeout_seconds: _Timeout = ...) -> int:
        """Download and apply the acks that the device lacks, without a new step. Returns `step_count`.

        Raises SplittuneError after timeout_seconds, by default after 60 s without progress, or if `stop` is
        called meanwhile. The next call resumes the download. Works after `stop` too.
        """
        was_stopped = self._is_stopped
        self._retry_operation(
            JobSession.restore_acks, timeout_seconds, lambda: self._is_stopped == was_stopped
        )
        return self.step_count

    def renew_credential(self, timeout_seconds: _Timeout = ...) -> None:
        """Replace the credential with a new one, which data_directory keeps. The pool rejects the old one.

        timeout_seconds applies as in `synchronize`. After an error, the next call continues the renewal.
        """
        with self._lock:
            self._check_open()
            self._credentials.start_request()
        self._retry_operation(lambda _: None, timeout_seconds)

    def warm_up(self) -> None:
        """Index the notes and allocate buffers, which the first step would otherwise do. Uses no network."""
        with self._lock:
            if self._session is not None:
                self._session.get_state().warm_up()

    def complete(self, text: str, max_token_count: int = 32, timeout_seconds: _Timeout = ...) -> str:
        """Return the greedy continuation of an unfinished note, which may end inside a word.

        It uses the device's own front, with an operator's pinned checkpoint or else the latest version.
        timeout_seconds applies as in `synchronize`.
        """
        return self.request_completion(text, max_token_count, timeout_seconds).text

    def request_completion(
        self,
        text: str,
        max_token_count: int = 32,
        timeout_seconds: _Timeout = ...,
        weights: WeightKind | None = None,
    ) -> Completion:
        """Like complete, and report the version and weights used. None selects the pin's, or the average."""
        validate_text(text)
        if max_token_count < 1:
            raise InvalidInputError(f"{max_token_count=} must be positive")
        partials = defaultdict[str, PartialCompletion](PartialCompletion)  # By job id.
        return self._retry_operation(
            lambda session: session.complete_text(text, max_token_count, weights, partials[session.job_id]),
            timeout_seconds,
        )

    def suggest(self, text: str, count: int = 3, timeout_seconds: float | None = 1.0) -> Suggestions:
        """Return up to count whole words that extend the last word of text, or that follow its final space.

        They come from the model and the device's notes, or from the notes alone if the pool refuses or does
        not answer within timeout_seconds. Later calls then return at once, until the pool answers again.
        """
        validate_text(text)
        if not 1 <= count <= MAX_WORD_COUNT:
            raise InvalidInputError(f"{count=} must be between 1 and {MAX_WORD_COUNT}")
        deadline = _get_deadline(timeout_seconds)
        with self._suggester_lock:
            self._check_open()
            suggester = self._suggester = self._suggester or self._create_suggester()
        with contextlib.suppress(RetryableError), self._hold_lock(deadline=0.0):
            self._notes.get_texts()  # Otherwise the step in progress has read them.
        return suggester.suggest_words(text, count, deadline)

    def pause(self) -> None:
        """Start no further attempt of a step until `resume`. An attempt in progress completes."""
        self._is_paused = True

    def resume(self) -> None:
        self._is_paused = False

    def stop(self) -> None:
        """Make `train` and `run_step` return, now and in later calls. An attempt in progress completes."""
        self._is_stopped = True

    def close(self) -> None:
        """Stop, record the front's digest in the event log, and release data_directory."""
        self.stop()
        if self._suggester is not None:
            self._suggester.close()
        with self._lock:
            self._is_closed = True
            self._resources.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise SplittuneError("the device is closed")

    def _create_suggester(self) -> Suggester:
        """Its connection starts at the server of the steps, and its failures stay out of the event log."""
        servers, credential = self._client.connection.servers, self._credentials.credential
        recorder = EventRecorder(credential.id, DeviceOptions())
        client = DeviceClient([self._client.connection.url], credential, recorder, self._options)
        client.has_reached_pool = True

        def prepare_front(needs_check: bool) -> ReadyFront:
            session = self._session
            if needs_check or self._has_job_changed or not (session and session.get_confirmed_state()):
                self._run_attempt(JobSession.restore_acks, time.time(), math.inf, client.should_continue)
                session = self._session
                client.connection.select_server(self._client.connection.url)
            if session is None or not isinstance(state := session.get_confirmed_state(), FrontState):
                raise RetryableError("the device is loading its front", 0.0)
            client.connection.set_credential(self._credentials.credential)
            client.connection.servers.set_announced_urls(servers.urls)
            return ReadyFront(session.runtime, state)

        return Suggester(self._notes, client, prepare_front)

    def _retry_operation(
        self,
        operation: Callable[[JobSession], _Result],
        timeout_seconds: _Timeout = ...,
        should_continue: Callable[[], bool] = lambda: True,
        progress_timeout_seconds: float = _PROGRESS_TIMEOUT_SECONDS,
    ) -> _Result:
        """Without timeout_seconds, progress_timeout_seconds applies, and restarts after any progress."""
        due_time = time.time()
        deadline = _get_deadline(progress_timeout_seconds if timeout_seconds is ... else timeout_seconds)

        def should_continue_attempt() -> bool:
            return should_continue() and (timeout_seconds is ... or time.monotonic() < deadline)

        while True:
            progress_count = self._client.progress_count
            try:
                return self._run_attempt(operation, due_time, deadline, should_continue_attempt)
            except RetryableError as error:
                if timeout_seconds is ... and self._client.progress_count > progress_count:
                    deadline = _get_deadline(progress_timeout_seconds)
                if (retry_time := time.monotonic() + error.delay_seconds) >= deadline:
                    raise SplittuneError(f"timed out waiting for the pool: {error}") from error
                _poll_while(lambda: should_continue() and not self._is_closed, retry_time)
                if not should_continue():
                    raise SplittuneError(f"stopped while waiting for the pool: {error}") from error

    @contextlib.contextmanager
    def _hold_lock(
        self, deadline: float, should_continue: Callable[[], bool] = lambda: True
    ) -> Iterator[None]:
        """Raises RetryableError if deadline passes during the wait, or should_continue returns False."""
        while not self._lock.acquire(timeout=min(max(deadline - time.monotonic(), 0), _FLAG_POLL_SECONDS)):
            if time.monotonic() >= deadline or not should_continue():
                raise RetryableError("another call is in progress", 0.0)
        try:
            if not should_continue():
                raise RetryableError("the call was interrupted", 0.0)
            yield
        finally:
            self._lock.release()

    def _run_attempt(
        self,
        operation: Callable[[JobSession], _Result],
        due_time: float,
        deadline: float,
        should_continue: Callable[[], bool],
    ) -> _Result:
        with self._hold_lock(deadline, should_continue):
            self._check_open()
            client = self._client
            client.sequence, client.due_time = self.step_count + 1, due_time
            client.max_timeout_seconds = deadline - time.monotonic()
            client.should_continue = should_continue
            self._credentials.finish_request(client)
            try:
                return self._run_operation(operation)
            except RejectedError as error:
                if error.cause is not RejectionCause.UNAUTHORIZED or not self._credentials.has_token:
                    raise
                self._credentials.start_request()  # The operator may have reset the device.
                client.raise_with_backoff(str(error))

    def _run_operation(self, operation: Callable[[JobSession], _Result]) -> _Result:
        client = self._client
        if self._has_job_changed or self._session is None or self._session.runtime.is_damaged:
            self._follow_job()
            client.sequence, self._has_job_changed = self.step_count + 1, False
        if self._needs_server_list:
            client.get_job()
            self._needs_server_list = False
        assert self._session is not None
        try:
            return operation(self._session)
        except DamagedFileError as error:
            client.raise_with_backoff(str(error))
        except RejectedError as error:
            if error.cause is not RejectionCause.WRONG_JOB:
                raise
            self._has_job_changed = True
            client.raise_with_backoff(str(error))

    def _refresh_server_list(self) -> None:
        """Fetch and save the pool's URLs if a grant announced a change. A failure waits for the next ack."""
        with self._lock, contextlib.suppress(SplittuneError, OSError):
            announced_hash = self._client.connection.servers.announced_hash
            if self._server_list_hash == 0 and self._client.server_list_hash == announced_hash:
                self._server_list_hash = announced_hash  # The list from the device's start is current.
            if self._is_closed or self._client.server_list_hash == self._server_list_hash:
                return
            job = self._client.get_job()
            if self._saves_job and job.job_id == self.job_id:
                self._directory.save_job(job)
            self._server_list_hash = self._client.server_list_hash

    def _poll_for_new_job(self, deadline: float, should_continue: Callable[[], bool]) -> bool:
        """Compare the job and the acks with the pool's at intervals, since an idle device sends no step.

        Returns whether it has asked, after which the device may have notes to train on.
        """
        if time.monotonic() < self._next_job_poll_time:
            return False
        timeout_seconds = self._options.min_request_timeout_seconds
        end_time = time.monotonic() + 2 * timeout_seconds
        for _ in range(max(len(self._client.connection.servers.urls), _MIN_JOB_POLL_ATTEMPT_COUNT)):
            if time.monotonic() >= end_time:
                break
            try:
                attempt_deadline = min(deadline, time.monotonic() + timeout_seconds)
                self._run_attempt(JobSession.restore_acks, time.time(), attempt_deadline, should_continue)
                self._next_job_poll_time = time.monotonic() + _JOB_POLL_SECONDS
                self._server_list_hash = None
                self._refresh_server_list()
                return True
            except RetryableError as error:
                if error.cause not in (None, RefusalCause.UNAVAILABLE):
                    raise
        self._next_job_poll_time = time.monotonic() + _FAILED_JOB_POLL_SECONDS
        return self._has_job_changed

    def _follow_job(self) -> None:
        """Open a session of the job that the pool runs now, downloading or repairing its bundle if needed."""
        job = self._client.get_job()
        if not self._has_intact_bundle(job):
            if self.job_id == job.job_id:
                logger.warning("The bundle of job %s differs from the pool's; downloading it", job.job_id)
            bundle_directory = self._directory.get_bundle_directory(job.job_id)
            others = {*self._directory.list_bundle_directories(), *self._preinstalled_directories} - {
                bundle_directory
            }
            download_bundle(self._client, job, bundle_directory, sorted(others))
            self._close_session()
            self._session = None
            gc.collect()  # Frees the old front and runtime before the new ones are allocated.
            self._open_session(FrontRuntime(bundle_directory))
        self._directory.save_job(job)

    def _has_intact_bundle(self, job: JobDescription) -> bool:
        session = self._session
        return session is not None and not session.runtime.is_damaged and session.runtime.has_bundle(job)

    def _open_session(self, runtime: FrontRuntime, state: DeviceState | None = None) -> None:
        directory = self._directory.get_state_directory(runtime.manifest.job_id)

        def open_state() -> DeviceState:
            device_id, secret = self._credentials.credential.id, self._marker_secret
            return state or FrontState(directory, runtime, device_id, self._options, self._notes, secret)

        self._session = JobSession(
            open_state, runtime, self._credentials.credential, self._client, self._recorder, self._options
        )
        logger.info("Opened job %s with step_count=%d", self.job_id, self.step_count)

    def _close_session(self) -> None:
        if self._session is not None:
            self._closed_step_count = self._session.step_count
            self._session.record_digest("exit")

    def _sleep_until(self, deadline: float) -> None:
        self._wait_while(lambda: True, deadline)

    def _wait_while(self, condition: Callable[[], bool], deadline: float) -> None:
        _poll_while(lambda: condition() and not self._is_stopped, deadline)


def _poll_while(condition: Callable[[], bool], deadline: float) -> None:
    # Polls flags because threading.Event.set can deadlock in a signal handler.
    while condition() and (remaining := deadline - time.monotonic()) > 0:
        time.sleep(min(remaining, _FLAG_POLL_SECONDS))


def _get_deadline(timeout_seconds: float | None) -> float:
    if timeout_seconds is None:
        return math.inf
    if math.isnan(timeout_seconds):
        raise InvalidInputError(f"{timeout_seconds=} must be a number")
    return time.monotonic() + timeout_seconds
