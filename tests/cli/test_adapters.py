"""`prepare --adapter-rank`, and a real device on the resulting pool."""

import json

import peft
import pytest
import torch
import transformers

from splittune.cli.main import main
from splittune.device import Device
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory
from tests.support.models import SAMPLE_NOTES, build_model, save_model

NOTE = SAMPLE_NOTES[1]


def test_pool_learns_a_note_completes_it_and_exports_it(tmp_path, capsys):
    source, job = save_model(build_model(), tmp_path / "source"), JobDirectory(tmp_path / "job")
    settings = [
        "device.max_passes_per_note=1000",
        "device.mean_step_tokens=4",
        "pool.min_round_seconds=0.001",
    ]
    settings += ["training.linear_round_tokens=16", "training.reference_round_tokens=1"]
    settings += ["training.learning_rate=0.01", "training.head_learning_rate=0.01"]
    command = ["prepare", f"--model={source}", f"--job-directory={job.path}", "--adapter-rank=16", "--json"]
    assert main([*command, *(f"--set={setting}" for setting in settings)]) == 0
    summary = json.loads(capsys.readouterr().out)
    assert summary["trained_back_parameter_count"] < summary["back_parameter_count"] / 2

    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        with Device(pool.urls, pool.secrets.issue_credential("a"), tmp_path / "device", [NOTE]) as device:
            device.train(80)
            completion = device.complete("carton crushed")
            assert "carton cru" + device.complete("carton cru") == NOTE
            suggestions = device.suggest("carton crushed - bin A 7 - dog f", 1, None)
            assert suggestions.source == "model" and suggestions.words[0].word == "food"
            assert suggestions.words[0].probability > 0.5  # The notes alone give at most 0.25.
            with pool.create_client() as client:
                client.pin_checkpoint()
            assert device.complete("carton crushed") == completion
        command = ["export", f"--job-directory={job.path}", f"--url={pool.urls[0]}"]
        assert main([*command, f"--output-directory={tmp_path / 'model'}"]) == 0
        assert main([*command, f"--output-directory={tmp_path / 'adapter'}", f"--adapter-for={source}"]) == 0

    assert "carton crushed" + completion == NOTE
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "model")
    inputs = tokenizer(NOTE + tokenizer.eos_token, return_tensors="pt")
    base, merged = map(transformers.AutoModelForCausalLM.from_pretrained, (source, tmp_path / "model"))
    with torch.no_grad():
        losses = [
            model(**inputs, labels=inputs.input_ids).loss.item()
            for model in (merged, peft.PeftModel.from_pretrained(base, tmp_path / "adapter"))
        ]
    assert losses[0] < 0.5
    assert losses[1] == pytest.approx(losses[0], abs=1e-4)
