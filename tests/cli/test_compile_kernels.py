import subprocess
import sys

from tests.support.jobs import copy_tiny_job

# A fresh process, because earlier tests have loaded the kernels into this one.
SCRIPT = """
import gc, pathlib, sys
import numba.core.registry
from splittune.cli.main import main
from splittune.engine.gradient_limits import build_calibration_steps
from splittune.engine.interface import RoundProgress
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import load_base_arrays

def count_signatures():
    dispatchers = [item for item in gc.get_objects() if type(item) is numba.core.registry.CPUDispatcher]
    return {item.__name__: len(item.signatures) for item in dispatchers if "splittune" in item.__module__}

assert main(["compile-kernels"]) == 0
counts = count_signatures()
assert counts and all(counts.values()), counts
job = JobDirectory(pathlib.Path(sys.argv[1]))
engine = load_engine(job, 2)
payloads = build_calibration_steps(engine.settings.architecture, 2, load_base_arrays(job))
progress = RoundProgress(round_token_count=64, trained_token_count=64, token_budget=999, update_count=1)
engine.train_round(payloads, progress)
engine.close()
assert count_signatures() == counts
"""


def test_no_kernel_is_left_to_compile_for_a_job(tmp_path):
    job = copy_tiny_job(tmp_path / "job")

    result = subprocess.run([sys.executable, "-c", SCRIPT, job.path], capture_output=True, text=True)

    assert result.returncode == 0, result.stderr
    assert result.stdout.startswith("The kernels are ready")
