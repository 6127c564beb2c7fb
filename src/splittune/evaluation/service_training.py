"""The production packer, front graph, engine, rehearsal and replay, with no network or disk."""

import random
from collections import Counter
from collections.abc import Sequence

from splittune.device.passes.packer import NotePacker, PackedStep
from splittune.device.replay.front import Front
from splittune.device.runtime import FrontRuntime
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.engine.rehearsal.planner import Rehearsal
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.weight_arrays import FrontLoader, WeightArrays, load_front_arrays, open_base_arrays
from splittune.protocol.identifiers import derive_seed
from splittune.protocol.messages import StepPayload
from splittune.protocol.step_records import REHEARSAL_SITE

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
        device_sites: Sequence[str] = (),
        has_random_signs: bool = False,
        thread_count: int = 1,
    ) -> None:
        """settings replaces the job's own. With has_random_signs, devices get scalars of random sign."""
        self._settings = settings
        self._manifest = settings.build_manifest()
        self._round_step_count = round_step_count
        self._seed = seed
        self._device_sites = device_sites or [""] * len(device_texts)
        self._device_rng = random.Random(seed)
        self._sign_rng = random.Random(f"signs/{seed}") if has_random_signs else None
        self._runtime = FrontRuntime(job.bundle_directory)
        self._runtime.manifest = self._manifest
        self._packers = [
            NotePacker(self._runtime.tokenizer, settings.device, texts) for texts in device_texts
        ]
        self._base_front = Front(self._manifest, self._runtime.base_weights_file)
        self._untrained_weights = load_front_arrays(job) | FrontLoader(job).map_frozen_matrices()
        self._cached_fronts: dict[int, Front] = {}
        self._engine = Engine(EngineSettings.from_job(settings, thread_count), open_base_arrays(job))
        self._rehearsal = Rehearsal(
            FrontLoader(job), settings.training, random.Random(f"rehearsal/{seed}"), keeps_priority=True
        )
        self.acked_steps: list[list[tuple[int, float]]] = [[] for _ in device_texts]  # (seed, scalar)
        self._last_step_numbers: dict[int, int] = {}
        self.totals = RunningTotals()
        self.site_token_counts = Counter[str]()
        self.size_limited_round_count = 0

    @property
    def token_count(self) -> int:
        """The tokens of the devices' steps."""
        return self.totals.token_count - self.site_token_counts[REHEARSAL_SITE]

    @property
    def weights(self) -> WeightArrays:
        """The unsplit model that `export` would return, with the base front. Adapters are not merged."""
        return {**self._untrained_weights, **self._engine.copy_weights(is_averaged=True)}

    def get_device_weights(self, device_index: int) -> WeightArrays:
        """Return the unsplit model with one device's own front."""
        return {**self.weights, **self._get_front(device_index).weights}

    def train_until(self, token_count: int, site: str | None = None) -> None:
        """Run rounds until at least token_count tokens are trained on, or every device is idle.

        If site is given, only its devices take steps.
        """
        while self.token_count < token_count and (steps := self._propose_steps(site)):
            self._train_round(steps)

    def close(self) -> None:
        self._rehearsal.close()
        self._engine.close()

    def _derive_next_seed(self, device_index: int) -> int:
        return derive_seed(f"comparison-{self._seed}", device_index, len(self.acked_steps[device_index]) + 1)

    def _get_front(self, device_index: int) -> Front:
        if self._settings.device.step_ratio == 0 or not self.acked_steps[device_index]:
            return self._base_front
        front = self._cached_fronts.get(device_index) or Front(
            self._manifest, self._runtime.base_weights_file
        )
        front.apply_steps(self.acked_steps[device_index][front.step_count :])
        if device_index * front.flat_weights.nbytes < _FRONT_CACHE_BYTES:
            self._cached_fronts[device_index] = front
        return front

    def _propose_steps(self, site: str | None) -> dict[int, PackedStep]:
        training = self._settings.training
        budget = training.get_token_budget()
        remaining_token_count = min(max(1, budget // training.min_round_count), budget - self.token_count)
        active_indexes = [
            index
            for index, packer in enumerate(self._packers)
            if site in (None, self._device_sites[index]) and packer.has_notes
        ]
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

    def _generate_payloads(self) -> list[StepPayload]:
        rehearsal, payloads = self._rehearsal, []
        rehearsal.update_counts(self.site_token_counts)
        if rehearsal.needs_teacher:
            average = self._engine.copy_weights(is_averaged=True)
            rehearsal.add_teacher(self.totals.update_count, average)
        while rehearsal.due_token_count > 0:
            payloads.append(rehearsal.take_step()[1])
            self.site_token_counts[REHEARSAL_SITE] += payloads[-1].token_count
        return payloads

    def _compute_payload(self, device_index: int, step: PackedStep) -> StepPayload:
        front = self._get_front(device_index)
        return self._runtime.compute_payload(front, step, self._derive_next_seed(device_index))

    def _train_round(self, steps: dict[int, PackedStep]) -> None:
        payloads = self._engine.workers.run_tasks(
            lambda index: self._compute_payload(index, steps[index]), steps
        )
        payloads += self._generate_payloads()
        token_count = sum(payload.token_count for payload in payloads)
        previous_step_numbers = [self._last_step_numbers.get(index, 0) for index in steps]
        training = self._settings.training
        progress = build_round_progress(
            training.schedule, self.totals, training.get_token_budget(), token_count, previous_step_numbers
        )
        scores = self._engine.train_round(payloads, progress)
        for offset, (index, step) in enumerate(steps.items()):
            sign = self._sign_rng.choice((-1, 1)) if self._sign_rng else 1
            self.acked_steps[index].append((self._derive_next_seed(index), sign * scores[offset].scalar))
            self._packers[index].record_passes(step.note_keys)
            self._last_step_numbers[index] = self.totals.step_count + offset + 1
            self.site_token_counts[self._device_sites[index]] += step.token_count
        self.totals.add_round(token_count, previous_step_numbers)
