"""A client of llama.cpp's server, which scores notes as `splittune evaluate` does."""

import json
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from splittune.emulation.pool.processes import PortReservation, ProcessGroup
from splittune.model.scoring import NoteTotals

_START_TIMEOUT_SECONDS = 120
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class LlamaClient:
    def __init__(self, address: str) -> None:
        self._url = f"http://{address}"

    def send_request(self, path: str, **fields: Any) -> Any:
        with _OPENER.open(self._url + path, json.dumps(fields).encode() if fields else None) as response:
            return json.load(response)

    def tokenize_note(self, text: str) -> list[int]:
        """Return the ids of text after the start token that llama.cpp adds."""
        return self.send_request("/tokenize", content=text, add_special=True, parse_special=False)["tokens"]

    def score_tokens(self, texts: Sequence[str]) -> NoteTotals:
        """Return one row for each label, with llama.cpp's own tokenizer, start token and end token."""
        end_text = self.send_request("/props")["eos_token"]
        end_id = self.send_request("/tokenize", content=end_text)["tokens"][-1]
        notes = [[*self.tokenize_note(text), end_id] for text in texts]
        rows = [self._score_token(ids[:index], ids[index]) for ids in notes for index in range(1, len(ids))]
        return np.array(rows)

    def _score_token(self, prompt_ids: list[int], label: int) -> tuple[float, bool, int]:
        # The server reports the probability of the sampled token before any bias.
        options = {"n_predict": 1, "n_probs": 1, "temperature": 0, "logit_bias": [[label, 1000]]}
        (result,) = self.send_request("/completion", prompt=prompt_ids, **options)["completion_probabilities"]
        assert result["id"] == label
        return -result["logprob"], result["top_logprobs"][0]["id"] == label, 1


@contextmanager
def start_llama_server(model_path: Path, *options: str) -> Iterator[LlamaClient]:
    reservation = PortReservation()
    host, port = reservation.address.split(":")
    client, log_path = LlamaClient(reservation.address), model_path.with_suffix(".log")
    command = ["llama-server", "--model", str(model_path), "--host", host, "--port", port]
    command += ["--parallel", "1", "--threads", "1", "--threads-http", "1", "--cache-ram", "0", *options]
    with closing(reservation), ProcessGroup() as group, log_path.open("wb") as log:
        process = group.start_process(command, stdout=log, stderr=subprocess.STDOUT)
        deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        while process.poll() is None and time.monotonic() < deadline:
            with suppress(OSError):
                client.send_request("/health")
                break
            time.sleep(0.05)
        else:
            raise RuntimeError(f"llama-server did not start:\n{log_path.read_text(errors='replace')[-2000:]}")
        yield client
