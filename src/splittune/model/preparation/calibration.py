"""The activation limit with which servers reject hugely scaled uploads."""

import torch

from splittune.inference.definition import run_blocks
from splittune.job.architecture import Architecture
from splittune.model.families import UnsupportedModelError
from splittune.model.transformer import TorchOperations, Weights, build_positions

# Training moves a front's largest activation far less than this (journal/0022-activation-limit.md).
_LIMIT_FACTOR = 32
_FLOAT16_MAX = torch.finfo(torch.float16).max
_SHORT_NOTE_COUNT = 384
_LONG_NOTE_LENGTH = 256


def calibrate_max_activation(
    architecture: Architecture, cut_layer: int, weights: Weights, start_of_text_id: int
) -> float:
    """Return a multiple of the base front's largest activation magnitude on a fixed sample of notes."""
    # Pretrained models have their outliers at the first token and at the first delimiter. Delimiters have
    # low ids, so each of the lowest ids gets a note of its own. One long random note covers positions.
    notes = [
        [start_of_text_id, index] for index in range(min(_SHORT_NOTE_COUNT, architecture.vocabulary_size))
    ]
    random_count = min(_LONG_NOTE_LENGTH, architecture.max_position_count) - 1
    generator = torch.Generator().manual_seed(0)
    random_ids = torch.randint(architecture.vocabulary_size, (random_count,), generator=generator)
    notes.append([start_of_text_id, *random_ids.tolist()])

    operations = TorchOperations(architecture, weights, build_positions([len(note) for note in notes]))
    hidden = operations.embed_tokens(torch.tensor([token_id for note in notes for token_id in note]))
    magnitude = float(run_blocks(operations, hidden, range(cut_layer)).abs().max())
    if not magnitude < _FLOAT16_MAX:
        raise UnsupportedModelError(
            f"activations at cut_layer={cut_layer} reach {magnitude:.3g}, which overflows float16 uploads; "
            "choose a lower cut_layer"
        )
    return min(float(f"{_LIMIT_FACTOR * magnitude:.2g}"), _FLOAT16_MAX)
