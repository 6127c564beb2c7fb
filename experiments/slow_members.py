"""Runs 24 production members and schedulers in virtual time, on modelled machines (journal/0200, 0201).

Run from the repository root: python -m experiments.slow_members SCENARIO_PATTERN VARIANT_PATTERN [SEED_COUNT]

Speeds, their variation and the links follow the traces of journal/0185. The effect of CPU steal is assumed:
it slows the compute threads and the links, and stops the event loop for 15 ms at a time on average.
"""

import asyncio
import gc
import itertools
import logging
import math
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from unittest.mock import patch

import msgspec
import numpy as np

from splittune.common.concurrency import get_time
from splittune.engine.interface import StepScore
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.messages import Ack
from splittune.replication.formats.peer_messages import Envelope, RoundMessage, Topic
from splittune.replication.rounds import step_counts
from splittune.replication.rounds import stragglers as demotion
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from tests.simulation import harness, ports
from tests.support.scheduling import PAYLOADS, Conditions, Measurements, SchedulingSimulation

TILE_COUNT = 57
FORWARD_ORDER = range(TILE_COUNT - 1, -1, -1)
BLOCK_TILE_COUNTS = (13, 25, 37, 49, 57)  # Cumulative, with the head last.
BLOCK_WORK_FRACTIONS = (0.0, 0.14, 0.29, 0.43, 0.57, 1.0)  # Of the stages, by the number of staged blocks.
GRADIENT_FRACTION = 0.2
WINDOW_TOKEN_COUNT = 400  # The stages that remain once the step count is final.
MIN_TOKEN_COUNT = 1024
BODY_BYTES = {Topic.GRADIENT: 1 << 18, Topic.UPDATE: 1 << 17, Topic.OPTIMIZER_STATE: 1 << 19}
LINK_BYTES_PER_SECOND = 105e6
TICK_SECONDS = 0.005
MEAN_STALL_SECONDS = 0.015
WARM_UP_SECONDS, MEASURED_SECONDS = 12, 32
DECODER = msgspec.msgpack.Decoder(Envelope)


@dataclass(frozen=True)
class Scenario:
    rate: int = 11_000
    server_count: int = 24
    steal: float = 0.0  # Of slow_ranks, from the start of the measurement.
    slow_ranks: tuple[int, ...] = (7,)
    steal_seconds: float = math.inf
    pause_seconds: float = 0.0  # Of slow_ranks, in every second.
    max_background_steal: float = 0.06
    episode_interval_seconds: float = math.inf  # A random machine has half its speed for 2 s.
    has_routing: bool = True


SCENARIOS = {
    "healthy 3000": Scenario(rate=3_000),
    "healthy 11000": Scenario(),
    "healthy 13000": Scenario(rate=13_000),
    "unrouted 9000": Scenario(rate=9_000, has_routing=False),
    "busy hosts": Scenario(max_background_steal=0.2, rate=10_000),
    "all starved": Scenario(steal=0.39, slow_ranks=tuple(range(24)), rate=5_000),
    "episodes": Scenario(episode_interval_seconds=5),
    "starved": Scenario(steal=0.39),
    "starved coordinator": Scenario(steal=0.39, slow_ranks=(0,)),
    "starved for 3 s": Scenario(steal=0.39, steal_seconds=3),
    "starved badly": Scenario(steal=0.6),
    "starved three": Scenario(steal=0.39, slow_ranks=(3, 7, 15), rate=10_000),
    "starved of eight": Scenario(steal=0.5, server_count=8, rate=3_000),
    "paused": Scenario(pause_seconds=0.3),
}
NO_TRUNCATION = (step_counts, "_MIN_COMPUTE_FRACTION", 1e3)
NO_DEMOTION = (demotion, "_MAX_DELAY_FRACTION", 1e3)
VARIANTS = {
    "default": [],
    "neither": [NO_TRUNCATION, NO_DEMOTION],
    "truncation": [NO_DEMOTION],
    "demotion": [NO_TRUNCATION],
    "tiles only": [(demotion, "_MEMBERS_PER_DEMOTION", 100)],
    **{f"floor {x}": [(step_counts, "_MIN_COMPUTE_FRACTION", x)] for x in (0.0, 0.7)},
    **{f"pending {x}": [(step_counts, "_MAX_OTHER_PENDING_FRACTION", x)] for x in (0.1, 0.5)},
}


class Machine:
    def __init__(self, rng, scenario):
        self.base_tokens_per_second = rng.uniform(19_000, 26_000)
        self.steal = scenario.max_background_steal * rng.random() ** 2
        self.drift, self.episode_end_time, self.busy_seconds = 0.0, 0.0, 0.0
        self.link_free_times = [0.0, 0.0]  # Outbound and inbound.

    def get_speed(self):
        episode_factor = 0.5 if get_time() < self.episode_end_time else 1.0
        return self.base_tokens_per_second * (1 - self.steal) * math.exp(self.drift) * episode_factor

    def reserve_link(self, direction, size_bytes):
        duration_seconds = size_bytes / (LINK_BYTES_PER_SECOND * (1 - self.steal) ** 1.5)
        self.link_free_times[direction] = max(self.link_free_times[direction], get_time()) + duration_seconds
        return self.link_free_times[direction]


class ModelledTrainer:
    tile_sizes = (1 << 18,) * TILE_COUNT
    arithmetic = ports.SimulatedTrainer.arithmetic

    def __init__(self, process):
        self._machine = process.simulation.machines[process.name]
        self._version, self._staged_tiles = 0, set()
        self._threads = asyncio.Lock()

    def stage_update(self, version, tile_index, update):
        self._staged_tiles.add(tile_index)

    async def compute_steps(self, version, payloads, emit_gradient, report):
        token_stops = np.cumsum([payload.token_count for payload in payloads])
        async with self._threads:
            step_count = await self._run_stages(version, token_stops, report)
            work, done_work, tile_count = GRADIENT_FRACTION * token_stops[step_count - 1] + 64, 0.0, 0
            while tile_count < TILE_COUNT:
                done_work += await self._run_tick(work - done_work + 1, report)
                for index in FORWARD_ORDER[tile_count : int(TILE_COUNT * done_work / work)]:
                    emit_gradient(index, b"g")
                    tile_count += 1
                if tile_count >= TILE_COUNT - 24:
                    report.is_draining.set()
        return [StepScore(1.0, 1.0)] * step_count

    async def _run_stages(self, version, token_stops, report):
        work, done_work, early_work = (1 - GRADIENT_FRACTION) * token_stops[-1], 0.0, 0.0
        step_count = len(token_stops)
        while done_work < work - WINDOW_TOKEN_COUNT or self._count_blocks(version) < len(BLOCK_TILE_COUNTS):
            block_count = self._count_blocks(version)
            if block_count < len(BLOCK_TILE_COUNTS):
                early_work = done_work
            elif report.truncation_flag[0]:
                fraction = (done_work - early_work) / (work - WINDOW_TOKEN_COUNT - early_work)
                token_count = max(fraction * token_stops[-1], MIN_TOKEN_COUNT)
                step_count = min(step_count, int(np.searchsorted(token_stops, token_count)) + 1)
                break
            done_work += await self._run_tick(BLOCK_WORK_FRACTIONS[block_count] * work - done_work, report)
        report.set_dropped_step_count(len(token_stops) - step_count)
        remaining_work = min(work - done_work, WINDOW_TOKEN_COUNT)
        while remaining_work > 1:
            remaining_work -= await self._run_tick(remaining_work, report)
        return step_count

    async def _run_tick(self, max_work, report):
        start_time = get_time()
        await asyncio.sleep(TICK_SECONDS)
        speed = self._machine.get_speed()
        work = max(0.0, min(max_work, speed * min(get_time() - start_time, 4 * MEAN_STALL_SECONDS)))
        report.busy_seconds += work / speed
        self._machine.busy_seconds += work / speed
        return work

    def _count_blocks(self, version):
        if version == self._version:
            return len(BLOCK_TILE_COUNTS)
        return sum(self._staged_tiles.issuperset(FORWARD_ORDER[:count]) for count in BLOCK_TILE_COUNTS)

    async def _spend_seconds(self, seconds):
        await asyncio.sleep(seconds / (1 - self._machine.steal))

    async def reduce_tile(self, tile_index, gradients, optimizer_state, progress):
        await self._spend_seconds(0.015)
        return b"u", b"s"

    async def commit_version(self, version):
        await self._spend_seconds(0.03)
        await self.discard_staged(version)

    async def discard_staged(self, version):
        self._version, self._staged_tiles = version, set()

    async def compute_digest(self):
        if self._version:
            await self._spend_seconds(0.015)
        return b""

    async def export_tile(self, tile_index):
        return b"w"

    async def import_tile(self, tile_index, weights):
        pass

    async def apply_updates(self, updates):
        pass


class ModelledNetwork(ports.SimulatedNetwork):
    def send(self, address, header, body=b"", priority=0):
        simulation, receiver = self.simulation, self.simulation.processes[address]

        def deliver_at(time):
            simulation.loop.call_at(time, receiver.network.receive, header, body, context=receiver.context)

        def pass_inbound_link():
            deliver_at(simulation.machines[address].reserve_link(1, size_bytes) + 0.002)

        if body and isinstance(message := DECODER.decode(header).message, RoundMessage):
            size_bytes = BODY_BYTES[message.topic]
            end_time = simulation.machines[self.process.name].reserve_link(0, size_bytes)
            simulation.schedule_action(end_time - get_time(), pass_inbound_link)
        else:
            deliver_at(get_time() + 0.002 + 0.008 * simulation.rng.random())


class UnstoredDisk(ports.SimulatedDisk):
    async def write(self, name, offset, buffers):
        pass

    async def sync(self, name):
        await asyncio.sleep(0.01 + 0.02 * self.process.rng.random())


class DeviceOutcome:
    def __init__(self, fleet, device, server):
        self.fleet, self.device, self.server, self.step = fleet, device, server, None

    def done(self):
        return self.step is None

    def set_result(self, outcome):
        step, self.step = self.step, None
        self.fleet.pool.schedule_action(0, self.fleet.handle_outcome, self.device, self.server, step, outcome)


class Fleet(SchedulingSimulation):
    """Keeps the devices of the base class, and leaves the rounds to the members."""

    def __init__(self, pool, seed):
        self.pool, self.chain_hashes, self.late_seconds = pool, {}, []
        super().__init__([0] * len(pool.names), Conditions(device_seconds=(0.05, 0.25)), seed=seed)

    now = property(lambda self: self.pool.loop.time(), lambda self, value: None)

    def handle_outcome(self, device, server, step, outcome):
        if isinstance(outcome, Ack):
            self.chain_hashes[device.key] = extend_chain_hash(step.chain_hash, outcome.seed, outcome.scalar)
            if self.now - device.due_time > 2:
                self.late_seconds.append(self.now)
            self._ack_step(device, server, step)
        else:
            self.retry_step(device, outcome, 0.3)

    def _schedule_call(self, delay_seconds, function, *arguments):
        self.pool.schedule_action(delay_seconds, function, *arguments)

    def _send_report(self, server):
        pass

    def _poll_servers(self):
        self._version = self.pool.committed_version
        for name, process in self.pool.processes.items():
            loads = process.member.get_peer_loads()
            self.servers[name[1:]].scheduler.update_peers(loads if self.pool.scenario.has_routing else [])
        self._schedule_call(0.1, self._poll_servers)

    def _handle_submit(self, device, server):
        if not self.pool.processes[f"s{server.url}"].member.is_serving:
            self._fail_over(device, self._handle_submit)
            return
        outcome = DeviceOutcome(self, device, server)
        outcome.step = QueuedStep(
            device_key=device.key + 1,
            sequence=device.sequence,
            chain_hash=self.chain_hashes.get(device.key, EMPTY_CHAIN_HASH),
            ticket_version=device.ticket_version,
            payload=PAYLOADS[min(256, max(1, round(32 * self._rng.lognormvariate(-0.18, 0.6))))],
            payload_hash=bytes(16),
            outcome=outcome,
            times=StepTimes(granted=self.now, received=self.now),
        )
        server.scheduler.enqueue_step(server.get_state(device), outcome.step)


class ModelledPool(harness.Simulation):
    def __init__(self, scenario, seed):
        settings = PoolSettings()
        super().__init__(
            seed,
            server_count=scenario.server_count,
            device_count=0,
            min_round_seconds=settings.get_min_round_seconds(),
            max_staleness_versions=settings.get_max_staleness_versions(),
            snapshot_interval_versions=settings.snapshot_interval_versions,
        )
        self.scenario, self.demotions = scenario, {}
        self.machines = {name: Machine(self.rng, scenario) for name in self.names}
        self.fleet = Fleet(self, seed)

    def start_server(self, name):
        url = name[1:]
        build_info = harness.MemberInfo
        with (
            patch.object(harness, "StepQueue", lambda: self.fleet.servers[url].scheduler),
            patch.object(harness, "MemberInfo", lambda **fields: build_info(**fields | {"url": url})),
        ):
            super().start_server(name)

    def check_record_change(self):
        self.committed_version = max(self.committed_version, self.record.version)
        for name, process in self.processes.items():
            if process.demotion:
                self.demotions.setdefault(f"{name}/{process.demotion}", round(get_time()))

    async def stall_process(self, name):
        machine, process = self.machines[name], self.processes[name]
        while True:
            interval_seconds = self.rng.expovariate(machine.steal / (1 - machine.steal) / MEAN_STALL_SECONDS)
            await asyncio.sleep(min(interval_seconds, 0.1))
            if interval_seconds < 0.1:
                await self.pause_process(process, self.rng.expovariate(1 / MEAN_STALL_SECONDS))

    async def pause_process(self, process, seconds):
        if not process.is_paused:
            process.is_paused = True
            await asyncio.sleep(seconds)
            process.resume()

    async def vary_speeds(self):
        while True:
            await asyncio.sleep(0.25)
            for machine in self.machines.values():
                machine.drift = 0.8 * machine.drift + self.rng.gauss(0, 0.05)
                if self.rng.random() < 0.25 / self.scenario.episode_interval_seconds / len(self.machines):
                    machine.episode_end_time = get_time() + 2

    async def disturb_member(self, rank):
        name, scenario = self.record.members[rank].member_id, self.scenario
        machine = self.machines[name]
        steal, machine.steal = machine.steal, max(machine.steal, scenario.steal)
        while scenario.pause_seconds:
            await self.pause_process(self.processes[name], scenario.pause_seconds)
            await asyncio.sleep(1 - scenario.pause_seconds)
        await asyncio.sleep(min(scenario.steal_seconds, MEASURED_SECONDS))
        machine.steal = steal

    async def measure_load(self):
        self.stop_clients()
        await self.wait_for_full_pool()
        fleet, scenario = self.fleet, self.scenario
        tasks = [
            asyncio.create_task(task) for task in (self.vary_speeds(), *map(self.stall_process, self.names))
        ]
        fleet.add_devices(scenario.rate * 2.6, start_seconds=5)
        await asyncio.sleep(WARM_UP_SECONDS)
        fleet.measurements, fleet.late_seconds = Measurements(MEASURED_SECONDS), []
        start_time, first_record = get_time(), self.record
        tasks += [asyncio.create_task(self.disturb_member(rank)) for rank in scenario.slow_ranks]
        await asyncio.sleep(MEASURED_SECONDS)
        result, record = fleet.measurements, self.record
        late_counts = np.bincount((np.array(fleet.late_seconds) - start_time).astype(int) // 4, minlength=8)
        self.summary = (
            f"acked/s {result.steps_per_second:5.0f}  on time {result.on_time_fraction:7.2%}  "
            f"p50 {np.median(result.latencies):4.2f}  p99 {np.quantile(result.latencies, 0.99):4.2f}  "
            f"period {MEASURED_SECONDS / (record.version - first_record.version):.2f}  "
            f"demotions {self.demotions}  "
            f"epochs {record.epoch - first_record.epoch}  "
            f"late % by 4 s {' '.join(f'{25 * count / scenario.rate:.0f}' for count in late_counts)}"
        )


def run_case(case):
    scenario, variant, seed = case
    gc.set_threshold(500_000, 50, 50)
    with ExitStack() as stack:
        for target, name, value in [
            (harness, "SimulatedTrainer", ModelledTrainer),
            (harness, "SimulatedNetwork", ModelledNetwork),
            (harness, "SimulatedDisk", UnstoredDisk),
            *VARIANTS[variant],
        ]:
            stack.enter_context(patch.object(target, name, value))
        pool = ModelledPool(SCENARIOS[scenario], seed)
        pool.run(pool.measure_load)
    return f"{scenario:19} {variant:13} {seed}  {pool.summary}"


if __name__ == "__main__":
    cases = itertools.product(
        [name for name in SCENARIOS if re.fullmatch(sys.argv[1], name)],
        [name for name in VARIANTS if re.fullmatch(sys.argv[2], name)],
        range(int(sys.argv[3]) if len(sys.argv) > 3 else 1),
    )
    with ProcessPoolExecutor(9, initializer=logging.disable) as executor:
        for line in executor.map(run_case, cases):
            print(line, flush=True)
