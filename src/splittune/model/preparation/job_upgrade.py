"""Establishes the export files of a job that has no checksums of them.

Such a job with a damaged tokenizer_config.json equals an intact job of another model, so only its original
model can show the damage. Releases wrote these files differently, so they are derived again, not compared.
"""

import json
import shutil
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import torch
import transformers
from tokenizers import Tokenizer

from splittune.common.checked_file import DamagedFileError
from splittune.common.durability import hash_file, sync_path
from splittune.common.errors import InvalidInputError
from splittune.job.bundle import TOKENIZER_FILE_NAME
from splittune.job.checksums import REMEDY, delete_checksums
from splittune.job.settings import JobDirectory
from splittune.model.families import ModelConfig, read_architecture
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation import source_model

# Centering the head sums its rows, and the order of that sum depends on the machine.
_HEAD_TOLERANCE = 1e-5


def restore_export_files(job: JobDirectory, model: str) -> Path | None:
    """Compare job with model, from which it was prepared, and derive its export files from model again.

    Call `verify_job_files` before, and `write_checksums` after. Returns the directory that now holds the
    earlier files, or None if they were equal. Raises InvalidInputError before it changes anything.
    """
    config, generation_options = source_model.load_config(model), source_model.load_generation_options(model)
    source = _load_job_tokenizer(job, model)
    source_model.adapt_config(config, generation_options, source)
    if names := compare_architecture(job, config) or compare_weights(job, model, source.original_ids):
        raise InvalidInputError(
            f"{job.path} differs from model={model!r} in {', '.join(names[:3])}; pass the model that the job "
            f"was prepared from, or if this is that model, the job is damaged: {REMEDY}"
        )

    directory = job.huggingface_directory
    staging_directory = directory.with_name(f".{directory.name}-staging")
    shutil.rmtree(staging_directory, ignore_errors=True)  # From an interrupted run.
    source_model.write_export_files(staging_directory, model, config, generation_options, source)
    if _hash_files(staging_directory) == _hash_files(directory):
        shutil.rmtree(staging_directory)
        return None
    for path in (*staging_directory.rglob("*"), staging_directory):
        sync_path(path)
    delete_checksums(job)  # After a crash, `export` refuses the job, and this function accepts it.
    previous_directory = None
    if directory.exists():
        previous_directory = directory.rename(tempfile.mkdtemp(prefix=f"{directory.name}-old-", dir=job.path))
    staging_directory.rename(directory)
    sync_path(job.path)
    return previous_directory


def verify_export_files(job: JobDirectory) -> None:
    """Compare the export files with the job's settings and its bundle's tokenizer, which cover only part."""
    directory, bundle_path = job.huggingface_directory, job.bundle_directory / TOKENIZER_FILE_NAME
    names = compare_architecture(job, source_model.load_config(str(directory)))
    _reject_differences(directory / transformers.CONFIG_NAME, names, job.settings_path)

    source = source_model.load_tokenizer(str(directory), vocabulary_size=None, texts=())
    parts = _describe_tokenizer(source.tokenizer)
    expected_parts = _describe_tokenizer(Tokenizer.from_file(str(bundle_path)))
    names = [name for name, part in expected_parts.items() if parts[name] != part]
    _reject_differences(directory / TOKENIZER_FILE_NAME, names, bundle_path)


def _load_job_tokenizer(job: JobDirectory, model: str) -> source_model.SourceTokenizer:
    """Return the tokenizer that devices use, with model's roles and options for the tokens that it has."""
    source = source_model.load_tokenizer(model, vocabulary_size=None, texts=())
    tokenizer = Tokenizer.from_file(str(job.bundle_directory / TOKENIZER_FILE_NAME))
    token_ids, original_ids = tokenizer.get_vocab(), source.tokenizer.get_vocab()
    if not token_ids.keys() <= original_ids.keys():
        raise InvalidInputError(
            f"the tokenizer of model={model!r} lacks tokens of {job.path}; pass the model that the job was "
            "prepared from"
        )
    if token_ids != original_ids:
        source.original_ids = [original_ids[token] for token in sorted(token_ids, key=token_ids.__getitem__)]
    # Earlier releases trimmed some special tokens. Transformers would add them beyond the embedding.
    added_tokens = {token.content for token in source.tokenizer.get_added_tokens_decoder().values()}
    source.additional_special_tokens = [
        token for token in source.additional_special_tokens if token in token_ids
    ]
    if any(token in str(source.chat_template) for token in added_tokens - token_ids.keys()):
        source.chat_template = None
    source.tokenizer = tokenizer
    return source


def compare_architecture(job: JobDirectory, config: ModelConfig) -> list[str]:
    """Return the names of the values that differ."""
    if hasattr(config, "is_causal"):  # Release 0.1.0 accepted false, and trained causally.
        config.is_causal = True
    values = msgspec.structs.asdict(read_architecture(config))
    expected_values = msgspec.structs.asdict(job.load_settings().architecture)
    frequencies = values.pop("rotary_frequencies"), expected_values.pop("rotary_frequencies")
    names = [name for name, value in expected_values.items() if values[name] != value]
    if len(frequencies[0]) != len(frequencies[1]) or not np.allclose(*frequencies, atol=0):
        names.append("rotary_frequencies")
    return names


def compare_weights(job: JobDirectory, model: str, original_ids: list[int] | None) -> list[str]:
    """Return the names of the tensors that differ. `base_digest` covers the front's blocks."""
    settings = job.load_settings()
    front_names = settings.architecture.get_block_shapes(range(settings.cut_layer))
    weights = load_base_weights(job)
    return [
        name
        for name, expected in source_model.load_weights(model, original_ids).items()
        if name not in front_names
        and not torch.allclose(
            weights[name].float(), expected, rtol=0, atol=_HEAD_TOLERANCE if name == "head.weight" else 0
        )
    ]


def _hash_files(directory: Path) -> dict[Path, str]:
    return {path.relative_to(directory): hash_file(path) for path in directory.rglob("*") if path.is_file()}


def _describe_tokenizer(tokenizer: Tokenizer) -> dict[str, object]:
    """Return the parts that convert between a note's text and its token ids."""
    content = json.loads(tokenizer.to_str())
    parts = {name: content[name] for name in ("normalizer", "pre_tokenizer", "model", "decoder")}
    return parts | {"vocabulary": tokenizer.get_vocab()}


def _reject_differences(path: Path, names: list[str], reference_path: Path) -> None:
    if names:
        raise DamagedFileError(
            f"{path} is damaged: it differs from {reference_path} in {', '.join(names)}; {REMEDY}"
        )
