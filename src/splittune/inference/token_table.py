"""The bytes of each token, ordered so that the tokens that start with the same bytes are adjacent."""

import bisect
import json
import re
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

_BYTE_TOKEN = re.compile(r"<0x([0-9A-F]{2})>")
_SENTENCEPIECE_SPACE = "\u2581"
# A byte-level tokenizer spells these bytes as themselves, and the others as the characters from U+0100 on.
_PRINTABLE_BYTES = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
_OTHER_BYTES = dict(enumerate(sorted(set(range(0x100)).difference(_PRINTABLE_BYTES)), 0x100))
_WORD_GROUP, _SPACE_GROUP, _TEXTLESS_GROUP = b"0", b"1", b"2"


class TokenQuery(NamedTuple):
    """Asks for the next token's probabilities: of a range of `TokenTable.order`, and of some other tokens."""

    start: int
    stop: int
    token_ids: tuple[int, ...] = ()


class Selection(NamedTuple):
    """The answer to a `TokenQuery`."""

    range_probability: float  # NaN if the logits are not finite.
    tokens: list[tuple[int, float]]  # The range's most likely tokens, then the query's, with probabilities.


class TokenTable:
    def __init__(self, texts: Sequence[bytes]) -> None:
        """texts has an element for each logit. That of a special or unused token is empty."""
        self.texts = texts
        keys = list(map(_get_key, texts))
        self._token_ids = sorted(range(len(texts)), key=keys.__getitem__)
        self._keys = sorted(keys)
        self.order = np.array(self._token_ids, np.int64)
        self.any_token = TokenQuery(0, len(texts))
        self.word_continuation = TokenQuery(0, bisect.bisect_left(self._keys, _SPACE_GROUP))
        self._any_text = TokenQuery(0, bisect.bisect_left(self._keys, _TEXTLESS_GROUP))

    @classmethod
    def from_tokenizer(cls, definition_json: str | bytes, vocabulary_size: int) -> Self:
        """Read the content of a `tokenizer.json`."""
        definition, texts = json.loads(definition_json), [b""] * vocabulary_size
        is_byte_level = '"ByteLevel"' in json.dumps(definition["decoder"])
        vocabulary = definition["model"]["vocab"]
        if isinstance(vocabulary, list):  # A unigram model lists tokens and scores.
            vocabulary = {token: token_id for token_id, (token, _) in enumerate(vocabulary)}
        for token, token_id in vocabulary.items():
            if is_byte_level:
                texts[token_id] = token.translate(_OTHER_BYTES).encode("latin-1", "replace")
            elif match := _BYTE_TOKEN.fullmatch(token):
                texts[token_id] = bytes.fromhex(match[1])
            else:
                texts[token_id] = token.replace(_SENTENCEPIECE_SPACE, " ").encode()
        for token in definition["added_tokens"]:
            if token["id"] < vocabulary_size:
                texts[token["id"]] = b"" if token["special"] else token["content"].encode()
        return cls(texts)

    def build_query(self, prefix: bytes) -> TokenQuery:
        """Return the range of the tokens that start with prefix, and the tokens that it starts with."""
        if not prefix:
            return self._any_text
        key, keys, token_ids = _get_key(prefix), self._keys, []
        for end in range(2, len(key)):  # A byte token can have the text of another token.
            token_ids += self._token_ids[bisect.bisect_left(keys, key[:end]) : bisect.bisect(keys, key[:end])]
        stop = bisect.bisect(keys, key + b"\xff\xff")  # No UTF-8 text has this byte.
        return TokenQuery(bisect.bisect_left(keys, key), stop, tuple(token_ids))


def _get_key(text: bytes) -> bytes:
    return ((_SPACE_GROUP if text[:1].isspace() else _WORD_GROUP) if text else _TEXTLESS_GROUP) + text
