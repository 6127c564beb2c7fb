"""Checks of uploaded arrays. A payload that passes cannot index out of range or hold a non-finite value."""

import struct

import numpy as np

from splittune.common.errors import InvalidInputError
from splittune.job.settings import JobSettings
from splittune.protocol.activations import (
    SUPPORTED_ENCODINGS,
    compute_magnitude_bound,
    decode_passes,
    get_row_sizes,
)
from splittune.protocol.messages import (
    MAX_PASS_MARKER_SIZE_BYTES,
    NOTE_KEY_SIZE_BYTES,
    Encoding,
    StepPayload,
)

_FLOAT16_MAGNITUDE_MASK = 0x7FFF
_ENVELOPE_SIZE_BYTES = 1024


class PayloadValidator:
    """Each method raises InvalidInputError with a message that contains no label or activation array."""

    def __init__(self, settings: JobSettings) -> None:
        self._hidden_size = settings.architecture.hidden_size
        self._vocabulary_size = settings.architecture.vocabulary_size
        self._max_step_tokens = settings.device.max_step_tokens
        self._max_activation = settings.max_activation
        self._row_sizes = {
            encoding: get_row_sizes(encoding, self._hidden_size) for encoding in SUPPORTED_ENCODINGS
        }
        # Per token: two rows, one int32 label and at most one uint16 note length and one note key.
        token_size_bytes = max(map(sum, self._row_sizes.values())) + 6 + NOTE_KEY_SIZE_BYTES
        self.max_body_size_bytes = self._max_step_tokens * token_size_bytes + _ENVELOPE_SIZE_BYTES

    def validate_step(self, payload: StepPayload) -> None:
        """payload has one of SUPPORTED_ENCODINGS."""
        token_count = payload.token_count
        if len(payload.labels) % 4:
            raise InvalidInputError(f"labels has {len(payload.labels)} bytes; expected a multiple of 4")
        self._validate_token_count(token_count)
        if len(payload.note_lengths) % 2 or len(payload.note_lengths) > 2 * token_count:
            raise InvalidInputError(
                f"note_lengths has {len(payload.note_lengths)} bytes; expected 2 for each of at most "
                f"token_count={token_count} notes"
            )
        note_lengths = struct.unpack(f"<{len(payload.note_lengths) // 2}H", payload.note_lengths)
        if sum(note_lengths) != token_count or 0 in note_lengths:
            raise InvalidInputError(
                f"note_lengths must be positive and sum to token_count={token_count}; "
                f"the sum is {sum(note_lengths)}"
            )
        key_count, remainder = divmod(len(payload.note_keys), NOTE_KEY_SIZE_BYTES)
        if remainder or 0 < key_count < len(note_lengths) or key_count > self._max_step_tokens:
            raise InvalidInputError(
                f"note_keys has {len(payload.note_keys)} bytes; expected 0, or {NOTE_KEY_SIZE_BYTES} "
                f"for each of note_count={len(note_lengths)} to max_step_tokens={self._max_step_tokens} keys"
            )
        # Negative labels are large as unsigned integers.
        if max(struct.unpack(f"<{token_count}I", payload.labels)) >= self._vocabulary_size:
            raise InvalidInputError(
                f"labels must be at least 0 and less than vocabulary_size={self._vocabulary_size}"
            )
        if not 0 <= payload.unseen_token_count <= token_count:
            raise InvalidInputError(
                f"unseen_token_count={payload.unseen_token_count} must be between 0 and {token_count=}"
            )
        if len(payload.pass_marker) > MAX_PASS_MARKER_SIZE_BYTES:
            raise InvalidInputError(
                f"pass_marker has {len(payload.pass_marker)} bytes; the limit is {MAX_PASS_MARKER_SIZE_BYTES}"
            )
        plus_row_size, minus_row_size = self._row_sizes[payload.encoding]
        self._validate_size("plus", payload.plus, payload.encoding, token_count, plus_row_size)
        self._validate_size("minus", payload.minus, payload.encoding, token_count, minus_row_size)
        if payload.encoding is Encoding.FLOAT16:
            self.validate_float16_values("plus", payload.plus)
            self.validate_float16_values("minus", payload.minus)
        elif not compute_magnitude_bound(payload) <= self._max_activation:
            # The bound is not tight, so the decoded values decide.
            for name, values in zip(
                ("plus", "minus"), decode_passes(payload, self._hidden_size), strict=True
            ):
                self._validate_magnitude(name, float(np.abs(values).max()))

    def validate_prompt(self, activations: bytes) -> None:
        row_size, _ = self._row_sizes[Encoding.FLOAT16]
        token_count = len(activations) // row_size
        self._validate_token_count(token_count)
        self._validate_size("activations", activations, Encoding.FLOAT16, token_count, row_size)
        self.validate_float16_values("activations", activations)

    def _validate_token_count(self, token_count: int) -> None:
        if not 1 <= token_count <= self._max_step_tokens:
            raise InvalidInputError(
                f"token_count={token_count} must be between 1 and max_step_tokens={self._max_step_tokens}"
            )

    def _validate_size(
        self, name: str, activations: bytes, encoding: Encoding, token_count: int, row_size: int
    ) -> None:
        expected_size = token_count * row_size
        if len(activations) != expected_size:
            raise InvalidInputError(
                f"{name} has {len(activations)} bytes; expected {expected_size} for {encoding} "
                f"[token_count={token_count}, hidden_size={self._hidden_size}]"
            )

    def validate_float16_values(self, name: str, activations: bytes) -> None:
        # Float16 magnitudes order as their bit patterns do, with NaN last. NumPy's integer maximum is
        # vectorized and its float16 maximum is not.
        magnitude_bits = (np.frombuffer(activations, "<u2") & _FLOAT16_MAGNITUDE_MASK).max()
        self._validate_magnitude(name, float(magnitude_bits.view(np.float16)))

    def _validate_magnitude(self, name: str, magnitude: float) -> None:
        if not magnitude <= self._max_activation:
            raise InvalidInputError(
                f"{name} contains the magnitude {magnitude}; every value must be finite and at most "
                f"max_activation={self._max_activation}"
            )
