"""A tokenizer in the terms of llama.cpp.

llama.cpp has a fixed set of tokenizer algorithms. Its own converter selects one by a hash of token ids, which
changes when a vocabulary is trimmed. This module selects it by the tokenizer's definition.
"""

import json
import re
from typing import Any

from gguf import GGUFWriter, TokenType

from splittune.model.families import UnsupportedModelError
from splittune.model.preparation.source_model import SourceTokenizer
from splittune.model.preparation.vocabulary import SENTENCEPIECE_SPACE, list_stages

_Definition = dict[str, Any]

_GPT2_PATTERN = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"
_DIGIT_PATTERN = r"\p{N}"
_WORD_PATTERN = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+"
_SPACE_PATTERN = r"\s*[\r\n]+|\s+(?!\S)|\s+"
_LLAMA3_PATTERN = _WORD_PATTERN + r"|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*|" + _SPACE_PATTERN
_QWEN2_PATTERN = _WORD_PATTERN + r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|" + _SPACE_PATTERN
_UPPER, _LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
_TEKKEN_PATTERN = "|".join(
    [
        r"[^\r\n\p{L}\p{N}]?" + f"{_UPPER}*{_LOWER}+",
        r"[^\r\n\p{L}\p{N}]?" + f"{_UPPER}+{_LOWER}*",
        r"\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*",
        _SPACE_PATTERN,
    ]
)
# (The patterns that split a text in turn, ignore_merges) -> the value of `tokenizer.ggml.pre`.
_PRE_TOKENIZER_NAMES = {
    ((_GPT2_PATTERN,), False): "gpt-2",
    ((_DIGIT_PATTERN, _GPT2_PATTERN), False): "smollm",
    ((_LLAMA3_PATTERN,), True): "llama-bpe",
    ((_LLAMA3_PATTERN,), False): "dbrx",
    ((_QWEN2_PATTERN,), False): "qwen2",
    ((_TEKKEN_PATTERN,), True): "tekken",
}
_SPACE_PREFIX = {"type": "Prepend", "prepend": SENTENCEPIECE_SPACE}
_SPACE_REPLACEMENT = {"type": "Replace", "pattern": {"String": " "}, "content": SENTENCEPIECE_SPACE}
_BYTE_TOKEN = re.compile(r"<0x[0-9A-F]{2}>")


def add_vocabulary(
    writer: GGUFWriter, source: SourceTokenizer, vocabulary_size: int, stop_ids: list[int]
) -> None:
    """Describe source in writer. Raises UnsupportedModelError if llama.cpp has no equivalent algorithm."""
    definition = json.loads(source.tokenizer.to_str())
    model = definition["model"]
    if model["type"] != "BPE" or model["continuing_subword_prefix"] or model["end_of_word_suffix"]:
        raise _build_error("model", "only byte-level and byte-fallback BPE tokenizers are supported")
    tokens, token_types = _list_tokens(definition, vocabulary_size)
    writer.add_token_list(tokens)
    writer.add_token_types(token_types)
    if model["byte_fallback"]:
        writer.add_tokenizer_model("llama")
        writer.add_add_space_prefix(_has_space_prefix(definition))
        writer.add_token_scores(_compute_merge_scores(tokens, token_types, model["merges"]))
    else:
        writer.add_tokenizer_model("gpt2")
        writer.add_tokenizer_pre(_select_pre_tokenizer(definition))
        # The key is required, and gguf omits an empty list. No byte is mapped to NUL.
        writer.add_token_merges([" ".join(pair) for pair in model["merges"]] or ["\0 \0"])

    start_id, end_id = source.get_delimiters()
    writer.add_bos_token_id(start_id)
    writer.add_eos_token_id(end_id)
    writer.add_add_bos_token(True)
    writer.add_add_eos_token(False)
    other_stop_ids = (token_id for token_id in stop_ids if token_id != end_id)
    for add_id, token_id in zip(
        (writer.add_eot_token_id, writer.add_eom_token_id), other_stop_ids, strict=False
    ):
        add_id(token_id)
    if isinstance(templates := source.chat_template, dict):
        writer.add_chat_template([{"name": name, "template": text} for name, text in templates.items()])
    elif templates:
        writer.add_chat_template(templates)


def _list_tokens(definition: _Definition, vocabulary_size: int) -> tuple[list[str], list[TokenType]]:
    """Return each id's text and type. A model may have more rows than its tokenizer has tokens."""
    tokens = [f"[PAD{token_id}]" for token_id in range(vocabulary_size)]
    token_types = [TokenType.UNUSED] * vocabulary_size
    has_byte_tokens = definition["model"]["byte_fallback"]
    for token, token_id in definition["model"]["vocab"].items():
        is_byte = has_byte_tokens and _BYTE_TOKEN.fullmatch(token)
        tokens[token_id], token_types[token_id] = token, TokenType.BYTE if is_byte else TokenType.NORMAL
    for added in definition["added_tokens"]:
        if not added["special"] and (added["lstrip"] or added["rstrip"] or added["single_word"]):
            raise _build_error("added_tokens", f"{added['content']!r} sets lstrip, rstrip or single_word")
        tokens[added["id"]] = added["content"]
        token_types[added["id"]] = TokenType.CONTROL if added["special"] else TokenType.USER_DEFINED
    return tokens, token_types


def _select_pre_tokenizer(definition: _Definition) -> str:
    # llama.cpp does not normalize. NFC leaves keyboard input unchanged, and Pythia and Qwen both have it.
    if list_stages(definition["normalizer"], "normalizers") not in ([], [{"type": "NFC"}]):
        raise _build_error("normalizer", json.dumps(definition["normalizer"]))
    stages = list_stages(definition["pre_tokenizer"], "pretokenizers")
    patterns: list[str] = []
    for stage in stages:
        match stage:
            case {"type": "ByteLevel", "add_prefix_space": False} if stage is stages[-1]:
                patterns += [_GPT2_PATTERN] if stage["use_regex"] else []
                if name := _PRE_TOKENIZER_NAMES.get((tuple(patterns), definition["model"]["ignore_merges"])):
                    return name
            case {"type": "Digits", "individual_digits": True}:
                patterns.append(_DIGIT_PATTERN)
            case {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}:
                patterns.append(pattern)
            case _:
                break
    raise _build_error("pre_tokenizer", json.dumps(stages))


def _has_space_prefix(definition: _Definition) -> bool:
    """Return whether a SentencePiece tokenizer starts a text with a space. It has two equivalent forms."""
    stages = [
        *list_stages(definition["normalizer"], "normalizers"),
        *list_stages(definition["pre_tokenizer"], "pretokenizers"),
    ]
    match stages:
        case [{"type": "Metaspace", "split": False} as stage] if stage["replacement"] == SENTENCEPIECE_SPACE:
            return bool(stage["prepend_scheme"] != "never")
    if stages not in ([_SPACE_REPLACEMENT], [_SPACE_PREFIX, _SPACE_REPLACEMENT]):
        raise _build_error("normalizer and pre_tokenizer", json.dumps(stages))
    return _SPACE_PREFIX in stages


def _compute_merge_scores(
    tokens: list[str], token_types: list[TokenType], merges: list[list[str]]
) -> list[float]:
    """Return scores in the order of merges. llama.cpp merges the pair whose result has the highest score."""
    pairs = {(left, right) for left, right in merges}
    normal_tokens = {
        token for token, kind in zip(tokens, token_types, strict=True) if kind == TokenType.NORMAL
    }
    for token in sorted(normal_tokens):
        for pair in ((token[:index], token[index:]) for index in range(1, len(token))):
            if normal_tokens.issuperset(pair) and pair not in pairs:
                raise _build_error("merges", f"they lack {pair}, which llama.cpp would merge into {token!r}")
    ranks: dict[str, int] = {}
    for left, right in merges:
        ranks.setdefault(left + right, len(ranks))
    return [-float(ranks.get(token, len(ranks))) for token in tokens]


def _build_error(component: str, detail: str) -> UnsupportedModelError:
    return UnsupportedModelError(f"llama.cpp has no equivalent of the tokenizer's {component}: {detail}")
