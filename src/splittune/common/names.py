"""The one spelling in which device ids and site names are issued, stored and compared."""

import unicodedata


def normalize_name(value: str) -> str:
    """Return value as an operator would type it: with composed accents and ordinary spaces."""
    return unicodedata.normalize("NFC", value).replace("\N{NO-BREAK SPACE}", " ")
