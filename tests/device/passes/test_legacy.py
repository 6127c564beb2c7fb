"""Pass counts of the steps that earlier releases took. Those releases write the markers and the files."""

import hashlib
import json
import random
import subprocess
from array import array
from collections import Counter

import pytest

from splittune.common.credentials import write_credential
from splittune.device.ack_log import AckRecord
from splittune.device.passes.legacy import MarkerReader
from tests.device.test_note_source import count_trained_notes
from tests.device.test_replacement import NEW_NOTES, OLD_NOTES, PASS_COUNT, count_passes
from tests.device.test_unreadable_files import make_unreadable
from tests.support.jobs import copy_tiny_job
from tests.support.release import RELEASED_COMMITS, get_released_launcher, run_command

# Prints for each case the keys of the notes, and the marker and keys of each step.
_PACK_STEPS = """
import json, random, sys
from splittune.device.notes.packer import NotePacker, NoteTokenizer
from splittune.job.device_settings import DeviceSettings

def pack_steps(max_pass_count, note_count, step_count, rejection_count=0):
    settings = DeviceSettings(max_passes_per_note=max_pass_count)
    packer = NotePacker(NoteTokenizer(sys.argv[1], (0, 0)), settings, [f"bin {i}" for i in range(note_count)])
    steps = []
    while len(steps) < step_count and packer.has_notes:
        if len(steps) < rejection_count:
            packer.exclude_segments(packer.pack_step(0).segment_keys[:1])
        step = packer.pack_step(len(steps))
        packer.record_passes(step.segment_keys)
        packer.record_markers([step.pass_marker])
        steps.append((step.pass_marker.hex(), step.segment_keys))
    return packer.segment_keys.tolist(), steps

print(json.dumps({name: pack_steps(*case) for name, case in json.loads(sys.argv[2]).items()}))
"""
_CASES = {
    "default": (4, 100, 1000),
    "rejected": (4, 60, 1000, 5),
    "256": (256, 3, 1000),
    "600": (600, 3, 700),
    "unlimited": (2**31 - 1, 3, 1200),
}


@pytest.fixture(scope="module")
def histories(tmp_path_factory):
    path = copy_tiny_job(tmp_path_factory.mktemp("job")).bundle_directory / "tokenizer.json"
    command = [*get_released_launcher("0.3.1")[:-2], "-c", _PACK_STEPS, str(path), json.dumps(_CASES)]
    return {
        name: (keys, [bytes.fromhex(marker) for marker, _ in steps], [step_keys for _, step_keys in steps])
        for name, (keys, steps) in json.loads(subprocess.check_output(command)).items()
    }


def recover_counts(keys, markers, max_pass_count=4):
    reader = MarkerReader(max_pass_count, b"")
    reader.add_records(AckRecord(0, 0, 0.0, (), marker) for marker in markers)
    return +Counter(dict(zip(keys, reader.recover_pass_counts(array("Q", keys)).tolist(), strict=False)))


def count_keys(steps):
    return Counter(key for step_keys in steps for key in step_keys)


def test_markers_give_the_counts_after_any_step(histories):
    keys, markers, steps = histories["default"]
    for step_count in range(len(steps) + 1):
        assert recover_counts([*keys, 7], markers[:step_count]) == count_keys(steps[:step_count])


@pytest.mark.parametrize("size_bytes", [8, 11])
def test_markers_skip_no_pass_of_a_rejected_note(histories, size_bytes):
    keys, markers, steps = histories["rejected"]
    for step_count in range(len(steps) + 1):
        counts = recover_counts(keys, [marker[-size_bytes:] for marker in markers[:step_count]])
        assert counts <= count_keys(steps[:step_count])
    assert counts == count_keys(steps) or size_bytes == 8


@pytest.mark.parametrize("name", ["256", "600", "unlimited"])
def test_markers_count_beyond_255_passes(histories, name):
    keys, markers, steps = histories[name]
    assert min(count_keys(steps).values()) > 255
    assert recover_counts(keys, markers, _CASES[name][0]) == count_keys(steps)


def test_arbitrary_extension_skips_no_pass(histories):
    keys, markers, _ = histories["unlimited"]
    counts = recover_counts(keys, [b"\x07\0\0" + marker[-8:] for marker in markers], 2**31 - 1)
    assert 250 < max(counts.values()) <= 256


@pytest.mark.parametrize(
    ("earlier_count", "later_count", "new_keys"),
    [(9000, 9000, [7]), (400_000, 0, [7]), (200_000, 200_000, []), (200_000, 200_000, [7])],
)
def test_marker_of_the_first_format_counts(histories, earlier_count, later_count, new_keys):
    keys, generator = histories["default"][0], random.Random(0)
    hash_key = hashlib.sha256(b"").digest()
    digest = hashlib.blake2b(sum(keys).to_bytes(16, "little"), key=hash_key, digest_size=8).digest()
    markers = [generator.randbytes(8) for _ in range(earlier_count + later_count)]
    markers.insert(
        earlier_count, (int.from_bytes(digest, "little") >> 20 << 20 | 4 << 12).to_bytes(8, "little")
    )

    assert recover_counts(keys + new_keys, markers) == dict.fromkeys(keys, 4)


@pytest.mark.parametrize("has_extension", [True, False])
def test_isolated_marker_counts_in_a_long_history_only_with_its_extension(histories, has_extension):
    """Without it, a match may be by chance, and would skip passes."""
    (keys, [marker, *_], steps), generator = histories["default"], random.Random(0)
    markers = [generator.randbytes(11) for _ in range(400_000)]
    markers.insert(200_000, marker if has_extension else bytes(3) + marker[-8:])

    assert recover_counts([*keys, 7], markers) == count_keys(steps[:has_extension])


@pytest.fixture
def run_released_device(pool, tmp_path):
    def run_device(directory_name, notes, step_count, release="0.3.1"):
        write_credential(tmp_path / "credential.json", pool.credential)
        (tmp_path / "notes.txt").write_text("\n".join([*notes, ""]))
        options = [f"--url={pool.urls[0]}", f"--credential={tmp_path / 'credential.json'}"]
        options += [f"--data-directory={tmp_path / directory_name}", f"--notes={tmp_path / 'notes.txt'}"]
        run_command(get_released_launcher(release), "device", *options, f"--steps={step_count}")

    return run_device


@pytest.mark.parametrize("release", RELEASED_COMMITS)
def test_released_directory_keeps_its_counts(pool, open_device, run_released_device, release):
    run_released_device("state", OLD_NOTES, 9, release)
    with open_device(notes=NEW_NOTES + OLD_NOTES[::-1]) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


def test_counts_survive_replacements_before_and_after_the_upgrade(pool, open_device, run_released_device):
    run_released_device("first", OLD_NOTES, 5)
    run_released_device("second", OLD_NOTES, 5)
    with open_device("second", OLD_NOTES[::-1]) as device:
        device.train(5)
    with open_device("third", ()) as device:
        device.synchronize()
        device.add_notes(OLD_NOTES + NEW_NOTES)
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


@pytest.mark.parametrize("directory_name", ["state", "replacement"])
def test_counts_survive_trims_and_resets(pool, open_device, run_released_device, directory_name):
    run_released_device("state", OLD_NOTES, 1000)
    with open_device(directory_name, OLD_NOTES) as device:
        device.synchronize()
    notes = OLD_NOTES[1:] + NEW_NOTES
    for step_count in (len(pool.acks), 9, 3):
        with open_device(directory_name, notes) as device:
            device.train(1000)
        del pool.acks[step_count:], pool.payloads[step_count:]
        with open_device(directory_name, notes, reset_on_divergence=True) as device:
            device.synchronize()
        with open_device(directory_name, notes) as device:
            device.train(1000)

        counts = count_trained_notes(pool)
        assert {counts[note] for note in notes} == {PASS_COUNT}


def test_damaged_recovered_segment_keys_skip_no_pass(pool, open_device, run_released_device, tmp_path):
    run_released_device("state", OLD_NOTES, 1000)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)
    [path] = tmp_path.glob("replacement/*/recovered-segment-keys")
    path.write_bytes(bytes(8) + path.read_bytes()[3:])
    del pool.acks[3:], pool.payloads[3:]
    with open_device("replacement", OLD_NOTES, reset_on_divergence=True) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


@pytest.mark.parametrize("directory_name", ["state", "first-replacement"])
@pytest.mark.parametrize("notes", [OLD_NOTES[5:] + NEW_NOTES, NEW_NOTES + OLD_NOTES[:4:-1]])
def test_replacement_counts_released_steps_after_a_trim(
    pool, open_device, run_released_device, directory_name, notes
):
    run_released_device("state", OLD_NOTES, 1000)
    with open_device(directory_name, OLD_NOTES) as device:
        device.synchronize()
    for name, step_count in ((directory_name, 1), ("replacement", 1000)):
        with open_device(name, notes) as device:
            device.train(step_count)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


@pytest.mark.parametrize("fraction", [0, 0.6])
def test_unreadable_recovered_passes_are_recovered_again(
    pool, open_device, run_released_device, tmp_path, monkeypatch, fraction
):
    run_released_device("state", OLD_NOTES, 9)
    with open_device("replacement", OLD_NOTES) as device:
        device.synchronize()
    [path] = tmp_path.glob("replacement/*/recovered-passes.log")
    make_unreadable(monkeypatch, path, int(fraction * path.stat().st_size))
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}
