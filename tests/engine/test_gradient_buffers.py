import numpy as np

from splittune.engine.gradient_buffers import GradientBuffers
from splittune.job.training_settings import TensorEncoding


def test_memory_is_reused_only_after_the_last_reference_to_any_tile():
    pool = GradientBuffers([(64, 64), (1, 7)], TensorEncoding.INT8)
    buffers, first_views = pool.acquire_buffers()
    retained = np.frombuffer(buffers[1][4:], np.uint8)
    del buffers

    other_buffers, other_views = pool.acquire_buffers()
    assert other_views[0, 0] != first_views[0, 0] and len(other_buffers) == 2
    del retained
    assert pool.acquire_buffers()[1][0, 0] == first_views[0, 0]
