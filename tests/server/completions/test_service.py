import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from splittune.inference.token_table import TokenTable
from splittune.inference.word_search import SearchResult, TokenTree
from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest, Goal
from splittune.protocol.messages import WeightKind
from splittune.replication.interface import PoolUnavailableError
from splittune.server.completions import cache, service
from splittune.server.completions.service import CompletionService
from splittune.server.completions.weights import SelectedWeights
from splittune.server.interface import RequestError

ROW_SIZE_BYTES = 1 << 20


@dataclass(eq=False)
class FakeDecoder:
    run_searches: Callable
    row_size_bytes = ROW_SIZE_BYTES
    computed_row_count = 0


class Harness:
    """A service whose batches wait for is_running."""

    def __init__(self, executor, thread_count):
        self.batches, self.read_count, self.is_running = [], 0, threading.Event()
        self.is_running.set()
        self.member = SimpleNamespace(wait_until_current=self.read_version, ledger=SimpleNamespace(version=3))
        self.selector = SimpleNamespace(
            run_on_weights=lambda kind, compute: compute(
                SelectedWeights({}, kind, self.member.ledger.version, kind)
            ),
            release_pin=lambda: None,
        )
        self.service = CompletionService(
            settings=SimpleNamespace(
                architecture=SimpleNamespace(hidden_size=1),
                device=SimpleNamespace(max_step_tokens=256),
                pool=SimpleNamespace(target_round_seconds=1e6),
            ),
            member=self.member,
            selector=self.selector,
            decoders=[FakeDecoder(self.run_searches) for _ in range(thread_count)],
            table=TokenTable([b"a"]),
            executor=executor,
            thread_count=2,
        )

    async def read_version(self):
        self.read_count += 1

    def run_searches(self, weights, key, searches):
        self.batches.append([rows for rows, _ in searches])
        assert self.is_running.wait(60)
        for row in (row for rows, _ in searches for row in rows):
            row.weights_key = key
        return [SearchResult([], [])] * len(searches)

    def start_request(self, device_key, row_count=1, uploaded_count=None, weights=WeightKind.LIVE, **fields):
        request = CompleteRequest(
            job_id="",
            goal=Goal.TOKEN,
            front_id=b"front",
            token_ids=b"",
            parents=b"",
            prompt_index=0,
            activations=bytes(2 * (uploaded_count or row_count)),
            weights=weights,
            **fields,
        )
        tree = TokenTree([0] * row_count, range(-1, row_count - 1), 0)
        return asyncio.create_task(self.service.complete_tree(device_key, request, tree))

    async def start_blocked_batch(self):
        self.is_running.clear()
        task = self.start_request(0)
        await self.wait_for_batches(1)
        return task

    async def wait_for_batches(self, batch_count):
        async with asyncio.timeout(60):
            while len(self.batches) < batch_count:
                await asyncio.sleep(0.001)


@pytest.fixture
def harness(request, monkeypatch):
    monkeypatch.setattr(service, "_MAX_RUN_SECONDS", 60)  # A blocked batch must not end its run.
    thread_count = getattr(request, "param", 1)
    with ThreadPoolExecutor(thread_count) as executor:
        harness = Harness(executor, thread_count)
        yield harness
        harness.is_running.set()


def test_waiting_requests_share_batches_and_the_excess_is_refused_at_once(harness):
    async def run_requests():
        tasks = [
            await harness.start_blocked_batch(),
            *(harness.start_request(key, 16) for key in range(1, 33)),
        ]
        with pytest.raises(RequestError, match="overloaded"):
            await harness.start_request(33)
        with pytest.raises(RequestError, match="rate_limited"):
            await harness.start_request(0)
        tasks.append(harness.start_request(34, weights=WeightKind.AVERAGE, previous_version=3))
        while harness.read_count < 2:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.01)
        harness.is_running.set()
        return await asyncio.gather(*tasks)

    assert all(isinstance(reply, Candidates) for reply in asyncio.run(run_requests()))
    sizes = list(map(len, harness.batches))
    assert sorted(sizes) == [1, 1, *[4] * 8] and 1 in sizes[1:3]  # The continued search overtakes new ones.
    assert harness.service.get_metrics().refusal_count == 2


def test_new_searches_are_refused_while_the_share_of_the_cores_is_spent(harness, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 1000.0, thread_time=lambda: float(len(harness.batches)))
    monkeypatch.setattr(service, "time", clock)

    async def run_requests():  # Each batch takes 1 s of a quarter of a core, which saves up 2.5 s.
        await harness.start_request(0), await harness.start_request(0), await harness.start_request(0)
        with pytest.raises(RequestError, match="overloaded"):
            await harness.start_request(1)
        await harness.start_request(0, 2, 1, previous_version=3)
        clock.monotonic = lambda: 1005.0
        with pytest.raises(RequestError, match="overloaded"):
            await harness.start_request(1)
        clock.monotonic = lambda: 1007.0
        assert isinstance(await harness.start_request(1), Candidates)

    asyncio.run(run_requests())


def test_only_a_continued_search_skips_the_linearizable_read(harness):
    async def count_reads(*arguments, **fields):
        harness.read_count = 0
        assert isinstance(await harness.start_request(0, *arguments, **fields), Candidates)
        return harness.read_count

    async def run_requests():
        assert await count_reads(2, previous_version=3) == 1  # It started on another server.
        assert await count_reads(3, 1, previous_version=3) == 0
        assert await count_reads(3, 1, previous_version=3) == 1
        assert await count_reads(4, 1, previous_version=4) == 1
        assert await count_reads(5, 1) == 1

    asyncio.run(run_requests())


def test_cache_evicts_the_oldest_trees_and_expires(harness, monkeypatch):
    monkeypatch.setattr(cache, "COMPLETION_CACHE_BYTES", 10 * ROW_SIZE_BYTES)

    async def run_requests():
        for device_key in range(4):
            await harness.start_request(device_key, 3)
        assert 0 < harness.service.get_metrics().cache_bytes <= cache.COMPLETION_CACHE_BYTES
        assert await harness.start_request(0, 3, 1) == CacheMiss()
        assert isinstance(await harness.start_request(1, 3, 1), Candidates)
        monkeypatch.setattr(cache, "MAX_IDLE_SECONDS", 0)
        while harness.service.get_metrics().cache_bytes:
            await asyncio.sleep(0.001)

    monkeypatch.setattr(service, "MAX_IDLE_SECONDS", 0.01)
    asyncio.run(asyncio.wait_for(run_requests(), 60))


@pytest.mark.parametrize("has_copy", [False, True])
def test_abandoned_batch_gives_no_result_and_no_valid_row(harness, has_copy):
    async def abandon_batch(kind, compute):
        computation = asyncio.create_task(compute(SelectedWeights({}, "changing", 3, kind)))
        while not harness.batches:
            await asyncio.sleep(0.001)
        computation.cancel()
        await asyncio.wait([computation])
        harness.is_running.set()
        if not has_copy:
            raise PoolUnavailableError("no copy")
        return await compute(SelectedWeights({}, "copy", 4, kind))

    async def run_request():
        harness.selector.run_on_weights = abandon_batch
        return await asyncio.gather(await harness.start_blocked_batch(), return_exceptions=True)

    [reply] = asyncio.run(run_request())

    assert reply.version == 4 if has_copy else isinstance(reply, PoolUnavailableError)
    assert harness.batches[0][0][0].weights_key == ("copy" if has_copy else None)


def test_request_after_a_commit_does_not_join_the_batches_of_the_version_before(harness):
    async def run_requests():
        first_task = await harness.start_blocked_batch()
        harness.member.ledger.version = 4
        second_task = harness.start_request(1)
        while not harness.service._new_tasks:
            await asyncio.sleep(0.001)
        harness.is_running.set()
        return [reply.version for reply in await asyncio.gather(first_task, second_task)]

    assert asyncio.run(run_requests()) == [3, 4]


def test_continued_search_stays_on_its_version_and_cached_rows_do_not_fill_the_batch(harness):
    async def run_requests():
        for device_key in range(1, 4):
            await harness.start_request(device_key, 40)
        harness.batches.clear()
        first_task = await harness.start_blocked_batch()
        harness.member.ledger.version = 4
        tasks = [harness.start_request(key, 41, 1, previous_version=3) for key in range(1, 4)]
        while len(harness.service._continued_tasks) < 3:
            await asyncio.sleep(0.001)
        harness.is_running.set()
        return [reply.version for reply in await asyncio.gather(first_task, *tasks)]

    assert asyncio.run(run_requests()) == [3] * 4
    assert list(map(len, harness.batches)) == [1, 3]


@pytest.mark.parametrize("harness", [2], indirect=True)
def test_second_thread_starts_only_for_a_backlog(harness):
    async def run_requests():
        tasks = [await harness.start_blocked_batch(), harness.start_request(1, 31)]
        while not harness.service._new_tasks:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.02)
        assert len(harness.batches) == 1
        tasks.append(harness.start_request(2))
        await harness.wait_for_batches(2)
        harness.is_running.set()
        return await asyncio.gather(*tasks)

    assert all(isinstance(reply, Candidates) for reply in asyncio.run(run_requests()))
    assert [list(map(len, batch)) for batch in harness.batches] == [[1], [31, 1]]


@pytest.mark.parametrize("harness", [2], indirect=True)
def test_failure_of_one_thread_discards_the_batch_of_the_other(harness):
    """The selector releases the weights at the failure, while the other thread still reads them."""

    async def select_weights(kind, compute):
        try:
            return await compute(SelectedWeights({}, "later" if harness.batches else "released", 3, kind))
        finally:
            harness.is_running.set()

    async def run_requests():
        harness.selector.run_on_weights = select_weights
        harness.service._decoders[1].run_searches = lambda *_: 1 / 0
        tasks = [await harness.start_blocked_batch(), harness.start_request(1, 64)]
        return await asyncio.gather(*tasks, return_exceptions=True)

    failed_reply, reply = asyncio.run(run_requests())

    assert isinstance(failed_reply, ZeroDivisionError) and isinstance(reply, Candidates)
    assert harness.batches[0][0][0].weights_key is None
