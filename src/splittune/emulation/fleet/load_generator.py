"""Hundreds of devices in one process, which upload precomputed activations with the production client.

Each device has its own greenlet, credential, TLS connection, hash chain and event log, so the pool does the
same work as for a handheld. There is no front: activations come from the base weights, along directions
that are unrelated to the granted seeds. The load therefore measures capacity, not training quality.
"""

import contextlib
import functools
import gc
import time
from collections import defaultdict
from collections.abc import Sequence

import gevent
import gevent.monkey
from gevent.pool import Pool

from splittune.common.errors import SplittuneError
from splittune.device import DeviceOptions, FrontRuntime
from splittune.device.replay.front import Front
from splittune.device.state import ComputedStep, DeviceState
from splittune.emulation.fleet.device_worker import Slot
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import EmulatedDevice, WorkerTable
from splittune.emulation.fleet.workload import sample_steps
from splittune.protocol.messages import Encoding, StepPayload

_PAYLOAD_COUNT = 128
_CANDIDATES_PER_PAYLOAD = 32
_SAMPLED_DEVICE_COUNT = 16
_CONCURRENT_CONNECT_COUNT = 32
# The devices of a process run at this interval, since a batch finds warm caches. It adds to their latency.
_BATCH_SECONDS = 0.01
# An fsync of one device's event log would block all devices of its process (journal/1511).
_DEVICE_OPTIONS = DeviceOptions(sync_writes=False)


def precompute_payloads(
    runtime: FrontRuntime, texts: Sequence[str], count: int, seed: int
) -> list[StepPayload]:
    """Return count payloads whose token counts are evenly spaced quantiles of a device's step lengths."""
    candidate_count = count * _CANDIDATES_PER_PAYLOAD
    candidates = list(sample_steps(runtime.tokenizer, runtime.manifest.device, texts, candidate_count, seed))
    candidates.sort(key=lambda step: step.token_count)
    front = Front(runtime.manifest, runtime.base_weights_file)
    steps = candidates[_CANDIDATES_PER_PAYLOAD // 2 :: _CANDIDATES_PER_PAYLOAD]
    return [runtime.compute_payload(front, step, index) for index, step in enumerate(steps)]


class _PrecomputedState(DeviceState):
    def __init__(self, payloads: Sequence[StepPayload]) -> None:
        self._payloads = payloads

    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep:
        payload = self._payloads[seed % len(self._payloads)]
        return ComputedStep(payload, (0,) * (len(payload.note_lengths) // 2))  # The pool stores a key a note.


def run_load_worker(
    settings: FleetSettings,
    runtime: FrontRuntime,
    slot_visits: Sequence[Sequence[EmulatedDevice]],
    table: WorkerTable,
    worker_index: int,
) -> None:
    gevent.get_hub().NOT_ERROR += (SplittuneError,)  # The shard reports it, without a traceback.
    texts = [text for visits in slot_visits[:_SAMPLED_DEVICE_COUNT] for text in visits[0].load_notes(0)]
    payloads = precompute_payloads(runtime, texts, _PAYLOAD_COUNT, worker_index)
    states = defaultdict[str, DeviceState](functools.partial(_PrecomputedState, payloads))
    record_ack = functools.partial(table.record_ack, worker_index)
    record_start = functools.partial(table.record_start, worker_index)
    with contextlib.ExitStack() as stack:
        slots = [
            stack.enter_context(contextlib.closing(Slot(settings, runtime, visits, _DEVICE_OPTIONS, states)))
            for visits in slot_visits
        ]
        Pool(_CONCURRENT_CONNECT_COUNT).map(Slot.connect_early, slots)
        gc.freeze()  # A full collection over the devices' objects would block them for about 0.1 s.
        with table.join_run(worker_index) as start_time:
            stack.callback(gevent.spawn(_batch_events).kill)
            greenlets = [
                gevent.spawn(slot.follow_schedule, start_time, record_ack, record_start) for slot in slots
            ]
            gevent.joinall(greenlets)  # The other devices continue if one fails.
            for greenlet in greenlets:
                greenlet.get()


def _batch_events() -> None:
    """Forever: block all greenlets for the unused part of each batch interval."""
    sleep_blocking = gevent.monkey.get_original("time", "sleep")
    while True:
        end_time = time.monotonic() + _BATCH_SECONDS
        gevent.idle()
        sleep_blocking(max(end_time - time.monotonic(), 0))
        gevent.sleep(1e-9)  # Unlike a sleep of 0, this polls the sockets.
