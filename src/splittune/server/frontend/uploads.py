"""Bounds the memory and the time that request bodies in flight can take."""

import asyncio
from collections import OrderedDict
from dataclasses import dataclass

from aiohttp import web

from splittune.protocol.messages import RefusalCause
from splittune.server.interface import build_refusal
from splittune.server.replies import check_body_size, read_body

_MAX_UPLOADS_PER_DEVICE = 2  # A retry may overlap with an attempt whose connection was silently lost.
_SLOW_UPLOAD_FRACTION = 0.1  # Of the timeout.


@dataclass(frozen=True, slots=True, eq=False)
class _Upload:
    device_key: int
    size_bytes: int
    start_time: float
    timeout: asyncio.Timeout


class UploadReader:
    """When memory is exhausted, the oldest slow upload is refused, so slow senders cannot block others."""

    def __init__(self, max_total_bytes: int, timeout_seconds: float) -> None:
        self.reserved_bytes = 0
        self._max_total_bytes = max_total_bytes
        self._timeout_seconds = timeout_seconds
        self._uploads = OrderedDict[_Upload, None]()  # Oldest first.
        self._device_uploads: dict[int, list[_Upload]] = {}

    async def read_upload(self, request: web.BaseRequest, device_key: int, max_size_bytes: int) -> bytes:
        """Return the request's body. Raises RequestError, or ConnectionError if it is cut short."""
        size_bytes = check_body_size(request.content_length, max_size_bytes)
        if request.content.is_eof():
            return request.content.read_nowait()
        now = asyncio.get_running_loop().time()
        self._evict_uploads(device_key, size_bytes, now)
        upload = _Upload(device_key, size_bytes, now, asyncio.timeout(self._timeout_seconds))
        self._uploads[upload] = None
        self._device_uploads.setdefault(device_key, []).append(upload)
        self.reserved_bytes += size_bytes
        try:
            async with upload.timeout:
                return await read_body(request, max_size_bytes)
        except TimeoutError:
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0) from None
        finally:
            self._release_upload(upload)

    def _evict_uploads(self, device_key: int, size_bytes: int, now: float) -> None:
        if len(device_uploads := self._device_uploads.get(device_key, [])) >= _MAX_UPLOADS_PER_DEVICE:
            self._abort_upload(device_uploads[0])
        while self.reserved_bytes + size_bytes > self._max_total_bytes:
            oldest = next(iter(self._uploads))
            if now - oldest.start_time < _SLOW_UPLOAD_FRACTION * self._timeout_seconds:
                raise build_refusal(RefusalCause.OVERLOADED, 1.0)
            self._abort_upload(oldest)

    def _abort_upload(self, upload: _Upload) -> None:
        self._release_upload(upload)
        if not upload.timeout.expired():
            upload.timeout.reschedule(0)

    def _release_upload(self, upload: _Upload) -> None:
        if upload in self._uploads:
            del self._uploads[upload]
            self.reserved_bytes -= upload.size_bytes
            self._device_uploads[upload.device_key].remove(upload)
            if not self._device_uploads[upload.device_key]:
                del self._device_uploads[upload.device_key]
