"""Decides which task of a round a free thread runs next. Its state changes only under one mutex.

A task repacks one tile's weights, runs one stage of one microbatch, or computes one tile's gradient over all
microbatches. A thread takes the first task that is ready, in that order of kinds, with tiles in the order of
the forward pass. So the gradients whose updates the next round needs first leave first, and the remaining
gradients hide their exchange.

The caller publishes microbatches while the threads run, and then closes the queue. It may also request a
truncation, which drops the microbatches that have hardly started (journal/0200, 0242, 1560).

Leading microbatches may be stale: they run on the packed weights of the previous version, while the threads
would otherwise wait for its updates. No tile is repacked until they have finished (journal/0243).

The other microbatches may defer their minus pass, whose stages then have the lowest priority. They fill the
first part of that wait, and the next round repacks no tile until they have finished (journal/1771).
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.synchronization import (
    get_element_address,
    load_atomic,
    lock_mutex,
    signal_event,
    unlock_mutex,
    write_int32,
)
from splittune.engine.kernels.updates.weight_tiles import (
    MUTEX_DTYPE,
    WeightTiles,
    initialize_mutexes,
    is_tile_available,
)

Int64Array = npt.NDArray[np.int64]

# The kinds of tasks. The first ACTIVITY_COUNT are also indexes of the threads' times.
REPACKING, STAGES, GRADIENTS, DEFERRED_STAGES, WAITING, FINISHED = range(6)
ACTIVITY_COUNT = FINISHED
# Sent through the pipe like tile indexes: only deferred stages read the weights any longer; the version is
# overwritten; the number of kept microbatches is final.
WEIGHTS_RELEASED, VERSION_LOST, KEPT_COUNT_FINAL = -1, -2, -3


class Publication(NamedTuple):
    """What the threads may compute so far. No count ever decreases."""

    microbatch_count: int
    stale_count: int  # Of the leading microbatches.
    private_count: int  # The later microbatches start only when the round holds the oldest lease.
    scratch_bytes: int  # That a thread needs.
    is_stale_count_final: int
    is_closed: int  # No microbatch follows, and `TaskQueue.is_valid_count` is complete.


_MICROBATCH_COUNT, _STALE_COUNT, _PRIVATE_COUNT, _SCRATCH_BYTES, _IS_STALE_COUNT_FINAL, _IS_CLOSED = range(6)
_STATE_DTYPE = np.dtype(
    [
        ("kept_count", np.int64),  # Of the microbatches that are not dropped so far.
        (
            "backward_count",
            np.int64,
        ),  # One more than the index of the last one that has left its forward pass.
        ("finished_count", np.int64),  # Of the leading ones that have run all stages.
        ("running_stage_count", np.int64),
        ("unpacked_tile_count", np.int64),
        ("repacking_start", np.int64),  # The tasks of all earlier tiles are claimed.
        ("gradient_start", np.int64),
        ("is_kept_count_final", np.int64),
        ("has_released_weights", np.int64),
    ]
)


class TaskQueue(NamedTuple):
    """The tasks of one chunk. Tiles are in the order of the forward pass."""

    tile_indexes: Int64Array
    first_stages: Int64Array  # By tile: the first stage that reads it.
    last_stages: Int64Array  # By tile: the stage that completes the operands of its gradient.
    first_backward_stage: int
    thread_count: int
    mutex: npt.NDArray[np.void]
    events: int  # The address of an `EventCount` that is signalled when a task may have become ready.
    pipe: int  # Receives the notifications, or is negative.
    lease_number: int
    oldest_lease_number: Int64Array
    last_reader_number: int  # Of an earlier lease that reads the packed weights until it ends, or 0.
    truncation_flag: Int64Array  # The caller sets its one element.
    publication: Int64Array  # A `Publication`.
    is_valid_count: npt.NDArray[np.bool_]  # Whether a truncation may keep that many microbatches.
    state: npt.NDArray[np.void]  # One element.
    is_claimed: npt.NDArray[np.bool_]  # [2, tile]: its repacking and its gradient.
    missing_tile_counts: Int64Array  # By stage: the tiles that it is the first to read, until repacked.
    next_stages: Int64Array  # By microbatch.
    deferred_counts: Int64Array  # By microbatch: its remaining deferred stages. Set before its publication.
    is_running: npt.NDArray[np.bool_]  # By microbatch.


def create_queue(
    tiles: npt.NDArray[np.void],
    stage_count: int,
    max_microbatch_count: int,
    *,
    thread_count: int,
    events: int,
    pipe: int,
    lease_number: int,
    oldest_lease_number: Int64Array,
    last_reader_number: int,
    truncation_flag: Int64Array,
) -> TaskQueue:
    """tiles has the fields index, first_stage and last_stage."""
    state, mutex = np.zeros(1, _STATE_DTYPE), np.zeros(1, MUTEX_DTYPE)
    state["unpacked_tile_count"] = len(tiles)
    initialize_mutexes(mutex)
    return TaskQueue(
        tile_indexes=np.array(tiles["index"]),
        first_stages=np.array(tiles["first_stage"]),
        last_stages=np.array(tiles["last_stage"]),
        first_backward_stage=int(tiles["last_stage"].min()),
        thread_count=thread_count,
        mutex=mutex,
        events=events,
        pipe=pipe,
        lease_number=lease_number,
        oldest_lease_number=oldest_lease_number,
        last_reader_number=last_reader_number,
        truncation_flag=truncation_flag,
        publication=np.zeros(len(Publication._fields), np.int64),
        is_valid_count=np.zeros(max_microbatch_count + 1, np.bool_),
        state=state,
        is_claimed=np.zeros((2, len(tiles)), np.bool_),
        missing_tile_counts=np.bincount(tiles["first_stage"], minlength=stage_count),
        next_stages=np.zeros(max_microbatch_count, np.int64),
        deferred_counts=np.zeros(max_microbatch_count, np.int64),
        is_running=np.zeros(max_microbatch_count, np.bool_),
    )


@compile_inline
def get_kept_count(queue: TaskQueue) -> int:
    """Return the number of microbatches that are not dropped so far."""
    return int(queue.state[0]["kept_count"])


def get_backward_count(queue: TaskQueue) -> int:
    """Return about how many microbatches have left their forward pass."""
    return int(queue.state[0]["backward_count"])


@compile_inline
def has_finished_stale_microbatches(queue: TaskQueue) -> bool:
    is_final = queue.publication[_IS_STALE_COUNT_FINAL]
    return bool(is_final and queue.state[0]["finished_count"] >= queue.publication[_STALE_COUNT])


def get_published_scratch_bytes(queue: TaskQueue) -> int:
    return int(queue.publication[_SCRATCH_BYTES])


@compile_inline
def load_scratch_bytes(queue: TaskQueue) -> int:
    """Return a size that suffices for every task that has been claimed."""
    return int(load_atomic(get_element_address(queue.publication, _SCRATCH_BYTES)))


@compile_inline
def send_value(pipe: int, value: int) -> None:
    while pipe >= 0 and not write_int32(pipe, value):
        pass


@compile_entry_point
def publish_microbatches(queue: TaskQueue, publication: Int64Array) -> None:
    """publication holds a `Publication`. Call it no more once that is closed."""
    lock_mutex(get_element_address(queue.mutex, 0))
    for index in range(len(publication)):
        queue.publication[index] = publication[index]
    queue.state[0]["kept_count"] = publication[_MICROBATCH_COUNT]
    _finish_change(queue)


@compile_kernel
def claim_task(queue: TaskQueue, weights: WeightTiles, version: int) -> tuple[int, int]:
    """Return a task's kind, and the index of its tile or microbatch. See also `complete_task`."""
    mutex = get_element_address(queue.mutex, 0)
    lock_mutex(mutex)
    kind, index = REPACKING, _claim_repacking(queue, weights, version)
    if index < 0:
        kind, index = STAGES, _claim_stage(queue)
    if index < 0:
        kind, index = GRADIENTS, _claim_gradient(queue)
    if index < 0:
        kind, index = DEFERRED_STAGES, _claim_deferred_stage(queue)
    if index < 0:  # The threads that run deferred stages also claim the remaining ones.
        kind = FINISHED if queue.state[0]["gradient_start"] == len(queue.tile_indexes) else WAITING
    unlock_mutex(mutex)
    return kind, index


@compile_kernel
def complete_task(queue: TaskQueue, kind: int, index: int) -> None:
    if kind == GRADIENTS:
        return
    state = queue.state[0]
    lock_mutex(get_element_address(queue.mutex, 0))
    if kind == DEFERRED_STAGES:
        queue.is_running[index] = False
        queue.deferred_counts[index] -= 1
        unlock_mutex(get_element_address(queue.mutex, 0))
        return
    if kind == REPACKING:
        queue.missing_tile_counts[queue.first_stages[index]] -= 1
        state["unpacked_tile_count"] -= 1
        if queue.missing_tile_counts[queue.first_stages[index]]:  # No task has become ready.
            unlock_mutex(get_element_address(queue.mutex, 0))
            return
    else:
        queue.is_running[index] = False
        queue.next_stages[index] += 1
        state["running_stage_count"] -= 1
        if queue.next_stages[index] >= queue.first_backward_stage:
            state["backward_count"] = max(state["backward_count"], index + 1)
    _finish_change(queue)


@compile_kernel
def _finish_change(queue: TaskQueue) -> None:
    """Derive the rest of the state, unlock the mutex, and wake the threads."""
    state, stage_count = queue.state[0], len(queue.missing_tile_counts)
    while (
        state["finished_count"] < state["kept_count"]
        and queue.next_stages[state["finished_count"]] == stage_count
    ):
        state["finished_count"] += 1
    # A final count shows that the round has all its weights.
    has_weights = (
        not state["unpacked_tile_count"] and state["backward_count"] > queue.publication[_STALE_COUNT]
    )
    if has_weights and queue.publication[_IS_CLOSED] and not state["is_kept_count_final"]:
        # About one microbatch for each thread is partly through its forward pass.
        count = min(state["backward_count"] + queue.thread_count, state["kept_count"])
        while not queue.is_valid_count[count]:
            count += 1
        if count == state["kept_count"] or load_atomic(get_element_address(queue.truncation_flag, 0)):
            state["kept_count"], state["is_kept_count_final"] = count, 1
            send_value(queue.pipe, KEPT_COUNT_FINAL)
    is_idle = state["finished_count"] == state["kept_count"] and not state["running_stage_count"]
    if is_idle and state["is_kept_count_final"] and not state["has_released_weights"]:
        state["has_released_weights"] = 1
        send_value(queue.pipe, WEIGHTS_RELEASED)
    unlock_mutex(get_element_address(queue.mutex, 0))
    signal_event(queue.events)


@compile_inline
def _claim_tile(queue: TaskQueue, row: int, index: int, start: int) -> int:
    """Mark a task of `TaskQueue.is_claimed`, and return the index of the row's first unclaimed one."""
    queue.is_claimed[row, index] = True
    while start < len(queue.tile_indexes) and queue.is_claimed[row, start]:
        start += 1
    return start


@compile_inline
def _claim_repacking(queue: TaskQueue, weights: WeightTiles, version: int) -> int:
    state = queue.state[0]
    has_reader = load_atomic(get_element_address(queue.oldest_lease_number, 0)) <= queue.last_reader_number
    if has_finished_stale_microbatches(queue) and not has_reader:
        for index in range(state["repacking_start"], len(queue.tile_indexes)):
            if not queue.is_claimed[0, index] and is_tile_available(
                weights, version, queue.tile_indexes[index]
            ):
                state["repacking_start"] = _claim_tile(queue, 0, index, state["repacking_start"])
                return index
    return -1


@compile_inline
def _claim_stage(queue: TaskQueue) -> int:
    """Earlier microbatches run ahead of later ones, so a truncation wastes little work.

    About two for each thread are in progress. With one, threads would idle behind the last.
    """
    state, stage_count, window_size = queue.state[0], len(queue.missing_tile_counts), 2 * queue.thread_count
    stop = state["kept_count"]
    if load_atomic(get_element_address(queue.oldest_lease_number, 0)) != queue.lease_number:
        stop = min(stop, queue.publication[_PRIVATE_COUNT])
    best_index, best_priority = -1, 0
    for index in range(state["finished_count"], stop):
        stage = queue.next_stages[index]
        if queue.is_running[index] or stage == stage_count:
            continue
        if index < queue.publication[_STALE_COUNT] or not queue.missing_tile_counts[stage]:
            priority = max(index, window_size) * stage_count + stage * window_size
            if best_index < 0 or priority < best_priority:
                best_index, best_priority = index, priority
        if stage == 0:  # No later microbatch has started.
            break
    if best_index >= 0:
        queue.is_running[best_index] = True
        state["running_stage_count"] += 1
    return best_index


@compile_inline
def _claim_gradient(queue: TaskQueue) -> int:
    state = queue.state[0]
    if state["is_kept_count_final"]:
        next_stage = len(queue.missing_tile_counts)
        for index in range(state["finished_count"], state["kept_count"]):
            next_stage = min(next_stage, queue.next_stages[index])
        for index in range(state["gradient_start"], len(queue.tile_indexes)):
            if not queue.is_claimed[1, index] and queue.last_stages[index] < next_stage:
                state["gradient_start"] = _claim_tile(queue, 1, index, state["gradient_start"])
                return index
    return -1


@compile_inline
def _claim_deferred_stage(queue: TaskQueue) -> int:
    """The microbatches advance together, since the commit waits for the last one."""
    best_index, best_count = -1, 0
    for index in range(queue.state[0]["finished_count"]):
        if queue.deferred_counts[index] > best_count and not queue.is_running[index]:
            best_index, best_count = index, queue.deferred_counts[index]
    if best_index >= 0:
        queue.is_running[best_index] = True
    return best_index
