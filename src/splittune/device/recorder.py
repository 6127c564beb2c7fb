"""Sends a device's events to its event log and callback."""

import time
from pathlib import Path
from typing import Any

from splittune.device.options import DeviceOptions
from splittune.protocol.events import Event, EventWriter
from splittune.protocol.messages import StepPayload


class EventRecorder:
    def __init__(self, device_id: str, options: DeviceOptions) -> None:
        self._device_id = device_id
        self._options = options
        self._writer = EventWriter(Path(options.event_path)) if options.event_path else None
        self.is_enabled = self._writer is not None or options.on_event is not None

    def record_event(self, event_type: type[Event], sequence: int, **fields: Any) -> None:
        event = event_type(device_id=self._device_id, sequence=sequence, time=time.time(), **fields)
        if self._writer is not None:
            self._writer.write_event(event)
        if self._options.on_event is not None:
            self._options.on_event(event)

    def sync_events(self) -> None:
        if self._writer is not None and self._options.sync_writes:
            self._writer.sync_events()

    def record_payload(self, payload_hash: bytes, payload: StepPayload) -> None:
        if self._writer is not None and self._options.keep_payloads:
            self._writer.write_payload(payload_hash.hex(), payload)

    def close(self) -> None:
        if self._writer is not None:
            self._writer.close()
