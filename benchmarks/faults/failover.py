"""Measure the time from a server's failure to the next epoch's first commit.

python -m benchmarks.faults.failover
"""

import argparse
import asyncio
import json
import time
from collections.abc import Callable
from functools import partial

from benchmarks.support.loaded_pool import LoadedPool, add_load_arguments, start_loaded_pool
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, decode_record

_SETTLE_SECONDS = 4.0


async def measure_failover(run: LoadedPool, inject_fault: Callable[[], None]) -> dict[str, float]:
    settings = EtcdSettings(endpoints=run.etcd.endpoints, prefix="", compaction_interval_seconds=None)
    async with EtcdMetadataStore(settings) as store:

        async def read_record() -> PoolRecord:
            [value] = [
                value for key, value in (await store.get_prefix("/")).items() if key.endswith(POOL_KEY)
            ]
            return decode_record(value)

        epoch, start_time = (await read_record()).epoch, time.monotonic()
        inject_fault()
        while (record := await read_record()).commit_epoch <= epoch:
            await asyncio.sleep(0.01)
        return {"seconds": round(time.monotonic() - start_time, 2), "epoch_count": record.epoch - epoch}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.set_defaults(servers=7, devices=60, rate=40.0, load_generator=True)
    with start_loaded_pool(parser.parse_args(), duration_seconds=600) as run:
        processes = [server.get_process() for server in run.pool.servers]
        for name, inject_fault in (
            ("coordinator killed", processes[0].kill),
            ("coordinator paused", partial(run.pool.pause_server, 1)),
            ("server killed", processes[-1].kill),
            ("coordinator killed", processes[2].kill),
        ):
            time.sleep(_SETTLE_SECONDS)
            print(json.dumps({"fault": name} | asyncio.run(measure_failover(run, inject_fault))), flush=True)
        run.pool.kill_server(1)


if __name__ == "__main__":
    main()
