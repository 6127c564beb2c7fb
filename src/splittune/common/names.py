"""The one spelling in which device ids and site names are issued, stored and compared."""

import re
import unicodedata

_SPACES = re.compile("[\u00a0\u2000-\u200a\u202f\u205f\u3000]")
# Persian and the Indic scripts spell words with these. After an ASCII character they are a mistake.
_JOINERS = re.compile("(?<=[^\x00-\x7f])[\N{ZERO WIDTH NON-JOINER}\N{ZERO WIDTH JOINER}]")


def normalize_name(value: str) -> str:
    """Return value as an operator would type it: with composed accents and ordinary spaces."""
    return value if value.isascii() else _SPACES.sub(" ", unicodedata.normalize("NFC", value))


def is_printable_name(value: str) -> bool:
    return _JOINERS.sub("", value).isprintable()
