"""Payload validation, and fuzzing of the decoders of untrusted bodies."""

import contextlib

import msgspec
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from splittune.common.errors import InvalidInputError
from splittune.protocol.activations import decode_passes, encode_passes
from splittune.protocol.messages import BeginRequest, Encoding, HistoryRequest, PredictRequest, SubmitRequest
from splittune.server.api.operator_api import decode_command
from splittune.server.frontend.validation import PayloadValidator
from splittune.server.replies import decode_message
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import build_payload

HIDDEN_SIZE = 64
seeded = settings(derandomize=True, deadline=None, max_examples=500)


@pytest.fixture(scope="module")
def job_settings(tmp_path_factory):
    return copy_tiny_job(tmp_path_factory.mktemp("job")).load_settings()


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"labels": b""}, "token_count=0"),
        ({"labels": bytes(33)}, "labels has 33 bytes"),
        ({"labels": bytes(4 * 257)}, "token_count=257"),
        ({"labels": np.full(8, -1, "<i4").tobytes()}, "vocabulary_size=320"),
        ({"labels": np.full(8, 320, "<i4").tobytes()}, "vocabulary_size=320"),
        ({"note_lengths": b""}, "the sum is 0"),
        ({"note_lengths": b"\x08"}, "note_lengths has 1 bytes"),
        ({"note_lengths": np.array([8, 0], "<u2").tobytes()}, "must be positive"),
        ({"note_lengths": np.array([65_535, 9], "<u2").tobytes()}, "the sum is 65544"),
        ({"plus": bytes(2 * 8 * 32)}, "plus has 512 bytes"),
        ({"encoding": Encoding.INT14_10}, "expected 928 for int14_10"),
        ({"encoding": Encoding.INT14_10, "plus": bytes(928)}, "expected 672 for int14_10"),
        ({"minus": b""}, "minus has 0 bytes"),
        ({"pass_marker": bytes(16)}, "pass_marker has 16 bytes"),
        ({"note_keys": bytes(7)}, "note_keys has 7 bytes"),
        ({"note_keys": bytes(8 * 257)}, "8 for each of note_count=1 to max_step_tokens=256 keys"),
        ({"note_keys": bytes(8), "note_lengths": bytes([4, 0, 4, 0])}, "8 for each of note_count=2 to"),
        ({"unseen_token_count": 9}, "unseen_token_count=9"),
        ({"unseen_token_count": -1}, "unseen_token_count=-1"),
    ],
)
def test_invalid_payload_names_the_cause(job_settings, changes, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        PayloadValidator(job_settings).validate_step(
            msgspec.structs.replace(build_payload(HIDDEN_SIZE), **changes)
        )


def test_exactly_the_float16_values_within_the_limit_are_accepted(job_settings):
    validator = PayloadValidator(job_settings)
    values = np.arange(2**16, dtype="<u2").view("<f2")
    is_accepted = np.zeros(len(values), bool)
    for index, value in enumerate(values):
        with contextlib.suppress(InvalidInputError):
            validator.validate_prompt(bytes(2 * HIDDEN_SIZE - 2) + value.tobytes())
            is_accepted[index] = True
    assert is_accepted.tolist() == [abs(value) <= job_settings.max_activation for value in values.tolist()]


def build_block_payload(plus, minus):
    return msgspec.structs.replace(
        build_payload(HIDDEN_SIZE), plus=plus, minus=minus, encoding=Encoding.INT14_10
    )


@pytest.mark.parametrize(("pass_index", "name"), [(0, "plus"), (1, "minus")])
@pytest.mark.parametrize("factor", [0, 0.99, -0.99, 1.01, -1.01, 1e30, np.inf, np.nan])
def test_int14_10_value_is_accepted_within_the_limit(job_settings, pass_index, name, factor):
    passes = np.zeros((2, 8, HIDDEN_SIZE), np.float32)
    passes[pass_index, -1, -1] = factor * job_settings.max_activation
    payload = build_block_payload(*encode_passes(passes, Encoding.INT14_10))
    with (
        contextlib.nullcontext()
        if abs(factor) < 1
        else pytest.raises(InvalidInputError, match=f"{name} contains")
    ):
        PayloadValidator(job_settings).validate_step(payload)


def test_arbitrary_int14_10_blocks_are_accepted_exactly_if_their_values_are_within_the_limit(job_settings):
    validator, rng, outcomes = PayloadValidator(job_settings), np.random.default_rng(0), set()
    for max_index in range(256):
        for _ in range(4):
            fields = [rng.integers(256, size=(32, size), dtype=np.uint8) for size in (29, 21)]
            for blocks in fields:
                blocks[:, 0] = 0
                blocks[-1, 0] = max_index
            fields[rng.integers(2)][-1, 0] = rng.integers(max_index + 1)
            payload, is_accepted = build_block_payload(*(blocks.tobytes() for blocks in fields)), False
            with contextlib.suppress(InvalidInputError):
                validator.validate_step(payload)
                is_accepted = True
            outcomes.add(is_accepted)
            assert is_accepted == (
                abs(decode_passes(payload, HIDDEN_SIZE)).max() <= job_settings.max_activation
            )
    assert outcomes == {False, True}


def test_largest_valid_step_fits_the_body_limit(job_settings):
    validator, token_count = PayloadValidator(job_settings), job_settings.device.max_step_tokens
    payload = msgspec.structs.replace(
        build_payload(HIDDEN_SIZE, token_count), note_lengths=np.ones(token_count, "<u2").tobytes()
    )
    validator.validate_step(payload)
    body = msgspec.msgpack.encode(SubmitRequest(ticket=bytes(512), payload=payload))
    assert len(body) <= validator.max_body_size_bytes


@seeded
@given(st.binary(), st.sampled_from([BeginRequest, HistoryRequest, PredictRequest, SubmitRequest]))
@example(b"\xa1x" + b"\x91" * 500_000, SubmitRequest)
@example(b"\xa1x\xdd\xff\xff\xff\xff", SubmitRequest)
@example(b"\xa6job_id\xa1\xff", BeginRequest)
def test_arbitrary_map_is_rejected_as_invalid_input(entry, message_type):
    with pytest.raises(InvalidInputError):
        decode_message(b"\x81" + entry, message_type)  # Every message has at least two required fields.


@seeded
@given(
    st.sampled_from(["set_paused", "set_token_budget", "set_revoked", "set_site_limit"]),
    st.dictionaries(
        st.sampled_from(["is_paused", "token_budget", "device_ids", "site", "steps_per_second"]),
        st.none() | st.booleans() | st.integers() | st.floats() | st.text() | st.lists(st.text()),
    ),
)
def test_accepted_command_survives_replication(tag, fields):
    with contextlib.suppress(InvalidInputError):
        command = decode_command(msgspec.json.encode({"type": tag, "after_version": 0, **fields}))
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(command), type=type(command)) == command
