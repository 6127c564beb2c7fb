"""A frozen copy of the model that generates steps in a background process."""

import random
import struct
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Self

from splittune.engine.background_process import BackgroundProcess
from splittune.job.settings import JobDirectory
from splittune.model.generation import generate_steps
from splittune.model.numpy_operations import limit_blas_threads
from splittune.model.weight_arrays import WeightSource, load_front_arrays
from splittune.protocol.messages import StepPayload

# A pass costs less than generating its text again, and devices repeat their notes as often.
_PASS_COUNT = 2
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
    """Takes no CPU time before its first step. back must not change. Call close() when done."""

    def __init__(
        self, job: JobDirectory, version: int, back: WeightSource, rng: random.Random, keeps_priority: bool
    ) -> None:
        self._version = version
        self._rng = rng
        self._steps = deque[tuple[StepOrigin, StepPayload]]()
        self._process = BackgroundProcess(
            partial(load_step_generator, job), back, keeps_priority=keeps_priority
        )
        self._seed = rng.getrandbits(32)  # Of the next batch.

    def close(self) -> None:
        """May be called while another thread waits in take_step."""
        self._process.close()

    def take_step(self) -> tuple[StepOrigin, StepPayload]:
        """Block until a step is generated. Raises `background_process.PROCESS_ERRORS`."""
        if not self._process.is_started:
            self._process.send_request(self._seed)
        if not self._steps:
            for index, payload in [*enumerate(self._process.receive_result())] * _PASS_COUNT:
                self._steps.append((StepOrigin(self._version, self._seed, index), payload))
            self._seed = self._rng.getrandbits(32)
            self._process.send_request(self._seed)
        return self._steps.popleft()


def load_step_generator(job: JobDirectory, back: WeightSource) -> Callable[[int], list[StepPayload]]:
    """Return the function from a seed to its batch. Limits this process to one BLAS thread."""
    limit_blas_threads(1)
    return partial(generate_steps, job.load_settings(), {**load_front_arrays(job), **back})
