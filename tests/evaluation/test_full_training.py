from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from torch.nn import functional

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.full_training import FullTraining, apply_muon_step
from splittune.evaluation.options import FullTrainingSettings
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, load_tokenizer
from splittune.model.transformer import predict_segments
from tests.support.jobs import copy_tiny_job


@pytest.mark.parametrize("shape", [(48, 16), (16, 48)])
def test_muon_step_matches_pytorch(shape: tuple[int, int]) -> None:
    generator = torch.Generator().manual_seed(0)
    weight, expected, momentum = torch.zeros(shape), torch.zeros(shape), torch.zeros(shape)
    reference = torch.optim.Muon(
        [expected], 0.1, weight_decay=0, momentum=0.9, adjust_lr_fn="match_rms_adamw"
    )

    for _ in range(4):
        weight.grad = torch.randn(shape, generator=generator)
        expected.grad = weight.grad.clone()
        reference.step()
        apply_muon_step(weight, momentum, 0.1, torch.float32)

    assert (weight - expected).norm() < 0.05 * expected.norm()  # The reference computes in bfloat16.


@pytest.mark.parametrize("optimizer", MatrixOptimizer)
def test_training_changes_every_weight_and_lowers_the_loss(
    tmp_path: Path, optimizer: MatrixOptimizer
) -> None:
    job = copy_tiny_job(tmp_path)
    texts = PickNoteGenerator().generate_notes(0, 50)
    base_weights, scorer = load_base_weights(job), NoteScorer.from_job(job, texts)
    training = FullTraining(job, texts, 4000, FullTrainingSettings(optimizer, 1e-2, 200), seed=0)

    training.train_until(4000)

    assert 4000 <= training.token_count < 4200
    assert not any(torch.equal(weight, training.weights[name]) for name, weight in base_weights.items())
    assert scorer.compute_score(training.weights).loss < scorer.compute_score(base_weights).loss - 0.5


@pytest.mark.parametrize("uses_executor", [False, True])
def test_gradients_equal_those_of_the_whole_batch(tmp_path: Path, uses_executor: bool) -> None:
    job = copy_tiny_job(tmp_path, pool={"precision": "float32"})
    texts, tokenizer = PickNoteGenerator().sample_notes(10, 15), load_tokenizer(job)
    segments = [segment for text in texts for segment in tokenizer.encode_segments(text, 256)]
    assert sum(map(len, segments)) > 4096  # Several microbatches.
    leaves = {name: weight.requires_grad_() for name, weight in load_base_weights(job).items()}
    logits, labels = predict_segments(job.load_settings().architecture, leaves, segments)
    functional.cross_entropy(logits, labels).backward()

    with ThreadPoolExecutor(2) as executor:
        settings = FullTrainingSettings(MatrixOptimizer.MUON, 1e-2, 200)
        training = FullTraining(job, texts, 4000, settings, 0, executor if uses_executor else None)
        training.compute_gradients(segments, 1 / len(labels))

    for name, leaf in leaves.items():
        torch.testing.assert_close(training.parameters[name].grad, leaf.grad, rtol=1e-3, atol=1e-6)
