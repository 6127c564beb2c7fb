"""Train the production engine with frozen fronts, in one variant of the rounds (journal/1900).

Usage: paired_rounds.py JOB CORPUS_DIRECTORY CACHE_DIRECTORY [NAME=VALUE ...], with the names of `Options`,
`training.NAME` for the job's settings, and `optimizer.NAME` or `schedule.NAME` for those modules' constants.
All variants get the same notes in the same order. Prints the average's held-out score at each reading.
"""

import dataclasses
import pickle
import sys
import time
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import torch
from cached_steps import describe_scores, group_steps
from plus_pass import remove_minus_pass
from prefix_cache import STEP_TOKEN_COUNT, generate_steps

from splittune.engine import codecs, gradient_buffers, optimizer, schedule
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.tile_state import split_exported_tile
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TrainingSettings
from splittune.model.weight_arrays import open_base_arrays

# Two levels are the signs of 16 levels, at 0.84 standard deviations instead of the optimal 0.80.
GRADIENT_TYPES = {levels: ElementType[f"LOW_RANK_LEVELS_{levels}"] for levels in (4, 6, 16)}
GRADIENT_TYPES[2] = GRADIENT_TYPES[16]
_CODES = np.arange(256) ^ 128
SIGN_TABLE = ((np.where(_CODES % 16 < 8, 5, 10) + 16 * np.where(_CODES < 128, 5, 10)) ^ 128).astype(np.uint8)


class Options(msgspec.Struct, forbid_unknown_fields=True):
    reads: list[float]  # In millions of tokens.
    round_steps: int = 10_000  # Of STEP_TOKEN_COUNT tokens.
    token_scale: int = 1  # The optimizer counts each token this many times, for a scaled-down proxy.
    members: int = 24
    stale_members: int = 6  # These compute before the preceding round's update is applied.
    current_weight: int = 1  # Of the other members' gradients.
    levels: int = 6  # Of the gradients.
    has_minus_pass: bool = False
    threads: int = 1
    block_notes: int = 100_000
    cached_blocks: int = 0
    save: str = ""  # The state after each reading goes to this path, with the reading as its suffix.
    load: str = ""
    training: dict = {}
    optimizer: dict = {}
    schedule: dict = {}


def select_gradient_levels(levels):
    def allocate_gradient(shape, encoding, back_weight_count):
        return codecs.allocate_matrices(
            shape, 1, codecs.select_element_type(encoding, shape, GRADIENT_TYPES[levels])
        )

    gradient_buffers.allocate_gradient = allocate_gradient


def keep_signs(gradient, shape):
    offset, row_stride, _ = codecs._get_layout(shape, GRADIENT_TYPES[2])
    codes = np.frombuffer(gradient, np.uint8, shape[0] * row_stride, offset)
    codes[:] = np.frombuffer(codes.tobytes().translate(SIGN_TABLE.tobytes()), np.uint8)


def score_average(engine, steps):
    states = [engine.export_tile(index) for index in range(len(engine.tiles))]
    for index, tile in enumerate(engine.tiles):
        engine.import_tile(index, split_exported_tile(states[index], tile)[0][-1].tobytes())
    parts = (steps[start : start + 200] for start in range(0, len(steps), 200))
    scores = [score for part in parts for score in engine.compute_steps(part, lambda *_: None)]
    for index, state in enumerate(states):
        engine.import_tile(index, state)
    return describe_scores(steps, scores)


def create_engine(job, options):
    vars(optimizer).update(options.optimizer)
    vars(schedule).update(options.schedule)
    select_gradient_levels(options.levels)
    if not options.has_minus_pass:
        remove_minus_pass()
    settings = EngineSettings.from_job(job.load_settings(), options.threads)
    training = msgspec.convert(msgspec.to_builtins(settings.training) | options.training, TrainingSettings)
    return Engine(dataclasses.replace(settings, training=training), open_base_arrays(job))


def main():
    torch.set_num_threads(1)
    job, corpus_directory, cache_directory = JobDirectory(Path(sys.argv[1])), *map(Path, sys.argv[2:4])
    options = msgspec.convert(tomllib.loads("\n".join(sys.argv[4:])), Options)
    heldout_steps = list(
        generate_steps(job, corpus_directory / "heldout.jsonl", cache_directory, 10**6, 1, 1)
    )
    engine, updates, round_count, token_count = create_engine(job, options), {}, 0, 0
    if options.load:
        states, round_count, token_count = pickle.loads(Path(options.load).read_bytes())
        for index, state in enumerate(states):
            engine.import_tile(index, state)
    blocks = options.block_notes, options.cached_blocks, options.threads
    steps = generate_steps(job, corpus_directory / "train.jsonl", cache_directory, *blocks, token_count)

    def compute_gradients(ranks, weight):
        def add_gradient(index, gradient):
            if options.levels == 2 and codecs.is_compressible(engine.tiles[index].shape):
                keep_signs(gradient, engine.tiles[index].shape)
            gradients[index] += [gradient] * weight

        return [
            score
            for rank in ranks
            for score in engine.compute_steps(round_steps[rank :: options.members], add_gradient)
        ]

    def reduce_tile(index):
        return engine.reduce_tile(engine.store.version, index, gradients[index], progress)

    rounds = group_steps(steps, options.round_steps * STEP_TOKEN_COUNT)
    while options.reads:
        round_steps, gradients = next(rounds), [[] for _ in engine.tiles]
        is_reading = token_count >= 1e6 * options.reads[0]
        is_last = is_reading and len(options.reads) == 1
        scores = compute_gradients(range(0 if is_last else options.stale_members), 1)
        if updates:
            engine.apply_updates(updates)
        if is_reading:
            reading = options.reads.pop(0)
            score = score_average(engine, heldout_steps)
            print(
                f"{round_count} rounds, {token_count / 1e6:.2f}M tokens: {score}, "
                f"{time.process_time():.0f} CPU seconds, digest {engine.compute_digest().hex()[:8]}",
                flush=True,
            )
            if options.save:
                states = [bytes(engine.export_tile(index)) for index in range(len(engine.tiles))]
                Path(f"{options.save}-{reading:g}").write_bytes(
                    pickle.dumps((states, round_count, token_count))
                )
        if is_last:
            break
        scores += compute_gradients(range(options.stale_members, options.members), options.current_weight)
        round_token_count = sum(step.token_count for step in round_steps)
        progress = RoundProgress(
            round_token_count=options.token_scale * round_token_count,
            trained_token_count=options.token_scale * token_count,
            token_budget=2**53,
            update_count=round_count,
        )
        updates = dict(enumerate(engine.workers.run_tasks(reduce_tile, range(len(engine.tiles)))))
        round_count, token_count = round_count + 1, token_count + round_token_count
        print(round_count, describe_scores(round_steps, scores), round(time.process_time()), file=sys.stderr)
    engine.close()


if __name__ == "__main__":
    main()
