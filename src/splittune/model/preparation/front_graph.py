"""Export of the front's two perturbed passes to ONNX, with the interface in `job.bundle`."""

import warnings
from pathlib import Path

import torch
from torch import Tensor
from torch.nn import functional

from splittune.inference.definition import run_blocks
from splittune.job import bundle
from splittune.job.architecture import Architecture
from splittune.model.transformer import TorchOperations, Weights

_OPSET_VERSION = 20  # The first with a Gelu operator.


class _PerturbedOperations(TorchOperations):
    """Evaluates token i at `weights + scales[i] * direction`, without forming a perturbed matrix."""

    def __init__(
        self,
        architecture: Architecture,
        weights: Weights,
        positions: Tensor,
        signs: dict[str, list[Tensor]],
        scales: Tensor,
    ) -> None:
        identity_norm = {
            "identity_norm.weight": torch.ones(architecture.hidden_size),
            "identity_norm.bias": torch.zeros(architecture.hidden_size),
        }
        super().__init__(architecture, {**weights, **identity_norm}, positions)
        self._signs = signs  # One vector per dimension of each tensor.
        self._scales = scales  # [token_count, 1]

    def apply_linear(self, name: str, inputs: Tensor) -> Tensor:
        # x @ (W + s * outer(u, v)).T + (b + s * d) = x @ W.T + [s * (x @ v), s, 1] @ [u; d; b]
        row_signs, column_signs = self._signs[f"{name}.weight"]
        coefficients, vectors = [self._scales * (inputs @ column_signs[:, None])], [row_signs]
        if f"{name}.bias" in self.weights:
            coefficients += [self._scales, torch.ones_like(self._scales)]
            vectors += [*self._signs[f"{name}.bias"], self.weights[f"{name}.bias"]]
        # W is the left operand because ONNX Runtime repacks the right operand on every run.
        products = functional.linear(self.weights[f"{name}.weight"], inputs).T
        return torch.addmm(products, torch.cat(coefficients, 1), torch.stack(vectors))

    def apply_norm(self, name: str, inputs: Tensor) -> Tensor:
        outputs = super().apply_norm("identity_norm", inputs) * self._get_vector(f"{name}.weight")
        return outputs + self._get_vector(f"{name}.bias") if f"{name}.bias" in self.weights else outputs

    def _get_vector(self, name: str) -> Tensor:
        return self.weights[name] + self._scales * self._signs[name][0]


class _PerturbedFront(torch.nn.Module):
    def __init__(self, architecture: Architecture, cut_layer: int, frozen_weights: Weights) -> None:
        super().__init__()
        self._architecture = architecture
        self._layer_indexes = range(cut_layer)
        self._frozen_weights = frozen_weights

    def forward(
        self, embedded: Tensor, positions: Tensor, signs: Tensor, epsilon: Tensor, *tensors: Tensor
    ) -> Tensor:
        shapes = self._architecture.get_block_shapes(self._layer_indexes)
        sign_vectors = iter(torch.split(signs, [size for shape in shapes.values() for size in shape]))
        plus_scales = epsilon * torch.ones_like(embedded[:, :1])
        # The minus pass is a second copy of the notes, so both passes share each matrix product.
        operations = _PerturbedOperations(
            self._architecture,
            weights={**self._frozen_weights, **dict(zip(shapes, tensors, strict=True))},
            positions=torch.cat([positions, positions]),
            signs={name: [next(sign_vectors) for _ in shape] for name, shape in shapes.items()},
            scales=torch.cat([plus_scales, -plus_scales]),
        )
        hidden = operations.add_positions(torch.cat([embedded, embedded]))
        hidden = run_blocks(operations, hidden, self._layer_indexes)
        return hidden.reshape(2, -1, self._architecture.hidden_size)


def export_front_graph(architecture: Architecture, cut_layer: int, weights: Weights, path: Path) -> None:
    """Write front.onnx. Of weights, the file contains only the position embedding."""
    shapes = architecture.get_block_shapes(range(cut_layer))
    example_inputs = {
        bundle.EMBEDDED_INPUT_NAME: torch.zeros(3, architecture.hidden_size),
        bundle.POSITIONS_INPUT_NAME: torch.arange(3),
        bundle.SIGNS_INPUT_NAME: torch.ones(sum(sum(shape) for shape in shapes.values())),
        bundle.EPSILON_INPUT_NAME: torch.zeros(1),
    } | {name: weights[name] for name in shapes}
    frozen_weights = {name: weights[name] for name in architecture.get_embedding_shapes()}
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DeprecationWarning)
        warnings.filterwarnings("ignore", "torch.tensor results are registered as constants")
        torch.onnx.export(
            _PerturbedFront(architecture, cut_layer, frozen_weights).eval(),
            tuple(example_inputs.values()),
            path,
            input_names=list(example_inputs),
            output_names=[bundle.ACTIVATIONS_OUTPUT_NAME],
            dynamic_axes={
                bundle.EMBEDDED_INPUT_NAME: {0: "token_count"},
                bundle.POSITIONS_INPUT_NAME: {0: "token_count"},
                bundle.ACTIVATIONS_OUTPUT_NAME: {1: "token_count"},
            },
            opset_version=_OPSET_VERSION,
            dynamo=False,
        )
