import hashlib
import random
from collections import Counter

import pytest

from splittune.device.passes.packer import NotePacker
from splittune.job.device_settings import DeviceSettings
from tests.device.passes.test_packer import pack_all_steps, tokenizer  # noqa: F401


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


@pytest.mark.parametrize("marker_size_bytes", [8, 11])
@pytest.mark.parametrize("seed", range(4))
def test_replacement_skips_no_pass_while_notes_are_rejected(create_packer, seed, marker_size_bytes):
    """With 11 bytes, the replacement of the idle device also repeats none."""
    generator, steps = random.Random(seed), []
    texts = [f"bin {index}" for index in range(60)]
    packer = create_packer(texts)
    while packer.has_notes:
        if len(steps) < 15:
            for _ in range(generator.choice([0, 0, 0, 1, 2])):
                packer.exclude_segments(packer.pack_step(0).segment_keys[:1])
            texts.append(f"label {len(steps)}")
            packer.set_notes(texts)
        steps.append(take_step(packer, len(steps)))
        packer.record_markers([steps[-1].pass_marker])

        replacement = create_packer(texts)
        replacement.restore_passes(step.pass_marker[-marker_size_bytes:] for step in steps)
        counts = Counter(key for step in steps + pack_all_steps(replacement) for key in step.segment_keys)
        assert (len(counts), min(counts.values())) == (len(texts), 4)
    assert max(counts.values()) == 4 or marker_size_bytes == 8


def test_replacement_with_many_notes_continues_with_the_next_note(create_packer):
    texts = [f"bin {index}" for index in range(30_000)]
    packer, replacement = create_packer(texts), create_packer(texts)
    for seed in range(8):
        replacement.restore_passes([take_step(packer, seed).pass_marker])
        assert replacement.pack_step(0).segment_keys == packer.pack_step(0).segment_keys


@pytest.mark.parametrize(
    ("earlier_count", "later_count", "new_note_count"),
    [(9000, 9000, 1), (400_000, 0, 1), (200_000, 200_000, 0), (200_000, 200_000, 1)],
)
def test_marker_of_an_earlier_release_counts(create_packer, earlier_count, later_count, new_note_count):
    texts, generator = [f"bin {index}" for index in range(100)], random.Random(0)
    keys = {key for step in pack_all_steps(create_packer(texts)) for key in step.segment_keys}
    markers = [generator.randbytes(8) for _ in range(earlier_count + later_count)]
    markers.insert(earlier_count, create_first_format_marker(sum(keys), 4))
    replacement = create_packer(texts + ["new"] * new_note_count)

    replacement.restore_passes(markers)

    pass_count = sum(len(step.segment_keys) for step in pack_all_steps(replacement))
    assert pass_count == 4 * new_note_count


def restore_isolated_marker(create_packer, convert_marker):
    """Return the pass counts that are left after a first step, whose marker lies among 400,000 others."""
    texts, generator = [f"bin {index}" for index in range(100)], random.Random(0)
    step = create_packer(texts).pack_step(0)
    markers = [generator.randbytes(len(step.pass_marker)) for _ in range(400_000)]
    markers.insert(200_000, convert_marker(step.pass_marker))
    replacement = create_packer([*texts, "new"])
    replacement.restore_passes(markers)
    counts = Counter(key for step in pack_all_steps(replacement) for key in step.segment_keys)
    return {counts.pop(key) for key in step.segment_keys}, set(counts.values())


def test_isolated_marker_counts_in_a_long_history(create_packer):
    assert restore_isolated_marker(create_packer, lambda marker: marker) == ({3}, {4})


def test_fingerprint_that_matches_by_chance_skips_no_pass(create_packer):
    assert restore_isolated_marker(create_packer, lambda marker: bytes(3) + marker[-8:]) == ({4}, {4})


@pytest.mark.xfail(strict=True, reason="8 bytes cannot rule out a match by chance (journal/0970)")
def test_isolated_marker_that_a_pool_of_release_0_3_0_stored_counts_in_a_long_history(create_packer):
    assert restore_isolated_marker(create_packer, lambda marker: marker[-8:]) == ({3}, {4})


@pytest.mark.parametrize(
    ("max_pass_count", "step_count", "marker_size_bytes"),
    [
        (256, 1000, 11),
        (600, 700, 11),
        (2**31 - 1, 1200, 11),
        pytest.param(600, 700, 8, marks=pytest.mark.xfail(strict=True, reason="8 bytes count 255 passes")),
    ],
)
def test_replacement_continues_after_255_passes(tokenizer, max_pass_count, step_count, marker_size_bytes):  # noqa: F811
    settings, texts = DeviceSettings(max_passes_per_note=max_pass_count), ["bin 1", "bin 2", "bin 3"]
    packer, recovered_keys = NotePacker(tokenizer, settings, texts), []
    steps = [step for seed in range(step_count) if (step := take_step(packer, seed))]
    replacement = NotePacker(tokenizer, settings, texts, store_recovered_passes=recovered_keys.extend)

    replacement.restore_passes(step.pass_marker[-marker_size_bytes:] for step in steps)

    pass_counts = Counter(key for step in steps for key in step.segment_keys)
    assert min(pass_counts.values()) > 255
    assert Counter(map(int, recovered_keys)) == pass_counts


def test_arbitrary_extension_skips_no_pass(tokenizer):  # noqa: F811
    settings, texts = DeviceSettings(max_passes_per_note=2**31 - 1), ["bin 1"]
    packer, recovered_keys = NotePacker(tokenizer, settings, texts), []
    markers = [b"\x07\0\0" + take_step(packer, seed).pass_marker[-8:] for seed in range(300)]

    NotePacker(tokenizer, settings, texts, store_recovered_passes=recovered_keys.extend).restore_passes(
        markers
    )

    assert len(recovered_keys) == 255
