"""One core's rate of oneDNN's bf16 and int8 products at the reference model's shapes, run alternately."""

import time

import torch

torch.set_num_threads(1)


def measure_rate(function, operands, operation_count):
    durations = []
    for _ in range(60):
        start = time.perf_counter()
        function(*operands)
        durations.append(time.perf_counter() - start)
    return operation_count / min(durations) / 1e9


for rows, depth, columns in ((192, 512, 2048), (192, 2048, 512), (1024, 512, 2048)):
    left, right = torch.randn(rows, depth), torch.randn(depth, columns)
    floats, integers = (left.bfloat16(), right.bfloat16()), (left.to(torch.int8), right.to(torch.int8))
    for _ in range(3):
        rates = [
            measure_rate(torch.mm, floats, 2 * rows * depth * columns),
            measure_rate(torch._int_mm, integers, 2 * rows * depth * columns),
        ]
        ratio = rates[1] / rates[0]
        print(f"{rows}x{depth}x{columns}: bf16 {rates[0]:.0f}, int8 {rates[1]:.0f} GOP/s; {ratio:.2f}x")
