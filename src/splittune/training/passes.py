"""The single-threaded units of a round's computation: a pass's stage, and a tile's gradient."""

from collections.abc import Sequence

import numpy as np

from splittune.model.kernels import attention, products
from splittune.model.kernels.encodings import encode_matrix
from splittune.model.kernels.interpreter import Invocation
from splittune.model.kernels.matrices import FLOAT32_BYTES, Arena, Matrix, ThreadArena, round_up, view_array
from splittune.model.kernels.packed_weights import PackedWeights
from splittune.model.kernels.program import Region
from splittune.model.kernels.rowwise import ACTIVATION_CODES
from splittune.model.kernels.tracing import Trace
from splittune.model.kernels.vectors import VECTOR_BYTES
from splittune.training.batches import Microbatch
from splittune.training.optimizer import TileKind
from splittune.training.tiles import Tile


class Passes:
    """Binds microbatches to the traced programs. Different microbatches and tiles may run concurrently."""

    def __init__(self, weights: PackedWeights, uses_midpoint_gradient: bool) -> None:
        plus, minus = Region.PLUS_UPLOAD, Region.MINUS_UPLOAD
        trace = Trace(weights, (plus, minus if uses_midpoint_gradient else plus), has_backward=True)
        programs = [trace.program]
        if not uses_midpoint_gradient:
            programs.append(Trace(weights, (minus, minus), has_backward=False).program)
        # A microbatch runs these in order: the plus pass forward and backward, and then the minus pass.
        self.stages = [(program, index) for program in programs for index in range(program.stage_count)]
        self.saved_bytes_per_row = sum(program.bytes_per_row[Region.SAVED] for program in programs)
        self._trace = trace
        self._weights = weights
        self._scratch = ThreadArena()

    def get_last_stage(self, tile: Tile) -> int:
        """Return the index of the stage that all microbatches must finish before the tile's gradient."""
        if tile.kind is TileKind.VECTOR:
            return self._trace.program.stage_count - 1
        return self._trace.gradient_operands[tile.matrix_name].stage_index

    def run_stage(self, microbatch: Microbatch, stage_index: int) -> None:
        architecture, row_capacity = self._weights.architecture, microbatch.row_capacity
        program, program_stage_index = self.stages[stage_index]
        if stage_index == 0:
            microbatch.vector_gradients = np.zeros(self._weights.vector_size, np.float32)
        saved_address, losses = microbatch.saved_address, microbatch.plus_losses
        if program is not self._trace.program:
            saved_address += row_capacity * self._trace.program.bytes_per_row[Region.SAVED]
            losses = microbatch.minus_losses
        scratch_bytes = row_capacity * program.bytes_per_row[Region.SCRATCH]
        workspace_bytes = attention.get_workspace_size(microbatch.max_note_length, architecture.head_size)
        scratch_address = self._scratch.reserve_bytes(scratch_bytes + workspace_bytes)
        addresses = {
            Region.ABSOLUTE: 0,
            Region.SCRATCH: scratch_address,
            Region.SAVED: saved_address,
            Region.VECTOR_GRADIENTS: microbatch.vector_gradients.ctypes.data,
            Region.PLUS_UPLOAD: microbatch.uploads[0].ctypes.data,
            Region.MINUS_UPLOAD: microbatch.uploads[1].ctypes.data,
        }
        invocation = Invocation(
            region_addresses=np.array([addresses[region] for region in Region], np.int64),
            attention_workspace=scratch_address + scratch_bytes,
            row_capacity=row_capacity,
            note_lengths=microbatch.note_lengths,
            labels=microbatch.labels,
            losses=losses,
            projections=microbatch.projections,
            head_size=architecture.head_size,
            activation_code=ACTIVATION_CODES[architecture.activation_kind],
            norm_epsilon=architecture.norm_epsilon,
        )
        program.run_stage(program_stage_index, invocation)

    def sum_vector_gradients(self, tile: Tile, microbatches: Sequence[Microbatch], encoded: Matrix) -> float:
        """Write the gradient of a vector tile to encoded, and return its squared norm."""
        with np.errstate(all="ignore"):
            total = np.sum([batch.vector_gradients[None, tile.columns] for batch in microbatches], axis=0)
        return encode_matrix(view_array(total), encoded)

    def sum_matrix_gradients(
        self, tile: Tile, microbatches: Sequence[Microbatch], encoded: Matrix, accumulator: Arena | None
    ) -> float:
        """Write the gradient of a matrix tile to encoded, if present, and return its squared norm.

        With an accumulator, the gradient includes those of the earlier calls with that accumulator.
        """
        is_initialized = accumulator is not None and accumulator.is_allocated
        row_count, column_count = (round_up(size, products.PANEL_WIDTH) for size in tile.shape)
        row_stride = column_count * FLOAT32_BYTES + VECTOR_BYTES
        address = (accumulator or self._scratch).reserve_bytes(row_count * row_stride)
        total = Matrix(address, row_stride, *tile.shape, FLOAT32_BYTES)

        operands, item_size = self._trace.gradient_operands[tile.matrix_name], self._weights.item_size
        layouts = [(batch.saved_address, batch.row_capacity, batch.token_count) for batch in microbatches]
        saved_addresses, row_capacities, token_counts = np.array(layouts, np.int64).T
        left_addresses, right_addresses = (
            saved_addresses
            + operand.offset_per_row * row_capacities
            + products.get_packed_size(token_counts, span.start, item_size)
            for operand, span in ((operands.output_gradients, tile.rows), (operands.inputs, tile.columns))
        )
        table = np.stack([left_addresses, right_addresses, token_counts], axis=1)
        return products.accumulate_gradient(table, item_size, total, is_initialized, encoded)
