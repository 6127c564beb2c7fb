"""Train the reference model with simulated arithmetic, and measure accuracy and scalar fidelity.

    simulate.py CORPUS_NPZ 'name=value,...' ...    # One run per argument; see Settings.

Plain PyTorch, with frozen fronts and an approximation of the production optimizer. It measures no speed.
"""

# ruff: noqa: B023  # Each closure is called within the iteration that defines it.

import dataclasses
import json
import math
import sys

import numpy as np
import torch
from torch.nn import functional

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
ROW_TOKENS, CUT_LAYER, LAYER_COUNT, EPSILON = 256, 2, 6, 4e-4
MICROBATCH_ROWS = 128 if DEVICE == "cuda" else 8
torch.backends.cuda.matmul.allow_tf32 = True
# Without AMX this keeps float32 arithmetic, but selects oneDNN, which is twice as fast as MKL on AMD cores.
torch.backends.mkldnn.matmul.fp32_precision = "bf16"


@dataclasses.dataclass
class Settings:
    is_full: int = 0  # Ordinary full training: every weight, whole-matrix Muon, AdamW for the rest.
    budget: int = 8_000_000
    batch: int = 31_250
    rate: float = 0.0  # 0 selects the production rule.
    head_ratio: float = 0.5
    momentum: float = 0.85
    block_rows: int = 128
    int8: str = ""  # Products in int8: f = forward, x = input gradient, w = weight gradient.
    group: int = 128  # Values along a product's depth that share one activation scale.
    is_centered: int = 0  # Subtract each input feature's running mean before rounding.
    upload_bits: int = 0  # Round the activations at the cut, in groups of 64.
    delay: int = 0  # Apply each gradient one round late.
    schedule: str = "linear"  # Or "constant", or "root": falls with the square root of the round count.
    cycles: int = 0  # With two corpora: they take turns this many times. 0 mixes them.
    rehearsal: float = 0.0  # Fraction of rows replaced by a random earlier row.
    checkpoints: int = 1
    fidelity: int = 0
    seed: int = 0


def round_integers(values, dimension, group=0, bits=8):
    """Round to signed integers with one scale per group along dimension; group=0 spans the dimension."""
    values = values.movedim(dimension, -1)
    groups = values.unflatten(
        -1, (-1, group if group and values.shape[-1] % group == 0 else values.shape[-1])
    )
    scale = groups.abs().amax(-1, keepdim=True).clamp(min=1e-30) / (2 ** (bits - 1) - 1)
    return ((groups / scale).round() * scale).flatten(-2).movedim(-1, dimension)


def round_bfloat16(values):
    return values.bfloat16().to(values.dtype)


def multiply_forward(inputs, weight, settings, mean=None):
    if "f" not in settings.int8:
        return round_bfloat16(inputs) @ round_bfloat16(weight).T
    if mean is None:
        return round_integers(inputs, 1, settings.group) @ round_integers(weight, 1, 512).T
    return multiply_forward(inputs - mean, weight, settings) + weight @ mean


class RoundedLinear(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs, weight, settings, mean):
        context.save_for_backward(inputs, weight)
        context.settings, context.mean = settings, mean
        return multiply_forward(inputs, weight, settings, mean)

    @staticmethod
    def backward(context, gradient):
        (inputs, weight), settings, mean = context.saved_tensors, context.settings, context.mean
        if "x" in settings.int8:
            input_gradient = round_integers(gradient, 1, settings.group) @ round_integers(weight, 0, 512)
        else:
            input_gradient = round_bfloat16(gradient) @ round_bfloat16(weight)
        if "w" in settings.int8:
            centered = inputs if mean is None else inputs - mean
            weight_gradient = round_integers(gradient, 0, 256).T @ round_integers(centered, 0, 256)
            if mean is not None:
                weight_gradient += torch.outer(gradient.sum(0), mean)
        else:
            weight_gradient = round_bfloat16(gradient).T @ round_bfloat16(inputs)
        return input_gradient, weight_gradient, None, None


def multiply_exact(name, inputs, weight):
    return inputs @ weight.T


def run_blocks(weights, hidden, positions, layers, multiply=multiply_exact):
    """Return the residual stream after layers, or the logits if they include the last block."""
    row_count = len(positions)
    distances = torch.arange(ROW_TOKENS, device=DEVICE)[:, None] - torch.arange(ROW_TOKENS, device=DEVICE)
    mask = ((distances >= 0) & (distances <= positions[:, :, None]))[:, None]
    angles = positions[:, None, :, None] * 10000 ** (-torch.arange(8, device=DEVICE) / 8)
    cosines, sines = angles.cos().to(hidden.dtype), angles.sin().to(hidden.dtype)

    def apply_linear(name, inputs):
        return multiply(name, inputs, weights[f"{name}.weight"]) + weights.get(f"{name}.bias", 0)

    def apply_norm(name, inputs):
        return functional.layer_norm(inputs, (512,), weights[f"{name}.weight"], weights[f"{name}.bias"])

    def rotate_heads(heads):
        first, second = heads[..., :8], heads[..., 8:16]
        return torch.cat(
            [first * cosines - second * sines, second * cosines + first * sines, heads[..., 16:]], -1
        )

    for prefix in (f"blocks.{layer}" for layer in layers):
        projections = apply_linear(
            f"{prefix}.attention_input", apply_norm(f"{prefix}.attention_norm", hidden)
        )
        query, key, value = projections.view(row_count, ROW_TOKENS, 3, 8, 64).permute(2, 0, 3, 1, 4)
        context = functional.scaled_dot_product_attention(rotate_heads(query), rotate_heads(key), value, mask)
        expanded = functional.gelu(
            apply_linear(f"{prefix}.mlp_input", apply_norm(f"{prefix}.mlp_norm", hidden))
        )
        hidden = hidden + apply_linear(f"{prefix}.attention_output", context.transpose(1, 2).reshape(-1, 512))
        hidden = hidden + apply_linear(f"{prefix}.mlp_output", expanded)
    return apply_linear("head", apply_norm("final_norm", hidden)) if layers[-1] == LAYER_COUNT - 1 else hidden


def run_front(weights, rows):
    return run_blocks(
        weights, weights["embedding.weight"][rows[:, 0].flatten()], rows[:, 2], range(CUT_LAYER)
    )


def run_back(weights, hidden, rows, multiply=multiply_exact):
    logits = run_blocks(weights, hidden, rows[:, 2], range(CUT_LAYER, LAYER_COUNT), multiply)
    return functional.cross_entropy(logits, rows[:, 1].flatten(), reduction="none"), logits


def pack_rows(tokens):
    """Return [row, (inputs, labels, positions), ROW_TOKENS] of whole notes; padding has the label -100."""
    stops = np.flatnonzero(tokens == 0) + 1
    starts = np.concatenate([[0], stops[:-1]])
    positions = np.arange(len(tokens)) - np.repeat(starts, stops - starts)
    columns, rows, start = np.stack([np.roll(tokens, 1), tokens, positions]), [], 0
    while start < len(tokens):
        stop = stops[np.searchsorted(stops, start + ROW_TOKENS, "right") - 1]
        rows.append(np.repeat([[0], [-100], [0]], ROW_TOKENS, 1))
        rows[-1][:, : stop - start], start = columns[:, start:stop], stop
    return torch.from_numpy(np.stack(rows)).to(DEVICE)


@torch.no_grad()
def evaluate_model(weights, heldout):
    totals = torch.zeros(2, device=DEVICE)
    for rows in heldout.split(MICROBATCH_ROWS):
        losses, logits = run_back(weights, run_front(weights, rows), rows)
        totals += torch.stack([100 * (logits.argmax(1) == rows[:, 1].flatten()).sum(), losses.sum()])
    return [round(value, 3) for value in (totals / (heldout[:, 1] >= 0).sum()).tolist()]


def orthogonalize_blocks(blocks):
    blocks = (blocks / blocks.norm(dim=(-2, -1), keepdim=True).clamp(min=1e-12)).bfloat16()
    for _ in range(5):
        gram = blocks @ blocks.mT
        blocks = 3.4445 * blocks + (-4.775 * gram + 2.0315 * gram @ gram) @ blocks
    return blocks.float() * math.sqrt(blocks.shape[-1])


def compute_muon_direction(gradient, momentum, settings):
    if settings.is_full:
        direction = gradient.lerp(momentum.lerp_(gradient, 0.1), 0.9)
        is_tall = direction.shape[0] > direction.shape[1]
        return 0.2 * (orthogonalize_blocks(direction.T).T if is_tall else orthogonalize_blocks(direction))
    row_count, column_count = gradient.shape
    tiles = gradient.view(-1, 512, column_count // 512, 512).transpose(1, 2)
    tiles = tiles / tiles.norm(dim=(2, 3), keepdim=True).clamp(min=1e-20)
    tiles = tiles.lerp(momentum.view(tiles.shape).lerp_(tiles, 1 - settings.momentum), settings.momentum)
    tiles = tiles / tiles.norm(dim=2, keepdim=True).clamp(min=1e-20)
    tiles = orthogonalize_blocks(tiles.reshape(-1, settings.block_rows, 512)).view(tiles.shape)
    return tiles.transpose(1, 2).reshape(row_count, column_count)


@torch.no_grad()
def measure_fidelity(weights, heldout, means):
    """Return each method's correlation with the float64 loss difference, over steps of 32 tokens."""
    exact_weights = {name: weight.double() for name, weight in weights.items()}
    scalars = {}
    for rows in heldout[:256].split(16):
        signs = {
            name: math.prod(torch.randint(2, shape, device=DEVICE) * 2 - 1 for shape in shapes)
            for name, weight in weights.items()
            if name.startswith(("blocks.0", "blocks.1"))
            for shapes in [[weight.shape] if weight.ndim == 1 else [(len(weight), 1), (1, weight.shape[1])]]
        }
        plus, minus = (
            run_front(
                exact_weights | {name: exact_weights[name] + sign * EPSILON * signs[name] for name in signs},
                rows,
            )
            for sign in (1, -1)
        )
        is_full_step = (rows[:, 1] >= 0).view(-1, 32).all(1)

        def add_scalars(name, plus_losses, minus_losses):
            scalars.setdefault(name, []).append(
                (plus_losses - minus_losses).view(-1, 32).mean(1)[is_full_step]
            )

        add_scalars("exact", *(run_back(exact_weights, hidden, rows)[0] for hidden in (plus, minus)))
        plus, difference = plus.float(), (minus - plus).float()
        uploads = {
            "fp16,fp16": (plus.half().float(), (plus + difference).half().float() - plus.half().float()),
            "fp16,int8": (plus.half().float(), round_integers(difference, 1, 64)),
            "int8,int8": (round_integers(plus, 1, 64), round_integers(difference, 1, 64)),
            "int8,int4": (round_integers(plus, 1, 64), round_integers(difference, 1, 64, bits=4)),
        }
        methods = [
            (plus_type, minus_type, "fp16,fp16") for plus_type in ("", "f") for minus_type in (None, "f")
        ]
        methods += [("f", "f", upload) for upload in list(uploads)[1:]]
        for plus_type, minus_type, upload in methods:
            saved = {}

            def multiply_plus(name, inputs, weight):
                saved[name] = (
                    inputs,
                    multiply_forward(inputs, weight, Settings(int8=plus_type), means.get(name)),
                )
                return saved[name][1]

            def multiply_minus(name, inputs, weight):
                if minus_type is None:
                    return multiply_forward(inputs, weight, Settings(int8=plus_type), means.get(name))
                return saved[name][1] + multiply_forward(
                    inputs - saved[name][0], weight, Settings(int8=minus_type)
                )

            hidden, change = uploads[upload]
            add_scalars(
                f"plus {'int8' if plus_type else 'bf16'}, "
                f"minus {'int8 difference' if minus_type else 'alike'}, {upload}",
                run_back(weights, hidden, rows, multiply_plus)[0],
                run_back(weights, hidden + change, rows, multiply_minus)[0],
            )
    exact = torch.cat(scalars.pop("exact"))
    return {
        name: round(torch.corrcoef(torch.stack([exact, torch.cat(values).double()]))[0, 1].item(), 4)
        for name, values in scalars.items()
    }


def order_rows(corpus_sizes, row_count, settings):
    """Return the indexes of row_count training rows, with an equal share from each corpus."""
    share = math.ceil(row_count / len(corpus_sizes) / max(settings.cycles, 1)) * max(settings.cycles, 1)
    orders = [
        torch.cat([torch.randperm(size) for _ in range(math.ceil(share / size))])[:share]
        + sum(corpus_sizes[:index])
        for index, size in enumerate(corpus_sizes)
    ]
    order = torch.stack(orders).view(len(orders), settings.cycles or share, -1).transpose(0, 1).flatten()
    earlier = order[(torch.rand(len(order)) * torch.arange(len(order))).long()]
    return torch.where(torch.rand(len(order)) < settings.rehearsal, earlier, order).to(DEVICE)


def train_model(base_weights, corpora, heldouts, settings):
    torch.manual_seed(settings.seed)
    train = torch.cat(corpora)
    weights = {name: weight.clone() for name, weight in base_weights.items()}
    frozen_prefixes = () if settings.is_full else ("embedding", "blocks.0", "blocks.1")
    trained = {
        name: weight.requires_grad_()
        for name, weight in weights.items()
        if not name.startswith(frozen_prefixes)
    }
    muon_prefixes = ("blocks",) if settings.is_full else ("blocks", "head")
    momenta = {
        name: torch.zeros_like(weight)
        for name, weight in trained.items()
        if weight.ndim == 2 and name.startswith(muon_prefixes)
    }
    ratios = {"head.weight": 0.1} if settings.is_full else dict.fromkeys(trained, 2e-3 / 6e-4)
    groups = [
        {"params": [trained[name]], "ratio": ratios.get(name, 1)} for name in trained if name not in momenta
    ]
    adam = torch.optim.AdamW(groups, betas=(0.9, 0.95), weight_decay=0, fused=DEVICE == "cuda")
    tokens_per_row = (train[:, 1] >= 0).sum().item() / len(train)
    batch_rows, round_count = round(settings.batch / tokens_per_row), settings.budget // settings.batch
    order = order_rows([len(corpus) for corpus in corpora], batch_rows * round_count, settings)
    rate = settings.rate or 6e-4 * math.sqrt(
        min(1, settings.batch / (8192 * math.sqrt(settings.budget / 1e6)))
    )
    averages = {} if settings.schedule == "linear" else {power: dict(base_weights) for power in (1, 4, 10)}
    means, next_means, delayed, result = {}, {}, None, {}

    def multiply_rounded(name, inputs, weight):
        if settings.is_centered:
            next_means[name] = inputs.detach().mean(0)
        return RoundedLinear.apply(inputs, weight, settings, means.get(name))

    for index in range(-1 if settings.is_centered else 0, round_count):  # Round -1 only sets the means.
        for rows in train[order[max(index, 0) * batch_rows :][:batch_rows]].split(MICROBATCH_ROWS):
            hidden = run_front(weights, rows)
            if settings.upload_bits:
                hidden = round_integers(hidden, 1, 64, settings.upload_bits)
            losses, _ = run_back(
                weights, hidden, rows, multiply_exact if settings.is_full else multiply_rounded
            )
            if index >= 0:
                (losses.sum() / settings.batch).backward()
        means.update(next_means)
        if settings.fidelity and index in (0, round_count - 1):
            result[f"fidelity at round {index}"] = measure_fidelity(weights, heldouts[0], means)
        if index < 0:
            continue
        if settings.delay:
            delayed, gradients = [weight.grad for weight in trained.values()], delayed
            for position, weight in enumerate(trained.values()):
                weight.grad = gradients and gradients[position]
            if gradients is None:
                continue
        fraction = (index + 0.5) / round_count
        factor = {
            "linear": min(fraction / 0.05, max((1 - fraction) / 0.95, 0.02)),
            "constant": min((index + 1) / 12, 1),
            "root": min((index + 1) / 12, 1, math.sqrt(64 / (index + 1))),
        }[settings.schedule]
        with torch.no_grad():
            torch.nn.utils.clip_grad_norm_(trained.values(), 1.0)
            for group in adam.param_groups:
                group["lr"] = rate * factor * group["ratio"]
            adam.step()
            for name, momentum in momenta.items():
                direction = compute_muon_direction(trained[name].grad, momentum, settings)
                if name.endswith("attention_input.weight"):
                    direction[512:1024] *= 0.05
                trained[name] -= (
                    rate * factor * (settings.head_ratio if name == "head.weight" else 1) * direction
                )
            for name, weight in trained.items():
                weight.grad = None
                for power, average in averages.items():  # Round t has a weight proportional to t ** power.
                    average[name] = average[name].lerp(weight, (power + 1) / (index + 1 + power))
        if (index + 1) * settings.checkpoints % round_count < settings.checkpoints:
            models = {"last": weights} | {f"average {power}": average for power, average in averages.items()}
            result[f"round {index + 1}"] = {
                name: [evaluate_model(model, heldout) for heldout in heldouts]
                for name, model in models.items()
            }
    return result


def main():
    arrays = dict(np.load(sys.argv[1]))
    corpora, heldouts = (
        [pack_rows(arrays.pop(name).astype(np.int64)) for name in list(arrays) if name.startswith(split)]
        for split in ("train", "heldout")
    )
    base_weights = {name: torch.from_numpy(array).float().to(DEVICE) for name, array in arrays.items()}
    print("base", [evaluate_model(base_weights, heldout) for heldout in heldouts], flush=True)
    types = {field.name: field.type for field in dataclasses.fields(Settings)}
    for argument in sys.argv[2:]:
        pairs = (pair.split("=") for pair in argument.split(","))
        settings = Settings(**{name: types[name](value) for name, value in pairs})
        print(argument, json.dumps(train_model(base_weights, corpora, heldouts, settings)), flush=True)


main()
