"""Train a job through a running pool of real server processes, and score what `export` would return.

Devices are threads that step without pauses. With --site-turns, only one site's devices step at a time.
"""

import argparse
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import safetensors.numpy

from splittune.device import Device, DeviceOptions, FrontRuntime
from splittune.emulation.pool.local_pool import LocalPool
from splittune.evaluation.corpus import divide_notes, read_corpus
from splittune.evaluation.runs import plan_turns
from splittune.evaluation.scores import compute_site_scores
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer, Score
from splittune.model.weight_arrays import load_front_arrays

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("job_directory", type=Path)
parser.add_argument("corpus_directory", type=Path, help="holds train.jsonl and heldout.jsonl")
parser.add_argument("--reads", type=int, nargs="+", required=True, help="devices' tokens at each checkpoint")
parser.add_argument("--site-turns", type=int, default=0)
parser.add_argument("--devices", type=int)
parser.add_argument("--servers", type=int, default=2)
parser.add_argument("--threads", type=int, default=1)
arguments = parser.parse_args()

job = JobDirectory(arguments.job_directory)
notes, heldout = (read_corpus(arguments.corpus_directory / f"{name}.jsonl") for name in ("train", "heldout"))
scorer = NoteScorer.from_job(job, [note.text for note in heldout])
runtime, lock, token_count = FrontRuntime(job.bundle_directory), threading.Lock(), 0


def train_device(device, end_token_count):
    global token_count
    while token_count < end_token_count and (step_token_count := device.run_step().token_count):
        with lock:
            token_count += step_token_count


with ExitStack() as stack:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    pool = LocalPool(
        job,
        directory / "pool",
        server_count=arguments.servers,
        thread_count=arguments.threads,
        is_temporary=True,
    )
    stack.enter_context(pool).start_servers()
    client, sites = stack.enter_context(pool.create_client()), {}
    for index, device_notes in enumerate(divide_notes(notes, arguments.devices, seed=0)):
        site, texts = device_notes[0].site or "", [note.text for note in device_notes]
        credential, options = (
            pool.secrets.issue_credential(str(index), site),
            DeviceOptions(sync_writes=False),
        )
        device = Device(
            pool.urls, credential, directory / str(index), texts, runtime=runtime, options=options
        )
        sites[stack.enter_context(device)] = site
    turns = plan_turns(job, notes, arguments.reads[-1], arguments.site_turns)
    for read_token_count in arguments.reads:
        for end_token_count, site in turns:
            devices = [device for device in sites if site in (None, sites[device])]
            with ThreadPoolExecutor(len(devices)) as executor:
                list(
                    executor.map(
                        train_device, devices, [min(end_token_count, read_token_count)] * len(devices)
                    )
                )
        checkpoint = client.download_checkpoint()
        totals = scorer.compute_totals(
            load_front_arrays(job) | safetensors.numpy.load(checkpoint.safetensors)
        )
        print(
            f"{token_count=}, in all {client.get_version().token_count}, version={checkpoint.version}",
            Score.from_totals(totals),
            compute_site_scores(heldout, totals),
            flush=True,
        )
