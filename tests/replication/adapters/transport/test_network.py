import asyncio
import contextlib
import hashlib
import random
import socket
import ssl
import threading
import time
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.common.credentials import create_client_context
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import create_secrets
from splittune.replication.adapters.transport import listener, sender, uplink
from splittune.replication.adapters.transport.frames import FrameReader
from splittune.replication.adapters.transport.handshake import Authenticator
from splittune.replication.adapters.transport.network import TcpNetwork


class RecordingNetwork(TcpNetwork):
    def __init__(self, secrets, *, port=0, job_id="job", stall_timeout_seconds=120.0):
        super().__init__(
            listen_address=f"127.0.0.1:{port}",
            secrets=secrets,
            job_id=job_id,
            link_timeout_seconds=120.0,
            stall_timeout_seconds=stall_timeout_seconds,
        )
        self.messages = []
        self.set_receiver(lambda header, body: self.messages.append((header, bytes(body))))

    @property
    def address(self):
        return f"127.0.0.1:{self.port}"


class ManualPeer(contextlib.ExitStack):
    """An authenticated peer that reads only when the test does."""

    def __init__(self, secrets):
        super().__init__()
        self._authenticator = Authenticator(secrets, "job")
        self._socket = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        self._socket.settimeout(60)
        self.address = f"127.0.0.1:{self._socket.getsockname()[1]}"

    async def accept_connection(self):
        return await asyncio.to_thread(self._accept_blocking)

    def _accept_blocking(self):
        connection = self.enter_context(self._socket.accept()[0])
        key = self._authenticator.authenticate_inbound(connection)
        connection.settimeout(60)
        return connection, iterate_messages(connection, key)


def iterate_messages(connection, key):
    """Read no byte beyond the message that is requested."""
    messages = []
    reader = FrameReader(key, lambda *message: messages.append(message))
    while size_bytes := connection.recv_into(reader.get_buffer(), reader.missing_bytes):
        reader.add_bytes(size_bytes)
        if messages:
            yield messages.pop()
    raise EOFError


async def read_frame(reader):
    return await asyncio.to_thread(next, reader)


@pytest.fixture
def secrets(tmp_path):
    return create_secrets(tmp_path / "secrets")


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.005)


def test_all_messages_arrive_exactly_once_and_threads_exit(secrets):
    async def run_scenario():
        rng = random.Random(1)
        initial_threads = set(threading.enumerate())
        async with contextlib.AsyncExitStack() as stack:
            networks = [await stack.enter_async_context(RecordingNetwork(secrets)) for _ in range(3)]
            expected = {network: [] for network in networks}
            for _ in range(120):
                header = rng.randbytes(rng.choice([0, 50, 50, 50, 2_000_000]))
                body = rng.randbytes(rng.choice([0, 0, 1, 300_000, 3_000_000]))
                target, buffer_type = rng.choice(networks), rng.choice([bytes, bytearray, memoryview])
                rng.choice(networks).send(target.address, header, buffer_type(body))
                expected[target].append((header, body))
            await wait_until(lambda: sum(len(network.messages) for network in networks) >= 120)
        for network in networks:
            assert sorted(network.messages) == sorted(expected[network])
        await wait_until(lambda: set(threading.enumerate()) <= initial_threads)

    asyncio.run(run_scenario())


def test_first_messages_to_a_restarted_peer_arrive(secrets):
    async def run_scenario():
        with socket.socket() as reservation:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            port = reservation.getsockname()[1]
            async with RecordingNetwork(secrets) as source:
                for _ in range(3):
                    source.send(f"localhost:{port}", b"control")
                    source.send(f"localhost:{port}", b"bulk", bytes(100_000))
                    await asyncio.sleep(0.05)
                    async with RecordingNetwork(secrets, port=port) as target:
                        await wait_until(lambda target=target: len(target.messages) == 2)
                    assert sorted(target.messages) == [(b"bulk", bytes(100_000)), (b"control", b"")]

    asyncio.run(run_scenario())


def test_header_passes_a_blocked_body_which_moves_to_a_new_connection_after_a_control_failure(secrets):
    async def run_scenario():
        body = random.Random(2).randbytes(1 << 25)
        async with RecordingNetwork(secrets) as source:
            with ManualPeer(secrets) as peer:
                source.send(peer.address, b"bulk", body)
                _, blocked_reader = await peer.accept_connection()
                source.send(peer.address, b"heartbeat")
                source.send(peer.address, b"proposal", bytes(30_000))
                control_connection, control_reader = await peer.accept_connection()
                assert await read_frame(control_reader) == (b"heartbeat", b"")
                assert await read_frame(control_reader) == (b"proposal", bytes(30_000))
                assert source.sent_bytes < len(body)

                control_connection.close()
                source.send(peer.address, b"heartbeat")
                frames = dict([await read_frame((await peer.accept_connection())[1]) for _ in range(2)])

                assert frames == {b"heartbeat": b"", b"bulk": body}
                with pytest.raises(EOFError):
                    await read_frame(blocked_reader)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("peer_state", ["dead", "paused_before_handshake", "paused_after_handshake"])
def test_queue_of_an_unresponsive_peer_is_released(secrets, peer_state):
    async def run_scenario():
        async with RecordingNetwork(secrets, stall_timeout_seconds=1.0) as source:
            with ManualPeer(secrets) as peer, socket.socket() as closed_port:
                closed_port.bind(("127.0.0.1", 0))
                address = (
                    f"127.0.0.1:{closed_port.getsockname()[1]}" if peer_state == "dead" else peer.address
                )
                body = np.zeros(1 << 25, np.uint8)
                reference = weakref.ref(body)
                for _ in range(50):
                    source.send(address, b"header", body.data)
                del body
                if peer_state == "paused_after_handshake":
                    await peer.accept_connection()
                await wait_until(lambda: reference() is None and source.dropped_message_count == 50)

    asyncio.run(run_scenario())


def test_slow_peer_loses_nothing_while_it_makes_progress(secrets, monkeypatch):
    class Clock:
        seconds = 0.0

        def monotonic(self):
            return self.seconds

    async def run_scenario():
        clock = Clock()
        monkeypatch.setattr(sender, "time", clock)
        body = bytes(1 << 24)
        async with RecordingNetwork(secrets, stall_timeout_seconds=100) as source:
            with ManualPeer(secrets) as peer:
                for index in range(20):
                    source.send(peer.address, bytes([index]), body)
                _, reader = await peer.accept_connection()
                for index in range(20):
                    assert (await read_frame(reader))[0] == bytes([index])
                    clock.seconds += 40

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_connection_lost", [False, True])
def test_idle_connection_writes_at_once_and_finishes_a_partial_write(
    secrets, monkeypatch, is_connection_lost
):
    monkeypatch.setattr(uplink, "WINDOW_BYTES", 1 << 30)

    async def run_scenario():
        rng, messages = random.Random(0), []
        async with RecordingNetwork(secrets, stall_timeout_seconds=100) as source:
            with ManualPeer(secrets) as peer:
                source.send(peer.address, b"connect", bytes(100_000))
                connection, reader = await peer.accept_connection()
                await read_frame(reader)
                bulk = source._peers[peer.address].bulk
                await wait_until(lambda: bulk._idle_stream)
                while not bulk.has_queued_messages:  # Until the kernel's buffers are full.
                    messages.append((bytes([len(messages)]), rng.randbytes(900_000)))
                    source.send(peer.address, *messages[-1])
                assert bulk._current_message and not bulk._messages
                messages.append((b"last", bytes(100_000)))
                source.send(peer.address, *messages[-1])
                if is_connection_lost:  # The kernel loses the messages that it had accepted completely.
                    connection.close()
                    _, reader = await peer.accept_connection()
                    del messages[:-2]
                assert [await read_frame(reader) for _ in messages] == messages

    asyncio.run(run_scenario())


def test_bodies_leave_in_the_order_of_priority_across_peers(secrets, monkeypatch):
    monkeypatch.setattr(uplink, "WINDOW_BYTES", 1)
    monkeypatch.setattr(uplink, "MAX_AGE_SECONDS", 60)
    sent_headers, encode_frame = [], sender.FrameWriter.encode_frame

    def record_header(writer, header, body):
        sent_headers.append(header)
        return encode_frame(writer, header, body)

    monkeypatch.setattr(sender.FrameWriter, "encode_frame", record_header)

    async def run_scenario():
        rng, body = random.Random(4), bytes(100_000)
        async with contextlib.AsyncExitStack() as stack:
            source, *targets = [await stack.enter_async_context(RecordingNetwork(secrets)) for _ in range(4)]
            for target in targets:
                source.send(target.address, b"connect", body)
            await wait_until(lambda: all(target.messages for target in targets))
            for priority in rng.sample(range(1, 30), 29):
                source.send(rng.choice(targets).address, bytes([priority]), body, priority)
            async with asyncio.timeout(60):
                while len(sent_headers) < 13:
                    await asyncio.sleep(0)
            sent_count = len(sent_headers) - 3
            source.send(targets[0].address, bytes([0]), body, 0)
            await wait_until(lambda: sum(len(target.messages) for target in targets) == 33)
        priorities = [header[0] for header in sent_headers[3:]]
        assert priorities.index(0) <= sent_count + 1 < 29  # One turn may have been granted.
        assert [priority for priority in priorities if priority] == list(range(1, 30))

    asyncio.run(run_scenario())


def test_urgent_bodies_for_paused_peers_do_not_block_another_peer(secrets):
    async def run_scenario():
        async with RecordingNetwork(secrets) as source, RecordingNetwork(secrets) as target:
            with contextlib.ExitStack() as stack:
                for peer in [stack.enter_context(ManualPeer(secrets)) for _ in range(8)]:
                    source.send(peer.address, b"urgent", bytes(1 << 24), 0)
                    await peer.accept_connection()
                await wait_until(lambda: source.sent_bytes > uplink.WINDOW_BYTES)
                for _ in range(50):
                    source.send(target.address, b"late", bytes(200_000), 1)
                await wait_until(lambda: len(target.messages) == 50)
                assert source.dropped_message_count == 0

    asyncio.run(run_scenario())


def test_wait_for_a_turn_does_not_expire_a_message(secrets, monkeypatch):
    async def run_scenario():
        async with (
            RecordingNetwork(secrets, stall_timeout_seconds=100) as source,
            RecordingNetwork(secrets) as target,
        ):
            source.send(target.address, b"first", bytes(100_000))
            await wait_until(lambda: target.messages)
            with monkeypatch.context() as patch:
                patch.setattr(uplink, "WINDOW_BYTES", 0)
                source.send(target.address, b"second", bytes(100_000))
                await asyncio.sleep(0.01)
                assert len(target.messages) == 1
                monkeypatch.setattr(sender, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 200))
            await wait_until(lambda: len(target.messages) == 2 or source.dropped_message_count)
            assert source.dropped_message_count == 0

    asyncio.run(run_scenario())


def test_unreachable_addresses_are_forgotten(secrets):
    async def run_scenario():
        async with RecordingNetwork(secrets, stall_timeout_seconds=0.1) as source:
            with socket.socket() as closed_port:
                closed_port.bind(("127.0.0.1", 0))
                for body in (b"", bytes(100_000)):
                    source.send(f"127.0.0.1:{closed_port.getsockname()[1]}", b"header", body)
                await wait_until(lambda: not source._peers)
            assert source.dropped_message_count == 2

    asyncio.run(run_scenario())


def test_message_that_expires_during_a_handshake_does_not_end_the_new_connection(secrets, monkeypatch):
    authenticate, connections = Authenticator.authenticate_outbound, []

    def authenticate_slowly(authenticator, connection):
        connections.append(connection)
        key = authenticate(authenticator, connection)
        time.sleep(0.6)
        return key

    async def run_scenario():
        async with (
            RecordingNetwork(secrets, stall_timeout_seconds=0.5) as source,
            RecordingNetwork(secrets) as destination,
        ):
            while not destination.messages and len(connections) < 3:
                source.send(destination.address, b"heartbeat")
                await asyncio.sleep(0.02)
            assert destination.messages and source.dropped_message_count

    monkeypatch.setattr(Authenticator, "authenticate_outbound", authenticate_slowly)
    asyncio.run(run_scenario())


@pytest.mark.parametrize("address", ["", "no-port", "a" * 64 + ":8444", "server-4..example:8444", "[::1:1"])
def test_message_to_an_invalid_address_is_dropped_with_one_warning(secrets, address, caplog):
    async def run_scenario():
        async with RecordingNetwork(secrets) as source:
            source.send(address, b"first")
            source.send(address, b"second")
            assert source.dropped_message_count == 2

    asyncio.run(run_scenario())
    assert caplog.text.count("must have the form HOST:PORT") == 1


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
def test_ipv6_wildcard_address_accepts_ipv4(secrets):
    async def run_scenario():
        headers = []
        async with (
            RecordingNetwork(secrets) as source,
            TcpNetwork(listen_address="[::]:0", secrets=secrets, job_id="job") as target,
        ):
            socket.create_connection(("127.0.0.1", target.port)).close()
            target.set_receiver(lambda header, body: headers.append(header))
            source.send(f"127.0.0.1:{target.port}", b"header")
            await wait_until(lambda: headers == [b"header"])

    asyncio.run(run_scenario())


def test_key_rotation_loses_no_message(secrets, monkeypatch):
    keys = []
    create_writer = sender.FrameWriter
    monkeypatch.setattr(sender, "FrameWriter", lambda key: keys.append(key) or create_writer(key))
    monkeypatch.setattr(sender, "_MAX_BYTES_PER_KEY", 1_000_000)

    async def run_scenario():
        async with RecordingNetwork(secrets) as source, RecordingNetwork(secrets) as target:
            expected = [(bytes([index]), bytes(500_000)) for index in range(20)]
            for header, body in expected:
                source.send(target.address, header, body)
            await wait_until(lambda: len(target.messages) == len(expected))
            assert sorted(target.messages) == expected
            assert len(set(keys)) == 10

    asyncio.run(run_scenario())


@pytest.mark.parametrize("difference", ["job", "authority"])
def test_server_of_another_pool_delivers_nothing(secrets, tmp_path, difference, caplog):
    async def run_scenario():
        if difference == "job":
            foreign = RecordingNetwork(secrets, job_id="successor")
        else:
            foreign = RecordingNetwork(create_secrets(tmp_path / "foreign"))
        async with foreign, RecordingNetwork(secrets) as target:
            foreign.send(target.address, b"header", b"body")
            await wait_until(lambda: target.rejected_connection_count >= 2)
            assert target.messages == []
            assert foreign.sent_bytes == 0
            assert f"cannot connect to peer {target.address}" in caplog.text

    asyncio.run(run_scenario())


def test_exit_of_a_peer_is_reported_without_a_further_message(secrets):
    async def run_scenario():
        failures = []
        async with RecordingNetwork(secrets) as source:
            source.set_failure_handler(failures.append)
            async with RecordingNetwork(secrets) as target:
                source.send(target.address, b"heartbeat")
                await wait_until(lambda: target.messages)
            await wait_until(lambda: failures)
            assert failures == [target.address]

    asyncio.run(run_scenario())


def test_closed_connection_to_a_live_peer_is_replaced_and_not_reported(secrets):
    async def run_scenario():
        failures = []
        async with RecordingNetwork(secrets) as source:
            source.set_failure_handler(failures.append)
            with ManualPeer(secrets) as peer:
                source.send(peer.address, b"first")
                connection, reader = await peer.accept_connection()
                await read_frame(reader)
                connection.close()
                _, reader = await peer.accept_connection()
                source.send(peer.address, b"second")
                assert await read_frame(reader) == (b"second", b"")
                assert failures == []

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_released_side_accepting", [False, True])
def test_peer_without_a_hello_is_refused(secrets, caplog, is_released_side_accepting):
    client_context, server_context = secrets.create_peer_contexts()
    job_hash = hashlib.sha256(b"1/job").digest()

    def accept_as_released(server_socket):
        with server_context.wrap_socket(server_socket.accept()[0], server_side=True) as session:
            session.recv(len(job_hash))
            session.sendall(job_hash)

    def connect_as_released(port):
        with client_context.wrap_socket(socket.create_connection(("127.0.0.1", port), 60)) as session:
            session.sendall(job_hash)
            with contextlib.suppress(OSError):
                assert session.recv(len(job_hash)) == b""

    async def run_scenario():
        async with RecordingNetwork(secrets) as network:
            if is_released_side_accepting:
                with socket.create_server(("127.0.0.1", 0)) as server_socket:
                    network.send(f"127.0.0.1:{server_socket.getsockname()[1]}", b"header")
                    await asyncio.to_thread(accept_as_released, server_socket)
            else:
                await asyncio.to_thread(connect_as_released, network.port)
            await wait_until(lambda: "sent no hello" in caplog.text)

    asyncio.run(run_scenario())


def test_tunnel_requires_the_server_certificate(secrets):
    class Greeter(asyncio.Protocol):
        def connection_made(self, transport):
            transport.write(b"hello")
            transport.close()

    def read_greeting(port, context):
        with socket.create_connection(("127.0.0.1", port), 60) as connection:
            connection.sendall(b"CONNECT peer:1 HTTP/1.1\r\n\r\n")
            assert connection.recv(100).startswith(b"HTTP/1.1 200")
            with context.wrap_socket(connection) as session, contextlib.suppress(OSError):
                return session.recv(100)

    async def run_scenario():
        async with RecordingNetwork(secrets) as target:
            target.serve_tunnels(Greeter)
            assert (
                await asyncio.to_thread(read_greeting, target.port, target.get_client_context()) == b"hello"
            )
            device_context = create_client_context(secrets.ca_certificate)
            assert not await asyncio.to_thread(read_greeting, target.port, device_context)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("has_foreign_certificate", [False, True])
def test_client_without_the_server_certificate_gets_no_key(secrets, tmp_path, has_foreign_certificate):
    context = create_client_context(secrets.ca_certificate)
    if has_foreign_certificate:
        create_secrets(tmp_path / "foreign").load_server_certificate(context)

    def request_key(port):
        with (
            context.wrap_socket(socket.create_connection(("127.0.0.1", port), 60)) as session,
            pytest.raises((ssl.SSLError, ConnectionError)),
        ):
            session.sendall(bytes(32))
            session.recv(1)

    async def run_scenario():
        async with RecordingNetwork(secrets) as target:
            await asyncio.to_thread(request_key, target.port)
            await wait_until(lambda: target.rejected_connection_count == 1)

    asyncio.run(run_scenario())


def test_unauthenticated_bytes_after_a_handshake_end_the_connection(secrets):
    async def run_scenario():
        async with RecordingNetwork(secrets) as target:
            with socket.create_connection(("127.0.0.1", target.port)) as connection:
                await asyncio.to_thread(Authenticator(secrets, "job").authenticate_outbound, connection)
                connection.sendall(bytes(100))
                await wait_until(lambda: target.rejected_connection_count == 1)
            assert target.messages == []

    asyncio.run(run_scenario())


def test_idle_and_malformed_connections_do_not_block_a_peer(secrets, monkeypatch):
    monkeypatch.setattr(listener, "MAX_PENDING_HANDSHAKE_COUNT", 4)

    async def run_scenario():
        rng = random.Random(3)
        async with RecordingNetwork(secrets) as source, RecordingNetwork(secrets) as target:
            with contextlib.ExitStack() as stack:
                for _ in range(40):
                    connection = stack.enter_context(socket.create_connection(("127.0.0.1", target.port)))
                    connection.sendall(rng.randbytes(rng.choice([0, 3, 500])))
                source.send(target.address, b"header")
                await wait_until(lambda: target.messages and target.rejected_connection_count >= 36)
            assert target.messages == [(b"header", b"")]

    asyncio.run(run_scenario())


def test_reissued_certificate_works_with_the_previous_one(secrets):
    async def run_scenario():
        async with RecordingNetwork(secrets) as first, RecordingNetwork(secrets) as second:
            secrets.reissue_server_certificate()
            first.reload_certificate()
            secrets.server_certificate_path.write_text("truncated")
            with pytest.raises(InvalidInputError, match=r"server\.pem"):
                second.reload_certificate()
            first.send(second.address, b"new")
            second.send(first.address, b"old")
            await wait_until(lambda: first.messages and second.messages)

    asyncio.run(run_scenario())


def test_port_in_use_is_reported(secrets):
    async def run_scenario():
        async with RecordingNetwork(secrets) as first:
            second = RecordingNetwork(secrets, port=first.port)
            with pytest.raises(InvalidInputError, match=f"cannot listen for peers on {first.address}"):
                await second.start()
            await second.close()

    asyncio.run(run_scenario())
