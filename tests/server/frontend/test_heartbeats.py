import pytest
from aiohttp.test_utils import make_mocked_request

from splittune.protocol.connection import PROGRESS_HEADERS
from splittune.server.frontend.heartbeats import can_receive_heartbeats


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ({}, True),
        (PROGRESS_HEADERS, True),
        (PROGRESS_HEADERS | {"Connection": "keep-alive"}, False),
        *[({name: "proxy"}, False) for name in ("Via", "Forwarded", "X-Forwarded-For")],
    ],
)
def test_headers_reveal_a_proxy(headers, expected):
    request = make_mocked_request("POST", "/v1/submit", headers | {"Prefer": "processing"})
    assert can_receive_heartbeats(request) is expected
