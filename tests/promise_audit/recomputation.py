"""Follows each step from its upload to the weights that clients read.

Upload -> scalar and gradient -> optimizer state and update -> live weights -> average -> checkpoint, export.
The first two links are recomputed for each sampled round, and the others bit for bit for every version.
splittune supplies the tiles' coordinates and the text of rehearsal steps. Its engine also scores each step
again, because rounding can hide a scalar's version from any other implementation.
"""

import copy
import math
import struct
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import torch
from safetensors.torch import load_file
from torch import Tensor

from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.rehearsal.teacher import load_step_generator
from splittune.engine.scheduler import RoundControl
from splittune.engine.tiles import VECTORS_NAME, TiledTensors, build_tiles
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.protocol.messages import StepPayload
from tests.promise_audit.completions import check_completion
from tests.promise_audit.encodings import (
    decode_matrices,
    is_compressed,
    measure_compression_errors,
    split_update,
)
from tests.promise_audit.findings import Findings
from tests.promise_audit.front import Bundle, digest_tensors, is_generated
from tests.promise_audit.recorder import Exchange, Record
from tests.promise_audit.sampling import LARGE_ROUND_TOKEN_COUNT, is_recomputed
from tests.promise_audit.transformer import Back, compute_adam_step, compute_muon_step

# A gradient's multiplicity is an integer, so an estimate within 0.5 of 1 excludes a lost or doubled one.
_MULTIPLICITY_TOLERANCE = 0.5
_UPDATE_TOLERANCE = 0.25  # Relative. Rounding to int4 alone gives about 0.11.
_STATE_TOLERANCE = 1 / 126  # Relative to the row's largest value: one int8 step.
_COMPRESSED_UPDATE_TOLERANCE = 0.5  # Relative. Four levels alone give about 0.35, and no update gives 1.
COMPRESSED_STATE_TOLERANCE = 0.5  # Root mean square, in distances between levels. Rounding alone gives 0.29.
# Of the momentum's norm. If the low-rank part holds nearly all of a momentum, the levels are so close that
# clipping and rounding dominate the state's errors, so those count in at least this distance (journal/1408).
MIN_STATE_DISTANCE_FRACTION = 0.005
# Of `measure_compression_errors`, whose levels and scales exclude the rounding (journal/0373).
ENCODING_TOLERANCES = {"update": 0.05, "optimizer state": 0.01}
_FLOAT32_TOLERANCES = {"loss": 1e-5, "scalar": 2e-3}
_DEFAULT_TOLERANCES = {"loss": 0.05}  # The scalars' correlation is checked instead.
_MIN_SCALAR_CORRELATION = 0.98  # See "Precision" in docs/guarantees.md.
_CONTROL_INTERVAL_VERSIONS = 12
_DECAYS_PER_HORIZON = 1024
_MIN_GRADIENT_NORM = 1e-12  # As in the optimizer.


def estimate_multiplicities(terms: Tensor, total: Tensor) -> list[float]:
    """Return the least-squares coefficients of the rows of terms in total."""
    terms = terms.double()
    return torch.linalg.solve(terms @ terms.T, terms @ total.flatten().double()).tolist()


def check_scalar_correlation(findings: Findings) -> None:
    error = 1 - np.corrcoef(np.array(findings.scalar_pairs).T)[0, 1]
    findings.add_error("P2 one minus the scalars' correlation", error, 1 - _MIN_SCALAR_CORRELATION, None)


class RoundChecker:
    def __init__(self, job: dict, directory: Path, record: Record, findings: Findings) -> None:
        self._job, self._directory, self._record, self._findings = job, directory, record, findings
        self._settings = dict(job["training"])
        self._setting_values: dict[str, float] = {}  # Those that an operator has changed, by full name.
        self._is_float32 = job["pool"]["precision"] == "float32"
        has_bfloat16 = "avx512_bf16" in Path("/proc/cpuinfo").read_text()
        self._muon_dtype = torch.bfloat16 if has_bfloat16 and not self._is_float32 else torch.float32
        self._job_directory = JobDirectory(directory / "job")
        architecture = self._job_directory.load_settings().architecture
        self._tiles = build_tiles(architecture, job["cut_layer"])
        self._matrix_tiles = defaultdict(list)
        for index, tile in enumerate(self._tiles):
            self._matrix_tiles[tile.matrix_name].append(index)
        # The pool clips the gradient of saturated attention, which changes those of all earlier matrices.
        self._final_matrix_names = {"head.weight"} | {
            f"blocks.{architecture.layer_count - 1}.{name}.weight"
            for name in ("attention_output", "mlp_input", "mlp_output")
        }
        shapes = architecture.get_back_shapes(job["cut_layer"])
        self._base, self._previous, self._live, self._average = (
            TiledTensors(
                shapes,
                {
                    name: value.clone()
                    for name, value in load_file(directory / "job/back.safetensors").items()
                },
            )
            for _ in range(4)
        )
        # The next two lists are indexed by a step's version_lag.
        self._weights = [
            {name: torch.from_numpy(array) for name, array in tensors.by_name.items()}
            for tensors in (self._live, self._previous)
        ]
        self._engines = [load_engine(self._job_directory, 1) for _ in range(2)]
        self._back = Back(job, Bundle(directory / "job/bundle"), self._weights[0])
        self._teachers: dict[int, dict] = {}  # Averaged weights by version.
        self._generated_payloads: dict[tuple[int, int], list] = {}
        self._token_count = 0
        self._update_count = 0
        self._last_updates = [b""] * len(self._tiles)  # They hold the optimizer state.
        self._has_previous_update = False  # Whether the previous round had steps.

    def check_rounds(
        self, steps: np.ndarray, final_version: dict, shard_index: int, shard_count: int
    ) -> None:
        """Replay every version, and check one in shard_count of the reads and of the sampled rounds."""
        interval = self._record.sample_interval
        reads = [item for item in self._record.exchanges if "digests" in item.response][
            shard_index::shard_count
        ]
        completions = defaultdict(list)  # By version.
        for item in self._record.exchanges[shard_index::shard_count]:
            if item.response.get("type") == "candidates":
                completions[item.response["version"]].append(item)
        generated = steps[is_generated(steps)]
        teacher_versions = {int.from_bytes(key[:4], "little") for key in generated["payload_hash"].tolist()}
        parent_versions = steps["scored_version"] + steps["version_lag"]
        stale_versions = set(steps["scored_version"][steps["version_lag"] > 0].tolist())
        reverts = {item["version"]: item["checkpoint_version"] for item in final_version["reverts"]}
        saved_weights = {}  # The live and the averaged matrices, by version.
        for version in range(final_version["version"] + 1):
            if version in reverts:
                self._restore_weights(saved_weights[reverts[version]])
            if version in reverts.values():
                saved_weights[version] = copy.deepcopy([self._live.matrices, self._average.matrices])
            for change in final_version["setting_changes"]:
                if change["version"] == version:
                    name, value = change["name"], change["value"]
                    self._setting_values[name] = self._settings[name.removeprefix("training.")] = value
            self._check_reads([item for item in reads if item.response["version"] == version])
            for item in completions[version]:
                tensors = self._live if item.request["weights"] == "live" else self._average
                check_completion(self._back, tensors.by_name, item, self._findings)
            if version in teacher_versions:
                self._teachers[version] = {
                    name: value.copy() for name, value in self._average.by_name.items()
                }
            if version == final_version["version"]:
                break
            round_steps = steps[parent_versions == version]
            plan, features, tiles = self._load_round(version + 1)
            assert len(tiles) == len(self._tiles) * bool(len(round_steps)), (
                f"{version=} has {len(tiles)} updates"
            )
            if token_count := int(round_steps["token_count"].sum()):
                self._token_count += token_count
                self._update_count += 1
                is_in_shard = sum(divmod(version + 1, interval)) % shard_count == shard_index
                if is_in_shard and is_recomputed(version + 1, token_count, interval):
                    self._check_duties(version, plan, features, round_steps)
                    self._check_round(version, round_steps, tiles)
            for name, matrix in self._live.matrices.items() if version in stale_versions else ():
                self._previous.matrices[name][:] = matrix
            if len(round_steps):
                self._apply_updates(tiles, token_count)
            self._has_previous_update = bool(len(round_steps))
        for engine in self._engines:
            engine.close()

    def _restore_weights(self, saved_matrices: list[dict]) -> None:
        for tensors, matrices in zip((self._live, self._average), saved_matrices, strict=True):
            for name, matrix in matrices.items():
                tensors.matrices[name][:] = matrix
        self._last_updates = [b""] * len(self._tiles)
        self._findings.counts["Coverage: replays of a revert"] += 1

    def _check_reads(self, reads: list[Exchange]) -> None:
        for kind, tensors in (("live", self._live), ("average", self._average)) if reads else ():
            digest = digest_tensors(tensors.by_name)
            for read in (item for item in reads if kind in item.response["digests"]):
                name = f"P1, P4 {read.path} has the {kind} weights of every round, bit for bit"
                self._findings.add_result(name, read.response["digests"][kind] == digest, read)

    def _load_round(self, version: int) -> tuple[dict, set[str], list[dict]]:
        """Return the last attempt's plan, features and tiles. No later epoch attempts a committed version."""
        directory = self._directory / f"observed/{version}"

        def load_file(name: str) -> dict:
            return msgspec.msgpack.decode((directory / name).read_bytes())

        epoch = max(int(path.name.partition("-")[0]) for path in directory.glob("*.result"))
        results = [load_file(path.name) for path in directory.glob(f"{epoch}-*.result")]
        checksums = results[0]["checksums"]
        is_equal = all(result["checksums"] == checksums for result in results)
        self._findings.add_result("P1 all members log the same updates", is_equal, version)
        features = {feature for result in results for feature in result["features"]}
        return load_file(f"{epoch}.plan"), features, [load_file(f"{checksum}.tile") for checksum in checksums]

    def _check_duties(self, version: int, plan: dict, features: set[str], steps: np.ndarray) -> None:
        findings = self._findings
        if stale_token_count := int(steps["token_count"][steps["version_lag"] > 0].sum()):
            features.add("with steps of the previous version")
            is_valid = steps["version_lag"].max() == 1 and 3 * stale_token_count <= steps["token_count"].sum()
            findings.add_result("A third of a round at most is from the previous version", is_valid, version)
        features |= {f"with demotion={level}" for level, ranks in plan["demoted_ranks"].items() if ranks}
        if len(plan["ranks"]) < plan["member_count"]:
            features.add("that left out a member")
        for feature in features:
            findings.counts[f"Coverage: recomputed rounds {feature}"] += 1
        is_valid = {*steps["member_rank"].tolist(), *plan["owners"]} <= set(plan["ranks"])
        findings.add_result("A member that is left out has no step and no tile", is_valid, version)
        if demoted_ranks := set(plan["demoted_ranks"]["NO_TILES"]):
            is_valid = len(demoted_ranks) <= max(1, plan["member_count"] // 4) and demoted_ranks.isdisjoint(
                plan["owners"]
            )
            findings.add_result("One member in 4 is demoted at most, and loses its tiles", is_valid, version)

    def _compute_average_fraction(self, start_token_count: int, stop_token_count: int) -> float:
        if not start_token_count:
            return 1
        exponent, window = self._settings["average_power"] + 1, self._settings["average_window_tokens"]
        start_count, stop_count = (
            1024
            * (
                exponent * math.log(min(count, exponent * window))
                + max(count - exponent * window, 0) / window
            )
            for count in (start_token_count, stop_token_count)
        )
        is_interval_complete = int(stop_count) > int(start_count)
        return -math.expm1(-max(stop_count - start_count, is_interval_complete) / 1024)

    def _apply_updates(self, tiles: list[dict], token_count: int) -> None:
        horizon = self._settings["horizon_tokens"]
        fraction = self._compute_average_fraction(self._token_count - token_count, self._token_count)
        interval = math.ceil(horizon / _DECAYS_PER_HORIZON)
        decay_count = self._token_count // interval - (self._token_count - token_count) // interval
        decay_fraction = np.float32(1 - math.exp(-decay_count * interval / horizon))
        if decay_count and self._token_count > horizon:
            self._findings.counts["Coverage: replays of a weight decay past the horizon"] += 1
        for index, tile in enumerate(self._tiles):
            live, average = self._live.get_tile(tile), self._average.get_tile(tile)
            if decay_count:
                live += (self._base.get_tile(tile) - live) * decay_fraction
            self._last_updates[index] = tiles[index]["update"]
            live += decode_matrices(split_update(tiles[index]["update"])[0], tile.shape)[0].numpy()
            average[:] = live if fraction == 1 else average + (live - average) * np.float32(fraction)

    def _get_payload(self, step: np.void) -> dict:
        key = step["payload_hash"].tobytes()
        if not is_generated(step):
            return self._record.payloads[key]
        version, seed, index = struct.unpack("<IQI", key)
        if (version, seed) not in self._generated_payloads:
            generate_batch = load_step_generator(self._job_directory, self._teachers[version])
            self._generated_payloads[version, seed] = generate_batch(seed)
        self._findings.counts["Coverage: recomputed rehearsal steps"] += 1
        return msgspec.structs.asdict(self._generated_payloads[version, seed][index])

    def _check_round(self, version: int, steps: np.ndarray, tiles: list[dict]) -> None:
        self._load_weights(self._engines[0], self._live)
        gradients = [
            [decode_matrices(buffer, tile.shape)[0] for buffer in tiles[index]["gradients"]]
            for index, tile in enumerate(self._tiles)
        ]
        ranks = np.unique(steps["member_rank"])
        for rank, member_gradients in zip(ranks, zip(*gradients, strict=True), strict=True):
            self._check_member_gradients(version, steps[steps["member_rank"] == rank], member_gradients)
        for index, tile_gradients in enumerate(gradients):
            self._check_update(index, sum(tile_gradients), tiles[index], steps)
        token_count = int(steps["token_count"].sum())
        progress = RoundProgress(
            round_token_count=token_count,
            trained_token_count=self._token_count - token_count,
            token_budget=1,  # The default schedule reads none.
            update_count=self._update_count - 1,
            setting_values=self._setting_values,
        )
        for index, tile in enumerate(tiles):
            update = self._engines[0].compute_update(
                index, tile["gradients"], self._last_updates[index], progress
            )
            name = "P1 update has the bits of the same rounds without a failure"
            self._findings.add_result(name, update == tile["update"], (version, index))

    def _load_weights(self, engine: Engine, tensors: TiledTensors) -> None:
        for index, tile in enumerate(self._tiles):
            engine.import_tile(index, tensors.get_tile(tile).tobytes())

    def _check_member_gradients(self, version: int, steps: np.ndarray, observed: tuple[Tensor, ...]) -> None:
        """observed has each tile's gradient, as its owner received it from the member that computed steps.

        In int8 only the head's gradient is accurate enough to separate steps with similar notes.
        """
        if stale_count := int(steps["version_lag"].sum()):
            self._load_weights(self._engines[1], self._previous)
        indexes = [
            index
            for index, tile in enumerate(self._tiles)
            if self._is_float32 or tile.matrix_name == "head.weight"
        ]
        totals, terms, counts = [0] * len(self._tiles), {}, Counter()
        plain_totals, payloads = totals, list(map(self._get_payload, steps))
        for step, payload in zip(steps, payloads, strict=True):
            self._check_scalar(step, payload)
            parts = self._compute_tile_gradients(step, payload, uses_clipping=False)
            plain_totals = [total + part for total, part in zip(plain_totals, parts, strict=True)]
            parts = self._compute_tile_gradients(step, payload, uses_clipping=True)
            totals = [total + part for total, part in zip(totals, parts, strict=True)]
            # Steps with equal text, such as the passes of rehearsal, have almost the same gradient.
            key = payload["labels"]
            terms[key] = terms.get(key, 0) + torch.cat([parts[index] for index in indexes])
            counts[key] += 1

        def estimate_step_errors(gradients: Sequence[Tensor]) -> list[float]:
            target = torch.cat([gradients[index].flatten() for index in indexes])
            values = estimate_multiplicities(torch.stack([*terms.values()]), target)
            return [abs(value - 1) * counts[key] for key, value in zip(terms, values, strict=True)]

        for error in estimate_step_errors(observed):
            name = "P1 a member's gradient has each step once"
            self._findings.add_error(name, error, _MULTIPLICITY_TOLERANCE, version)
        # The regression has no term for a step that a late member dropped, so it could miss that gradient.
        is_equal = all(map(torch.equal, observed, self._compute_engine_gradients(payloads, stale_count)))
        self._findings.add_result("P1 the engine gives the same gradient for those steps", is_equal, version)
        is_large = steps["token_count"].sum() >= LARGE_ROUND_TOKEN_COUNT
        self._findings.counts["Coverage: recomputed large batches"] += int(is_large)
        if (is_large or (version + 1) % _CONTROL_INTERVAL_VERSIONS == 0) and not stale_count:
            self._findings.counts["Coverage: controls with large batches"] += int(is_large)
            shortest, *others = sorted(payloads, key=lambda payload: len(payload["labels"]))
            for altered in filter(None, (others, [shortest, shortest, *others])):
                error = max(estimate_step_errors(self._compute_engine_gradients(altered)))
                name = "Control: a lost or doubled gradient is found"
                self._findings.samples[name].append(error)
                self._findings.add_result(name, error > _MULTIPLICITY_TOLERANCE, (error, version))
        for matrix_name, matrix_indexes in self._matrix_tiles.items():
            expected, plain, actual = (
                torch.cat([parts[index].flatten() for index in matrix_indexes])
                for parts in (totals, plain_totals, observed)
            )
            [value] = estimate_multiplicities(expected[None], actual)
            name = "P1 each matrix has each member's gradient once"
            self._findings.add_error(name, abs(value - 1), _MULTIPLICITY_TOLERANCE, (version, matrix_name))
            if matrix_name in self._final_matrix_names:
                [value] = estimate_multiplicities(plain[None], actual)
                name = "P1 each matrix after the last attention has plain autograd's gradient once"
                self._findings.add_error(
                    name, abs(value - 1), _MULTIPLICITY_TOLERANCE, (version, matrix_name)
                )

    def _compute_tile_gradients(self, step: np.void, payload: dict, *, uses_clipping: bool) -> list[Tensor]:
        weights = self._weights[step["version_lag"]]
        gradients = self._back.compute_gradients(weights, payload, uses_clipping=uses_clipping)
        gradients[VECTORS_NAME] = torch.cat([value for value in gradients.values() if value.ndim == 1])[None]
        return [gradients[tile.matrix_name][tile.rows, tile.columns].flatten() for tile in self._tiles]

    def _compute_engine_gradients(self, payloads: list[dict], stale_count: int = 0) -> list[Tensor]:
        """The first stale_count steps use the weights of the previous version."""
        engine, batch, buffers = self._engines[0], msgspec.convert(payloads, list[StepPayload]), {}
        control = RoundControl()
        if stale_count and self._has_previous_update:
            engine, control = self._engines[1], RoundControl(version=1, max_stale_step_count=stale_count)
            engine.compute_steps(batch[:1], lambda *_: None)  # It packs the previous version.
            for index, update in enumerate(self._last_updates):
                engine.store.stage_update(1, index, update)
        engine.compute_steps(batch, buffers.__setitem__, control)
        engine.store.discard_staged(0)
        return [
            decode_matrices(bytes(buffers[index]), tile.shape)[0] for index, tile in enumerate(self._tiles)
        ]

    def _check_scalar(self, step: np.void, payload: dict) -> None:
        plus, minus = (
            float(
                self._back.compute_losses(self._weights[step["version_lag"]], payload, index).double().mean()
            )
            for index in (0, 1)
        )
        expected = {"loss": plus, "scalar": (plus - minus) / (2 * self._job["device"]["epsilon"])}
        self._findings.scalar_pairs.append((expected["scalar"], step["scalar"]))
        [score] = self._engines[step["version_lag"]].compute_steps(
            [msgspec.convert(payload, StepPayload)], lambda *_: None
        )
        is_equal = (score.scalar, score.loss) == (step["scalar"], step["loss"])
        self._findings.add_result("P2 the engine gives the same bits at that version", is_equal, step)
        for name, tolerance in (_FLOAT32_TOLERANCES if self._is_float32 else _DEFAULT_TOLERANCES).items():
            error = abs(expected[name] - float(step[name]))
            self._findings.add_error(f"P2 {name} equals its recomputation", error, tolerance, step)

    def _check_encoding(self, kind: str, errors: dict[str, float], evidence: object) -> None:
        for part in ("levels", "scales"):
            name = f"P1 a compressed {kind} has the expected {part}"
            self._findings.add_error(name, errors[part], ENCODING_TOLERANCES[kind], evidence)

    def _check_update(self, index: int, gradient: Tensor, observed: dict, steps: np.ndarray) -> None:
        """It must continue from the previous round's optimizer state, whatever failed in between."""
        _, state = split_update(self._last_updates[index])
        observed_matrix, observed_state = split_update(observed["update"])
        tile, settings, token_count = self._tiles[index], self._settings, int(steps["token_count"].sum())
        self._findings.add_result("P1 every tile has a gradient", bool(gradient.any()), index)
        gradient = gradient * (math.sqrt(token_count) / (gradient.norm() + _MIN_GRADIENT_NORM))
        moments = decode_matrices(state, tile.shape) or [torch.zeros(1)] * 2
        if tile.matrix_name == VECTORS_NAME:
            update, moments = compute_adam_step(settings, gradient, moments, self._update_count)
        else:
            is_head = tile.matrix_name == "head.weight"
            update, moments = compute_muon_step(
                settings, is_head, gradient, moments[0], token_count, self._muon_dtype
            )
        update[tile.key_rows.start : tile.key_rows.stop] *= settings["key_learning_rate_fraction"]
        whole_token_count = max(token_count, settings["linear_round_tokens"])
        job_token_count = min(self._token_count, settings["horizon_tokens"])
        reference_token_count = settings["reference_round_tokens"] * math.sqrt(job_token_count / 1e6)
        update *= min(job_token_count / (4 * whole_token_count), 1) * token_count / whole_token_count
        update *= math.sqrt(min(whole_token_count / reference_token_count, 1))
        evidence = int(steps["scored_version"][-1]), index, token_count
        error = float((decode_matrices(observed_matrix, tile.shape)[0] - update).norm() / update.norm())
        if is_compressed(observed_matrix):
            name = "P1 a compressed update is one optimizer step"
            self._findings.add_error(name, error, _COMPRESSED_UPDATE_TOLERANCE, evidence)
            self._check_encoding("update", measure_compression_errors(observed_matrix, update), evidence)
        else:
            self._findings.add_error("P1 update is one optimizer step", error, _UPDATE_TOLERANCE, evidence)
        if is_compressed(observed_state):
            errors = measure_compression_errors(observed_state, moments[0], MIN_STATE_DISTANCE_FRACTION)
            name = "P1 a compressed optimizer state continues"
            self._findings.add_error(name, errors["values"], COMPRESSED_STATE_TOLERANCE, evidence)
            self._check_encoding("optimizer state", errors, evidence)
            return
        for expected, actual in zip(moments, decode_matrices(observed_state, tile.shape), strict=True):
            error = float(((actual - expected).abs().amax(1) / (expected.abs().amax(1) + 1e-20)).max())
            name = "P1 the optimizer state continues"
            self._findings.add_error(name, error, _STATE_TOLERANCE, evidence)
