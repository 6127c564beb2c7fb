"""Simulated implementations of `replication.ports`. Each call is a point where a crash can occur."""

import asyncio
import contextlib
import errno
import functools
import struct
import zlib
from types import SimpleNamespace

import msgspec

from splittune.common.concurrency import ChangeSignal
from splittune.engine.interface import MAX_STAGED_VERSION_COUNT, NonFiniteStepsError, StepScore
from splittune.job.server_cost import MAX_OPEN_ROUND_COUNT
from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.cluster.pings import PING_ID_MARKER
from splittune.replication.formats.peer_messages import (
    Envelope,
    Reply,
    Request,
    RoundMessage,
    RoundPlan,
    Topic,
)
from splittune.replication.formats.pool_record import POOL_KEY
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.storage.monitored_disk import MARKER_NAME

TILE_COUNT = 4
NON_FINITE_ACTIVATIONS = b"nan"
CRASH_POINTS = [
    *(f"send {topic.name}" for topic in Topic),
    *(f"{operation} {kind}" for operation in ("write", "sync") for kind in ("round", "snapshot", "history")),
    *("delete round", "delete snapshot", "read round", "before swap", "after swap", "apply", "import"),
    *("stage", "overlapped compute", "overlapped stage", "discard"),
]
RATE_NAME = "training.learning_rate"  # An integer factor of the gradients.
_PAIR = struct.Struct("<qq")
_REPLACEMENT = struct.Struct("<q")
_decoder = msgspec.msgpack.Decoder(Envelope)


def compute_gradient(activations, tile_index):
    return zlib.crc32(activations, tile_index)


def compute_scalar(activations, weights):
    return float(zlib.crc32(activations + repr(weights).encode()) % (1 << 20))


def build_replacement(tile):
    """Return the update that gives a tile the weights of tile, and the initial optimizer state."""
    return _REPLACEMENT.pack(tile[1])


def add_update(tile, update):
    if len(update) == _REPLACEMENT.size:
        return 0, *_REPLACEMENT.unpack(update)
    return tuple(map(sum, zip(tile, _PAIR.unpack(update), strict=True))) if update else tile


def add_staged_update(tile, update):
    """Like `add_update`, without reading the optimizer state, which may not have arrived."""
    if len(update) == _PAIR.size:
        gradient, _ = _PAIR.unpack(update)
        update = _PAIR.pack(gradient, tile[0] + gradient)
    return add_update(tile, update)


class SimulatedTrainer:
    """Integer weights that expose any lost, repeated or reordered update.

    A tile's optimizer state is the sum of its gradients. Its weights are that sum, and the sum of its
    optimizer states over all rounds.
    """

    arithmetic = Arithmetic()
    tile_sizes = (1,) * TILE_COUNT
    fed_token_counts = range(3, 100)

    def __init__(self, process):
        self.process = process
        self.weights = [(0, 0)] * TILE_COUNT
        self.version, self.staged_updates = 0, {}  # By (version, tile index).
        self._old_weights = None  # Set while a commit changes the weights.
        self._signal = ChangeSignal()
        self._computed_versions = []  # Of the running calls of compute_steps.
        self._packed_weights = {}  # By version: those of the last call.

    def stage_update(self, version, tile_index, update):
        assert self.version < version <= self.version + MAX_STAGED_VERSION_COUNT
        assert (version, tile_index) not in self.staged_updates
        self.staged_updates[version, tile_index] = update
        self._signal.notify()
        self.process.reach_point("stage")
        if version > self.process.simulation.committed_version + 1:
            self.process.simulation.fault_counts["updates before the parent's commit"] += 1
            self.process.reach_point("overlapped stage")

    def get_state_offset(self, update):
        return _PAIR.size // 2

    async def commit_version(self, version):
        assert version == self.version + 1
        assert all(computed_version >= version for computed_version in self._computed_versions)
        self.process.simulation.check_committed(version, "a commit of the weights")
        assert all((version, index) in self.staged_updates for index in range(TILE_COUNT))
        self._old_weights = list(self.weights)
        await self._add_updates({i: u for (v, i), u in self.staged_updates.items() if u and v == version})
        self.staged_updates = {key: update for key, update in self.staged_updates.items() if key[0] > version}
        self.version, self._old_weights = version, None

    async def discard_staged(self, version):
        assert not self._computed_versions
        if self.staged_updates:
            self.process.reach_point("discard")
            await self.process.sleep(0.005)
        self.version, self.staged_updates, self._packed_weights = version, {}, {}

    async def compute_steps(self, version, payloads, emit_gradient, report):
        assert version >= self.version
        self.process.simulation.fault_counts["computations"] += 1
        self._computed_versions.append(version)
        try:
            if version > self.process.simulation.committed_version:
                self.process.simulation.fault_counts["overlapped computations"] += 1
                self.process.reach_point("overlapped compute")
            stale_weights = self._packed_weights.get(version - 1)
            self._packed_weights = {}
            weights = [await self._read_tile(version, index) for index in reversed(range(TILE_COUNT))][::-1]
            self._packed_weights = {version: weights}
            feed, first_payloads, step_count, signal = report.feed, payloads, 1, ChangeSignal()
            feed.notify = signal.notify
            while True:
                payloads = [*first_payloads, *feed.steps.payloads]
                feed.computed_token_count = sum(payload.token_count for payload in payloads[:step_count])
                if step_count < len(payloads) and not report.truncation_flag[0]:
                    if self.process.step_seconds:
                        await asyncio.sleep(self.process.step_seconds)
                    step_count += 1
                elif feed.steps.is_closed:
                    break
                else:
                    await signal.wait(None)
            stale_count = report.max_stale_step_count + feed.steps.stale_step_count if stale_weights else 0
            self.process.simulation.fault_counts["stale steps"] += stale_count
            self.process.simulation.fault_counts["streamed steps"] += len(feed.steps.payloads)
            self.process.simulation.fault_counts["truncated computations"] += step_count < len(payloads)
            report.set_dropped_step_count(len(payloads) - step_count)
            payloads = payloads[:step_count]
            for tile_index in range(TILE_COUNT):
                if tile_index % 2 == 0:
                    await self.process.sleep(0.03)
                gradient = sum(compute_gradient(payload.plus, tile_index) for payload in payloads)
                emit_gradient(tile_index, gradient.to_bytes(8, "little"))
                if indexes := [i for i, p in enumerate(payloads) if p.plus == NON_FINITE_ACTIVATIONS]:
                    raise NonFiniteStepsError(indexes)
            await self.process.sleep(0.02)  # The minus passes.
            lags = [int(index < stale_count) for index in range(len(payloads))]
            return [
                StepScore(
                    compute_scalar(payload.plus, stale_weights if lag else weights), 1.0, version_lag=lag
                )
                for payload, lag in zip(payloads, lags, strict=True)
            ]
        finally:
            self._computed_versions.remove(version)

    async def _read_tile(self, version, tile_index):
        def list_keys():
            return [(v, tile_index) for v in range(self.version + 1, version + 1)]

        await self._signal.wait_until(lambda: all(key in self.staged_updates for key in list_keys()))
        assert version >= self.version
        updates = [self.staged_updates[key] for key in list_keys()]
        return functools.reduce(add_staged_update, updates, (self._old_weights or self.weights)[tile_index])

    async def sum_gradients(self, tile_index, gradients):
        await self.process.sleep(0.005)
        return sum(int.from_bytes(value, "little") for value in gradients).to_bytes(8, "little")

    async def reduce_tile(self, version, tile_index, gradients, progress):
        state, _ = await self._read_tile(version, tile_index)
        if len(last_update := self.staged_updates.get((version, tile_index), b"")) == _PAIR.size:
            _, state = _PAIR.unpack(last_update)
        await self.process.sleep(0.01)
        gradient = sum(int.from_bytes(value, "little") for value in gradients)
        gradient *= progress.setting_values.get(RATE_NAME, 1)
        return _PAIR.pack(gradient, state + gradient)

    async def advance_tiles(self, deltas):
        assert not self._computed_versions
        for tile_index, (state, updates) in deltas.items():
            if state is not None:
                self.process.reach_point("import")
                self.weights[tile_index] = _PAIR.unpack(state)
            for update in filter(None, updates):
                await self._add_updates({tile_index: update})

    @contextlib.asynccontextmanager
    async def hold_version(self):
        assert self._old_weights is None
        yield SimpleNamespace(consume_tiles=[_PAIR.pack(*pair) for pair in self.weights].__iter__)

    async def _add_updates(self, updates):
        for count, (tile_index, update) in enumerate(updates.items()):
            self.weights[tile_index] = add_update(self.weights[tile_index], update)
            if count == 0:  # A cancellation or a read during this sleep sees torn weights.
                self.process.reach_point("apply")
                await self.process.sleep(0.01)

    async def export_tile(self, tile_index):
        return _PAIR.pack(*self.weights[tile_index])

    async def compute_digest(self):
        return repr(self.weights).encode()


class DiskImage:
    """The contents of one machine's disk, which outlive its processes."""

    def __init__(self, files=()):
        self.files = dict(files)
        self.synced_files = dict(files)
        self.is_full = False
        self.is_failed = False  # Every call raises EIO.
        self.is_read_only = False
        self.is_hung = False  # Every call waits.
        self.unreadable_names = set()  # Reading one of these files raises EIO, until it is deleted.
        self.capacity_bytes = None
        self.directory_id = 0  # After a change, calls fail until `reopen_directory`.
        self.latency_seconds = 0.01

    def get_used_bytes(self):
        return sum({id(contents): len(contents) for contents in self.files.values()}.values())

    def replace_files(self, files=()):
        """Change the contents under a running process."""
        self.files, self.synced_files, self.unreadable_names = dict(files), dict(files), set()

    def lose_power(self, rng):
        """Keep, lose or tear each file's unsynced changes."""
        for name in sorted((self.files.keys() | self.synced_files.keys()) - {MARKER_NAME}):
            new, old = self.files.get(name), self.synced_files.get(name)
            if new != old:
                cut = rng.randrange(len(new or b"") + 1)
                self.files[name] = rng.choice([new, old, old, (new or b"")[:cut] + (old or b"")[cut:]])
        self.files = {name: contents for name, contents in self.files.items() if contents is not None}
        self.synced_files = dict(self.files)

    def flip_bit(self, name, rng):
        contents = bytearray(self.files[name])
        contents[rng.randrange(len(contents))] ^= 1 << rng.randrange(8)
        self.files[name] = self.synced_files[name] = bytes(contents)


class SimulatedDisk:
    """Calls on the monitor's marker draw no random number, so a schedule does not depend on their period."""

    def __init__(self, process, image):
        self.process = process
        self.image = image
        self._directory_id = image.directory_id

    async def write(self, name, offset, buffers):
        self.process.check_alive()
        await self._reach_disk()
        self._check_writable()
        growth_bytes = offset + sum(map(len, buffers)) - len(self.image.files.get(name, b""))
        if self.image.is_full or (self.image.capacity_bytes and growth_bytes > await self.get_free_bytes()):
            raise OSError(errno.ENOSPC, "No space left on device")
        if name.startswith(("round-", "snapshot-")):
            self.process.simulation.check_committed(int(name.rpartition("-")[2]) - 1, f"a write of {name}")
        old, data = self.image.files.get(name, b""), b"".join(buffers)
        self.image.files[name] = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data) :]
        self._reach_point("write", name)

    async def sync(self, name):
        if name == MARKER_NAME:
            await asyncio.sleep(self.image.latency_seconds / 2)
        else:
            await self.process.sleep(self.image.latency_seconds)
        await self._reach_disk()
        if name not in self.image.files:
            raise FileNotFoundError(name)
        self.image.synced_files[name] = self.image.files[name]
        self._reach_point("sync", name)

    async def read(self, name, offset, size_bytes):
        self._reach_point("read", name)
        if name != MARKER_NAME and self.process.rng.random() < 0.1:
            await self.process.sleep(0.01)
        await self._reach_disk()
        if name in self.image.unreadable_names and size_bytes:
            raise OSError(errno.EIO, "Input/output error")
        return self.image.files.get(name, b"")[offset : offset + size_bytes]

    async def read_ranges(self, ranges):
        return [await self.read(*arguments) for arguments in ranges]

    async def read_linked(self, name, offset, size_bytes, find_next):
        rows = []
        while offset is not None and len(row := await self.read(name, offset, size_bytes)) == size_bytes:
            rows.append(row)
            offset = find_next(row)
        return rows

    async def evict_cached_pages(self, name):
        await self._reach_disk()

    async def link_file(self, name, new_name):
        await self._reach_disk()
        if name not in self.image.files:
            raise FileNotFoundError(name)
        self.image.files[new_name] = self.image.files[name]

    async def rename_file(self, name, new_name):
        self._check_writable()
        await self.link_file(name, new_name)
        del self.image.files[name]
        self.image.unreadable_names.discard(new_name)
        self.image.synced_files[new_name] = self.image.synced_files.pop(name, b"")

    async def reopen_directory(self):
        await self._reach_medium()
        previous_id, self._directory_id = self._directory_id, self.image.directory_id
        return previous_id != self._directory_id

    async def get_free_bytes(self):
        await self._reach_disk()
        if self.image.capacity_bytes:
            return max(0, self.image.capacity_bytes - self.image.get_used_bytes())
        return self.process.simulation.free_bytes.get(self.process.name, 1 << 30)

    async def list_sizes(self):
        await self._reach_disk()
        return {name: len(contents) for name, contents in self.image.files.items()}

    async def delete(self, name):
        await self.process.sleep(0.005)
        await self._reach_disk()
        self._check_writable()
        self.image.files.pop(name, None)
        self.image.unreadable_names.discard(name)
        if self.process.rng.random() < 0.8:
            self.image.synced_files.pop(name, None)
        self._reach_point("delete", name)

    def _check_writable(self):
        if self.image.is_read_only:
            raise OSError(errno.EROFS, "Read-only file system")

    async def _reach_disk(self):
        await self._reach_medium()
        if self._directory_id != self.image.directory_id:
            raise OSError(errno.ESTALE, "the data directory was replaced")

    async def _reach_medium(self):
        while self.image.is_hung:
            await asyncio.sleep(0.5)
            self.process.check_alive()
        if self.image.is_failed:
            raise OSError(errno.EIO, "Input/output error")

    def _reach_point(self, operation, name):
        self.process.reach_point(f"{operation} {name.partition('-')[0]}")


class SimulatedNetwork:
    def __init__(self, process, simulation):
        self.process = process
        self.simulation = simulation
        self.receive = None
        self._last_plan_position = None  # A plan counts once, however many members receive it.

    def set_receiver(self, receive):
        self.receive = receive

    def set_failure_handler(self, handle):
        self.handle_failure = handle

    def send(self, address, header, body=b"", priority=0):
        simulation, rng = self.simulation, self.process.rng
        if isinstance(message := _decoder.decode(header).message, RoundMessage):
            open_round_count = 1 if message.topic >= Topic.SCORES else MAX_OPEN_ROUND_COUNT
            simulation.check_committed(message.version - open_round_count, f"a {message.topic.name} message")
            self.process.reach_point(f"send {message.topic.name}")
            if message.topic is Topic.PLAN and (message.epoch, message.version) != self._last_plan_position:
                self._last_plan_position = message.epoch, message.version
                plan = msgspec.msgpack.decode(message.value, type=RoundPlan)
                is_partial = len(plan.step_counts) < len(self.process.member._context.view.record.members)
                simulation.fault_counts["plans without a member"] += is_partial
                simulation.fault_counts["plans of a later rank"] += message.sender_rank > 0
        is_ping = isinstance(message, Request | Reply) and PING_ID_MARKER in message.request_id
        if is_ping and simulation.has_instant_pings:
            # A read's ping draws no random number, so it does not change what a seed schedules.
            if self.process.is_alive and (self.process.name, address) not in simulation.cut_links:
                receiver = simulation.processes[address]
                simulation.loop.call_soon(receiver.network.receive, header, body, context=receiver.context)
            return
        is_lost = (self.process.name, address) in simulation.cut_links or rng.random() < simulation.loss_rate
        is_lost |= bool(body) and (self.process.name, address) in simulation.failed_bulk_links
        if self.process.is_alive and not is_lost:
            receiver = simulation.processes[address]
            is_delayed = rng.random() < simulation.delay_rate
            delay_seconds = rng.random() * (3.0 if is_delayed else 0.01)
            delay_seconds += self.process.send_delay_seconds * isinstance(message, RoundMessage)
            simulation.loop.call_later(
                delay_seconds, receiver.network.receive, header, body, context=receiver.context
            )


class SimulatedMetadata:
    """One process's client. A call that times out may still take effect later."""

    TIMEOUT_SECONDS = 1.0

    def __init__(self, process, simulation):
        self.process = process
        self.simulation = simulation
        self.values = simulation.metadata_values

    async def get(self, key):
        self.simulation.metadata_write_count += 1  # In etcd it passes through the Raft log.
        return await self._call(lambda: self.values.get(key))

    async def get_prefix(self, prefix):
        return await self._call(lambda: {k: v for k, v in self.values.items() if k.startswith(prefix)})

    async def put(self, key, value):
        self.simulation.metadata_write_count += 1
        await self._call(lambda: self.values.update({key: value}))

    async def delete(self, key):
        await self._call(lambda: self.values.pop(key, None))

    async def compare_and_swap(self, key, expected, value):
        def swap_value():
            if self.values.get(key) != expected:
                return False
            self.values[key] = value
            if key == POOL_KEY:
                self.simulation.check_record_change()
                self.process.reach_point("after swap")
            return True

        if len(value) > self.simulation.max_swap_bytes.get(self.process.name, len(value)):
            await asyncio.sleep(self.TIMEOUT_SECONDS)
            raise MetadataUnavailableError("simulated timeout")
        if key != POOL_KEY:
            self.simulation.metadata_write_count += 1
            return await self._call(swap_value)
        self.process.reach_point("before swap")
        return await self._call(
            swap_value, is_delayed=self.process.rng.random() < self.simulation.swap_delay_rate
        )

    async def _call(self, operation, is_delayed=False):
        await self.process.sleep(0.01)
        is_cut_off = (self.process.name, "metadata") in self.simulation.cut_links
        if is_cut_off or is_delayed:
            if not is_cut_off:
                self.simulation.schedule_action(
                    self.process.rng.random() * 2 * self.TIMEOUT_SECONDS, operation
                )
            await asyncio.sleep(self.TIMEOUT_SECONDS)
            raise MetadataUnavailableError("simulated timeout")
        result = operation()
        await self.process.sleep(0.01)
        return result
