import pytest
from aiohttp.test_utils import make_mocked_request

from splittune.protocol.connection import PROGRESS_HEADERS
from splittune.server.frontend.heartbeats import can_receive_heartbeats


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ({"Accept-Encoding": "identity", "Content-Length": "1"}, True),  # Release 0.2.0.
        ({"Content-Length": "1", "Accept-Encoding": "identity"}, False),  # The same through nginx.
        ({"Content-Length": "1", "Accept-Encoding": "identity", **PROGRESS_HEADERS}, True),
        ({"Content-Length": "1", "Accept-Encoding": "gzip"}, True),
        ({"Content-Length": "1"}, True),
    ],
)
def test_order_of_headers_reveals_a_proxy_that_adds_none(headers, expected):
    request = make_mocked_request("POST", "/v1/submit", headers | {"Prefer": "processing"})
    assert can_receive_heartbeats(request) is expected
