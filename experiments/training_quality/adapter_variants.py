"""Compare low-rank parameterizations of the back, with frozen fronts and the service's schedule and average.

The engine computes the gradient of the merged weights, and each variant derives its own (journal/1720).

Usage: adapter_variants.py JOB DATA_DIRECTORY CACHE_DIRECTORY [NAME=VALUE ...]. The first run fills the cache.
"""

import itertools
import sys
from pathlib import Path

import msgspec
import numpy as np
import torch
from cached_steps import describe_scores, group_steps, load_steps

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.optimizer import TileKind, compute_update
from splittune.engine.schedule import compute_average_weight
from splittune.engine.tiles import TiledTensors
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer, TensorEncoding
from splittune.model.weight_arrays import load_base_arrays

DEFAULTS = {
    "rank": 0,  # 0 trains every weight.
    "head_rank": 0,  # 0 selects rank; -1 trains the whole head.
    "up": 2e-3,  # The learning rates of both factors.
    "down": 2e-3,
    "head": 1.0,  # Multiplies them for the head.
    "optimizer": "muon",
    "start": "random",  # Or "gradient": the first gradient's dominant input directions.
    "merge": 0,  # Rounds between merges, each of which starts the down factor anew.
    "tokens": 2_000_000,
    "round": 8192,
}


class Parameter:
    """A matrix that the service's optimizer trains in tiles of 512 columns."""

    def __init__(self, values, kind, training, key_rows=range(0), key_columns=range(0)):
        self.values, self.average, self.kind, self.training = values, values.clone(), kind, training
        self.key_rows, self.key_columns, self.states = key_rows, key_columns, {}

    def apply_gradient(self, gradient, progress):
        width = 2**18 if self.kind is TileKind.VECTOR else 512
        update = torch.empty_like(gradient)
        for row, column in itertools.product(
            range(0, len(gradient), 512), range(0, gradient.shape[1], width)
        ):
            index = slice(row, row + 512), slice(column, column + width)
            tile = gradient[index].contiguous().numpy()
            buffer = b"\x01\x00\x02\x00" + tile.tobytes()
            result, self.states[row, column] = compute_update(
                self.kind,
                tile.shape,
                [buffer],
                self.states.get((row, column), b""),
                progress,
                self.training,
                MUON_TYPE,
            )
            update[index] = torch.from_numpy(np.frombuffer(result, "<f4", offset=4).reshape(tile.shape))
        update[self.key_rows.start : self.key_rows.stop] *= self.training.key_learning_rate_fraction
        update[:, self.key_columns.start : self.key_columns.stop] *= self.training.key_learning_rate_fraction
        self.values += update
        self.average.lerp_(self.values, compute_average_weight(progress, self.training))


class Adapter:
    def __init__(self, base, rank, kind, training, key_rows):
        factor = options["head"] if kind is TileKind.HEAD else 1

        def build_settings(rate):
            return msgspec.structs.replace(
                training,
                learning_rate=rate * factor,
                head_learning_rate=rate * factor,
                matrix_optimizer=MatrixOptimizer(options["optimizer"]),
            )

        self.base, self.base_average, self.rank = base, base.clone(), rank
        self.down = Parameter(torch.zeros(rank, base.shape[1]), kind, build_settings(options["down"]))
        self.up = Parameter(
            torch.zeros(rank, len(base)), kind, build_settings(options["up"]), key_columns=key_rows
        )

    @property
    def values(self):
        return torch.addmm(self.base, self.up.values.T, self.down.values)

    @property
    def average(self):
        if options["merge"]:
            return self.base_average
        return torch.addmm(self.base, self.up.average.T, self.down.average)

    def apply_gradient(self, gradient, progress):
        if progress.update_count == 0 or (options["merge"] and progress.update_count % options["merge"] == 0):
            self.base, directions = self.values, torch.randn(gradient.shape[1], self.rank)
            for _ in range(2 if options["start"] == "gradient" else 0):
                directions = torch.linalg.qr(gradient.T @ (gradient @ directions)).Q
            self.down.values = torch.linalg.qr(directions).Q.T.contiguous()
            self.down.average = self.down.values.clone()
            self.up.values.zero_()
            self.up.states, self.down.states = {}, {}
        down_gradient, up_gradient = self.up.values @ gradient, self.down.values @ gradient.T
        self.up.apply_gradient(up_gradient, progress)
        if options["down"]:
            self.down.apply_gradient(down_gradient, progress)
        if options["merge"]:
            self.base_average.lerp_(self.values, compute_average_weight(progress, self.up.training))


def compute_round(attribute, steps):
    for name, parameter in parameters.items():
        engine.store._weights.matrices[name][:] = getattr(parameter, attribute).numpy()
    engine.store.discard_staged(0)

    def store_gradient(index, buffer):
        tile = engine.tiles[index]
        gradients.get_tile(tile)[:] = np.frombuffer(buffer, "<f4", offset=4).reshape(tile.shape)

    return engine.compute_steps(steps, store_gradient)


torch.set_num_threads(1)
torch.manual_seed(0)
job, data_directory, cache_directory = JobDirectory(Path(sys.argv[1])), Path(sys.argv[2]), Path(sys.argv[3])
options = DEFAULTS | {
    name: type(DEFAULTS[name])(value) for name, value in (argument.split("=") for argument in sys.argv[4:])
}
heldout = list(load_steps(job, data_directory / "heldout.jsonl", cache_directory / "heldout", 10**6))
rounds = group_steps(
    load_steps(job, data_directory / "train.jsonl", cache_directory / "train", 2_020_000), options["round"]
)
settings = job.load_settings()
training = msgspec.structs.replace(
    settings.resolve_training(),
    gradient_encoding=TensorEncoding.FLOAT32,
    update_encoding=TensorEncoding.FLOAT32,
)
engine = Engine(
    EngineSettings(
        architecture=settings.architecture, cut_layer=settings.cut_layer, epsilon=1e-3, training=training
    ),
    load_base_arrays(job),
)
MUON_TYPE = engine.settings.product_types.muon
gradients = TiledTensors(settings.architecture.get_back_shapes(settings.cut_layer))
parameters = {}
for name, matrix in engine.store._weights.matrices.items():
    kind = {"head.weight": TileKind.HEAD, "vectors": TileKind.VECTOR}.get(name, TileKind.MATRIX)
    width = settings.architecture.hidden_size
    key_rows = range(width, 2 * width) if name.endswith("attention_input.weight") else range(0)
    rank = (kind is TileKind.HEAD and options["head_rank"]) or options["rank"]
    if kind is TileKind.VECTOR or rank <= 0:
        parameters[name] = Parameter(torch.tensor(matrix), kind, training, key_rows)
    else:
        parameters[name] = Adapter(torch.tensor(matrix), rank, kind, training, key_rows)

token_count, report_counts = 0, [300_000, 1_000_000, 2_000_000]
for update_count, steps in enumerate(rounds):
    round_token_count = sum(step.token_count for step in steps)
    progress = RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=token_count,
        token_budget=2**53,
        update_count=update_count,
    )
    compute_round("values", steps)
    for name, parameter in parameters.items():
        parameter.apply_gradient(torch.from_numpy(gradients.matrices[name]), progress)
    token_count += round_token_count
    if token_count >= min(report_counts[0], options["tokens"]):
        report_counts.pop(0)
        scores = compute_round("average", heldout)
        print(*sys.argv[4:], f"{token_count} tokens: {describe_scores(heldout, scores)}", flush=True)
        if token_count >= options["tokens"]:
            break
engine.close()
