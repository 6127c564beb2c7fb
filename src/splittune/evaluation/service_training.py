"""The production packer, front graph, engine and replay in one process, with no network or disk."""

import random
from collections.abc import Sequence

from splittune.common.buffers import Buffer
from splittune.device.notes.packer import NotePacker, PackedStep
from splittune.device.replay.front import Front
from splittune.device.runtime import FrontRuntime
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.weight_arrays import WeightArrays, load_base_arrays, load_front_arrays
from splittune.protocol.identifiers import derive_seed
from splittune.protocol.messages import StepPayload

_FRONT_CACHE_BYTES = 2**30  # A front that does not fit is replayed for each of its steps.


class ServiceTraining:
    """Each round takes one step from each of round_step_count random devices. Call close() when done."""

    def __init__(
        self,
        job: JobDirectory,
        settings: JobSettings,
        device_texts: Sequence[Sequence[str]],
        *,
        round_step_count: int,
        seed: int,
        has_random_signs: bool = False,
        thread_count: int = 1,
    ) -> None:
        """settings replaces the job's own. With has_random_signs, devices get scalars of random sign."""
        self._settings = settings
        self._manifest = settings.build_manifest()
        self._round_step_count = round_step_count
        self._seed = seed
        self._device_rng = random.Random(seed)
        self._sign_rng = random.Random(f"signs/{seed}") if has_random_signs else None
        self._runtime = FrontRuntime(job.bundle_directory)
        self._runtime.manifest = self._manifest
        self._packers = [
            NotePacker(self._runtime.tokenizer, settings.device, texts) for texts in device_texts
        ]
        self._base_front = Front(self._manifest, self._runtime.base_weights_path)
        self._base_front_weights = load_front_arrays(job)
        self._cached_fronts: dict[int, Front] = {}
        self._engine = Engine(EngineSettings.from_job(settings, thread_count), load_base_arrays(job))
        self._optimizer_states: dict[int, Buffer] = {}
        self.acked_steps: list[list[tuple[int, float]]] = [[] for _ in device_texts]  # (seed, scalar)
        self._last_step_numbers: dict[int, int] = {}
        self.totals = RunningTotals()
        self.size_limited_round_count = 0

    @property
    def token_count(self) -> int:
        return self.totals.token_count

    @property
    def weights(self) -> WeightArrays:
        """The unsplit model that `export` would return, with the base front."""
        return {**self._base_front_weights, **self._engine.copy_weights(is_averaged=True)}

    def get_device_weights(self, device_index: int) -> WeightArrays:
        """Return the unsplit model with one device's own front."""
        return {**self.weights, **self._get_front(device_index).weights}

    def train_until(self, token_count: int) -> None:
        """Run rounds until at least token_count tokens are trained on, or every device is idle."""
        while self.token_count < token_count and (steps := self._propose_steps()):
            self._train_round(steps)

    def close(self) -> None:
        self._engine.close()

    def _derive_next_seed(self, device_index: int) -> int:
        return derive_seed(f"comparison-{self._seed}", device_index, len(self.acked_steps[device_index]) + 1)

    def _get_front(self, device_index: int) -> Front:
        if self._settings.device.step_ratio == 0:
            return self._base_front
        front = self._cached_fronts.get(device_index) or Front(
            self._manifest, self._runtime.base_weights_path
        )
        front.apply_steps(self.acked_steps[device_index][front.step_count :])
        if device_index * front.flat_weights.nbytes < _FRONT_CACHE_BYTES:
            self._cached_fronts[device_index] = front
        return front

    def _propose_steps(self) -> dict[int, PackedStep]:
        training = self._settings.training
        remaining_token_count = min(
            max(1, training.get_token_budget() // training.min_round_count),
            training.get_token_budget() - self.token_count,
        )
        active_indexes = [index for index, packer in enumerate(self._packers) if packer.has_notes]
        steps: dict[int, PackedStep] = {}
        for index in self._device_rng.sample(
            active_indexes, min(self._round_step_count, len(active_indexes))
        ):
            if remaining_token_count <= 0:
                self.size_limited_round_count += 1
                break
            step = self._packers[index].pack_step(self._derive_next_seed(index))
            assert step is not None
            steps[index] = step
            remaining_token_count -= step.token_count
        return steps

    def _train_round(self, steps: dict[int, PackedStep]) -> None:
        def compute_payload(index: int) -> StepPayload:
            return self._runtime.compute_payload(
                self._get_front(index), steps[index], self._derive_next_seed(index)
            )

        token_count = sum(step.token_count for step in steps.values())
        previous_step_numbers = [self._last_step_numbers.get(index, 0) for index in steps]
        progress = build_round_progress(
            self.totals, self._settings.training.get_token_budget(), token_count, previous_step_numbers
        )
        payloads = self._engine.workers.run_tasks(compute_payload, steps)
        scores = self._engine.train_round(payloads, self._optimizer_states, progress)
        for (index, step), score in zip(steps.items(), scores, strict=True):
            sign = self._sign_rng.choice((-1, 1)) if self._sign_rng else 1
            self.acked_steps[index].append((self._derive_next_seed(index), sign * score.scalar))
            self._packers[index].record_passes(step.segment_keys)
        self._last_step_numbers |= {
            index: number for number, index in enumerate(steps, self.totals.step_count + 1)
        }
        self.totals.add_round(token_count, previous_step_numbers)
