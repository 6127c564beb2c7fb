"""Errors that the command line reports as one line instead of a traceback."""


class SplittuneError(Exception):
    """An expected failure whose message names the cause."""


class InvalidInputError(SplittuneError):
    """A file, argument or setting is invalid."""
