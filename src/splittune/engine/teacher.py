"""A frozen copy of the model that generates steps in a process of its own, at the lowest CPU priority."""

import contextlib
import multiprocessing
import os
import random
import signal
import struct
import threading
from collections import deque
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from typing import NamedTuple, Self

import numpy as np

from splittune.job.settings import JobDirectory
from splittune.model.generation import generate_steps
from splittune.model.numpy_operations import limit_blas_threads
from splittune.model.weight_arrays import WeightSource, load_front_arrays
from splittune.protocol.messages import StepPayload

# A pass costs less than generating its text again, and devices repeat their notes as often.
_PASS_COUNT = 2
_ORIGIN_FORMAT = struct.Struct("<IQI")
_DISCONNECTION_ERRORS = EOFError, OSError  # An end of file within a message is a plain OSError.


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
    """Methods block, and raise EOFError or OSError if the process has ended. Call close() when done."""

    def __init__(self, job: JobDirectory, version: int, back: WeightSource, rng: random.Random) -> None:
        self._version = version
        self._rng = rng
        self._steps = deque[tuple[StepOrigin, StepPayload]]()
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_serve_requests, args=(job, child_connection), daemon=True)
        with child_connection:
            self._process.start()
        self._connection.send({name: np.shape(weight) for name, weight in back.items()})
        for weight in back.values():  # Pickling would hold the GIL for seconds with a large model.
            self._connection.send_bytes(np.ascontiguousarray(weight, np.float32).reshape(-1).data)
        self._seed = rng.getrandbits(32)
        self._is_requested = False  # A saturated pool takes no step, so the process starts idle.

    def close(self) -> None:
        """Does not block. May be called while another thread waits in take_step."""
        self._process.kill()
        threading.Thread(target=self._process.join, daemon=True).start()

    def take_step(self) -> tuple[StepOrigin, StepPayload]:
        if not self._steps:
            if not self._is_requested:
                self._request_batch()
            for index, payload in [*enumerate(self._connection.recv())] * _PASS_COUNT:
                self._steps.append((StepOrigin(self._version, self._seed, index), payload))
            self._seed = self._rng.getrandbits(32)
            self._request_batch()
        return self._steps.popleft()

    def _request_batch(self) -> None:
        self._connection.send(self._seed)
        self._is_requested = True


def load_step_generator(job: JobDirectory, back: WeightSource) -> Callable[[int], list[StepPayload]]:
    """Return the function from a seed to its batch. Limits this process to one BLAS thread."""
    limit_blas_threads(1)
    return partial(generate_steps, job.load_settings(), {**load_front_arrays(job), **back})


def _serve_requests(job: JobDirectory, connection: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(19)
    try:
        back = {name: np.empty(shape, np.float32) for name, shape in connection.recv().items()}
        for weight in back.values():
            connection.recv_bytes_into(weight.reshape(-1).data)
    except _DISCONNECTION_ERRORS:
        return
    generate_batch = load_step_generator(job, back)
    with contextlib.suppress(*_DISCONNECTION_ERRORS):
        while True:
            connection.send(generate_batch(connection.recv()))
