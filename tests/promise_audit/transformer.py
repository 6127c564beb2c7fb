"""A GPT-NeoX back on PyTorch autograd, with the pool's gradient clipping, and its optimizers."""

import itertools
import math

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from tests.promise_audit.front import Bundle, decode_passes

_SEGMENT_LENGTH = 64
_MAX_SCORE_SENSITIVITY = 8


def list_segment_rows(note_lengths: list[int], passes: list[np.ndarray]) -> list[Tensor]:
    """Return each token's row in its segment. Notes share the first row if their start tokens are equal."""
    notes, segments = zip(itertools.accumulate(note_lengths, initial=0), note_lengths, strict=False), []
    for _, group in itertools.groupby(notes, lambda note: note[0] // _SEGMENT_LENGTH):
        (first, first_length), *others = group
        rows = list(range(first_length))
        for start, length in others:
            is_shared = length > 1 and all(np.array_equal(values[start], values[first]) for values in passes)
            rows += [0] * is_shared + [max(rows) + 1 + index for index in range(length - is_shared)]
        segments.append(torch.tensor(rows))
    return segments


def apply_attention(
    query: Tensor, key: Tensor, value: Tensor, mask: Tensor, *, uses_clipping: bool = True
) -> Tensor:
    """Clips the gradient of each query's dot products, relative to that of its context."""
    products = query @ key.mT
    context = (products / math.sqrt(query.shape[-1])).masked_fill(~mask, -math.inf).softmax(-1) @ value
    if uses_clipping and context.requires_grad:
        query_norms, context_gradients = query.detach().norm(dim=-1, keepdim=True), []

        def clip_rows(gradient: Tensor) -> Tensor:
            sizes = gradient.norm(dim=-1, keepdim=True) * query_norms
            limits = _MAX_SCORE_SENSITIVITY * context_gradients.pop().norm(dim=-1, keepdim=True)
            return gradient * torch.where(sizes > limits, limits / sizes, 1)

        context.register_hook(context_gradients.append)
        products.register_hook(clip_rows)
    return context


class Back:
    def __init__(self, job: dict, bundle: Bundle, base_weights: dict) -> None:
        self._job = job
        self._limits: dict[str, float] = {}
        self._sizes: dict[str, list[float]] = {}
        token_ids, labels = np.random.RandomState(0).randint(
            job["architecture"]["vocabulary_size"], size=(2, 512)
        )
        starts = range(_SEGMENT_LENGTH, 512, 16)
        for step_ids, step_labels in zip(np.split(token_ids, starts), np.split(labels, starts), strict=True):
            lengths = [16] * (len(step_ids) // 16)
            passes = bundle.compute_passes(bundle.base_weights, 0, step_ids, lengths, epsilon=0)
            payload = {
                "note_lengths": np.array(lengths, "<u2").tobytes(),
                "plus": passes[0].astype("<f2").tobytes(),
            }
            payload |= {"labels": step_labels.astype("<i4").tobytes(), "minus": payload["plus"]}
            self.compute_gradients(base_weights, payload)
        self._limits = {name: 2 * float(np.median(sizes)) for name, sizes in self._sizes.items()}

    def compute_gradients(
        self, weights: dict, payload: dict, *, uses_clipping: bool = True
    ) -> dict[str, Tensor]:
        leaves = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
        self.compute_losses(leaves, payload, 0, uses_clipping=uses_clipping).sum().backward()
        return {name: leaf.grad for name, leaf in leaves.items()}

    def compute_losses(
        self, weights: dict, payload: dict, pass_index: int, *, uses_clipping: bool = True
    ) -> Tensor:
        """Return each token's loss in the plus pass (0) or the minus pass (1)."""
        architecture = self._job["architecture"]
        labels = torch.tensor(np.frombuffer(payload["labels"], "<i4")).long()
        dtype = weights["head.weight"].dtype
        hidden = torch.tensor(decode_passes(payload)[pass_index], dtype=dtype)
        hidden.requires_grad_(weights["head.weight"].requires_grad)
        lengths = np.frombuffer(payload["note_lengths"], "<u2").tolist()
        segment_rows = list_segment_rows(lengths, decode_passes(payload))
        mask = torch.block_diag(*(torch.ones(length, length).tril() for length in lengths)).bool()
        positions = torch.cat([torch.arange(length) for length in lengths])
        angles = positions[:, None] * torch.tensor(architecture["rotary_frequencies"], dtype=dtype)

        def clip_gradient(name: str, value: Tensor) -> Tensor:
            if uses_clipping and value.requires_grad:
                value.register_hook(lambda gradient: self._clip_segments(name, gradient, segment_rows))
            return value

        def apply_linear(name: str, inputs: Tensor, *, is_clipped: bool = False) -> Tensor:
            """is_clipped affects the gradients of the layer's weights, but not those of its inputs."""
            weight, bias = weights[f"{name}.weight"], weights.get(f"{name}.bias")
            if not (is_clipped and inputs.requires_grad):
                return functional.linear(inputs, weight, bias)
            outputs = clip_gradient(name, functional.linear(inputs.detach(), weight, bias))
            return outputs + functional.linear(inputs - inputs.detach(), weight.detach())

        def apply_norm(name: str, inputs: Tensor) -> Tensor:
            weight, bias = weights[f"{name}.weight"], weights[f"{name}.bias"]
            return functional.layer_norm(inputs, weight.shape, weight, bias, architecture["norm_epsilon"])

        def rotate_heads(heads: Tensor) -> Tensor:
            real, imaginary, rest = heads.tensor_split([angles.shape[1], 2 * angles.shape[1]], -1)
            cosines, sines = angles.cos(), angles.sin()
            return torch.cat(
                [real * cosines - imaginary * sines, real * sines + imaginary * cosines, rest], -1
            )

        for index in range(self._job["cut_layer"], architecture["layer_count"]):
            block = f"blocks.{index}"
            normalized = apply_norm(f"{block}.attention_norm", hidden)
            projections = apply_linear(f"{block}.attention_input", normalized, is_clipped=True)
            heads = projections.reshape(len(labels), 3, architecture["head_count"], -1)
            query, key, value = heads.permute(1, 2, 0, 3)
            context = apply_attention(
                rotate_heads(query), rotate_heads(key), value, mask, uses_clipping=uses_clipping
            )
            expanded = functional.gelu(
                apply_linear(f"{block}.mlp_input", apply_norm(f"{block}.mlp_norm", hidden))
            )
            hidden = hidden + apply_linear(f"{block}.attention_output", context.transpose(0, 1).flatten(1))
            hidden = clip_gradient(block, hidden + apply_linear(f"{block}.mlp_output", expanded))
        normalized = clip_gradient("final_norm", apply_norm("final_norm", hidden))
        return functional.cross_entropy(
            apply_linear("head", normalized, is_clipped=True), labels, reduction="none"
        )

    def _clip_segments(self, name: str, gradient: Tensor, segment_rows: list[Tensor]) -> Tensor:
        segments = []
        for segment, rows in zip(gradient.split(list(map(len, segment_rows))), segment_rows, strict=True):
            merged = segment.new_zeros(int(rows.max()) + 1, segment.shape[1]).index_add(0, rows, segment)
            coherent_square = min(_SEGMENT_LENGTH / len(merged), 1) * merged.sum(0).square().sum()
            size = math.sqrt(max(merged.square().sum(), coherent_square) / max(len(merged), 16))
            if not self._limits:
                self._sizes.setdefault(name, []).extend([size] * len(merged))
            segments.append(segment * min(1, self._limits.get(name, math.inf) / size))
        return torch.cat(segments)


def compute_preconditioner(direction: Tensor) -> Tensor:
    """Return the matrix that shrinks the 16 dominant input directions, as one power iteration finds them."""
    values = direction.double()
    start = torch.linalg.qr(torch.stack([values[index::16].sum(0) for index in range(16)], 1)).Q
    basis, triangle = torch.linalg.qr(values.T @ torch.linalg.qr(values @ start).Q)
    sizes = triangle.diagonal().abs()
    scales = (sizes.min() / sizes).sqrt().clamp(min=1 / 16)
    return (torch.eye(len(basis)) + basis * (scales - 1) @ basis.T).float()


def compute_muon_step(
    settings: dict,
    is_head: bool,
    gradient: Tensor,
    mean: Tensor,
    token_count: int,
    operand_dtype: torch.dtype,
) -> tuple[Tensor, list[Tensor]]:
    """Return the update at a schedule factor of 1, and the new state.

    The iteration amplifies the rounding errors of a matrix of low rank, so it must round as the pool does.
    """

    def multiply_rounded(left: Tensor, right: Tensor) -> Tensor:
        return left.to(operand_dtype).float() @ right.to(operand_dtype).float()

    decay = settings["momentum" if is_head else "matrix_momentum"]
    decay **= min(token_count / settings["linear_round_tokens"], 1)
    mean = torch.lerp(gradient, mean, decay)
    direction, is_compressed = torch.lerp(gradient, mean, decay), min(gradient.shape) >= 128
    preconditioner = compute_preconditioner(direction) if is_compressed else torch.eye(gradient.shape[1])
    block_row_count = settings["muon_block_rows"] << int(math.log(max(token_count / 4096, 1), 4))
    blocks = list(functional.normalize(direction @ preconditioner, dim=0).split(block_row_count))
    for index, block in enumerate(blocks):
        block = block / block.norm()
        for _ in range(settings["muon_iteration_count"]):
            gram, identity = multiply_rounded(block, block.T), torch.eye(len(block))
            polynomial = multiply_rounded(gram, 2.0315 * gram - 4.775 * identity) + 3.4445 * identity
            block = multiply_rounded(polynomial, block)
        blocks[index] = block
    learning_rate = settings["head_learning_rate" if is_head else "learning_rate"]
    update = torch.cat(blocks) @ preconditioner * (-learning_rate * math.sqrt(max(blocks[0].shape)))
    if is_compressed:
        return update, [mean]
    limits = 7 * 2.7 / 7.5 * update.square().mean(1, keepdim=True).sqrt()  # The range of int4.
    return update.clamp(-limits, limits), [mean]


def compute_adam_step(
    settings: dict, gradient: Tensor, moments: list[Tensor], update_count: int
) -> tuple[Tensor, list[Tensor]]:
    """Like compute_muon_step. update_count includes this update."""
    mean = torch.lerp(gradient, moments[0], settings["momentum"])
    mean_square = torch.lerp(gradient.square(), moments[1], 0.95)
    correction = math.sqrt(1 - 0.95**update_count) / (1 - settings["momentum"] ** update_count)
    update = -settings["vector_learning_rate"] * correction * mean / (mean_square.sqrt() + 1e-12)
    return update, [mean, mean_square]
