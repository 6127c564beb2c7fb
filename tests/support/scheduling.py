"""A discrete-event model of a pool with pipelined rounds, which drives the production `StepScheduler`.

It models only what surrounds admission: devices, links, TLS handshakes, heartbeats and round durations.
"""

import heapq
import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass, field
from unittest import mock

import numpy as np

from splittune.device.client import _MAX_IMMEDIATE_RETRY_COUNT
from splittune.emulation.fleet.workload import distribute_total
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import RefusalCause, StepPayload
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.interface import MemberInfo, RoundReport
from splittune.replication.rounds.computation import count_tokens
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.interface import RequestError

MEAN_STEP_TOKENS = 32
PAYLOADS = [
    StepPayload(note_lengths=b"", labels=bytes(4 * count), plus=b"", minus=b"") for count in range(257)
]


@dataclass(frozen=True, kw_only=True)
class Conditions:
    round_trip_seconds: float = 0.04
    device_seconds: tuple[float, float] = (0.1, 0.4)  # Range of the forward passes and the upload.
    handshake_seconds: float = 0.001  # A server makes one at a time; each also takes two round trips.
    heartbeat_seconds: float = 0.16
    begin_cost_tokens: float = 0.0  # The computation that the CPU time of one `begin` displaces.
    handshake_cost_tokens: float = 0.0
    fixed_cost_tokens: int = 100  # Of computing a round.
    deadline_seconds: float = 0.5  # Of a computation.
    stall_seconds: float = 0.03  # From the end of the slowest compute to the start of the next.
    commit_seconds: float = 0.18  # From the end of the slowest compute to the acks.
    speed_jitter: float = 0.02  # Standard deviation in each round.
    speed_drift: float = 0.08  # Amplitude, with periods of 30 to 90 s.
    pause_interval_seconds: float = 15.0  # Mean time between two pauses in the pool.
    pause_seconds: tuple[float, float] = (0.1, 0.3)
    regroup_seconds: float = 1.0
    keeps_computation: bool = False  # Of the oldest aborted round, as real members do.
    max_open_round_count: int = 2
    round_token_limit: float = math.inf  # As under a token budget; the coordinator defers the excess.
    busy_fraction: float = 1.0  # Of a computation. The threads wait for tiles or for a core in the rest.


@dataclass
class Measurements:
    duration_seconds: float = 0.0
    latencies: list[float] = field(default_factory=list)  # From the due time.
    upload_latencies: list[float] = field(default_factory=list)
    ack_counts: Counter[int] = field(default_factory=Counter)  # By device key.
    busy_seconds: Counter[str] = field(default_factory=Counter)  # By server URL.
    handshake_counts: Counter[str] = field(default_factory=Counter)  # By server URL.
    refusal_counts: Counter[str] = field(default_factory=Counter)  # By cause.
    server_refusal_counts: Counter[str] = field(default_factory=Counter)  # By server URL.
    round_step_counts: list[int] = field(default_factory=list)
    size_limited_round_count: int = 0
    refused_upload_count: int = 0
    timeout_count: int = 0  # Of the acks that followed their grant's timeout.
    skipped_step_count: int = 0
    redirect_count: int = 0
    unreachable_redirect_count: int = 0
    begin_count: int = 0

    @property
    def steps_per_second(self):
        return len(self.latencies) / self.duration_seconds

    @property
    def on_time_fraction(self):
        return np.sum(np.array(self.latencies) <= 2) / (len(self.latencies) + self.skipped_step_count)


class Server:
    def __init__(self, url, steps_per_second, scheduler, rng):
        self.info = MemberInfo(member_id=url, incarnation="", peer_address="", url=url)
        self.url, self.steps_per_second, self.scheduler = url, steps_per_second, scheduler
        self.drift_frequency, self.drift_phase = math.tau / rng.uniform(30, 90), rng.uniform(0, math.tau)
        self.report = scheduler.get_load_report()
        self.handshake_end_time = 0.0
        self.request_cost_tokens = 0.0  # Since the last round started.
        self.is_demoted = False
        self.states = {}

    def get_state(self, device):
        if device.key not in self.states:
            self.states[device.key] = DeviceAdmission(device_id="", device_key=device.key, site="")
        return self.states[device.key]


@dataclass(slots=True, eq=False)
class Device:
    """Its next step is due one interval after the last was due, or at the ack if that is later.

    With has_fixed_schedule, as in `splittune fleet`, no ack moves a due time, and an overdue step is skipped.
    """

    key: int
    url: str
    due_time: float
    interval_seconds: float
    interval_jitter: float
    uses_next_grant: bool
    is_flooding: bool  # Ignores retry-after, and asks another server each time.
    has_fixed_schedule: bool
    is_active: bool = True
    connected_url: str | None = None
    sequence: int = 1
    ticket_version: int = 0
    ack_timeout_seconds: float = 0.0
    unavailable_count: int = 0  # Refusals with that cause since the last accepted request.
    step_numbers: tuple[float, float] = (-math.inf, -math.inf)  # Of its last two steps.


class Outcome:
    """Stands in for a step's future, through which the scheduler refuses a queued step."""

    def __init__(self, simulation, device):
        self.simulation, self.device = simulation, device

    def done(self):
        return False

    def set_result(self, cause):
        self.simulation.retry_step(self.device, cause, 0.1, self.simulation._handle_submit)


class SchedulingSimulation:
    def __init__(self, server_steps_per_second, conditions=None, settings=None, seed=0):
        self.now = 0.0
        self.measurements = Measurements()
        self.unreachable_urls = set()
        self.mean_step_tokens = MEAN_STEP_TOKENS  # Of the uploads. The servers' setting stays the same.
        self.servers = {}
        self._conditions = conditions or Conditions()
        self._settings = settings or PoolSettings()
        self._rng, self._retry_rng = random.Random(seed), random.Random(seed)
        self._events, self._event_numbers = [], itertools.count()
        self._device_keys, self._server_numbers = itertools.count(), itertools.count()
        self._version = self._step_count = self._epoch = 0
        self._open_rounds = []
        self._kept_batches = {}  # By server.
        self._is_waiting = True  # For steps that justify the next round.
        self._start_time = self._commit_time = self._stall_end_time = 0.0
        self._next_pause_time = self._rng.expovariate(1) * self._conditions.pause_interval_seconds
        for steps_per_second in server_steps_per_second:
            self.add_server(steps_per_second)
        self._poll_servers()

    def run_for(self, duration_seconds):
        self.measurements, end_time = Measurements(duration_seconds), self.now + duration_seconds
        with mock.patch("splittune.server.interface.random", self._retry_rng):  # Jitters a retry-after.
            while self._events[0][0] < end_time:
                self.now, _, function, arguments = heapq.heappop(self._events)
                function(*arguments)
        self.now = end_time
        return self.measurements

    def add_server(self, steps_per_second):
        url = str(next(self._server_numbers))
        scheduler = StepScheduler(self._settings, MEAN_STEP_TOKENS, url, self._rng, lambda: self.now)
        server = self.servers[url] = Server(url, steps_per_second, scheduler, self._rng)
        self._schedule_call(
            self._rng.random() * self._conditions.heartbeat_seconds, self._send_report, server
        )

    def warm_up_servers(self):
        """Give each server its first measurement, as `warm_up_trainer` does."""
        for server in self.servers.values():
            server.scheduler.capacity.set_initial_speed(
                int(server.steps_per_second * MEAN_STEP_TOKENS / 2), 0.5
            )

    def add_devices(
        self,
        count,
        *,
        interval_seconds=2.6,
        start_seconds=None,
        is_in_phase=False,
        uses_next_grant=True,
        is_flooding=False,
        has_fixed_schedule=False,
        urls=None,
    ):
        """Start devices within start_seconds. Devices in phase are due at multiples of interval_seconds."""
        devices, urls = [], urls or list(self.servers)
        for _ in range(round(count)):
            due_time = self.now + self._rng.uniform(0, start_seconds or interval_seconds)
            if is_in_phase:
                due_time = math.ceil(due_time / interval_seconds) * interval_seconds
            device = Device(
                key=next(self._device_keys),
                url=self._rng.choice(urls),
                due_time=due_time,
                interval_seconds=interval_seconds,
                interval_jitter=0 if is_in_phase else 0.3,
                uses_next_grant=uses_next_grant,
                is_flooding=is_flooding,
                has_fixed_schedule=has_fixed_schedule,
            )
            devices.append(device)
            self._schedule_call(due_time - self.now, self._send_request, device, self._handle_begin)
        return devices

    def add_fleet(self, device_count, steps_per_second, **options):
        """Start devices whose intervals have the distribution of `splittune fleet`."""
        weights = np.array([self._rng.lognormvariate(0, 0.67) for _ in range(device_count)])
        rates = distribute_total(steps_per_second, weights, 0.5)
        return [
            device
            for rate in rates.tolist()
            for device in self.add_devices(1, interval_seconds=1 / rate, has_fixed_schedule=True, **options)
        ]

    def pause_pool(self, duration_seconds):
        """Delay the next round, as a stall of one member does."""
        self._stall_end_time = max(self._stall_end_time, self.now) + duration_seconds

    def remove_servers(self, urls):
        """Kill servers. The open rounds abort, and the others regroup."""
        self._epoch += 1
        if self._conditions.keeps_computation and self._open_rounds:
            for server in self.servers.values():
                if server.url not in urls:
                    self._kept_batches[server] = self._open_rounds[0].pop(server)
                    server.scheduler.record_abort()
        while self._open_rounds:
            for server, steps in self._open_rounds.pop().items():
                server.scheduler.return_steps(steps)
        for url in urls:
            queue = self.servers.pop(url).scheduler.queue
            for step in queue.pop_steps(math.inf):
                self._fail_over(step.outcome.device, self._handle_submit)
        self._is_waiting = False
        self._schedule_call(self._conditions.regroup_seconds, self._finish_compute, self._epoch)

    def retry_step(self, device, cause, retry_seconds, refused_handler):
        self.measurements.refusal_counts[cause] += 1
        self.measurements.server_refusal_counts[device.url] += 1
        handle_request, is_immediate = self._handle_begin, device.is_flooding
        if device.is_flooding:
            device.url = self._rng.choice(list(self.servers))
        elif cause is RefusalCause.UNAVAILABLE:  # A device repeats the same request on another server.
            other_urls = [
                url for url in self.servers if url != device.url and url not in self.unreachable_urls
            ]
            device.url = self._rng.choice(other_urls or [device.url])
            device.unavailable_count += 1
            handle_request = refused_handler
            is_immediate = bool(other_urls) and device.unavailable_count <= _MAX_IMMEDIATE_RETRY_COUNT
        delay_seconds = 0 if is_immediate else retry_seconds * self._rng.uniform(1, 1.1)
        self._schedule_call(delay_seconds, self._send_request, device, handle_request)

    def _schedule_call(self, delay_seconds, function, *arguments):
        event = (self.now + delay_seconds, next(self._event_numbers), function, arguments)
        heapq.heappush(self._events, event)

    def _fail_over(self, device, handle_request):
        device.url = self._rng.choice(list(self.servers))
        self._schedule_call(self._rng.uniform(0, 0.1), self._send_request, device, handle_request)

    def _send_request(self, device, handle_request):
        """A request's whole round trip is charged before the server handles it."""
        if not device.is_active:
            return
        if (server := self.servers.get(device.url)) is None:
            self._fail_over(device, handle_request)
            return
        delay_seconds = self._conditions.round_trip_seconds
        if device.connected_url != device.url:
            device.connected_url = device.url
            self.measurements.handshake_counts[device.url] += 1
            server.request_cost_tokens += self._conditions.handshake_cost_tokens
            server.handshake_end_time = (
                max(server.handshake_end_time, self.now) + self._conditions.handshake_seconds
            )
            delay_seconds = 3 * delay_seconds + server.handshake_end_time - self.now
        self._schedule_call(delay_seconds, self._receive_request, device, handle_request)

    def _receive_request(self, device, handle_request):
        if (server := self.servers.get(device.url)) is None:
            self._fail_over(device, handle_request)
            return
        try:
            handle_request(device, server)
        except RequestError as error:
            self.measurements.refused_upload_count += handle_request == self._handle_submit
            self.retry_step(device, error.reply.cause, error.reply.retry_after_seconds, handle_request)
        else:
            device.unavailable_count = 0

    def _handle_begin(self, device, server):
        self.measurements.begin_count += 1
        server.request_cost_tokens += self._conditions.begin_cost_tokens
        recent_step_count = self._step_count - device.step_numbers[0]
        url = server.scheduler.admit_step(server.get_state(device), device.sequence, recent_step_count)
        self._use_grant(device, url, 0)

    def _use_grant(self, device, url, delay_seconds):
        device.ticket_version = self._version
        device.ack_timeout_seconds = self.servers[device.url].scheduler.ack_timeout_seconds
        self.measurements.redirect_count += url is not None
        self.measurements.unreachable_redirect_count += url in self.unreachable_urls
        if url is not None and url not in self.unreachable_urls:
            device.url = url
        delay_seconds += self._rng.uniform(*self._conditions.device_seconds)
        self._schedule_call(delay_seconds, self._send_request, device, self._handle_submit)

    def _handle_submit(self, device, server):
        state = server.get_state(device)
        token_count = min(256, max(1, round(self.mean_step_tokens * self._rng.lognormvariate(-0.18, 0.6))))
        step = QueuedStep(
            device_key=device.key,
            sequence=device.sequence,
            chain_hash=b"",
            ticket_version=device.ticket_version,
            payload=PAYLOADS[token_count],
            payload_hash=b"",
            outcome=Outcome(self, device),
            times=StepTimes(granted=self.now, received=self.now),
        )
        server.scheduler.enqueue_step(state, step)
        self._start_round_if_due([server])

    def _send_report(self, server):
        server.report = server.scheduler.get_load_report()
        self._schedule_call(self._conditions.heartbeat_seconds, self._send_report, server)

    def _poll_servers(self):
        reports = [(server.info, server.report) for server in self.servers.values()]
        for index, server in enumerate(self.servers.values()):
            server.scheduler.update_peers(reports[:index] + reports[index + 1 :])
        self._start_round_if_due(self.servers.values())
        self._schedule_call(0.05, self._poll_servers)

    def _start_round_if_due(self, servers):
        if (
            self._is_waiting
            and len(self._open_rounds) < self._conditions.max_open_round_count
            and self.now >= self._start_time + self._settings.get_min_round_seconds()
            and any(server.scheduler.get_start_time() <= self.now for server in servers)
        ):
            self._start_round()

    def _start_round(self):
        conditions, scored_version = self._conditions, self._version + len(self._open_rounds)
        kept_batches, self._kept_batches = self._kept_batches, {}
        batches = {
            server: kept_batches.get(server) or server.scheduler.take_steps(scored_version)
            for server in self.servers.values()
        }
        if is_size_limited := self._defer_steps(batches):
            self.measurements.size_limited_round_count += 1
        compute_seconds, is_truncated = {}, {}
        for server, steps in batches.items():
            speed = self._draw_speed(server)
            overhead_tokens = conditions.fixed_cost_tokens + server.request_cost_tokens
            server.request_cost_tokens = 0.0
            # The coordinator's deadline truncates the computation, except for its first 1,024 tokens.
            max_token_count = max(
                1024, conditions.deadline_seconds * speed * MEAN_STEP_TOKENS - overhead_tokens
            )
            token_sums = np.cumsum([0, *(step.payload.token_count for step in steps)])
            step_count = int(np.searchsorted(token_sums, max_token_count, "right")) - 1
            is_truncated[server] = step_count < len(steps)
            if is_truncated[server]:
                server.scheduler.return_steps(steps[step_count:])
            del steps[step_count:]
            cost_tokens = int(token_sums[step_count]) + overhead_tokens * bool(steps)
            compute_seconds[server] = cost_tokens / MEAN_STEP_TOKENS / speed
        if self._is_pause_due():
            compute_seconds[self._rng.choice(list(batches))] += self._rng.uniform(*conditions.pause_seconds)
        end_time = max(self.now, self._stall_end_time) + max(
            0.0 if kept_batches.get(server) else seconds for server, seconds in compute_seconds.items()
        )
        self._open_rounds.append(batches)
        self._is_waiting, self._start_time = False, self.now
        self._schedule_commit(end_time, compute_seconds, is_truncated, is_size_limited=is_size_limited)

    def _draw_speed(self, server):
        conditions = self._conditions
        drift = conditions.speed_drift * math.sin(server.drift_frequency * self.now + server.drift_phase)
        return server.steps_per_second * self._rng.gauss(1 + drift, conditions.speed_jitter)

    def _is_pause_due(self):
        if is_due := self.now > self._next_pause_time:
            self._next_pause_time += self._rng.expovariate(1) * self._conditions.pause_interval_seconds
        return is_due

    def _schedule_commit(self, end_time, compute_seconds, is_truncated, *, is_size_limited=False):
        """Finish the latest round, whose computation ends at end_time."""
        conditions, batches = self._conditions, self._open_rounds[-1]
        self._stall_end_time = end_time + conditions.stall_seconds
        self._commit_time = max(end_time + conditions.commit_seconds, self._commit_time)
        records = np.zeros(sum(map(len, batches.values())), STEP_RECORD_DTYPE)
        records["token_count"] = [step.payload.token_count for steps in batches.values() for step in steps]
        reports = {
            server: RoundReport(
                version=self._version + len(self._open_rounds),
                records=records,
                local_step_count=len(steps),
                local_token_count=count_tokens(steps),
                is_size_limited=is_size_limited,
                is_truncated=is_truncated[server],
                compute_seconds=conditions.busy_fraction * compute_seconds[server],
                phase_seconds={"commit": self._commit_time - self._start_time},
                is_demoted=server.is_demoted,
            )
            for server, steps in batches.items()
        }
        self._schedule_call(self._stall_end_time - self.now, self._finish_compute, self._epoch)
        self._schedule_call(self._commit_time - self.now, self._commit_round, self._epoch, reports)

    def _defer_steps(self, batches):
        """Return the newest steps beyond round_token_limit to their queues, and say whether there are any."""
        if (remaining_count := self._conditions.round_token_limit) == math.inf:
            return False
        indexed_steps = [pair for steps in batches.values() for pair in enumerate(steps)]
        deferred_steps = set()
        for _, step in sorted(indexed_steps, key=lambda pair: (pair[1].ticket_version, pair[0])):
            if remaining_count <= 0:
                deferred_steps.add(step)
            remaining_count -= step.payload.token_count
        for server, steps in batches.items():
            if returned_steps := [step for step in steps if step in deferred_steps]:
                server.scheduler.return_steps(returned_steps)
                steps[:] = [step for step in steps if step not in deferred_steps]
        return bool(deferred_steps)

    def _finish_compute(self, epoch):
        if epoch == self._epoch:
            self._is_waiting = True
            self._start_round_if_due(self.servers.values())

    def _commit_round(self, epoch, reports):
        if epoch != self._epoch:
            return
        batches = self._open_rounds.pop(0)
        self._version += 1
        self.measurements.round_step_counts.append(sum(map(len, batches.values())))
        for server, steps in batches.items():
            self.measurements.busy_seconds[server.url] += reports[server].compute_seconds
            server.scheduler.record_round(reports[server])
            for step in steps:
                self._ack_step(step.outcome.device, server, step)
        self._start_round_if_due(self.servers.values())

    def _ack_step(self, device, server, step):
        self._step_count += 1
        device.sequence += 1
        device.step_numbers = (device.step_numbers[1], self._step_count)
        self.measurements.ack_counts[device.key] += 1
        self.measurements.latencies.append(self.now - device.due_time)
        self.measurements.upload_latencies.append(self.now - step.times.received)
        self.measurements.timeout_count += self.now - step.times.received > device.ack_timeout_seconds
        if device.has_fixed_schedule:
            interval_count = max(1, int((self.now - device.due_time) / device.interval_seconds))
            self.measurements.skipped_step_count += interval_count - 1
            device.due_time += interval_count * device.interval_seconds
        else:
            jitter = device.interval_jitter * self._rng.uniform(-1, 1)
            device.due_time = max(self.now, device.due_time + device.interval_seconds * (1 + jitter))
        delay_seconds = max(0.0, device.due_time - self.now)
        state = server.get_state(device)
        state.last_ack_time = self.now
        if device.uses_next_grant and server.scheduler.can_admit_next_step(state):
            self._use_grant(device, server.scheduler.route_next_step(), delay_seconds)
        else:
            self._schedule_call(delay_seconds, self._send_request, device, self._handle_begin)
