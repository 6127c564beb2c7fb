"""A model of each newer family, trained by a real device on a running pool and exported."""

import pytest
import torch
import transformers

from splittune.cli.main import main
from splittune.device import Device
from splittune.emulation.pool.local_pool import LocalPool
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.operations.client import OperatorClient
from tests.support.models import SAMPLE_NOTES, save_model_with_bos

NOTE = SAMPLE_NOTES[1]


def compute_transformers_loss(directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    inputs = tokenizer(NOTE + tokenizer.eos_token, return_tensors="pt")
    return model(**inputs, labels=inputs.input_ids).loss.item()


@pytest.mark.parametrize("model_type", ["mistral", "qwen2", "qwen3"])
def test_pool_scores_like_transformers_and_learns(tmp_path, model_type):
    source = save_model_with_bos(tmp_path / "source", model_type, dtype=torch.bfloat16)
    overrides = {
        "device": {"max_passes_per_note": 100, "mean_step_tokens": 4},
        "training": {"linear_round_tokens": 16, "learning_rate": 0.003},
    }
    job = prepare_job(PrepareOptions(model=source, overrides=overrides), tmp_path / "job")

    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        with Device(pool.urls, pool.secrets.issue_credential("a"), tmp_path / "device", [NOTE]) as device:
            device.train(20)
        with OperatorClient(pool.urls, pool.operator_credential) as client:
            losses = client.read_steps(1, 20)["loss"]
        command = ["export", f"--job-directory={job.path}", f"--url={pool.urls[0]}", "--device-id=a"]
        assert main([*command, f"--output-directory={tmp_path / 'model'}"]) == 0

    base_loss = compute_transformers_loss(source)
    assert losses[0] == pytest.approx(base_loss, abs=0.01)
    assert losses[-1] < base_loss - 0.4
    assert compute_transformers_loss(tmp_path / "model") < base_loss - 0.4
