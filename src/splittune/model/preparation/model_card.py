"""The README.md of an exported model."""

from splittune.job.settings import JobSettings

MODEL_CARD_NAME = "README.md"

_TEMPLATE = """\
---
library_name: transformers
pipeline_tag: text-generation
tags:
- splittune
---

# Model of splittune job {job_id}

A `{model_type}` model, fine-tuned on notes by split training. It has {layer_count} blocks, of which the first
{cut_layer} run on devices, a vocabulary of {vocabulary_size:,} tokens and float32 weights.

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

## Limits

- The model can reproduce text from its training notes. Share it only with those who may read them.
- The base model's license applies.
- A chat template, if present, is the base model's. Training did not use it.
"""


def build_model_card(settings: JobSettings, model_type: str, start_of_text: str, end_of_text: str) -> str:
    """Return the card as Markdown. It names no device, site or path, because models get shared."""
    return _TEMPLATE.format(
        job_id=settings.job_id,
        model_type=model_type,
        layer_count=settings.architecture.layer_count,
        cut_layer=settings.cut_layer,
        vocabulary_size=settings.architecture.vocabulary_size,
        start_of_text=start_of_text,
        end_of_text=end_of_text,
    )
