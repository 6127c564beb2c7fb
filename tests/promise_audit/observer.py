"""Runs `splittune serve`, and saves what each round attempt is about to persist.

    python -m tests.promise_audit.observer OUTPUT_DIRECTORY SAMPLE_INTERVAL serve OPTIONS...

Clients read few versions, in which one step's update cannot be told from rounding. The saved updates give
the checker the weights and optimizer state of every version, and it must reproduce what clients read.

| File in OUTPUT_DIRECTORY/VERSION | Writer | Content |
|---|---|---|
| `EPOCH.plan` | The coordinator | The members, their demotions and the tiles' owners |
| `CHECKSUM.tile` | The tile's owner | An update, and its gradients if the checker recomputes the round |
| `EPOCH-RANK.result` | Each member | The checksums of the updates that it is about to log |

Each is written before its content leaves the process. The server's behavior is unchanged, except that its
segments of the step history are small, and that its requests for ranges of steps wait while
OUTPUT_DIRECTORY/delay-history exists. A short history is otherwise copied before any fault can follow. While
OUTPUT_DIRECTORY/backlog exists, its queue counts as a backlog and its updates take 0.2 s longer, as steps of
the previous version require. While OUTPUT_DIRECTORY/delay-commits exists, each commit takes 2 s longer, so
that even long rounds overlap. While OUTPUT_DIRECTORY/stream exists, it counts as busy and its updates take as
long, so it streams steps into the next round. While OUTPUT_DIRECTORY/delay-states exists, only the
coordinator gets the optimizer states in time for a commit.
"""

import asyncio
import os
import sys
from pathlib import Path

import msgspec

from splittune.engine.trainer import EngineTrainer
from splittune.replication.cluster.peers import Peers
from splittune.replication.exchange.broadcast import UpdateBroadcast
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.commit import RoundCommit
from splittune.replication.rounds.coordinator import RoundCoordinator
from splittune.replication.rounds.proposer import _BUSY_ROUNDS, StepProposer
from splittune.replication.rounds.stragglers import Demotion
from splittune.server.admission.scheduler import StepScheduler
from tests.promise_audit.sampling import is_recomputed
from tests.promise_audit.small_segments import run_splittune


def install_observer(directory: Path, sample_interval: int) -> None:
    build_plan, reduce_tile = RoundCoordinator._build_plan, EngineTrainer.reduce_tile
    compute_steps, collect_result = StepProposer.run, RoundAttempt.collect_result

    def save_observation(version: int, name: str, content: object) -> None:
        path = directory / str(version) / f"{os.getpid()}.tmp"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(content))
        path.rename(path.with_name(name))

    def observe_plan(coordinator):
        plan, channel, policy = build_plan(coordinator), coordinator._channel, coordinator._state.policy
        content = {
            "member_count": len(channel.ranks),
            "ranks": list(plan.step_counts),
            "owners": plan.owners,
            "demoted_ranks": {level.name: policy.get_ranks_with(level) for level in Demotion if level},
        }
        save_observation(channel.version, f"{channel._record.epoch}.plan", content)
        return plan

    async def observe_reduction(trainer, scored_version, tile_index, gradients, progress):
        update, version = (
            await reduce_tile(trainer, scored_version, tile_index, gradients, progress),
            scored_version + 1,
        )
        has_gradients = is_recomputed(version, progress.round_token_count, sample_interval)
        content = {"update": update, "gradients": gradients if has_gradients else []}
        save_observation(version, f"{compute_checksum(update).hex()}.tile", content)
        return update

    async def observe_computation(proposer):
        is_overlapping = proposer._state.ledger.version < proposer._channel.version - 1
        earlier_computation = proposer.computation
        await compute_steps(proposer)
        if computation := proposer.computation:
            features = {
                "that overlapped their parent": is_overlapping,
                "that reused an aborted round's computation": computation is earlier_computation,
                "with dropped steps": computation.report.dropped_step_count,
                "with streamed steps": computation.report.feed.steps.payloads,
            }
            proposer.features = [name for name, is_present in features.items() if is_present]

    async def observe_result(attempt, branch_tag):
        result, channel = await collect_result(attempt, branch_tag), attempt.channel
        # Waiting for the optimizer states would change the order under test.
        features = (
            getattr(attempt.proposer, "features", []) if attempt.plan.step_counts.get(channel.rank) else []
        )
        if not result.is_complete.is_set():
            features = [*features, "with a result before all optimizer states"]
        checksums = [
            compute_checksum(result.updates[index]) if index in result.updates else checksum
            for index, checksum in enumerate(result.owner_checksums)
            if checksum
        ]
        content = {
            "checksums": [checksum.hex() for checksum in checksums],
            "features": features,
        }
        save_observation(channel.version, f"{channel._record.epoch}-{channel.rank}.result", content)
        if "with dropped steps" in features:
            save_observation(channel.version, "truncated", None)
        return result

    RoundCoordinator._build_plan, EngineTrainer.reduce_tile = observe_plan, observe_reduction
    StepProposer.run, RoundAttempt.collect_result = observe_computation, observe_result


def install_backlog(backlog_path: Path, stream_path: Path) -> None:
    has_backlog, reduce_tile = StepScheduler.has_backlog, EngineTrainer.reduce_tile

    async def reduce_tile_slowly(*arguments):
        if backlog_path.exists() or stream_path.exists():
            await asyncio.sleep(0.2)
        return await reduce_tile(*arguments)

    def report_backlog(scheduler, round_count, *arguments):
        is_busy = round_count == _BUSY_ROUNDS and stream_path.exists()
        return is_busy or backlog_path.exists() or has_backlog(scheduler, round_count, *arguments)

    EngineTrainer.reduce_tile, StepScheduler.has_backlog = reduce_tile_slowly, report_backlog


def install_state_delay(trigger_path: Path) -> None:
    store_states = UpdateBroadcast._store_states

    async def store_states_slowly(broadcast):
        if trigger_path.exists() and broadcast._channel.rank != broadcast._channel.coordinator_rank:
            await broadcast._is_staged.wait()
            await asyncio.sleep(0.5)
        await store_states(broadcast)

    UpdateBroadcast._store_states = store_states_slowly


def install_history_delay(trigger_path: Path) -> None:
    send_request = Peers.send_request

    async def send_delayed_request(peers, peer, query):
        while isinstance(query, FetchHistory) and query.count > 1 and trigger_path.exists():
            await asyncio.sleep(0.2)
        return await send_request(peers, peer, query)

    Peers.send_request = send_delayed_request


def install_commit_delay(trigger_path: Path) -> None:
    collect_votes = RoundCommit._collect_votes

    async def collect_votes_slowly(commit, manifest_hash):
        snapshot_version = await collect_votes(commit, manifest_hash)
        if trigger_path.exists():
            await asyncio.sleep(2)
        return snapshot_version

    RoundCommit._collect_votes = collect_votes_slowly


if __name__ == "__main__":
    output_directory = Path(sys.argv.pop(1))
    install_observer(output_directory, int(sys.argv.pop(1)))
    install_history_delay(output_directory / "delay-history")
    install_backlog(output_directory / "backlog", output_directory / "stream")
    install_state_delay(output_directory / "delay-states")
    install_commit_delay(output_directory / "delay-commits")
    sys.exit(run_splittune())
