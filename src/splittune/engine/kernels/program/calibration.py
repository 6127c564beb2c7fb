"""Constants that make the int16 products more exact, and cancel in their results (journal/1432).

Each input of a matrix has a center and a factor. The product rounds (inputs - centers) * factors and
weights / factors, and adds centers @ weights in float32. Otherwise the large means or sizes of a few inputs
would take most of the codes' range. Both come from the base model and random tokens, and never change.
"""

import contextlib
import itertools
from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Matrix, view_array
from splittune.engine.kernels.products.layouts import get_row_capacity
from splittune.engine.kernels.products.weight_panels import (
    CALIBRATION_ROW_COUNT,
    CENTERS_ROW,
    INPUT_FACTORS_ROW,
    SPACINGS_ROW,
    WEIGHT_FACTORS_ROW,
)
from splittune.engine.kernels.program.instructions import ABSENT, Operand
from splittune.engine.kernels.program.interpreter import Region

Array = npt.NDArray[np.float32]

_MIN_RELATIVE_SIZE = 0.5  # An input that the sample leaves constant can vary on other tokens.
_FRACTION_BIT_COUNT = 23  # Of a float32.
_MAX_FACTOR = 32  # Training can enlarge weights that the base model hardly uses.


class Calibration:
    def __init__(self, input_widths: Mapping[str, int]) -> None:
        """input_widths has the matrices that need a calibration. It starts as the identity."""
        stops = [0, *itertools.accumulate(input_widths.values())]
        self._columns = dict(
            zip(input_widths, itertools.starmap(slice, itertools.pairwise(stops)), strict=True)
        )
        self._constants = np.ones((CALIBRATION_ROW_COUNT, stops[-1]), np.float32)
        self._constants[[CENTERS_ROW, SPACINGS_ROW]] = 0
        self.samples_address = np.zeros(1, np.int64)  # See `Code.samples_address`.

    @contextlib.contextmanager
    def sample_inputs(self, token_count: int, weights: Mapping[str, Array]) -> Iterator[None]:
        """Calibrate on the one microbatch that runs in this context. The caller then repacks all weights.

        Its first token is left out, because a start token's inputs can be hundreds of times as large.
        """
        samples = np.zeros((get_row_capacity(token_count), self._constants.shape[1]), np.float32)
        self.samples_address[0] = samples.ctypes.data
        try:
            yield
        finally:
            self.samples_address[0] = 0
        for name, columns in self._columns.items():
            inputs, constants = samples[1:token_count, columns], self._constants[:, columns]
            constants[CENTERS_ROW] = np.median(inputs, axis=0)
            constants[INPUT_FACTORS_ROW] = _compute_factors(inputs - constants[CENTERS_ROW], weights[name])
            constants[WEIGHT_FACTORS_ROW] = 1 / constants[INPUT_FACTORS_ROW]

    def record_spacings(self, name: str, matrix: Array) -> None:
        """Record the distance from 1 to the next value of the narrowest type that holds each column."""
        if name in self._columns:
            bits = np.bitwise_or.reduce(matrix.view(np.int32), axis=0) | 1 << _FRACTION_BIT_COUNT
            self._constants[SPACINGS_ROW, self._columns[name]] = (bits & -bits) / 2**_FRACTION_BIT_COUNT

    def view_constants(self, name: str, columns: slice) -> Matrix:
        """Return the rows of `weight_panels` for some of a matrix's inputs."""
        if name not in self._columns:
            return ABSENT_MATRIX
        return view_array(self._constants[:, self._columns[name]][:, columns])

    def get_row(self, name: str, row: int) -> Operand:
        """Return one kind of a matrix's constants as a repeated row, or ABSENT."""
        if name not in self._columns:
            return ABSENT
        values = self._constants[row, self._columns[name]]
        return Operand(len(values), region=Region.ABSOLUTE, offset=values.ctypes.data)

    def get_rows(self, name: str) -> Operand:
        """Like `view_constants`, for all of a matrix's inputs."""
        first_row = self.get_row(name, 0)
        return ABSENT if first_row is ABSENT else replace(first_row, row_stride=self._constants.strides[0])

    def get_samples(self, name: str) -> Operand:
        """Return the operand to which the calibration copies a matrix's inputs."""
        columns, row_stride = self._columns[name], self._constants.strides[0]
        offset = columns.start * FLOAT32_BYTES
        return Operand(
            columns.stop - columns.start, region=Region.SAMPLES, offset=offset, row_stride=row_stride
        )


def _compute_relative_norms(matrix: Array) -> Array:
    """Return each column's norm as a multiple of their median."""
    norms = np.sqrt(np.einsum("ij,ij->j", matrix, matrix)) + np.float32(1e-20)
    relative_norms: Array = norms / np.median(norms)
    return relative_norms


def _compute_factors(inputs: Array, weights: Array) -> Array:
    """Minimize the product of both operands' norms, to which the rounding error is proportional."""
    sizes = np.maximum(_compute_relative_norms(inputs), _MIN_RELATIVE_SIZE)
    factors: Array = np.sqrt(_compute_relative_norms(weights) / sizes).clip(1 / _MAX_FACTOR, _MAX_FACTOR)
    return factors
