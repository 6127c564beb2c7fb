"""Measure the CPU time and scalar fidelity of a front whose products are int8 (journal/0162).

    int8_front.py time JOB
    int8_front.py errors JOB CORPUS BATCH_COUNT [WEIGHTS_FILE]

The weights are the uint8 left operand of ONNX Runtime's MatMulInteger, with one scale per row. Inputs have
one scale per token. The minus pass is the plus pass's product plus the product of the difference, and the
rank-one perturbation stays in float32. The times exclude deriving the int8 weights, so they are lower bounds.

Needs commit 4c1d67b.
"""

import io
import itertools
import json
import os
import sys
import time
import warnings
from pathlib import Path
from unittest import mock

os.environ["ORT_DISABLE_TELEMETRY"] = "1"

import numpy as np
import onnxruntime
import product_precision as precision
import torch
from torch.nn import functional

from splittune.device.replay.directions import generate_signs
from splittune.inference.definition import run_back
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation import front_graph
from splittune.model.transformer import build_positions
from splittune.protocol.messages import Encoding
from tests.support.engines import compute_round

# "difference" keeps the plus pass in float32. "rotated" applies HADAMARD to each 64 inputs.
VARIANTS = ("float32", "both", "both-rotated", "difference", "difference-rotated")
HADAMARD = torch.tensor([[(-1.0) ** (i & j).bit_count() / 8 for i in range(64)] for j in range(64)])


class Int8Product(torch.autograd.Function):
    @staticmethod
    def forward(context, codes, columns):
        return (codes.float() - 128) @ columns.round()

    @staticmethod
    def symbolic(graph, codes, columns):
        def create_constant(value, dtype):
            return graph.op("Constant", value_t=torch.tensor(value, dtype=dtype))

        columns = graph.op(
            "QuantizeLinear", columns, create_constant(1, torch.float32), create_constant(0, torch.int8)
        )
        totals = graph.op("MatMulInteger", codes, columns, create_constant(128, torch.uint8))
        return graph.op("Cast", totals, to_i=1)


def rotate_rows(rows, variant):
    return (rows.reshape(-1, 64) @ HADAMARD).reshape(-1, rows.shape[1]) if "rotated" in variant else rows


def quantize_weights(weights, variant):
    tensors = {}
    for name, weight in weights.items():
        if weight.ndim == 1 or not variant.startswith("both"):
            tensors[name] = weight
        if weight.ndim == 2 and variant != "float32":
            rotated = rotate_rows(weight, variant)
            scales = rotated.abs().amax(1, keepdim=True) / 127
            tensors[f"{name}.codes"] = ((rotated / scales).round() + 128).to(torch.uint8)
            tensors[f"{name}.scales"] = scales.reshape(-1)
    return tensors


class Int8Operations(front_graph._PerturbedOperations):
    variant = "both"

    def apply_linear(self, name, inputs):
        row_signs, column_signs = self._signs[f"{name}.weight"]
        coefficients, vectors = [self._scales * (inputs @ column_signs[:, None])], [row_signs]
        if f"{name}.bias" in self.weights:
            coefficients += [self._scales, torch.ones_like(self._scales)]
            vectors += [*self._signs[f"{name}.bias"], self.weights[f"{name}.bias"]]
        plus, minus = inputs.reshape(2, -1, len(column_signs)).unbind()
        if self.variant.startswith("both"):
            products = self._multiply_int8(name, torch.cat([plus, minus - plus]))
            plus_products, differences = products.reshape(2, -1, len(row_signs)).unbind()
        else:
            plus_products = functional.linear(self.weights[f"{name}.weight"], plus).T
            differences = self._multiply_int8(name, minus - plus)
        products = torch.cat([plus_products, plus_products + differences])
        return torch.addmm(products, torch.cat(coefficients, 1), torch.stack(vectors))

    def _multiply_int8(self, name, rows):
        rows = rotate_rows(rows, self.variant)
        scales = rows.abs().amax(1, keepdim=True) / 127 + 1e-30
        totals = Int8Product.apply(self.weights[f"{name}.weight.codes"], (rows / scales).T)
        return totals.T * scales * self.weights[f"{name}.weight.scales"]


class VariantFront:
    """Holds the ONNX Runtime session and the weights of one variant."""

    def __init__(self, settings, weights, variant):
        self.settings, self.embedding = settings, weights["embedding.weight"].float().numpy()
        self.shapes = settings.architecture.get_block_shapes(range(settings.cut_layer))
        self.sign_count = sum(map(sum, self.shapes.values()))
        tensors = quantize_weights({name: weights[name] for name in self.shapes}, variant)
        self.tensors = {name: tensor.numpy() for name, tensor in tensors.items()}
        shapes, operations = self.shapes, front_graph._PerturbedOperations
        Int8Operations.variant = variant

        class Front(torch.nn.Module):
            def forward(self, embedded, positions, signs, epsilon, *values):
                named = dict(zip(tensors, values, strict=True))
                front = front_graph._PerturbedFront(settings.architecture, settings.cut_layer, named)
                return front(embedded, positions, signs, epsilon, *(named.get(name) for name in shapes))

        inputs = self.build_inputs(np.arange(3), np.arange(3), 0) | self.tensors
        file = io.BytesIO()
        operations = operations if variant == "float32" else Int8Operations
        with mock.patch.object(front_graph, "_PerturbedOperations", operations), warnings.catch_warnings():
            warnings.simplefilter("ignore")
            torch.onnx.export(
                Front(),
                tuple(map(torch.from_numpy, inputs.values())),
                file,
                input_names=list(inputs),
                dynamic_axes={"embedded": {0: "token_count"}, "positions": {0: "token_count"}},
                opset_version=20,
                dynamo=False,
            )
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads, options.enable_mem_pattern, options.log_severity_level = 1, False, 3
        self.session = onnxruntime.InferenceSession(file.getvalue(), options)

    def build_inputs(self, input_ids, positions, seed):
        return {
            "embedded": self.embedding[input_ids],
            "positions": positions,
            "signs": generate_signs(seed, self.sign_count),
            "epsilon": np.array([self.settings.epsilon], np.float32),
        }

    def compute_passes(self, input_ids, positions, seed, tensors):
        return self.session.run(None, self.build_inputs(input_ids, positions, seed) | tensors)[0]


def measure_times(job):
    """Alternate between the variants, each with 12 copies of its weights, which exceed the caches."""
    settings, weights = precision.build_settings(job, "auto")[0], load_base_weights(job)
    fronts = {variant: VariantFront(settings, weights, variant) for variant in VARIANTS}
    copies = {
        variant: [{name: array.copy() for name, array in front.tensors.items()} for _ in range(12)]
        for variant, front in fronts.items()
    }
    lengths = np.random.default_rng(0).lognormal(np.log(32) - 0.18, 0.6, 120).astype(int).clip(1, 256)
    for _ in range(3):
        seconds = dict.fromkeys(VARIANTS, 0.0)
        for (seed, length), (variant, front) in itertools.product(enumerate(lengths), fronts.items()):
            start_time = time.thread_time()
            front.compute_passes(np.arange(length), np.arange(length) % 12, seed, copies[variant][seed % 12])
            seconds[variant] += time.thread_time() - start_time
        print(json.dumps({name: round(1000 * total / len(lengths), 2) for name, total in seconds.items()}))


@torch.no_grad()
def measure_errors(job, corpus, batch_count, weights_file=None):
    """Print the correlation of the engine's scalars with the float64 loss difference."""
    settings, base_weights = precision.build_settings(job, "auto")[0], load_base_weights(job)
    trained = base_weights | (torch.load(weights_file) if weights_file else {})
    fronts = {variant: VariantFront(settings, base_weights, variant) for variant in VARIANTS}
    weights, shapes = {name: weight.double() for name, weight in trained.items()}, fronts["both"].shapes
    payloads, scalars = {pair: [] for pair in itertools.product(VARIANTS, Encoding)}, []
    batches = precision.generate_batches(job, precision.read_texts(corpus, "heldout"), 0)
    for seed, batch in enumerate(itertools.islice(batches, int(batch_count))):
        signs = torch.from_numpy(generate_signs(seed, fronts["both"].sign_count)).double()
        vectors = iter(signs.split([size for shape in shapes.values() for size in shape]))
        direction = {
            name: next(vectors) if len(shape) == 1 else torch.outer(next(vectors), next(vectors))
            for name, shape in shapes.items()
        }
        losses = []
        for epsilon in (settings.epsilon, -settings.epsilon):
            perturbed = weights | {name: weights[name] + epsilon * direction[name] for name in shapes}
            hidden = precision.run_front(settings, perturbed, batch, torch.float64)
            operations = precision.create_operations(settings, weights, batch, torch.float64)
            logits = run_back(operations, hidden, settings.cut_layer)
            labels = precision.concatenate_tokens(batch, slice(1, None))
            losses.append(functional.cross_entropy(logits, labels, reduction="none"))
        counts = [sum(len(note) - 1 for note in step) for step in batch]
        scalars += [part.mean().item() for part in (losses[0] - losses[1]).split(counts)]
        input_ids = precision.concatenate_tokens(batch, slice(-1)).numpy()
        positions = build_positions([len(note) - 1 for step in batch for note in step]).numpy()
        for variant, front in fronts.items():
            passes = list(torch.from_numpy(front.compute_passes(input_ids, positions, seed, front.tensors)))
            for encoding in Encoding:
                payloads[variant, encoding] += precision.build_payloads(batch, passes, encoding)
    print(len(scalars), "steps", flush=True)
    for server_precision, encoding in (("int8", Encoding.INT8), ("bfloat16", Encoding.FLOAT16)):
        with precision.open_engine(*precision.build_settings(job, server_precision), base_weights) as engine:
            precision.import_weights(engine, settings, trained)
            for variant in VARIANTS:
                actual = [score.scalar for score in compute_round(engine, payloads[variant, encoding])[0]]
                ranks = np.argsort(np.argsort([scalars, actual]))
                print(
                    f"server={server_precision} front={variant}",
                    f"correlation={np.corrcoef(scalars, actual)[0, 1]:.4f}",
                    f"rank_correlation={np.corrcoef(ranks)[0, 1]:.4f}",
                    flush=True,
                )


if __name__ == "__main__":
    torch.set_num_threads(1)
    {"time": measure_times, "errors": measure_errors}[sys.argv[1]](
        JobDirectory(Path(sys.argv[2])), *sys.argv[3:]
    )
