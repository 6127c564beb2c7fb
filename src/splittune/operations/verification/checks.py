"""Checks of P1, P2, P4 and P5 that compare records and need no model."""

from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from splittune.operations.verification.device_evidence import DeviceEvidence
from splittune.operations.verification.pool_evidence import PoolEvidence
from splittune.operations.verification.read_recorder import ReadRecord
from splittune.operations.verification.report import Findings, Violation
from splittune.protocol.step_records import get_parent_versions


class RecordChecker:
    """Joins devices' acks with the pool's step records, which must have been read after the acks."""

    def __init__(self, pool: PoolEvidence, devices: DeviceEvidence) -> None:
        self._pool = pool
        self._devices = devices
        self._steps = steps = pool.steps

        step_numbers = devices.acks["step_number"]
        self._has_record = (step_numbers >= 1) & (step_numbers <= len(steps))
        self._joined_acks = devices.acks[self._has_record]
        self._joined_steps = steps[self._joined_acks["step_number"] - 1]

        # For each record, the same device's preceding record; all zeros for its first.
        order = np.argsort(steps["device_key"], kind="stable")
        sorted_keys = steps["device_key"][order]
        is_same_device = sorted_keys[1:] == sorted_keys[:-1]
        self._preceding_steps = np.zeros(len(steps), steps.dtype)
        self._preceding_steps[order[1:][is_same_device]] = steps[order[:-1][is_same_device]]

    def check_exactly_once(self, findings: Findings) -> None:
        steps, acks, summary = self._steps, self._devices.acks, self._pool.summary
        findings.add_evidence("acks", len(acks))
        findings.add_evidence("step records", len(steps))
        totals = (len(steps), int(steps["token_count"].sum(dtype=np.int64)))
        if totals != (summary.step_count, summary.token_count):
            message = (
                f"version {summary.version} counts {summary.step_count} steps and {summary.token_count} "
                f"tokens, but the step history has {totals[0]} and {totals[1]}"
            )
            findings.add_violation(Violation(message, []))
        positions = np.arange(1, len(steps) + 1)
        self._flag(
            findings, steps, steps["step_number"] != positions, "is record {} of the history", positions
        )
        preceding = self._preceding_steps
        self._flag(
            findings,
            steps,
            (steps["sequence"] != preceding["sequence"] + 1)
            | (steps["previous_step_number"] != preceding["step_number"]),
            "is repeated or out of order: the device's preceding record is step {}, sequence {}",
            preceding["step_number"],
            preceding["sequence"],
        )
        self._flag(findings, acks, ~self._has_record, f"was acked, but the pool has only {len(steps)} steps")
        self._flag(findings, acks, ~acks["has_correct_seed"], "was acked with the wrong seed")
        self._compare_fields(findings, "device_key", "sequence", "scalar", "payload_hash")

    def check_scalars(self, findings: Findings) -> None:
        steps, acks, version = self._steps, self._devices.acks, self._pool.summary.version
        findings.add_evidence("acks of one recorded upload with both passes", int(acks["has_upload"].sum()))
        self._compare_fields(findings, "scored_version")
        self._flag(findings, steps, ~np.isfinite(steps["scalar"]), "has scalar={}", steps["scalar"])
        self._flag(
            findings,
            steps,
            steps["scored_version"] >= version,
            f"has scored_version={{}}, which does not precede the committed version {version}",
            steps["scored_version"],
        )

    def check_versions(self, findings: Findings, reads: list[ReadRecord], is_back_frozen: bool) -> None:
        steps, preceding = self._steps, self._preceding_steps
        versions = get_parent_versions(steps).astype(np.int64)
        findings.add_evidence("step records", len(steps))
        self._flag(
            findings,
            steps[1:],
            versions[1:] < versions[:-1],
            "is in the round after version {}, but an earlier step is in that after version {}",
            versions[1:],
            versions[:-1],
        )
        ticket_versions = steps["scored_version"].astype(np.int64) - steps["staleness"]
        self._flag(
            findings,
            steps,
            (preceding["step_number"] > 0) & (ticket_versions <= get_parent_versions(preceding)),
            "began at version {}, which lacks the same device's acked step {}",
            ticket_versions,
            preceding["step_number"],
        )

        # A read that follows no ack cannot be too old, so it is no evidence.
        is_checkpoint = [read.checkpoint_digest is not None for read in reads if read.acked_step_number]
        findings.add_evidence("checkpoint reads after an ack", sum(is_checkpoint))
        findings.add_evidence("version reads after an ack", is_checkpoint.count(False), is_required=False)
        for read in reads:
            self._check_read(findings, read, int(np.searchsorted(versions, read.version)))

        def find_last_step(read: ReadRecord) -> int:
            """Return the last step that has trained the weights of read."""
            version, step_count, summary = read.version, read.step_count, self._pool.summary
            while (revert := summary.get_last_revert(version)) and revert.step_count == step_count:
                version = min(revert.checkpoint_version, revert.version - 1)
                step_count = int(np.searchsorted(versions, version))
            return step_count

        _check_checkpoint_contents(findings, reads, find_last_step, is_back_frozen)

    def check_refusals(self, findings: Findings, max_staleness_versions: int) -> None:
        steps, acks = self._steps, self._devices.acks
        findings.add_evidence("acks against their tickets", int(acks["has_upload"].sum()))
        findings.add_evidence("refusals", self._devices.refusal_count, is_required=False)
        if not self._devices.refusal_count:
            findings.add_note("no request was refused, so retry-after was not exercised")
        self._flag(
            findings,
            steps,
            steps["staleness"] > max_staleness_versions,
            f"was accepted with staleness={{}}, above max_staleness_versions={max_staleness_versions}",
            steps["staleness"],
        )
        # A clone uploads the same payload under another ticket, so one matching row accounts for a step.
        has_ticket = acks["has_upload"] & (
            acks["scored_version"] - acks["ticket_version"] == acks["staleness"]
        )
        self._flag(
            findings,
            acks,
            acks["has_upload"] & ~np.isin(acks["step_number"], acks["step_number"][has_ticket]),
            "reports staleness={}, but has ticket_version={} and scored_version={}",
            acks["staleness"],
            acks["ticket_version"],
            acks["scored_version"],
        )
        for refusal in self._devices.refusals_without_retry_after:
            message = (
                f"device {refusal.device_id}, sequence {refusal.sequence} was refused as {refusal.cause} "
                f"with retry_after_seconds={refusal.retry_after_seconds}"
            )
            findings.add_violation(Violation(message, []))

    def _check_read(self, findings: Findings, read: ReadRecord, expected_step_count: int) -> None:
        step_numbers = []
        if read.step_count < read.acked_step_number:
            problem = f"lacks step {read.acked_step_number}, which was acked before the read began"
            step_numbers = [read.acked_step_number]
        elif read.version < read.min_version:
            problem = f"began after version {read.min_version} had been observed"
        elif read.version > self._pool.summary.version:
            problem = f"was followed by a read of version {self._pool.summary.version}"
        elif read.step_count != expected_step_count:
            problem = f"has step_count={read.step_count}, but the step history gives {expected_step_count}"
        else:
            return
        findings.add_violation(Violation(f"{read.describe()} {problem}", step_numbers))

    def _compare_fields(self, findings: Findings, *field_names: str) -> None:
        """Report each ack once, at the first of field_names in which it differs from its record."""
        is_unreported = np.ones(len(self._joined_acks), bool)
        for name in field_names:
            acked, stored = self._joined_acks[name], self._joined_steps[name]
            is_different = is_unreported & (acked != stored)
            is_unreported &= ~is_different
            template = f"was acked with {name}={{}}, but the pool's record has {{}}"
            self._flag(findings, self._joined_acks, is_different, template, acked, stored)

    def _flag(
        self,
        findings: Findings,
        steps: npt.NDArray[np.void],
        is_violating: npt.NDArray[np.bool_],
        template: str,
        *columns: npt.NDArray[np.generic],
    ) -> None:
        """Report each of steps where is_violating, with its values in columns formatted into template."""

        def describe(index: int) -> Violation:
            problem = template.format(*(column[index] for column in columns))
            step = steps[index]
            return Violation(f"{self._devices.describe_step(step)} {problem}", [int(step["step_number"])])

        findings.add_violations(is_violating, describe)


def _check_checkpoint_contents(
    findings: Findings,
    reads: list[ReadRecord],
    find_last_step: Callable[[ReadRecord], int],
    is_back_frozen: bool,
) -> None:
    """Check that checkpoints with the same steps are equal, and that others differ unless is_back_frozen."""
    by_step_count: dict[int, ReadRecord] = {}
    by_digest: dict[str, ReadRecord] = {}
    for read in reads:
        if read.checkpoint_digest is None:
            continue
        step_count = find_last_step(read)
        other = by_step_count.setdefault(step_count, read)
        live_digests = {other.live_digest, read.live_digest} - {None}
        if other.checkpoint_digest != read.checkpoint_digest or len(live_digests) > 1:
            message = f"{read.describe()} differs from another checkpoint with {step_count=}"
            findings.add_violation(Violation(message, []))
            continue
        other = by_digest.setdefault(read.live_digest or read.checkpoint_digest, read)
        if not is_back_frozen and find_last_step(other) != step_count:
            message = f"{read.describe()} returned the weights of version {other.version}"
            findings.add_violation(Violation(message, [max(read.step_count, other.step_count)]))
