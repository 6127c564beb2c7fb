"""The one definition of the transformer, over canonical weight names (see `job.architecture`).

`run_blocks` and `run_back` state the data flow in terms of `Operations`. NumPy and PyTorch evaluate it, the
front's export overrides two of the PyTorch operations to perturb weights, and the fused kernels trace it.
Values have shape [token_count, width]: notes are concatenated without padding, and positions restart at 0
at the first token of each note.
"""

from typing import Protocol, TypeVar

from splittune.job.architecture import Architecture

Value = TypeVar("Value")


class Operations(Protocol[Value]):
    """The primitives of a block. A name is a canonical weight name without `.weight` or `.bias`."""

    @property
    def architecture(self) -> Architecture: ...

    def apply_linear(self, name: str, inputs: Value) -> Value:
        """Return inputs @ weight.T, plus the bias if the layer has one."""

    def apply_norm(self, name: str, inputs: Value) -> Value:
        """Normalize each token, then apply the weight, and the bias if the layer has one."""

    def apply_head_norm(self, name: str, projections: Value) -> Value:
        """Apply an RMS norm to each query head and each key head. The values are unchanged."""

    def apply_attention(self, projections: Value) -> Value:
        """Rotate queries and keys, then attend causally within each note."""

    def apply_activation(self, inputs: Value) -> Value:
        """Apply the MLP's nonlinearity; if gated, to the first half of inputs, times the second half."""

    def add_residual(self, hidden: Value, branch: Value) -> Value:
        """Return hidden + branch."""


def run_blocks(operations: Operations[Value], hidden: Value, layer_indexes: range) -> Value:
    """Return the residual stream after the blocks at layer_indexes."""
    for layer_index in layer_indexes:
        prefix = f"blocks.{layer_index}"
        normalized = operations.apply_norm(f"{prefix}.attention_norm", hidden)
        projections = operations.apply_linear(f"{prefix}.attention_input", normalized)
        if operations.architecture.has_head_norm:
            projections = operations.apply_head_norm(f"{prefix}.head_norm", projections)
        branch = operations.apply_linear(
            f"{prefix}.attention_output", operations.apply_attention(projections)
        )
        attended = operations.add_residual(hidden, branch)

        mlp_source = hidden if operations.architecture.has_parallel_residual else attended
        normalized = operations.apply_norm(f"{prefix}.mlp_norm", mlp_source)
        expanded = operations.apply_activation(operations.apply_linear(f"{prefix}.mlp_input", normalized))
        hidden = operations.add_residual(attended, operations.apply_linear(f"{prefix}.mlp_output", expanded))
    return hidden


def run_back(operations: Operations[Value], hidden: Value, cut_layer: int) -> Value:
    """Return the logits, given the residual stream that enters block cut_layer."""
    hidden = run_blocks(operations, hidden, range(cut_layer, operations.architecture.layer_count))
    return operations.apply_linear("head", operations.apply_norm("final_norm", hidden))
