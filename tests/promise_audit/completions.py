"""Searches for the next token, also from cached prompts, and recomputes each answer at its version."""

import asyncio
import math
import random

import numpy as np
import torch

from tests.promise_audit.findings import Findings
from tests.promise_audit.front import Bundle, generate_note
from tests.promise_audit.recorder import Exchange, Recorder
from tests.promise_audit.transformer import Back

_LOG_PROBABILITY_TOLERANCE = 1e-4
_REQUEST_COUNT = 4
_MAX_PAUSE_SECONDS = 0.5  # Between two requests. A round may commit meanwhile.


async def search_tokens(recorder: Recorder, bundle: Bundle, credential: dict, url: str, seed: float) -> None:
    """Each request adds one row to the previous one, and either continues its search or starts another."""
    rng = random.Random(seed)
    token_ids = [bundle.manifest["end_of_text_id"], *bundle.encode_text(generate_note(rng))]
    passes = await asyncio.to_thread(
        bundle.compute_passes, bundle.base_weights, 0, token_ids, [len(token_ids)], 0
    )
    activations, cached_count = passes[0].astype("<f2"), 0
    body = {"job_id": bundle.manifest["job_id"], "goal": "token", "front_id": rng.randbytes(16)}
    continuation = {}
    for row_count in range(len(token_ids) - _REQUEST_COUNT, len(token_ids)):
        tree = {
            "token_ids": np.array(token_ids[:row_count], "<i4").tobytes(),
            "parents": np.arange(-1, row_count - 1, dtype="<i2").tobytes(),
            "prompt_index": row_count - 1,
            "weights": rng.choice(["live", "average"]),
        }
        request = body | tree | continuation | {"activations": activations[cached_count:row_count].tobytes()}
        summary = request | {"activations": activations[:row_count].tobytes(), "cached_count": cached_count}
        exchange = await recorder.send_request(credential, url, "/v1/complete", request, summary=summary)
        if exchange.response.get("type") != "candidates":
            return
        cached_count = row_count
        continuation = rng.choice([{}, {"previous_version": exchange.response["version"]}])
        await asyncio.sleep(rng.uniform(0, _MAX_PAUSE_SECONDS))


def check_completion(
    back: Back, weights: dict[str, np.ndarray], exchange: Exchange, findings: Findings
) -> None:
    """weights are those of the response's version and kind."""
    candidate, activations = exchange.response["candidates"][0], exchange.request["activations"]
    labels = np.array(candidate["token_ids"], "<i4")
    payload = {"note_lengths": np.array([len(labels)], "<u2").tobytes(), "labels": labels.tobytes()}
    payload |= {"plus": activations, "minus": activations}
    # With Pythia-70m, PyTorch's own error in float32 can exceed the tolerance.
    tensors = {name: torch.from_numpy(array).double() for name, array in weights.items()}
    losses = back.compute_losses(tensors, payload, 0)
    error = abs(math.log(candidate["probability"]) + float(losses[-1]))
    name = "P4 a completion has the probability of its version"
    findings.add_error(name, error, _LOG_PROBABILITY_TOLERANCE, exchange.response)
    findings.counts["Coverage: completions from a cached prompt"] += bool(exchange.request["cached_count"])
