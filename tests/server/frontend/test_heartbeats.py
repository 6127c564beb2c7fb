import pytest
from aiohttp.test_utils import make_mocked_request

from splittune.server.frontend.heartbeats import can_receive_heartbeats


@pytest.mark.xfail(strict=True, reason="the request equals a direct one (journal/0799)")
def test_device_of_release_0_2_0_behind_a_proxy_that_adds_no_header_gets_no_heartbeats():
    assert not can_receive_heartbeats(make_mocked_request("POST", "/v1/submit", {"Prefer": "processing"}))
