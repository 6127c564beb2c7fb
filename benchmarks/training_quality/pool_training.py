"""Trains through a running pool: server processes, and devices that step without pauses."""

import dataclasses
import multiprocessing
import signal
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import safetensors.numpy

from benchmarks.operations.quality_monitoring import FaultyRuntime
from benchmarks.training_quality.cases import Case
from splittune.common.credentials import Credential
from splittune.common.machine import list_usable_cores
from splittune.device import Device, DeviceOptions, FrontRuntime
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import WeightArrays, load_base_arrays
from splittune.notes.reader import Note

_OPTIONS = DeviceOptions(sync_writes=False, snapshot_interval_steps=None)
_worker_state = {}


@dataclasses.dataclass(frozen=True)
class _DevicePlan:
    credential: Credential
    directory: Path
    texts: list[str]
    has_random_labels: bool


class PoolTraining:
    """Has the interface of `ServiceTraining`. Create it with `start_pool_training`."""

    def __init__(self, pool, client, devices: Sequence[Sequence[Note]], process_count, faulty_device_id):
        self.client = client
        self.restart_token_counts: list[int] = []
        self._pool = pool
        self._process_count = process_count
        self._context = multiprocessing.get_context("spawn")
        self._token_count = self._context.Value("q", 0)
        self._plans = [
            _DevicePlan(
                pool.secrets.issue_credential(notes[0].device_id, notes[0].site),
                pool.directory / notes[0].device_id,
                [note.text for note in notes],
                notes[0].device_id == faulty_device_id,
            )
            for notes in devices
        ]

    @property
    def token_count(self) -> int:
        """The tokens of the devices' steps."""
        return self._token_count.value

    @property
    def weights(self) -> WeightArrays:
        """The unsplit model that `export` would return, with the base front. Adapters are not merged."""
        back = safetensors.numpy.load(self.client.download_checkpoint().safetensors)
        return load_base_arrays(self._pool.job) | back

    def train_until(self, token_count: int, site: str | None = None) -> None:
        """Start the devices of site, or all, and stop them once token_count tokens are acked."""
        while self.restart_token_counts and self.restart_token_counts[0] < token_count:
            self.train_until(self.restart_token_counts.pop(0), site)
            self._pool.stop_servers(signal.SIGKILL)
            self._pool.start_servers()
        if self.token_count >= token_count:
            return
        plans, count = (
            [plan for plan in self._plans if site in (None, plan.credential.site)],
            self._process_count,
        )
        arguments = self._token_count, self._context.Barrier(count)
        with ProcessPoolExecutor(count, self._context, _initialize_worker, arguments) as executor:
            futures = [
                executor.submit(
                    _train_devices, self._pool.job, self._pool.urls, plans[index::count], token_count
                )
                for index in range(count)
            ]
            for future in futures:
                future.result()


@contextmanager
def start_pool_training(
    job: JobDirectory, devices: Sequence[Sequence[Note]], case: Case, faulty_device_id: str | None
) -> Iterator[PoolTraining]:
    """The servers and the devices share the case's cores. faulty_device_id uploads random labels."""
    thread_count = case.server_thread_count or max(case.core_count // 2, 1)
    process_count = max(case.core_count - (case.server_core_count or thread_count), 1)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalPool(
            job, Path(directory), server_count=case.server_count, thread_count=thread_count, is_temporary=True
        ) as pool,
    ):
        for server in pool.servers:
            server.cores = list_usable_cores()[: case.server_core_count]
        pool.start_servers()
        with pool.create_client() as client:
            training = PoolTraining(pool, client, devices, process_count, faulty_device_id)
            training.restart_token_counts += case.restart_token_counts
            yield training


def _initialize_worker(token_count, start_barrier) -> None:
    _worker_state.update(token_count=token_count, start_barrier=start_barrier)


def _train_devices(
    job: JobDirectory, urls: list[str], plans: list[_DevicePlan], end_token_count: int
) -> None:
    token_count, runtime = _worker_state["token_count"], FrontRuntime(job.bundle_directory)

    def train_device(device: Device) -> None:
        while token_count.value < end_token_count and (step_token_count := device.run_step().token_count):
            with token_count.get_lock():
                token_count.value += step_token_count

    with ExitStack() as stack:
        stack.callback(_worker_state["start_barrier"].abort)  # Releases the other workers after a failure.
        devices = [
            stack.enter_context(
                Device(
                    urls,
                    plan.credential,
                    plan.directory,
                    plan.texts,
                    runtime=FaultyRuntime(job, "random") if plan.has_random_labels else runtime,
                    options=_OPTIONS,
                )
            )
            for plan in plans
        ]
        _worker_state["start_barrier"].wait()
        with ThreadPoolExecutor(len(devices)) as executor:
            list(executor.map(train_device, devices))
