"""The cost of recomputing a sample of a round, and the effect of a corrupt gradient on its update.

hardware_faults.py JOB_DIRECTORY
"""

import sys
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from splittune.engine.gradient_limits import build_calibration_steps
from splittune.engine.interface import RoundProgress
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import load_base_arrays

ROUND_TOKEN_COUNT = 7_168  # One of 24 servers at 11,000 steps/s.
PROGRESS = RoundProgress(
    round_token_count=24 * ROUND_TOKEN_COUNT, trained_token_count=10**7, token_budget=10**9, update_count=100
)


def measure_cpu_seconds(function):
    samples = []
    for _ in range(3):
        start_time = time.process_time()
        function()
        samples.append(time.process_time() - start_time)
    return min(samples)


def compute_change(engine, tile_index, update):
    """Return the change of the flattened weights that update causes, and restore them."""
    state, names = engine.export_tile(tile_index), sorted(engine.weights)
    before = engine.copy_weights()
    engine.apply_updates({tile_index: update})
    change = np.concatenate([(engine.weights[name] - before[name]).ravel() for name in names])
    engine.import_tile(tile_index, state)
    return change


def print_corruption_effects(engine, tile_index, gradient):
    """Print the norms of a corrupt gradient's update and of the next one, over that of the correct update."""
    update = engine.reduce_tile(0, tile_index, [gradient], PROGRESS)
    correct_norm = np.linalg.norm(compute_change(engine, tile_index, update))
    for value in (1e3, 1e34, np.nan):
        corrupt = bytearray(gradient)
        corrupt[4:8] = np.float32(value).tobytes()  # The first row's scale, or the first value.
        try:
            update = engine.reduce_tile(0, tile_index, [corrupt], PROGRESS)
            next_update = engine.compute_update(tile_index, [gradient], update, PROGRESS)
            norms = [np.linalg.norm(compute_change(engine, tile_index, u)) for u in (update, next_update)]
            result = np.array(norms) / correct_norm
        except AssertionError as error:
            result = error
        print(f"{engine.tiles[tile_index].kind} tile, {value=}: {result}")


def main():
    job = JobDirectory(Path(sys.argv[1]))
    with closing(load_engine(job, thread_count=1)) as engine:
        settings, gradients = engine.settings, {}
        steps = build_calibration_steps(settings.architecture, settings.cut_layer, load_base_arrays(job))
        batch = steps[:1] * (ROUND_TOKEN_COUNT // steps[0].token_count)
        for payloads in (batch[:1], batch[:2], batch):
            seconds = measure_cpu_seconds(lambda p=payloads: engine.compute_steps(p, gradients.__setitem__))
            print(f"{sum(step.token_count for step in payloads)} tokens: {1000 * seconds:.0f} ms")

        def reduce_tiles():
            return [engine.reduce_tile(0, i, [gradients[i]] * 24, PROGRESS) for i in sorted(gradients)]

        print(f"all reductions of 24 gradients: {1000 * measure_cpu_seconds(reduce_tiles):.0f} ms")

        for index in (0, len(gradients) // 2, len(gradients) - 1):
            print_corruption_effects(engine, index, gradients[index])


if __name__ == "__main__":
    main()
