"""Engines that repeat a member's computations, in this process or in one with another arithmetic."""

import os
import pickle
import signal
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

from splittune.common.buffers import Buffer
from splittune.common.errors import SplittuneError
from splittune.common.machine import count_usable_cores
from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress, StepScore
from splittune.engine.scheduler import RoundControl
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.protocol.messages import StepPayload
from splittune.replication.exchange.plan import count_groups

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 8
_WORKER_CODE = f"from {__name__} import serve_calls; serve_calls()"


def load_verification_engine(job: JobDirectory) -> Engine:
    return load_engine(job, min(count_usable_cores(), _MAX_THREAD_COUNT))


def score_batch(
    engine: Engine, batch: list[StepPayload], stale_step_count: int = 0
) -> tuple[list[StepScore], dict[int, bytes]]:
    """Return the scores, and the gradients by tile index. Stale steps need `repeat_update` first."""
    gradients: dict[int, Buffer] = {}
    control = RoundControl(max_stale_step_count=stale_step_count)
    scores = engine.compute_steps(batch, gradients.__setitem__, control)
    return scores, {index: bytes(gradient) for index, gradient in gradients.items()}


def repeat_update(
    engine: Engine, tiles: Sequence[Buffer], updates: Mapping[int, Buffer], step: StepPayload
) -> None:
    """Commit updates on top of tiles, and leave the weights of tiles packed, as a member's last round did."""
    import_tiles(engine, tiles)
    engine.store.discard_staged(0)
    score_batch(engine, [step])
    for index, update in updates.items():
        engine.store.stage_update(1, index, update)
    with closing(engine.store.hold_version()):  # A stale float16 step reads the unpacked weights too.
        engine.store.commit_version(1)


def reduce_tiles(
    engine: Engine, gradients: Mapping[int, Mapping[int, bytes]], progress: RoundProgress
) -> dict[int, bytes]:
    """Return the update of each tile in gradients, from the committed version. Its terms are by rank."""

    def reduce_tile(index: int) -> bytes:
        group_count, groups = (
            count_groups(gradients[index], len(engine.tiles)),
            defaultdict[int, list[Buffer]](list),
        )
        for rank in sorted(gradients[index], key=lambda rank: (rank % group_count, rank)):
            groups[rank % group_count].append(gradients[index][rank])
        terms = (
            [engine.sum_gradients(index, group) for group in groups.values()]
            if group_count > 1
            else groups[0]
        )
        return bytes(engine.reduce_tile(engine.store.version, index, terms, progress))

    return dict(zip(gradients, engine.workers.run_tasks(reduce_tile, gradients), strict=True))


def import_tiles(engine: Engine, tiles: Sequence[Buffer]) -> None:
    for index, tile in enumerate(tiles):
        engine.import_tile(index, tile)


class LocalExecutor:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    def call_function(
        self,
        function: Callable[Concatenate[Engine, Parameters], Result],
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Result:
        return function(self._engine, *arguments, **keywords)


class ProcessExecutor:
    """An engine with the base weights in a child process. Call close() when done.

    Numba, NumPy and OpenBLAS read the variables that select their instructions only when they are loaded.
    """

    def __init__(self, job: JobDirectory, environment: Mapping[str, str]) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-c", _WORKER_CODE],
            env={**os.environ, **environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._exchange_message(job)

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def call_function(
        self,
        function: Callable[Concatenate[Engine, Parameters], Result],
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Result:
        """function, its arguments and its result must be picklable."""
        return cast(Result, self._exchange_message((function, arguments, keywords)))

    def _exchange_message(self, message: object) -> Any:
        assert self._process.stdin and self._process.stdout
        try:
            pickle.dump(message, self._process.stdin)
            self._process.stdin.flush()
            return pickle.load(self._process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError) as error:
            self.close()
            message = f"the process that repeats a server's arithmetic has exit_code={self._process.wait()}"
            raise SplittuneError(message) from error


def serve_calls() -> None:
    """Answer the messages of a `ProcessExecutor` until it closes the standard input."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    requests, result = sys.stdin.buffer, None
    with (
        open(os.dup(sys.stdout.fileno()), "wb") as responses,
        suppress(EOFError),
    ):
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # A library's output must not corrupt a response.
        with closing(load_verification_engine(pickle.load(requests))) as engine:
            while True:
                pickle.dump(result, responses)
                responses.flush()
                function, arguments, keywords = pickle.load(requests)
                result = function(engine, *arguments, **keywords)
