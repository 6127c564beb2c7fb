"""Interim responses (`102 Processing`), which tell a waiting client that its server is alive."""

import itertools
import time

from aiohttp import HttpVersion11, web

from splittune.protocol.connection import DIRECT_OPTION, PROGRESS_PREFERENCE
from splittune.server.frontend.link import TICK_INTERVAL_SECONDS
from splittune.server.replies import send_interim_response

_PROXY_HEADERS = ("Via", "Forwarded", "X-Forwarded-For")


def can_receive_heartbeats(request: web.BaseRequest) -> bool:
    """Return False if the request has passed a proxy, since many take `102` for the final response.

    A proxy shows in the HTTP version, in its own headers, or by replacing the client's `Connection` header.
    """
    headers = request.headers
    return (
        request.version >= HttpVersion11
        and not any(name in headers for name in _PROXY_HEADERS)
        and (DIRECT_OPTION not in headers.get("Prefer", "") or DIRECT_OPTION in headers.get("Connection", ""))
    )


def prefers_heartbeats(request: web.BaseRequest) -> bool:
    preferences = ",".join(request.headers.getall("Prefer", ())).lower().split(",")
    return any(preference.partition(";")[0].strip() == PROGRESS_PREFERENCE for preference in preferences)


class HeartbeatSchedule:
    def __init__(self, interval_seconds: float) -> None:
        self._interval_seconds = interval_seconds
        self._requests: dict[int, tuple[float, web.BaseRequest]] = {}  # By id, with the due time; in order.

    def add_request(self, request: web.BaseRequest) -> None:
        self._requests[id(request)] = time.monotonic() + self._interval_seconds, request

    def remove_request(self, request: web.BaseRequest) -> None:
        self._requests.pop(id(request), None)

    def send_due_heartbeats(self) -> None:
        horizon = time.monotonic() + TICK_INTERVAL_SECONDS / 2
        for _, request in list(itertools.takewhile(lambda item: item[0] <= horizon, self._requests.values())):
            self.remove_request(request)
            if send_interim_response(request):
                self.add_request(request)
