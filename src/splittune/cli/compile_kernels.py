"""Compile the server's kernels for this CPU now, so that the first `serve` does not wait for them."""

import argparse
import time

from splittune.common.errors import SplittuneError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "Run it as the server's user, with the server's NUMBA_CACHE_DIR. A server may be running."


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.engine.kernels.codegen.code_cache import get_storage_error
    from splittune.engine.precompilation import compile_kernels

    start_time = time.monotonic()
    compile_kernels()
    if error := get_storage_error():
        raise SplittuneError(error)
    print(f"The kernels are ready after {time.monotonic() - start_time:.0f} s.")
    return 0
