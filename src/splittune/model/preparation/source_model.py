"""Loading a Hugging Face model, and the changes that `prepare` makes to it."""

import json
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
from transformers.utils import GENERATION_CONFIG_NAME
from transformers.utils.hub import cached_file
from transformers.utils.peft_utils import find_adapter_config_file

from splittune.common.errors import InvalidInputError
from splittune.job.bundle import NoteDelimiters
from splittune.model.families import ModelConfig, convert_to_canonical
from splittune.model.preparation.base_model import identify_base_model, write_base_model
from splittune.model.preparation.start_token import find_added_token_ids
from splittune.model.preparation.token_options import (
    Options,
    list_token_ids,
    renumber_token_options,
    select_token_options,
)
from splittune.model.preparation.vocabulary import trim_vocabulary

_ROUND_TRIP_TEXT = "short pick in aisle 12, asked for 4 more cases"
# Transformers applies these around the tokenizer, so tokenizer.json lacks them.
_CALL_OPTION_NAMES = (
    "padding_side",
    "truncation_side",
    "split_special_tokens",
    "clean_up_tokenization_spaces",
)
_ADAPTER_ADVICE = (
    "merge the adapter into its base model with PEFT's merge_and_unload(), and save that in a new directory"
)


@dataclass(kw_only=True)
class SourceTokenizer:
    tokenizer: Tokenizer
    special_tokens: dict[str, str]  # By role, such as "eos_token".
    additional_special_tokens: list[str]  # Those without a role.
    start_token: str  # The model's own beginning of a text, or its eos_token if it has none.
    original_ids: list[int] | None  # The source model's id of each token; None if none was removed.
    chat_template: str | dict[str, str] | None
    model_max_length: int
    call_options: Options

    def get_delimiters(self) -> NoteDelimiters:
        return NoteDelimiters(*map(self._get_token_id, (self.start_token, self.special_tokens["eos_token"])))

    def _get_token_id(self, token: str) -> int:
        token_id: int | None = self.tokenizer.token_to_id(token)
        assert token_id is not None  # Transformers adds special tokens, and trimming keeps them.
        return token_id

    def save_pretrained(self, directory: Path) -> None:
        """Write files from which AutoTokenizer loads exactly this tokenizer."""
        wrapper = transformers.PreTrainedTokenizerFast(
            tokenizer_object=self.tokenizer,
            chat_template=self.chat_template,
            model_max_length=self.model_max_length,
            model_input_names=["input_ids", "attention_mask"],  # Transformers 4 would add token_type_ids.
            **self.special_tokens,
        )
        wrapper.save_pretrained(directory)
        # Transformers 5 writes its new name for the class, and reads both. Transformers 4 has only this one.
        options: Options = {"tokenizer_class": "PreTrainedTokenizerFast", **self.call_options}
        if self.additional_special_tokens:
            options["additional_special_tokens"] = self.additional_special_tokens
        update_json_file(directory / "tokenizer_config.json", options)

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
        # Transformers would apply the adapter if PEFT is installed, and silently ignore it otherwise.
        has_adapter = find_adapter_config_file(model) is not None
    if has_adapter:
        raise InvalidInputError(f"model={model!r} has adapter_config.json; {_ADAPTER_ADVICE}")
    with _translate_errors(model):
        return transformers.AutoConfig.from_pretrained(model, trust_remote_code=False)


def load_generation_options(model: str) -> Options:
    """Return the content of the model's generation_config.json, which is optional."""
    with _translate_errors(model):
        path = cached_file(model, GENERATION_CONFIG_NAME, _raise_exceptions_for_missing_entries=False)
        return {} if path is None else dict(json.loads(Path(path).read_bytes()))


def update_json_file(path: Path, options: Options) -> None:
    """Set options in the JSON object at path, which is created if it is absent."""
    content = (json.loads(path.read_bytes()) if path.exists() else {}) | options
    path.write_text(json.dumps(content, indent=2, sort_keys=True) + "\n", encoding="utf-8")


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
    config = load_config(model)
    source = SourceTokenizer(
        tokenizer=tokenizer,
        special_tokens=special_tokens,
        additional_special_tokens=[
            token for token in wrapper.all_special_tokens if token not in special_tokens.values()
        ],
        start_token=_find_start_token(tokenizer, special_tokens, config),
        original_ids=None,
        chat_template=wrapper.chat_template,
        model_max_length=wrapper.model_max_length,
        call_options={name: getattr(wrapper, name) for name in _CALL_OPTION_NAMES},
    )
    if vocabulary_size is not None:
        chat_tokens = [
            token for token in wrapper.get_added_vocab() if token in str(source.chat_template or "")
        ]
        option_ids = list_token_ids(
            *select_token_options(config.to_dict()).values(),
            *select_token_options(load_generation_options(model)).values(),
        )
        option_tokens = [token for token, token_id in tokenizer.get_vocab().items() if token_id in option_ids]
        kept_tokens = [source.start_token, *wrapper.all_special_tokens, *chat_tokens, *option_tokens]
        trimmed = trim_vocabulary(tokenizer, vocabulary_size, kept_tokens, texts)
        source.tokenizer, source.original_ids = trimmed.tokenizer, trimmed.original_ids
    return source


def get_token_text(tokenizer: Tokenizer, token_id: int) -> str:
    """Return the spelling that `token_to_id` accepts. `id_to_token` normalizes that of an added token."""
    added_token = tokenizer.get_added_tokens_decoder().get(token_id)
    return str(tokenizer.id_to_token(token_id) if added_token is None else added_token.content)


def _find_start_token(tokenizer: Tokenizer, special_tokens: dict[str, str], config: ModelConfig) -> str:
    """Return the token that the tokenizer itself prepends, or else a declared BOS, or else the EOS."""
    prefix_ids, _ = find_added_token_ids(tokenizer)
    if len(prefix_ids) > 1:
        raise InvalidInputError(f"the tokenizer starts a text with token_ids={prefix_ids}; the limit is one")
    if prefix_ids:
        return get_token_text(tokenizer, prefix_ids[0])
    # Qwen declares its BOS only in config.json. An id there that is no special token is a class's default.
    declared = tokenizer.get_added_tokens_decoder().get(config.bos_token_id)
    default_token = declared.content if declared and declared.special else special_tokens["eos_token"]
    return special_tokens.get("bos_token", default_token)


def adapt_config(config: ModelConfig, generation_options: Options, source: SourceTokenizer) -> None:
    """Make config and generation_options describe the model that the job trains, in place."""
    token_ids = source.original_ids or source.tokenizer.get_vocab().values()
    if max(token_ids) >= config.vocab_size:
        raise InvalidInputError(
            f"the tokenizer has token_id={max(token_ids)}, but the model has vocab_size={config.vocab_size}"
        )
    config.tie_word_embeddings = False  # Servers train the head, while the embedding stays frozen.
    config.dtype = "float32"
    if source.original_ids is not None:
        config.vocab_size = len(source.original_ids)
        new_ids = {original_id: token_id for token_id, original_id in enumerate(source.original_ids)}
        config.update(renumber_token_options(config.to_dict(), new_ids))
        generation_options.update(renumber_token_options(generation_options, new_ids))


def write_export_files(
    directory: Path, model: str, config: ModelConfig, generation_options: Options, source: SourceTokenizer
) -> None:
    """Write what an export needs besides the weights. Call `adapt_config` first."""
    config.save_pretrained(directory)
    update_json_file(directory / GENERATION_CONFIG_NAME, generation_options)
    source.save_pretrained(directory)
    write_base_model(directory, identify_base_model(model))


def load_weights(model: str, original_ids: list[int] | None) -> dict[str, Tensor]:
    """Return the canonical weights of model, restricted to original_ids, with a centered head."""
    transformers.logging.disable_progress_bar()
    # For a model without safetensors weights, Transformers would send its name to an online conversion
    # service and load the unreviewed result. No parameter disables that.
    os.environ["DISABLE_SAFETENSORS_CONVERSION"] = "1"
    with _translate_errors(model):
        loaded: Any = transformers.AutoModelForCausalLM.from_pretrained(
            model,
            dtype="float32",
            attn_implementation="eager",
            use_safetensors=True,
            trust_remote_code=False,
            output_loading_info=True,
        )
    module, loading_info = loaded
    if any(".lora_" in name for name in loading_info["unexpected_keys"]):
        raise InvalidInputError(f"model={model!r} has LoRA tensors among its weights; {_ADAPTER_ADVICE}")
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
    except (
        OSError,
        AssertionError,
        ValueError,
        RuntimeError,
        SafetensorError,
        StrictDataclassError,
    ) as error:
        raise InvalidInputError(f"cannot load model={model!r}: {' '.join(str(error).split())}") from error
