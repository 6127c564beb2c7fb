"""Compares the uploads of `splittune device` with the passes of its replayed front."""

import numpy as np

from tests.promise_audit.findings import Findings
from tests.promise_audit.front import Bundle, Front, decode_passes

_ACTIVATION_TOLERANCE = 0.1  # Relative, for the median token.
_MULTIPLICITY_TOLERANCE = 0.5  # The expected coefficients are 0 or 1.


def check_uploads(
    bundle: Bundle, acked_list: list[tuple[int, float]], payloads: list[dict], findings: Findings
) -> None:
    """payloads has the upload of each element of acked_list, whose notes each fit one step.

    Rounding hides a single update, so the effect of a front's updates is estimated over all of its steps.
    """
    front, settings = Front(bundle), bundle.manifest["device"]
    sums = {False: np.zeros(2), True: np.zeros(2)}  # Of least squares, by whether a step uses its own front.
    for (seed, scalar), payload in zip(acked_list, payloads, strict=True):
        lengths = np.frombuffer(payload["note_lengths"], "<u2").tolist()
        token_ids = np.roll(np.frombuffer(payload["labels"], "<i4"), 1)  # Each note ends with end-of-text.
        own, base = (
            bundle.compute_passes(weights, seed, token_ids, lengths, settings["epsilon"])
            for weights in (front.weights, bundle.base_weights)
        )
        uses_own_front = seed < (1 - settings["base_front_fraction"]) * 2**53
        expected, (plus, minus) = own if uses_own_front else base, decode_passes(payload)
        errors = np.linalg.norm(plus - expected[0], axis=1) / np.linalg.norm(expected[0], axis=1)
        name = "P3 an upload's plus pass is that of the replayed front"
        findings.add_error(name, float(np.median(errors)), _ACTIVATION_TOLERANCE, front.sequence)
        product, square = _compute_products(expected[1] - expected[0], minus - plus)
        name = "P2 an upload's passes differ along the seed's direction"
        findings.add_error(name, abs(product / square - 1), _MULTIPLICITY_TOLERANCE, front.sequence)
        sums[uses_own_front] += _compute_products(own[0] - base[0], plus - base[0])
        front.apply_ack(seed, scalar)
    for uses_own_front, (product, square) in sums.items():
        if square:
            name = "P3 uploads have the front's updates once, or not at all on the base front"
            error = abs(product / square - uses_own_front)
            findings.add_error(name, error, _MULTIPLICITY_TOLERANCE, uses_own_front)


def _compute_products(term: np.ndarray, total: np.ndarray) -> tuple[float, float]:
    return float(np.vdot(term, total)), float(np.vdot(term, term))
