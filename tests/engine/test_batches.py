import numpy as np
import pytest

from splittune.engine.batches import concatenate_steps, partition_notes
from splittune.protocol.activations import SUPPORTED_ENCODINGS, encode_passes
from splittune.protocol.messages import StepPayload
from tests.support.engines import ARCHITECTURES


@pytest.mark.parametrize("seed", range(20))
def test_partition_covers_all_notes_in_nonempty_parts_and_bounds_chunks(seed):
    rng = np.random.default_rng(seed)
    note_lengths = rng.lognormal(2, 1.5, rng.integers(1, 500)).clip(1, 2048).astype(np.uint16)
    max_token_count = int(10 ** rng.uniform(0, 4))
    segment_starts = np.flatnonzero([True, *(rng.random(len(note_lengths) - 1) < 0.5)])
    lengths = np.add.reduceat(note_lengths.astype(np.int64), segment_starts)
    segment_lengths = lengths.repeat(lengths)

    token_starts, note_starts, microbatch_starts = partition_notes(
        note_lengths, segment_lengths, max_token_count
    )

    for starts, end in ((note_starts, len(note_lengths)), (microbatch_starts, len(note_starts) - 1)):
        assert (starts[0], starts[-1]) == (0, end)
        assert (np.diff(starts) > 0).all()
    assert token_starts.tolist() == [note_lengths[:start].sum() for start in note_starts]
    assert np.diff(token_starts[microbatch_starts]).max() <= max_token_count + lengths.max()
    assert set(note_starts[:-1]) <= set(segment_starts)


@pytest.mark.parametrize("encoding", SUPPORTED_ENCODINGS)
def test_notes_of_a_segment_share_equal_start_tokens(encoding):
    architecture, note_lengths = (
        ARCHITECTURES["neox"],
        [3, 2, 2, 2, 1, 60, 4, 2],
    )  # The last two are a segment.
    starts = np.cumsum([0, *note_lengths[:-1]])
    passes = np.random.default_rng(0).normal(size=(2, sum(note_lengths), architecture.hidden_size))
    passes[:, starts] = passes[:, :1]
    passes[0, starts[2], -1] += 1
    passes[1, starts[3], -1] += 1
    plus, minus = encode_passes(passes, encoding)
    step = StepPayload(
        note_lengths=np.array(note_lengths, "<u2").tobytes(),
        labels=bytes(4 * sum(note_lengths)),
        plus=plus,
        minus=minus,
        encoding=encoding,
    )

    tokens = concatenate_steps([step, step], architecture, clip_count=1)

    assert tokens.note_lengths.tolist() == [3, 1, 2, 2, 1, 59, 4, 1] * 2
    assert tokens.step_stops.tolist() == [73, 146]
    assert tokens.segment_lengths.tolist() == ([68] * 68 + [5] * 5) * 2
    assert tokens.label_order[: tokens.label_starts[1]].tolist() == [0, starts[1], starts[5]]


@pytest.mark.parametrize("max_chunk_token_count", [1, 10**9])
def test_no_microbatch_overflows_the_int32_sum_of_its_gradient(max_chunk_token_count):
    note_lengths = np.array([*[60] * 100, 2**16 - 1, 2**16 - 1, *[1] * 5000, 2**16 - 1], np.uint16)

    partition = partition_notes(note_lengths, note_lengths.repeat(note_lengths), max_chunk_token_count)

    assert 255 * 128 * np.diff(partition.token_starts).max() < 2**31
