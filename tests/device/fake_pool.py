"""An HTTPS server with the device API and scripted faults. Its scalars are pseudorandom, not scored."""

import contextlib
import hashlib
import math
import random
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import numpy as np

from splittune.common.secrets import SecretsDirectory
from splittune.device.replay.front import replay_front
from splittune.job.settings import JobDirectory
from splittune.protocol import messages
from splittune.protocol.completions import Candidate, Candidates, CompleteRequest, Goal
from splittune.protocol.identifiers import (
    EMPTY_CHAIN_HASH,
    derive_device_key,
    derive_seed,
    hash_payload,
    hash_steps,
)
from splittune.protocol.messages import Ack, Refusal, RefusalCause, Rejection, RejectionCause
from splittune.server.completions.front_description import build_front_description
from splittune.server.frontend.completions import decode_tree

_HISTORY_PAGE_SIZE = 7
_current_request = threading.local()

# A fault receives the function that executes the request. Returning None closes the connection.
Fault = Callable[[Callable[[], object]], object]


def hash_acks(acks):
    return hash_steps(EMPTY_CHAIN_HASH, [(ack.seed, ack.scalar) for ack in acks])


def pass_request(execute):
    return execute()


def drop_request(execute):
    return None


def drop_reply(execute):
    execute()


def refuse_request(cause: RefusalCause, retry_after_seconds: float = 0.0) -> Fault:
    return lambda execute: Refusal(cause=cause, retry_after_seconds=retry_after_seconds)


def reject_request(cause: RejectionCause) -> Fault:
    return lambda execute: Rejection(cause=cause, message="scripted rejection")


class FakePool:
    """Holds the acks of one device."""

    def __init__(self, job: JobDirectory) -> None:
        self.secrets = SecretsDirectory(job.secrets_directory)
        self.credential = self.secrets.issue_credential("device-1", "site-1")
        self.urls: list[str] = []
        self.upload_url: str | None = None
        self.server_list_hash = 0
        self.grant_fields: dict[str, object] = {
            "ack_timeout_seconds": 0.0,
            "heartbeat_seconds": math.inf,
            "lifetime_seconds": 0.0,
            "encodings": ("float16",),
            "note_secret": self.secrets.signer.derive_note_secret(self.credential.id),
        }
        self.resumed_urls: list[str] = []  # One for each connection that resumed a TLS session.
        self.faults: dict[str, deque[Fault]] = defaultdict(deque)  # By request name; each applies once.
        self.requests: list[tuple[str, str]] = []  # (URL, request name)
        self.ranges: list[tuple[str, int]] = []  # (file name, start) of each bundle range served
        self.predicted_token_ids: deque[int] = deque()
        self.predicted_words: list[Candidate] = []
        self.complete_requests: list[CompleteRequest] = []
        self._lock = threading.Lock()
        self.start_job(job)

    def start_job(self, job: JobDirectory) -> None:
        self.job = job
        self.job_id = job.load_settings().job_id
        self.acks: list[Ack] = []
        self.payloads: list[messages.StepPayload] = []

    def compute_expected_digest(self) -> str:
        steps = [(ack.seed, ack.scalar) for ack in self.acks]
        return replay_front(self.job.bundle_directory, steps).compute_digest()

    @contextlib.contextmanager
    def run_server(self) -> Iterator[str]:
        server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        server.socket = self.secrets.create_server_context().wrap_socket(server.socket, server_side=True)
        server.pool, server.url = self, f"https://127.0.0.1:{server.server_port}"
        self.urls.append(server.url)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with server:
            try:
                yield server.url
            finally:
                server.shutdown()

    def handle_request(self, url: str, name: str, body: bytes, byte_range: str) -> object:
        def execute_request() -> object:
            with self._lock:
                if name.startswith("bundle/"):
                    return self._read_range(name.removeprefix("bundle/"), byte_range)
                return getattr(self, f"_handle_{name}")(body)

        self.requests.append((url, name))
        return (self.faults[name].popleft() if self.faults[name] else pass_request)(execute_request)

    def _handle_job(self, body: bytes) -> object:
        contents = {path.name: path.read_bytes() for path in self.job.bundle_directory.iterdir()}
        files = [
            messages.BundleFile(
                name=name, size_bytes=len(content), sha256=hashlib.sha256(content).hexdigest()
            )
            for name, content in contents.items()
        ]
        return messages.JobDescription(
            protocol_version=1, job_id=self.job_id, bundle_files=files, server_urls=self.urls
        )

    def _read_range(self, name: str, byte_range: str) -> bytes:
        if byte_range is None:
            return (self.job.bundle_directory / name).read_bytes()
        first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
        self.ranges.append((name, first))
        return (self.job.bundle_directory / name).read_bytes()[first : last + 1]

    def _handle_begin(self, body: bytes) -> object:
        request = msgspec.msgpack.decode(body, type=messages.BeginRequest)
        if request.job_id != self.job_id:
            return Rejection(cause=RejectionCause.WRONG_JOB, message="wrong job")
        if request.sequence < len(self.acks):  # Like the pool, which keeps only the last chain hash.
            return Rejection(cause=RejectionCause.BEHIND, message="behind")
        if hash_acks(self.acks[: request.sequence - 1]) != request.chain_hash:
            return Rejection(cause=RejectionCause.DIVERGED, message="diverged")
        if request.sequence == len(self.acks):
            return self.acks[-1]
        seed = derive_seed(self.job_id, derive_device_key(request.device_id), request.sequence)
        return messages.Grant(
            seed=seed,
            ticket=body,
            version=len(self.acks),
            upload_url=self.upload_url,
            server_list_hash=self.server_list_hash,
            **self.grant_fields,
        )

    def _handle_submit(self, body: bytes) -> object:
        request = msgspec.msgpack.decode(body, type=messages.SubmitRequest)
        grant = self._handle_begin(request.ticket)
        if not isinstance(grant, messages.Grant):
            return grant
        ack = Ack(
            sequence=len(self.acks) + 1,
            step_number=len(self.acks) + 1,
            seed=grant.seed,
            scalar=float(np.float32(random.Random(grant.seed).gauss())),
            scored_version=grant.version,
            staleness=0,
            payload_hash=hash_payload(request.payload),
        )
        self.acks.append(ack)
        self.payloads.append(request.payload)
        if not request.requests_next_grant:
            return ack
        next_request = msgspec.structs.replace(
            msgspec.msgpack.decode(request.ticket, type=messages.BeginRequest),
            sequence=ack.sequence + 1,
            chain_hash=hash_acks(self.acks),
        )
        return msgspec.structs.replace(
            ack, next_grant=self._handle_begin(msgspec.msgpack.encode(next_request))
        )

    def send_heartbeat(self) -> None:
        """Send an interim response to the request that the calling fault is handling."""
        _current_request.handler.wfile.write(b"HTTP/1.1 102 Processing\r\n\r\n")

    def _handle_history(self, body: bytes) -> object:
        request = msgspec.msgpack.decode(body, type=messages.HistoryRequest)
        if request.job_id != self.job_id:
            return Rejection(cause=RejectionCause.WRONG_JOB, message="wrong job")
        end = request.cursor or len(self.acks)
        start = max(end - _HISTORY_PAGE_SIZE, request.after_sequence)
        next_cursor = start if start > request.after_sequence else None
        return messages.HistoryPage(
            acks=self.acks[start:end],
            next_cursor=next_cursor,
            chain_hash=None if request.cursor else hash_acks(self.acks),
            note_keys=[payload.note_keys for payload in self.payloads[start:end]],
            note_secret=self.grant_fields["note_secret"],
        )

    def _handle_front(self, body: bytes) -> object:
        return build_front_description(self.job, self.job.load_settings())

    def _handle_complete(self, body: bytes) -> object:
        """Each search takes one request."""
        request = msgspec.msgpack.decode(body, type=CompleteRequest)
        self.complete_requests.append(request)
        tree, candidates = decode_tree(request, self.job.load_settings()), self.predicted_words
        if request.goal is not Goal.WORDS:
            token_ids = [tree.token_ids[index] for index in tree.list_path(tree.prompt_index)[1:]]
            candidates = [
                Candidate(probability=1.0, token_ids=[*token_ids, self.predicted_token_ids.popleft()])
            ]
        return Candidates(
            candidates=candidates, extensions=[], version=len(self.acks), weights=messages.WeightKind.AVERAGE
        )


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self) -> None:
        super().setup()
        _current_request.handler = self
        if self.connection.session_reused:
            self.server.pool.resumed_urls.append(self.server.url)

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        name = self.path.removeprefix("/v1/")
        reply = self.server.pool.handle_request(self.server.url, name, body, self.headers.get("Range"))
        if reply is None:
            self.close_connection = True
            return
        content = reply if isinstance(reply, bytes) else msgspec.msgpack.encode(reply)
        self.send_response(
            {bytes: 206 if "Range" in self.headers else 200, Refusal: 503, Rejection: 400}.get(
                type(reply), 200
            )
        )
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST

    def log_message(self, *arguments: object) -> None:
        pass
