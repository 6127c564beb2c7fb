"""The servers that a client knows, and the order in which it tries them. No I/O."""

import math
import random
import time
import zlib
from collections.abc import Sequence
from urllib.parse import urlsplit

from splittune.common.errors import InvalidInputError

_AVOID_SECONDS = 30.0


def normalize_url(url: str) -> str:
    """Return url as https://HOST:PORT. Raises InvalidInputError."""
    try:
        parts = urlsplit(url if "://" in url else f"https://{url}")
        has_address = bool(parts.hostname) and parts.port != 0 and " " not in url and url.isprintable()
        if parts.scheme == "https" and has_address and not parts.path.strip("/"):
            return f"https://{parts.netloc}"
    except ValueError:
        pass
    raise InvalidInputError(f"url={url!r} must have the form https://HOST:PORT")


def hash_server_urls(urls: Sequence[str]) -> int:
    """Return `Grant.server_list_hash` for `JobDescription.server_urls`."""
    return zlib.crc32(" ".join(urls).encode())


class ServerList:
    """The configured URLs, which stay, and those that the pool last announced."""

    def __init__(self, configured_urls: Sequence[str]) -> None:
        if not configured_urls:
            raise InvalidInputError("urls must contain at least one server URL")
        self.urls = self._configured_urls = list(dict.fromkeys(map(normalize_url, configured_urls)))
        self.announced_hash = 0
        self._failure_times: dict[str, float] = {}

    def set_announced_urls(self, urls: Sequence[str]) -> None:
        self.announced_hash = hash_server_urls(urls)
        self.urls = list(dict.fromkeys([*self._configured_urls, *map(normalize_url, urls)]))
        self._failure_times = {url: value for url, value in self._failure_times.items() if url in self.urls}

    def record_failure(self, url: str) -> None:
        if url in self.urls:
            self._failure_times[url] = time.monotonic()

    def has_failed_recently(self, url: str) -> bool:
        return time.monotonic() - self._failure_times.get(url, -math.inf) < _AVOID_SECONDS

    def list_alternatives(self, url: str) -> list[str]:
        """Return the other URLs: those without a recent failure in random order, then by oldest failure."""
        others = [other for other in self.urls if other != url]
        random.shuffle(others)
        return sorted(
            others,
            key=lambda other: self._failure_times[other] if self.has_failed_recently(other) else -math.inf,
        )
