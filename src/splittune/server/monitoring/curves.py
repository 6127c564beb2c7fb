"""The training-loss and held-out-loss curves. Both survive restarts and have a bounded size."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from splittune.common.credentials import write_private_file
from splittune.protocol.status import HeldoutPoint, LossPoint
from splittune.protocol.step_records import StepRecords, is_uploaded
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore, MetadataUnavailableError
from splittune.server.disk_calls import run_disk_call

_MAX_POINT_COUNT = 128
_MIN_STRIDE_STEPS = 32
_MAX_STEPS_PER_POINT = 512
_HELDOUT_KEY = "heldout_curve"
_HELDOUT_FILE_NAME = "heldout_curve"
_MIRROR_INTERVAL_SECONDS = 2.5
_FIRST_HELDOUT_TIMEOUT_SECONDS = 60.0


def compute_mean_loss(records: StepRecords) -> float:
    return float(np.average(records["loss"].astype(np.float64), weights=records["token_count"]))


def compute_stride_steps(step_count: int) -> int:
    """Return the distance between the points of a loss curve that ends at step_count."""
    return max(_MIN_STRIDE_STEPS, 1 << (step_count // _MAX_POINT_COUNT).bit_length())


def has_first_point(curve: list[LossPoint]) -> bool:
    return curve[0].step_number <= compute_stride_steps(curve[-1].step_number)


class LossCurve:
    """Samples the step history at a stride that doubles as the history grows."""

    def __init__(self, member: Member) -> None:
        self._member = member
        self._points: dict[tuple[int, int], LossPoint] = {}  # By (last step number, step count).

    def get_points(self) -> list[LossPoint]:
        return [self._points[key] for key in sorted(self._points)]

    async def refresh_points(self) -> None:
        """Raises PoolUnavailableError for a gap in the last point. A cancellation keeps the points so far."""
        step_count = self._member.ledger.step_count
        stride = compute_stride_steps(step_count)
        ends = [*range(stride, step_count, stride), step_count]
        keys = [(end, min(end, stride, _MAX_STEPS_PER_POINT)) for end in ends if end]
        self._points = {key: self._points[key] for key in keys if key in self._points}
        # `divergence` compares the two ends, so they come first.
        for end, count in [*keys[-1:], *keys[:1], *reversed(keys[1:-1])]:
            if (end, count) not in self._points:
                try:
                    records = await self._member.history.read_steps(end - count + 1, count)
                    self._points[end, count] = _build_point(records, end)
                except PoolUnavailableError:
                    if end == step_count:  # An earlier point would pass for the latest loss.
                        raise


def _build_point(records: StepRecords, step_number: int) -> LossPoint:
    if (is_kept := is_uploaded(records)).any():
        records = records[is_kept]
    _, device_indexes = np.unique(records["device_key"], return_inverse=True)
    device_losses = np.bincount(device_indexes, records["loss"]) / np.bincount(device_indexes)
    return LossPoint(
        step_number=step_number,
        version=int(records["scored_version"][-1]),
        loss=compute_mean_loss(records),
        scalar_rms=float(np.sqrt(np.square(records["scalar"], dtype=np.float64).mean())),
        median_loss=float(np.median(device_losses)),
        device_count=len(device_losses),
    )


class _HeldoutState(msgspec.Struct):
    format_version: Literal[1] = 1
    claim_count: int = 0
    interval_seconds: float = 0.0  # Until the next claim. Each server measures it on its own clock.
    points: list[HeldoutPoint] = []


def save_heldout_points(data_directory: Path, points: list[HeldoutPoint]) -> None:
    """Write the file from which a starting server restores points that the metadata store lacks."""
    content = msgspec.msgpack.encode(_HeldoutState(points=points))
    write_private_file(data_directory / _HELDOUT_FILE_NAME, content, is_durable=True)


def _load_heldout_points(data_directory: Path) -> list[HeldoutPoint]:
    try:
        content = (data_directory / _HELDOUT_FILE_NAME).read_bytes()
        return msgspec.msgpack.decode(content, type=_HeldoutState).points
    except (OSError, msgspec.DecodeError):  # The store and the other servers have copies.
        return []


class HeldoutCurve:
    """Keeps its points in the metadata store. Any server that has the held-out text may add the next."""

    def __init__(self, metadata: MetadataStore, get_time: Callable[[], float] = time.monotonic) -> None:
        self.points: list[HeldoutPoint] = []
        self._metadata = metadata
        self._get_time = get_time
        self._claim_count = 0
        self._claim_time = get_time()  # When this server first read _claim_count.

    async def refresh_points(self) -> None:
        await self._read_state()

    async def claim_evaluation(self, step_count: int) -> bool:
        """Return whether an evaluation is due, and if so postpone other servers' by an interval."""
        value, state = await self._read_state()
        if self._get_time() - self._claim_time < state.interval_seconds or (
            self.points and self.points[-1].step_number >= step_count
        ):
            return False
        state.claim_count += 1
        state.interval_seconds = state.interval_seconds or _FIRST_HELDOUT_TIMEOUT_SECONDS
        return await self._metadata.compare_and_swap(_HELDOUT_KEY, value, msgspec.msgpack.encode(state))

    async def append_point(self, point: HeldoutPoint, interval_seconds: float) -> None:
        """interval_seconds is the time from the last claim to the next."""
        await self._merge_points([point], interval_seconds)

    async def mirror_points(self, member: Member, data_directory: Path) -> None:
        """Add data_directory's points to the store, then forever copy the store's points there."""
        saved_points = await asyncio.to_thread(_load_heldout_points, data_directory)
        is_merged = not saved_points
        while not member.is_serving:  # The store may belong to another pool.
            await asyncio.sleep(0.1)
        while True:
            with contextlib.suppress(MetadataUnavailableError, OSError):
                if not is_merged:
                    await self._merge_points(saved_points, None)
                    is_merged = True
                if value := (await self._metadata.get_prefix(_HELDOUT_KEY)).get(_HELDOUT_KEY):
                    points = msgspec.msgpack.decode(value, type=_HeldoutState).points
                    if points != saved_points:
                        await member.check_directory()
                        await run_disk_call(member, save_heldout_points, data_directory, points)
                        saved_points = points
            await asyncio.sleep(_MIRROR_INTERVAL_SECONDS)

    async def _merge_points(self, new_points: list[HeldoutPoint], interval_seconds: float | None) -> None:
        """Add new_points to the store, and set the interval unless it is None."""
        while True:
            value, state = await self._read_state()
            points = {point.step_number: point for point in [*state.points, *new_points]}
            numbers = sorted(points)
            while len(numbers) > _MAX_POINT_COUNT:
                # Removing the point whose neighbours are closest keeps the curve evenly spaced.
                del numbers[1 + int(np.subtract(numbers[2:], numbers[:-2]).argmin())]
            state.points = [points[number] for number in numbers]
            state.interval_seconds = interval_seconds or state.interval_seconds
            if await self._metadata.compare_and_swap(_HELDOUT_KEY, value, msgspec.msgpack.encode(state)):
                self.points = state.points
                return

    async def _read_state(self) -> tuple[bytes | None, _HeldoutState]:
        value = await self._metadata.get(_HELDOUT_KEY)
        state = _HeldoutState() if value is None else msgspec.msgpack.decode(value, type=_HeldoutState)
        self.points = state.points
        if state.claim_count != self._claim_count:
            self._claim_count, self._claim_time = state.claim_count, self._get_time()
        return value, state
