"""Admits completion requests, and computes the waiting ones in batches.

A thread takes batch after batch for as long as the weights suit them, since waiting for the event loop
between batches would halve its rate (journal/1803). A second one joins while a backlog fills its batches
(journal/2040). Nothing runs once the cache has expired.
"""

import asyncio
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial

import msgspec

from splittune.common.concurrency import ChangeSignal
from splittune.engine.decoder import Decoder, Row
from splittune.inference.token_table import TokenTable
from splittune.inference.word_search import SearchResult, TokenTree, WordSearch
from splittune.job.settings import JobSettings
from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest
from splittune.protocol.messages import RefusalCause, RejectionCause, WeightKind
from splittune.protocol.status import CompletionMetrics
from splittune.replication.member import Member
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.admission.shared_call import SharedCall
from splittune.server.completions.cache import MAX_IDLE_SECONDS, PromptCache
from splittune.server.completions.weights import SelectedWeights, WeightSelector
from splittune.server.interface import RequestError, build_refusal, build_rejection

CORE_SHARE = 1 / 8  # Of the server's threads, up to one core.
THREAD_COUNT = 2
_MIN_BACKLOG_ROW_COUNT = 32  # To compute, for the second thread. Even one row costs a read of all weights.
_BURST_SECONDS = 20.0  # Of that share. New searches get the first half, so that admitted ones can end.
_MAX_BATCH_ROW_COUNT = 64  # To compute, unless it has one request. More would delay the first tasks.
_MAX_QUEUED_ROW_COUNT = 512  # For new searches. Twice as many for the others.
_MAX_WAIT_ROUND_FRACTION = 0.3  # Of `pool.target_round_seconds`, which grows with the model.
_MAX_RUN_SECONDS = 0.2  # Catching up waits until no version is held.
_READ_INTERVAL_SECONDS = 0.01  # Each linearizable read asks etcd and the other members.
_RETRY_SECONDS = 0.5
_CONCURRENT_RETRY_SECONDS = 0.1


@dataclass(eq=False)
class _Task:
    device_key: int
    request: CompleteRequest
    tree: TokenTree
    rows: list[Row]
    reply: asyncio.Future[Candidates | Exception]
    queue_time: float = 0.0
    min_version: int = 0  # Of the ledger that selects its weights.

    def count_missing_rows(self, weights_key: Hashable) -> int:
        return sum(row.weights_key != weights_key for row in self.rows)


@dataclass
class _Run:
    """Consecutive batches on the same weights."""

    kind: WeightKind | None  # As requested.
    ledger_version: int  # This and the next precede the selection of the weights.
    start_time: float
    should_stop: bool = False
    is_abandoned: bool = False  # The weights may have changed under the batch in progress.

    def accepts_task(self, task: _Task) -> bool:
        is_current = task.queue_time <= self.start_time or task.min_version <= self.ledger_version
        return is_current and task.request.weights is self.kind


class CompletionService:
    """A device has one request in progress at most, so no two tasks share a row."""

    def __init__(
        self,
        *,
        settings: JobSettings,
        member: Member,
        selector: WeightSelector,
        decoders: Sequence[Decoder],
        table: TokenTable,
        executor: Executor,
        thread_count: int,
    ) -> None:
        """executor must have a thread for each of decoders."""
        self._settings = settings
        self._member = member
        self._selector = selector
        self._decoders = decoders
        self._table = table
        self._executor = executor
        self._metrics = CompletionMetrics(core_limit=min(1.0, CORE_SHARE * thread_count))
        core_limit = self._metrics.core_limit
        self._core_seconds = TokenBucket(core_limit, 1 + _BURST_SECONDS * core_limit)
        self._current_ledger = SharedCall(member.wait_until_current, _READ_INTERVAL_SECONDS)
        self._cache = PromptCache(settings.architecture.hidden_size, decoders[0].row_size_bytes)
        self._admitted_tasks: dict[int, _Task] = {}  # By device key.
        # Continued searches come first, so that an overload delays only new ones. The threads pop the tasks.
        self._continued_tasks, self._new_tasks = deque[_Task](), deque[_Task]()
        self._queue_lock = threading.Lock()  # For the queues' left ends.
        self._signal = ChangeSignal()  # A task is queued, or a thread has ended.
        self._threads: dict[Decoder, asyncio.Future[None]] = {}  # Of the current or an abandoned run.
        self._worker: asyncio.Task[None] | None = None
        self._expiry_timer: asyncio.TimerHandle | None = None

    def get_metrics(self) -> CompletionMetrics:
        return msgspec.structs.replace(
            self._metrics,
            computed_row_count=sum(decoder.computed_row_count for decoder in self._decoders),
            cache_bytes=self._cache.size_bytes,
        )

    async def complete_tree(
        self, device_key: int, request: CompleteRequest, tree: TokenTree
    ) -> Candidates | CacheMiss:
        """Answer a validated request. Raises RequestError or PoolUnavailableError."""
        start_time, metrics = time.monotonic(), self._metrics
        if device_key in self._admitted_tasks:
            raise self._build_refusal(RefusalCause.RATE_LIMITED, _CONCURRENT_RETRY_SECONDS)
        if self._is_overloaded(is_continued=request.previous_version is not None):
            raise self._build_refusal(RefusalCause.OVERLOADED, _RETRY_SECONDS)
        if (cached := self._cache.find_rows(device_key, request, tree)) is None:
            metrics.cache_miss_count += 1
            return CacheMiss()
        task = _Task(device_key, request, tree, cached.rows, asyncio.get_running_loop().create_future())
        self._admitted_tasks[device_key] = task
        # A search's first request proves that its version has every step that was acked before it.
        version = request.previous_version
        if version is None or not cached.is_extension or version > self._member.ledger.version:
            try:
                await self._current_ledger.wait_for_call()
            except BaseException:
                del self._admitted_tasks[device_key]
                raise
            version = self._member.ledger.version
        task.min_version = version
        self._queue_task(task)
        if isinstance(reply := await asyncio.shield(task.reply), Exception):
            raise reply
        metrics.request_count += 1
        metrics.search_count += not reply.extensions
        metrics.row_count += len(task.rows)
        metrics.request_seconds += time.monotonic() - start_time
        return reply

    def _is_overloaded(self, *, is_continued: bool) -> bool:
        now, row_count = time.monotonic(), sum(len(task.rows) for task in self._admitted_tasks.values())
        if is_continued:
            return row_count >= 2 * _MAX_QUEUED_ROW_COUNT
        wait_seconds = max((now - task.queue_time for task in self._new_tasks.copy()), default=0.0)
        return (
            row_count >= _MAX_QUEUED_ROW_COUNT
            or wait_seconds > _MAX_WAIT_ROUND_FRACTION * self._settings.pool.target_round_seconds
            or self._core_seconds.get_used_count(now) > _BURST_SECONDS * self._metrics.core_limit / 2
        )

    def _build_refusal(self, cause: RefusalCause, mean_retry_seconds: float) -> RequestError:
        self._metrics.refusal_count += 1
        return build_refusal(cause, mean_retry_seconds)

    def _queue_task(self, task: _Task) -> None:
        task.queue_time = time.monotonic()
        if task.request.front_id:
            self._cache.store_rows(
                task.device_key, task.request.front_id, task.tree, task.rows, task.queue_time
            )
        self._get_queue(task).append(task)
        self._signal.notify()
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._run_batches())
        if self._expiry_timer is None:
            self._schedule_expiry()

    def _get_queue(self, task: _Task) -> deque[_Task]:
        return self._new_tasks if task.request.previous_version is None else self._continued_tasks

    def _schedule_expiry(self) -> None:
        def expire_entries() -> None:
            self._cache.remove_idle_entries(time.monotonic())
            self._expiry_timer = None
            if self._cache.size_bytes or self._admitted_tasks:
                self._schedule_expiry()
            else:
                self._selector.release_pin()

        self._expiry_timer = asyncio.get_running_loop().call_later(MAX_IDLE_SECONDS, expire_entries)

    async def _run_batches(self) -> None:
        while self._continued_tasks or self._new_tasks:
            await asyncio.sleep(self._core_seconds.get_delay_seconds(time.monotonic()))
            kind = (self._continued_tasks or self._new_tasks)[0].request.weights
            create_run = partial(_Run, kind, self._member.ledger.version, time.monotonic())
            try:
                await self._selector.run_on_weights(kind, partial(self._start_run, create_run))
            except Exception as error:  # Each request's handler converts it to a response, or logs it.
                await self._wait_for_abandoned_run()
                for task in self._take_batch(create_run(), weights_key=object()):
                    self._finish_task(task, error)

    async def _start_run(self, create_run: Callable[[], _Run], weights: SelectedWeights) -> bool:
        run = create_run()
        await self._wait_for_abandoned_run()
        try:
            self._start_thread(run, weights)
            while self._threads:
                await self._signal.wait(_MAX_RUN_SECONDS)
                for decoder in [decoder for decoder, future in self._threads.items() if future.done()]:
                    self._threads.pop(decoder).result()
                tasks = [*self._continued_tasks.copy(), *self._new_tasks.copy()]
                row_count = sum(task.count_missing_rows(weights.key) for task in tasks)
                if self._threads and not run.should_stop and row_count >= _MIN_BACKLOG_ROW_COUNT:
                    self._start_thread(run, weights)
        except BaseException:
            run.should_stop = run.is_abandoned = True
            raise
        return True

    def _start_thread(self, run: _Run, weights: SelectedWeights) -> None:
        """Do nothing if all are running."""
        if decoder := next((decoder for decoder in self._decoders if decoder not in self._threads), None):
            loop = asyncio.get_running_loop()
            future = loop.run_in_executor(self._executor, self._compute_run, run, weights, decoder, loop)
            future.add_done_callback(lambda _: self._signal.notify())
            self._threads[decoder] = future

    async def _wait_for_abandoned_run(self) -> None:
        """Return once its threads have ended, and their last batches are queued again."""
        if self._threads:
            await asyncio.shield(asyncio.gather(*self._threads.values(), return_exceptions=True))
            self._threads.clear()

    def _take_batch(self, run: _Run, weights_key: Hashable) -> list[_Task]:
        tasks, row_count = list[_Task](), 0
        with self._queue_lock:
            for queue in (self._continued_tasks, self._new_tasks):
                while queue:
                    if not run.accepts_task(queue[0]):
                        run.should_stop = True
                        break
                    row_count += queue[0].count_missing_rows(weights_key)
                    if tasks and row_count > _MAX_BATCH_ROW_COUNT:
                        return tasks
                    tasks.append(queue.popleft())
        return tasks

    def _compute_run(
        self, run: _Run, weights: SelectedWeights, decoder: Decoder, loop: asyncio.AbstractEventLoop
    ) -> None:
        """Runs on a thread."""
        position_count = self._settings.device.max_step_tokens
        while not run.should_stop and (tasks := self._take_batch(run, weights.key)):
            start_seconds, results = time.thread_time(), None
            try:
                searches = [
                    (
                        task.rows,
                        WordSearch(
                            self._table, task.tree, task.request.goal, task.request.word_count, position_count
                        ),
                    )
                    for task in tasks
                ]
                results = decoder.run_searches(weights.tensors, weights.key, searches)
            finally:
                core_seconds = time.thread_time() - start_seconds
                loop.call_soon_threadsafe(self._finish_batch, run, weights, tasks, results, core_seconds)
            if time.monotonic() > run.start_time + _MAX_RUN_SECONDS:
                run.should_stop = True

    def _finish_batch(
        self,
        run: _Run,
        weights: SelectedWeights,
        tasks: list[_Task],
        results: list[SearchResult | None] | None,
        core_seconds: float,
    ) -> None:
        """Answer tasks, or queue them again if the batch has failed."""
        self._metrics.core_seconds += core_seconds
        self._metrics.batch_count += 1
        self._core_seconds.consume(core_seconds, time.monotonic())
        if self._core_seconds.get_delay_seconds(time.monotonic()):
            run.should_stop = True
        if results is None or run.is_abandoned:
            for task in reversed(tasks):
                for row in task.rows:
                    row.weights_key = None
                with self._queue_lock:
                    self._get_queue(task).appendleft(task)
            return
        for task, result in zip(tasks, results, strict=True):
            self._finish_task(task, _build_reply(result, weights))

    def _finish_task(self, task: _Task, reply: Candidates | Exception) -> None:
        del self._admitted_tasks[task.device_key]
        task.reply.set_result(reply)


def _build_reply(result: SearchResult | None, weights: SelectedWeights) -> Candidates | Exception:
    if result is None:
        return build_rejection(RejectionCause.INVALID_PAYLOAD, "activations produce non-finite logits")
    return Candidates(
        candidates=result.candidates,
        extensions=result.extensions,
        version=weights.version,
        weights=weights.kind,
        is_pinned=weights.is_pinned,
    )
