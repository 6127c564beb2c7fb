import numpy as np

from splittune.protocol.activations import decode_passes, encode_passes, get_row_size
from splittune.protocol.messages import Encoding, StepPayload


def test_float16_holds_both_passes():
    passes = np.random.default_rng(0).standard_normal((2, 3, 10), np.float32)
    plus, minus = encode_passes(passes, Encoding.FLOAT16)

    decoded = decode_passes(StepPayload(note_lengths=b"", labels=b"", plus=plus, minus=minus), 10)

    assert len(plus) == len(minus) == 3 * get_row_size(Encoding.FLOAT16, 10)
    assert np.array_equal(decoded, passes.astype(np.float16))
