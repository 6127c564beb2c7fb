"""The wait of a `submit` for its step's outcome."""

import asyncio
from unittest.mock import MagicMock

import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import RefusalCause
from splittune.server.admission.steps import StepService
from splittune.server.interface import RequestError


def test_expired_request_is_refused_and_its_retry_gets_the_outcome(monkeypatch):
    monkeypatch.setattr(PoolSettings, "get_request_timeout_seconds", lambda _: 0.3)

    async def run_test():
        loop = asyncio.get_running_loop()
        service = StepService(PoolSettings(), MagicMock(), MagicMock(), MagicMock())
        step, start_time = MagicMock(outcome=loop.create_future()), loop.time()
        polling = asyncio.create_task(service.poll_member())
        with pytest.raises(RequestError) as error:
            await asyncio.wait_for(service._wait_for_ack(step), 60)
        assert error.value.reply.cause is RefusalCause.UNAVAILABLE
        assert loop.time() - start_time >= 0.3

        loop.call_soon(step.outcome.set_result, RefusalCause.STALE)
        with pytest.raises(RequestError) as error:
            await service._wait_for_ack(step)
        assert error.value.reply.cause is RefusalCause.STALE
        polling.cancel()

    asyncio.run(run_test())
