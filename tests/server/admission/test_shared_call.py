import asyncio

import pytest

from splittune.server.admission.shared_call import SharedCall


def test_callers_share_a_call_but_never_one_that_started_before_them():
    events = []

    async def read_record():
        events.append("read")
        await asyncio.sleep(0.01)

    async def run_callers():
        call = SharedCall(read_record, 0.05)
        first = asyncio.create_task(call.wait_for_call())
        while not events:
            await asyncio.sleep(0)
        cancelled = asyncio.create_task(call.wait_for_call())
        await asyncio.sleep(0)
        cancelled.cancel()
        await asyncio.gather(first, *(call.wait_for_call() for _ in range(1_000)))

    asyncio.run(run_callers())
    assert events == ["read", "read"]


def test_failure_reaches_the_caller_and_the_next_call_runs():
    results = [None, OSError("no quorum")]

    async def read_record():
        if error := results.pop():
            raise error

    async def run_callers():
        call = SharedCall(read_record, 0)
        with pytest.raises(OSError, match="no quorum"):
            await call.wait_for_call()
        await call.wait_for_call()

    asyncio.run(run_callers())
    assert not results
