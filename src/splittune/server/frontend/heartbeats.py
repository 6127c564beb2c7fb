"""Interim responses (`102 Processing`), which tell a waiting client that its server is alive."""

import itertools
import re
import time
from collections.abc import Callable

from aiohttp import HttpVersion11, web

from splittune.protocol.connection import PROGRESS_PREFERENCE, SENT_CONNECTION_HEADER
from splittune.server.frontend.link import TICK_INTERVAL_SECONDS

_PREFERENCE_PATTERN = re.compile(rf"(^|,)\s*{PROGRESS_PREFERENCE}\s*($|[,;])", re.IGNORECASE)


def can_receive_heartbeats(request: web.BaseRequest) -> bool:
    """Return False if the request has passed a proxy, since many take `102` for the final response.

    A proxy shows in the HTTP version, in its own headers, or by replacing the client's `Connection`.
    """
    headers = request.headers
    connection = headers.get("Connection")
    return (
        request.version >= HttpVersion11
        and headers.get(SENT_CONNECTION_HEADER, connection) == connection
        and not ("Via" in headers or "Forwarded" in headers or "X-Forwarded-For" in headers)
    )


def prefers_heartbeats(request: web.BaseRequest) -> bool:
    preferences = ",".join(request.headers.getall("Prefer", ()))
    return preferences == PROGRESS_PREFERENCE or _PREFERENCE_PATTERN.search(preferences) is not None


class HeartbeatSchedule:
    def __init__(self, interval_seconds: float) -> None:
        self._interval_seconds = interval_seconds
        self._requests: dict[
            int, tuple[float, Callable[[], bool]]
        ] = {}  # By id, with the due time; in order.

    def add_request(self, request: object, send_heartbeat: Callable[[], bool]) -> None:
        """send_heartbeat returns whether another will be due."""
        self._requests[id(request)] = time.monotonic() + self._interval_seconds, send_heartbeat

    def remove_request(self, request: object) -> None:
        self._requests.pop(id(request), None)

    def send_due_heartbeats(self) -> None:
        now = time.monotonic()
        horizon = now + TICK_INTERVAL_SECONDS / 2
        due_items = itertools.takewhile(lambda item: item[1][0] <= horizon, self._requests.items())
        for key, (_, send_heartbeat) in list(due_items):
            if self._requests.pop(key, None) and send_heartbeat():
                self._requests[key] = now + self._interval_seconds, send_heartbeat
