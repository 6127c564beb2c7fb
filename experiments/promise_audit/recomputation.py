"""Recomputes scalars and updates from the recorded payloads and checkpoints, with PyTorch autograd.

Needs GPT-NeoX.
Updates are checked only for a float32 job in which each matrix is one tile.
"""

import math
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import load_file
from torch import Tensor
from torch.nn import functional

from experiments.promise_audit.findings import Findings

_UPDATE_TOLERANCE = 0.004  # Relative to the norm of the update.
_FLOAT32_TOLERANCES = {"loss": 1e-5, "scalar": 2e-3}
_BFLOAT16_TOLERANCES = {"loss": 0.05, "scalar": math.inf}  # The scalars' correlation is checked instead.
_MIN_SCALAR_CORRELATION = 0.9
_CONTROL_INTERVAL_VERSIONS = 10


def compute_token_losses(job: dict, weights: dict, payload: dict, side: str) -> Tensor:
    architecture = job["architecture"]
    operand_dtype = torch.bfloat16 if job["pool"]["precision"] == "bfloat16" else torch.float32
    labels = torch.tensor(np.frombuffer(payload["labels"], "<i4")).long()
    hidden = torch.tensor(np.frombuffer(payload[side], "<f2")).float().reshape(len(labels), -1)
    lengths = np.frombuffer(payload["note_lengths"], "<u2").tolist()
    mask = torch.block_diag(*(torch.ones(length, length).tril() for length in lengths)).bool()
    positions = torch.cat([torch.arange(length) for length in lengths])
    angles = positions[:, None] * torch.tensor(architecture["rotary_frequencies"])

    def apply_linear(name: str, inputs: Tensor) -> Tensor:
        inputs, weight = (value.to(operand_dtype).float() for value in (inputs, weights[f"{name}.weight"]))
        return functional.linear(inputs, weight, weights.get(f"{name}.bias"))

    def apply_norm(name: str, inputs: Tensor) -> Tensor:
        weight, bias = weights[f"{name}.weight"], weights[f"{name}.bias"]
        return functional.layer_norm(inputs, weight.shape, weight, bias, architecture["norm_epsilon"])

    def rotate_heads(heads: Tensor) -> Tensor:
        real, imaginary, rest = heads.tensor_split([angles.shape[1], 2 * angles.shape[1]], -1)
        cosines, sines = angles.cos(), angles.sin()
        return torch.cat([real * cosines - imaginary * sines, real * sines + imaginary * cosines, rest], -1)

    for index in range(job["cut_layer"], architecture["layer_count"]):
        block = f"blocks.{index}"
        projections = apply_linear(f"{block}.attention_input", apply_norm(f"{block}.attention_norm", hidden))
        query, key, value = projections.reshape(len(labels), 3, architecture["head_count"], -1).permute(
            1, 2, 0, 3
        )
        context = functional.scaled_dot_product_attention(rotate_heads(query), rotate_heads(key), value, mask)
        expanded = functional.gelu(
            apply_linear(f"{block}.mlp_input", apply_norm(f"{block}.mlp_norm", hidden))
        )
        hidden = hidden + apply_linear(f"{block}.attention_output", context.transpose(0, 1).flatten(1))
        hidden = hidden + apply_linear(f"{block}.mlp_output", expanded)
    return functional.cross_entropy(
        apply_linear("head", apply_norm("final_norm", hidden)), labels, reduction="none"
    )


def compute_muon_update(
    settings: dict, name: str, gradient: Tensor, mean: Tensor, token_count: int, diversity: float
) -> tuple[Tensor, Tensor]:
    """Return the update at a schedule factor of 1, and the new momentum."""
    is_head = name == "head.weight"
    decay = settings["momentum" if is_head else "matrix_momentum"]
    decay **= min(token_count / settings["linear_round_tokens"], 1) * diversity
    gradient = gradient * (math.sqrt(token_count) / gradient.norm())
    mean = torch.lerp(gradient, mean, decay)
    blocks = list(
        functional.normalize(torch.lerp(gradient, mean, decay), dim=0).split(settings["muon_block_rows"])
    )
    for index, block in enumerate(blocks):
        block = block / block.norm()
        for _ in range(settings["muon_iteration_count"]):
            gram = block.T @ block
            block = 3.4445 * block + block @ (2.0315 * gram @ gram - 4.775 * gram)
        blocks[index] = block
    learning_rate = settings["head_learning_rate" if is_head else "learning_rate"]
    update = torch.cat(blocks) * (-learning_rate * math.sqrt(max(blocks[0].shape)))
    if "attention_input" in name:
        update.chunk(3)[1].mul_(settings["key_learning_rate_fraction"])
    return update, mean


class RoundChecker:
    """Starts each round from the pool's checkpoint, or from its own prediction if none was read."""

    def __init__(self, job: dict, directory: Path, payloads: dict, findings: Findings) -> None:
        self._job = job
        self._directory = directory
        self._payloads = payloads
        self._findings = findings
        self._is_float32 = job["pool"]["precision"] == "float32"
        self._scalar_pairs: list[tuple[float, float]] = []
        self._means: dict[str, Tensor] = {}
        self._vector_moments = torch.zeros(2, 1)
        self._trained_token_count = 0
        self._update_count = 0
        self._device_count = 0
        self._diversity = 1.0  # Of the current round.

    def check_rounds(self, steps: np.ndarray, final_version: dict) -> None:
        weights = load_file(self._directory / "job/back.safetensors")
        last_checkpoint = weights
        for version in range(final_version["version"]):
            round_steps = steps[steps["scored_version"] == version]
            path = self._directory / f"checkpoints/{version + 1}.safetensors"
            checkpoint = load_file(path) if path.exists() else None
            if weights is last_checkpoint:
                self._check_scalars(weights, round_steps)
            if len(round_steps) and self._is_float32:
                budget = [value for start, value in final_version["budget_changes"] if start <= version][-1]
                weights = self._predict_weights(weights, round_steps, budget)
            elif len(round_steps):
                weights = None
            if checkpoint and weights:
                names = [name for name in weights if weights[name].ndim == 2]
                error = max(
                    float(
                        (checkpoint[name] - weights[name]).norm()
                        / ((weights[name] - last_checkpoint[name]).norm() + 1e-30)
                    )
                    for name in names
                )
                self._findings.add_error(
                    "P1 checkpoint has each step's gradient once", error, _UPDATE_TOLERANCE, version
                )
            if checkpoint:
                weights = last_checkpoint = checkpoint
        error = 1 - np.corrcoef(np.array(self._scalar_pairs).T)[0, 1]
        self._findings.add_error(
            "P2 one minus the scalars' correlation", error, 1 - _MIN_SCALAR_CORRELATION, None
        )

    def _check_scalars(self, weights: dict, steps: np.ndarray) -> None:
        tolerances = _FLOAT32_TOLERANCES if self._is_float32 else _BFLOAT16_TOLERANCES
        for step in steps:
            payload = self._payloads[step["payload_hash"].tobytes()]
            plus, minus = (
                float(compute_token_losses(self._job, weights, payload, side).double().mean())
                for side in ("plus", "minus")
            )
            expected = {"loss": plus, "scalar": (plus - minus) / (2 * self._job["device"]["epsilon"])}
            self._scalar_pairs.append((expected["scalar"], step["scalar"]))
            for name, value in expected.items():
                error = abs(value - float(step[name]))
                self._findings.add_error(f"P2 {name} equals its recomputation", error, tolerances[name], step)

    def _compute_gradients(self, weights: dict, steps: np.ndarray) -> dict[str, Tensor]:
        leaves = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
        for step in steps:
            compute_token_losses(
                self._job, leaves, self._payloads[step["payload_hash"].tobytes()], "plus"
            ).sum().backward()
        return {name: leaf.grad for name, leaf in leaves.items()}

    def _predict_weights(self, weights: dict, steps: np.ndarray, token_budget: int) -> dict[str, Tensor]:
        settings, token_count = self._job["training"], int(steps["token_count"].sum())
        fraction = (self._trained_token_count + token_count / 2) / token_budget
        factor = max(
            (1 - fraction) / (1 - settings["warmup_fraction"]), settings["final_learning_rate_fraction"]
        )
        reference_token_count = settings["reference_round_tokens"] * math.sqrt(token_budget / 1e6)
        whole_token_count = max(token_count, settings["linear_round_tokens"])
        factor *= (
            math.sqrt(min(whole_token_count / reference_token_count, 1)) * token_count / whole_token_count
        )
        window = min(max(self._device_count, 1), 32)
        previous_numbers = steps["previous_step_number"]
        distances = np.where(previous_numbers, steps["step_number"][-1] - previous_numbers, window)
        self._diversity = float(np.minimum(distances, window).mean() / window)
        factor *= self._diversity
        self._device_count += int((previous_numbers == 0).sum())
        self._trained_token_count += token_count
        gradients = self._compute_gradients(weights, steps)
        if len(steps) > 1 and steps["scored_version"][0] % _CONTROL_INTERVAL_VERSIONS == 0:
            self._run_control(gradients, self._compute_gradients(weights, steps[:1]), token_count)
        updates = self._compute_adam_updates(
            {name: value for name, value in gradients.items() if value.ndim == 1}, token_count
        )
        for name in gradients.keys() - updates.keys():
            mean = self._means.get(name, torch.zeros(1))
            updates[name], self._means[name] = compute_muon_update(
                settings, name, gradients[name], mean, token_count, self._diversity
            )
        return {name: weight + factor * updates[name] for name, weight in weights.items()}

    def _compute_adam_updates(self, gradients: dict[str, Tensor], token_count: int) -> dict[str, Tensor]:
        settings = self._job["training"]
        self._update_count += 1
        gradient = functional.normalize(torch.cat(list(gradients.values())), dim=0) * math.sqrt(token_count)
        decays = torch.tensor([[settings["momentum"]], [0.95]])
        moments = torch.lerp(torch.stack([gradient, gradient.square()]), self._vector_moments, decays)
        self._vector_moments = moments.bfloat16().float()
        mean, mean_square = moments / (1 - decays**self._update_count)
        update = -settings["vector_learning_rate"] * mean / (mean_square.sqrt() + 1e-12)
        return dict(zip(gradients, update.split(list(map(len, gradients.values()))), strict=True))

    def _run_control(self, gradients: dict, step_gradients: dict, token_count: int) -> None:
        """Check that losing or doubling one step would exceed the tolerance."""
        name = "head.weight"
        mean = self._means.get(name, torch.zeros(1))
        lost, expected, doubled = (
            compute_muon_update(
                self._job["training"],
                name,
                gradients[name] + count * step_gradients[name],
                mean,
                token_count,
                self._diversity,
            )[0]
            for count in (-1, 0, 1)
        )
        for update in (lost, doubled):
            error = float((update - expected).norm() / expected.norm())
            self._findings.samples["Control: error from one lost or doubled step"].append(error)
            self._findings.add_result(
                "Control: a lost or doubled step is detected", error > _UPDATE_TOLERANCE, error
            )
