"""The token ids in a model's config.json and generation_config.json, such as its stop tokens."""

from collections.abc import Mapping
from typing import Any

from splittune.common.errors import InvalidInputError

Options = dict[str, Any]

_LIST_OPTION_NAMES = ("bad_words_ids", "begin_suppress_tokens", "suppress_tokens")


def select_token_options(options: Options) -> Options:
    """Return the options whose values are token ids, or lists of them at any depth."""
    return {
        name: value
        for name, value in options.items()
        if name.endswith("_token_id") or name in _LIST_OPTION_NAMES
    }


def list_token_ids(*values: Any) -> list[int]:
    """Return the distinct ids in the values of token options, in the order of their first occurrence."""
    token_ids: list[int] = []
    for value in values:
        if value is not None:
            token_ids += list_token_ids(*value) if isinstance(value, list) else [value]
    return list(dict.fromkeys(token_ids))


def renumber_token_options(options: Options, new_ids: Mapping[int, int]) -> Options:
    """Return the token options with new_ids. An id that new_ids lacks, such as -1, is removed."""
    if options.get("sequence_bias"):
        raise InvalidInputError("vocabulary_size cannot be used with a model that sets sequence_bias")

    def renumber_value(value: Any) -> Any:
        if not isinstance(value, list):
            return new_ids.get(value)
        # A sequence is removed as a whole, since its part in bad_words_ids would forbid other words.
        items = map(renumber_value, (item for item in value if new_ids.keys() >= {*list_token_ids(item)}))
        return [item for item in items if item is not None]

    return {name: renumber_value(value) for name, value in select_token_options(options).items()}
