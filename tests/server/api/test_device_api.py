"""The device API of a pool of three server processes."""

import gzip
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest

from splittune.common.credentials import create_client_context
from splittune.common.secrets import create_secrets
from splittune.protocol.control import SetPaused, SetRevoked, SetSiteLimit
from splittune.protocol.identifiers import hash_payload
from splittune.protocol.messages import (
    Ack,
    Encoding,
    Grant,
    HistoryRequest,
    PredictRequest,
    Rejection,
    SubmitRequest,
)
from tests.device.test_recovery import flip_middle_bit, truncate_file
from tests.server.completions.test_requests import build_request
from tests.support.raw_devices import TIMEOUT_SECONDS, build_payload, retry_refusals


def open_tls_socket(device):
    address = urlsplit(device.connection.url)
    tcp_socket = socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS)
    return create_client_context(device.credential.ca_certificate).wrap_socket(tcp_socket)


def format_submit_header(device, size_bytes):
    return (
        f"POST /v1/submit HTTP/1.1\r\nHost: pool\r\nAuthorization: {device.credential.authorization}\r\n"
        f"Content-Length: {size_bytes}\r\n\r\n"
    ).encode()


@pytest.mark.parametrize("size_bytes", [8, 11])
def test_pass_marker_ends_the_payload_hash(create_device, size_bytes):
    device, marker = create_device(), bytes(range(size_bytes))
    grant = device.obtain_grant()
    ack = retry_refusals(lambda: device.submit_step(grant.ticket, device.build_payload(pass_marker=marker)))
    assert grant.max_pass_marker_size_bytes == 11
    assert ack.payload_hash == hash_payload(device.build_payload())[:-size_bytes] + marker


def test_history_returns_the_committed_note_keys_on_request(create_device):
    device, note_lengths = create_device(), np.array([1] * 8, "<u2").tobytes()
    payload = device.build_payload(note_keys=b"only key")
    assert device.take_step(note_keys=b"only key").payload_hash == hash_payload(payload)
    assert hash_payload(payload) != hash_payload(msgspec.structs.replace(payload, note_keys=b"next key"))
    device.take_step()
    device.take_step(note_lengths=note_lengths, note_keys=bytes(range(64)))

    assert device.read_note_keys() == [b"only key", b"", bytes(range(64))]
    request = HistoryRequest(job_id=device.settings.job_id, after_sequence=0)
    assert retry_refusals(lambda: device.send_message("/v1/history", request)).note_keys is None


def test_history_has_the_note_secret_of_the_device_s_grants(create_device):
    device, other = create_device(), create_device()
    request = HistoryRequest(job_id=device.settings.job_id, after_sequence=0, includes_note_keys=True)

    secret = retry_refusals(lambda: device.send_message("/v1/history", request)).note_secret

    assert len(secret) == 16
    assert secret == device.obtain_grant().note_secret != other.obtain_grant().note_secret


def test_retry_gets_original_ack_from_every_server_even_if_paused_and_stale(pool, operator, create_device):
    device, other = create_device(), create_device()
    grant = device.obtain_grant()
    ack = retry_refusals(lambda: device.submit_step(grant.ticket))
    assert (ack.seed, ack.payload_hash) == (grant.seed, hash_payload(device.build_payload()))
    for _ in range(10):
        other.take_step()
    step_count = operator.execute_command(SetPaused(True)).step_count
    try:
        for url in pool.urls:
            device.connection.select_server(url)
            assert device.begin_step() == ack
            assert device.submit_step(grant.ticket, device.build_payload(plus=b"other")) == ack
        assert retry_refusals(other.begin_step, "paused").cause == "paused"
        assert other.last_response.status == 503
        assert int(other.last_response.headers["Retry-After"]) >= 1
    finally:
        assert operator.execute_command(SetPaused(False)).step_count == step_count


def test_int8_upload_is_rejected_unless_its_step_has_committed(device):
    # Per token and pass: one float32 scale and 64 values. Releases up to 0.3.1 accept this payload.
    rows = 8 * (np.float32(0.01).tobytes() + bytes(range(64)))
    payload = device.build_payload(plus=rows, minus=rows, encoding=Encoding.INT8)
    grant = device.obtain_grant()

    reply = retry_refusals(lambda: device.submit_step(grant.ticket, payload))

    assert grant.encodings == ("int14_10", "float16")
    assert isinstance(reply, Rejection)
    assert reply.cause == "invalid_ticket"  # After `invalid_payload`, a device would skip its notes.
    assert "encoding=int8" in reply.message
    ack = device.take_step()
    assert ack.sequence == 1
    assert device.submit_step(grant.ticket, payload) == ack


def test_device_may_change_server_after_every_ack(pool, device):
    for index in range(30):
        device.connection.select_server(pool.urls[index % 3])
        assert device.take_step().sequence == index + 1


def test_concurrent_reuse_of_ticket_commits_one_step(pool, operator, create_device):
    device = create_device()
    step_count = operator.get_version().step_count
    ticket = device.obtain_grant().ticket
    clones = [create_device(server_index=index % 3) for index in range(12)]

    def submit_clone(index):
        payload = build_payload(device.settings.architecture.hidden_size, seed=index)
        request = SubmitRequest(ticket=ticket, payload=payload)
        headers = {"Authorization": device.credential.authorization}
        return retry_refusals(lambda: clones[index].send_message("/v1/submit", request, headers))

    with ThreadPoolExecutor(len(clones)) as executor:
        [ack] = set(executor.map(submit_clone, range(len(clones))))
    assert ack.step_number == operator.get_version().step_count == step_count + 1


def test_stale_ticket_is_refused_and_new_ticket_has_same_seed(create_device):
    device, other = create_device(), create_device()
    grant = device.obtain_grant()
    for _ in range(9):
        other.take_step()
    assert retry_refusals(lambda: device.submit_step(grant.ticket), "stale").cause == "stale"
    assert device.take_step().seed == grant.seed


@pytest.mark.parametrize(
    ("changes", "expected_cause", "expected_text"),
    [
        ({"job_id": "other"}, "wrong_job", "job_id='other'"),
        ({"base_digest": "00"}, "wrong_base", "base_digest='00'"),
        ({"device_id": "other"}, "unauthorized", "device_id='other'"),
        ({"sequence": 0}, "malformed", "sequence=0"),
        ({"sequence": 2**63}, "malformed", "sequence="),
        ({"sequence": "1"}, "malformed", "$.sequence"),
        ({"chain_hash": b"short"}, "malformed", "chain_hash"),
        ({"sequence": 5}, "diverged", "sequence=5"),
        ({"chain_hash": b"x" * 16}, "diverged", "sequence=1"),
    ],
)
def test_invalid_begin_names_the_cause(device, changes, expected_cause, expected_text):
    reply = retry_refusals(lambda: device.begin_step(**changes))
    assert reply.cause == expected_cause
    assert expected_text in reply.message


@pytest.mark.parametrize("value", [np.nan, np.inf, -60_000.0])
def test_invalid_activations_change_nothing(operator, device, value):
    ticket = device.obtain_grant().ticket
    step_count = operator.get_version().step_count
    payload = device.build_payload(minus=device.build_payload().minus[:-2] + np.float16(value).tobytes())
    reply = retry_refusals(lambda: device.submit_step(ticket, payload))
    assert reply.cause == "invalid_payload"
    assert "minus" in reply.message
    assert device.take_step().step_number == step_count + 1


def test_oversized_body_is_rejected_before_it_is_sent(device):
    with open_tls_socket(device) as connection:
        connection.sendall(format_submit_header(device, 10**10))
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")


def test_compressed_body_is_not_expanded(device):
    reply = device.send_message("/v1/submit", gzip.compress(bytes(10**7)), {"Content-Encoding": "gzip"})
    assert reply.cause == "malformed"


def test_truncated_and_invalid_http_requests_are_not_logged_or_counted(pool, operator, device):
    rejection_counts = operator.get_status().counters.rejection_counts
    address = urlsplit(device.connection.url)
    for content in (b"", b"\x16\x03\x01", b"GET /private note HTTP/1.1\r\n\r\n"):  # No TLS handshake.
        with socket.create_connection((address.hostname, address.port)) as connection:
            connection.sendall(content)
    with open_tls_socket(device) as connection:
        connection.sendall(format_submit_header(device, 5_000) + b"private note")
    with open_tls_socket(device) as connection:
        connection.sendall(b"private note \x00\r\n\r\n")
        assert b" 400 " in connection.recv(4096)
    device.take_step()
    log_text = pool.servers[0].log_path.read_text()
    assert "private note" not in log_text
    assert "Traceback" not in log_text
    assert operator.get_status().counters.rejection_counts == rejection_counts


def test_third_slow_upload_of_device_ends_an_earlier_one(device):
    connections = [open_tls_socket(device) for _ in range(3)]
    for connection in connections:
        connection.sendall(format_submit_header(device, 5_000) + b"x")
        device.send_message("/v1/job", None)  # The server has read the header once this is answered.
    connections[0].settimeout(20)  # Less than the upload timeout.
    assert connections[0].recv(4096).startswith(b"HTTP/1.1 503")
    assert device.take_step().sequence == 1
    for connection in connections:
        connection.close()


def test_mutated_submit_bodies_never_cause_a_server_error(pool, create_device):
    rng = np.random.default_rng(1)
    causes = set()
    for _ in range(150):
        device = create_device()
        request = SubmitRequest(ticket=device.obtain_grant().ticket, payload=device.build_payload())
        body = bytearray(msgspec.msgpack.encode(request))
        index = int(rng.integers(200))
        body[index : index + int(rng.integers(1, 3))] = rng.bytes(int(rng.integers(3)))
        reply = retry_refusals(lambda: device.send_message("/v1/submit", bytes(body)))  # noqa: B023
        assert isinstance(reply, Ack | Rejection)
        causes.add(getattr(reply, "cause", None))
    assert causes >= {"malformed", "invalid_ticket", "invalid_payload"}
    pool.check_servers()


def test_device_can_act_and_read_only_as_itself(create_device):
    device, other = create_device(), create_device()
    other_ack = other.take_step()
    assert device.submit_step(other.obtain_grant().ticket).cause == "invalid_ticket"
    request = HistoryRequest(job_id=device.settings.job_id, after_sequence=0)
    assert retry_refusals(lambda: device.send_message("/v1/history", request)).acks == []
    assert retry_refusals(lambda: other.send_message("/v1/history", request)).acks == [other_ack]
    for cursor in (other_ack.step_number, -1, 2**64 - 1):
        request = msgspec.structs.replace(request, cursor=cursor)
        assert retry_refusals(lambda: device.send_message("/v1/history", request)).cause == "malformed"  # noqa: B023
    assert device.send_message("/v1/bundle/..%2Fsecrets%2Fsigning.json", None).cause == "malformed"


def test_missing_foreign_and_operator_tokens_are_rejected(pool, device, tmp_path):
    foreign = create_secrets(tmp_path / "secrets").issue_credential(device.device_id)
    for header in ("", "Bearer \xe9", foreign.authorization, pool.operator_credential.authorization):
        assert device.send_message("/v1/job", None, {"Authorization": header}).cause == "unauthorized"


def test_revoked_device_is_rejected_on_every_endpoint_until_restored(operator, device):
    ticket = device.obtain_grant().ticket
    job_id = device.settings.job_id
    operator.execute_command(SetRevoked([device.device_id]))
    replies = [
        device.begin_step(),
        device.submit_step(ticket),
        device.send_message("/v1/job", None),
        device.send_message("/v1/bundle/bundle.json", None),
        device.send_message("/v1/history", HistoryRequest(job_id=job_id, after_sequence=0)),
        device.send_message(
            "/v1/predict", PredictRequest(job_id=job_id, activations=device.build_payload().plus)
        ),
        device.send_message("/v1/complete", build_request(device)),
        device.send_message("/v1/front", None),
    ]
    assert {reply.cause for reply in replies} == {"revoked"}
    operator.execute_command(SetRevoked([device.device_id], is_revoked=False))
    assert device.take_step().sequence == 1


def test_site_pause_and_rate_limit_affect_only_that_site(operator, create_device):
    device, other = create_device("north"), create_device("south")
    operator.execute_command(SetSiteLimit("north", 0.0))
    assert retry_refusals(device.begin_step, "paused").cause == "paused"
    other.take_step()
    operator.execute_command(SetSiteLimit("north", 0.001))
    replies = [retry_refusals(create_device("north").begin_step, "rate_limited") for _ in range(5)]
    assert sum(isinstance(reply, Grant) for reply in replies) == 2  # The burst size.
    other.take_step()
    operator.execute_command(SetSiteLimit("north", None))
    assert device.take_step().sequence == 1


@pytest.mark.parametrize(
    ("byte_range", "expected_status", "expected_slice"),
    [
        ("10-19", 206, slice(10, 20)),
        ("10-", 206, slice(10, None)),
        ("-10", 206, slice(-10, None)),
        ("10-9999999999", 206, slice(10, None)),
        ("9999999999-", 416, slice(0)),
        ("19-10", 416, slice(0)),
    ],
)
def test_bundle_file_supports_ranges(pool, device, byte_range, expected_status, expected_slice):
    headers = {"Range": f"bytes={byte_range}"}
    response = device.connection.send_request(
        "GET", "/v1/bundle/front.onnx", timeout_seconds=TIMEOUT_SECONDS, headers=headers
    )
    assert response.status == expected_status
    assert response.body == (pool.job.bundle_directory / "front.onnx").read_bytes()[expected_slice]


@pytest.mark.parametrize("damage_file", [flip_middle_bit, truncate_file])
def test_damaged_range_of_a_bundle_file_is_refused_until_its_repair(pool, device, tmp_path, damage_file):
    def read_range():
        return device.connection.send_request(
            "GET", f"/v1/bundle/{path.name}", timeout_seconds=TIMEOUT_SECONDS, headers={"Range": "bytes=100-"}
        )

    path = pool.job.bundle_directory / "front.onnx"
    (intact_path := tmp_path / "intact").write_bytes(path.read_bytes())
    try:
        damage_file(path)
        assert read_range().status == 503
    finally:
        intact_path.replace(path)

    assert read_range().body == path.read_bytes()[100:]
