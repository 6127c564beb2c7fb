import asyncio

import pytest

from splittune.common.concurrency import cancel_tasks, run_all, run_to_completion, run_until_first
from splittune.common.errors import SplittuneError


async def raise_error(error):
    raise error


async def raise_when_cancelled(error):
    try:
        await asyncio.Event().wait()
    finally:
        raise error


async def run_all_of(*coroutines):
    await run_all(coroutines)


@pytest.mark.parametrize("run", [run_all_of, run_until_first])
@pytest.mark.parametrize("raise_defect", [raise_error, raise_when_cancelled])
@pytest.mark.parametrize("defect_type", [AssertionError, KeyError])
def test_defect_takes_precedence_over_an_earlier_expected_failure(run, raise_defect, defect_type):
    with pytest.raises(defect_type):
        asyncio.run(run(raise_error(OSError()), raise_defect(defect_type())))


@pytest.mark.parametrize("run", [run_all_of, run_until_first])
def test_first_of_several_expected_failures_is_raised(run):
    with pytest.raises(SplittuneError):
        asyncio.run(run(raise_error(SplittuneError()), raise_when_cancelled(OSError())))


def test_cancelling_a_task_reveals_a_defect_in_its_subtask():
    async def cancel_parent():
        parent = asyncio.create_task(run_all([raise_when_cancelled(AssertionError())]))
        await asyncio.sleep(0.001)
        await cancel_tasks([parent])

    with pytest.raises(AssertionError):
        asyncio.run(cancel_parent())


@pytest.mark.parametrize(
    ("error", "expected_type"),
    [(None, asyncio.CancelledError), (OSError(), asyncio.CancelledError), (KeyError(), KeyError)],
)
def test_cancellations_wait_for_a_coroutine_that_must_complete(error, expected_type):
    async def cancel_twice():
        can_end = asyncio.Event()

        async def write_state():
            await can_end.wait()
            if error:
                raise error

        task = asyncio.create_task(run_to_completion(write_state()))
        for _ in range(2):
            await asyncio.sleep(0.01)
            task.cancel()
        assert not (await asyncio.wait([task], timeout=0.01))[0]
        can_end.set()
        with pytest.raises(expected_type):
            await task

    asyncio.run(cancel_twice())
