"""Take a job through rehearsal, completions, exports, a revert and a restore on local servers, and verify it.

    python -m benchmarks.operations.job_lifecycle --job-directory job --notes first.jsonl second.jsonl \\
        --heldout first-heldout.jsonl [--base-model MODEL]

Real devices train on each notes file in turn, so the pool rehearses the first during the second. The files'
sites must differ. Prints each command's duration and output, and stops at the first failure. With
--base-model, it also compares an adapter job's PEFT export with its merged one. The data is in TMPDIR.
"""

import argparse
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.pool.large_pool import read_peak_gib
from splittune.common.credentials import write_credential
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import interrupt_on_termination
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes
from splittune.protocol.step_records import REHEARSAL_SITE


def run_command(*arguments: object) -> None:
    start_time = time.monotonic()
    command = [*SPLITTUNE_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    print(f"## {arguments[0]}: {time.monotonic() - start_time:.1f} s\n{result.stdout}", flush=True)
    if result.returncode:
        raise RuntimeError(f"{command} exited with code {result.returncode}: {result.stderr}")


def compare_exports(base_model: str, directory: Path, text: str) -> None:
    import peft
    import torch
    import transformers

    inputs = transformers.AutoTokenizer.from_pretrained(directory / "merged")(text, return_tensors="pt")
    losses = {}
    for name, path in (("base", base_model), ("merged", directory / "merged"), ("peft", base_model)):
        model = transformers.AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32)
        model = peft.PeftModel.from_pretrained(model, directory / "peft") if name == "peft" else model
        with torch.no_grad():
            losses[name] = round(model(**inputs, labels=inputs.input_ids).loss.item(), 5)
    print(f"## The losses of {text!r}: {losses}\n", flush=True)


def run_lifecycle(arguments: argparse.Namespace, pool: LocalPool, directory: Path) -> None:
    urls, job = [f"--url={url}" for url in pool.urls], f"--job-directory={pool.job.path}"
    operator = [*urls, f"--credential={pool.secrets.operator_credential_path}"]
    text = read_notes(arguments.heldout)[0].text

    def train_devices(notes_index: int, step_count: int) -> None:
        """step_count includes the earlier steps of the same notes."""
        options = [f"--notes={arguments.notes[notes_index]}", f"--steps={step_count}", "--keep-payloads"]
        options += [f"--devices={arguments.devices}", f"--first-device={notes_index * arguments.devices}"]
        run_command("fleet", job, *urls, f"--output-directory={directory}/fleet", *options)
        with pool.create_client() as client:
            status = client.get_status()
        token_count = sum(site.acked_token_count for site in status.sites if site.site == REHEARSAL_SITE)
        print(f"{status.version=}, rehearsed {token_count=}, {read_peak_gib(pool)=}\n", flush=True)

    def evaluate_export() -> None:
        with tempfile.TemporaryDirectory(dir=directory) as name:
            run_command("export", job, *urls, f"--output-directory={name}/merged")
            run_command("evaluate", f"--model={name}/merged", f"--heldout={arguments.heldout}")
            if arguments.base_model:
                options = f"--output-directory={name}/peft", f"--adapter-for={arguments.base_model}"
                run_command("export", job, *urls, *options)
                compare_exports(arguments.base_model, Path(name), text)

    def complete_text() -> None:
        options = f"--credential={directory}/device.json", f"--bundle-directory={pool.job.bundle_directory}"
        run_command("complete", *urls, *options, "--timeout-seconds=120", " ".join(text.split()[:2]))

    write_credential(directory / "device.json", pool.secrets.issue_credential("reader"))
    pool.start_servers()
    train_devices(0, arguments.steps)
    run_command("checkpoints", *operator, "--save=first")
    evaluate_export()
    complete_text()
    train_devices(1, arguments.steps)
    evaluate_export()

    run_command("revert", *operator, "--checkpoint=first")
    evaluate_export()
    complete_text()
    train_devices(0, arguments.steps + 4 * arguments.devices)

    run_command("pause", *operator)
    run_command("backup", job, *urls, f"--output-directory={directory}/backup")
    pool.stop_servers()
    shutil.rmtree(pool.directory)
    pool.directory.mkdir()
    server = pool.servers[0]
    options = f"--data-directory={server.data_directory}", f"--member-id={server.member_id}"
    store = f"--metadata-file={pool.directory}/metadata.sqlite"
    run_command("restore", f"--backup-directory={directory}/backup", *options, store)
    pool.start_servers()
    run_command("confirm-access", *operator)
    run_command("resume", *operator)
    train_devices(0, arguments.steps + 8 * arguments.devices)
    run_command("pause", *operator)
    for options in ((), ("--deep", "--replay-seconds=600")):
        run_command("verify", directory / "fleet", job, *urls, *options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--notes", type=Path, nargs=2, required=True)
    parser.add_argument("--heldout", type=Path, required=True)
    parser.add_argument("--base-model", help="from which the job was prepared")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--devices", type=int, default=24, help="for each notes file")
    parser.add_argument("--steps", type=int, default=1000, help="on each notes file")
    arguments = parser.parse_args()

    interrupt_on_termination()
    job = JobDirectory(arguments.job_directory)
    options = {"server_count": arguments.servers, "thread_count": arguments.threads, "is_temporary": True}
    with tempfile.TemporaryDirectory() as name, LocalPool(job, Path(name, "pool"), **options) as pool:
        run_lifecycle(arguments, pool, Path(name))


if __name__ == "__main__":
    main()
