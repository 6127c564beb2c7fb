"""Train one device on generated notes against a fixed back, and print one JSON line per evaluation.

Uses the production packer, front graph, engine and replay, unless an option of `variants.py` is given.
Scores are [loss, accuracy] on the device's held-out notes with the back `trained` (`own`) and with the
back `later` (`later`), and on other devices' notes (`others`).
"""

import argparse
import json
import random
from contextlib import closing
from pathlib import Path

import numpy as np
import torch
import variants

from splittune.device.passes.packer import NotePacker
from splittune.device.replay.front import Front
from splittune.device.runtime import FrontRuntime
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer
from splittune.protocol.identifiers import derive_seed

EVALUATED_STEP_COUNTS = {2000, 8000, 16000, 32000, 40000}
NOTES_PER_STEP = 4  # Above the mean, so that no note is used twice.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backs_directory", type=Path, help="the output of train_backs.py")
    parser.add_argument("settings", nargs="*", metavar="NAME=VALUE", help="a [device] setting")
    parser.add_argument("--device", type=int, default=3, help="the generator's device index")
    parser.add_argument("--steps", type=int, default=8000)
    parser.add_argument("--later-steps", type=int, nargs="+", default=[], help="further runs against `later`")
    parser.add_argument("--notes", type=int, help="the device's note count; by default none repeats")
    parser.add_argument("--pool", type=json.loads, default={}, help="[pool] settings, as a JSON object")
    parser.add_argument("--random-signs", action="store_true")
    parser.add_argument("--label", default="default", help="copied to the output")
    variants.add_arguments(parser)
    return parser.parse_args()


def main() -> None:
    arguments, generator = parse_arguments(), PickNoteGenerator()
    torch.set_num_threads(1)
    job, later_path = JobDirectory(arguments.backs_directory / "trained"), arguments.backs_directory / "later"
    overrides = {name: json.loads(value) for name, value in (text.split("=") for text in arguments.settings)}
    settings = apply_overrides(job.load_settings(), {"device": overrides, "pool": arguments.pool})
    runtime = FrontRuntime(job.bundle_directory)
    runtime.manifest = settings.build_manifest()
    variants.install_variants(arguments, runtime.manifest)
    front = Front(runtime.manifest, runtime.base_weights_path)
    note_count = arguments.notes or NOTES_PER_STEP * (arguments.steps + sum(arguments.later_steps))
    texts = generator.generate_notes(arguments.device, note_count, "device")
    packer = NotePacker(runtime.tokenizer, settings.device, texts)

    weights = load_base_weights(job)
    own_scorer = NoteScorer.from_job(job, generator.generate_notes(arguments.device, 400, "heldout"))
    other_texts = [generator.generate_notes(index, 1, "heldout")[0] for index in range(200)]
    cases = {"own": (own_scorer, weights), "others": (NoteScorer.from_job(job, other_texts), weights)}
    if later_path.exists():
        cases["later"] = own_scorer, load_base_weights(JobDirectory(later_path))
    front_weights = {name: torch.from_numpy(view) for name, view in front.weights.items()}
    sign_rng, max_activation = random.Random(arguments.device), 0.0

    def print_scores() -> None:
        row = {"label": arguments.label, "device": arguments.device, "step_count": front.step_count}
        for name, (scorer, model_weights) in cases.items():
            score = scorer.compute_score(model_weights | front_weights)
            row[name] = [round(score.loss, 3), round(score.accuracy, 2)]
        print(json.dumps(row | {"max_activation": round(max_activation, 1)}), flush=True)

    def train_steps(model_weights: dict[str, torch.Tensor], step_count: int) -> None:
        nonlocal max_activation
        first_step_count = front.step_count
        with closing(Engine(EngineSettings.from_job(settings, 1), model_weights)) as engine:
            for sequence in range(first_step_count + 1, first_step_count + step_count + 1):
                seed = derive_seed("fixed-back", arguments.device, sequence)
                if (step := packer.pack_step(seed)) is None:
                    break
                if front.step_count in EVALUATED_STEP_COUNTS - {first_step_count}:
                    print_scores()
                payload = runtime.compute_payload(front, step, seed)
                activations = np.frombuffer(payload.plus + payload.minus, "<f2").astype(np.float32)
                max_activation = max(max_activation, float(np.abs(activations).max()))
                [score] = engine.compute_steps([payload], lambda tile_index, gradient: None)
                front.apply_step(
                    seed, score.scalar * (sign_rng.choice((-1, 1)) if arguments.random_signs else 1)
                )
                packer.record_passes(step.note_keys)
        print_scores()

    print_scores()
    train_steps(weights, arguments.steps)
    for step_count in arguments.later_steps:
        train_steps(cases["later"][1], step_count)


if __name__ == "__main__":
    main()
