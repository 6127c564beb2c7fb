"""Groups of four vectors, which hold 64 consecutive values of a row, or 16 values of four rows."""

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import Matrix, load_vector
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, VECTOR_BYTES, Vector

GROUP_SIZE = 4 * LANE_COUNT

Group = tuple[Vector, Vector, Vector, Vector]


@compile_inline
def load_strided(address: int, stride: int) -> Group:
    return (
        memory.load_full_vector(address),
        memory.load_full_vector(address + stride),
        memory.load_full_vector(address + 2 * stride),
        memory.load_full_vector(address + 3 * stride),
    )


@compile_inline
def _load_full_group(matrix: Matrix, row: int, column: int) -> Group:
    return load_strided(matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES, VECTOR_BYTES)


@compile_inline
def load_group(matrix: Matrix, row: int, column: int) -> Group:
    if column + GROUP_SIZE <= matrix.column_count:
        return _load_full_group(matrix, row, column)
    return (
        load_vector(matrix, row, column),
        load_vector(matrix, row, column + LANE_COUNT),
        load_vector(matrix, row, column + 2 * LANE_COUNT),
        load_vector(matrix, row, column + 3 * LANE_COUNT),
    )


@compile_inline
def subtract_groups(left: Group, right: Group) -> Group:
    return left[0] - right[0], left[1] - right[1], left[2] - right[2], left[3] - right[3]


@compile_inline
def store_group(address: int, group: Group) -> None:
    memory.store_full_vector(address, group[0])
    memory.store_full_vector(address + VECTOR_BYTES, group[1])
    memory.store_full_vector(address + 2 * VECTOR_BYTES, group[2])
    memory.store_full_vector(address + 3 * VECTOR_BYTES, group[3])


@compile_inline
def multiply_groups(left: Group, right: Group) -> Group:
    return left[0] * right[0], left[1] * right[1], left[2] * right[2], left[3] * right[3]
