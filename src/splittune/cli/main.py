"""Subcommand discovery and error reporting.

Every public module of this package is a subcommand. Its docstring is the help text, and it defines
`add_arguments(parser)` and `run_command(arguments) -> int`. Only the selected module is imported.
Add a new one to COMMAND_GROUPS.
"""

import argparse
import ast
import contextlib
import importlib
import io
import logging
import os
import shutil
import signal
import sys
import textwrap
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from types import FrameType
from typing import Any, NoReturn

from splittune.common.errors import SplittuneError
from splittune.common.logs import configure_logging

# Each subcommand appears once, in the order of `splittune --help`.
COMMAND_GROUPS = {
    "Try it": "demo up generate-notes",
    "Set up a job": "prepare create-pool doctor compile-kernels",
    "Enroll devices": "enroll issue-enrollment-token enrollment-tokens move-device reset-device",
    "Train": "serve device",
    "Use the model": "export evaluate complete checkpoints pin",
    "Watch and control a pool": "status pause resume set extend revert revoke limit-site check-removal",
    "Change a pool's durability": "set-durability shrink",
    "Manage certificates": "rotate-certificate issue-balancer-certificate issue-monitor-credential",
    "Back up and recover": "backup restore confirm-access inspect-log recover-metadata upgrade-job",
    "Measure and check": "compare verify bench fleet merge-reports",
}
# They use PyTorch.
FULL_EXTRA_COMMANDS = ("bench", "compare", "demo", "evaluate", "export", "prepare", "upgrade-job")
_SERVER_INSTALL_COMMAND = "pip install '.[server]'"
# Commands that remove their partial output when they are interrupted.
_STAGING_COMMANDS = ("backup", "export", "prepare", "restore")
_SUMMARY_COLUMN = 21


class _HelpFormatter(argparse.ArgumentDefaultsHelpFormatter):
    """Shows a default only where an option has one."""

    def _get_help_string(self, action: argparse.Action) -> str | None:
        if action.default is False or action.default in (None, "", []):
            return action.help
        return super()._get_help_string(action)


class _Parser(argparse.ArgumentParser):
    """Reports a usage error as one line."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**{"formatter_class": _HelpFormatter, "allow_abbrev": False, **options})

    def error(self, message: str) -> NoReturn:
        self.exit(2, f"{self.prog}: error: {message} (see `{self.prog} --help`)\n")


def list_commands() -> dict[str, str]:
    """Return the help line of each subcommand without importing it."""
    return {
        path.stem.replace("_", "-"): (ast.get_docstring(ast.parse(path.read_bytes())) or "").split("\n")[0]
        for path in sorted(Path(__file__).parent.glob("[!_]*.py"))
        if path.stem != "main"
    }


def _format_command_groups(summaries: dict[str, str]) -> str:
    width = max(shutil.get_terminal_size().columns - 2, 2 * _SUMMARY_COLUMN)
    indent, lines = " " * _SUMMARY_COLUMN, []
    for title, names in COMMAND_GROUPS.items():
        lines.append(f"{title}:")
        for name in names.split():
            label = f"  {name}  ".ljust(_SUMMARY_COLUMN)
            if len(label) > _SUMMARY_COLUMN:
                lines.append(label.rstrip())
                label = indent
            lines += textwrap.wrap(summaries[name], width, initial_indent=label, subsequent_indent=indent)
        lines.append("")
    return "\n".join([*lines, "`splittune COMMAND --help` lists a command's options."])


def _configure_logging() -> None:
    configure_logging()
    # The demo and the benchmark report progress to a person, so their messages have no prefix.
    progress_logger = logging.getLogger("splittune.emulation")
    progress_logger.handlers, progress_logger.propagate = [logging.StreamHandler()], False


@contextlib.contextmanager
def _interrupt_on_signals() -> Iterator[None]:
    """Make SIGHUP, SIGINT and SIGTERM raise KeyboardInterrupt, unless the process ignores them."""

    def raise_interrupt(signal_number: int, frame: FrameType | None) -> None:
        if not isinstance(sys.exception(), KeyboardInterrupt):  # A second signal must not abort the cleanup.
            raise KeyboardInterrupt

    with contextlib.ExitStack() as stack:
        for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
            is_ignored = signal.getsignal(signal_number) == signal.SIG_IGN
            if not is_ignored and threading.current_thread() is threading.main_thread():
                stack.callback(signal.signal, signal_number, signal.signal(signal_number, raise_interrupt))
        yield


@contextlib.contextmanager
def _defer_pause_signals() -> Iterator[None]:
    """Keep SIGUSR1 and SIGUSR2 pending until `device` has handlers, because by default they terminate."""
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGUSR1, signal.SIGUSR2))
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def _dispatch_command(argv: Sequence[str]) -> int:
    summaries = list_commands()
    parser = _Parser(
        prog="splittune",
        usage="%(prog)s [-h] [--version] COMMAND ...",
        description="Fine-tune a model split between devices and servers.",
        epilog=_format_command_groups(summaries),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--version", action="store_true", dest="show_version", help="print the version")
    subparsers = parser.add_subparsers(prog="splittune", metavar="COMMAND", help=argparse.SUPPRESS)
    for name, summary in summaries.items():
        subparser = subparsers.add_parser(name, description=summary)
        if name in argv[:1]:
            module = importlib.import_module(f"splittune.cli.{name.replace('-', '_')}")
            module.add_arguments(subparser)
            subparser.set_defaults(run_command=module.run_command)
    arguments = parser.parse_args(argv)
    if arguments.show_version:
        from importlib.metadata import version

        print(f"splittune {version('splittune')}")
        return 0
    if "run_command" not in arguments:
        parser.print_help(sys.stderr)
        return 2
    _configure_logging()
    return int(arguments.run_command(arguments))


def main(argv: Sequence[str] | None = None) -> int:
    """Run the subcommand in argv and return its exit code."""
    argv = sys.argv[1:] if argv is None else argv
    # Spinning OpenMP threads make PyTorch several times slower whenever another process uses their cores.
    os.environ.setdefault("OMP_WAIT_POLICY", "passive")
    if isinstance(sys.stdout, io.TextIOWrapper):  # Its encoding may lack a character of a name or a note.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        with contextlib.ExitStack() as stack:
            if argv and argv[0] in _STAGING_COMMANDS:
                stack.enter_context(_interrupt_on_signals())
            elif argv and argv[0] == "device":
                stack.enter_context(_defer_pause_signals())
            return _dispatch_command(argv)
    except KeyboardInterrupt:
        print("splittune: interrupted", file=sys.stderr)
        return 128 + signal.SIGINT
    except BrokenPipeError:
        # The reader of stdout has exited. Without the redirection, the flush at exit would fail too.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 128 + signal.SIGPIPE
    except (SplittuneError, OSError) as error:
        message = " ".join(str(error).splitlines()) or type(error).__name__
    except ModuleNotFoundError as error:
        if error.name is None or error.name.startswith("splittune"):
            raise
        extra = "full" if argv[0] in FULL_EXTRA_COMMANDS else "server"
        message = (
            f"`{argv[0]}` needs the module {error.name}; install splittune with the `{extra}` extra "
            f"(in a checkout: {'make install' if extra == 'full' else _SERVER_INSTALL_COMMAND})"
        )
    print(f"splittune: error: {message}", file=sys.stderr)
    return 1
