"""Time the reference front's 8 products in each ONNX Runtime operator, with cold weights (journal/0210)."""

import os
import time

os.environ["ORT_DISABLE_TELEMETRY"] = "1"

import numpy as np
import onnxruntime
from onnx import helper, numpy_helper

SHAPES = [(1536, 512), (512, 512), (2048, 512), (512, 2048)] * 2
VARIANTS = (
    "float32",
    "float32-packed",
    "groups-32",
    "groups-64",
    "groups-256",
    "left",
    "right",
    "right-packed",
)
COPY_COUNT = 6
RUNTIME_DOMAIN = "com.microsoft"


def build_product(variant, index, row_count):
    """Return a node, its constants and its inputs."""
    output_size, input_size = SHAPES[index]
    codes = np.random.default_rng(index).integers(0, 255, SHAPES[index], np.uint8)
    rows, ones = np.ones((row_count, input_size), np.float32), np.ones(output_size, np.float32)
    one, zero_point, attributes = np.array(1, np.float32), np.array(128, np.uint8), {}
    if variant == "float32":
        operator, operands, input_count, attributes = "Gemm", [codes.astype("f"), rows], 2, {"transB": 1}
    elif variant == "float32-packed":
        operator, operands, input_count = "MatMul", [rows, codes.T.astype("f", order="C")], 1
    elif variant == "left":
        operator, operands, input_count = (
            "MatMulInteger",
            [codes, rows.T.astype("i1", order="C"), zero_point],
            2,
        )
    elif variant.startswith("groups"):
        size = int(variant.split("-")[1])
        groups = codes.reshape(output_size, -1, size)
        operator, operands, input_count = "MatMulNBits", [rows, groups, np.ones(groups.shape[:2], "f")], 1
        attributes = {"K": input_size, "N": output_size, "bits": 8, "block_size": size, "accuracy_level": 4}
        attributes["domain"] = RUNTIME_DOMAIN
    else:
        operands = [rows.astype("u1"), codes.T.astype("i1", order="C"), one, ones, zero_point]
        operator, input_count = "MatMulIntegerToFloat", 2 if variant == "right" else 1
        attributes["domain"] = RUNTIME_DOMAIN
    items = [(f"operand_{index}_{position}", operand) for position, operand in enumerate(operands)]
    node = helper.make_node(operator, [name for name, _ in items], [f"output_{index}"], **attributes)
    return node, dict(items[input_count:]), dict(items[:input_count])


def create_session(variant, row_count):
    nodes, constants, inputs = zip(*(build_product(variant, i, row_count) for i in range(8)), strict=True)
    inputs = {name: value for part in inputs for name, value in part.items()}
    graph = helper.make_graph(
        nodes,
        "products",
        [
            helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(value.dtype), value.shape)
            for name, value in inputs.items()
        ],
        [helper.make_empty_tensor_value_info(node.output[0]) for node in nodes],
        [numpy_helper.from_array(value, name) for part in constants for name, value in part.items()],
    )
    opsets = [helper.make_opsetid("", 20), helper.make_opsetid(RUNTIME_DOMAIN, 1)]
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.enable_mem_pattern = 1, False
    model = helper.make_model(graph, opset_imports=opsets, ir_version=9)
    return onnxruntime.InferenceSession(model.SerializeToString(), options), inputs


if __name__ == "__main__":
    for row_count in (22, 64, 128):
        sessions = {name: [create_session(name, row_count) for _ in range(COPY_COUNT)] for name in VARIANTS}
        seconds = {name: [] for name in VARIANTS}
        for index in range(4 * COPY_COUNT):
            for name in VARIANTS:
                session, inputs = sessions[name][index % COPY_COUNT]
                start_time = time.thread_time()
                session.run(None, inputs)
                seconds[name].append(time.thread_time() - start_time)
        print(row_count, {name: round(1000 * float(np.median(times)), 2) for name, times in seconds.items()})
