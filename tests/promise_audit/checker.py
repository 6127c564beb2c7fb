"""Check a recorded run against the promises: python -m tests.promise_audit.checker DIRECTORY"""

import bisect
import hashlib
import itertools
import json
import math
import multiprocessing
import struct
import sys
import tomllib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from tests.promise_audit.findings import Findings
from tests.promise_audit.front import (
    STEP_DTYPE,
    Bundle,
    Front,
    derive_device_key,
    derive_seed,
    hash_payload,
)
from tests.promise_audit.leaks import check_server_files
from tests.promise_audit.recomputation import RoundChecker, check_scalar_correlation
from tests.promise_audit.recorder import Exchange, Record
from tests.promise_audit.uploads import check_uploads

_ACK_FIELDS = ("sequence", "step_number", "scalar", "scored_version", "staleness", "payload_hash")
_READ_PATHS = ("/v1/operator/version", "/v1/operator/checkpoint", "export")
_ENROLLMENT_PATHS = ("/v1/enroll", "/v1/renew", "/v1/job")  # `enrollment.py` checks their responses.
_SHARD_COUNT = 3


def get_acks(exchange: Exchange) -> list[dict]:
    return (
        [exchange.response] if exchange.response.get("type") == "ack" else exchange.response.get("acks", [])
    )


def build_lower_bound(observations: list[tuple[float, int]]) -> Callable[[float], int]:
    """Return a function from a time to the largest value observed before it."""
    times, values = zip(*sorted([(0.0, 0), *observations]), strict=True)
    maxima = list(itertools.accumulate(values, max))
    return lambda time: maxima[bisect.bisect_left(times, time) - 1]


class RecordChecker:
    def __init__(self, job: dict, record: Record, findings: Findings) -> None:
        self._job = job
        self._exchanges = record.exchanges
        self._add_result = findings.add_result
        rows = np.frombuffer(record.step_records, STEP_DTYPE).tolist()
        self._steps = [dict(zip(STEP_DTYPE.names, row, strict=True)) for row in rows]
        self._steps_by_device = defaultdict(list)
        for step in self._steps:
            self._steps_by_device[step["device_key"]].append(step)

    def check_acks(self) -> None:
        for number, step in enumerate(self._steps, 1):
            self._add_result("P1 step numbers have no gap or repetition", step["step_number"] == number, step)
        for steps in self._steps_by_device.values():
            sequences = [step["sequence"] for step in steps]
            self._add_result(
                "P1 a device's sequences have no gap or repetition",
                sequences == list(range(1, len(steps) + 1)),
                sequences,
            )
            self._add_result(
                "P1 each record names its device's preceding step",
                [step["previous_step_number"] for step in steps]
                == [0, *(step["step_number"] for step in steps[:-1])],
                steps[0],
            )
        for exchange in self._exchanges:
            if grant := exchange.response.get("next_grant"):
                expected_seed = derive_seed(
                    self._job["job_id"], exchange.actor, exchange.response["sequence"] + 1
                )
                self._add_result(
                    "A grant on an ack is for the next sequence", grant["seed"] == expected_seed, exchange
                )
            for ack in get_acks(exchange):
                self._check_ack(exchange.actor, ack)
            if exchange.response.get("type") == "ack":
                is_equal = exchange.response["sequence"] == exchange.request["sequence"]
                self._add_result("P1 ack has the request's sequence", is_equal, exchange)
            if exchange.response.get("type") == "rejection" and exchange.path not in _ENROLLMENT_PATHS:
                is_expected = exchange.response["cause"] in ("behind", "revoked")
                is_expected |= exchange.status == 422 and exchange.request["fault"] == "nan"
                self._add_result("Rejection is `behind`, `revoked` or of a NaN", is_expected, exchange)
            if exchange.path == "/v1/begin":
                chain_hash = bytes(16)
                for seed, scalar in self._get_acked_list(exchange.actor)[: exchange.request["sequence"] - 1]:
                    chain_hash = hashlib.sha256(chain_hash + struct.pack("<Qf", seed, scalar)).digest()[:16]
                self._add_result(
                    "P3 applied list is a prefix of the pool's",
                    chain_hash == exchange.request["chain_hash"],
                    exchange,
                )

    def check_step_origins(self, process_ids: list[str], payloads: dict) -> None:
        uploads = {
            (derive_device_key(item.actor), item.request["sequence"], item.request["payload_hash"])
            for item in self._exchanges
            if item.path == "/v1/submit" and item.request["fault"] != "nan"
        }
        process_keys = set(map(derive_device_key, process_ids))
        token_counts = {False: 0, True: 0}
        for step in self._steps:
            is_rehearsal = int.from_bytes(step["device_key"], "little") >= 2**64 - 2**20
            token_counts[is_rehearsal] += step["token_count"]
            if is_rehearsal:
                is_valid = int.from_bytes(step["payload_hash"][:4], "little") <= step["scored_version"]
                self._add_result(
                    "A rehearsal step has an earlier teacher and no scalar",
                    is_valid and not step["scalar"],
                    step,
                )
                continue
            is_valid = (step["device_key"], step["sequence"], step["payload_hash"]) in uploads
            is_valid |= step["device_key"] in process_keys
            is_valid &= (
                len(payloads.get(step["payload_hash"], {}).get("labels", b"")) == 4 * step["token_count"]
            )
            self._add_result("P1 a device's step is one that it uploaded", is_valid, step)
        is_valid = 0 < token_counts[True] <= self._job["training"]["rehearsal_ratio"] * token_counts[False]
        self._add_result("Rehearsal runs, within its ratio", is_valid, token_counts)

    def check_note_keys(self, payloads: dict) -> None:
        for item in self._exchanges:
            if item.response.get("type") == "history":
                uploads = [payloads[ack["payload_hash"]] for ack in item.response["acks"]]
                is_equal = item.response["note_keys"] == [upload.get("note_keys", b"") for upload in uploads]
                self._add_result("P1 history has the note keys of the committed uploads", is_equal, item)

    def check_device_uploads(self, directory: Path, payloads: dict, findings: Findings) -> None:
        bundle = Bundle(directory / "job/bundle")
        for path in directory.glob("history/*.jsonl"):
            steps = self._steps_by_device[derive_device_key(path.stem)]
            uploads = [payloads[step["payload_hash"]] for step in steps]
            check_uploads(bundle, self._get_acked_list(path.stem), uploads, findings)

    def check_device_processes(self, directory: Path) -> None:
        bundle = Bundle(directory / "job/bundle")
        for export in (item for item in self._exchanges if item.path == "export"):
            front = Front(bundle)
            steps = self._steps_by_device[derive_device_key(export.actor)]
            count = sum(step["step_number"] <= export.response["step_count"] for step in steps)
            for seed, scalar in self._get_acked_list(export.actor)[:count]:
                front.apply_ack(seed, scalar)
            is_equal = front.compute_digest() == export.response["front_digest"]
            self._add_result("P3 exported front is the replay of its version", is_equal, export)
        for path in directory.glob("history/*.jsonl"):
            front = Front(bundle)
            digests = [front.compute_digest()]
            for seed, scalar in self._get_acked_list(path.stem):
                front.apply_ack(seed, scalar)
                digests.append(front.compute_digest())
            for event in map(json.loads, path.read_text().splitlines()):
                if event["event"] == "digest":
                    self._add_result(
                        "P3 front is bit-identical to its replay",
                        event["digest"] == digests[event["sequence"]],
                        event,
                    )
                if event["event"] in ("ack", "restore"):
                    self._check_ack(path.stem, event | {"payload_hash": bytes.fromhex(event["payload_hash"])})

    def check_reads(self) -> None:
        reads = [item for item in self._exchanges if item.path in _READ_PATHS and item.status == 200]
        acks = [(item, ack) for item in self._exchanges for ack in get_acks(item)]
        lags = {step["step_number"]: step["version_lag"] for step in self._steps}
        # The version that each step's round updated, by step number.
        parent_versions = [step["scored_version"] + step["version_lag"] for step in self._steps]
        get_min_version = build_lower_bound(
            [
                (item.received_time, ack["scored_version"] + lags.get(ack["step_number"], 0) + 1)
                for item, ack in acks
            ]
            + [
                (item.received_time, item.response["version"])
                for item in self._exchanges
                if "version" in item.response
                and (item.response["version"] is not None or item.path != "/v1/operator/status")
            ]
        )
        for versions in (parent_versions, [step["scored_version"] for step in self._steps]):
            self._add_result("P4 versions increase with step numbers", versions == sorted(versions))
        for read in reads:
            version = read.response["version"]
            self._add_result(
                "P4 read is not older than an earlier response",
                version >= get_min_version(read.sent_time),
                read,
            )
            is_equal = read.response["step_count"] == bisect.bisect_left(parent_versions, version)
            self._add_result("P4 read has the steps of its version", is_equal, read)
            if read.path == "/v1/operator/checkpoint":
                self._add_result(
                    "P4 checkpoint has the live weights", "live" in read.response["digests"], read
                )
        digests = {}
        for item in self._exchanges:
            for kind, digest in item.response.get("digests", {}).items():
                is_equal = digests.setdefault((item.response["version"], kind), digest) == digest
                self._add_result("P4 checkpoints of one version are identical", is_equal, item)
            if item.response.get("type") == "candidates" and not item.response["is_pinned"]:
                min_version = item.request.get("previous_version", get_min_version(item.sent_time))
                is_current = item.response["version"] >= min_version
                self._add_result("P4 completion has every step acked before its search", is_current, item)
            if item.response.get("type") == "history" and item.request["cursor"] is None:
                first = item.request["after_sequence"] + 1
                sequences = [ack["sequence"] for ack in item.response["acks"]]
                min_version = get_min_version(item.sent_time)
                steps = self._steps_by_device[derive_device_key(item.actor)][first - 1 :]
                expected = [
                    step["sequence"]
                    for step in steps
                    if parent_versions[step["step_number"] - 1] < min_version
                ]
                self._add_result(
                    "P4 history has every earlier ack", sequences[: len(expected)] == expected, item
                )

    def check_refusals(self, max_staleness: int) -> None:
        ticket_versions = defaultdict(set)
        for item in self._exchanges:
            if item.path == "/v1/submit":
                ticket_versions[item.actor, item.request["payload_hash"]].add(item.request["ticket_version"])
        for item in self._exchanges:
            if item.status >= 429:
                seconds = item.response.get("retry_after_seconds", 0)
                is_valid = (
                    item.status in (429, 503) and seconds > 0 and item.retry_after == str(math.ceil(seconds))
                )
                self._add_result(
                    f"P5 refusal `{item.response.get('cause')}` has a retry-after", is_valid, item
                )
            if (ack := item.response).get("type") == "ack":
                is_valid = (
                    ack["scored_version"] - ack["staleness"]
                    in ticket_versions[item.actor, ack["payload_hash"]]
                )
                self._add_result(
                    "P5 staleness is the ticket's and within the bound",
                    is_valid and ack["staleness"] <= max_staleness,
                    item,
                )

    def _check_ack(self, device_id: str, ack: dict) -> None:
        steps = self._steps_by_device[derive_device_key(device_id)]
        step = steps[ack["sequence"] - 1] if ack["sequence"] <= len(steps) else {}
        is_equal = all(ack[name] == step.get(name) for name in _ACK_FIELDS)
        is_equal &= ack["seed"] == derive_seed(self._job["job_id"], device_id, ack["sequence"])
        self._add_result("P1 ack equals the final history", is_equal, (device_id, ack, step))

    def _get_acked_list(self, device_id: str) -> list[tuple[int, float]]:
        steps = self._steps_by_device[derive_device_key(device_id)]
        return [
            (derive_seed(self._job["job_id"], device_id, step["sequence"]), step["scalar"]) for step in steps
        ]


def check_shard(directory: Path, job: dict, record: Record, shard_index: int) -> Findings:
    findings, steps = Findings(), np.frombuffer(record.step_records, STEP_DTYPE)
    final_version = [item for item in record.exchanges if item.path == _READ_PATHS[1] and item.status == 200][
        -1
    ]
    checker = RoundChecker(job, directory, record, findings)
    checker.check_rounds(steps, final_version.response, shard_index, _SHARD_COUNT)
    check_server_files(
        directory, list(record.payloads.values()), findings, slice(shard_index, None, _SHARD_COUNT)
    )
    return findings


def main() -> int:
    directory = Path(sys.argv[1])
    job = tomllib.loads((directory / "job/job.toml").read_text())
    record = msgspec.msgpack.decode((directory / "record.msgpack").read_bytes(), type=Record)
    for path in directory.glob("history/payloads/*.msgpack"):
        payload = msgspec.msgpack.decode(path.read_bytes())
        record.payloads[hash_payload(payload)] = payload
    findings = Findings()
    for scenario in record.scenarios:
        findings.add_result("Scenario completes", scenario["error"] is None, scenario["name"])
    responses = {item.path: item.response for item in record.exchanges if item.status == 200}
    checker = RecordChecker(job, record, findings)
    checker.check_acks()
    checker.check_step_origins([path.stem for path in directory.glob("history/*.jsonl")], record.payloads)
    checker.check_note_keys(record.payloads)
    checker.check_reads()
    checker.check_refusals(responses["/v1/operator/status"]["max_staleness_versions"])
    with multiprocessing.get_context("fork").Pool(_SHARD_COUNT) as pool:
        shards = pool.starmap_async(
            check_shard, [(directory, job, record, index) for index in range(_SHARD_COUNT)]
        )
        checker.check_device_processes(directory)
        checker.check_device_uploads(directory, record.payloads, findings)
        for shard_findings in shards.get():
            check_scalar_correlation(shard_findings)
            findings.merge_findings(shard_findings)
    check_scalar_correlation(findings)
    for name in record.required_coverage:
        findings.add_result("Coverage is not empty", findings.counts[f"Coverage: {name}"] > 0, name)
    steps = np.frombuffer(record.step_records, STEP_DTYPE)
    final_version = responses["/v1/operator/checkpoint"]
    print(f"version={final_version['version']}")
    findings.print_report()
    failure_count = sum(map(len, findings.failures.values()))
    print(f"{len(record.exchanges)} requests, {len(steps)} steps, {failure_count} failures")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
