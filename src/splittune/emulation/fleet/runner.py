"""Runs one shard of an emulated fleet in processes that cannot outlive the caller."""

import os
import subprocess
import sys
from collections.abc import Callable, Sequence

import msgspec

from splittune.common.errors import SplittuneError
from splittune.emulation.fleet.report import ShardReport
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.pool.processes import ProcessGroup

ShardMessage = int | str | ShardReport  # The number of acked steps so far, a fatal error, or the result.

# Thread pools do not survive a fork, and hundreds of devices share a few cores.
_SHARD_ENVIRONMENT = {
    "GEVENT_RESOLVER": "block",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "ORT_DISABLE_TELEMETRY": "1",
    "TOKENIZERS_PARALLELISM": "false",
}


def run_fleet(
    settings: FleetSettings,
    *,
    report_progress: Callable[[int], None] | None = None,
    cores: Sequence[int] = (),
) -> ShardReport:
    """Run the shard and return its report. Raises SplittuneError if it cannot start or finish.

    report_progress receives the number of acked steps several times a second; an exception that it raises
    kills the devices, which lose no acked step.
    """
    # gevent makes the client's blocking calls cooperative, and must start before `ssl` is imported.
    launcher = ("gevent.monkey", "--module") if settings.load_source == "precomputed_activations" else ()
    with ProcessGroup() as group:
        process = group.start_process(
            [sys.executable, "-m", *launcher, "splittune.emulation.fleet.shard"],
            cores=cores,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | _SHARD_ENVIRONMENT,
        )
        assert process.stdin is not None and process.stdout is not None
        with process.stdin:
            process.stdin.write(msgspec.json.encode(settings))
        with process.stdout:
            for message in map(msgspec.json.Decoder(ShardMessage).decode, process.stdout):
                if isinstance(message, ShardReport):
                    return message
                if isinstance(message, str):
                    raise SplittuneError(message)
                if report_progress is not None:
                    report_progress(message)
        raise SplittuneError(f"the fleet's parent process exited with code {process.wait()}")
