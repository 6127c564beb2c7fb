import io
import random
import struct

import pytest

from splittune.replication.adapters.transport.frames import (
    RECORD_SIZE_BYTES,
    FrameReader,
    FrameWriter,
    InvalidFrameError,
)

KEY = bytes(range(32))


def encode_frames(messages, key=KEY):
    """Return the bytes of each message's frame."""
    writer = FrameWriter(key)
    return [b"".join(map(bytes, writer.encode_frame(header, body))) for header, body in messages]


def decode_stream(stream, rng):
    """Return the messages in stream, read in fragments of random size, and the error that ended it."""
    source, messages = io.BytesIO(stream), []
    reader = FrameReader(KEY, lambda header, body: messages.append((header, bytes(body))))
    try:
        while size_bytes := source.readinto(reader.get_buffer()[: rng.choice([1, 7, 5000, 1 << 21])]):
            reader.add_bytes(size_bytes)
    except InvalidFrameError:
        return messages, InvalidFrameError
    return messages, EOFError


@pytest.mark.parametrize("seed", range(4))
def test_messages_round_trip_at_buffer_boundaries(seed):
    rng = random.Random(seed)
    boundaries = [17, 1 << 12, 1 << 14, 1 << 18, RECORD_SIZE_BYTES, 2 * RECORD_SIZE_BYTES]
    sizes = [boundary + offset for boundary in boundaries for offset in (-17, -16, -1, 0, 1)]
    messages = [(rng.randbytes(size), rng.randbytes(rng.choice(sizes))) for size in sizes] + [(b"", b"")]

    assert decode_stream(b"".join(encode_frames(messages)), rng) == (messages, EOFError)


def test_mutated_stream_yields_only_the_frames_before_the_mutation():
    for seed in range(3000):
        rng = random.Random(seed)
        messages = [(rng.randbytes(rng.randrange(20)), rng.randbytes(rng.choice([0, 50]))) for _ in range(4)]
        frames = encode_frames(messages)
        stream = bytearray(b"".join(frames))
        offset = rng.randrange(len(stream))
        match rng.randrange(6):
            case 0:
                stream[offset] ^= 1 << rng.randrange(8)
            case 1:
                del stream[offset:]
            case 2:
                del stream[offset : offset + rng.randint(1, 40)]
            case 3:
                stream[offset:offset] = rng.randbytes(rng.randint(1, 40))
            case 4:
                stream = bytearray(b"".join(rng.choices(frames, k=5)))
            case 5:
                stream[offset:] = rng.randbytes(200)
        intact_count = sum(stream.startswith(b"".join(frames[: index + 1])) for index in range(len(frames)))

        assert decode_stream(stream, rng)[0] == messages[:intact_count], f"{seed=}"


def test_frame_of_another_connection_is_rejected():
    (frame,) = encode_frames([(b"header", b"body")], key=bytes(32))

    assert decode_stream(frame, random.Random(0)) == ([], InvalidFrameError)


def test_oversized_header_is_rejected_before_it_is_read():
    assert decode_stream(struct.pack("<II", (1 << 32) - 1, 0), random.Random(0)) == ([], InvalidFrameError)


def test_equal_messages_have_different_ciphertexts_without_plaintext():
    first, second = encode_frames([(b"secret header", b"secret body")] * 2)

    assert first[8:21] != second[8:21]
    assert b"secret" not in first + second
