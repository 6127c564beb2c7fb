"""Hash-derived values that every client and server must compute identically."""

import hashlib
import struct
from collections.abc import Iterable, Sequence

from splittune.protocol.messages import MAX_PASS_MARKER_SIZE_BYTES, Encoding, StepPayload

HASH_SIZE_BYTES = 16
EMPTY_CHAIN_HASH = bytes(HASH_SIZE_BYTES)
_SEED_MASK = (1 << 53) - 1  # Seeds stay exact in JSON and JavaScript numbers.


def derive_device_key(device_id: str) -> int:
    """Return the 64-bit key under which the pool stores the steps of device_id."""
    return int.from_bytes(hashlib.sha256(device_id.encode()).digest()[:8], "little")


def derive_seed(job_id: str, device_key: int, sequence: int) -> int:
    """Return the direction seed of one step. Every retry of the step has the same seed."""
    digest = hashlib.sha256(job_id.encode() + struct.pack("<QQ", device_key, sequence)).digest()
    return int.from_bytes(digest[:8], "little") & _SEED_MASK


def extend_chain_hash(chain_hash: bytes, seed: int, scalar: float) -> bytes:
    """Return the hash of an acked list after (seed, scalar) is appended to it."""
    return hashlib.sha256(chain_hash + struct.pack("<Qf", seed, scalar)).digest()[:HASH_SIZE_BYTES]


def hash_steps(chain_hash: bytes, steps: Iterable[tuple[int, float]]) -> bytes:
    """Return the hash of an acked list after each (seed, scalar) of steps is appended to it."""
    for seed, scalar in steps:
        chain_hash = extend_chain_hash(chain_hash, seed, scalar)
    return chain_hash


def mask_note_keys(note_keys: Sequence[int], note_secret: bytes, seed: int) -> bytes:
    """Return `StepPayload.note_keys`. Without note_secret, stored keys confirm no guess of a note's text."""
    return _apply_mask(struct.pack(f"<{len(note_keys)}Q", *note_keys), note_secret, seed)


def unmask_note_keys(masked_keys: bytes, note_secret: bytes, seed: int) -> tuple[int, ...]:
    return tuple(key for (key,) in struct.iter_unpack("<Q", _apply_mask(masked_keys, note_secret, seed)))


def hash_payload(payload: StepPayload) -> bytes:
    """Return the hash by which an ack identifies the payload that was committed."""
    fields = [payload.note_lengths, payload.labels, payload.plus, payload.minus]
    if payload.note_keys:
        fields += [payload.encoding.encode(), payload.note_keys]
    elif payload.encoding != Encoding.FLOAT16:
        fields.append(payload.encoding.encode())
    digest = hashlib.sha256()
    for field in fields:
        digest.update(struct.pack("<I", len(field)))
        digest.update(field)
    marker = payload.pass_marker[:MAX_PASS_MARKER_SIZE_BYTES]
    return digest.digest()[: HASH_SIZE_BYTES - len(marker)] + marker


def _apply_mask(content: bytes, note_secret: bytes, seed: int) -> bytes:
    mask = hashlib.shake_128(b"splittune note keys 1" + note_secret + struct.pack("<Q", seed))
    return (int.from_bytes(content) ^ int.from_bytes(mask.digest(len(content)))).to_bytes(len(content))
