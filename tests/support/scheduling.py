"""A discrete-event simulation of production schedulers, with modelled devices and round durations."""

import heapq
import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from splittune.protocol.messages import RefusalCause, StepPayload
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.interface import MemberInfo, RoundReport
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes

MEAN_STEP_TOKENS = 32


@dataclass
class Measurements:
    start_time: float = 0.0
    latencies: list[float] = field(default_factory=list)
    ack_counts: Counter[int] = field(default_factory=Counter)  # By device index.
    busy_seconds: Counter[str] = field(default_factory=Counter)  # By server URL.
    round_seconds: list[float] = field(default_factory=list)
    refusal_count: int = 0
    refused_upload_count: int = 0
    redirect_count: int = 0


class SchedulingSimulation:
    """A device's next step is due interval_seconds (+-30%) after the last was due, or at its ack if later."""

    def __init__(
        self,
        server_steps_per_second: list[float],
        offered_steps_per_second: float,
        *,
        interval_seconds: float = 2.6,
        upload_seconds: float = 0.2,
        fixed_round_seconds: float = 0.3,
        target_round_seconds: float = 0.7,
        entry_server_count: int | None = None,
        seed: int = 0,
    ) -> None:
        self.now = 0.0
        self.measurements = Measurements()
        self.unreachable_urls: set[str] = set()
        self._rng = random.Random(seed)
        self._speeds = {str(index): speed for index, speed in enumerate(server_steps_per_second)}
        self.schedulers = {
            url: StepScheduler(target_round_seconds, MEAN_STEP_TOKENS, self._rng, lambda: self.now)
            for url in self._speeds
        }
        self._interval_seconds = interval_seconds
        self._upload_seconds = upload_seconds
        self._fixed_round_seconds = fixed_round_seconds
        self._events = []
        self._event_numbers = itertools.count()
        self._step_count = 0
        device_count = round(offered_steps_per_second * interval_seconds)
        self._urls = self._rng.choices(list(self._speeds)[:entry_server_count], k=device_count)
        self._last_step_numbers = [0] * device_count
        self._due_times = [self._rng.uniform(0, interval_seconds) for _ in range(device_count)]
        for device_index, due_time in enumerate(self._due_times):
            self._schedule_call(due_time, self._begin_step, device_index)
        self._exchange_heartbeats()
        self._start_round()

    def run_for(self, duration_seconds: float) -> Measurements:
        self.measurements = Measurements(self.now)
        while self._events[0][0] < self.measurements.start_time + duration_seconds:
            self.now, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        return self.measurements

    def remove_server(self, url: str) -> None:
        for step in self.schedulers.pop(url).queue.pop_steps(math.inf, math.inf, 0):
            self._begin_step(step.device_key)

    def _schedule_call(self, delay_seconds, function, *arguments) -> None:
        heapq.heappush(
            self._events, (self.now + delay_seconds, next(self._event_numbers), function, arguments)
        )

    def _get_scheduler(self, device_index: int) -> StepScheduler:
        if self._urls[device_index] not in self.schedulers:
            self._urls[device_index] = self._rng.choice(list(self.schedulers))
        return self.schedulers[self._urls[device_index]]

    def _retry_step(self, device_index: int) -> None:
        self.measurements.refusal_count += 1
        priority = self._step_count - self._last_step_numbers[device_index]
        retry_seconds = self._get_scheduler(device_index).admission.schedule_retry(priority, self.now)
        self._schedule_call(retry_seconds * self._rng.uniform(0.5, 1.5), self._begin_step, device_index)

    def _begin_step(self, device_index: int) -> None:
        priority = self._step_count - self._last_step_numbers[device_index]
        route = self._get_scheduler(device_index).route_step(priority)
        if isinstance(route, RefusalCause):
            self._retry_step(device_index)
            return
        self.measurements.redirect_count += route is not None
        is_local = route is None or route in self.unreachable_urls
        if not is_local:
            self._urls[device_index] = route
        delay_seconds = self._upload_seconds * self._rng.uniform(0.5, 1.5)
        self._schedule_call(delay_seconds, self._submit_step, device_index, is_local)

    def _submit_step(self, device_index: int, is_admitted_here: bool) -> None:
        scheduler = self._get_scheduler(device_index)
        if scheduler.admission.is_queue_full:
            self.measurements.refused_upload_count += 1
            self._retry_step(device_index)
            return
        token_count = min(256, max(1, round(MEAN_STEP_TOKENS * self._rng.lognormvariate(-0.18, 0.6))))
        step = QueuedStep(
            device_key=device_index,
            sequence=1,
            chain_hash=b"",
            ticket_version=0,
            payload=StepPayload(note_lengths=b"", labels=bytes(4 * token_count), plus=b"", minus=b""),
            payload_hash=b"",
            outcome=None,
            site="",
            times=StepTimes(granted=self.now, received=self.now),
        )
        scheduler.enqueue_step(step, is_admitted_here=is_admitted_here)

    def _exchange_heartbeats(self) -> None:
        reports = [
            (MemberInfo(member_id=url, incarnation="", peer_address="", url=url), scheduler.get_load_report())
            for url, scheduler in self.schedulers.items()
        ]
        for url, scheduler in self.schedulers.items():
            scheduler.update_peers([report for report in reports if report[0].url != url])
        self._schedule_call(0.15, self._exchange_heartbeats)

    def _start_round(self) -> None:
        batches = {url: scheduler.take_steps(0) for url, scheduler in self.schedulers.items()}
        token_counts = {url: sum(step.payload.token_count for step in batches[url]) for url in batches}
        seconds = {url: token_counts[url] / MEAN_STEP_TOKENS / self._speeds[url] for url in batches}
        round_seconds = self._fixed_round_seconds + max(seconds.values())
        self.measurements.round_seconds.append(round_seconds)
        self.measurements.busy_seconds.update(seconds)
        for url, steps in batches.items():
            report = RoundReport(
                version=0,
                records=np.empty(0, STEP_RECORD_DTYPE),
                local_step_count=len(steps),
                local_token_count=token_counts[url],
                is_size_limited=False,
                compute_seconds=seconds[url],
                phase_seconds={"compute": seconds[url], "reduce": round_seconds - seconds[url]},
            )
            self._schedule_call(round_seconds, self._finish_round, self.schedulers[url], report, steps)
        self._schedule_call(round_seconds, self._start_round)

    def _finish_round(self, scheduler: StepScheduler, report: RoundReport, steps: list[QueuedStep]) -> None:
        scheduler.record_round(report)
        for index in (step.device_key for step in steps):
            self._step_count += 1
            self._last_step_numbers[index] = self._step_count
            self.measurements.ack_counts[index] += 1
            self.measurements.latencies.append(self.now - self._due_times[index])
            interval_seconds = self._interval_seconds * self._rng.uniform(0.7, 1.3)
            self._due_times[index] = max(self.now, self._due_times[index] + interval_seconds)
            self._schedule_call(self._due_times[index] - self.now, self._begin_step, index)
