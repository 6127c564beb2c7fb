"""Compare a job of an earlier release with its original model, so that it can be exported."""

import argparse
from pathlib import Path


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="the output of `prepare`")
    evidence = parser.add_mutually_exclusive_group(required=True)
    evidence.add_argument("--model", help="the Hugging Face name or directory that the job was prepared from")
    evidence.add_argument(
        "--without-model",
        action="store_true",
        help="if that model is lost: check only that the job's files agree with each other",
    )


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.job.checksums import verify_access_rules, verify_job_files, write_checksums
    from splittune.job.settings import JobDirectory
    from splittune.model.preparation.job_upgrade import restore_export_files, verify_export_files
    from splittune.operations.graph_check import verify_front_graph

    job = JobDirectory(arguments.job_directory)
    verify_job_files(job)
    verify_access_rules(job)
    verify_front_graph(job)
    if arguments.without_model:
        verify_export_files(job)
    elif previous_directory := restore_export_files(job, arguments.model):
        print(
            f"Wrote {job.huggingface_directory} from the model; its earlier files are in {previous_directory}"
        )
    write_checksums(job)
    print(f"{job.path} has checksums, and can be exported")
    return 0
