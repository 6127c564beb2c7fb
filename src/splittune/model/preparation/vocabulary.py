"""Vocabulary trimming for BPE tokenizers.

The trimmed tokenizer keeps every byte token, so it round-trips the same texts as the original, and
the parts of every kept token, so a word whose tokens are all kept is tokenized as before.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from tokenizers import Tokenizer, pre_tokenizers

from splittune.common.errors import InvalidInputError

_ENCODE_BATCH_SIZE = 10_000
SENTENCEPIECE_SPACE = "\u2581"


@dataclass(frozen=True, kw_only=True)
class TrimmedVocabulary:
    tokenizer: Tokenizer
    original_ids: list[int]  # Ascending; the index is the token's new id.


def trim_vocabulary(
    tokenizer: Tokenizer, vocabulary_size: int, special_tokens: Collection[str], texts: Sequence[str] = ()
) -> TrimmedVocabulary:
    """Keep vocabulary_size tokens: special_tokens, bytes, those most used in texts, then the lowest ids."""
    definition = json.loads(tokenizer.to_str())
    token_ids: dict[str, int] = tokenizer.get_vocab()
    kept_tokens = (_list_byte_tokens(definition) | set(special_tokens)) & token_ids.keys()
    if not len(kept_tokens) <= vocabulary_size <= len(token_ids):
        raise InvalidInputError(
            f"vocabulary_size={vocabulary_size} must be between {len(kept_tokens)} (the byte and special "
            f"tokens) and {len(token_ids)} (the whole vocabulary)"
        )

    token_parts: defaultdict[str, list[str]] = defaultdict(list)
    for left, right in definition["model"]["merges"]:
        token_parts[left + right] += (left, right)
    use_counts = _count_token_uses(tokenizer, texts, token_parts)
    for token in sorted(token_ids, key=lambda token: (-use_counts[token], token_ids[token])):
        if len(kept_tokens) == vocabulary_size:
            break
        missing_tokens = _find_missing_tokens(token, token_parts, kept_tokens)
        if len(kept_tokens) + len(missing_tokens) <= vocabulary_size:
            kept_tokens |= missing_tokens

    ordered_tokens = sorted(kept_tokens, key=token_ids.__getitem__)
    return TrimmedVocabulary(
        tokenizer=_build_tokenizer(definition, ordered_tokens),
        original_ids=[token_ids[token] for token in ordered_tokens],
    )


def _list_byte_tokens(definition: Mapping[str, Any]) -> set[str]:
    """Return the tokens that suffice to encode any text."""
    model = definition["model"]
    if model["type"] == "BPE" and not (model["continuing_subword_prefix"] or model["end_of_word_suffix"]):
        if model["byte_fallback"]:
            return {f"<0x{value:02X}>" for value in range(256)} | {SENTENCEPIECE_SPACE}
        stages = list_stages(definition["pre_tokenizer"], "pretokenizers")
        if any(stage["type"] == "ByteLevel" for stage in stages):
            return set(pre_tokenizers.ByteLevel.alphabet())
    raise InvalidInputError(
        "vocabulary_size needs a byte-level or byte-fallback BPE tokenizer; "
        f"omit it to keep this {model['type']} tokenizer whole"
    )


def list_stages(component: dict[str, Any] | None, sequence_key: str) -> list[dict[str, Any]]:
    """Return the stages of a tokenizer component that is absent, single or a Sequence."""
    return [] if component is None else list(component.get(sequence_key, [component]))


def _count_token_uses(
    tokenizer: Tokenizer, texts: Sequence[str], token_parts: Mapping[str, list[str]]
) -> Counter[str]:
    """Count each token's occurrences in texts, inside longer tokens too: the tokens that its merge saves."""
    id_counts: Counter[int] = Counter()
    for start in range(0, len(texts), _ENCODE_BATCH_SIZE):
        batch = list(texts[start : start + _ENCODE_BATCH_SIZE])
        for encoding in tokenizer.encode_batch_fast(batch, add_special_tokens=False):
            id_counts.update(encoding.ids)
    use_counts = Counter({token: id_counts[token_id] for token, token_id in tokenizer.get_vocab().items()})
    for token in sorted(token_parts, key=len, reverse=True):
        for part in token_parts[token]:
            use_counts[part] += use_counts[token]
    return use_counts


def _find_missing_tokens(token: str, token_parts: Mapping[str, list[str]], kept_tokens: set[str]) -> set[str]:
    """Return token and its transitive parts, without kept_tokens."""
    missing_tokens: set[str] = set()
    pending_tokens = [token]
    while pending_tokens:
        candidate = pending_tokens.pop()
        if candidate not in kept_tokens and candidate not in missing_tokens:
            missing_tokens.add(candidate)
            pending_tokens += token_parts.get(candidate, [])
    return missing_tokens


def _build_tokenizer(definition: dict[str, Any], tokens: Sequence[str]) -> Tokenizer:
    """Restrict definition to tokens in place, numbering them consecutively, and load it."""
    new_ids = {token: token_id for token_id, token in enumerate(tokens)}
    model = definition["model"]
    model["vocab"] = new_ids
    model["merges"] = [
        [left, right] for left, right in model["merges"] if {left, right, left + right} <= new_ids.keys()
    ]
    definition["added_tokens"] = [
        added_token | {"id": new_ids[added_token["content"]]}
        for added_token in definition["added_tokens"]
        if added_token["content"] in new_ids
    ]
    for processor in list_stages(definition["post_processor"], "processors"):
        for special_token in processor.get("special_tokens", {}).values():
            special_token["ids"] = [new_ids[token] for token in special_token["tokens"]]
    return Tokenizer.from_str(json.dumps(definition))
