"""The duration of each command and Python call, on a local pool of three servers.

python -m benchmarks.operations.command_times --size small large --seed 7

It prints the wall time of each, and a command's CPU time and peak memory, which is at least this script's.
The servers share the cores with the commands. Another --seed gives other notes and device ids.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import chdir
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from splittune.cli.main import list_commands
from splittune.device import Device
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.settings import JobDirectory
from splittune.protocol.connection import PoolConnection


@dataclass(frozen=True, kw_only=True)
class InputSize:
    model: str
    vocabulary_option: str
    note_count: int
    heldout_count: int
    device_count: int  # Of the device list.
    step_count: int


SIZES = {
    "small": InputSize(
        model="EleutherAI/pythia-14m",
        vocabulary_option="--vocabulary-size 1500 --text notes/train.jsonl",
        note_count=1000,
        heldout_count=20,
        device_count=10,
        step_count=40,
    ),
    "large": InputSize(
        model="EleutherAI/pythia-70m",
        vocabulary_option="--vocabulary-size 30000 --text notes/train.jsonl",
        note_count=500_000,
        heldout_count=3000,
        device_count=100_000,
        step_count=400,
    ),
}
_FLEET_DEVICE_COUNT = 20
_UNTIMED_COMMANDS = {"up"}  # It starts the same pool as the rows of `serve`.


class Timer:
    def __init__(self, size_name: str) -> None:
        self._size_name = size_name
        self.timed_commands: set[str] = set()

    def run_command(self, arguments: str, label: str = "") -> None:
        """Time a command that must succeed. arguments are separated by spaces."""
        start_time = time.monotonic()
        with tempfile.TemporaryFile() as log:
            process = subprocess.Popen([*SPLITTUNE_COMMAND, *arguments.split()], stdout=log, stderr=log)
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
            if process.returncode:
                log.seek(0)
                raise RuntimeError(f"`splittune {arguments}` failed: {log.read().decode()[-2000:]}")
        detail = f"CPU {usage.ru_utime + usage.ru_stime:6.2f} s {usage.ru_maxrss >> 10:5} MiB"
        self._print_row(f"{arguments.split()[0]} {label}", start_time, detail)

    def call_function(self, label: str, function: Callable[..., Any], *arguments: Any) -> Any:
        start_time = time.monotonic()
        result = function(*arguments)
        self._print_row(label, start_time)
        return result

    def _print_row(self, label: str, start_time: float, detail: str = "") -> None:
        self.timed_commands.add(label.split()[0])
        print(f"{self._size_name:6}{label:42}{time.monotonic() - start_time:8.3f} s  {detail}", flush=True)


def time_setup(timer: Timer, size: InputSize, seed: int) -> None:
    run, count = timer.run_command, _FLEET_DEVICE_COUNT
    run("--version")
    run(
        f"generate-notes --output-directory notes --seed {seed} --devices {count} "
        f"--train-notes {size.note_count // count} --heldout-notes {size.heldout_count // count}"
    )
    run(f"prepare --model {size.model} {size.vocabulary_option} --token-budget {10**9} --job-directory job")
    run(f"upgrade-job --job-directory job --model {size.model}")
    run("compile-kernels")
    run("create-pool --job-directory job --metadata-file pool/metadata.sqlite")
    run("doctor --job-directory job --data-directory data --metadata-file pool/metadata.sqlite --skip-ports")
    rows = (f"unit-{seed}-{index},site-{index % 700}\n" for index in range(size.device_count))
    Path("devices.csv").write_text("device_id,site\n" + "".join(rows))
    run("enroll --job-directory job --device-id scanner --site north --output-directory credentials")
    run("enroll --job-directory job --csv devices.csv --output-directory all-credentials", "--csv")
    for name in ("issue-balancer-certificate", "issue-monitor-credential", "rotate-certificate"):
        run(f"{name} --job-directory job")


def time_devices(timer: Timer, size: InputSize, urls: str) -> None:
    run, scanner = timer.run_command, f"{urls} --credential credentials/scanner.json"
    device_command = f"device {scanner} --notes notes/train.jsonl"
    run(f"{device_command} --data-directory scanner --steps 1", "(first step)")
    run(f"{device_command} --data-directory scanner --steps 1", "(restart)")
    run(f"{device_command} --data-directory replacement --steps 0", "(replacement)")
    run(f"complete short {scanner} --data-directory scanner")
    run(f"complete short {scanner} --data-directory scanner --suggestions 3", "--suggestions")
    run(f"complete short {scanner}", "(no data directory)")
    run(
        f"fleet --job-directory job {urls} --output-directory run --devices {_FLEET_DEVICE_COUNT} "
        f"--notes notes/train.jsonl --steps {size.step_count}"
    )
    run("merge-reports run/report-0.json")
    run(f"verify run --job-directory job {urls}")


def time_device_calls(timer: Timer, pool: LocalPool) -> None:
    call = timer.call_function
    texts = [json.loads(line)["text"] for line in Path("notes/train.jsonl").read_text().splitlines()[::5]]
    with call("Device()", Device, pool.urls, Path("credentials/scanner.json"), Path("scanner")) as device:
        note_ids = call("Device.add_notes (a fifth of all)", device.add_notes, texts)
        call("Device.warm_up", device.warm_up)
        call("Device.run_step", device.run_step)
        call("Device.add_notes (one)", device.add_notes, ["bay 9 blocked"])
        call("Device.run_step (after an addition)", device.run_step)
        call("Device.remove_notes (one)", device.remove_notes, note_ids[:1])
        call("Device.run_step (after a removal)", device.run_step)
        call("Device.complete", device.complete, "short pi", 8)
        call("Device.complete (a long prompt)", device.complete, " ".join(texts[:8]), 8)
        for text in ("short pi", "short pic"):
            call(f"Device.suggest ({text})", device.suggest, text)
        for name in ("get_note_ids", "synchronize", "compute_digest", "renew_credential"):
            call(f"Device.{name}", getattr(device, name))


def time_operator_calls(timer: Timer, pool: LocalPool) -> None:
    call = timer.call_function
    with pool.create_client() as client:
        version = call("OperatorClient.get_version", client.get_version)
        for name in ("get_status", "get_access_rules", "get_history_holders", "download_checkpoint"):
            call(f"OperatorClient.{name}", getattr(client, name))
        for name in ("get_device_status", "read_device_acks"):
            call(f"OperatorClient.{name}", getattr(client, name), "scanner")
        call("OperatorClient.read_steps", client.read_steps, 1, version.step_count)
    connection = PoolConnection(pool.urls, pool.operator_credential)
    for path in ("/metrics", "/"):
        call(f"GET {path}", lambda path: connection.send_request("GET", path, timeout_seconds=60), path)
    connection.close()


def time_operator_commands(timer: Timer, urls: str) -> None:
    run, operator = timer.run_command, f"{urls} --credential job/secrets/operator.json"
    run(f"issue-enrollment-token --job-directory job {urls} --site east --device-limit 9 --output-file east")
    for arguments in (
        "pause",
        "resume",
        "extend --token-budget 1000000000000",
        "set training.learning_rate=5e-4",
        "limit-site north --steps-per-second 50",
        "enrollment-tokens",
        "move-device --csv devices.csv --site north",
        "reset-device --csv devices.csv",
        "revoke --csv devices.csv",
        "set-durability --min-copies 2",
        "confirm-access",
        "pin",
        "checkpoints",
        "status",
    ):
        run(f"{arguments} {operator}")
    run(f"checkpoints --save good {operator}", "--save")
    run(f"revert --checkpoint good {operator}")
    run(f"status --device scanner {operator}", "--device")
    run(f"export --job-directory job {urls} --output-directory model")
    run(f"export --job-directory job {urls} --output-directory gguf --format gguf", "--format gguf")
    run("evaluate --job-directory job --heldout notes/heldout.jsonl", "--job-directory")
    run("evaluate --model model --heldout notes/heldout.jsonl", "--model")
    run(f"backup --job-directory job {urls} --output-directory backup")


def time_recovery(timer: Timer, pool: LocalPool, urls: str) -> None:
    run, operator = timer.run_command, f"{urls} --credential job/secrets/operator.json"
    timer.call_function("serve (stop of one)", pool.stop_server, 2)
    run(f"check-removal {pool.servers[2].member_id} {operator}")
    run(f"shrink --server-count 2 {operator}")
    timer.call_function("serve (restart of one)", pool.start_servers)
    timer.call_function("serve (stop of all)", pool.stop_servers)
    for server in pool.servers:
        member = f"--data-directory {server.data_directory} --member-id {server.member_id}"
        run(f"inspect-log --job-directory job {member} --output-file {server.member_id}.json")
    reports = " ".join(f"{server.member_id}.json" for server in pool.servers)
    run(f"recover-metadata {reports} --job-directory job --metadata-file recovered.sqlite")
    run("restore --backup-directory backup --data-directory restored --metadata-file restored.sqlite")


def time_whole_runs(timer: Timer, size: InputSize) -> None:
    """These commands prepare their own job, and mostly take as long as their options say."""
    run, model = timer.run_command, f"--model {size.model}"
    options = f"{model} --train notes/train.jsonl --devices 4"
    run(f"demo {options} --heldout notes/heldout.jsonl --steps {size.step_count} --output-directory demo")
    run(f"compare {options} --seeds 1 --token-budget 3000 --full-settings muon:1e-3:512 --arms full service")
    run(f"bench {model} --servers 1 --server-cores 1 --rate 5 --duration-seconds 3")


def time_job(timer: Timer, size: InputSize, seed: int) -> None:
    Path("pool").mkdir()
    time_setup(timer, size, seed)
    with LocalPool(JobDirectory(Path("job")), Path("pool"), thread_count=1) as pool:
        urls = " ".join(f"--url {url}" for url in pool.urls)
        timer.call_function("serve (first start)", pool.start_servers)
        time_devices(timer, size, urls)
        time_device_calls(timer, pool)
        time_operator_commands(timer, urls)
        time_operator_calls(timer, pool)
        time_recovery(timer, pool, urls)
    time_whole_runs(timer, size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--seed", type=int, default=7)
    arguments = parser.parse_args()
    for name in arguments.size:
        timer = Timer(name)
        with tempfile.TemporaryDirectory(prefix="splittune-") as directory, chdir(directory):
            time_job(timer, SIZES[name], arguments.seed)
        if missing_names := sorted(list_commands().keys() - timer.timed_commands - _UNTIMED_COMMANDS):
            print(f"Not timed: {', '.join(missing_names)}")


if __name__ == "__main__":
    main()
