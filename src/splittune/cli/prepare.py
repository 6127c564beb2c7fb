"""Split a Hugging Face model into a job directory: settings, device bundle, back weights and secrets."""

import argparse
import json
import re
from pathlib import Path
from typing import TYPE_CHECKING, Any

from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import parse_assignment, parse_count
from splittune.common.errors import InvalidInputError
from splittune.job.adapters import MIN_ADAPTER_BACK_SIZE, RECOMMENDED_ADAPTER_RANK

if TYPE_CHECKING:
    from splittune.job.settings import JobDirectory
    from splittune.protocol.access import AccessRules

_SIZE_UNITS = {"mb": 10**6, "gb": 10**9, "mib": 2**20, "gib": 2**30}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--model",
        required=True,
        help="Hugging Face name or directory of a GPT-NeoX, Llama, Mistral, OPT, Qwen2 or Qwen3 model",
    )
    parser.add_argument("--job-directory", type=Path, required=True, help="a new or empty directory")
    parser.add_argument(
        "--cut-layer",
        type=parse_count,
        help="number of blocks on each device (default: 2, or the previous job's)",
    )
    parser.add_argument(
        "--adapter-rank",
        type=int,
        metavar="N",
        help="freeze the back's matrices and train adapters of this rank, such as "
        f"{RECOMMENDED_ADAPTER_RANK}; 0 trains every weight (default: 0, or the previous job's)",
    )
    parser.add_argument("--vocabulary-size", type=parse_count, help="trim the vocabulary to this many tokens")
    parser.add_argument(
        "--text",
        type=Path,
        action="append",
        metavar="FILE",
        help="sample notes that decide which tokens --vocabulary-size keeps; repeatable",
    )
    parser.add_argument(
        "--device-memory",
        type=_parse_size_bytes,
        metavar="SIZE",
        help="refuse a cut that needs more memory on a device, such as 2GB or 512MiB",
    )
    parser.add_argument(
        "--token-budget", type=parse_count, help="the job ends after this many tokens (default: no limit)"
    )
    parser.add_argument(
        "--settings", type=Path, metavar="FILE", help="TOML file with [training], [device] or [pool] values"
    )
    parser.add_argument(
        "--set",
        dest="assignments",
        type=_parse_assignment,
        action="append",
        metavar="SECTION.NAME=VALUE",
        help="one setting, such as device.epsilon=0.002; repeatable; takes precedence over --settings",
    )
    parser.add_argument(
        "--previous-job-directory",
        type=Path,
        help="reuse this job's settings, secrets, revocations and site limits; devices need not enroll again",
    )
    parser.add_argument(
        "--previous-url",
        action="append",
        metavar="URL",
        help="read the revocations and site limits from this server, not as of the job's last export",
    )
    parser.add_argument("--json", action="store_true", help="print the summary as JSON")
    add_notes_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.job.settings import JobDirectory
    from splittune.notes.reader import read_notes

    if arguments.text and arguments.vocabulary_size is None:
        raise InvalidInputError("--text has no effect without --vocabulary-size")
    texts = [
        note.text for path in arguments.text or () for note in read_notes(path, get_notes_format(arguments))
    ]
    overrides = _collect_overrides(arguments)
    access_rules = _download_access_rules(arguments) if arguments.previous_url else None

    from splittune.model.preparation.prepare import PrepareOptions, prepare_job

    options = PrepareOptions(
        model=arguments.model,
        cut_layer=arguments.cut_layer,
        vocabulary_size=arguments.vocabulary_size,
        texts=texts,
        overrides=overrides,
        access_rules=access_rules,
        device_memory_bytes=arguments.device_memory,
        previous_job=arguments.previous_job_directory and JobDirectory(arguments.previous_job_directory),
    )
    _print_summary(prepare_job(options, arguments.job_directory), as_json=arguments.json)
    return 0


def _download_access_rules(arguments: argparse.Namespace) -> "AccessRules":
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations.client import OperatorClient
    from splittune.operations.job_comparison import compare_job_settings

    if arguments.previous_job_directory is None:
        raise InvalidInputError("--previous-url has no effect without --previous-job-directory")
    job = JobDirectory(arguments.previous_job_directory)
    secrets = SecretsDirectory(job.secrets_directory)
    with OperatorClient.from_credential_file(
        arguments.previous_url, secrets.operator_credential_path
    ) as client:
        compare_job_settings(client, job)
        return client.get_access_rules()


def _parse_size_bytes(text: str) -> int:
    match = re.fullmatch(rf"(\d+(?:\.\d+)?) ?({'|'.join(_SIZE_UNITS)})", text.lower())
    if match is None:
        raise argparse.ArgumentTypeError(f"{text!r} must be a number followed by MB, GB, MiB or GiB")
    return round(float(match[1]) * _SIZE_UNITS[match[2]])


def _parse_assignment(text: str) -> tuple[str, str, object]:
    full_name, value = parse_assignment(text)
    section, _, name = full_name.partition(".")
    if not name:
        raise argparse.ArgumentTypeError(f"{text!r} must have the form SECTION.NAME=VALUE")
    return section, name, value


def _collect_overrides(arguments: argparse.Namespace) -> dict[str, Any]:
    from splittune.job.settings import read_toml

    overrides = read_toml(arguments.settings) if arguments.settings else {}
    for name, value in overrides.items():
        if not isinstance(value, dict):
            raise InvalidInputError(f"{arguments.settings}: {name} must be in [training], [device] or [pool]")
    for section, name, value in arguments.assignments or ():
        overrides.setdefault(section, {})[name] = value
    for name in ("token_budget", "adapter_rank"):
        if (value := getattr(arguments, name)) is not None:
            overrides.setdefault("training", {})[name] = value
    return overrides


def _print_summary(job: "JobDirectory", *, as_json: bool) -> None:
    import msgspec

    from splittune.job.architecture import count_parameters
    from splittune.job.server_cost import estimate_server_cost
    from splittune.model.preparation.device_cost import estimate_device_cost

    settings = job.load_settings()
    token_budget = settings.training.token_budget or None
    budget_text = f"{token_budget:,} tokens" if token_budget else "none; the job trains while steps arrive"
    architecture = settings.architecture
    cost = estimate_device_cost(architecture, settings.cut_layer, settings.device)
    server_cost = estimate_server_cost(settings)
    back_parameter_count = count_parameters(architecture.get_back_shapes(settings.cut_layer))
    rank, trained_count = (
        settings.training.get_adapter_rank(),
        count_parameters(settings.get_trained_shapes()),
    )
    trained_text = "every weight of the back"
    if rank:
        trained_text = f"adapters of rank {rank} and the vectors, {trained_count / 1e6:,.1f}M parameters"
    elif back_parameter_count >= MIN_ADAPTER_BACK_SIZE:
        trained_text += (
            f"; at this size, --adapter-rank {RECOMMENDED_ADAPTER_RANK} gives faster acks in less memory, "
            "but learns less (docs/sizing.md)"
        )
    bundle_bytes = sum(path.stat().st_size for path in job.bundle_directory.iterdir())
    if as_json:
        summary = {
            "job_id": settings.job_id,
            "cut_layer": settings.cut_layer,
            "vocabulary_size": architecture.vocabulary_size,
            "token_budget": token_budget,
            "back_parameter_count": back_parameter_count,
            "adapter_rank": rank,
            "trained_back_parameter_count": trained_count,
            "bundle_bytes": bundle_bytes,
            "bundle_format_version": settings.bundle_format_version,
            "device": msgspec.to_builtins(cost),
            "server": msgspec.to_builtins(server_cost),
        }
        print(json.dumps(summary))
        return
    print(
        f"Prepared job {settings.job_id} in {job.path}\n"
        f"  Budget          {budget_text}\n"
        f"  Vocabulary      {architecture.vocabulary_size:,} tokens\n"
        f"  Back            {architecture.layer_count - settings.cut_layer} of {architecture.layer_count} "
        f"blocks and the head, {back_parameter_count / 1e6:,.1f}M parameters\n"
        f"  Servers train   {trained_text}\n"
        f"  Front           {settings.cut_layer} of {architecture.layer_count} blocks, "
        f"{cost.trainable_parameter_count / 1e6:,.1f}M parameters, {bundle_bytes / 1e6:,.0f} MB to download\n"
        f"  Device memory   about {cost.memory_bytes / 1e6:,.0f} MB\n"
        f"  Device compute  {cost.step_flop_count / 1e9:,.2f} GFLOP per step of "
        f"{settings.device.mean_step_tokens} tokens\n"
        f"  Device upload   {cost.mean_upload_bytes / 1e3:,.0f} kB per step, "
        f"at most {cost.max_upload_bytes / 1e3:,.0f} kB\n"
        f"  Server memory   {server_cost.describe_memory()}\n"
        f"  Server disk     {server_cost.describe_disk()}"
    )
