"""Train the backs against which `fixed_back.py` runs, on generated notes with frozen fronts.

Writes two jobs: `trained`, and `later`, which continues it for the same budget on new notes.
With --full, runs ordinary full training on the notes of `trained` instead, and prints devices' scores.
"""

import argparse
import json
import shutil
from contextlib import closing
from pathlib import Path

import torch
from safetensors.torch import save_file

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.full_training import FullTraining
from splittune.evaluation.options import FullTrainingSettings
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.checksums import write_checksums
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.scoring import NoteScorer

TOKENS_PER_NOTE = 10  # Below the mean, so that few notes are used twice.


def train_back(job: JobDirectory, texts: list[list[str]], path: Path, thread_count: int) -> JobDirectory:
    settings = apply_overrides(job.load_settings(), {"device": {"step_ratio": 0}})
    training = ServiceTraining(job, settings, texts, round_step_count=64, seed=0, thread_count=thread_count)
    with closing(training):
        training.train_until(settings.training.token_budget)
    result = JobDirectory(Path(shutil.copytree(job.back_weights_path.parent, path)))
    names = settings.architecture.get_back_shapes(settings.cut_layer)
    save_file({name: torch.tensor(training.weights[name]) for name in names}, result.back_weights_path)
    write_checksums(result)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-70m")
    parser.add_argument("--devices", type=int, default=500)
    parser.add_argument("--token-budget", type=int, default=600_000)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--full", type=float, metavar="LEARNING_RATE")
    parser.add_argument("--skip-later", action="store_true")
    arguments = parser.parse_args()
    directory, budget, generator = arguments.output_directory, arguments.token_budget, PickNoteGenerator()
    note_count = budget // TOKENS_PER_NOTE // arguments.devices
    texts, later_texts = (
        [generator.generate_notes(index, note_count, split) for index in range(arguments.devices)]
        for split in ("train", "later")
    )
    options = PrepareOptions(
        model=arguments.model,
        vocabulary_size=4096,
        texts=generator.sample_notes(),
        overrides={"training": {"token_budget": budget}},
    )
    base = prepare_job(options, directory / "base")
    if arguments.full:
        torch.set_num_threads(arguments.threads)
        settings = FullTrainingSettings(MatrixOptimizer.MUON, arguments.full, 2048)
        full = FullTraining(base, [text for notes in texts for text in notes], budget, settings, seed=0)
        full.train_until(budget)
        for index in range(11):
            split = "validation" if index < 3 else "heldout"
            scorer = NoteScorer.from_job(base, generator.generate_notes(index, 400, split))
            score = scorer.compute_score(full.weights)
            label = f"full training, {arguments.devices} devices, learning rate {arguments.full:g}, {split}"
            own = [round(score.loss, 3), round(score.accuracy, 2)]
            print(json.dumps({"label": label, "device": index, "step_count": 0, "own": own}))
        return
    trained = train_back(base, texts, directory / "trained", arguments.threads)
    if not arguments.skip_later:
        train_back(trained, later_texts, directory / "later", arguments.threads)


if __name__ == "__main__":
    main()
