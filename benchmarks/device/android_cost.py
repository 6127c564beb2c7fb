"""Compare the CPU time and the peak memory of the Android client, in a JVM, with those of the Python client.

    python -m benchmarks.device.android_cost --job-directory job

If the directory does not exist, it prepares a job with the front of Pythia-1.4b and random weights. The pool
is the tests' fake, which scores nothing. Both clients take the same steps, in alternating blocks. CPU times
are those of whole processes, so they include the JVM's compilers and its garbage collection.
"""

import argparse
import contextlib
import json
import multiprocessing
import re
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil

from splittune.common.credentials import Credential
from splittune.device import Device

_python_devices: list[Device] = []  # In the worker process.


def open_python_device(url: str, credential: Credential, directory: Path) -> int:
    _python_devices.append(Device(url, credential, directory))
    return psutil.Process().pid


def call_python_device(method: str, *arguments: object) -> object:
    return getattr(_python_devices[0], method)(*arguments)


def prepare_random_job(directory: Path) -> None:
    import torch
    import transformers

    from splittune.model.preparation.prepare import PrepareOptions, prepare_job

    config = transformers.AutoConfig.from_pretrained("EleutherAI/pythia-70m")
    config.update(
        {"hidden_size": 2048, "intermediate_size": 8192, "num_attention_heads": 16, "num_hidden_layers": 3}
    )
    with tempfile.TemporaryDirectory() as source:
        transformers.AutoModelForCausalLM.from_config(config, dtype=torch.float16).save_pretrained(source)
        transformers.AutoTokenizer.from_pretrained("EleutherAI/pythia-70m").save_pretrained(source)
        overrides = {"device": {"max_passes_per_note": 1_000_000}}
        prepare_job(PrepareOptions(model=source, overrides=overrides), directory)


def measure_cpu_seconds(pid: int, operation: Callable[..., object], *arguments: object) -> float:
    start_seconds = sum(psutil.Process(pid).cpu_times()[:2])
    operation(*arguments)
    return sum(psutil.Process(pid).cpu_times()[:2]) - start_seconds


def read_peak_megabytes(pid: int) -> int:
    return round(int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6)


def main() -> None:
    # The worker process imports this module, and must not load these.
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from tests.clients.android.driver import Jvm
    from tests.clients.android.test_device import add_history
    from tests.device.fake_pool import FakePool

    class LargeFilePool(FakePool):
        def _read_range(self, name: str, byte_range: str) -> bytes:
            first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
            with (self.job.bundle_directory / name).open("rb") as file:
                file.seek(first)
                return file.read(last + 1 - first)

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--blocks", type=int, default=4, help="for each step length")
    parser.add_argument(
        "--history-steps", type=int, default=4096, help="acks that each client restores first"
    )
    parser.add_argument("--stored-notes", type=int, default=199_000, help="that the Java client gets last")
    parser.add_argument("--stored-text", default="鬱", help="repeated in each; the default has 3 tokens")
    arguments = parser.parse_args()
    if not arguments.job_directory.exists():
        prepare_random_job(arguments.job_directory)
    SecretsDirectory(JobDirectory(arguments.job_directory).secrets_directory).initialize_signing_key()

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        pools = {name: LargeFilePool(JobDirectory(arguments.job_directory)) for name in ("java", "python")}
        urls = {name: stack.enter_context(pool.run_server()) for name, pool in pools.items()}
        jvm = stack.enter_context(Jvm(options=()))
        java = jvm.open_device(directory / "java", [urls["java"]], pools["java"].credential)
        worker = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        opening = worker.submit(
            open_python_device, urls["python"], pools["python"].credential, directory / "python"
        )
        pids = {"java": jvm.process.pid, "python": opening.result()}

        def call_python(*values: object) -> object:
            return worker.submit(call_python_device, *values).result()

        def report_costs(
            phase: str, count: int, call_java: Callable[[], object], *python_call: object
        ) -> None:
            seconds = {"java": measure_cpu_seconds(pids["java"], call_java)}
            seconds["python"] = measure_cpu_seconds(pids["python"], call_python, *python_call)
            costs = {
                name: [round(1e3 * seconds[name] / count, 1), read_peak_megabytes(pids[name])]
                for name in pids
            }
            print(f"{phase}: [CPU ms, peak MB] {json.dumps(costs)}", flush=True)

        report_costs("download and start", 1, java.compute_digest, "synchronize", None)
        for pool in pools.values():
            pool.grant_fields |= {"encodings": ("int14_10",), "lifetime_seconds": 600.0}
            add_history(pool, arguments.history_steps)
        report_costs("restored step", arguments.history_steps, java.compute_digest, "synchronize", None)
        for token_count, step_count in ((32, 32), (256, 8)):
            text = " ".join(["box"] * (token_count - 1))
            java.addNote("note", text)
            call_python("add_notes", [text], ["note"])
            for _ in range(arguments.blocks):
                report_costs(
                    f"step of {token_count} tokens",
                    step_count,
                    lambda count=step_count: java.train(count),
                    "train",
                    step_count,
                )
            assert pools["java"].payloads[-1].token_count == token_count
        assert pools["java"].payloads == pools["python"].payloads, "the uploads differ"
        assert java.compute_digest() == call_python("compute_digest"), "the digests differ"

        for start in range(0, arguments.stored_notes, 10_000):
            indexes = range(start, min(start + 10_000, arguments.stored_notes))
            java.addNotes(
                {f"{index:020}": f"{index} {arguments.stored_text * 104}"[:104] for index in indexes}
            )
        java.train(24)
        longest_count = max(payload.token_count for payload in pools["java"].payloads[-24:])
        print(f"full store, steps of up to {longest_count} tokens: {read_peak_megabytes(pids['java'])} MB")


if __name__ == "__main__":
    main()
