"""The client's CPU time for an upload of 35 kB that receives one heartbeat and an ack.

python -m experiments.front_end.time_client
"""

import multiprocessing
import socket
import tempfile
import time
from pathlib import Path

from splittune.common.secrets import create_secrets
from splittune.protocol.connection import PoolConnection

BODY = bytes(35_000)
REQUEST_COUNT = 5_000
RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Type: application/msgpack\r\nContent-Length: 400\r\n\r\n" + bytes(400)


def serve_requests(listener, context):
    with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream = connection.makefile("rb")
        while line := stream.readline():
            if line == b"\r\n":
                stream.read(len(BODY))
                connection.sendall(b"HTTP/1.1 102 Processing\r\n\r\n")
                connection.sendall(RESPONSE)


def main():
    with tempfile.TemporaryDirectory() as directory, socket.create_server(("127.0.0.1", 0)) as listener:
        secrets = create_secrets(Path(directory, "secrets"))
        arguments = listener, secrets.create_server_context()
        multiprocessing.Process(target=serve_requests, args=arguments, daemon=True).start()
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        connection, start_seconds = (
            PoolConnection([url], secrets.issue_credential("device")),
            time.thread_time(),
        )
        for _ in range(REQUEST_COUNT):
            connection.send_request("POST", "/v1/submit", BODY, timeout_seconds=60)
        print(f"{1e3 * (time.thread_time() - start_seconds) / REQUEST_COUNT:.3f} ms")


if __name__ == "__main__":
    main()
