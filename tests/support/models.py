"""Tiny Transformers models with random weights, built without a network."""

from pathlib import Path
from typing import Any

import torch
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors, trainers

END_OF_TEXT = "<|endoftext|>"
VOCABULARY_SIZE = 320
SAMPLE_NOTES = (
    "aisle B 12 level 3, copy paper, short pick, picked 4 of 9 cases, asked for replen",
    "carton crushed - bin A 7 - dog food - moved to damages",
    "barcode wont scan; slot F 41 level 1; work gloves; keyed by hand",
    "wrong item in slot, olive oil, count requested, told inventory",
    "leaking bleach on the pallet, called cleanup, area blocked",
)
_LLAMA_OPTIONS = {"intermediate_size": 96, "num_key_value_heads": 2, "initializer_range": 0.05}
FAMILY_OPTIONS: dict[str, dict[str, Any]] = {
    "gpt_neox": {"intermediate_size": 128, "initializer_range": 0.05},
    "llama": _LLAMA_OPTIONS,
    "mistral": _LLAMA_OPTIONS,
    "opt": {"ffn_dim": 128, "init_std": 0.05},
    "qwen2": _LLAMA_OPTIONS,
    "qwen3": _LLAMA_OPTIONS | {"head_dim": 24},
}


def build_tokenizer() -> Tokenizer:
    """Return a byte-level BPE tokenizer of VOCABULARY_SIZE tokens, in which END_OF_TEXT has id 0."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=VOCABULARY_SIZE,
        special_tokens=[END_OF_TEXT],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(SAMPLE_NOTES, trainer)
    return tokenizer


def build_config(model_type: str, **options: Any) -> Any:
    """Return the configuration of a model with 4 blocks of width 64."""
    defaults = {
        "vocab_size": VOCABULARY_SIZE,
        "hidden_size": 64,
        "num_hidden_layers": 4,
        "num_attention_heads": 4,
        "max_position_embeddings": 256,
        "bos_token_id": 0,
        "eos_token_id": 0,
        "pad_token_id": None,
    }
    return transformers.AutoConfig.for_model(model_type, **defaults | FAMILY_OPTIONS[model_type] | options)


def build_model(model_type: str = "gpt_neox", **options: Any) -> Any:
    """Return a seeded model in which biases and norm weights are random too."""
    with torch.random.fork_rng(), torch.no_grad():
        torch.manual_seed(0)
        model = transformers.AutoModelForCausalLM.from_config(build_config(model_type, **options))
        for parameter in model.parameters():
            if parameter.ndim == 1:
                parameter += 0.02 * torch.randn_like(parameter)
    return model.eval().requires_grad_(False)


def save_model(model: Any, directory: Path) -> str:
    """Write model and the tiny tokenizer, and return the value for `PrepareOptions.model`."""
    model.save_pretrained(directory)
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=build_tokenizer(), eos_token=END_OF_TEXT
    )
    tokenizer.save_pretrained(directory)
    return str(directory)


def save_model_with_bos(
    directory: Path, model_type: str = "llama", dtype: torch.dtype = torch.float32, **tokenizer_options: Any
) -> str:
    """Like save_model, with a tokenizer that starts each text with `<s>`, whose id is VOCABULARY_SIZE."""
    model = build_model(model_type, vocab_size=VOCABULARY_SIZE + 2)
    model.get_input_embeddings().weight[5, 0] = 1e-10  # float16 cannot hold it, as in real bfloat16 models.
    model.to(dtype).save_pretrained(directory)
    tokenizer = build_tokenizer()
    tokenizer.add_special_tokens(["<s>", "<|user|>"])
    tokenizer.post_processor = processors.TemplateProcessing(
        single="<s> $A", special_tokens=[("<s>", tokenizer.token_to_id("<s>"))]
    )
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, bos_token="<s>", eos_token=END_OF_TEXT, **tokenizer_options
    ).save_pretrained(directory)
    return str(directory)
