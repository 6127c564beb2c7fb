"""A real status collector, whose member, peers and metadata store the test controls, in virtual time."""

import asyncio
import contextlib
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.operations import status_cost
from splittune.cli._status_text import format_pool_status
from splittune.job.pool_settings import PoolSettings
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.control import SetPinnedCheckpoint
from splittune.protocol.messages import Refusal, RefusalCause
from splittune.replication.interface import MemberState
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.state.ledger import LedgerUpdate
from splittune.server.api.metrics import encode_metrics
from splittune.server.monitoring.curves import HeldoutCurve
from splittune.server.monitoring.server_registry import ServerRegistry
from splittune.server.monitoring.status import StatusCollector
from splittune.server.statistics.counters import ServerStatistics
from tests.server.api.test_metrics import EXAMPLE_DIRECTORY, get_values
from tests.simulation.event_loop import VirtualTimeLoop
from tests.support.programs import run_program
from tests.support.rounds import ScoredStep, commit_round

INFOS = status_cost.INFOS[:3]


class Server:
    """The first of three members. The others report what it does, unless they are in silent_ids."""

    def __init__(self):
        self.reporter = status_cost.build_reporter(status_cost.Server(1))
        self.reporter.statistics = ServerStatistics(PoolSettings(), asyncio.get_running_loop().time)
        self.member, self.silent_ids = self.reporter.member, set()
        self.peer_fields = {}  # In which the others' reports differ.
        self.member_status = replace(self.member.get_status(), members=INFOS, registered_members=INFOS)
        self.member.get_status = lambda: self.member_status
        self.metadata = mock.AsyncMock(**{"get.return_value": None, "get_prefix.return_value": {}})
        self.collector = StatusCollector(
            SimpleNamespace(job_id="job", pool=PoolSettings(), training=TrainingSettings()),
            INFOS[0],
            self.reporter,
            self,
            HeldoutCurve(self.metadata),
            ServerRegistry(self.metadata),
        )
        self.task = asyncio.create_task(self.collector.publish_server_record())

    @contextlib.asynccontextmanager
    async def send_request(self, method, info, path, timeout_seconds):
        if info.member_id in self.silent_ids:
            await asyncio.sleep(timeout_seconds)
            raise TimeoutError
        report = replace(self.reporter.build_report(), member_id=info.member_id, **self.peer_fields)
        body = msgspec.msgpack.encode(report)
        yield SimpleNamespace(read=lambda: asyncio.sleep(0, body))

    def lose_peers(self):
        self.silent_ids, self.member.is_serving = {"server-1", "server-2"}, False
        self.member_status = replace(self.member_status, state=MemberState.CATCHING_UP)

    async def list_warning_kinds(self):
        return [warning.kind for warning in (await self.collector.collect_status()).warnings]


@pytest.fixture
def run_with_server(monkeypatch):
    def run_scenario(scenario):
        async def start_server():
            await scenario(Server())

        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            runner.run(start_server())

    monkeypatch.setattr(status_cost, "DEVICE_COUNT", 0)
    monkeypatch.setattr(
        asyncio, "to_thread", lambda function, *arguments: asyncio.sleep(0, function(*arguments))
    )
    return run_scenario


@pytest.mark.parametrize(
    ("is_pool_committing", "is_store_reachable"),
    [
        (True, True),
        pytest.param(
            True, False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/0722")
        ),
        (False, True),
    ],
)
def test_server_without_peers_warns_of_a_stall_only_if_the_store_shows_one(
    run_with_server, is_pool_committing, is_store_reachable
):
    @run_with_server
    async def request_steps(server):
        server.lose_peers()
        server.metadata.get.side_effect = None if is_store_reachable else MetadataUnavailableError
        for step_count in range(10):
            server.reporter.statistics.record_step_request()
            if is_pool_committing and is_store_reachable:
                server.member_status = replace(server.member_status, committed_step_count=step_count)
            await asyncio.sleep(4)
        assert ("stall" in await server.list_warning_kinds()) == (not is_pool_committing)


@pytest.mark.parametrize("is_pool_committing", [True, False])
def test_partitioned_server_fires_the_stall_alert_only_if_the_others_commit_nothing(
    run_with_server, tmp_path, is_pool_committing
):
    """Evaluates the shipped rules on the metrics of both sides, at every scrape."""
    series = defaultdict(list)

    @run_with_server
    async def scrape_servers(isolated):
        servers = {"isolated": isolated, "other": Server()}
        isolated.lose_peers()
        isolated.metadata.get.side_effect = MetadataUnavailableError
        for index in range(40):
            next_scrape = asyncio.create_task(asyncio.sleep(15))
            step_count = 100 + index * is_pool_committing
            servers["other"].member_status = replace(
                servers["other"].member_status, committed_step_count=step_count
            )
            isolated.reporter.statistics.record_step_request()
            for name, server in servers.items():
                status = await server.collector.collect_status()
                for metric, labels in ("committed_steps", {}), ("warnings", {"kind": "stall"}):
                    [value] = get_values(encode_metrics(status).decode(), metric, **labels)
                    selector = ",".join(
                        f'{key}="{text}"' for key, text in {"instance": name, **labels}.items()
                    )
                    series[f"splittune_{metric}{{{selector}}}"].append(str(value))
                messages = [warning.message for warning in status.warnings if warning.kind == "stall"]
                assert all("as far as this server can tell" in message for message in messages)
            await next_scrape

    first_seconds = 0 if is_pool_committing else 180
    check_alert(tmp_path, "SplittuneStalled", series, first_seconds, is_firing=not is_pool_committing)


def check_alert(directory, name, series, first_seconds, *, is_firing):
    """Evaluate the shipped rules on 10 minutes of series, and check the alert at every scrape."""
    firing_samples = [{"labels": "{}", "value": 1}] if is_firing else []
    expression = f'count(ALERTS{{alertname="{name}",alertstate="firing"}})'
    test = {
        "interval": "15s",
        "input_series": [{"series": key, "values": " ".join(values)} for key, values in series.items()],
        "promql_expr_test": [
            {"expr": expression, "eval_time": f"{seconds}s", "exp_samples": firing_samples}
            for seconds in range(first_seconds, 600, 15)
        ],
    }
    document = {
        "rule_files": [str(EXAMPLE_DIRECTORY / "alerts.yml")],
        "evaluation_interval": "15s",
        "tests": [test],
    }
    (directory / "test.yml").write_bytes(msgspec.json.encode(document))
    assert "SUCCESS" in run_program("promtool", "test", "rules", "test.yml", cwd=directory)


@pytest.mark.parametrize("kind", ["missing_history", "missing_checkpoint"])
@pytest.mark.parametrize(
    ("targets", "is_firing"),
    [  # Each target's warning, and the number of serving servers that it sees.
        ([(1, 0), (0, 4)], False),
        ([(0, 0), (1, 4)], True),
        ([(1, 0), (0, 0)], True),
        ([(1, 5), (1, 5)], True),
    ],
)
def test_missing_data_alert_does_not_fire_if_a_serving_pool_has_the_data(tmp_path, kind, targets, is_firing):
    series = {}
    for index, (warning_count, serving_count) in enumerate(targets):
        series[f'splittune_warnings{{instance="{index}",kind="{kind}"}}'] = [str(warning_count)] * 40
        series[f'splittune_serving_servers{{instance="{index}"}}'] = [str(serving_count)] * 40
    check_alert(tmp_path, "SplittuneMissingData", series, 120, is_firing=is_firing)


def test_partitioned_server_does_not_claim_that_no_server_holds_the_history(run_with_server):
    @run_with_server
    async def collect_status(server):
        server.lose_peers()
        server.member_status = replace(server.member_status, state=MemberState.RECONFIGURING)
        server.member.history_repair.has_starting_peer = False
        server.member.history_repair.missing_step_count = 7
        server.metadata.get.side_effect = MetadataUnavailableError
        await asyncio.sleep(40)
        status = await server.collector.collect_status()
        [message] = [warning.message for warning in status.warnings if warning.kind == "missing_history"]
        assert "as far as this server can tell" in message


def test_many_refusals_ends_once_the_refusals_are_not_recent(run_with_server):
    @run_with_server
    async def refuse_steps(server):
        statistics, has_warning = server.reporter.statistics, []
        for _ in range(100):
            statistics.record_failure(Refusal(cause=RefusalCause.OVERLOADED, retry_after_seconds=1), "site")
        for _ in range(70):
            has_warning.append("many_refusals" in await server.list_warning_kinds())
            await asyncio.sleep(1)
        assert all(has_warning[:50]) and not any(has_warning[61:])


def test_stall_is_reported_although_one_device_asks_each_server_rarely(run_with_server):
    @run_with_server
    async def request_steps(server):
        servers = [server, Server(), Server()]

        @contextlib.asynccontextmanager
        async def send_request(method, info, *arguments):
            async with Server.send_request(servers[INFOS.index(info)], method, info, *arguments) as response:
                yield response

        server.send_request = send_request
        for second in range(90):
            if second % 10 == 0:
                servers[second // 10 % 3].reporter.statistics.record_step_request()
            await asyncio.sleep(1)
            kinds = await server.list_warning_kinds()
            assert 17 <= second <= 20 or ("stall" in kinds) == (second > 19)
        await asyncio.sleep(20)
        assert "stall" not in await server.list_warning_kinds()


def test_pin_that_commits_during_a_collection_is_not_missing(run_with_server):
    @run_with_server
    async def pin_checkpoint(server):
        server.silent_ids, ledger = {"server-2"}, server.member.ledger
        kinds = asyncio.create_task(server.list_warning_kinds())
        await asyncio.sleep(0.3)
        command = SetPinnedCheckpoint(PinnedCheckpoint(0, "0" * 64))
        ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [command])))
        assert "missing_checkpoint" not in await kinds
        assert "missing_checkpoint" in await server.list_warning_kinds()


@pytest.mark.parametrize("is_serving", [False, True])
def test_pin_is_not_missing_while_a_restarted_pool_loads_its_ledgers(run_with_server, is_serving):
    """A server that cannot catch up must not hide the warning if it lacks the file, or the pool serves."""

    @run_with_server
    async def restart_pool(server):
        command = SetPinnedCheckpoint(PinnedCheckpoint(0, "0" * 64))
        server.member.ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [command])))
        server.member_status = replace(server.member_status, committed_version=server.member.ledger.version)
        server.member.is_serving, server.member.history_repair.has_starting_peer = is_serving, True
        server.peer_fields = {"state": MemberState.CATCHING_UP}
        assert "missing_checkpoint" in await server.list_warning_kinds()
        server.peer_fields["checkpoint_sha256s"] = ["0" * 64]
        assert ("missing_checkpoint" in await server.list_warning_kinds()) == is_serving
        server.peer_fields = {"state": MemberState.JOINING}
        assert "missing_checkpoint" in await server.list_warning_kinds()


def test_request_does_not_wait_for_another_clients_collection(run_with_server):
    @run_with_server
    async def collect_twice(server):
        server.silent_ids = {"server-2"}
        first = asyncio.create_task(server.list_warning_kinds())
        await asyncio.sleep(0.1)
        async with asyncio.timeout(2.5):  # Then the dashboard reports that its server does not answer.
            assert await server.list_warning_kinds() == await first == ["server_down"]


def test_site_rates_include_the_steps_that_a_stopped_server_acked(run_with_server):
    @run_with_server
    async def commit_steps(server):
        ledger, sites = server.member.ledger, ["north"] * 3 + ["south"]
        for second in range(200):
            steps = [ScoredStep(str(i), site if second > 100 else "old", 2.0) for i, site in enumerate(sites)]
            commit_round(ledger, steps)
            report = mock.Mock(records=ledger.last_records, is_size_limited=0, local_step_count=0)
            report.phase_seconds = {}
            server.reporter.statistics.record_round(report)
            await asyncio.sleep(1)
        status = await server.collector.collect_status()
        rates = {site.site: site.recent.steps_per_second for site in status.sites}
        assert rates == pytest.approx({"north": 3, "south": 1, "old": 0}, rel=0.05)


def test_undecodable_values_in_the_store_do_not_fail_the_status(run_with_server):
    @run_with_server
    async def collect_status(server):
        server.metadata.get.return_value = b"\xc1"
        server.metadata.get_prefix.side_effect = lambda key: {"roster/a": b"\xc1"} if key == "roster/" else {}
        assert await server.list_warning_kinds() == []


def test_server_without_the_record_exports_no_copy_count(run_with_server):
    """SplittuneLowCopyCount needs every target that exports the warning to raise it."""

    @run_with_server
    async def collect_metrics(server):
        names = b'kind="low_copy_count"', b"splittune_copies"
        metrics = encode_metrics(await server.collector.collect_status())
        assert all(name in metrics for name in names)
        server.lose_peers()
        server.member_status = replace(server.member_status, pool_id="", members=[], registered_members=[])
        metrics = encode_metrics(await server.collector.collect_status())
        assert not any(name in metrics for name in names)


@pytest.mark.parametrize("running_count", [1, 2, 3])
def test_stall_is_reported_when_the_store_and_half_of_the_servers_are_down(run_with_server, running_count):
    """A partition whose other side commits looks the same to this server."""

    @run_with_server
    async def request_steps(server):
        server.lose_peers()
        infos = status_cost.INFOS[:4]
        server.silent_ids = {info.member_id for info in infos[running_count:]}
        server.member_status = replace(server.member_status, members=infos, registered_members=infos)
        server.metadata.get.side_effect = MetadataUnavailableError
        for _ in range(10):
            server.reporter.statistics.record_step_request()
            await asyncio.sleep(4)
        [warning] = [w for w in (await server.collector.collect_status()).warnings if w.kind == "stall"]
        assert ("as far as this server can tell" in warning.message) == (running_count <= 2)


def test_server_without_the_record_reports_no_epoch_version_or_step_count(run_with_server):
    @run_with_server
    async def collect_status(server):
        server.lose_peers()
        server.member_status = replace(
            server.member_status, pool_id="", epoch=0, members=[], registered_members=[]
        )
        status = await server.collector.collect_status()
        assert (status.epoch, status.version, status.step_count) == (None, None, None)
        [figures] = [entry.figures for entry in status.servers]
        assert {status.copy_count, figures.epoch, figures.snapshot_version, figures.copy_count} == {None}
        assert "None" not in format_pool_status(status)


def test_distribution_without_steps_has_no_statistics(run_with_server):
    @run_with_server
    async def collect_status(server):
        distribution = msgspec.to_builtins((await server.collector.collect_status()).recent.ack_seconds)
        assert distribution == {"count": 0, "buckets": []} | dict.fromkeys(
            ["mean", "p50", "p90", "p99", "max"]
        )
