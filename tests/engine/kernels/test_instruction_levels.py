import os
import pickle
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.engines import ARCHITECTURES, PROGRESS, generate_payloads, open_engine
from tests.support.instruction_levels import LEVELS, build_level_environment

ROOT_DIRECTORY = Path(__file__).parents[3]
_APPLY_UPDATES = """
import pickle, sys
from tests.support.engines import open_engine
with open_engine("opt") as engine:
    engine.apply_updates(pickle.load(sys.stdin.buffer))
    print(engine.settings.product_types.name, engine.compute_digest().hex())
"""


@pytest.mark.parametrize("level", LEVELS)
def test_kernels_are_correct_and_updates_bit_exact_at_each_level(level):
    environment = os.environ | build_level_environment(level)

    def run_python(*arguments, data=b""):
        command = [sys.executable, *arguments]
        result = subprocess.run(command, cwd=ROOT_DIRECTORY, env=environment, input=data, capture_output=True)
        assert result.returncode == 0, (result.stdout + result.stderr).decode()
        return result.stdout.decode()

    independence_test = (
        "tests/engine/test_engine.py::test_score_does_not_depend_on_the_other_steps_of_its_round"
    )
    test_paths = [
        "tests/engine/test_codecs.py",
        "tests/engine/test_engine.py::test_round_matches_autograd",
        "tests/engine/test_engine.py::test_swapping_plus_and_minus_negates_the_scalar",
        "tests/engine/test_engine.py::test_large_inputs_of_the_start_token_add_no_rounding_noise_to_scalars",
        "tests/engine/test_engine.py::test_rounding_neither_shifts_nor_scales_the_scalars",
        f"{independence_test}[auto-llama]",
        f"{independence_test}[auto-opt]",
        "tests/engine/kernels/test_int16_products.py",
        "tests/engine/kernels/test_int8_products.py",
        "tests/engine/kernels/test_memory_bounds.py",
        "tests/engine/kernels/test_uploads.py",
    ]
    run_python("-m", "pytest", "-q", "-p", "no:cacheprovider", *test_paths)

    # In a pool of mixed CPUs, every member applies the updates that the others computed.
    gradients = {}
    with open_engine("opt") as engine:
        engine.compute_steps(generate_payloads(ARCHITECTURES["opt"], 5), gradients.__setitem__)
        updates = {
            index: bytes(engine.reduce_tile(0, index, [gradient], PROGRESS))
            for index, gradient in gradients.items()
        }
        engine.apply_updates(updates)
        expected = ["float32" if level == "sse2" else "int16", engine.compute_digest().hex()]
    assert run_python("-c", _APPLY_UPDATES, data=pickle.dumps(updates)).split() == expected
