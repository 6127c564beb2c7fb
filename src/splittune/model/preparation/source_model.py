"""Loading a Hugging Face model, and the changes that `prepare` makes to it."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import transformers
from huggingface_hub.errors import StrictDataclassError
from safetensors import SafetensorError
from tokenizers import Tokenizer
from torch import Tensor

from splittune.common.errors import InvalidInputError
from splittune.model.families import ModelConfig, convert_to_canonical
from splittune.model.preparation.vocabulary import trim_vocabulary

_ROUND_TRIP_TEXT = "short pick in aisle 12, asked for 4 more cases"


@dataclass(kw_only=True)
class SourceTokenizer:
    tokenizer: Tokenizer
    special_tokens: dict[str, str]  # By role, such as "eos_token".
    original_ids: list[int] | None  # The source model's id of each token; None if none was removed.
    chat_template: str | dict[str, str] | None
    model_max_length: int

    def get_special_token_id(self, role: str) -> int:
        token_id = self.tokenizer.token_to_id(self.special_tokens[role])
        assert token_id is not None  # Transformers adds special tokens, and trimming keeps them.
        return token_id

    def save_pretrained(self, directory: Path) -> None:
        """Write files from which AutoTokenizer loads exactly this tokenizer."""
        wrapper = transformers.PreTrainedTokenizerFast(
            tokenizer_object=self.tokenizer,
            chat_template=self.chat_template,
            model_max_length=self.model_max_length,
            **self.special_tokens,
        )
        wrapper.save_pretrained(directory)

    def check_round_trip(self) -> None:
        """Raise InvalidInputError if encoding loses characters of plain text, such as its spaces."""
        token_ids = self.tokenizer.encode(_ROUND_TRIP_TEXT, add_special_tokens=False).ids
        decoded_text = self.tokenizer.decode(token_ids)
        if decoded_text.removeprefix(" ") != _ROUND_TRIP_TEXT:  # add_prefix_space adds one space.
            raise InvalidInputError(
                f"the tokenizer decodes {_ROUND_TRIP_TEXT!r} as {decoded_text!r} with transformers "
                f"{transformers.__version__}; check the model's tokenizer.json and tokenizer_class"
            )


def load_config(model: str) -> ModelConfig:
    """Return the configuration of model, a Hugging Face name or a directory."""
    with _translate_errors(model):
        return transformers.AutoConfig.from_pretrained(model, trust_remote_code=False)


def load_tokenizer(model: str, vocabulary_size: int | None, texts: Sequence[str]) -> SourceTokenizer:
    """Return the tokenizer of model, trimmed to vocabulary_size tokens unless that is None."""
    with _translate_errors(model):
        wrapper = transformers.AutoTokenizer.from_pretrained(model, trust_remote_code=False)
    # Without tokenizer files, Transformers returns a tokenizer that has only special tokens.
    if not hasattr(wrapper, "backend_tokenizer") or len(wrapper) <= len(wrapper.all_special_tokens):
        raise InvalidInputError(f"model={model!r} has no tokenizer that the tokenizers library can load")
    if wrapper.eos_token is None:
        raise InvalidInputError(f"the tokenizer of model={model!r} has no eos_token to delimit notes")
    tokenizer, special_tokens = wrapper.backend_tokenizer, dict(wrapper.special_tokens_map)
    tokenizer.no_padding()
    tokenizer.no_truncation()
    source = SourceTokenizer(
        tokenizer=tokenizer,
        special_tokens=special_tokens,
        original_ids=None,
        chat_template=wrapper.chat_template,
        model_max_length=wrapper.model_max_length,
    )
    if vocabulary_size is not None:
        chat_tokens = [
            token for token in wrapper.get_added_vocab() if token in str(source.chat_template or "")
        ]
        trimmed = trim_vocabulary(tokenizer, vocabulary_size, [*special_tokens.values(), *chat_tokens], texts)
        source.tokenizer, source.original_ids = trimmed.tokenizer, trimmed.original_ids
    return source


def adapt_config(config: ModelConfig, source: SourceTokenizer) -> None:
    """Make config describe the model that the job trains, in place."""
    token_ids = source.original_ids or source.tokenizer.get_vocab().values()
    if max(token_ids) >= config.vocab_size:
        raise InvalidInputError(
            f"the tokenizer has token_id={max(token_ids)}, but the model has vocab_size={config.vocab_size}"
        )
    config.tie_word_embeddings = False  # Servers train the head, while the embedding stays frozen.
    config.dtype = "float32"
    if source.original_ids is not None:
        config.vocab_size = len(source.original_ids)
        for role in ("bos_token", "eos_token", "pad_token"):
            token_id = source.get_special_token_id(role) if role in source.special_tokens else None
            setattr(config, f"{role}_id", token_id)


def load_weights(model: str, original_ids: list[int] | None) -> dict[str, Tensor]:
    """Return the canonical weights of model, restricted to original_ids, with a centered head."""
    transformers.logging.disable_progress_bar()
    # For a model without safetensors weights, Transformers would send its name to an online conversion
    # service and load the unreviewed result. No parameter disables that.
    os.environ["DISABLE_SAFETENSORS_CONVERSION"] = "1"
    with _translate_errors(model):
        loaded: Any = transformers.AutoModelForCausalLM.from_pretrained(
            model, dtype="float32", use_safetensors=True, trust_remote_code=False, output_loading_info=True
        )
    module, loading_info = loaded
    if missing_names := sorted(loading_info["missing_keys"]):
        raise InvalidInputError(f"model={model!r} lacks {len(missing_names)} tensors: {missing_names[:3]}")
    weights = convert_to_canonical(module.config, module.state_dict())
    if original_ids is not None:
        for name in ("embedding.weight", "head.weight"):
            weights[name] = weights[name][original_ids]
    for name, tensor in weights.items():
        if not tensor.sum().isfinite():
            raise InvalidInputError(f"model={model!r} has a non-finite value in {name}")
    # Softmax is unchanged, and the logits become small enough for bfloat16 to resolve a loss difference.
    # The subtraction is not in place because a tied head shares its memory with the embedding.
    weights["head.weight"] = weights["head.weight"] - weights["head.weight"].mean(0)
    return weights


@contextmanager
def _translate_errors(model: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, RuntimeError, SafetensorError, StrictDataclassError) as error:
        raise InvalidInputError(f"cannot load model={model!r}: {' '.join(str(error).split())}") from error
