import numpy as np
import pytest

from splittune.device import FrontRuntime
from splittune.device.completion.front_rows import FrontRows
from splittune.device.replay.front import replay_front
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.server.completions.front_description import build_front_description
from tests.support.models import build_model, save_model

PATHS = [(0,), (0, 5), (0, 9), (0, 5, 7), (0, 9, 7), (0, 5, 7, 8)]


@pytest.mark.parametrize("family", ["opt", "qwen3"])
def test_rows_equal_the_graph_on_their_paths_before_and_after_a_step(family, tmp_path):
    job = JobDirectory(tmp_path / "job")
    prepare_job(PrepareOptions(model=save_model(build_model(family), tmp_path / "model")), job.path)
    runtime, front = FrontRuntime(job.bundle_directory), replay_front(job.bundle_directory)
    rows = FrontRows(runtime, build_front_description(job, job.load_settings()))

    for steps, paths in (
        ([], PATHS[:3]),
        ([], PATHS),
        ([], [PATHS[0], *PATHS[1::2]]),
        ([(1, 1.0)] * 9, PATHS),
    ):
        front.apply_steps(steps)
        assert set(rows.set_tree(front, paths)) == set(paths)

        activations = np.frombuffer(rows.get_activations(paths), "<f2").reshape(len(paths), -1)
        expected = [runtime.compute_activations(front, list(path))[-1] for path in paths]
        np.testing.assert_allclose(activations, expected, rtol=1e-3, atol=1e-6)
