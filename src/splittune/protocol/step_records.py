"""The pool's fixed-width record of a committed step, as stored and as served to operators."""

from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_seed
from splittune.protocol.messages import Ack

STEP_RECORD_DTYPE = np.dtype(
    [
        ("step_number", "<u8"),
        ("previous_step_number", "<u8"),  # The same device's preceding step; 0 for its first.
        ("device_key", "<u8"),
        ("scored_version", "<u4"),
        ("member_rank", "<u2"),  # The rank that computed the step.
        ("version_lag", "<u2"),  # See `get_parent_versions`. Releases before 0.3.0 stored 0.
        ("sequence", "<u4"),
        ("scalar", "<f4"),
        ("loss", "<f4"),
        ("staleness", "<u2"),
        ("token_count", "<u2"),
        ("payload_hash", f"V{HASH_SIZE_BYTES}"),
    ]
)
StepRecords = npt.NDArray[np.void]

REHEARSAL_SITE = "(rehearsal)"
# Generated steps belong to these devices. A hash of a device id is among them with a probability of 2**-44.
REHEARSAL_DEVICE_KEYS = range(2**64 - 2**20, 2**64)


def is_uploaded(records: StepRecords) -> npt.NDArray[np.bool_]:
    """Return whether each step came from a device, not from `engine.rehearsal`."""
    return records["device_key"] < np.uint64(REHEARSAL_DEVICE_KEYS.start)


def get_parent_versions(records: StepRecords) -> npt.NDArray[np.uint32]:
    """Return the version that each step's round updated. A stale step was scored at the one before."""
    versions: npt.NDArray[np.uint32] = records["scored_version"] + records["version_lag"]
    return versions


def build_ack(job_id: str, record: np.void) -> Ack:
    """Return the ack of a committed step, identical on every member."""
    fields: Any = record.item()  # Reading each field from record takes three times as long.
    step_number, _, device_key, scored_version, _, _, sequence, scalar, _, staleness, _, payload_hash = fields
    return Ack(
        sequence=sequence,
        step_number=step_number,
        seed=derive_seed(job_id, device_key, sequence),
        scalar=scalar,
        scored_version=scored_version,
        staleness=staleness,
        payload_hash=payload_hash,
    )
