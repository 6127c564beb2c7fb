"""Local options of one device. Unlike `DeviceSettings`, they do not affect its weights."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.protocol.events import Event


@dataclass(frozen=True, kw_only=True)
class DeviceOptions:
    # Steps between snapshots of the front; a restart replays at most this many. None disables them.
    snapshot_interval_steps: int | None = 2048
    # False skips the fsync of each ack and of added notes. After a power loss the device then downloads the
    # missing acks, and may have lost notes. For emulated fleets that share one disk.
    sync_writes: bool = True
    # Lower bound of the request timeout, which adapts to the pool's response time.
    min_request_timeout_seconds: float = 5.0
    # Clamps the TCP segment size, to emulate 1,500-byte packets on a link with a larger MTU.
    tcp_segment_bytes: int | None = None
    # If the pool lacks acks that the device holds, archive the ack log and adopt the pool's list. Off
    # because that discards acked steps; turn it on after restoring a pool from a backup (journal/0037).
    reset_on_divergence: bool = False

    # The event log that `splittune verify` reads, and a function that receives the same events.
    event_path: Path | None = None
    on_event: Callable[[Event], None] | None = None
    # Keep payloads, which hold note text, beside the event log for deep verification (35 kB a step).
    keep_payloads: bool = False
    # Also record the front's digest at start, after 1, 2, 4, ... steps, and every 256 steps.
    record_periodic_digests: bool = False

    def __post_init__(self) -> None:
        for name in ("snapshot_interval_steps", "min_request_timeout_seconds", "tcp_segment_bytes"):
            if (value := getattr(self, name)) is not None and not value > 0:
                raise InvalidInputError(f"{name}={value} must be positive")
        if self.keep_payloads and self.event_path is None:
            raise InvalidInputError("keep_payloads requires an event log (event_path, --event-file)")
