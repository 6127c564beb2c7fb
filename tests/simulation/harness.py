"""Runs production `Member`s and simulated devices in virtual time, and checks the promises."""

import asyncio
import contextvars
import hashlib
import random
from collections import Counter

from splittune.protocol.durability import DEFAULT_POOL_POLICY
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash, hash_payload
from splittune.protocol.messages import NOTE_KEY_SIZE_BYTES, Ack, Rejection, RejectionCause, StepPayload
from splittune.protocol.operator import ShrinkRequest
from splittune.protocol.steering import get_setting_values
from splittune.protocol.step_records import build_ack, get_parent_versions
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, decode_record, encode_record
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import MemberInfo, MemberSettings, PendingStep, PoolUnavailableError
from splittune.replication.member import Member
from tests.simulation.copy_checks import check_copy_counts_forever
from tests.simulation.event_loop import CURRENT_PROCESS, VirtualTimeLoop
from tests.simulation.ports import (
    NON_FINITE_ACTIVATIONS,
    RATE_NAME,
    TILE_COUNT,
    DiskImage,
    SimulatedDisk,
    SimulatedMetadata,
    SimulatedNetwork,
    SimulatedTrainer,
    compute_gradient,
    compute_scalar,
)

JOB_ID = "simulated"
DEFAULT_SETTINGS = {
    "job_id": JOB_ID,
    "token_budget": 10**9,
    "min_round_count": 1,
    "max_staleness_versions": 3,
    "min_round_seconds": 0.2,
    "snapshot_interval_versions": 4,
    "max_stale_fraction": 0.5,
}


def derive_note_keys(activations):
    """Return 0 to 3 keys."""
    return hashlib.sha256(activations).digest()[: activations[0] % 4 * NOTE_KEY_SIZE_BYTES]


class StepQueue:
    def __init__(self):
        self.steps = []
        self.has_steps = asyncio.Event()
        self.scored_version = 0
        self.last_report = None

    async def wait_for_steps(self):
        await self.has_steps.wait()

    def take_steps(self, scored_version):
        steps, self.steps = self.steps, []
        self.has_steps.clear()
        self.scored_version = scored_version
        return steps

    def take_more_steps(self, max_token_count):
        steps = []
        while self.steps and (max_token_count := max_token_count - self.steps[0].payload.token_count) >= 0:
            steps.append(self.steps.pop(0))
        if not self.steps:
            self.has_steps.clear()
        return steps

    def has_backlog(self, round_count, taken_token_count=0):
        return len(self.steps) + taken_token_count / 4 > 3 * round_count

    def refuse_steps(self, cause):
        steps, self.steps = self.steps, []
        self.has_steps.clear()
        for step in steps:
            step.set_outcome(cause)

    def return_steps(self, steps):
        self.steps[:0] = steps
        self.has_steps.set()

    def record_abort(self):
        pass

    def record_round(self, report):
        self.last_report = report

    def get_load_report(self):
        return b""


class Process:
    """One incarnation of a server."""

    def __init__(self, simulation, name):
        self.simulation = simulation
        self.name = name
        self.rng = simulation.rng
        self.is_alive = True
        self.is_paused = False
        self.step_seconds = simulation.step_seconds  # Extra compute time for each step after the first.
        self.send_delay_seconds = 0.0  # Of round messages.
        self.deferred_handles = []
        self.queue = StepQueue()
        self.trainer = SimulatedTrainer(self)
        self.network = SimulatedNetwork(self, simulation)
        zone = simulation.zones.get(name, "")
        self.info = MemberInfo(
            member_id=name, incarnation=self.rng.randbytes(4).hex(), peer_address=name, url="", zone=zone
        )
        self.member = Member(
            settings=simulation.settings,
            info=self.info,
            trainer=self.trainer,
            disk=SimulatedDisk(self, simulation.disks[name]),
            network=self.network,
            metadata=SimulatedMetadata(self, simulation),
            step_source=self.queue,
            rng=self.rng,
        )
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)
        self.task = self.create_task(self._run_member())

    @property
    def replica_version(self):
        """The version of all parts. A member that is catching up can have a ledger ahead of its tiles."""
        return self.member._context.replica.version

    @property
    def demotion(self):
        policy = self.member._runner.policy
        return policy and next(s.demotion for s in policy._states if s.member_id == self.info.member_id)

    @property
    def attempts(self):
        """Of the open rounds, oldest first."""
        return [open_round.attempt for open_round in self.member._runner._rounds]

    def create_task(self, coroutine):
        return asyncio.create_task(coroutine, context=self.context.copy())

    async def sleep(self, max_seconds):
        await asyncio.sleep(self.rng.random() * max_seconds)
        self.check_alive()

    def check_alive(self):
        if not self.is_alive:
            raise asyncio.CancelledError

    def reach_point(self, point):
        if self.is_alive and point in self.simulation.crash_triggers and self.rng.random() < 0.5:
            self.simulation.fault_counts[f"crash at {point}"] += 1
            self.simulation.crash_triggers.pop(point)(self.name)

    def kill(self):
        self.is_alive = False
        self.resume()
        self.task.cancel()

    def resume(self):
        self.is_paused = False
        handles, self.deferred_handles = self.deferred_handles, []
        self.simulation.loop.resume_handles(handles)

    async def _run_member(self):
        try:
            await self.member.run()
            if self.is_alive and self.replica_version is not None:  # What a last read or snapshot would get.
                self.simulation.checkpoints.append((self.replica_version, list(self.trainer.weights)))
        except Exception as error:
            if self.is_alive:
                self.simulation.errors.append(error)
        except asyncio.CancelledError as error:
            if self.is_alive:
                self.simulation.errors.append(AssertionError(f"{self.name} cancelled itself: {error!r}"))
        self.is_alive = False


class Simulation:
    def __init__(
        self,
        seed,
        *,
        server_count=3,
        device_count=4,
        zone_count=1,
        min_copies=None,
        min_zones=None,
        **settings,
    ):
        """min_copies and min_zones are the options of `create-pool`. Two servers imply min_copies=2."""
        self.rng = random.Random(seed)
        self.loop = VirtualTimeLoop()
        self.settings = MemberSettings(
            **DEFAULT_SETTINGS | {"min_member_count": min(2, server_count)} | settings
        )
        self.names = [f"s{index}" for index in range(server_count)]
        self.zones = {name: f"zone{index % zone_count}" for index, name in enumerate(self.names)}
        self.disks = {name: DiskImage() for name in self.names}
        self.processes = {}
        self.policy = DEFAULT_POOL_POLICY.configure_counts(
            min_copies or (2 if server_count < 3 else None), min_zones
        )
        first_record = PoolRecord(
            pool_id="simulated-pool", job_id=JOB_ID, base_digest=b"", policy=self.policy
        )
        self.metadata_values = {POOL_KEY: encode_record(first_record)}
        self.metadata_write_count = 0
        self.errors = []
        # What every commit needs, tracked apart from the record. A test that shrinks the pool lowers them.
        self.min_copy_count = min(self.policy.current.min_copy_count, 1 if server_count == 1 else 3)
        self.min_zone_count = self.policy.current.min_zone_count
        self.committed_version = 0  # The highest that the store has held.
        # Faults in force.
        self.cut_links = Counter()  # (sender, receiver or "metadata")
        self.failed_bulk_links = set()  # (sender, receiver). They lose each message that has a body.
        self.max_swap_bytes = {}  # By name. The metadata store receives no swap with a larger value.
        self.crash_triggers = {}  # Crash point -> function of the name of the server that reaches it.
        self.damaged_names = set()
        self.is_idle = False  # No device starts a step.
        self.free_bytes = {}  # By name, for disks that report little free space. Their writes still succeed.
        self.loss_rate = self.delay_rate = self.swap_delay_rate = self.non_finite_rate = 0.0
        self.has_instant_pings = True  # Otherwise they are delayed and lost like other messages.
        self.step_seconds = 0.0  # Of new processes.
        self.token_counts = {}  # Of each step, by device key. Other devices draw from 1 to 4.
        self.has_note_keys = False  # Whether uploads have those of `derive_note_keys`.
        self.fault_counts = Counter()
        # What clients observed.
        self.acks = {device_key: [] for device_key in range(1, device_count + 1)}
        self.uploads = {}  # Payload hash -> (activations, ticket version)
        self.note_keys = {}  # By payload hash.
        self.checkpoints = []  # (version, weights)
        self.acked_version = 0
        self._client_tasks = []
        self._members = ()  # Of the last record.

    @property
    def record(self):
        return decode_record(self.metadata_values[POOL_KEY])

    def run(self, scenario):
        """Start the pool and its clients, await scenario(), and shut everything down."""

        async def run_scenario():
            for name in self.names:
                self.start_server(name)
            clients = [
                check_copy_counts_forever(self),
                self._read_checkpoints(),
                *map(self._run_device, self.acks),
            ]
            self._client_tasks = [asyncio.create_task(client) for client in clients]
            try:
                await scenario()
                self._raise_errors()
            finally:
                for process in self.processes.values():
                    process.kill()

        self.loop.set_exception_handler(lambda _, context: self.errors.append(AssertionError(context)))
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(run_scenario())

    def start_server(self, name):
        if name not in self.processes or not self.processes[name].is_alive:
            self.processes[name] = Process(self, name)

    def add_client(self, coroutine):
        self._client_tasks.append(asyncio.create_task(coroutine))

    def stop_clients(self):
        for task in self._client_tasks:
            task.cancel()

    def kill_process(self, name):
        """Unlike after a power loss, the machine then refuses connections."""
        self.processes[name].kill()
        for observer in self.names:
            self.report_failure(observer, name)

    def report_failure(self, observer_name, name):
        observer = self.processes[observer_name]
        if observer.is_alive and (name, observer_name) not in self.cut_links:
            handle = observer.network.handle_failure
            self.loop.call_later(0.01 + self.rng.random() * 0.02, handle, name, context=observer.context)

    def cut_power(self, names):
        for name in names:
            self.processes[name].kill()
            self.disks[name].lose_power(self.rng)

    def replace_disk(self, name, files=()):
        self.processes[name].kill()
        self.damaged_names.add(name)
        self.disks[name] = DiskImage(files)

    def schedule_action(self, delay_seconds, action, *arguments):
        """Run action later, outside any process."""
        self.loop.call_later(delay_seconds, action, *arguments, context=contextvars.Context())

    async def wait_until(self, condition, timeout_seconds=150):
        deadline = self.loop.time() + timeout_seconds
        while not condition():
            self._raise_errors()
            assert self.loop.time() < deadline, f"no progress: {self._describe_members()}"
            await asyncio.sleep(0.05)

    async def wait_for_acks(self, count=2):
        """Wait until every device has received count more acks."""
        targets = {key: len(acks) + count for key, acks in self.acks.items()}
        await self.wait_until(lambda: all(len(self.acks[key]) >= target for key, target in targets.items()))

    async def wait_for_full_pool(self):
        """Wait until every live server is a member with the whole history."""

        def is_pool_full():
            statuses = [process.member.get_status() for process in self._get_live_processes()]
            return all(
                s.state == "serving" and s.has_full_history and len(s.members) == len(statuses)
                for s in statuses
            )

        await self.wait_until(is_pool_full)

    def check_committed(self, version, event):
        """Check that version was committed before event, which depends on it."""
        if version > self.committed_version:
            self.errors.append(AssertionError(f"{event} precedes the commit of {version=}"))

    def check_record_change(self):
        """Check, at the moment of each compare-and-swap, that enough disks have synced the committed log."""
        record = self.record
        if record.version > self.committed_version:
            self.check_policy(record)
        self.committed_version = max(self.committed_version, record.version)
        self.fault_counts["swaps with a demotion"] += any(p.demotion for p in self.processes.values())
        if record.members != self._members:
            self._members, configured = record.members, self.policy.configured
            zones = [member.zone for member in record.members]
            self.min_copy_count = max(self.min_copy_count, min(configured.min_copy_count, len(zones)))
            self.min_zone_count = max(self.min_zone_count, min(configured.min_zone_count, len(set(zones))))
        if record.holders and not record.lacks_copies:
            self.check_copies(record)

    def check_policy(self, record):
        """Check the holders of a new commit. `check_copies` then checks that their disks have synced it."""
        for ranks in record.get_placement(SimulatedTrainer.tile_sizes).holder_sets:
            zones = [record.holders[rank].zone for rank in ranks]
            if len(zones) < self.min_copy_count or len(set(zones)) < self.min_zone_count:
                self.errors.append(AssertionError(f"version={record.version} violates the policy: {zones=}"))

    async def shrink_pool(self, name, server_count, zone_count=1):
        """Run `shrink` on a server, after which commits need only server_count copies in zone_count zones."""
        request = ShrinkRequest(server_count=server_count, epoch=self.record.epoch)
        size = await self.processes[name].member.shrink_pool(request)
        self.min_copy_count, self.min_zone_count = min(self.min_copy_count, server_count), zone_count
        return size

    def check_copies(self, record):
        """Check that each tile's snapshot, and each later update, is durable on 3 disks in 2 zones."""
        entries = {
            name: self._list_durable_entries(name, dict(record.list_logged_epochs())) for name in self.disks
        }
        last_snapshots = {
            name: max((e.version for e in entries[name] if e.kind is EntryKind.SNAPSHOT), default=0)
            for name in self.disks
        }
        for ranks in record.get_placement(SimulatedTrainer.tile_sizes).holder_sets:
            holders = [record.holders[rank] for rank in sorted(ranks)]
            for version in range(record.snapshot_version - 1, record.version + 1):
                entry = record.get_round_entry(version)
                is_snapshot = version < record.snapshot_version
                zones = [
                    holder.zone
                    for holder in holders
                    if holder.member_id in self.damaged_names
                    or last_snapshots[holder.member_id] > version
                    or (not is_snapshot and entry in entries[holder.member_id])
                ]
                zone_count = min(2, len({holder.zone for holder in holders}))
                if len(zones) < min(3, len(holders)) or len(set(zones)) < zone_count:
                    piece = "the snapshot" if is_snapshot else entry.file_name
                    self.errors.append(AssertionError(f"{piece} of {holders} is durable only in {zones=}"))

    def _list_durable_entries(self, name, epochs):
        disk = self.disks[name]
        fields = (file_name.split("-") for file_name in disk.synced_files.keys() & disk.files.keys())
        return {
            LogEntry(EntryKind(kind), *map(int, numbers))
            for kind, *numbers in fields
            if kind in ("round", "snapshot") and int(numbers[0]) in epochs
        }

    async def check_promises(self):
        """Check progress, stop the clients, and compare every member with a reference."""
        await self.wait_for_full_pool()
        await self.wait_for_acks()
        self._raise_errors()
        self.stop_clients()
        processes = self._get_live_processes()
        version = None
        while version != self.record.version or any(p.replica_version != version for p in processes):
            version = self.record.version
            await asyncio.sleep(0.5)
            await self.wait_until(lambda: all(p.replica_version == self.record.version for p in processes))
        step_count = self.record.step_count
        final_weights = [list(process.trainer.weights) for process in processes]
        histories = [await process.member.history.read_stored_steps(1, step_count) for process in processes]
        assert len({history.encode() for history in histories}) == 1, "histories differ"
        records = histories[0].records
        self.check_note_keys(histories[0])
        assert records["step_number"].tolist() == list(range(1, step_count + 1))
        for key, acks in self.acks.items():
            committed = [build_ack(JOB_ID, record) for record in records[records["device_key"] == key]]
            assert [ack.sequence for ack in committed] == list(range(1, len(committed) + 1)), (
                "P1: repeated step"
            )
            assert committed[: len(acks)] == acks, "P1: an acked step is lost or changed"
        assert sorted(records["scored_version"]) == list(records["scored_version"]), "P4: a version decreases"
        expected_weights = self._replay_records(records, version, processes[0].member.ledger)
        assert all(weights == expected_weights[version] for weights in final_weights), "P1: wrong weights"
        assert all(weights == expected_weights[v] for v, weights in self.checkpoints), "P4: torn checkpoint"

    def check_note_keys(self, steps):
        expected_keys = [self.note_keys.get(value, b"") for value in steps.records["payload_hash"].tolist()]
        assert steps.list_note_keys() == expected_keys, "a step has other note keys than its upload"

    def _replay_records(self, records, final_version, ledger=None):
        """Return the expected weights of every version, checking each scalar on the way."""
        weights_by_version = [[(0, 0)] * TILE_COUNT]
        states = [0] * TILE_COUNT
        changes, reverts = (ledger.setting_changes, ledger.reverts) if ledger else ((), ())
        checkpoint_versions = {revert.version: revert.checkpoint_version for revert in reverts}
        for version in range(final_version):
            weights, gradients = weights_by_version[-1], [0] * TILE_COUNT
            for record in records[get_parent_versions(records) == version]:
                scored_version = int(record["scored_version"])
                activations, ticket_version = self.uploads[record["payload_hash"].tobytes()]
                assert record["scalar"] == compute_scalar(activations, weights_by_version[scored_version]), (
                    "P2: scalar of other weights"
                )
                assert (
                    record["staleness"]
                    == scored_version - ticket_version
                    <= self.settings.max_staleness_versions
                ), "P5"
                assert scored_version + 1 not in checkpoint_versions, "P1: gradient of discarded weights"
                gradients = [total + compute_gradient(activations, i) for i, total in enumerate(gradients)]
            if version + 1 in checkpoint_versions:
                states = [0] * TILE_COUNT
                weights = [(0, b) for _, b in weights_by_version[checkpoint_versions[version + 1]]]
            elif any(gradients):
                gradients = [g * get_setting_values(changes, version).get(RATE_NAME, 1) for g in gradients]
                states = [state + g for state, g in zip(states, gradients, strict=True)]
                weights = [(a + g, b + s) for (a, b), g, s in zip(weights, gradients, states, strict=True)]
            weights_by_version.append(weights)
        return weights_by_version

    async def _run_device(self, device_key):
        rng, acks, chain_hash = self.rng, self.acks[device_key], EMPTY_CHAIN_HASH
        while True:
            await asyncio.sleep(rng.random() * 0.2)
            member, sequence = self.processes[rng.choice(self.names)].member, len(acks) + 1
            if self.is_idle or not member.is_serving:
                continue
            answer = member.check_sequence(device_key, sequence, chain_hash)
            if answer is None:
                answer = await self._submit_step(device_key, sequence, chain_hash, member.ledger.version)
                assert not isinstance(answer, Rejection) or answer.cause == RejectionCause.INVALID_PAYLOAD, (
                    answer
                )
            if isinstance(answer, Ack):
                self.check_committed(answer.scored_version + 1, "an ack")
            if isinstance(answer, Ack) and rng.random() > 0.1:  # Otherwise the ack is lost.
                acks.append(answer)
                chain_hash = extend_chain_hash(chain_hash, answer.seed, answer.scalar)
                self.acked_version = max(self.acked_version, answer.scored_version + 1)

    async def _submit_step(self, device_key, sequence, chain_hash, ticket_version, duplicate_rate=0.2):
        rng = self.rng
        activations = NON_FINITE_ACTIVATIONS if rng.random() < self.non_finite_rate else rng.randbytes(8)
        token_count = self.token_counts.get(device_key) or rng.randint(1, 4)
        note_keys = derive_note_keys(activations) if self.has_note_keys else b""
        payload = StepPayload(
            note_lengths=b"", labels=bytes(4 * token_count), plus=activations, minus=b"", note_keys=note_keys
        )
        self.note_keys[hash_payload(payload)] = note_keys
        self.uploads[hash_payload(payload)] = (activations, ticket_version)

        def send_upload(delay_seconds):
            step = PendingStep(
                device_key=device_key,
                sequence=sequence,
                chain_hash=chain_hash,
                ticket_version=ticket_version,
                payload=payload,
                payload_hash=hash_payload(payload),
                outcome=self.loop.create_future(),
            )
            self.schedule_action(
                delay_seconds, self.processes[rng.choice(self.names)].queue.return_steps, [step]
            )
            return step.outcome

        if rng.random() < duplicate_rate:  # A duplicate, simultaneous or delayed.
            send_upload(rng.choice([0, rng.random() * 2]))
        outcome = send_upload(rng.random() * 1.5 if rng.random() < 0.05 else 0)
        await asyncio.wait([outcome], timeout=2)
        return outcome.result() if outcome.done() else None

    async def _read_checkpoints(self):
        async def read_checkpoint(process, min_version):
            try:
                await process.member.wait_until_current()
                async with process.member.hold_version() as version:
                    self.check_committed(version, "a read")
                    await process.sleep(0.02)
                    self.checkpoints.append((version, list(process.trainer.weights)))
            except PoolUnavailableError:
                return
            if version < min_version:
                self.errors.append(
                    AssertionError(f"P4: read version {version} after an ack of {min_version}")
                )

        while True:
            await asyncio.sleep(self.rng.random() * 0.6)
            process = self.processes[self.rng.choice(self.names)]
            process.create_task(read_checkpoint(process, self.acked_version))

    def _get_live_processes(self):
        return [process for process in self.processes.values() if process.is_alive]

    def _describe_members(self):
        statuses = [process.member.get_status() for process in self._get_live_processes()]
        return [
            (s.member_id, s.state.value, s.epoch, s.version, s.has_full_history, s.detail) for s in statuses
        ]

    def _raise_errors(self):
        if self.errors:
            raise self.errors[0]
        for task in self._client_tasks:
            if task.done() and not task.cancelled():
                task.result()
