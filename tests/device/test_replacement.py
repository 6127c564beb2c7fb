"""Pass counts of a device that starts in an empty directory with an existing credential."""

import itertools
import shutil
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from splittune.device import Device, StepStatus
from splittune.device.passes.note_index import NoteIndex
from splittune.protocol.messages import RefusalCause, Rejection, RejectionCause, SubmitRequest
from tests.device.fake_pool import refuse_request, reject_request
from tests.device.test_note_source import count_trained_notes
from tests.device.test_recovery import find_file, zero_file

OLD_NOTES = [f"pallet {index} short" for index in range(40)]
NEW_NOTES = [f"label {index} torn" for index in range(20)]
SHORT_NOTES = [str(index) for index in range(40)]
PASS_COUNT = 2


def count_uploads(payloads):
    notes = Counter()
    for payload in payloads:
        labels = memoryview(payload.labels).cast("i").tolist()
        for length in memoryview(payload.note_lengths).cast("H"):
            notes[tuple(labels[:length])] += 1
            labels = labels[length:]
    return notes


def count_passes(payloads):
    """Return how many of the uploaded notes have each pass count."""
    return Counter(count_uploads(payloads).values())


@pytest.mark.parametrize("step_count", [1, 2, 9, 14, 1000])
def test_replacement_continues_the_passes(pool, open_device, step_count):
    with open_device(notes=OLD_NOTES) as device:
        device.train(step_count)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(3)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)
        assert device.run_step().status is StepStatus.IDLE

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


def test_notes_that_were_appended_before_and_after_the_swap_get_all_their_passes(pool, open_device):
    with open_device(notes=()) as device:
        for start in range(0, len(OLD_NOTES), 10):
            device.add_notes(OLD_NOTES[start : start + 10])
            device.train(1000)
    with open_device("replacement", OLD_NOTES + NEW_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


def test_notes_may_arrive_after_the_history(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    with open_device("replacement", ()) as device:
        device.synchronize()
    with open_device("replacement", OLD_NOTES[:7]) as device:
        device.add_notes(OLD_NOTES[7:])
        assert device.train(1000) == 0


def test_replacement_with_other_notes_trains_on_all_of_them(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        step_count = device.train(1000)
    with open_device("replacement", NEW_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads[step_count:]) == {PASS_COUNT: len(NEW_NOTES)}


@pytest.mark.parametrize("step_count", [0, 1000])
def test_recovered_counts_survive_a_trim(pool, open_device, step_count):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    with open_device("replacement", OLD_NOTES) as device:
        device.synchronize()
        device.train(step_count)
    with open_device("replacement", OLD_NOTES[1:]) as device:
        assert device.train(1000) == 0


def test_recovered_counts_of_lost_steps_are_discarded(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)
    del pool.acks[3:], pool.payloads[3:]
    with open_device("replacement", OLD_NOTES, reset_on_divergence=True) as device:
        device.synchronize()
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


@pytest.mark.parametrize("later_notes", [OLD_NOTES + NEW_NOTES, NEW_NOTES + OLD_NOTES[::-1]])
def test_missed_ack_counts_for_the_notes_that_were_uploaded(pool, open_device, later_notes):
    with open_device(notes=OLD_NOTES) as device:
        device.train(2)
        pool.faults["submit"].append(lambda execute: refuse_request(RefusalCause.FINISHED)(execute()))
        assert device.run_step().status is StepStatus.FINISHED
    with open_device(notes=later_notes) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(later_notes)}


def test_damaged_log_repeats_no_note(pool, open_device, tmp_path):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    zero_file(find_file(tmp_path, "acks.log"))
    with open_device(notes=OLD_NOTES) as device:
        assert device.train(1000) == 0


def test_replacement_with_a_credential_of_another_site_continues(pool, open_device, tmp_path):
    with open_device(notes=OLD_NOTES) as device:
        device.train(9)
    credential = pool.secrets.issue_credential(pool.credential.id, "site-2")
    with Device(pool.urls, credential, tmp_path / "replacement", OLD_NOTES) as device:
        device.train(1000)

    assert credential.token != pool.credential.token
    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


def test_uploaded_keys_do_not_show_that_two_passes_had_one_note(pool, open_device):
    with open_device(notes=["bin empty"]) as device:
        device.train(1000)

    first, second = (int.from_bytes(payload.note_keys, "little") for payload in pool.payloads)
    assert abs(first - second) > 2**24


def test_pool_without_a_note_secret_gets_no_keys(pool, open_device):
    """Its payload hash would not cover them, so the device would not recognize its own steps."""
    pool.grant_fields["note_secret"] = b""
    with open_device(notes=["bin empty"]) as device:
        assert device.train(1000) == PASS_COUNT

    assert {payload.note_keys for payload in pool.payloads} == {b""}


def test_passes_on_a_pool_without_note_keys_are_uploaded_once_after_its_upgrade(pool, open_device):
    old_notes, new_notes = [str(index) for index in range(300)], NEW_NOTES
    note_secret, pool.grant_fields["note_secret"] = pool.grant_fields["note_secret"], b""
    with open_device(notes=old_notes, sync_writes=False) as device:
        device.train(1000)
    pool.grant_fields["note_secret"] = note_secret
    for directory_name, step_count in (("state", 2), ("state", 2), ("replacement", 1000)):
        with open_device(directory_name, new_notes + old_notes) as device:
            device.train(step_count)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(old_notes + new_notes)}
    key_count = sum(len(payload.note_keys) for payload in pool.payloads) // 8
    assert key_count == len(old_notes) + PASS_COUNT * len(new_notes)


def test_new_note_that_equals_a_trimmed_one_gets_its_passes(open_device):
    for notes in (["torn label", "bin empty"], ["bin empty"]):
        with open_device(notes=notes) as device:
            device.train(1000)
    with open_device(notes=["bin empty", "torn label"]) as device:
        assert device.train(1000) == PASS_COUNT


def test_reset_keeps_the_passes_of_the_acks_that_the_pool_still_has(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        step_count = device.train(1000)
    notes = OLD_NOTES[1:] + NEW_NOTES
    with open_device(notes=notes) as device:
        device.train(1000)
    del pool.acks[step_count:], pool.payloads[step_count:]
    for _ in range(2):
        with open_device(notes=notes, reset_on_divergence=True) as device:
            device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


@pytest.mark.parametrize("old_step_count", [3, 1000])
def test_resets_keep_the_passes_that_a_replacement_had_recovered(pool, open_device, old_step_count):
    for directory_name, step_count in (("state", old_step_count), ("replacement", 1000)):
        with open_device(directory_name, OLD_NOTES) as device:
            device.train(step_count)
    step_count = len(pool.acks)
    for new_note_count in (10, 15, 20):
        del pool.acks[step_count:], pool.payloads[step_count:]
        notes = OLD_NOTES[1:] + NEW_NOTES[:new_note_count]
        with open_device("replacement", notes, reset_on_divergence=True) as device:
            device.synchronize()
            device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


@pytest.mark.parametrize("kept_step_counts", [[9], [9, 3], [0]])
def test_resets_keep_the_passes_from_before_a_later_replacement(pool, open_device, kept_step_counts):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
        device.add_notes(NEW_NOTES[:2])
        device.train(1000)
    with open_device("replacement", OLD_NOTES + NEW_NOTES[:2]) as device:
        device.train(1000)
    notes = OLD_NOTES[1:] + NEW_NOTES
    for step_count in kept_step_counts:
        del pool.acks[step_count:], pool.payloads[step_count:]
        with open_device("replacement", notes, reset_on_divergence=True) as device:
            device.synchronize()
        with open_device("replacement", notes) as device:
            device.train(1000)

        counts = count_trained_notes(pool)
        assert {counts[note] for note in notes} == {PASS_COUNT}


@pytest.mark.parametrize(
    ("notes", "step_count"),
    [
        (OLD_NOTES + NEW_NOTES, 1),
        (OLD_NOTES[1:] + NEW_NOTES, 2),
        (OLD_NOTES[1:] + NEW_NOTES, 1),
        (NEW_NOTES + OLD_NOTES, 1),
    ],
)
def test_replacement_continues_soon_after_a_change_of_the_file(pool, open_device, notes, step_count):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    with open_device(notes=notes) as device:
        device.train(step_count)
    with open_device("replacement", notes) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


def train_with_a_rejected_note(pool, open_device, monkeypatch):
    """The pool rejects every step that has the last note of the first step with several."""
    invalid_notes, handle_submit = [], pool._handle_submit

    def reject_note(body):
        notes = list(count_uploads([msgspec.msgpack.decode(body, type=SubmitRequest).payload]))
        if not invalid_notes and len(notes) > 1:
            invalid_notes.append(notes[-1])
        if set(invalid_notes) & set(notes):
            return Rejection(cause=RejectionCause.INVALID_PAYLOAD, message="above max_activation")
        return handle_submit(body)

    with monkeypatch.context() as patch, open_device(notes=SHORT_NOTES) as device:
        patch.setattr(pool, "_handle_submit", reject_note)
        device.train(1000)


def test_only_the_invalid_note_of_a_rejected_step_is_skipped(pool, open_device, monkeypatch):
    train_with_a_rejected_note(pool, open_device, monkeypatch)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(SHORT_NOTES) - 1}


def test_replacement_gives_a_rejected_note_its_passes(pool, open_device, monkeypatch):
    train_with_a_rejected_note(pool, open_device, monkeypatch)
    with open_device("replacement", SHORT_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(SHORT_NOTES)}


def test_old_copy_of_a_device_gives_a_rejected_note_its_passes(pool, open_device, tmp_path):
    pool.faults["submit"].extend([reject_request(RejectionCause.INVALID_PAYLOAD)] * 2)
    with open_device(notes=SHORT_NOTES) as device:
        device.train(1)
        shutil.copytree(tmp_path / "state", tmp_path / "copy")
        device.train(1000)
    assert len(count_uploads(pool.payloads)) < len(SHORT_NOTES)
    for directory_name in ("copy", "replacement"):
        with open_device(directory_name, SHORT_NOTES) as device:
            device.train(1000)

        assert count_passes(pool.payloads) == {PASS_COUNT: len(SHORT_NOTES)}


def test_replacement_continues_one_step_after_a_rejected_note(pool, open_device):
    pool.faults["submit"].extend([reject_request(RejectionCause.INVALID_PAYLOAD)] * 2)
    for directory_name, step_count in (("state", 1), ("replacement", 1000)):
        with open_device(directory_name, SHORT_NOTES) as device:
            device.train(step_count)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(SHORT_NOTES)}


def test_restarted_device_skips_many_invalid_notes_in_a_row(pool, open_device, monkeypatch):
    with open_device(notes=OLD_NOTES) as device:
        while len(count_uploads(pool.payloads)) < len(OLD_NOTES):
            device.run_step()
    valid_notes, handle_submit = set(count_uploads(pool.payloads)), pool._handle_submit

    def reject_new_notes(body):
        if set(count_uploads([msgspec.msgpack.decode(body, type=SubmitRequest).payload])) <= valid_notes:
            return handle_submit(body)
        return Rejection(cause=RejectionCause.INVALID_PAYLOAD, message="above max_activation")

    monkeypatch.setattr(pool, "_handle_submit", reject_new_notes)
    with open_device(notes=OLD_NOTES + NEW_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


def test_interrupt_while_notes_are_indexed_repeats_no_pass(pool, open_device, monkeypatch):
    def interrupt_once(*arguments):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(NoteIndex, "_count_occurrences", interrupt_once)
    with open_device(notes=OLD_NOTES) as device:
        with pytest.raises(KeyboardInterrupt):
            device.train(1000)
        device.train(1000)
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES)}


@pytest.fixture
def note_source_clock(monkeypatch):
    """The note source's time advances only when it is read, so no delay ends because a test is slow."""
    clock = SimpleNamespace(monotonic=itertools.count(step=0.1).__next__, time=lambda: 0.0)
    clock.sleep = lambda seconds: None
    monkeypatch.setattr("splittune.device.note_source.time", clock)
    return clock


@pytest.mark.parametrize("is_copied_at_start", [False, True])
def test_replacement_waits_for_the_last_line_of_a_file_that_arrives_later(
    pool, open_device, tmp_path, note_source_clock, is_copied_at_start
):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    path, content = tmp_path / "notes.txt", "\n".join(OLD_NOTES)
    path.write_text(content[:5] if is_copied_at_start else "")
    note_source_clock.sleep = lambda seconds: path.write_text(content[:8])
    with open_device("replacement", path) as device:
        device.synchronize()
        path.write_text(content)
        assert device.train(1000) == 0
        path.write_text("\n".join([*OLD_NOTES, *NEW_NOTES, ""]))
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


@pytest.fixture
def waiting_device(open_device, tmp_path, note_source_clock):
    """A replacement whose notes.txt was trimmed and saved without a final newline."""
    (path := tmp_path / "notes.txt").write_text("\n".join([*OLD_NOTES, ""]))
    with open_device(notes=path) as device:
        device.train(1)
    with open_device("replacement", path) as device:
        device.train(1)
        path.write_text("\n".join(OLD_NOTES[1:]))
        yield device


def test_wait_for_the_last_line_does_not_end_training(waiting_device):
    assert waiting_device.train(3) == 3


def test_wait_for_the_last_line_ends_while_a_writer_appends(waiting_device, tmp_path, note_source_clock):
    def append_note_and_advance_clock():
        with (tmp_path / "notes.txt").open("a") as file:
            file.write(f"\nlabel {(seconds := next(times))} torn")
        return seconds

    times = itertools.count(start=100, step=3)
    note_source_clock.monotonic = append_note_and_advance_clock

    assert waiting_device.run_step(timeout_seconds=30).status is StepStatus.ACKED


def test_replacement_waits_for_the_last_line_after_a_slow_start(
    pool, open_device, tmp_path, note_source_clock
):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    path, content = tmp_path / "notes.txt", "\n".join(OLD_NOTES)
    path.write_text(content[:5])
    note_source_clock.sleep = lambda seconds: path.write_text(content[:8])
    with open_device("replacement", path) as device:
        device.synchronize()
        note_source_clock.monotonic = itertools.count(start=100, step=0.1).__next__
        path.write_text(content)

        assert device.train(1000) == 0


def test_device_with_notes_does_not_wait_for_the_last_line(open_device, tmp_path, note_source_clock):
    note_source_clock.monotonic = lambda: 0.0
    (path := tmp_path / "notes.txt").touch()
    with open_device(notes=path) as device:
        path.write_text("\n".join(OLD_NOTES))

        assert device.run_step(timeout_seconds=30).status is StepStatus.ACKED


def test_device_waits_for_the_last_line_before_it_reports_idle(open_device, tmp_path, note_source_clock):
    (path := tmp_path / "notes.txt").write_text("bin empty\n")
    with open_device(notes=path) as device:
        device.train(1000)
        path.write_text("bin empty\npallet damaged")

        assert device.train(1000) == PASS_COUNT
