"""Accuracy when Muon's momentum is carried in few bits, or derived from the previous update.

A PyTorch optimizer on square tiles of the hidden size takes the engine's float32 gradients, behind a frozen
front. Run with the repository's root on PYTHONPATH. Prints the average's held-out score.

Needs commit 4c1d67b.
"""

import argparse
import dataclasses
import math
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import normalize

from benchmarks.training_quality.large_rounds import RoundSource
from splittune.engine.codecs import allocate_matrices, build_update
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.optimizer import NEWTON_SCHULZ_COEFFICIENTS, TileKind
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.engine.schedule import (
    compute_average_weight,
    compute_learning_rate_factor,
    compute_round_fraction,
)
from splittune.evaluation.corpus import read_corpus
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TensorEncoding
from splittune.model.scoring import NoteScorer
from splittune.model.weight_arrays import load_base_arrays, load_front_arrays

LEVEL_DISTANCES = {2: 1.596, 3: 1.224, 4: 0.996, 6: 0.733, 8: 0.586, 16: 0.335}
STATES = {
    "exact": "float32 momentum",
    "levels": "a low-rank part and a residual of --state-levels",
    "update": "a low-rank part and the update with fitted row scales, then any residual of --state-levels",
    "block-factor": "the update times a least-squares factor for each block of rows",
    "orthogonal": "the update is a moving average of orthogonalized gradients",
    "gradient-spectrum": "the update times the new gradient's symmetric polar factor",
}


def orthogonalize_blocks(matrix: Tensor, block_count: int) -> Tensor:
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    blocks = normalize(matrix.reshape(block_count, -1, matrix.shape[1]), dim=(1, 2)).bfloat16()
    for _ in range(5):
        gram = blocks @ blocks.mT
        blocks = linear * blocks + (cubic * gram + quintic * gram @ gram) @ blocks
    return blocks.float().view_as(matrix)


def round_rows(matrix: Tensor, level_count: int) -> Tensor:
    scales = matrix.square().mean(1, keepdim=True).sqrt() * LEVEL_DISTANCES[level_count] + 1e-20
    levels = (matrix / scales + level_count / 2).floor().clamp(0, level_count - 1)
    return (levels - (level_count - 1) / 2) * scales


def compute_projection(matrix: Tensor, rank: int) -> Tensor:
    """Return the projection on the dominant input directions."""
    directions = torch.svd_lowrank(matrix, rank, niter=1)[2] if rank else matrix.T[:, :0]
    return directions @ directions.T


def encode_momentum(momentum: Tensor, update: Tensor, arguments: argparse.Namespace) -> Tensor:
    """Return the momentum as the next round decodes it."""
    if arguments.state == "exact":
        return momentum
    projection = compute_projection(momentum, arguments.rank)
    residual, update = momentum - momentum @ projection, update - update @ projection
    column_norms = residual.norm(dim=0) + 1e-12
    residual, estimate = residual / column_norms, torch.zeros_like(residual)
    if arguments.state == "update":
        estimate = normalize(update) * (residual * normalize(update)).sum(1, keepdim=True)
    elif arguments.state == "block-factor":
        inputs, targets = (item.view(arguments.blocks, -1, item.shape[1]).mT for item in (update, residual))
        estimate = (inputs @ torch.linalg.lstsq(inputs, targets).solution).mT.reshape(residual.shape)
    if arguments.state_levels:
        estimate = estimate + round_rows(residual - estimate, arguments.state_levels)
    return momentum @ projection + estimate * column_norms


def compute_step(
    gradient: Tensor, state: Tensor, decay: float, arguments: argparse.Namespace
) -> tuple[Tensor, Tensor]:
    """Return the update's direction and the next state."""
    if arguments.state == "orthogonal":
        direction = gradient
    elif arguments.state == "gradient-spectrum":
        normalized = normalize(gradient, dim=0)
        momentum = state @ orthogonalize_blocks(normalized, 1).T @ normalized * gradient.norm(dim=0) / 2
        direction = torch.lerp(gradient, momentum, decay)
    else:
        momentum = torch.lerp(gradient, state, decay)
        direction = torch.lerp(gradient, momentum, decay)
    update = orthogonalize_blocks(normalize(direction, dim=0), arguments.blocks)
    update = update - arguments.damping * update @ compute_projection(direction, 1)
    if arguments.state == "orthogonal":
        update = torch.lerp(update, state, decay)
    update = round_rows(update, arguments.update_levels)
    if arguments.state in ("orthogonal", "gradient-spectrum"):
        return update, update
    return update, encode_momentum(momentum, update, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--job-directory", "--train", "--heldout"):
        parser.add_argument(name, type=Path, required=True)
    for name in ("--round-steps", "--tokens"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--state", choices=STATES, default="exact", help=str(STATES))
    parser.add_argument("--rank", type=int, default=0)
    parser.add_argument("--state-levels", type=int, choices=LEVEL_DISTANCES)
    parser.add_argument("--update-levels", type=int, choices=LEVEL_DISTANCES, default=16)
    parser.add_argument("--blocks", type=int, default=4, help="blocks of rows in a square tile")
    parser.add_argument("--damping", type=float, default=0, help="of the dominant input direction")
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    job = JobDirectory(arguments.job_directory)
    settings = job.load_settings()
    training, side = settings.training, settings.architecture.hidden_size
    engine_settings = dataclasses.replace(
        EngineSettings.from_job(settings, 1),
        training=msgspec.structs.replace(training, gradient_encoding=TensorEncoding.FLOAT32),
        uses_midpoint_gradient=True,
    )
    texts = [note.text for note in read_corpus(arguments.train)]
    source, totals, states = RoundSource(job, texts, 0, ThreadPoolExecutor(1)), RunningTotals(), {}

    def compute_update(index, gradient, progress):
        tile = engine.tiles[index]
        if tile.kind is TileKind.VECTOR:
            return engine.reduce_tile(engine.store.version, index, [gradient], progress)
        is_head, buffer = tile.kind is TileKind.HEAD, allocate_matrices(tile.shape, 1, ElementType.FLOAT32)
        decay = (training.momentum if is_head else training.matrix_momentum) ** compute_round_fraction(
            progress, training
        )
        values, update = (
            torch.frombuffer(item, dtype=torch.float32, offset=4).view(tile.shape)
            for item in (gradient, buffer)
        )
        for row, column in np.ndindex(tile.shape[0] // side, tile.shape[1] // side):
            part = slice(row * side, (row + 1) * side), slice(column * side, (column + 1) * side)
            normalized = normalize(values[part], dim=(0, 1)) * math.sqrt(progress.round_token_count)
            state = states.get((index, row, column), torch.zeros(side, side))
            update[part], states[index, row, column] = compute_step(normalized, state, decay, arguments)
        update[tile.key_rows.start : tile.key_rows.stop] *= training.key_learning_rate_fraction
        update *= training.head_learning_rate if is_head else training.learning_rate
        update *= -math.sqrt(side) * compute_learning_rate_factor(progress, training)
        return build_update(buffer, compute_average_weight(progress, training))

    with closing(Engine(engine_settings, load_base_arrays(job))) as engine:
        while totals.token_count < arguments.tokens:
            payloads, gradients = source.generate_round(arguments.round_steps), {}
            engine.compute_steps(payloads, gradients.__setitem__)
            counts = sum(payload.token_count for payload in payloads), [0] * len(payloads)
            progress = build_round_progress(training.schedule, totals, training.get_token_budget(), *counts)
            engine.apply_updates(
                {index: compute_update(index, item, progress) for index, item in gradients.items()}
            )
            totals.add_round(*counts)
        weights = {**load_front_arrays(job), **engine.copy_weights(is_averaged=True)}
    print(
        NoteScorer.from_job(job, [note.text for note in read_corpus(arguments.heldout)]).compute_score(
            weights
        )
    )


if __name__ == "__main__":
    main()
