from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch.nn import functional

from splittune.common.errors import InvalidInputError
from splittune.device.replay.front import replay_front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.full_training import FullTraining
from splittune.evaluation.models import load_exported_model
from splittune.evaluation.options import FullTrainingSettings
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.preparation.export import write_model
from splittune.model.scoring import NoteScorer, Score, evaluate_job, load_tokenizer
from splittune.model.weight_arrays import load_base_arrays
from tests.support.jobs import copy_tiny_job


def test_score_is_reproducible_from_the_exported_model(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path / "job", device={"step_ratio": 10})
    texts = PickNoteGenerator().generate_notes(0, 100)
    training = FullTraining(job, texts, 2000, FullTrainingSettings(MatrixOptimizer.ADAMW, 3e-3, 200), seed=0)
    training.train_until(2000)
    back = {name: training.weights[name].detach() for name in load_file(job.back_weights_path)}
    front = replay_front(job.bundle_directory, [(1, 0.5), (2, -1.0)]).weights
    write_model(job, back, tmp_path / "model", front)
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "model")
    notes = [torch.tensor(tokenizer.encode(text + tokenizer.eos_token)) for text in texts]
    with torch.no_grad():
        logits = torch.cat([model(note[None, :-1]).logits[0] for note in notes])
    labels = torch.cat([note[1:] for note in notes])

    for score in (
        evaluate_job(job, texts, back, front),
        Score.from_totals(load_exported_model(str(tmp_path / "model")).score_texts(texts)),
    ):
        assert score.token_count == len(labels)
        assert score.loss == pytest.approx(functional.cross_entropy(logits, labels).item(), rel=1e-5)
        assert score.accuracy == pytest.approx(100 * (logits.argmax(1) == labels).double().mean().item())
        assert score.accuracy > 0


def test_every_token_of_a_note_longer_than_the_context_is_scored(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path / "job")
    text = "aisle 7 " * job.load_settings().architecture.max_position_count

    assert evaluate_job(job, [text]).token_count == len(load_tokenizer(job).encode_text(text)) + 1


def test_totals_do_not_depend_on_the_thread_count(tmp_path: Path) -> None:
    job, texts = copy_tiny_job(tmp_path / "job"), PickNoteGenerator().generate_notes(0, 200)

    serial_totals, parallel_totals = (
        NoteScorer.from_job(job, texts, thread_count).compute_totals(load_base_arrays(job))
        for thread_count in (1, 4)
    )

    assert serial_totals[:, 2].sum() > 4 * 512  # Every thread has a batch.
    assert parallel_totals.tolist() == serial_totals.tolist()


def test_empty_text_list_is_rejected(tmp_path: Path) -> None:
    with pytest.raises(InvalidInputError, match="note_count=0"):
        evaluate_job(copy_tiny_job(tmp_path / "job"), [])
