"""The options with which `demo` and `bench` select their model."""

import argparse

from splittune.cli._values import parse_count
from splittune.emulation.model_choice import ModelChoice


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", default=ModelChoice.name, help="Hugging Face name or directory")
    parser.add_argument(
        "--vocabulary-size", type=parse_count, default=ModelChoice.vocabulary_size, help="tokens to keep"
    )


def get_model_choice(arguments: argparse.Namespace) -> ModelChoice:
    return ModelChoice(arguments.model, arguments.vocabulary_size)
