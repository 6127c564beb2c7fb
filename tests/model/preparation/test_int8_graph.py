"""front-int8.onnx and `device.int8_front` against the PyTorch definition with perturbed weights."""

import numpy as np
import onnxruntime
import pytest
import torch
from safetensors.torch import save_file

from splittune.device.int8_front import Int8Front, QuantizedWeights
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import Front
from splittune.job.architecture import ActivationKind
from splittune.job.bundle import BundleManifest, TensorSpecification
from splittune.job.device_settings import DeviceSettings
from splittune.model.definition import run_blocks
from splittune.model.families import convert_to_canonical, read_architecture
from splittune.model.job_weights import convert_to_tensors
from splittune.model.preparation.int8_graph import export_int8_graph
from splittune.model.transformer import TorchOperations, build_positions
from tests.support.models import FAMILY_OPTIONS, VOCABULARY_SIZE, build_model

CUT_LAYER = 2
EPSILON = 4e-4
SEED = 7


class ExportedFront:
    def __init__(self, family, directory):
        model = build_model(family)
        self.architecture = architecture = read_architecture(model.config)
        self.base_weights = convert_to_canonical(model.config, model.state_dict())
        self.shapes = architecture.get_block_shapes(range(CUT_LAYER))
        self.weights_path, graph_path = directory / "front.safetensors", directory / "front-int8.onnx"
        save_file({name: self.base_weights[name].contiguous() for name in self.shapes}, self.weights_path)
        export_int8_graph(architecture, CUT_LAYER, self.base_weights, graph_path)
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(graph_path, options)
        self.manifest = BundleManifest(
            job_id="",
            base_digest="",
            hidden_size=architecture.hidden_size,
            vocabulary_size=VOCABULARY_SIZE,
            max_position_count=256,
            end_of_text_id=0,
            device=DeviceSettings(step_ratio=10),  # Omitting the updates then exceeds the tolerances.
            tensors=tuple(TensorSpecification(*item) for item in self.shapes.items()),
        )

    def compute_int8_passes(self, int8_front, token_ids, positions):
        inputs = {"embedded": self.base_weights["embedding.weight"][token_ids], "positions": positions}
        inputs = {name: value.numpy() for name, value in inputs.items()}
        (passes,) = self.session.run(["activations"], inputs | int8_front.build_inputs(SEED, EPSILON))
        return passes.transpose(1, 0, 2)

    def compute_exact_pass(self, front, token_ids, positions, scale):
        signs = torch.from_numpy(generate_signs(SEED, self.manifest.sign_count)).double()
        vectors = iter(signs.split([size for shape in self.shapes.values() for size in shape]))
        weights = self.base_weights | convert_to_tensors(front.weights)
        weights = {name: weight.double() for name, weight in weights.items()}
        for name, shape in self.shapes.items():
            direction = next(vectors) if len(shape) == 1 else torch.outer(next(vectors), next(vectors))
            weights[name] = weights[name] + scale * direction
        operations = TorchOperations(self.architecture, weights, positions, torch.float64)
        return run_blocks(operations, operations.embed_tokens(token_ids), range(CUT_LAYER)).numpy()


@pytest.fixture(scope="module", params=list(FAMILY_OPTIONS))
def exported_front(request, tmp_path_factory):
    return ExportedFront(request.param, tmp_path_factory.mktemp("graph"))


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("update_count", [0, 5])
@pytest.mark.parametrize("note_lengths", [[1], [5, 1, 26], [256]])
def test_passes_and_their_difference_match_float64(exported_front, note_lengths, update_count):
    front = Front(exported_front.manifest, exported_front.weights_path)
    int8_front = Int8Front(front.manifest, QuantizedWeights(front, thread_count=1), update_count)
    front.apply_steps((seed, (-1) ** seed * (seed + 1)) for seed in range(update_count))
    for update in front.get_updates(after_step_count=0):
        int8_front.add_update(update)
    token_ids = torch.from_numpy(np.random.default_rng(0).integers(VOCABULARY_SIZE, size=sum(note_lengths)))
    positions = build_positions(note_lengths)

    plus, minus = exported_front.compute_int8_passes(int8_front, token_ids, positions)

    expected_plus, expected_minus = (
        exported_front.compute_exact_pass(front, token_ids, positions, scale) for scale in (EPSILON, -EPSILON)
    )
    assert compute_relative_error(plus, expected_plus) < 0.03
    # Rounding can move an input across the discontinuity in the derivative of ReLU.
    tolerance = 0.12 if exported_front.architecture.activation_kind == ActivationKind.RELU else 0.03
    assert compute_relative_error(plus - minus, expected_plus - expected_minus) < tolerance
