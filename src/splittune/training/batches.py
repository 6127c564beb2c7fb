"""Groups steps into microbatches and decodes their payloads."""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from splittune.model.transformer import build_positions
from splittune.protocol.messages import StepPayload


def split_microbatches(payloads: Sequence[StepPayload], max_token_count: int) -> list[list[StepPayload]]:
    """Split payloads in order into groups of at most max_token_count tokens, or of one longer step."""
    microbatches: list[list[StepPayload]] = []
    token_count = max_token_count
    for payload in payloads:
        if token_count + payload.token_count > max_token_count:
            microbatches.append([])
            token_count = 0
        microbatches[-1].append(payload)
        token_count += payload.token_count
    return microbatches


class DecodedBatch:
    """The concatenated tensors of several steps."""

    def __init__(self, payloads: Sequence[StepPayload]) -> None:
        def concatenate_field(name: str, dtype: str) -> Tensor:
            arrays = [np.frombuffer(getattr(payload, name), dtype) for payload in payloads]
            return torch.from_numpy(np.concatenate(arrays))

        self.step_token_counts = [payload.token_count for payload in payloads]
        self.positions = build_positions(concatenate_field("note_lengths", "<u2").long())
        self.labels = concatenate_field("labels", "<i4").long()
        self.plus = concatenate_field("plus", "<f2").float().view(len(self.labels), -1)
        self.minus = concatenate_field("minus", "<f2").float().view(len(self.labels), -1)

    def average_steps(self, token_values: Tensor) -> list[float]:
        """Return the mean of token_values [token_count] over each step."""
        parts = torch.split(token_values.detach().double(), self.step_token_counts)
        return [part.mean().item() for part in parts]
