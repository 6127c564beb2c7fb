"""Save a running pool's model for Transformers or llama.cpp."""

import argparse
import logging
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli._operator import (
    add_job_client_arguments,
    add_survivor_argument,
    open_job_client,
    print_result,
)
from splittune.cli._values import add_weights_argument
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.protocol.messages import WeightKind

if TYPE_CHECKING:
    from splittune.model.checkpoint_files import CheckpointFile
    from splittune.operations.client import OperatorClient

_logger = logging.getLogger(__name__)
_DOWNLOAD_ATTEMPT_COUNT = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_client_arguments(parser)
    parser.add_argument("--output-directory", type=Path, required=True, help="a new or empty directory")
    parser.add_argument(
        "--format", choices=("transformers", "gguf"), default="transformers", help="gguf is for llama.cpp"
    )
    parser.add_argument(
        "--dtype",
        choices=("float32", "float16", "bfloat16"),
        default="float32",
        help="the type of the stored weights; a 16-bit type rounds them, and halves the size",
    )
    content = parser.add_mutually_exclusive_group()
    content.add_argument("--device-id", help="export this device's front instead of the base front")
    content.add_argument(
        "--adapter-for",
        metavar="MODEL",
        help="write only an adapter that PEFT loads onto MODEL, the model that the job was prepared from",
    )
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument(
        "--pinned", action="store_true", help="export the pinned checkpoint, not the latest"
    )
    selection.add_argument(
        "--checkpoint", metavar="NAME_OR_VERSION", help="export one that `splittune checkpoints` lists"
    )
    add_weights_argument(parser, "the weights to export (default: average, or with --pinned the pin's)")
    add_survivor_argument(parser)
    parser.add_argument("--json", action="store_true", help="print the summary as JSON")


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec
    import torch

    from splittune.common.staging import check_directory_is_empty
    from splittune.device.replay.front import replay_front
    from splittune.job.checksums import require_checksums, verify_job_files
    from splittune.job.settings import JobDirectory
    from splittune.model.preparation.adapter_export import check_adapter_base, write_adapter
    from splittune.model.preparation.export import convert_trained_weights, write_model
    from splittune.model.preparation.export_source import ExportSource
    from splittune.protocol.access import write_access_rules

    job = JobDirectory(arguments.job_directory)
    check_directory_is_empty("output_directory", arguments.output_directory)
    require_checksums(job)
    verify_job_files(job)
    write_export = write_model
    if arguments.format == "gguf":
        if arguments.adapter_for is not None:
            raise InvalidInputError("--format gguf merges the adapters into the model; omit --adapter-for")
        from splittune.model.preparation.gguf_export import check_gguf_export, write_gguf

        check_gguf_export(job)
        write_export = write_gguf
    if arguments.adapter_for is not None:
        check_adapter_base(job, arguments.adapter_for)
    # The system's temporary directory may be in memory, and the checkpoint is as large as the model.
    output_directory = arguments.output_directory.resolve()
    existing_directory = next(filter(Path.exists, (output_directory, *output_directory.parents)))
    with open_job_client(arguments, job) as client:
        current = client.get_version()
        job.check_job_id(current.job_id)
        access_rules = client.get_access_rules()
        checkpoint_file, kind = _download_checkpoint(client, arguments, existing_directory)
        checkpoint, back_weights = checkpoint_file.pool_version, checkpoint_file.get_weights(kind)
        acks = [] if arguments.device_id is None else client.read_device_acks(arguments.device_id)
    job.check_job_id(checkpoint.job_id)
    if arguments.device_id is not None and not acks:
        raise InvalidInputError(f"device_id={arguments.device_id!r} has no acked step in this job")

    # Later steps are excluded, so that the front and the back are from the same version.
    steps = [(ack.seed, ack.scalar) for ack in acks if ack.step_number <= checkpoint.step_count]
    front = replay_front(job.bundle_directory, steps)
    if arguments.pinned or arguments.checkpoint:  # A successor inherits the current budget.
        checkpoint = msgspec.structs.replace(checkpoint, budget_changes=current.budget_changes)
    source = ExportSource.from_version(checkpoint, kind)
    dtype = getattr(torch, arguments.dtype)
    if arguments.adapter_for is None:
        write_export(job, back_weights, output_directory, front.weights, source, dtype)
    else:
        trained = convert_trained_weights(job, back_weights)
        write_adapter(job, trained, output_directory, arguments.adapter_for, source, dtype)
    try:
        write_access_rules(job.secrets_directory, access_rules)
    except OSError as error:  # The job directory may be read-only.
        _logger.warning("cannot save the access rules, so a successor job needs --previous-url: %s", error)

    summary = {
        "version": checkpoint.version,
        "step_count": checkpoint.step_count,
        "weights": kind,
        "device_id": arguments.device_id,
        "device_step_count": len(steps),
        "front_digest": front.compute_digest(),
    }
    front_name = f"the front of {arguments.device_id} ({len(steps):,} steps)" if acks else "the base front"
    version_name = f"{source.describe()} ({checkpoint.step_count:,} steps)"
    print_result(
        arguments, summary, f"Exported {version_name} with {front_name} to {arguments.output_directory}"
    )
    return 0


def _download_checkpoint(
    client: "OperatorClient", arguments: argparse.Namespace, directory: Path
) -> "tuple[CheckpointFile, WeightKind]":
    """A pin can be replaced before its download starts, and a server's copy damaged while it is sent."""
    from splittune.common.durability import hash_file
    from splittune.model.checkpoint_files import map_checkpoint
    from splittune.operations.client import get_checkpoint_path
    from splittune.operations.downloads import download_temporary_file

    for _ in range(_DOWNLOAD_ATTEMPT_COUNT):
        pinned = client.get_status().pinned_checkpoint if arguments.pinned else None
        kind = arguments.weights or (pinned.weights if pinned else WeightKind.AVERAGE)
        saved = None if arguments.checkpoint is None else client.find_checkpoint(arguments.checkpoint)
        request_path = (
            f"/checkpoint/{saved.version}" if saved else get_checkpoint_path(arguments.pinned, kind)
        )
        with download_temporary_file(client, request_path, directory) as path:
            expected = saved or pinned
            if hash_file(path) == expected.sha256 if expected else not arguments.pinned:
                return map_checkpoint(path), kind
    raise SplittuneError(
        f"none of {_DOWNLOAD_ATTEMPT_COUNT} downloads had the sha256 of the checkpoint; "
        "repeat the export with another --url"
    )
