"""Measures the servers' work on stock Transformers, with no network or log.

Every choice favors the baseline: the weights themselves are bfloat16 if the CPU supports it (faster than
autocast), notes are sorted by length, the fastest of several batch sizes counts, kernels are warmed up on
the same shapes, and a round has 256 steps and ends with fused AdamW instead of Muon.
"""

import itertools
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
import transformers
from torch import Tensor
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence

from splittune.common.errors import InvalidInputError
from splittune.evaluation.roofline import select_gemm_dtype
from splittune.job.settings import JobDirectory
from splittune.protocol.activations import decode_passes
from splittune.protocol.messages import StepPayload

_ROUND_STEP_COUNT = 256
_BATCH_TOKEN_COUNTS = (512, 1024, 2048)
_IGNORED_LABEL = -100


class _Note(NamedTuple):
    plus: Tensor
    minus: Tensor
    labels: Tensor


def measure_stock_rate(
    job: JobDirectory, payloads: Sequence[StepPayload], thread_count: int, duration_seconds: float
) -> float:
    """Return the steps per second at the mean token count of payloads. Tuning adds to duration_seconds."""
    if not payloads:
        raise InvalidInputError("payloads must contain at least one step")
    model = _build_back(job)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-5, fused=True)
    steps = list(itertools.islice(itertools.cycle(payloads), _ROUND_STEP_COUNT))

    def time_round(batch_token_count: int) -> float:
        start_time = time.perf_counter()
        for notes in _bucket_notes(steps, model.config.hidden_size, batch_token_count):
            _run_passes(model, notes)
        optimizer.step()
        optimizer.zero_grad()
        return time.perf_counter() - start_time

    previous_thread_count = torch.get_num_threads()
    torch.set_num_threads(thread_count)
    try:
        batch_token_count = min(
            _BATCH_TOKEN_COUNTS, key=lambda count: min(time_round(count), time_round(count))
        )
        round_seconds = [time_round(batch_token_count)]
        while sum(round_seconds) < duration_seconds:
            round_seconds.append(time_round(batch_token_count))
    finally:
        torch.set_num_threads(previous_thread_count)
    tokens_per_second = sum(step.token_count for step in steps) * len(round_seconds) / sum(round_seconds)
    return tokens_per_second * len(payloads) / sum(payload.token_count for payload in payloads)


def _build_back(job: JobDirectory) -> Any:
    """Return a Transformers model with the back's shapes and random weights."""
    settings = job.load_settings()
    layer_count = settings.architecture.layer_count - settings.cut_layer
    config = transformers.AutoConfig.from_pretrained(job.huggingface_directory, num_hidden_layers=layer_count)
    model_class: Any = transformers.AutoModelForCausalLM
    return model_class.from_config(config, dtype=select_gemm_dtype(settings.pool.precision)).eval()


def _bucket_notes(
    steps: Sequence[StepPayload], hidden_size: int, batch_token_count: int
) -> Iterator[list[_Note]]:
    """Yield batches of notes of similar length, with about batch_token_count tokens including padding."""
    notes: list[_Note] = []
    for step in steps:
        lengths = np.frombuffer(step.note_lengths, "<u2").tolist()
        arrays = decode_passes(step, hidden_size).astype(np.float16)
        fields = [
            torch.split(torch.tensor(array), lengths)
            for array in (*arrays, np.frombuffer(step.labels, "<i4"))
        ]
        notes += itertools.starmap(_Note, zip(*fields, strict=True))
    notes.sort(key=lambda note: -len(note.labels))
    while notes:
        note_count = max(1, batch_token_count // len(notes[0].labels))
        yield notes[:note_count]
        notes = notes[note_count:]


def _run_passes(model: Any, notes: list[_Note]) -> Tensor:
    """Accumulate the gradient of the plus pass, and return each note's loss difference."""
    labels = pad_sequence(
        [note.labels for note in notes], batch_first=True, padding_value=_IGNORED_LABEL
    ).long()

    def compute_losses(activations: list[Tensor]) -> Tensor:
        hidden = pad_sequence(activations, batch_first=True).to(model.dtype)
        logits = model(inputs_embeds=hidden, use_cache=False).logits
        losses = functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten(), reduction="none")
        return losses.view_as(labels).sum(1)

    plus_losses = compute_losses([note.plus for note in notes])
    torch.autograd.backward(plus_losses.sum())
    with torch.no_grad():
        return plus_losses - compute_losses([note.minus for note in notes])
