"""The evidence of a correct run with random scalars, generated without a pool."""

import random
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from splittune.device.replay.front import replay_front
from splittune.job.settings import JobDirectory
from splittune.operations.verification.pool_evidence import PoolEvidence, PoolSummary, write_pool_evidence
from splittune.operations.verification.read_recorder import ReadRecord, append_read, create_read_log
from splittune.protocol.events import AckEvent, DigestEvent, Event, GrantEvent, StartEvent, SubmitEvent
from splittune.protocol.identifiers import derive_device_key, derive_seed
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords

_TOKEN_COUNT = 32
_REQUEST_FIELDS = {"url": "https://pool.example:8443", "time": 1_800_000_000.123456}


@dataclass(kw_only=True)
class SyntheticRun:
    events: list[list[Event]]  # For each device.
    summary: PoolSummary
    steps: StepRecords
    reads: list[ReadRecord]

    def write_files(self, run_directory: Path) -> None:
        (run_directory / "history").mkdir(parents=True)
        for index, events in enumerate(self.events):
            (run_directory / "history" / f"{index}.jsonl").write_bytes(
                msgspec.json.Encoder().encode_lines(events)
            )
        read_log_path = create_read_log(run_directory)
        for read in self.reads:
            append_read(read_log_path, read)
        write_pool_evidence(PoolEvidence(self.summary, self.steps), run_directory)


def generate_run(job: JobDirectory, *, device_count: int, round_count: int, seed: int = 0) -> SyntheticRun:
    """Each device has one step in each round, and a version without steps precedes each round."""
    rng, job_id = random.Random(seed), job.load_settings().job_id
    steps = np.zeros((round_count, device_count), STEP_RECORD_DTYPE)
    steps["step_number"] = np.arange(1, steps.size + 1).reshape(steps.shape)
    steps["previous_step_number"][1:] = steps["step_number"][:-1]
    steps["device_key"] = np.array(
        [derive_device_key(f"device-{index}") for index in range(device_count)], "<u8"
    )
    steps["sequence"] = np.arange(1, round_count + 1)[:, None]
    steps["scored_version"] = 2 * steps["sequence"] - 1
    steps["staleness"] = steps["step_number"] % 2
    steps["token_count"] = _TOKEN_COUNT
    steps["scalar"] = np.random.default_rng(seed).normal(size=steps.shape)
    steps["payload_hash"] = np.frombuffer(rng.randbytes(16 * steps.size), "V16").reshape(steps.shape)
    reads = [
        ReadRecord(
            job_id=job_id,
            acked_step_number=count * device_count,
            min_version=2 * count,
            version=2 * count,
            step_count=count * device_count,
            checkpoint_digest=rng.randbytes(32).hex(),
        )
        for count in range(1, round_count + 1)
    ]
    summary = PoolSummary(
        job_id=job_id,
        version=2 * round_count,
        step_count=steps.size,
        token_count=_TOKEN_COUNT * steps.size,
        budget_changes=[],
    )
    events = [
        _generate_events(job, job_id, f"device-{index}", steps[:, index]) for index in range(device_count)
    ]
    return SyntheticRun(events=events, summary=summary, steps=steps.ravel(), reads=reads)


def _generate_events(job: JobDirectory, job_id: str, device_id: str, steps: StepRecords) -> list[Event]:
    events: list[Event] = [StartEvent(device_id=device_id, sequence=0, time=0, job_id=job_id, site="site")]
    pairs = []
    for row in steps.tolist():
        step = dict(zip(STEP_RECORD_DTYPE.names, row, strict=True))
        seed = derive_seed(job_id, step["device_key"], step["sequence"])
        ticket_version = step["scored_version"] - step["staleness"]
        fields = {"device_id": device_id, "sequence": step["sequence"], **_REQUEST_FIELDS}
        upload = {"payload_hash": step["payload_hash"].hex(), "token_count": _TOKEN_COUNT}
        result = {name: step[name] for name in ("step_number", "scalar", "scored_version", "staleness")}
        events += [
            GrantEvent(**fields, sent_time=0, seed=seed, ticket_version=ticket_version),
            SubmitEvent(**fields, **upload, ticket_version=ticket_version, sent_bytes=65_536),
            AckEvent(**fields, **upload, **result, seed=seed, request="submit", due_time=0, sent_time=0),
        ]
        pairs.append((seed, step["scalar"]))
    digest = replay_front(job.bundle_directory, pairs).compute_digest()
    return [
        *events,
        DigestEvent(device_id=device_id, sequence=len(pairs), time=0, digest=digest, reason="exit"),
    ]
