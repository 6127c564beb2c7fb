"""`/v1/complete` on a running pool."""

import msgspec
import numpy as np
import pytest

from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest, Goal, encode_tree
from splittune.protocol.control import SetPinnedCheckpoint
from splittune.protocol.messages import Refusal, Rejection, WeightKind
from tests.support.raw_devices import retry_refusals

ROW_SIZE_BYTES = 128


def build_request(device, row_count=6, uploaded_count=6, seed=0, parents=None, **changes):
    activations = np.random.default_rng(seed).standard_normal((row_count, 64)).astype("<f2")
    token_ids, parents = encode_tree(range(row_count), parents or range(-1, row_count - 1))
    request = CompleteRequest(
        job_id=device.settings.job_id,
        goal=Goal.TOKEN,
        front_id=b"front",
        token_ids=token_ids,
        parents=parents,
        prompt_index=row_count - 1,
        activations=activations[row_count - uploaded_count :].tobytes(),
    )
    return request if not changes else msgspec.structs.replace(request, **changes)


def send_request(device, request):
    def attempt_request():
        response = device.connection.send_request(
            "POST", "/v1/complete", msgspec.msgpack.encode(request), timeout_seconds=120
        )
        return msgspec.msgpack.decode(response.body, type=Candidates | CacheMiss | Refusal | Rejection)

    return retry_refusals(attempt_request)


def test_cached_rows_give_the_result_of_a_full_upload_after_each_change_of_the_weights(
    create_device, device, operator
):
    def train_and_pin():
        device.take_step()
        operator.pin_checkpoint()
        device.take_step()

    changes = [
        (lambda: None, None),
        (device.take_step, None),
        (device.take_step, WeightKind.LIVE),
        (lambda: None, WeightKind.AVERAGE),
        (train_and_pin, None),
        (lambda: operator.execute_command(SetPinnedCheckpoint(None)), None),
    ]
    other_device, replies = create_device(server_index=1), []
    for change, weights in changes:
        assert isinstance(send_request(device, build_request(device, 5, 5)), Candidates)
        change()
        reply = send_request(device, build_request(device, 6, 1, weights=weights))
        expected = send_request(other_device, build_request(device, weights=weights, front_id=b""))

        assert reply == expected
        replies.append(reply)
    assert len({reply.candidates[0].probability for reply in replies}) == len(changes)


def test_rows_belong_to_one_device_front_and_server(create_device, device, pool):
    assert isinstance(send_request(device, build_request(device)), Candidates)

    assert send_request(create_device(), build_request(device, 7, 1)) == CacheMiss()
    assert send_request(device, build_request(device, 7, 1, front_id=b"other")) == CacheMiss()
    assert send_request(device, build_request(device, 8, 1)) == CacheMiss()
    assert isinstance(send_request(device, build_request(device, 7, 1)), Candidates)
    device.connection.select_server(pool.urls[1])
    assert send_request(device, build_request(device, 8, 1)) == CacheMiss()


def test_metrics_count_the_rows_that_came_from_the_cache(device, operator, pool):
    def get_metrics():
        [server] = [server for server in operator.get_status().servers if server.url == pool.urls[0]]
        return server.figures.completions

    before = get_metrics()
    send_request(device, build_request(device))
    send_request(device, build_request(device, 7, 1))
    after = get_metrics()

    assert after.row_count - before.row_count == 13
    assert after.computed_row_count - before.computed_row_count == 7
    assert after.search_count - before.search_count == 2 and after.core_seconds > before.core_seconds


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"token_ids": b"abc"}, "expected 4 and 2"),
        ({"token_ids": encode_tree([0, 1, 2, 3, 4, -1], [])[0]}, "vocabulary_size"),
        ({"parents": [-1, 0, 2, 2, 3, 4]}, "parents[2]=2"),
        ({"parents": [-1, -1, 1, 2, 3, 4]}, "parents[1]=-1"),
        ({"parents": [-1, 0, 0, 0, 0, 0], "token_ids": bytes(24)}, "same parent"),
        ({"prompt_index": 6}, "prompt_index=6"),
        ({"prompt_index": -1}, "prompt_index=-1"),
        ({"word_count": 11}, "word_count=11"),
        ({"front_id": bytes(33)}, "33 bytes"),
        ({"activations": bytes(ROW_SIZE_BYTES + 1)}, "activations has"),
        ({"activations": bytes(7 * ROW_SIZE_BYTES)}, "activations has"),
        ({"activations": b"\xff" * 6 * ROW_SIZE_BYTES}, "finite"),
        ({"row_count": 257}, "a path has 257 rows"),
        ({"row_count": 131, "prompt_index": 1}, "at most 130"),
    ],
)
def test_invalid_request_is_rejected(device, changes, message):
    reply = send_request(device, build_request(device, **changes))
    assert reply.cause == "invalid_payload" and message in reply.message
