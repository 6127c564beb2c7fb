"""Compare three bit-identical ways to replay 512 steps on one 8192 x 2048 matrix (journal/0035).

Usage: OPENBLAS_NUM_THREADS=1 python experiments/front/cache_blocked_replay.py
"""

import time

import numpy as np

from splittune.device.replay.updates import add_update, add_updates


def replay_step_by_step(matrix, coefficients, row_signs, column_signs):
    for step in zip(coefficients, row_signs, column_signs, strict=True):
        add_update(matrix, *step)


def replay_cache_blocked(matrix, coefficients, row_signs, column_signs):
    rows = coefficients[:, None] * column_signs
    signed_rows, selectors = np.stack([rows, -rows], axis=1), (row_signs < 0).astype(np.intp)
    for start in range(0, len(matrix), 32):  # 256 KB stays in the L2 cache through every step.
        block = matrix[start : start + 32]
        for step_rows, step_selectors in zip(signed_rows, selectors[:, start : start + 32], strict=True):
            block += step_rows.take(step_selectors, axis=0)


generator = np.random.default_rng(0)
base = generator.normal(0, 0.02, (8192, 2048)).astype(np.float16).astype(np.float32)
coefficients = (np.rint(generator.normal(0, 1e-4, 512) * 2**24) / 2**24).astype(np.float32)
signs = [generator.choice(np.float32([-1, 1]), (512, size)) for size in base.shape]
results = set()
for replay in [replay_step_by_step, replay_cache_blocked, add_updates] * 3:
    matrix, start_time = base.copy(), time.process_time()
    replay(matrix, coefficients, *signs)
    print(f"{replay.__name__}: {time.process_time() - start_time:.2f} s")
    results.add(matrix.tobytes())
assert len(results) == 1
