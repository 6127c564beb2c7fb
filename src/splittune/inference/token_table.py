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
_WORD_GROUP, _SPACE_GROUP, _TEXTLESS_GROUP = range(3)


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
        self._token_ids = sorted(range(len(texts)), key=self._get_token_key)
        self.order = np.array(self._token_ids, np.int64)
        self.any_token = TokenQuery(0, len(texts))
        self.word_continuation = TokenQuery(0, self._find_index((_SPACE_GROUP, b"")))
        self._any_text = TokenQuery(0, self._find_index((_TEXTLESS_GROUP, b"")))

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
        group, _ = key = _get_key(prefix)
        token_ids = []
        for length in range(1, len(prefix)):
            index = self._find_index((group, prefix[:length]))
            stop = self._find_index((group, prefix[:length] + b"\0"))
            token_ids += self._token_ids[index:stop]  # A byte token can have the text of another token.
        stop = self._find_index((group, prefix + b"\xff\xff"))  # No UTF-8 text has this byte.
        return TokenQuery(self._find_index(key), stop, tuple(token_ids))

    def _get_token_key(self, token_id: int) -> tuple[int, bytes]:
        return _get_key(self.texts[token_id])

    def _find_index(self, key: tuple[int, bytes]) -> int:
        return bisect.bisect_left(self._token_ids, key, key=self._get_token_key)


def _get_key(text: bytes) -> tuple[int, bytes]:
    return (_SPACE_GROUP if text[:1].isspace() else _WORD_GROUP) if text else _TEXTLESS_GROUP, text
