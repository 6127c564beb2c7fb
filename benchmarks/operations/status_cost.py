"""Measures the CPU time that one status or Prometheus request costs the servers of a large pool.

python -m benchmarks.operations.status_cost

The collector, statistics and ledger are real; peers, etcd and the history answer at once.
"""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np

from splittune.job.pool_settings import PoolSettings
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.durability import DEFAULT_POOL_POLICY
from splittune.replication.interface import MemberInfo, MemberState, MemberStatus
from splittune.replication.state.ledger import Ledger
from splittune.server.api.metrics import encode_metrics
from splittune.server.monitoring.curves import HeldoutCurve
from splittune.server.monitoring.reports import ServerReporter
from splittune.server.monitoring.server_registry import ServerRegistry
from splittune.server.monitoring.status import StatusCollector
from splittune.server.statistics.counters import ServerStatistics
from tests.support.rounds import ScoredStep, commit_round

MEMBER_COUNT, ROUND_STEP_COUNT, DEVICE_COUNT, SERVER_STEPS_PER_SECOND = 24, 6_000, 60_000, 460
POLL_SECONDS = 2  # Of the dashboard.
INFOS = [
    MemberInfo(member_id=f"server-{index}", incarnation="", peer_address="", url="", zone="")
    for index in range(MEMBER_COUNT)
]


class Server:
    """One server's statistics, under uneven traffic on a simulated clock."""

    def __init__(self, site_count: int) -> None:
        self.now, self._rng = 0.0, random.Random(0)
        self._site_weights = [1 / rank for rank in range(1, site_count + 1)]
        self.statistics = ServerStatistics(PoolSettings(), lambda: self.now)
        for version in range(8):
            self.statistics.record_version(version, version * ROUND_STEP_COUNT)

    def sample_sites(self, count: int) -> list[str]:
        indexes = self._rng.choices(range(len(self._site_weights)), self._site_weights, k=count)
        return [f"site-{index}" for index in indexes]

    def record_acks(self, duration_seconds: int) -> None:
        for site in self.sample_sites(duration_seconds * SERVER_STEPS_PER_SECOND):
            self.now += 1 / SERVER_STEPS_PER_SECOND
            version = self._rng.randrange(7)
            self.statistics.record_ack(
                site,
                SimpleNamespace(staleness=7 - version, scored_version=7),
                self._rng.uniform(0.6, 1.5),
                self._rng.lognormvariate(0, 0.7),
            )


def build_reporter(server: Server) -> ServerReporter:
    ledger = Ledger("job", 10**12)
    for round_index in range(DEVICE_COUNT // ROUND_STEP_COUNT):
        steps = [
            ScoredStep(f"device-{round_index}-{index}", site, 2.0, scalar=index, linearized_scalar=index)
            for index, site in enumerate(server.sample_sites(ROUND_STEP_COUNT))
        ]
        commit_round(ledger, steps)

    async def read_steps(first_step_number: int, count: int):
        return ledger.last_records[:count]

    status = MemberStatus(
        **dict.fromkeys(("epoch", "version", "snapshot_version", "copy_count", "aborted_round_count"), 3),
        committed_version=0,
        committed_step_count=0,
        member_id=INFOS[0].member_id,
        pool_id="pool",
        state=MemberState.SERVING,
        detail="",
        members=INFOS,
        registered_members=INFOS,
        policy=DEFAULT_POOL_POLICY.current,
        has_full_history=True,
    )
    history = SimpleNamespace(read_steps=read_steps)
    repair = SimpleNamespace(missing_step_count=0, copy_count=3, gaps=[])
    capacity = SimpleNamespace(round_token_budget=1, tokens_per_second=1.0)
    settings = SimpleNamespace(thread_count=8, product_types=SimpleNamespace(name="int8"))
    return ServerReporter(
        release="",
        member=SimpleNamespace(
            ledger=ledger,
            history=history,
            history_repair=repair,
            is_serving=True,
            describe_unmet_policy=lambda: "",
            get_status=lambda: status,
        ),
        scheduler=SimpleNamespace(queue=[], capacity=capacity, is_draining=False),
        statistics=server.statistics,
        trainer=SimpleNamespace(engine=SimpleNamespace(settings=settings)),
        network=SimpleNamespace(sent_bytes=0),
        front_end=SimpleNamespace(get_resident_bytes=int, count_connections=int),
    )


async def measure_requests(site_count: int) -> None:
    server, bodies, milliseconds = Server(site_count), {}, defaultdict(list)
    reporter = build_reporter(server)

    @contextlib.contextmanager
    def record_time(name: str):
        start_time = time.process_time()
        yield
        milliseconds[name].append(1000 * (time.process_time() - start_time))

    @contextlib.asynccontextmanager
    async def send_request(method, info, path, timeout_seconds):
        yield SimpleNamespace(read=lambda: asyncio.sleep(0, bodies[info.member_id]))

    metadata = mock.Mock(get=mock.AsyncMock(return_value=None), get_prefix=mock.AsyncMock(return_value={}))
    collector = StatusCollector(
        SimpleNamespace(job_id="job", pool=PoolSettings(), training=TrainingSettings()),
        INFOS[0],
        reporter,
        SimpleNamespace(send_request=send_request),
        HeldoutCurve(metadata),
        ServerRegistry(metadata),
    )
    server.record_acks(60)
    for _ in range(20):
        server.record_acks(POLL_SECONDS)
        with record_time("each server's report"):
            report = reporter.build_report()
            msgspec.msgpack.encode(report)
        for info in INFOS:
            report.member_id = info.member_id
            bodies[info.member_id] = msgspec.msgpack.encode(report)
        with record_time("collection"):
            status = await collector.collect_status()
        with record_time("JSON"):
            document = msgspec.json.encode(status)
        with record_time("Prometheus text"):
            encode_metrics(status)
    figures = ", ".join(f"{name} {np.median(values):.1f} ms" for name, values in milliseconds.items())
    report_bytes = len(bodies[INFOS[1].member_id])
    print(f"{site_count} sites: {figures}; report {report_bytes // 1000} kB, JSON {len(document) // 1000} kB")


if __name__ == "__main__":
    for count in (48, 200, 5_000):
        asyncio.run(measure_requests(count))
