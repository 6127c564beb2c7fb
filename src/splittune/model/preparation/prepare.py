"""Creation of a job directory from a Hugging Face model."""

import shutil
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import torch

from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory, create_secrets, ignore_transient_files
from splittune.common.staging import check_directory_is_empty, stage_directory
from splittune.device.replay.step_rule import COEFFICIENT_QUANTUM
from splittune.job import bundle
from splittune.job.checksums import write_checksums
from splittune.job.default_settings import build_sections
from splittune.job.live_settings import select_training_values
from splittune.job.setting_limits import check_setting_limits
from splittune.job.settings import (
    ADAPTER_JOB_FORMAT_VERSION,
    JOB_FORMAT_VERSION,
    JobDirectory,
    JobSettings,
    apply_overrides,
    validate_split,
)
from splittune.model.families import read_architecture
from splittune.model.job_weights import save_base_weights, select_embedding_dtype
from splittune.model.preparation import source_model
from splittune.model.preparation.adapter_weights import write_adapter_weights
from splittune.model.preparation.calibration import calibrate_max_activation
from splittune.model.preparation.device_cost import check_device_memory
from splittune.model.preparation.export import check_export
from splittune.model.preparation.export_source import read_export_source
from splittune.model.preparation.front_graph import export_front_graph
from splittune.model.preparation.settings_files import write_settings
from splittune.protocol.access import AccessRules, read_access_rules, write_access_rules

DEFAULT_CUT_LAYER = 2


@dataclass(frozen=True, kw_only=True)
class PrepareOptions:
    model: str  # A Hugging Face name or a directory.
    cut_layer: int | None = None  # None selects that of previous_job, or DEFAULT_CUT_LAYER.
    vocabulary_size: int | None = None  # None keeps the whole vocabulary.
    texts: Sequence[str] = ()  # Sample notes that decide which tokens a trimmed vocabulary keeps.
    overrides: Mapping[str, Any] = field(default_factory=dict)  # Such as {"training": {"token_budget": 1}}.
    device_memory_bytes: int | None = None
    # The new job starts from this job's settings and copies its secrets, so credentials stay valid.
    previous_job: JobDirectory | None = None
    # The revocations and site limits of previous_job. None selects those that `export` saved in it.
    access_rules: AccessRules | None = None


def prepare_job(options: PrepareOptions, job_directory: Path) -> JobDirectory:
    """Create a job in job_directory, which must be absent or empty. A failure leaves no file in it."""
    check_directory_is_empty("job_directory", job_directory)
    if options.previous_job:
        SecretsDirectory(options.previous_job.secrets_directory).verify_files()
    previous = (
        None if options.previous_job is None else _load_previous_settings(options.previous_job, options.model)
    )
    access_rules = _select_access_rules(options)
    default_cut_layer = DEFAULT_CUT_LAYER if previous is None else previous.cut_layer
    cut_layer = default_cut_layer if options.cut_layer is None else options.cut_layer

    config = source_model.load_config(options.model)
    read_architecture(config)  # Rejects an unsupported model before its other files are downloaded.
    source = source_model.load_tokenizer(options.model, options.vocabulary_size, options.texts)
    source.check_round_trip()
    generation_options = source_model.load_generation_options(options.model)
    source_model.adapt_config(config, generation_options, source)
    architecture = read_architecture(config)
    sections = build_sections(previous, architecture, cut_layer, options.overrides)
    sections.training.check_new_job()
    check_setting_limits(sections)
    validate_split(architecture, cut_layer, sections.device)
    if options.device_memory_bytes is not None:
        check_device_memory(architecture, cut_layer, sections.device, options.device_memory_bytes)

    weights = source_model.load_weights(options.model, source.original_ids)
    # Updates of weights that are multiples of the quantum are exact, which lets replay batch them.
    for name in architecture.get_block_shapes(range(cut_layer)):
        weights[name] = (weights[name] / COEFFICIENT_QUANTUM).round_().mul_(COEFFICIENT_QUANTUM)
    start_id, end_id = source.get_delimiters()
    max_activation = calibrate_max_activation(architecture, cut_layer, weights, start_id)
    embedding_dtype = select_embedding_dtype(weights["embedding.weight"])

    job = JobDirectory(job_directory)
    with stage_directory(job_directory, job.settings_path.name) as staging_directory:
        staged = JobDirectory(staging_directory)
        if options.previous_job is None:
            create_secrets(staged.secrets_directory, has_signing_key=False)
        else:
            shutil.copytree(
                options.previous_job.secrets_directory,
                staged.secrets_directory,
                ignore=ignore_transient_files,
            )
            SecretsDirectory(staged.secrets_directory).write_monitor_credential()
        write_access_rules(staging_directory, access_rules)
        source_model.write_export_files(
            staged.huggingface_directory, options.model, config, generation_options, source
        )
        staged.bundle_directory.mkdir()
        source.tokenizer.save(str(staged.bundle_directory / bundle.TOKENIZER_FILE_NAME), pretty=False)
        save_base_weights(staged, architecture, cut_layer, weights, embedding_dtype)
        export_front_graph(architecture, cut_layer, weights, staged.bundle_directory / bundle.GRAPH_FILE_NAME)
        settings = JobSettings(
            format_version=ADAPTER_JOB_FORMAT_VERSION
            if sections.training.get_adapter_rank()
            else JOB_FORMAT_VERSION,
            job_id=uuid.uuid4().hex,
            base_digest=bundle.compute_base_digest(lambda name: hash_file(staged.bundle_directory / name)),
            cut_layer=cut_layer,
            bundle_format_version=2 if start_id != end_id or embedding_dtype == torch.bfloat16 else 1,
            start_of_text_id=msgspec.UNSET if start_id == end_id else start_id,
            end_of_text_id=end_id,
            max_activation=max_activation,
            architecture=architecture,
            training=sections.training,
            device=sections.device,
            pool=sections.pool,
        )
        write_settings(staged, settings)
        if settings.training.get_adapter_rank():
            write_adapter_weights(staged, settings, weights)
        write_checksums(staged)
        check_export(staged)
    return job


def _load_previous_settings(previous_job: JobDirectory, model: str) -> JobSettings:
    """`set` and `extend` do not change job.toml, so only an export of previous_job has their values."""
    settings, source = previous_job.load_settings(), read_export_source(Path(model))
    if source is None:
        return settings
    values = select_training_values(source.setting_values or {})
    if source.extended_token_budget and settings.training.token_budget:
        values["token_budget"] = source.extended_token_budget
    return apply_overrides(settings, {"training": values})


def _select_access_rules(options: PrepareOptions) -> AccessRules:
    """Reusing a job's secrets without its revocations would make revoked credentials valid again."""
    if options.previous_job is None:
        return AccessRules()
    previous_job_id = options.previous_job.load_settings().job_id
    rules = options.access_rules or read_access_rules(
        options.previous_job.secrets_directory, requires_checksum=True
    )
    if rules.source_job_id != previous_job_id:
        source = "the pool" if options.access_rules else f"previous_job={options.previous_job.path}"
        raise InvalidInputError(
            f"{source} does not have the revocations of job_id={previous_job_id} with their checksum; run "
            "`splittune export` with that job directory, or pass --previous-url with a server that runs it"
        )
    earlier_ids = read_access_rules(options.previous_job.path).predecessor_ids
    # The previous pool may revoke more devices before it stops.
    return msgspec.structs.replace(rules, is_confirmed=False, earlier_job_ids=earlier_ids)
