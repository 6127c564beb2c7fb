"""When each event of one round attempt happened on one member, and how much the attempt handled."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple, Protocol

from splittune.common.concurrency import get_time
from splittune.replication.formats.peer_messages import Topic

# The event that ends each phase of `RoundReport.phase_seconds`.
_PHASE_END_EVENTS = {
    "propose": "admission",
    "compute": "gradients_sent",
    "reduce": "result",
    "persist": "durable",
    "commit": "commit",
    "apply": "acks",
}


class Reading(NamedTuple):
    """The server's state at an event."""

    unix_time: float
    compute_cpu_seconds: float  # Of all compute threads, since they started.
    queued_step_count: int


class RoundTracer(Protocol):
    """Both methods run on the event loop, and must not block."""

    def take_reading(self) -> Reading: ...

    def write_round(self, timeline: "RoundTimeline") -> None:
        """Take a timeline whose attempt has been applied or discarded."""


class RoundTimeline:
    """It holds no step, tile or other part of the round."""

    def __init__(self, tracer: RoundTracer | None) -> None:
        self.readings: dict[str, Reading] = {}  # By event. Empty without a tracer.
        self.values: dict[str, object] = {}  # Numbers, and lists or dictionaries of them.
        self.sent_bytes = Counter[str]()  # To other members, by topic, without headers.
        self.arrival_times: Mapping[Topic, Mapping[int, float]] = {}  # See `Mailbox`.
        self.tracer = tracer
        self._times: dict[str, float] = {}

    def record_event(self, name: str) -> None:
        """Only the first occurrence of each name counts."""
        if name not in self._times:
            self._times[name] = get_time()
            if self.tracer:
                self.readings[name] = self.tracer.take_reading()

    def record_item(self, name: str, item_number: int, item_count: int) -> None:
        """Record the first and the last of item_count occurrences. item_number counts from 1."""
        if item_number == 1:
            self.record_event(f"first_{name}")
        if item_number == item_count:
            self.record_event(f"last_{name}")

    def compute_phase_seconds(self) -> dict[str, float]:
        phase_seconds, start_time = {}, self._times.get("take", self._times["open"])
        for phase, event in _PHASE_END_EVENTS.items():
            phase_seconds[phase] = max(0.0, self._times.get(event, 0.0) - start_time)
            start_time += phase_seconds[phase]
        return phase_seconds
