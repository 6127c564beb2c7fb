import hashlib
import itertools
import random
from collections import Counter

import pytest

from splittune.device.notes.packer import NotePacker
from splittune.job.device_settings import DeviceSettings
from tests.device.notes.test_packer import pack_all_steps, tokenizer  # noqa: F401


@pytest.fixture
def create_packer(tokenizer):  # noqa: F811
    return lambda texts: NotePacker(tokenizer, DeviceSettings(), texts)


def take_step(packer, seed):
    if step := packer.pack_step(seed):
        packer.record_passes(step.segment_keys)
    return step


def create_first_format_marker(key_sum, pass_count):
    key = hashlib.sha256(b"").digest()
    digest = hashlib.blake2b(key_sum.to_bytes(16, "little"), key=key, digest_size=8).digest()
    return (int.from_bytes(digest, "little") >> 20 << 20 | pass_count << 12).to_bytes(8, "little")


@pytest.mark.parametrize("seed", range(4))
def test_replacement_after_any_step_neither_skips_nor_repeats_a_note(create_packer, seed):
    generator, texts, steps = random.Random(seed), [], []
    packer = create_packer(texts)
    for index in range(30):
        if generator.random() < 0.3 or not packer.has_notes:
            texts += [f"bin {generator.randrange(99)}" for _ in range(generator.randrange(1, 12))]
            packer.set_notes(texts)
        steps.append(take_step(packer, index))

        replacement = create_packer(texts)
        replacement.restore_passes(step.pass_marker for step in steps)
        counts = Counter(key for step in steps + pack_all_steps(replacement) for key in step.segment_keys)
        assert Counter(counts.values()) == {4: len(texts)}


def test_replacement_with_many_notes_continues_with_the_next_note(create_packer):
    texts = [f"bin {index}" for index in range(30_000)]
    packer, replacement = create_packer(texts), create_packer(texts)
    for seed in range(8):
        replacement.restore_passes([take_step(packer, seed).pass_marker])
        assert replacement.pack_step(0).segment_keys == packer.pack_step(0).segment_keys


def test_markers_of_earlier_releases_count_unless_they_match_by_chance(create_packer):
    texts = [f"bin {index}" for index in range(100)]
    keys = {key for step in pack_all_steps(create_packer(texts)) for key in step.segment_keys}
    marker = create_first_format_marker(sum(keys), 4)
    other_markers = [create_first_format_marker(key_sum, 4) for key_sum in range(10_000)]
    replacement, unrelated_packer = create_packer(texts), create_packer(texts)

    replacement.restore_passes([*other_markers, marker])
    unrelated_packer.restore_passes(itertools.chain(other_markers[:5000], [marker], other_markers[5000:]))

    assert not replacement.has_notes
    assert sum(len(step.segment_keys) for step in pack_all_steps(unrelated_packer)) == 4 * len(texts)
