"""The README.md of an exported model."""

import json
import re

import torch

from splittune.job.settings import JobDirectory
from splittune.model.preparation.base_model import BaseModel, read_base_model
from splittune.model.preparation.export_dtype import get_dtype_name
from splittune.model.preparation.source_model import SourceTokenizer
from splittune.model.preparation.start_token import find_added_token_ids

MODEL_CARD_NAME = "README.md"

_TEMPLATE = """\
---
library_name: {library_name}
pipeline_tag: text-generation
{base_model_metadata}tags:
- splittune
---

# Model of splittune job {job_id}

A `{model_type}` model, fine-tuned on notes by split training. It has {layer_count} blocks, of which the first
{cut_layer} run on devices, a vocabulary of {vocabulary_size:,} tokens and {dtype} weights.

{base_model_text}

## Usage

Training put every note between `{start_of_text}` and `{end_of_text}`. The tokenizer adds the first, and the
model generates the second to end a note.

{usage_text}
## Limits

- The model can reproduce text from its training notes. Share it only with those who may read them.
- The base model's license applies.
- A chat template, if present, is the base model's. Training did not use it.
"""
_TRANSFORMERS_USAGE = """\
```python
from transformers import AutoModelForCausalLM, AutoTokenizer

model = AutoModelForCausalLM.from_pretrained(directory, dtype="float32")
tokenizer = AutoTokenizer.from_pretrained(directory)

output_ids = model.generate(**tokenizer("short pick", return_tensors="pt"), max_new_tokens=32)
completion = tokenizer.decode(output_ids[0], skip_special_tokens=True)

inputs = tokenizer(note + tokenizer.eos_token, return_tensors="pt")
loss = model(**inputs, labels=inputs.input_ids).loss  # What `splittune evaluate` reports for note.
```

Accuracy is lower with `add_special_tokens=False`.
"""
_SUFFIX_TEXT = """
Like the base model's, this tokenizer also appends a token to each text. Remove it from a prompt before
`generate`, and do not append `eos_token` to a note as the example does.
"""
_GGUF_USAGE = """\
```sh
llama-completion --model {file_name} --no-conversation --temp 0 --n-predict 32 --prompt "short pick"
llama-server --model {file_name}
```
"""


def build_transformers_card(
    job: JobDirectory, model_type: str, tokenizer: SourceTokenizer, dtype: torch.dtype
) -> str:
    usage_text = _TRANSFORMERS_USAGE + (_SUFFIX_TEXT if find_added_token_ids(tokenizer.tokenizer)[1] else "")
    return _build_card(job, model_type, tokenizer, dtype, "transformers", usage_text)


def build_gguf_card(
    job: JobDirectory, model_type: str, tokenizer: SourceTokenizer, dtype: torch.dtype, file_name: str
) -> str:
    return _build_card(job, model_type, tokenizer, dtype, "gguf", _GGUF_USAGE.format(file_name=file_name))


def _build_card(
    job: JobDirectory,
    model_type: str,
    tokenizer: SourceTokenizer,
    dtype: torch.dtype,
    library_name: str,
    usage_text: str,
) -> str:
    """Return the card as Markdown. It names no device, site or path, because models get shared."""
    settings, base_model = job.load_settings(), read_base_model(job.huggingface_directory)
    hub_name = base_model.name if base_model and base_model.is_hub_name else None
    return _TEMPLATE.format(
        base_model_metadata=f"base_model: {json.dumps(hub_name)}\n" if hub_name else "",
        base_model_text=_describe_base_model(base_model),
        job_id=settings.job_id,
        model_type=model_type,
        layer_count=settings.architecture.layer_count,
        cut_layer=settings.cut_layer,
        vocabulary_size=settings.architecture.vocabulary_size,
        start_of_text=tokenizer.start_token,
        end_of_text=tokenizer.special_tokens["eos_token"],
        dtype=get_dtype_name(dtype),
        library_name=library_name,
        usage_text=usage_text,
    )


def _describe_base_model(base_model: BaseModel | None) -> str:
    if base_model is None:
        return "The job does not record the name of its base model."
    name = re.sub(r"[`\s]+", " ", base_model.name)  # These would end the code span.
    return f"Its base model is `{name}`{'' if base_model.is_hub_name else ', from a local directory'}."
