"""The clients that run throughout the faults: devices, clones, device processes and readers."""

import asyncio
import json
import random
import shutil
import signal

from tests.promise_audit.client import AuditDevice
from tests.promise_audit.completions import search_tokens
from tests.promise_audit.deployment import SPLITTUNE, Deployment
from tests.promise_audit.front import Bundle, generate_note
from tests.promise_audit.recorder import Exchange, Recorder

_ENROLLED_DEVICE_COUNT = 1000
_DEVICE_PROCESS_COUNT = 2
_ABSENT_DEVICE_INDEXES = range(1000, 1032)
_ABSENT_SITE_TOKENS = 41_000  # Enough to be rehearsed for the rest of the run.


class Workload:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.rng = random.Random(seed)
        self.slow_server_index = seed % len(deployment.indexes)
        self.directory = deployment.directory
        self.bundle = Bundle(self.directory / "job/bundle")
        self.operator = json.loads((self.directory / "job/secrets/operator.json").read_text())
        self.recorder = Recorder(self.operator["ca_certificate"])
        self.devices: list[AuditDevice] = []
        self._stop = asyncio.Event()
        self._tasks: list[asyncio.Task] = []

    async def start_clients(self, device_count: int, step_seconds: float, checkpoint_seconds: float) -> None:
        process_ids = [f"process-{index}" for index in range(_DEVICE_PROCESS_COUNT)]
        device_ids = [f"device-{index}" for index in range(_ENROLLED_DEVICE_COUNT)]
        absent_ids = [f"device-{index}" for index in _ABSENT_DEVICE_INDEXES]
        for site, site_ids in (("north", device_ids + process_ids), ("south", absent_ids)):
            await self.deployment.run_command(
                "enroll",
                self.deployment.job_option,
                f"--site={site}",
                f"--output-directory={self.directory / 'credentials'}",
                *(f"--device-id={device_id}" for device_id in site_ids),
            )
        await self._train_absent_site()
        (self.directory / "notes.txt").write_text("\n".join(generate_note(self.rng) for _ in range(5000)))
        self.devices = [self.build_device(index) for index in (*range(device_count), 0, 1)]  # Two clones.
        coroutines = [device.run_steps(step_seconds, self._stop) for device in self.devices]
        coroutines += [self._run_device_process(device_id) for device_id in process_ids]
        factor = max(1, len(self.deployment.urls) // 8)  # One process sends all reads.
        for url in self.deployment.urls:
            coroutines.append(self._read_repeatedly(url, "version", 0.1 * factor))
            coroutines.append(self._read_repeatedly(url, "checkpoint", checkpoint_seconds * factor))
        for index, url in enumerate(self.deployment.urls):
            coroutines.append(self._complete_repeatedly(url, index, checkpoint_seconds * factor))
        self._tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]

    def start_device(self, credential: dict) -> None:
        device = AuditDevice(self.recorder, self.bundle, credential, self.deployment.urls, self.rng.random())
        self._tasks.append(asyncio.create_task(device.run_steps(1.0, self._stop)))

    async def stop_clients(self) -> None:
        self._stop.set()
        await asyncio.gather(*self._tasks)

    def build_device(self, index: int, urls: list[str] | None = None) -> AuditDevice:
        credential = json.loads((self.directory / f"credentials/device-{index}.json").read_text())
        urls = urls or self.deployment.urls
        return AuditDevice(self.recorder, self.bundle, credential, urls, self.rng.random())

    async def call_operator(self, path: str, body: dict | None = None, url: str | None = None) -> dict:
        """Retry until url, or any server, answers with status 200."""
        if body and "after_version" not in body:
            body = body | {"after_version": (await self.call_operator("version"))["version"]}
        while True:
            exchange = await self._send_request(url or self.rng.choice(self.deployment.urls), path, body)
            if exchange.status == 200:
                return exchange.response
            await asyncio.sleep(0.2)

    async def run_operator_command(self, *arguments: str) -> dict:
        options = [*self.deployment.url_options, f"--credential={self.directory}/job/secrets/operator.json"]
        return json.loads(await self.deployment.run_command(*arguments, *options, "--json"))

    async def read_step_records(self, first_step_number: int = 1) -> bytes:
        count = (await self.call_operator("version"))["step_count"] + 1 - first_step_number
        return (await self.call_operator(f"steps?{first_step_number=}&{count=}"))["content"]

    async def wait_for_steps(self, step_count: int = 40) -> None:
        """Return once step_count further acks have arrived."""
        expected_count = self.recorder.ack_count + step_count
        while self.recorder.ack_count < expected_count:
            await asyncio.sleep(0.05)

    async def wait_for_all_servers(self) -> None:
        for url in self.deployment.urls:
            await self.call_operator("version", url=url)

    async def wait_for_state(self, index: int, *states: str) -> str:
        """Return the first of states that the server at index reports for itself."""
        url = self.deployment.urls[index]
        while True:
            for server in (await self.call_operator("status", url=url))["servers"]:
                if server["url"] == url and server["state"] in states:
                    return server["state"]
            await asyncio.sleep(0.1)

    async def _train_absent_site(self) -> None:
        """Give one site enough tokens that the pool rehearses it after its devices stop."""
        stop = asyncio.Event()
        devices = list(map(self.build_device, _ABSENT_DEVICE_INDEXES))
        for device in devices:
            device.max_note_count = 6
        await self.wait_for_all_servers()
        steps = asyncio.gather(*(device.run_steps(0.02, stop) for device in devices))
        while (await self.call_operator("version"))["token_count"] < _ABSENT_SITE_TOKENS:
            await asyncio.sleep(0.2)
        stop.set()
        await steps

    async def _send_request(self, url: str, path: str, body: dict | None = None) -> Exchange:
        return await self.recorder.send_request(
            self.operator, url, f"/v1/operator/{path}", body, timeout_seconds=12
        )

    async def _read_repeatedly(self, url: str, path: str, interval_seconds: float) -> None:
        while not await self._wait_for_stop(self.rng.uniform(0, 2 * interval_seconds)):
            await self._send_request(url, path)

    async def _complete_repeatedly(self, url: str, index: int, interval_seconds: float) -> None:
        credential = self.build_device(_ABSENT_DEVICE_INDEXES[index]).credential
        while not await self._wait_for_stop(self.rng.uniform(0, 2 * interval_seconds)):
            await search_tokens(self.recorder, self.bundle, credential, url, self.rng.random())

    async def _run_device_process(self, device_id: str) -> None:
        """Run `splittune device`, kill it repeatedly, and sometimes delete its state."""
        directory = self.directory
        command = [*SPLITTUNE, "device", *self.deployment.url_options, f"--notes={directory}/notes.txt"]
        command += [f"--credential={directory}/credentials/{device_id}.json"]
        command += [f"--data-directory={directory / device_id}", "--keep-payloads"]
        command += [f"--event-file={directory}/history/{device_id}.jsonl"]
        while not self._stop.is_set():
            self.deployment.start_process(device_id, command)
            is_stopping = await self._wait_for_stop(self.rng.uniform(4, 14))
            await self.deployment.stop_processes(
                [device_id], signal.SIGTERM if is_stopping else signal.SIGKILL
            )
            if self.rng.random() < 0.25:
                shutil.rmtree(directory / device_id, ignore_errors=True)

    async def _wait_for_stop(self, timeout_seconds: float) -> bool:
        try:
            return await asyncio.wait_for(self._stop.wait(), timeout_seconds)
        except TimeoutError:
            return False
