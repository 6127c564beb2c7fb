"""`Device.suggest` beside failures and steps. The tests compare the order of events, not their times."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.device import Device, RejectedError
from splittune.device.completion import suggester
from splittune.device.completion.word_list import WordList
from splittune.protocol.completions import CacheMiss, Candidate
from splittune.protocol.messages import RefusalCause, RejectionCause
from tests.device.fake_pool import refuse_request, reject_request
from tests.device.test_waits import BlockedRequest
from tests.support.jobs import copy_tiny_job

NOTES = ["short pick", "short pick", "wet pipe", "pi"]


@pytest.fixture
def device(pool, open_device):
    pool.predicted_words = [Candidate(probability=0.8, text="le"), Candidate(probability=0.1, text="ck")]
    with open_device(notes=NOTES) as device:
        yield device


def wait_for_model(device):
    deadline = time.monotonic() + 60
    while (result := device.suggest("short pi", timeout_seconds=60)).source != "model":
        assert time.monotonic() < deadline
        time.sleep(0.01)
    return result


def test_word_list_prefers_the_successors_of_the_previous_word():
    word_list = WordList(NOTES)
    assert word_list.rank_words("x pi", 3) == [("pick", 0.5), ("pipe", 0.25)]
    assert word_list.rank_words("wet pi", 1) == [("pipe", 0.5)]
    assert [word for word, _ in word_list.rank_words("", 1) + word_list.rank_words("wet ", 1)] == [
        "short",
        "pipe",
    ]
    assert word_list.rank_words("pick", 3) == word_list.rank_words(".*", 3) == []


def test_word_list_converts_words_to_the_typed_case():
    word_list = WordList(["wet pipe", "PICK", "Pile", "straße", "ΟΔΟΣΤ"])
    assert dict(word_list.rank_words("x PI", 3)) == pytest.approx(
        {"PICK": 4 / 6, "PILE": 1 / 6, "PIPE": 1 / 6}
    )
    assert [word for word, _ in word_list.rank_words("WET Pi", 3)] == ["Pile", "Pipe", "Pick"]
    assert word_list.rank_words("PI", 3, is_plain=True) == [("PICK", 1.0)]
    assert word_list.rank_words("p", 3) == [("pipe", 1.0)]
    assert word_list.rank_words("Str", 3) == [("Straße", 1.0)] and word_list.rank_words("STRAS", 3) == []
    assert word_list.rank_words("ΟΔΟΣ", 3) == [("ΟΔΟΣΤ", 1.0)]


def test_suggestions_mix_the_model_with_the_notes(device):
    result = device.suggest("short pi", timeout_seconds=None)

    assert (result.source, result.version, result.reason) == ("model", 0, "")
    assert dict(result.words) == pytest.approx({"pile": 1.6 / 3, "pick": 0.95 / 3, "pipe": 0.125 / 3})
    assert dict(device.suggest("zz", 1, None).words) == {"zzle": 0.8}


def test_device_that_has_never_reached_a_pool_suggests_from_its_notes(pool, tmp_path):
    with pool.run_server() as stopped_url:
        pass
    with Device(stopped_url, pool.credential, tmp_path / "state", NOTES) as device:
        [note_id] = device.add_notes(["pillar"])
        result = device.suggest("short pi", timeout_seconds=None)
        device.remove_notes([note_id])

        assert [word for word, _ in result.words] == ["pick", "pillar", "pipe"]
        assert (result.source, result.version) == ("notes", None) and stopped_url in result.reason
        while "pillar" in dict(device.suggest("pi", timeout_seconds=None).words):
            time.sleep(0.01)  # An attempt in the background holds the device's lock.


@pytest.mark.parametrize("request_name", ["job", "complete"])
def test_silent_pool_delays_only_the_first_call(pool, open_device, request_name):
    pool.faults[request_name].append(request := BlockedRequest())
    with open_device(notes=NOTES, min_request_timeout_seconds=60) as device:
        assert device.suggest("pi", timeout_seconds=0.01).source == "notes"
        assert request.has_arrived.wait(60)

        result = device.suggest("wet pi", timeout_seconds=None)

        assert (result.source, result.words[0].word) == ("notes", "pipe") and not request.has_expired
        request.is_released.set()
        wait_for_model(device)


def test_refusal_gives_the_notes_until_its_retry_after(pool, device):
    pool.faults["complete"].append(refuse_request(RefusalCause.OVERLOADED, 600))

    results = [device.suggest("pi", timeout_seconds=None) for _ in range(2)]

    assert all(result.source == "notes" and "overloaded" in result.reason for result in results)
    assert [name for _, name in pool.requests].count("complete") == 1


def test_suggestion_does_not_wait_for_a_step(pool, open_device):
    with open_device(min_request_timeout_seconds=60) as device, ThreadPoolExecutor() as executor:
        device.train(1)
        pool.faults["submit"].append(request := BlockedRequest())
        training = executor.submit(device.train, 1)
        assert request.has_arrived.wait(60)

        assert device.suggest("pal", timeout_seconds=None).source == "model" and not request.has_expired
        request.is_released.set()
        assert training.result() == 1


def test_rows_are_uploaded_again_only_after_a_step_or_a_cache_miss(pool, device):
    def count_uploaded_rows():
        pool.complete_requests.clear()
        wait_for_model(device)
        return [len(request.activations) // 128 for request in pool.complete_requests]

    wait_for_model(device)
    wait_for_model(device)  # It adds the words of the first result.
    row_count, front_id = len(pool.complete_requests[-1].parents) // 2, pool.complete_requests[-1].front_id
    assert count_uploaded_rows() == [0]
    pool.faults["complete"].append(lambda execute: execute() and CacheMiss())
    assert count_uploaded_rows() == [0, row_count]
    device.train(1)
    assert count_uploaded_rows() == [row_count] and pool.complete_requests[0].front_id != front_id


def test_suggestions_follow_the_pool_to_a_new_job(pool, device, tmp_path):
    wait_for_model(device)
    pool.start_job(copy_tiny_job(tmp_path / "successor", job_id="successor"))
    for name in ("complete", "history"):
        pool.faults[name].append(reject_request(RejectionCause.WRONG_JOB))

    wait_for_model(device)

    assert pool.complete_requests[-1].job_id == device.job_id == "successor"


def test_only_the_newest_notes_are_listed(pool, open_device, monkeypatch):
    monkeypatch.setattr(suggester, "_MAX_LISTED_CHARACTER_COUNT", 10)
    with open_device(notes=["pallet", "parcel", "panel"]) as device:
        assert dict(device.suggest("pa", timeout_seconds=0).words).keys() == {"parcel", "panel"}


def test_errors_that_no_retry_corrects_are_raised(pool, device):
    for arguments in (("a", 0), ("a", 11), (None,), ("a", 3, float("nan"))):
        with pytest.raises(InvalidInputError):
            device.suggest(*arguments)
    pool.faults["complete"].extend([reject_request(RejectionCause.REVOKED)] * 2)
    with pytest.raises(RejectedError, match="revoked"):
        device.suggest("pi", timeout_seconds=None)
    device.close()
    with pytest.raises(SplittuneError, match="closed"):
        device.suggest("pi")
