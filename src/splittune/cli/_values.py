"""Argument types that reject out-of-range values."""

import argparse
import math
import re
import tomllib

from splittune.protocol.messages import WeightKind


def parse_count(text: str) -> int:
    """Parse an integer of at least 1."""
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} must be a positive integer")
    return int(text)


def parse_index(text: str) -> int:
    """Parse an integer of at least 0."""
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} must be a non-negative integer")
    return int(text)


def parse_positive_number(text: str) -> float:
    """Parse a finite number greater than 0."""
    if not 0 < _parse_float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} must be a positive number")
    return float(text)


def parse_duration(text: str) -> float:
    """Parse a finite number of at least 0."""
    if not 0 <= _parse_float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} must be a non-negative number")
    return float(text)


def parse_assignment(text: str) -> tuple[str, object]:
    """Parse a setting's full name and its TOML value."""
    match = re.fullmatch(r"([\w.]+)=(.+)", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"{text!r} must have the form SECTION.NAME=VALUE")
    try:
        return match[1], tomllib.loads(f"value = {match[2]}")["value"]
    except tomllib.TOMLDecodeError:
        return match[1], match[2]  # A string needs no quotes.


def _parse_float(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        return math.nan


def add_weights_argument(parser: argparse.ArgumentParser, help_text: str) -> None:
    parser.add_argument("--weights", type=WeightKind, choices=list(WeightKind), help=help_text)
