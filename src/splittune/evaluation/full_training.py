"""Ordinary centralized training: backpropagation through every weight of the unsplit model."""

import math
import random
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splittune.device.passes.packer import TokenIds
from splittune.evaluation.options import FullTrainingSettings
from splittune.evaluation.prefix_operations import PrefixOperations
from splittune.evaluation.roofline import select_gemm_dtype
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import group_segments, load_tokenizer
from splittune.model.transformer import run_model

_MICROBATCH_TOKEN_COUNT = 2048
_MOMENTUM = 0.9
_WARMUP_FRACTION = 0.05
_MUON_ITERATION_COUNT = 5
_MUON_UPDATE_RMS = 0.2  # That of AdamW, so that both take similar learning rates.


class FullTraining:
    """Shuffled epochs with linear warm-up and decay, and gradient clipping at a global norm of 1."""

    def __init__(
        self,
        job: JobDirectory,
        texts: Sequence[str],
        token_budget: int,
        settings: FullTrainingSettings,
        seed: int,
        executor: Executor | None = None,
    ) -> None:
        """executor, a thread pool, runs microbatches and Muon steps in parallel, with equal results."""
        self._map_tasks: Callable[..., Iterator[Any]] = executor.map if executor else map
        self._job_settings = job.load_settings()
        self._gemm_dtype = select_gemm_dtype(self._job_settings.pool.precision)
        self._settings = settings
        self._token_budget = token_budget
        self.token_count = 0
        self.weights = load_base_weights(job)
        # These share the memory of the weights.
        self.parameters = {name: weight.detach().requires_grad_() for name, weight in self.weights.items()}

        tokenizer, max_token_count = load_tokenizer(job), self._job_settings.architecture.max_position_count
        segments = [segment for text in texts for segment in tokenizer.encode_segments(text, max_token_count)]
        self._batches = group_segments(_repeat_shuffled(segments, random.Random(seed)), settings.batch_tokens)

        architecture = self._job_settings.architecture
        key_start = architecture.head_count * architecture.head_size
        self._key_weights = [
            weight.detach().narrow(0, key_start, architecture.key_value_head_count * architecture.head_size)
            for name, weight in self.parameters.items()
            if name.endswith("attention_input.weight")
        ]
        self._momenta = {
            name: torch.zeros_like(weight)
            for name, weight in self.parameters.items()
            if settings.optimizer is MatrixOptimizer.MUON and name.startswith("blocks.") and weight.ndim == 2
        }
        groups = [
            {"params": [weight], "ratio": settings.head_learning_rate_ratio if name == "head.weight" else 1}
            for name, weight in self.parameters.items()
            if name not in self._momenta
        ]
        self._adamw = torch.optim.AdamW(groups, betas=(_MOMENTUM, 0.95), weight_decay=0, fused=True)

    def train_until(self, token_count: int) -> None:
        """Take optimizer steps until at least token_count tokens are trained on."""
        while self.token_count < token_count:
            self._train_batch(next(self._batches))

    def compute_gradients(self, segments: Sequence[TokenIds], loss_scale: float) -> None:
        """Set each parameter's `grad` to the gradient of loss_scale times the summed token losses."""
        # Converted once for all microbatches. Their gradients are summed in float32.
        operands = {
            name: weight.to(self._gemm_dtype if _is_gemm_operand(name, weight) else weight.dtype).detach()
            for name, weight in self.weights.items()
        }
        leaves = [operand.requires_grad_() for operand in operands.values()]

        def compute_microbatch_gradients(microbatch: Sequence[TokenIds]) -> Sequence[Tensor]:
            notes = [segment[:-1] for segment in microbatch]
            labels = torch.from_numpy(np.concatenate([segment[1:] for segment in microbatch])).long()
            operations = PrefixOperations(self._job_settings.architecture, operands, notes, self._gemm_dtype)
            log_probabilities = run_model(operations, operations.token_ids).log_softmax(1)
            loss = -loss_scale * log_probabilities[operations.row_indexes, labels].sum()
            return torch.autograd.grad(loss, leaves)

        sums = [torch.zeros_like(weight) for weight in self.weights.values()]
        microbatches = group_segments(sorted(segments, key=np.ndarray.tolist), _MICROBATCH_TOKEN_COUNT)
        for gradients in self._map_tasks(compute_microbatch_gradients, microbatches):
            for total, gradient in zip(sums, gradients, strict=True):
                total.add_(gradient)
        for parameter, total in zip(self.parameters.values(), sums, strict=True):
            parameter.grad = total

    def _train_batch(self, batch: Sequence[TokenIds]) -> None:
        batch_token_count = sum(len(segment) - 1 for segment in batch)
        self.compute_gradients(batch, 1 / batch_token_count)
        torch.nn.utils.clip_grad_norm_(self.parameters.values(), 1.0)

        fraction = (self.token_count + batch_token_count / 2) / self._token_budget
        factor = max(0, min(fraction / _WARMUP_FRACTION, (1 - fraction) / (1 - _WARMUP_FRACTION)))
        learning_rate = self._settings.learning_rate * factor
        for group in self._adamw.param_groups:
            group["lr"] = learning_rate * group["ratio"]
        previous_keys = [keys.clone() for keys in self._key_weights]
        self._adamw.step()
        step = partial(apply_muon_step, learning_rate=learning_rate, gemm_dtype=self._gemm_dtype)
        list(self._map_tasks(step, [self.parameters[name] for name in self._momenta], self._momenta.values()))
        for keys, previous in zip(self._key_weights, previous_keys, strict=True):
            keys.lerp_(previous, 1 - self._settings.key_learning_rate_ratio)
        for weight in self.parameters.values():
            weight.grad = None
        self.token_count += batch_token_count


@torch.no_grad()
def apply_muon_step(weight: Tensor, momentum: Tensor, learning_rate: float, gemm_dtype: torch.dtype) -> None:
    """Do what `torch.optim.Muon` does; it requires bfloat16, which is too slow on CPUs that emulate it."""
    assert weight.grad is not None
    direction = weight.grad.lerp_(momentum.lerp_(weight.grad, 1 - _MOMENTUM), _MOMENTUM)
    if weight.shape[0] > weight.shape[1]:
        weight, direction = weight.T, direction.T
    direction = (direction / direction.norm().clamp(min=1e-20)).to(gemm_dtype)
    for _ in range(_MUON_ITERATION_COUNT):
        gram = direction @ direction.T
        polynomial = torch.addmm(gram, gram, gram, beta=-4.775, alpha=2.0315)
        direction = torch.addmm(direction, polynomial, direction, beta=3.4445)
    weight.add_(direction, alpha=-_MUON_UPDATE_RMS * math.sqrt(weight.shape[1]) * learning_rate)


def _is_gemm_operand(name: str, weight: Tensor) -> bool:
    return weight.ndim == 2 and "embedding" not in name


def _repeat_shuffled(segments: Sequence[TokenIds], rng: random.Random) -> Iterator[TokenIds]:
    while True:
        yield from rng.sample(segments, len(segments))
