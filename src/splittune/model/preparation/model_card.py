"""The README.md of an exported model."""

import json
import re

from splittune.job.settings import JobSettings
from splittune.model.preparation.base_model import BaseModel
from splittune.model.preparation.source_model import SourceTokenizer
from splittune.model.preparation.start_token import find_added_token_ids

MODEL_CARD_NAME = "README.md"

_TEMPLATE = """\
---
library_name: transformers
pipeline_tag: text-generation
{base_model_metadata}tags:
- splittune
---

# Model of splittune job {job_id}

A `{model_type}` model, fine-tuned on notes by split training. It has {layer_count} blocks, of which the first
{cut_layer} run on devices, a vocabulary of {vocabulary_size:,} tokens and float32 weights.

{base_model_text}

## Usage

```python
from transformers import AutoModelForCausalLM, AutoTokenizer

model = AutoModelForCausalLM.from_pretrained(directory)
tokenizer = AutoTokenizer.from_pretrained(directory)

output_ids = model.generate(**tokenizer("short pick", return_tensors="pt"), max_new_tokens=32)
completion = tokenizer.decode(output_ids[0], skip_special_tokens=True)

inputs = tokenizer(note + tokenizer.eos_token, return_tensors="pt")
loss = model(**inputs, labels=inputs.input_ids).loss  # What `splittune evaluate` reports for note.
```

Training put every note between `{start_of_text}` and `{end_of_text}`. The tokenizer adds the first, and the
model generates the second to end a note. Accuracy is lower without the first, as with
`add_special_tokens=False`.
{suffix_text}
## Limits

- The model can reproduce text from its training notes. Share it only with those who may read them.
- The base model's license applies.
- A chat template, if present, is the base model's. Training did not use it.
"""
_SUFFIX_TEXT = """
Like the base model's, this tokenizer also appends a token to each text. Remove it from a prompt before
`generate`, and do not append `eos_token` to a note as the example does.
"""


def build_model_card(
    settings: JobSettings, model_type: str, tokenizer: SourceTokenizer, base_model: BaseModel | None
) -> str:
    """Return the card as Markdown. It names no device, site or path, because models get shared."""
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
        suffix_text=_SUFFIX_TEXT if find_added_token_ids(tokenizer.tokenizer)[1] else "",
    )


def _describe_base_model(base_model: BaseModel | None) -> str:
    if base_model is None:
        return "The job does not record the name of its base model."
    name = re.sub(r"[`\s]+", " ", base_model.name)  # These would end the code span.
    return f"Its base model is `{name}`{'' if base_model.is_hub_name else ', from a local directory'}."
