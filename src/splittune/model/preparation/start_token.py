"""The special tokens that a tokenizer adds around a text."""

import itertools
import json
from typing import Any

from tokenizers import Tokenizer

from splittune.model.preparation.vocabulary import list_stages

_Template = list[dict[str, Any]]


def find_added_token_ids(tokenizer: Tokenizer) -> tuple[list[int], list[int]]:
    """Return the ids that tokenizer adds before a text, and those that it adds after it."""
    encoding = tokenizer.encode("short pick")
    mask = encoding.special_tokens_mask
    return encoding.ids[: mask.index(0)], encoding.ids[len(mask) - mask[::-1].index(0) :]


def set_start_token(tokenizer: Tokenizer, token: str, token_id: int) -> Tokenizer:
    """Return a tokenizer that starts each text with token, and otherwise equals tokenizer.

    The template names the token by its text, from which converters such as gguf recognize the bos_token.
    """
    definition = json.loads(tokenizer.to_str())  # A template's string syntax cannot spell every token.
    stages = list_stages(definition["post_processor"], "processors")
    processor = next((stage for stage in stages if stage["type"] == "TemplateProcessing"), None)
    if processor is None:
        if find_added_token_ids(tokenizer)[0] == [token_id]:
            return tokenizer
        first, second = ({"Sequence": {"id": name, "type_id": index}} for index, name in enumerate("AB"))
        processor = {
            "type": "TemplateProcessing",
            "single": [first],
            "pair": [first, second],
            "special_tokens": {},
        }
        stages = [*(stage for stage in stages if stage["type"] == "ByteLevel"), processor]
    old_name = processor["single"][0].get("SpecialToken", {}).get("id")
    for kind in ("single", "pair"):
        processor[kind] = _replace_prefixes(processor[kind], old_name, token)
    processor["special_tokens"][token] = {"id": token, "ids": [token_id], "tokens": [token]}
    definition["post_processor"] = (
        stages[0] if len(stages) == 1 else {"type": "Sequence", "processors": stages}
    )
    return Tokenizer.from_str(json.dumps(definition))


def _replace_prefixes(template: _Template, old_name: str | None, name: str) -> _Template:
    """Rename the token old_name wherever it precedes a text. If it is None, start template with name."""
    if old_name is None:
        return [{"SpecialToken": {"id": name, "type_id": 0}}, *template]
    for item, next_item in itertools.pairwise(template):
        if "Sequence" in next_item and item.get("SpecialToken", {}).get("id") == old_name:
            item["SpecialToken"]["id"] = name
    return template
