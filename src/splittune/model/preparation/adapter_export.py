"""Conversion of an adapter job's trained weights into a merged back, or into a directory that PEFT loads."""

import json
from pathlib import Path

import safetensors.torch
import torch
from torch import Tensor

from splittune.common.errors import InvalidInputError
from splittune.common.staging import stage_directory
from splittune.job.adapters import get_factor_names
from splittune.job.settings import JobDirectory
from splittune.model.families import convert_tensor_from_canonical
from splittune.model.preparation import source_model
from splittune.model.preparation.export_dtype import round_tensor
from splittune.model.preparation.export_source import ExportSource, write_export_source
from splittune.model.preparation.job_upgrade import compare_architecture, compare_weights
from splittune.model.tensor_files import TensorReader

_CONFIG_NAME, _WEIGHTS_NAME = "adapter_config.json", "adapter_model.safetensors"
_MODEL_PREFIX = "base_model.model."


def merge_adapters(job: JobDirectory, trained: dict[str, Tensor]) -> dict[str, Tensor]:
    """Return the whole back, given the trained weights of a job with or without adapters."""
    base, back = TensorReader(job.back_weights_path), {}
    for name in base:
        if name in trained:
            back[name] = trained[name]
        else:
            down, up = (trained[factor_name] for factor_name in get_factor_names(name))
            back[name] = torch.from_numpy(base[name]).addmm_(up.T, down)
    return back


def check_adapter_base(job: JobDirectory, model: str) -> None:
    """Raise InvalidInputError unless the job's adapters apply to model, a Hub name or a directory."""
    if not job.load_settings().training.get_adapter_rank():
        raise InvalidInputError(f"{job.path} has no adapters, because it was prepared without --adapter-rank")
    if names := compare_architecture(job, source_model.load_config(model)) or compare_weights(
        job, model, None
    ):
        raise InvalidInputError(
            f"{job.path} differs from model={model!r} in {', '.join(names[:3])}; an adapter needs the model "
            "that the job was prepared from, and a job without --vocabulary-size"
        )


def write_adapter(
    job: JobDirectory,
    trained: dict[str, Tensor],
    output_directory: Path,
    model: str,
    source: ExportSource,
    dtype: torch.dtype = torch.float32,
) -> None:
    """Write a LoRA adapter with the back's biases and norms. Call `check_adapter_base` first."""
    settings, config = job.load_settings(), source_model.load_config(str(job.huggingface_directory))
    trained = {name: round_tensor(name, tensor, dtype) for name, tensor in trained.items()}
    tensors: dict[str, Tensor] = {}
    adapted_modules: list[str] = []
    saved_modules: set[str] = set()
    for name, shape in settings.architecture.get_back_shapes(settings.cut_layer).items():
        if len(shape) == 2:
            down, up = (trained[factor_name] for factor_name in get_factor_names(name))
            for key, part in convert_tensor_from_canonical(config, name, up.T).items():
                adapted_modules.append(module := key.removesuffix(".weight"))
                tensors |= {f"{module}.lora_A.weight": down, f"{module}.lora_B.weight": part}
            continue
        for key, part in convert_tensor_from_canonical(config, name, trained[name]).items():
            module, _, parameter = key.rpartition(".")
            if module in adapted_modules:
                key = f"{module}.base_layer.{parameter}"
            else:
                saved_modules.add(module)
            tensors[key] = part

    rank = settings.training.get_adapter_rank()
    options = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": None if Path(model).is_dir() else model,  # An export holds no path.
        "inference_mode": True,
        "r": rank,
        "lora_alpha": rank,
        "bias": "lora_only",
        "target_modules": adapted_modules,
        "modules_to_save": sorted(saved_modules),
    }
    with stage_directory(output_directory, _CONFIG_NAME) as directory:
        safetensors.torch.save_file(
            {_MODEL_PREFIX + key: tensor.contiguous().clone() for key, tensor in tensors.items()},
            directory / _WEIGHTS_NAME,
            {"format": "pt"},
        )
        (directory / _CONFIG_NAME).write_text(json.dumps(options, indent=2) + "\n", encoding="utf-8")
        write_export_source(directory, source)
