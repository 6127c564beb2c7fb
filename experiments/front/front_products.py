"""Time one 2048 x 512 product of the front, with cold weights, in each form that a device could use."""

import os
import time

os.environ["ORT_DISABLE_TELEMETRY"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
import onnxruntime
from onnx import TensorProto, helper

ROW_COUNT, COLUMN_COUNT = 2048, 512


def create_product(operator, types=(TensorProto.FLOAT,) * 3, **attributes):
    *inputs, output = (helper.make_tensor_value_info(*pair, None) for pair in zip("abc", types, strict=True))
    node = helper.make_node(operator, ["a", "b"], ["c"], **attributes)
    graph = helper.make_graph([node], "product", inputs, [output])
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 20)], ir_version=9)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model.SerializeToString(), options)
    return lambda a, b: session.run(None, {"a": a, "b": b})


def time_products(matrices, token_count):
    multiply = create_product("Gemm", transB=1)
    multiply_int8 = create_product("MatMulInteger", (TensorProto.UINT8, TensorProto.INT8, TensorProto.INT32))
    inputs = np.random.default_rng(0).standard_normal((token_count, COLUMN_COUNT), np.float32)
    int8_columns = np.ascontiguousarray(30 * inputs.T).astype(np.int8)
    variants = {
        "weights_left": lambda matrix: multiply(matrix, inputs),
        "weights_left_warm": lambda matrix: multiply(matrices[0], inputs),
        "weights_right": lambda matrix: multiply(inputs, matrix),
        "numpy": lambda matrix: inputs @ matrix.T,
        "int8": lambda matrix: multiply_int8(
            matrix.view(np.uint8).reshape(-1, COLUMN_COUNT)[:ROW_COUNT], int8_columns
        ),
    }
    microseconds = {}
    for name, variant in variants.items():
        start_time = time.thread_time()
        for matrix in matrices:
            variant(matrix)
        microseconds[name] = round(1e6 * (time.thread_time() - start_time) / len(matrices))
    return microseconds


if __name__ == "__main__":
    cold_matrices = np.random.default_rng(0).standard_normal((64, ROW_COUNT, COLUMN_COUNT), np.float32)
    for count in (32, 64, 128):
        print(count, time_products(cold_matrices, count))
