"""Runs `splittune serve`, and saves what each round attempt is about to persist.

    python -m experiments.promise_audit.observer OUTPUT_DIRECTORY SAMPLE_INTERVAL serve OPTIONS...

Clients see only averaged weights, in which one step's int4 update cannot be told from rounding. The saved
updates give the checker the live weights of every version, and it must reproduce what clients read from them.
Gradients and optimizer states are saved for one version in SAMPLE_INTERVAL.

The server's behavior is unchanged, except that its requests for ranges of steps wait while
OUTPUT_DIRECTORY/delay-history exists. A short history is otherwise copied before any fault can follow.
"""

import asyncio
import sys
from pathlib import Path

import msgspec

from splittune.cli.main import main
from splittune.engine.trainer import EngineTrainer
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.computation import Computation


def install_observer(directory: Path, sample_interval: int) -> None:
    start_computation, reduce_tile = Computation.__init__, EngineTrainer.reduce_tile
    persist_round = RoundAttempt._persist_round
    tile_gradients = {}

    def observe_computation(computation, context, channel, parent_plan):
        computation.is_overlapping = context.view.record.version < channel.version - 1
        start_computation(computation, context, channel, parent_plan)

    async def observe_reduction(trainer, tile_index, gradients, *arguments):
        tile_gradients[tile_index] = gradients
        return await reduce_tile(trainer, tile_index, gradients, *arguments)

    async def observe_attempt(attempt, manifest):
        tiles = {index: {"update": attempt.updates[index]} for index in attempt._owned_tiles}
        for index, tile in tiles.items():
            gradients = tile_gradients.pop(index, [])
            if attempt.version % sample_interval == 0:
                tile["gradients"] = gradients
            if attempt.version % sample_interval in (0, sample_interval - 1):
                tile["state"] = attempt.optimizer_states[index]
        features = []
        if attempt.computation.is_overlapping and attempt.admitted_steps:
            features.append("that overlapped their parent")
        if attempt.demotion:
            features.append(f"with demotion={attempt.demotion.name}")
        if attempt.computation.report.dropped_step_count:
            features.append("with dropped steps")
        part = {"tiles": tiles, "features": features, "is_demoted": bool(attempt.demotion)}
        path = directory / str(attempt.version) / f"{attempt.epoch}-{attempt._rank}.tmp"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(part))
        path.rename(path.with_suffix(".msgpack"))
        if attempt.computation.report.dropped_step_count:
            path.with_suffix(".truncated").touch()
        await persist_round(attempt, manifest)

    Computation.__init__, EngineTrainer.reduce_tile = observe_computation, observe_reduction
    RoundAttempt._persist_round = observe_attempt


def install_history_delay(trigger_path: Path) -> None:
    send_request = Peers.send_request

    async def send_delayed_request(peers, peer, query):
        while isinstance(query, FetchHistory) and query.count > 1 and trigger_path.exists():
            await asyncio.sleep(0.2)
        return await send_request(peers, peer, query)

    Peers.send_request = send_delayed_request


if __name__ == "__main__":
    output_directory = Path(sys.argv.pop(1))
    install_observer(output_directory, int(sys.argv.pop(1)))
    install_history_delay(output_directory / "delay-history")
    sys.exit(main())
