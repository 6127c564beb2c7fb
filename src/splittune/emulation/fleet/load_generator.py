"""Hundreds of devices in one process, which upload precomputed activations with the production client.

Each device has its own thread, credential, TLS connection, hash chain and event log, so the pool does the
same work as for a handheld. There is no front: activations come from the base weights, along directions
that are unrelated to the granted seeds. The load therefore measures capacity, not training quality.
"""

import contextlib
import functools
import sys
import threading
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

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
_CONCURRENT_CONNECT_COUNT = 16
# Each thread that waits for the GIL wakes at this interval. At the default of 5 ms, the hundreds that a
# round's acks release use up the core. A thread that holds the GIL soon releases it for I/O anyway.
_SWITCH_INTERVAL_SECONDS = 1.0


def precompute_payloads(
    runtime: FrontRuntime, texts: Sequence[str], count: int, seed: int, encoding: Encoding = Encoding.FLOAT16
) -> list[StepPayload]:
    """Return count payloads whose token counts are evenly spaced quantiles of a device's step lengths."""
    candidate_count = count * _CANDIDATES_PER_PAYLOAD
    candidates = list(sample_steps(runtime.tokenizer, runtime.manifest.device, texts, candidate_count, seed))
    candidates.sort(key=lambda step: step.token_count)
    front = Front(runtime.manifest, runtime.base_weights_path)
    steps = candidates[_CANDIDATES_PER_PAYLOAD // 2 :: _CANDIDATES_PER_PAYLOAD]
    return [runtime.compute_payload(front, step, index, encoding) for index, step in enumerate(steps)]


class _PrecomputedState(DeviceState):
    def __init__(self, payloads: Mapping[Encoding, Sequence[StepPayload]]) -> None:
        self._payloads = payloads

    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep:
        payloads = self._payloads[encoding]
        return ComputedStep(payloads[seed % len(payloads)])


def run_load_worker(
    settings: FleetSettings,
    runtime: FrontRuntime,
    slot_visits: Sequence[Sequence[EmulatedDevice]],
    table: WorkerTable,
    worker_index: int,
) -> None:
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    texts = [text for visits in slot_visits[:_SAMPLED_DEVICE_COUNT] for text in visits[0].load_notes()]
    payloads = {
        encoding: precompute_payloads(runtime, texts, _PAYLOAD_COUNT, worker_index, encoding)
        for encoding in Encoding
    }
    states = defaultdict[str, DeviceState](functools.partial(_PrecomputedState, payloads))
    count_lock = threading.Lock()

    def record_ack() -> None:
        with count_lock:
            table.record_ack(worker_index)

    with contextlib.ExitStack() as stack:
        slots = [
            stack.enter_context(contextlib.closing(Slot(settings, runtime, visits, DeviceOptions(), states)))
            for visits in slot_visits
        ]
        with ThreadPoolExecutor(_CONCURRENT_CONNECT_COUNT) as executor:
            list(executor.map(Slot.connect_early, slots))
        with table.join_run(worker_index) as start_time, ThreadPoolExecutor(len(slots)) as executor:
            list(executor.map(lambda slot: slot.follow_schedule(start_time, record_ack), slots))
