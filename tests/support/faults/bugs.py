"""Silent server bugs, each of which breaks one promise. Bugs in one step record its payload hash."""

import asyncio
import contextlib
import copy
import itertools
from types import SimpleNamespace

import msgspec
import numpy as np

from splittune.engine.engine import Engine
from splittune.engine.interface import ComputeReport, StepScore
from splittune.engine.trainer import EngineTrainer
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.activations import decode_passes, encode_passes
from splittune.protocol.identifiers import hash_payload
from splittune.protocol.messages import WeightKind
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.reads import PoolReader
from tests.support.engines import generate_weights
from tests.support.faults.control import Injector, wrap_function

_FAULTY_CALL_INDEX = 5
_TENSOR_HEADER_SIZE_BYTES = 4


def _discard_gradient(tile_index, gradient) -> None:
    pass


def _zero_values(gradient) -> bytes:
    return bytes(gradient[:_TENSOR_HEADER_SIZE_BYTES]).ljust(len(gradient), b"\0")


def _replace_one_computation(injector: Injector, min_step_count: int = 1):
    """Make the decorated function compute one persisted round, in which it corrupts the first step.

    If its round is aborted or leaves the member out, a
    later round is corrupted instead. A faulty computation ignores a truncation, which counts its steps.
    """
    call_indexes = itertools.count()
    faulty_payloads = {}  # At most one, by the version of its round.
    is_persisted = False

    def install_function(compute_faulty_steps):
        @wrap_function(EngineTrainer, "compute_steps")
        async def compute_steps(original, trainer, version, payloads, emit_gradient, report):
            async def compute_correct_steps(steps, emit):
                return await original(trainer, version, steps, emit, ComputeReport())

            is_other_round_faulty = bool(faulty_payloads) and version + 1 not in faulty_payloads
            is_eligible = next(call_indexes) >= _FAULTY_CALL_INDEX and len(payloads) >= min_step_count
            if not is_eligible or is_persisted or is_other_round_faulty:
                faulty_payloads.pop(version + 1, None)
                return await original(trainer, version, payloads, emit_gradient, report)
            faulty_payloads[version + 1] = payloads[0]
            while not report.feed.steps.is_closed:
                await asyncio.sleep(0.01)
            payloads = [*payloads, *report.feed.steps.payloads]
            report.set_dropped_step_count(0)
            return await compute_faulty_steps(compute_correct_steps, trainer, list(payloads), emit_gradient)

        @wrap_function(RoundAttempt, "collect_result")
        async def collect_result(original, attempt, branch_tag):
            nonlocal is_persisted
            result = await original(attempt, branch_tag)
            payload = faulty_payloads.pop(attempt.channel.version, None)
            if attempt.computation and attempt.computation.steps[0].payload is payload:
                is_persisted = True
                injector.record_occurrence("bug", hash_payload(payload).hex())
            return result

    return install_function


def tear_pair(injector: Injector) -> None:
    """Score one minus pass against the previous version."""
    engines: list[Engine] = []

    @_replace_one_computation(injector)
    async def compute_steps(original, trainer, payloads, emit_gradient):
        first, *others = await original(payloads, emit_gradient)
        passes = decode_passes(payloads[0], trainer.engine.settings.architecture.hidden_size)
        plus, minus = encode_passes(passes[::-1], payloads[0].encoding)
        minus_payload = msgspec.structs.replace(payloads[0], plus=plus, minus=minus)
        [minus_score] = await asyncio.to_thread(engines[0].compute_steps, [minus_payload], _discard_gradient)
        scalar = (first.loss - minus_score.loss) / (2 * trainer.engine.settings.epsilon)
        return [StepScore(float(np.float32(scalar)), first.loss), *others]

    @wrap_function(EngineTrainer, "commit_version")
    async def commit_version(original, trainer, version):
        if not engines:
            settings = trainer.engine.settings  # The back is replaced below, and losses do not use the front.
            engines.append(Engine(settings, generate_weights(settings.architecture)))
        for index in range(len(trainer.tile_sizes)):
            engines[0].import_tile(index, await trainer.export_tile(index))
        await original(trainer, version)


def double_gradient(injector: Injector) -> None:
    # The optimizer normalizes a round's gradient, so doubling a round's only step changes no weight.
    @_replace_one_computation(injector, min_step_count=2)
    async def compute_steps(original, trainer, payloads, emit_gradient):
        await original([payloads[0], *payloads], emit_gradient)
        return await original(payloads, _discard_gradient)


def lose_gradient(injector: Injector) -> None:
    @_replace_one_computation(injector)
    async def compute_steps(original, trainer, payloads, emit_gradient):
        if len(payloads) > 1:
            await original(payloads[1:], emit_gradient)
        else:
            await original(payloads, lambda index, gradient: emit_gradient(index, _zero_values(gradient)))
        return await original(payloads, _discard_gradient)


def ack_before_fsync(injector: Injector, has_next_grant: bool = False) -> None:
    """Ack one step before its round's log entry is written, and so before the commit."""

    @wrap_function(StepScheduler, "can_admit_next_step")  # The original depends on the load.
    def can_admit_next_step(original, scheduler, device):
        return has_next_grant

    @wrap_function(RoundAttempt, "collect_result")
    async def collect_result(original, attempt, branch_tag):
        result = await original(attempt, branch_tag)
        if not attempt.computation or injector.faults.crash_point != "before_fsync":
            return result
        ledger, step = copy.deepcopy(attempt._state.ledger), attempt.computation.steps[0]
        ledger.apply_update(attempt.updates[LEDGER_PART])
        step.set_outcome(ledger.check_sequence(step.device_key, step.sequence, step.chain_hash))
        injector.record_occurrence("bug", step.payload_hash.hex())
        await asyncio.Event().wait()  # The test cuts the power once the device has the ack.


def ack_and_grant_before_fsync(injector: Injector) -> None:
    ack_before_fsync(injector, has_next_grant=True)


def ignore_staleness_bound(injector: Injector) -> None:
    wrap_function(PoolSettings, "get_max_staleness_versions")(lambda original, settings: 60_000)


def serve_old_checkpoint(injector: Injector) -> None:
    """Cache the first checkpoint forever."""

    @wrap_function(PoolReader, "hold_latest")
    @contextlib.asynccontextmanager
    async def hold_latest(original, reader):
        if not cache:
            async with original(reader) as (pool_version, held):
                cache.append((pool_version, _copy_version(held)))
        yield cache[0]

    cache = []


def serve_old_weights(injector: Injector, kinds=tuple(WeightKind)) -> None:
    """Label the weights of the previous version with the current one."""
    previous_weights = {}

    @wrap_function(EngineTrainer, "commit_version")
    async def commit_version(original, trainer, version):
        async with trainer.hold_version() as held:
            previous_weights.update({kind: held.copy_weights(kind) for kind in kinds})
        await original(trainer, version)

    @wrap_function(PoolReader, "hold_latest")
    @contextlib.asynccontextmanager
    async def hold_latest(original, reader):
        async with original(reader) as (pool_version, held):
            yield pool_version, _copy_version(held, **previous_weights)


def serve_old_live_weights(injector: Injector) -> None:
    serve_old_weights(injector, [WeightKind.LIVE])


def _copy_version(held, **replacements):
    weights = {kind: held.copy_weights(kind) for kind in WeightKind} | replacements
    return SimpleNamespace(shapes=held.shapes, get_weights=weights.__getitem__)
