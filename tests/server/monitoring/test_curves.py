import asyncio
import time
from types import SimpleNamespace

import msgspec

from splittune.protocol.status import HeldoutPoint
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.server.monitoring.curves import HeldoutCurve


def test_servers_share_one_budget_for_heldout_evaluations(tmp_path):
    clock = SimpleNamespace(now=0)

    async def run_evaluations():
        async with SqliteMetadataStore(tmp_path / "db") as store:
            curves = [HeldoutCurve(store, lambda: clock.now) for _ in range(24)]
            for clock.now in range(0, 1500, 10):
                for curve in curves:
                    if await curve.claim_evaluation(clock.now):
                        point = HeldoutPoint(step_number=clock.now, version=0, loss=1.0)
                        await curve.append_point(point, 50.0)
            return len(curves[-1].points)

    assert asyncio.run(run_evaluations()) == 30


def test_claim_of_a_released_server_with_a_wrong_clock_does_not_stop_evaluations(tmp_path):
    points = [{"step_number": 1, "version": 1, "loss": 2.0}]
    state = {"format_version": 1, "next_evaluation_time": time.time() + 1e9, "points": points}

    async def claim_evaluation():
        async with SqliteMetadataStore(tmp_path / "db") as store:
            await store.put("heldout_curve", msgspec.msgpack.encode(state))
            curve = HeldoutCurve(store)
            return await curve.claim_evaluation(2), [point.loss for point in curve.points]

    assert asyncio.run(claim_evaluation()) == (True, [2.0])
