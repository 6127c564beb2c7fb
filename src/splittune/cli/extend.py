"""Raise the job's token budget, which also continues a finished job."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import parse_count
from splittune.common.errors import InvalidInputError
from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.protocol.control import SetTokenBudget


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--token-budget", type=parse_count, required=True, help="new total, including tokens already trained"
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    token_budget = arguments.token_budget
    with open_client(arguments) as client:
        current = client.get_version()
        _, current_budget = current.budget_changes[-1]
        if current_budget == UNLIMITED_TOKEN_BUDGET:
            raise InvalidInputError("the job has no token budget to raise; it trains until `splittune pause`")
        if token_budget < current_budget:
            raise InvalidInputError(
                f"token_budget={token_budget} is a total and must be at least the current {current_budget}"
            )
        result = client.execute_command(SetTokenBudget(token_budget, after_version=current.version))
    # result.token_count includes rehearsal, which does not spend the budget.
    message = f"The budget is {token_budget:,} tokens; `splittune status` shows how many are spent."
    print_result(arguments, result, message)
    return 0
