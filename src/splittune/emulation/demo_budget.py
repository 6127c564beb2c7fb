"""Derives a job's token budget and pass limit from a number of steps."""

import math
from collections.abc import Sequence

import numpy as np

from splittune.emulation.fleet.assignment import DeviceNotes
from splittune.emulation.fleet.workload import distribute_total, sample_steps
from splittune.job.settings import JobDirectory
from splittune.model.scoring import load_tokenizer

_SAMPLED_STEP_COUNT = 20_000
_MIN_SAMPLED_STEPS_PER_DEVICE = 50
_MARGIN_STANDARD_DEVIATIONS = 3
_PASS_CAPACITY_MARGIN = 1.25  # Keeps most devices active until the last steps.


class BudgetPlanner:
    """Estimates come from the production packer, because a step holds whole notes.

    Devices step at equal rates until they reach the pass limit, so one with few notes takes fewer steps.
    """

    def __init__(self, job: JobDirectory, devices: Sequence[DeviceNotes]) -> None:
        settings = job.load_settings()
        tokenizer = load_tokenizer(job)
        sample_size = max(_MIN_SAMPLED_STEPS_PER_DEVICE, _SAMPLED_STEP_COUNT // len(devices))
        # [device_count, sample_size]
        self._token_counts = np.array(
            [
                [
                    step.token_count
                    for step in sample_steps(tokenizer, settings.device, device.texts, sample_size, seed)
                ]
                for seed, device in enumerate(devices)
            ]
        )
        pass_token_counts = [
            sum(len(tokenizer.encode_text(text)) + 1 for text in device.texts) for device in devices
        ]
        self._steps_per_pass = np.array(pass_token_counts) / self._token_counts.mean(axis=1)
        self._min_pass_limit = settings.device.max_passes_per_note

    def compute_pass_limit(self, step_count: int) -> int:
        """Return a max_passes_per_note under which the devices can take step_count steps."""
        capacity = _PASS_CAPACITY_MARGIN * step_count + _MARGIN_STANDARD_DEVIATIONS * math.sqrt(step_count)
        return max(self._min_pass_limit, math.ceil(capacity / float(self._steps_per_pass.sum())))

    def estimate_token_count(self, step_count: int, total_step_count: int) -> int:
        """Return a probable upper bound of the tokens in step_count steps of a run of total_step_count."""
        limits = self._steps_per_pass * self.compute_pass_limit(total_step_count)
        shares = distribute_total(total_step_count, np.ones(len(limits)), limits)
        mean = float(np.average(self._token_counts.mean(axis=1), weights=shares))
        margin = _MARGIN_STANDARD_DEVIATIONS * float(self._token_counts.std()) * math.sqrt(step_count)
        return math.ceil(mean * step_count + margin)
