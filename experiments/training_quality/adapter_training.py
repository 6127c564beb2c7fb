"""Train the engine's adapters with frozen fronts, and score their average (journal/1720)."""

import argparse
import json
import sys
import time
from pathlib import Path

import msgspec
from cached_steps import describe_scores, group_steps, load_steps

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.tile_state import split_exported_tile
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import open_base_arrays

parser = argparse.ArgumentParser(description=__doc__)
for name in ("job_directory", "data_directory", "cache_directory"):
    parser.add_argument(name, type=Path)
parser.add_argument("training", type=json.loads, help="values of [training], as JSON")
parser.add_argument("--tokens", type=int, nargs="+", default=[100_000], help="after which to score")
parser.add_argument("--round-tokens", type=int, default=1024)
parser.add_argument("--threads", type=int, default=1)
arguments = parser.parse_args()

job = JobDirectory(arguments.job_directory)
settings = job.load_settings()
heldout, steps = (
    load_steps(
        job, arguments.data_directory / f"{name}.jsonl", arguments.cache_directory / name, 2_020_000, 40
    )
    for name in ("heldout", "train")
)
heldout = list(heldout)
engine_settings = EngineSettings(
    architecture=settings.architecture,
    cut_layer=settings.cut_layer,
    epsilon=settings.device.epsilon,
    training=msgspec.structs.replace(settings.training, **arguments.training),
    thread_count=arguments.threads,
)
engine, token_count, start_seconds = Engine(engine_settings, open_base_arrays(job)), 0, time.process_time()
for update_count, round_steps in enumerate(group_steps(steps, arguments.round_tokens)):
    round_token_count = sum(step.token_count for step in round_steps)
    progress = RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=token_count,
        token_budget=2**53,
        update_count=update_count,
    )
    scores = engine.train_round(round_steps, progress)
    token_count += round_token_count
    print(
        token_count,
        describe_scores(round_steps, scores),
        round(time.process_time() - start_seconds),
        file=sys.stderr,
    )
    if token_count >= arguments.tokens[0]:
        states = [engine.export_tile(index) for index in range(len(engine.tiles))]
        for index, tile in enumerate(engine.tiles):
            engine.import_tile(index, split_exported_tile(states[index], tile)[0][-1].tobytes())
        scores = engine.compute_steps(heldout, lambda tile_index, gradient: None)
        print(*sys.argv[4:], f"{token_count} tokens: {describe_scores(heldout, scores)}", flush=True)
        for index, state in enumerate(states):
            engine.import_tile(index, state)
        arguments.tokens.pop(0)
        if not arguments.tokens:
            break
engine.close()
