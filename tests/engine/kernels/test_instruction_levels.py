import os
import pickle
import platform
import subprocess
import sys
from pathlib import Path

import pytest
from llvmlite import binding

from tests.support.engines import ARCHITECTURES, PROGRESS, generate_payloads, open_engine

ROOT_DIRECTORY = Path(__file__).parents[3]
_AVX2 = ("avx", "avx2", "fma")
_AVX512 = (*_AVX2, "avx512f", "avx512vl", "avx512bw", "avx512dq")
# The other tests cover the host's own level.
LEVELS = {"sse2": (), "avx2": _AVX2, "avx-vnni": (*_AVX2, "avxvnni"), "avx512": _AVX512}
_APPLY_UPDATES = """
import pickle, sys
from tests.support.engines import open_engine
with open_engine("opt") as engine:
    engine.apply_updates(pickle.load(sys.stdin.buffer))
    print(engine.settings.product_types.name, engine.compute_digest().hex())
"""


@pytest.mark.skipif(platform.machine() != "x86_64", reason="names x86 instruction levels")
@pytest.mark.parametrize("level", LEVELS)
def test_kernels_are_correct_and_updates_bit_exact_at_each_level(level):
    if not all(map(binding.get_host_cpu_features().get, LEVELS[level])):
        pytest.skip(f"this CPU lacks {level}")
    environment = os.environ | {
        "NUMBA_CPU_NAME": "x86-64",
        "NUMBA_CPU_FEATURES": ",".join(f"+{feature}" for feature in LEVELS[level]),
        "NUMBA_CACHE_DIR": str(ROOT_DIRECTORY / ".cache" / f"numba-{level}"),
    }

    def run_python(*arguments, data=b""):
        command = [sys.executable, *arguments]
        result = subprocess.run(command, cwd=ROOT_DIRECTORY, env=environment, input=data, capture_output=True)
        assert result.returncode == 0, (result.stdout + result.stderr).decode()
        return result.stdout.decode()

    test_paths = [
        "tests/engine/test_codecs.py",
        "tests/engine/test_engine.py::test_round_matches_autograd",
        "tests/engine/kernels/test_memory_bounds.py",
    ]
    run_python("-m", "pytest", "-q", "-p", "no:cacheprovider", *test_paths)

    # In a pool of mixed CPUs, every member applies the updates that the others computed.
    gradients = {}
    with open_engine("opt") as engine:
        engine.compute_steps(generate_payloads(ARCHITECTURES["opt"], 5), gradients.__setitem__)
        updates = {
            index: bytes(engine.reduce_tile(index, [gradient], b"", PROGRESS)[0])
            for index, gradient in gradients.items()
        }
        engine.apply_updates(updates)
        expected = ["float32" if level == "sse2" else "int8", engine.compute_digest().hex()]
    assert run_python("-c", _APPLY_UPDATES, data=pickle.dumps(updates)).split() == expected
