"""front.onnx against the PyTorch definition with explicitly perturbed weights."""

import numpy as np
import onnx
import onnxruntime
import pytest
import torch

from splittune.inference.definition import run_blocks
from splittune.model.families import convert_to_canonical, read_architecture
from splittune.model.preparation.front_graph import export_front_graph
from splittune.model.transformer import TorchOperations, build_positions
from tests.support.models import FAMILY_OPTIONS, VOCABULARY_SIZE, build_model

CUT_LAYER = 2


@pytest.fixture(scope="module", params=list(FAMILY_OPTIONS))
def exported_front(request, tmp_path_factory):
    model = build_model(request.param)
    architecture = read_architecture(model.config)
    weights = convert_to_canonical(model.config, model.state_dict())
    path = tmp_path_factory.mktemp("graph") / "front.onnx"
    export_front_graph(architecture, CUT_LAYER, weights, path)
    return architecture, weights, path


@pytest.mark.parametrize("epsilon", [0, 0.01])
@pytest.mark.parametrize("note_lengths", [[1], [3], [5, 1, 26], [256]])
def test_outputs_equal_passes_with_perturbed_weights(exported_front, note_lengths, epsilon):
    architecture, base_weights, path = exported_front
    rng = np.random.default_rng(0)
    shapes = architecture.get_block_shapes(range(CUT_LAYER))
    # Weights that differ from those at export show that the graph holds no copy of them.
    weights = {name: base_weights[name].numpy() + np.float32(0.003) for name in shapes}
    signs = {
        name: [rng.choice(np.float32([-1, 1]), size) for size in shape] for name, shape in shapes.items()
    }
    directions = {name: np.outer(*pair) if len(pair) == 2 else pair[0] for name, pair in signs.items()}
    token_ids = torch.from_numpy(rng.integers(VOCABULARY_SIZE, size=sum(note_lengths)))
    positions = build_positions(note_lengths)
    inputs = {
        "embedded": base_weights["embedding.weight"][token_ids].numpy(),
        "positions": positions.numpy(),
        "signs": np.concatenate([vector for vectors in signs.values() for vector in vectors]),
        "epsilon": np.float32([epsilon]),
    }
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1

    (activations,) = onnxruntime.InferenceSession(path, options).run(["activations"], inputs | weights)

    for actual, scale in zip(activations, (epsilon, -epsilon), strict=True):
        perturbed = {name: torch.from_numpy(weights[name] + scale * directions[name]) for name in shapes}
        operations = TorchOperations(architecture, base_weights | perturbed, positions)
        expected = run_blocks(operations, operations.embed_tokens(token_ids), range(CUT_LAYER))
        np.testing.assert_allclose(actual, expected.numpy(), atol=1e-5, rtol=0)


def test_each_matrix_is_only_the_left_operand_of_one_product(exported_front):
    architecture, _, path = exported_front
    nodes = onnx.load(path).graph.node

    for name, shape in architecture.get_block_shapes(range(CUT_LAYER)).items():
        if len(shape) == 2:
            readers = [(node.op_type, node.input[0]) for node in nodes if name in node.input]
            assert readers == [("MatMul", name)]
