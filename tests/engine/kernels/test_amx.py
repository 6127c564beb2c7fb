"""The AMX kernels against the vector kernels, in other processes, and beside another user of AMX."""

import hashlib
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
import torch
from msgspec.structs import replace

from splittune.engine.arithmetic import build_environment, detect_arithmetic
from splittune.engine.engine import Engine
from splittune.engine.kernels.codegen.compilation import HAS_AMX_BFLOAT16, HAS_AMX_INT8
from splittune.job.training_settings import TensorEncoding, TrainingSettings
from tests.support.engines import ARCHITECTURES, PROGRESS, build_settings, generate_payloads, generate_weights

pytestmark = pytest.mark.skipif(
    not (HAS_AMX_INT8 and HAS_AMX_BFLOAT16), reason="needs a CPU with AMX, and SPLITTUNE_AMX=1"
)

_WIDE_ARCHITECTURE = replace(ARCHITECTURES["neox"], hidden_size=576, mlp_size=1100, max_position_count=1024)
# Linux refuses AMX to a process with an alternate signal stack that is smaller than the registers' 8 kB.
_INSTALL_SMALL_SIGNAL_STACK = """
import ctypes
stack = ctypes.create_string_buffer(6000)
assert ctypes.CDLL(None).sigaltstack((ctypes.c_size_t * 3)(ctypes.addressof(stack), 0, len(stack)), None) == 0
"""
_PRINT_RESULTS = """
from tests.engine.kernels import test_amx
print(test_amx.HAS_AMX_INT8, test_amx.HAS_AMX_BFLOAT16, test_amx.hash_results({precision!r}, {is_training}))
"""


def hash_results(precision, is_training):
    """Hash scores and gradients, and if is_training the weights after Muon's bfloat16 products."""
    digest = hashlib.sha256()
    for architecture in (ARCHITECTURES["opt"], ARCHITECTURES["llama"], _WIDE_ARCHITECTURE):
        training = TrainingSettings(gradient_encoding=TensorEncoding.BFLOAT16)
        settings = build_settings(architecture=architecture, precision=precision, training=training)
        with closing(Engine(settings, generate_weights(architecture))) as engine:
            # Microbatches of less than one block of rows, of the usual sizes, and of over 512 tokens.
            for step_count, max_note_length in (
                (1, 3),
                (12, 24),
                (150, 24),
                (4, architecture.max_position_count),
            ):
                payloads, gradients = generate_payloads(architecture, step_count, 0, max_note_length), {}
                digest.update(repr(engine.compute_steps(payloads, gradients.__setitem__)).encode())
                for index in sorted(gradients):
                    digest.update(gradients[index])
            if is_training:
                engine.train_round(payloads, PROGRESS)
                digest.update(engine.compute_digest())
    return digest.hexdigest()


def run_script(script, environment):
    command, directory = [sys.executable, "-c", script], Path(__file__).parents[3]
    return subprocess.check_output(command, cwd=directory, env=os.environ | environment, text=True).split()


def test_process_without_permission_computes_the_same_int8_bits_with_vectors():
    expected = hash_results("int8", False)  # Also stores the AMX kernels, which the process must not load.
    script = _INSTALL_SMALL_SIGNAL_STACK + _PRINT_RESULTS.format(precision="int8", is_training=False)

    assert run_script(script, {}) == ["False", "False", expected]


def test_recorded_arithmetic_repeats_the_bits_of_training():
    script = _PRINT_RESULTS.format(precision="auto", is_training=True)

    results = run_script(script, build_environment(detect_arithmetic()))

    assert results == ["False", "True", hash_results("auto", True)]


def test_results_are_unchanged_after_onednn_used_amx_on_the_same_thread():
    architecture = ARCHITECTURES["neox"]
    with closing(Engine(build_settings(), generate_weights(architecture))) as engine:
        gradients = {}
        engine.compute_steps(generate_payloads(architecture, 5), gradients.__setitem__)
        matrix = torch.rand(70, 90, generator=torch.Generator().manual_seed(0)).bfloat16()

        def run_both_libraries():
            product = torch.mm(matrix, matrix.T).tolist()
            updates = [engine.reduce_tile(0, index, [gradients[index]], PROGRESS) for index in gradients]
            return product, list(map(bytes, updates))

        assert run_both_libraries() == run_both_libraries()
