"""Shows which warnings a pool of real devices raises, phase by phase.

    python -m benchmarks.operations.quality_monitoring --job-directory JOB \\
        --notes A.jsonl --other-notes B.jsonl

The job must be untrained, and the two files must hold different kinds of text.
"""

import argparse
import contextlib
import dataclasses
import random
import tempfile
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import numpy as np

from splittune.device import Device, DeviceOptions, FrontRuntime
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes
from splittune.protocol.messages import Encoding
from splittune.protocol.status import PoolStatus
from splittune.replication.state.outliers import WARNING_SCORE_THRESHOLD

_OPTIONS = DeviceOptions(sync_writes=False, snapshot_interval_steps=None)
# After this many outlying steps, the pool rate-limits a device, and its phase would take 10 minutes a step.
_MAX_OUTLYING_STEP_COUNT = 2 * WARNING_SCORE_THRESHOLD


class FaultyRuntime(FrontRuntime):
    """Uploads "random" or "shuffled" labels, or with "scalars" a minus pass of another direction."""

    def __init__(self, job: JobDirectory, fault: str) -> None:
        super().__init__(job.bundle_directory)
        self._fault, self._vocabulary_size = fault, job.load_settings().architecture.vocabulary_size

    def compute_payload(self, front, step, seed, *arguments, **options):
        rng = np.random.default_rng(seed)
        if self._fault == "random":
            step = dataclasses.replace(
                step, labels=rng.integers(self._vocabulary_size, size=step.token_count)
            )
        elif self._fault == "shuffled":
            step = dataclasses.replace(step, labels=rng.permutation(step.labels))
        payload = super().compute_payload(front, step, seed, *arguments, **options)
        if self._fault == "scalars":
            other_step = dataclasses.replace(step, input_ids=rng.permutation(step.input_ids))
            minus = super().compute_payload(front, other_step, seed, Encoding.FLOAT16).plus
            payload = msgspec.structs.replace(
                super().compute_payload(front, step, seed, Encoding.FLOAT16), minus=minus
            )
        return payload


def run_phase(pool: LocalPool, name: str, step_counts: Mapping[Device, int]) -> None:
    warning_counts, poll_count = Counter[str](), 0
    with ThreadPoolExecutor(len(step_counts)) as executor, pool.create_client() as client:
        futures = [executor.submit(device.train, count) for device, count in step_counts.items()]
        named_ids, agreements = set(), []
        while True:
            is_done = not wait(futures, 2).not_done
            status = client.get_status()
            poll_count += 1
            warning_counts.update({warning.kind.value for warning in status.warnings})
            named_ids |= {device.device_id for device in status.health.outlying_devices}
            agreements.append(status.health.scalar_agreement or 1.0)
            if is_done:
                break
        acked_count = sum(future.result() for future in futures)
    print(f"\n{name}: {acked_count:,} steps, to version {status.version}, at {time.strftime('%X')}")
    print(f"  warnings in {poll_count} polls: {dict(warning_counts)}; least agreement {min(agreements):.3f}")
    print(f"  ever named: {sorted(named_ids)}")
    print_status(status)


def print_status(status: PoolStatus) -> None:
    print(f"  held-out loss {status.health.heldout_loss}, {status.health.heldout_age_versions} versions old")
    for site in status.sites:
        print(f"  {site.site}: initial loss {site.initial_loss}, {site.first_pass}")
    for item in (*status.health.outlying_devices, *status.warnings):
        print(f"  {item}", flush=True)


def run_phases(
    pool: LocalPool, notes: Sequence[str], other_notes: Sequence[str], step_count: int, scenario: str
) -> None:
    honest_runtime = FrontRuntime(pool.job.bundle_directory)
    with contextlib.ExitStack() as stack:

        def create_device(device_id: str, site: str, texts: Sequence[str], fault: str = "") -> Device:
            runtime = FaultyRuntime(pool.job, fault) if fault else honest_runtime
            credential, directory = pool.secrets.issue_credential(device_id, site), pool.directory / device_id
            device = Device(pool.urls, credential, directory, texts, runtime=runtime, options=_OPTIONS)
            return stack.enter_context(device)

        if scenario != "outliers":
            texts, fault = (other_notes[:100], "") if scenario == "few-notes" else (other_notes, "scalars")
            devices = [create_device(f"device-{index}", "first", texts, fault) for index in range(32)]
            for index in range(6):
                run_phase(pool, f"{scenario}, part {index + 1}", dict.fromkeys(devices, step_count))
            return
        first = [create_device(f"first-{index}", "first", notes[index::110]) for index in range(99)]
        faulty = [
            create_device(f"faulty-{fault}", "first", notes[100 + index :: 110], fault)
            for index, fault in enumerate(("random", "shuffled", "scalars"))
        ]
        run_phase(pool, "Healthy", dict.fromkeys(first, step_count // 2))
        first[-1] = create_device("honest-other-text", "first", other_notes[40::41])
        run_phase(
            pool,
            "One in 100 has random labels, and one has other text",
            dict.fromkeys(first, step_count) | {faulty[0]: min(step_count, _MAX_OUTLYING_STEP_COUNT)},
        )
        run_phase(
            pool,
            "One has shuffled labels, and one has wrong scalars",
            dict.fromkeys(first[:30], step_count)
            | {faulty[1]: min(2 * step_count, _MAX_OUTLYING_STEP_COUNT), faulty[2]: 2 * step_count},
        )
        run_phase(pool, "The device with wrong scalars trains alone", {faulty[2]: 2 * step_count})
        second = [create_device(f"second-{index}", "second", other_notes[index::41]) for index in range(40)]
        run_phase(pool, "A new site trains alone", dict.fromkeys(second, 3 * step_count))
        returning = [
            create_device(f"returning-{index}", "first", notes[index::110]) for index in range(103, 110)
        ]
        run_phase(pool, "The first site returns", dict.fromkeys(returning, step_count // 2))
        broken = [create_device(f"third-{index}", "third", other_notes[:500], "random") for index in range(3)]
        run_phase(pool, "A site has random labels", dict.fromkeys([*broken, *second[:20]], 3 * step_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("--job-directory", "--notes", "--other-notes"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--steps", type=int, default=16, help="per device, in a typical phase")
    parser.add_argument("--scenario", choices=("outliers", "few-notes", "noisy-scalars"), default="outliers")
    arguments = parser.parse_args()
    corpora = [[note.text for note in read_notes(path)] for path in (arguments.notes, arguments.other_notes)]
    for corpus in corpora:
        random.Random(0).shuffle(corpus)
    job = JobDirectory(arguments.job_directory)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalPool(job, Path(directory), thread_count=2, is_temporary=True) as pool,
    ):
        heldout_path = Path(directory, "heldout.txt")
        heldout_path.write_text(
            "\n".join(corpora[0][99::110] if arguments.scenario == "outliers" else corpora[1][-100:])
        )
        pool.servers[0].extra_arguments = [f"--heldout={heldout_path}"]
        pool.start_servers()
        print(pool.describe_dashboard(), flush=True)
        run_phases(pool, *corpora, arguments.steps, arguments.scenario)


if __name__ == "__main__":
    main()
