"""A frozen copy of the model that generates steps in a background process."""

import random
import struct
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self

from splittune.common.linux import maximize_oom_score
from splittune.engine.background_process import BackgroundProcess
from splittune.engine.rehearsal.teacher_files import verify_teacher_file
from splittune.inference.numpy_operations import limit_blas_threads
from splittune.job.settings import JobDirectory
from splittune.model.generation import generate_steps
from splittune.model.tensor_files import map_tensors
from splittune.model.weight_arrays import FrontLoader, WeightSource
from splittune.protocol.messages import StepPayload

# A pass costs less than generating its text again, and devices repeat their notes as often.
_PASS_COUNT = 2
_MAX_PASS_COUNT = 4  # While the next batch is not ready (journal/0650).
_ORIGIN_FORMAT = struct.Struct("<IQI")


class StepOrigin(NamedTuple):
    """Determines a generated payload. A step record holds it in place of the payload's hash."""

    version: int  # Of the averaged weights that generated it.
    seed: int
    step_index: int  # In the batch of seed.

    def to_bytes(self) -> bytes:
        return _ORIGIN_FORMAT.pack(*self)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        return cls(*_ORIGIN_FORMAT.unpack(data))


class Teacher:
    """Takes no CPU time before its first step. Call close() when done.

    back is a file of `teacher_files`, or weights that must not change.
    """

    def __init__(
        self,
        front: FrontLoader,
        version: int,
        back: WeightSource | Path,
        rng: random.Random,
        keeps_priority: bool,
    ) -> None:
        self.version = version
        self._rng = rng
        self._steps = deque[tuple[StepOrigin, StepPayload]]()
        self._optional_steps = deque[tuple[StepOrigin, StepPayload]]()  # The passes beyond _PASS_COUNT.
        path, weights = (back, {}) if isinstance(back, Path) else (None, back)
        self._process = BackgroundProcess(
            partial(_map_step_generator, front, path),
            weights,
            keeps_priority=keeps_priority,
            has_compute_priority=True,
        )
        self._seed = rng.getrandbits(32)  # Of the next batch.

    def close(self) -> None:
        """May be called while another thread waits in take_step."""
        self._process.close()

    def take_step(self) -> tuple[StepOrigin, StepPayload]:
        """Block until a step is generated. Raises `background_process.PROCESS_ERRORS`."""
        self._start_process()
        if not self._steps:
            batch = [
                (StepOrigin(self.version, self._seed, index), payload)
                for index, payload in enumerate(self._process.receive_result())
            ]
            self._steps = deque(batch * _PASS_COUNT)
            self._optional_steps = deque(batch * (_MAX_PASS_COUNT - _PASS_COUNT))
            self._seed = self._rng.getrandbits(32)
            self._process.send_request(self._seed)
        return self._steps.popleft()

    def poll_step(self, timeout_seconds: float) -> tuple[StepOrigin, StepPayload] | None:
        """Like take_step, but repeat a step instead of waiting, and return None after timeout_seconds."""
        self._start_process()
        if self._steps or self._process.wait_for_result(0 if self._optional_steps else timeout_seconds):
            return self.take_step()
        return self._optional_steps.popleft() if self._optional_steps else None

    def _start_process(self) -> None:
        if not self._process.is_started:
            self._process.send_request(self._seed)


def load_step_generator(job: JobDirectory, back: WeightSource) -> Callable[[int], list[StepPayload]]:
    """Return the function from a seed to its batch. Limits this process to one BLAS thread."""
    limit_blas_threads(1)
    front = FrontLoader(job)
    return partial(
        generate_steps, front.settings, {**front.load_arrays(), **front.map_frozen_matrices(), **back}
    )


def _map_step_generator(
    front: FrontLoader, back_path: Path | None, back: WeightSource
) -> Callable[[int], list[StepPayload]]:
    """Like load_step_generator, for a process of its own: a damaged file ends it without a batch."""
    maximize_oom_score()
    limit_blas_threads(1)
    back = map_tensors(back_path)[0] if back_path else back
    weights = {**front.map_arrays(), **front.map_frozen_matrices(), **back}

    def generate_batch(seed: int) -> list[StepPayload]:
        payloads = generate_steps(front.settings, weights, seed)
        front.verify_files()
        if back_path:
            verify_teacher_file(back_path)
        return payloads

    return generate_batch
