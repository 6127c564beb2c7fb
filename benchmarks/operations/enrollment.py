"""The duration of a fleet's enrollment with one token, and the latency of steps meanwhile.

    python -m benchmarks.operations.enrollment --load-generator [--enrollments 60000]

Each enrollment has its own TLS connection. `--enrollments 0` gives the latency without any.
"""

import argparse
import asyncio
import json
import math
import os
import resource
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import msgspec
import uvloop

from benchmarks.support.loaded_pool import add_load_arguments, start_loaded_pool
from splittune.common.credentials import Credential, create_client_context, read_credential
from splittune.operations.enrollment import issue_enrollment_token
from splittune.protocol.messages import EnrollRequest, IssuedCredential, Refusal

_FIGURE_NAMES = ("steps_per_second", "on_time_fraction", "ack_p50_seconds", "ack_p99_seconds")


def enroll_devices(
    url: str, token: Credential, indexes: range, concurrency: int, rate: float
) -> Counter[str]:
    """Return the number of responses of each kind. rate is that of all processes' arrivals."""
    address, context = urlsplit(url), create_client_context(token.ca_certificate)
    counts, pending_indexes, start_time = Counter[str](), iter(indexes), time.monotonic()

    async def send_request(body: bytes) -> IssuedCredential | Refusal:
        reader, writer = await asyncio.open_connection(address.hostname, address.port, ssl=context)
        head = f"POST /v1/enroll HTTP/1.1\r\nHost: pool\r\nAuthorization: {token.authorization}\r\n"
        writer.write(f"{head}Connection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        response = await reader.read()
        writer.close()
        return msgspec.msgpack.decode(response.partition(b"\r\n\r\n")[2], type=IssuedCredential | Refusal)

    async def enroll_in_turn(delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        for index in pending_indexes:
            await asyncio.sleep(start_time + index / rate - time.monotonic())
            body = msgspec.msgpack.encode(EnrollRequest(serial_number=f"SN{index}", secret=os.urandom(32)))
            while isinstance(reply := await send_request(body), Refusal):
                counts[reply.cause.value] += 1
                await asyncio.sleep(reply.retry_after_seconds)
            counts["credential"] += 1

    async def enroll_concurrently() -> None:
        await asyncio.gather(*(enroll_in_turn(2 * index / concurrency) for index in range(concurrency)))

    uvloop.run(enroll_concurrently())
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser)
    parser.add_argument("--enrollments", type=int, default=60_000)
    parser.add_argument("--concurrency", type=int, default=500, help="open enrollments for each server")
    parser.add_argument("--enrollment-rate", type=float, default=math.inf, help="arrivals a second")
    parser.add_argument("--duration-seconds", type=float, default=120, help="of the steps")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_loaded_pool(arguments, arguments.duration_seconds) as run:
        pool, path, count = run.pool, run.directory / "token.json", arguments.enrollments
        issue_enrollment_token(
            pool.secrets, run.client, path, site="north", device_limit=max(count, 1), lifetime_seconds=86_400
        )
        token, start_time, start_cpu_seconds = read_credential(path), time.monotonic(), run.get_cpu_seconds()
        with ProcessPoolExecutor(len(pool.urls)) as executor:
            futures = [
                executor.submit(
                    enroll_devices,
                    url,
                    token,
                    range(index, count, len(pool.urls)),
                    arguments.concurrency,
                    arguments.enrollment_rate,
                )
                for index, url in enumerate(pool.urls)
            ]
            result: dict[str, object] = {"responses": sum((future.result() for future in futures), Counter())}
        result["enrollment_seconds"] = round(time.monotonic() - start_time, 1)
        result["cpu_seconds"] = run.count_cpu_seconds_since(start_cpu_seconds)
        [stage] = run.wait_for_fleet()["stages"]
        result["counted_devices"] = run.client.list_enrollment_tokens()[0].device_count
        print(json.dumps(result | {name: stage[name] for name in _FIGURE_NAMES}))


if __name__ == "__main__":
    main()
