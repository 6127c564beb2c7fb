"""Admits completion requests, and computes the waiting ones as one batch on one thread.

No task or timer runs without requests, once the cache has expired.
"""

import asyncio
import time
from collections import deque
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial

import msgspec

from splittune.engine.decoder import Decoder, Row
from splittune.inference.token_table import TokenTable
from splittune.inference.word_search import SearchResult, TokenTree, WordSearch
from splittune.job.settings import JobSettings
from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest
from splittune.protocol.messages import RefusalCause, RejectionCause
from splittune.protocol.status import CompletionMetrics
from splittune.replication.member import Member
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.admission.shared_call import SharedCall
from splittune.server.completions.cache import MAX_IDLE_SECONDS, PromptCache
from splittune.server.completions.weights import SelectedWeights, WeightSelector
from splittune.server.interface import RequestError, build_refusal, build_rejection

CORE_SHARE = 1 / 8  # Of the server's threads. The one thread of completions limits it to one core.
_BURST_SECONDS = 20.0  # Of that share. New searches get the first half, so that admitted ones can end.
_MAX_BATCH_ROW_COUNT = 64  # Unless it has one request. More gain no speed, and delay the first tasks.
_MAX_QUEUED_ROW_COUNT = 512  # For new searches. Twice as many for the others.
_MAX_WAIT_ROUND_FRACTION = 0.3  # Of `pool.target_round_seconds`, which grows with the model.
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


class CompletionService:
    """A device has one request in progress at most, so no two tasks share a row."""

    def __init__(
        self,
        *,
        settings: JobSettings,
        member: Member,
        selector: WeightSelector,
        decoder: Decoder,
        table: TokenTable,
        executor: Executor,
        thread_count: int,
    ) -> None:
        """executor must have one thread."""
        self._settings = settings
        self._member = member
        self._selector = selector
        self._decoder = decoder
        self._table = table
        self._executor = executor
        self._metrics = CompletionMetrics(core_limit=min(1.0, CORE_SHARE * thread_count))
        core_limit = self._metrics.core_limit
        self._core_seconds = TokenBucket(core_limit, 1 + _BURST_SECONDS * core_limit)
        self._current_ledger = SharedCall(member.wait_until_current, _READ_INTERVAL_SECONDS)
        self._cache = PromptCache(settings.architecture.hidden_size, decoder.row_size_bytes)
        self._admitted_tasks: dict[int, _Task] = {}  # By device key.
        self._queue: deque[_Task] = deque()
        self._worker: asyncio.Task[None] | None = None
        self._expiry_timer: asyncio.TimerHandle | None = None

    def get_metrics(self) -> CompletionMetrics:
        return msgspec.structs.replace(
            self._metrics,
            computed_row_count=self._decoder.computed_row_count,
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
        if not (cached.is_extension and version is not None and version <= self._member.ledger.version):
            try:
                await self._current_ledger.wait_for_call()
            except BaseException:
                del self._admitted_tasks[device_key]
                raise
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
        wait_seconds = now - self._queue[0].queue_time if self._queue else 0.0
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
        self._queue.append(task)
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._run_batches())
        if self._expiry_timer is None:
            self._schedule_expiry()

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
        while self._queue:
            await asyncio.sleep(self._core_seconds.get_delay_seconds(time.monotonic()))
            tasks = self._take_batch()
            try:
                replies = await self._selector.run_on_weights(
                    tasks[0].request.weights, partial(self._compute_batch, tasks)
                )
            except Exception as error:  # Each request's handler converts it to a response, or logs it.
                replies = [error] * len(tasks)
            for task, reply in zip(tasks, replies, strict=True):
                del self._admitted_tasks[task.device_key]
                task.reply.set_result(reply)

    def _take_batch(self) -> list[_Task]:
        """Return the oldest task, and the next ones that select the same weights."""
        tasks = [self._queue.popleft()]
        row_count = len(tasks[0].rows)
        for task in list(self._queue):
            if task.request.weights is tasks[0].request.weights:
                if (row_count := row_count + len(task.rows)) > _MAX_BATCH_ROW_COUNT:
                    break
                self._queue.remove(task)
                tasks.append(task)
        return tasks

    async def _compute_batch(
        self, tasks: list[_Task], weights: SelectedWeights
    ) -> list[Candidates | Exception]:
        start_seconds = self._metrics.core_seconds
        try:
            results = await asyncio.wrap_future(self._executor.submit(self._run_searches, tasks, weights))
        except BaseException:  # After a cancellation, the thread reads weights that are changing.
            self._executor.submit(_invalidate_rows, tasks)
            raise
        finally:
            self._core_seconds.consume(self._metrics.core_seconds - start_seconds, time.monotonic())
        self._metrics.batch_count += 1
        return [
            build_rejection(RejectionCause.INVALID_PAYLOAD, "activations produce non-finite logits")
            if result is None
            else Candidates(
                candidates=result.candidates,
                extensions=result.extensions,
                version=weights.version,
                weights=weights.kind,
                is_pinned=weights.is_pinned,
            )
            for result in results
        ]

    def _run_searches(self, tasks: list[_Task], weights: SelectedWeights) -> list[SearchResult | None]:
        start_seconds, position_count = time.thread_time(), self._settings.device.max_step_tokens
        searches = [
            (
                task.rows,
                WordSearch(
                    self._table, task.tree, task.request.goal, task.request.word_count, position_count
                ),
            )
            for task in tasks
        ]
        try:
            return self._decoder.run_searches(weights.tensors, weights.key, searches)
        finally:
            self._metrics.core_seconds += time.thread_time() - start_seconds


def _invalidate_rows(tasks: list[_Task]) -> None:
    for task in tasks:
        for row in task.rows:
            row.weights_key = None
