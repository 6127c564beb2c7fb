"""List the enrollment tokens, or revoke one."""

import argparse
import time
from datetime import UTC, datetime

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.common.errors import InvalidInputError
from splittune.protocol.enrollment import EnrollmentToken, EnrollmentTokenList, RevokeEnrollmentToken


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--revoke", metavar="TOKEN_ID", help="let this token enroll no further device")
    parser.add_argument(
        "--reset-devices",
        action="store_true",
        help="with --revoke: also invalidate the credentials of its devices, which can then enroll again",
    )
    parser.add_argument(
        "--allow-unknown-token",
        action="store_true",
        help="with --revoke: accept a token that is newer than the pool's backup or access rules",
    )
    add_operator_arguments(parser)


def describe_token(token: EnrollmentToken) -> str:
    if token.is_placeholder:
        state = "revoked" if token.is_revoked else "enrolls no device in this pool"
        return f"Token {token.token_id}: from an earlier pool, {token.device_count:,} devices, {state}"
    expiry = f"{datetime.fromtimestamp(token.expiry_seconds, UTC):%Y-%m-%d %H:%M} UTC"
    state = f"{'expired' if token.expiry_seconds <= time.time() else 'expires'} {expiry}"
    return (
        f"Token {token.token_id}: site {token.site!r}, {token.device_count:,} of {token.device_limit:,} "
        f"devices, {'revoked' if token.is_revoked else state}"
    )


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.reset_devices and arguments.revoke is None:
        raise InvalidInputError("--reset-devices requires --revoke")
    with open_client(arguments) as client:
        if arguments.revoke is not None:
            client.execute_command(
                RevokeEnrollmentToken(
                    arguments.revoke, arguments.reset_devices, arguments.allow_unknown_token
                )
            )
        tokens = [
            token for token in client.list_enrollment_tokens() if arguments.revoke in (None, token.token_id)
        ]
    text = "\n".join(map(describe_token, tokens)) or "The pool has no enrollment token."
    print_result(arguments, EnrollmentTokenList(tokens), text)
    return 0
