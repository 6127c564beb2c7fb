import hashlib
import itertools
import random
import struct
from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest
from tokenizers import Tokenizer, decoders, models

from splittune.device.passes.packer import NotePacker, NoteTokenizer
from splittune.job.device_settings import DeviceSettings
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def tokenizer(tmp_path_factory):
    job = copy_tiny_job(tmp_path_factory.mktemp("job"))
    return NoteTokenizer(
        job.bundle_directory / "tokenizer.json", job.load_settings().build_manifest().delimiters
    )


def pack_all_steps(packer):
    steps = []
    for seed in itertools.count():
        if (step := packer.pack_step(seed)) is None:
            return steps
        assert packer.pack_step(seed).note_keys == step.note_keys
        packer.record_passes(step.note_keys)
        steps.append(step)


@pytest.mark.parametrize("max_note_tokens", [8, 20, 36])
def test_token_counts_have_configured_mean_and_each_note_its_passes(tokenizer, max_note_tokens):
    generator = random.Random(0)
    texts = ["~" * generator.randrange(1, max_note_tokens) for _ in range(3000)]
    steps = pack_all_steps(NotePacker(tokenizer, DeviceSettings(max_passes_per_note=3), texts))

    token_counts = np.array([step.token_count for step in steps])
    assert token_counts.mean() == pytest.approx(32, rel=0.06)
    assert np.log(token_counts).std() == pytest.approx(0.6, abs=0.08)
    assert token_counts.max() <= 256
    keys = np.array([key for step in steps for key in step.note_keys], np.uint64).reshape(3, len(texts))
    assert len(set(keys[0])) == len(texts)
    assert (np.diff(np.sort(keys), axis=0) == 1).all()


def test_long_note_is_split_without_losing_a_label(tokenizer):
    text = "pallet 7 damaged " * 100
    expected_ids = [tokenizer.end_of_text_id, *tokenizer.encode_text(text), tokenizer.end_of_text_id]
    steps = pack_all_steps(
        NotePacker(tokenizer, DeviceSettings(max_step_tokens=40, max_passes_per_note=1), [text])
    )

    pairs = Counter(pair for step in steps for pair in zip(step.input_ids, step.labels, strict=True))
    assert pairs == Counter(itertools.pairwise(expected_ids))
    assert max(step.token_count for step in steps) == 40


def test_special_token_text_stays_text(tokenizer):
    token_ids = tokenizer.encode_text("a <|endoftext|> b")
    assert tokenizer.end_of_text_id not in token_ids
    assert tokenizer.decode_tokens(token_ids) == "a <|endoftext|> b"


def test_pass_counts_follow_notes_when_file_is_rewritten(tokenizer):
    packer = NotePacker(tokenizer, DeviceSettings(max_passes_per_note=1), ["a", "b", "c"])
    pack_all_steps(packer)
    packer.set_notes(["c", "new", "a"])
    assert [tokenizer.decode_tokens(step.labels.tolist()) for step in pack_all_steps(packer)] == ["new"]


def test_segment_keys_equal_those_in_released_ack_logs(tokenizer):
    def compute_hash(content):
        return int.from_bytes(hashlib.blake2b(content, digest_size=8).digest(), "little")

    def compute_key(text, occurrence, index):
        return compute_hash(struct.pack("<QQQ", compute_hash(text.encode()), occurrence, index))

    long_text, repeat_count = "~" * 300, 20_000  # The repeats span several batches.
    packer = NotePacker(tokenizer, DeviceSettings(max_passes_per_note=1), ["a"] * repeat_count + [long_text])
    packer.record_passes(compute_key("a", occurrence, 0) for occurrence in range(1, repeat_count))
    packer.record_passes([compute_key(long_text, 1, 0)])
    keys = [key - 1 for step in pack_all_steps(packer) for key in step.note_keys]
    assert sorted(keys) == sorted([compute_key("a", repeat_count, 0), compute_key(long_text, 1, 1)])


def test_first_step_tokenizes_a_bounded_number_of_notes(tokenizer, monkeypatch):
    encode_text = Mock(wraps=tokenizer.encode_text)
    monkeypatch.setattr(tokenizer, "encode_text", encode_text)
    packer = NotePacker(tokenizer, DeviceSettings(), [f"bin {index} empty" for index in range(20_000)])
    assert packer.pack_step(0) is not None
    assert encode_text.call_count < 1000


def test_restarted_packer_selects_the_same_step(tokenizer):
    settings, texts, acked_keys = DeviceSettings(mean_step_tokens=200), [], []
    packer = NotePacker(tokenizer, settings)
    for seed in range(600):
        if seed % 100 == 0:
            texts += [f"bin {index}" for index in range(1500)]
            packer.set_notes(texts)
        step = packer.pack_step(seed)
        if seed % 75 == 0:
            restarted_packer = NotePacker(tokenizer, settings, texts)
            restarted_packer.record_passes(acked_keys)
            assert restarted_packer.pack_step(seed).note_keys == step.note_keys
        packer.record_passes(step.note_keys)
        acked_keys += step.note_keys


@pytest.mark.parametrize("has_byte_fallback", [False, True])
def test_continuation_has_only_whole_characters(tokenizer, has_byte_fallback, tmp_path):
    if has_byte_fallback:
        source = Tokenizer(
            models.BPE({f"<0x{value:02X}>": value for value in range(256)}, [], byte_fallback=True)
        )
        source.decoder = decoders.ByteFallback()
        source.save(str(tmp_path / "tokenizer.json"))
        tokenizer = NoteTokenizer(tmp_path / "tokenizer.json", (0, 0))
    prompt_ids, token_ids = tokenizer.encode_text("北区"), tokenizer.encode_text("货架")

    continuations = [
        tokenizer.decode_continuation(prompt_ids, prompt_ids + token_ids[:count]) for count in range(7)
    ]

    assert continuations == ["", "", "", "货", "货", "货", "货架"]
