"""Searches the files that servers and etcd wrote for the text or the activations of any upload."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from tests.promise_audit.findings import Findings
from tests.promise_audit.front import EVENTS, Bundle

_FILTER_SIZE = 1 << 26


class LeakScanner:
    def __init__(self, bundle: Bundle, payloads: Iterable[dict]) -> None:
        # Eight bytes of each pass. Every note starts with the same tokens, so these are from its end.
        self._samples = {payload[name][-16:-8] for payload in payloads for name in ("plus", "minus")}
        self._filter = np.zeros(_FILTER_SIZE, bool)
        self._filter[np.frombuffer(b"".join(self._samples), "<u8") % _FILTER_SIZE] = True
        self._patterns = [event.encode() for event in EVENTS]  # Every note has one of them.
        for tokens in (bundle.encode_text(f", {event}, picked") for event in EVENTS):
            self._patterns += [np.array(tokens, dtype).tobytes() for dtype in ("<u2", "<i4", "<i8")]
            self._patterns += [
                str(tokens)[1:-1].encode(),
                repr(np.array(tokens, "<i4").tobytes())[2:-1].encode(),
            ]

    def has_leak(self, content: bytes) -> bool:
        content = content.rstrip(b"\0") + bytes(16)
        for offset in range(8):
            words = np.frombuffer(content, "<u8", len(content) // 8 - 1, offset)
            if not self._samples.isdisjoint(words[self._filter[words % _FILTER_SIZE]].view("V8").tolist()):
                return True
        return any(pattern in content for pattern in self._patterns)


def check_server_files(directory: Path, payloads: list[dict], findings: Findings, shard: slice) -> None:
    scanner = LeakScanner(Bundle(directory / "job/bundle"), payloads)
    for payload in payloads[::100][shard]:
        for name in ("labels", "plus", "minus"):
            findings.add_result(
                "Control: a planted upload is found", scanner.has_leak(b"abc" + payload[name]), name
            )
    for path in sorted(directory.glob("retained/*"))[shard]:
        findings.add_result(
            "Server file has no text or activations", not scanner.has_leak(path.read_bytes()), path
        )
