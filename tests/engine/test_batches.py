import numpy as np
import pytest

from splittune.engine.batches import partition_notes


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
