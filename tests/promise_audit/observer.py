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
that even long rounds overlap.
"""

import asyncio
import os
import sys
from pathlib import Path

import msgspec
import xxhash

from splittune.engine.trainer import EngineTrainer
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.commit import RoundCommit
from splittune.replication.rounds.coordinator import RoundCoordinator
from splittune.replication.rounds.proposer import StepProposer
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
        save_observation(version, f"{xxhash.xxh3_128_hexdigest(update)}.tile", content)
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
            }
            proposer.features = [name for name, is_present in features.items() if is_present]

    async def observe_result(attempt, branch_tag):
        result, channel = await collect_result(attempt, branch_tag), attempt.channel
        await result.is_complete.wait()
        updates = [result.updates[index] for index in range(len(attempt.plan.owners))]
        features = (
            getattr(attempt.proposer, "features", []) if attempt.plan.step_counts.get(channel.rank) else []
        )
        content = {
            "checksums": [xxhash.xxh3_128_hexdigest(update) for update in updates if len(update)],
            "features": features,
        }
        save_observation(channel.version, f"{channel._record.epoch}-{channel.rank}.result", content)
        if "with dropped steps" in features:
            save_observation(channel.version, "truncated", None)
        return result

    RoundCoordinator._build_plan, EngineTrainer.reduce_tile = observe_plan, observe_reduction
    StepProposer.run, RoundAttempt.collect_result = observe_computation, observe_result


def install_backlog(trigger_path: Path) -> None:
    has_backlog, reduce_tile = StepScheduler.has_backlog, EngineTrainer.reduce_tile

    async def reduce_tile_slowly(*arguments):
        if trigger_path.exists():
            await asyncio.sleep(0.2)
        return await reduce_tile(*arguments)

    EngineTrainer.reduce_tile = reduce_tile_slowly
    StepScheduler.has_backlog = lambda *arguments: trigger_path.exists() or has_backlog(*arguments)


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
    install_backlog(output_directory / "backlog")
    install_commit_delay(output_directory / "delay-commits")
    sys.exit(run_splittune())
