"""A burst of status requests or scrapes costs little more than one."""

import asyncio
import threading
from unittest.mock import AsyncMock, MagicMock

from aiohttp.test_utils import make_mocked_request

from splittune.server.api import metrics, operator_api
from splittune.server.api.operator_api import OperatorApi


async def send_burst(handler):
    responses = await asyncio.gather(*(handler(make_mocked_request("GET", "/")) for _ in range(100)))
    assert {(response.status, response.content_length) for response in responses} == {(200, 2)}


def create_services():
    return MagicMock(status=MagicMock(collect_status=AsyncMock(side_effect=object)))


def test_concurrent_scrapes_share_one_encoding_outside_the_default_executor(monkeypatch):
    thread_names = []

    def encode_metrics(status):
        thread_names.append(threading.current_thread().name)
        return b"{}"

    async def run_test():
        handler = metrics.build_metrics_route(create_services()).handler
        for _ in range(2):
            await send_burst(handler)

    monkeypatch.setattr(metrics, "encode_metrics", encode_metrics)
    monkeypatch.setattr(metrics, "require_operator", lambda handler, *_, **__: handler)
    asyncio.run(run_test())
    assert thread_names == ["metrics_0"] * 2


def test_concurrent_status_requests_share_one_encoding(monkeypatch):
    async def run_test():
        api = OperatorApi(create_services())
        for _ in range(2):
            await send_burst(api._get_status)

    monkeypatch.setattr(operator_api, "_encode_status", encode := AsyncMock(return_value=b"{}"))
    asyncio.run(run_test())
    assert encode.call_count == 2
