import asyncio
import itertools

import aiohttp
import pytest
from aiohttp import test_utils

from splittune.server.api.downloads import stream_parts


def test_outdated_stream_ends_with_an_error_although_its_client_does_not_read():
    async def run_request():
        is_outdated, has_returned = asyncio.Event(), asyncio.Event()

        async def handle_request(request):
            response = await stream_parts(request, itertools.repeat(bytes(1 << 20)), is_outdated.is_set)
            has_returned.set()
            return response

        async with test_utils.TestClient(test_utils.RawTestServer(handle_request)) as client:
            response = await client.get("/")
            is_outdated.set()
            await asyncio.wait_for(has_returned.wait(), 60)
            with pytest.raises(aiohttp.ClientPayloadError):
                await response.read()

    asyncio.run(run_request())
