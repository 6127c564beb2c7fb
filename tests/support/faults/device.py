"""Runs `splittune device` with faults in its link, disk and clock."""

import random
import socket
import struct
import sys
import threading
import time
from contextlib import closing, suppress

import msgspec

from splittune.cli.main import main
from splittune.device.ack_log import AckLog
from splittune.device.replay.front import Front
from splittune.protocol.connection import ConnectionFailedError, PoolConnection
from splittune.protocol.messages import Ack, Refusal, Rejection
from tests.support.faults.control import Injector, drop_incoming_packets, wrap_function

_LOSS_TIMEOUT_SECONDS = 0.2  # Replaces the device's request timeout for a request that is known to be lost.
_TCP_INFO_RETRANSMISSIONS = struct.Struct("100xI")  # tcpi_total_retrans in struct tcp_info.
_DOUBLED_SEQUENCE = 6


def inject_link_faults(injector: Injector) -> None:
    send_request = PoolConnection.send_request

    def raise_timeout(connection: PoolConnection, name: str) -> None:
        injector.record_occurrence(name)
        time.sleep(_LOSS_TIMEOUT_SECONDS)
        connection.close()
        connection.fail_over()
        raise ConnectionFailedError(f"injected {name}")

    def send_duplicate(connection: PoolConnection, body: bytes, delay_seconds: float) -> None:
        duplicate = PoolConnection([random.choice(connection.servers.urls)], connection.credential)
        with closing(duplicate), suppress(ConnectionFailedError):
            response = send_request(duplicate, "POST", "/v1/submit", body, timeout_seconds=30)
            reply = msgspec.msgpack.decode(response.body, type=Ack | Refusal | Rejection)
            if isinstance(reply, Ack):  # A grant that rides on an ack is not part of the history.
                reply = msgspec.structs.replace(reply, next_grant=None)
            name = f"duplicate_{type(reply).__name__.lower()}"
            injector.record_occurrence(name, msgspec.json.encode(reply).decode())
            injector.record_occurrence(f"duplicate_after_{delay_seconds}")

    @wrap_function(PoolConnection, "__init__")
    def create_connection(original, connection, urls, credential, **options):
        original(connection, urls, credential, **options)
        connection.credential = credential

    @wrap_function(PoolConnection, "send_request")
    def send_faulty_request(original, connection, method, path, body=None, **options):
        faults, is_upload = injector.faults, path == "/v1/submit"
        if faults.is_offline or random.random() < faults.request_loss:
            raise_timeout(connection, "lost_request")
        if is_upload:
            while injector.faults.is_upload_held:
                injector.record_occurrence("held_upload")
                time.sleep(0.1)
            for delay_seconds in faults.duplicate_delays_seconds:
                timer = threading.Timer(delay_seconds, send_duplicate, (connection, body, delay_seconds))
                timer.daemon = True
                timer.start()
        response = original(connection, method, path, body, **options)
        if faults.packet_loss and (tcp_socket := connection._connection.sock):
            info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_RETRANSMISSIONS.size)
            if _TCP_INFO_RETRANSMISSIONS.unpack(info)[0]:
                injector.record_occurrence("retransmission")
        if is_upload and response.status == 200:
            injector.crash_at("before_ack")
            if injector.faults.is_offline or random.random() < faults.ack_loss:
                raise_timeout(connection, "lost_ack")
        return response

    @wrap_function(socket.socket, "connect")
    def connect_socket(original, tcp_socket, address):
        if injector.faults.packet_loss:
            drop_incoming_packets(tcp_socket, injector.faults.packet_loss)
        original(tcp_socket, address)


def inject_local_faults(injector: Injector) -> None:
    @wrap_function(AckLog, "append_records")
    def append_records(original, log, records):
        injector.crash_at("before_log")
        original(log, records)
        if injector.faults.crash_point == "during_log":
            log._path.write_bytes(log._path.read_bytes()[:-5])
            injector.crash_at("during_log")
        injector.crash_at("before_apply")

    @wrap_function(Front, "apply_steps")
    def apply_steps(original, front, steps):
        previous_weights = front.flat_weights.copy()
        original(front, steps)
        if injector.faults.bug == "double_update" and front.step_count == _DOUBLED_SEQUENCE:
            injector.record_occurrence("bug", front.step_count)
            front.flat_weights[:] += front.flat_weights - previous_weights

    wrap_function(time, "time")(lambda original: original() + injector.faults.clock_offset_seconds)


def run_device() -> int:
    injector = Injector()
    inject_link_faults(injector)
    inject_local_faults(injector)
    return main()


if __name__ == "__main__":
    sys.exit(run_device())
