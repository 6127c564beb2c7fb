"""Loading a Hugging Face model, and the changes that `prepare` makes to it."""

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

from splittune.model.families import ModelConfig, convert_to_canonical
from splittune.preparation.vocabulary import trim_vocabulary
from splittune.protocol.errors import InvalidInputError


@dataclass(kw_only=True)
class SourceTokenizer:
    tokenizer: Tokenizer
    special_tokens: dict[str, str]  # By role, such as "eos_token".
    original_ids: list[int] | None  # The source model's id of each token; None if none was removed.

    def get_special_token_id(self, role: str) -> int:
        token_id = self.tokenizer.token_to_id(self.special_tokens[role])
        assert token_id is not None  # Transformers adds special tokens, and trimming keeps them.
        return token_id

    def save_pretrained(self, directory: Path) -> None:
        """Write files from which AutoTokenizer loads exactly this tokenizer."""
        wrapper = transformers.PreTrainedTokenizerFast(tokenizer_object=self.tokenizer, **self.special_tokens)
        wrapper.save_pretrained(directory)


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
    if vocabulary_size is None:
        return SourceTokenizer(tokenizer=tokenizer, special_tokens=special_tokens, original_ids=None)
    trimmed = trim_vocabulary(tokenizer, vocabulary_size, special_tokens.values(), texts)
    return SourceTokenizer(
        tokenizer=trimmed.tokenizer, special_tokens=special_tokens, original_ids=trimmed.original_ids
    )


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
