import numpy as np
import peft
import pytest
import torch
import transformers

from splittune.common.errors import InvalidInputError
from splittune.model.preparation.adapter_export import check_adapter_base, write_adapter
from splittune.model.preparation.export import write_model
from splittune.model.preparation.export_source import ExportSource
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.scoring import evaluate_job
from splittune.protocol.messages import WeightKind
from tests.support.models import SAMPLE_NOTES, build_model, save_model

ADAPTERS = {"training": {"adapter_rank": 4}}


@pytest.mark.parametrize("model_type", ["gpt_neox", "opt", "qwen2", "qwen3"])
def test_merged_model_and_peft_adapter_score_like_the_trained_weights(tmp_path, model_type):
    source = save_model(build_model(model_type), tmp_path / "source")
    job = prepare_job(PrepareOptions(model=source, overrides=ADAPTERS), tmp_path / "job")
    generator = torch.Generator().manual_seed(0)
    trained = {
        name: 0.2 * torch.randn(shape, generator=generator) + name.endswith("norm.weight")
        for name, shape in job.load_settings().get_trained_shapes().items()
    }

    write_model(job, trained, tmp_path / "merged")
    check_adapter_base(job, source)
    write_adapter(
        job, trained, tmp_path / "adapter", source, ExportSource(version=1, weights=WeightKind.LIVE)
    )

    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "merged")
    inputs = tokenizer(SAMPLE_NOTES[0] + tokenizer.eos_token, return_tensors="pt")
    base, merged = map(transformers.AutoModelForCausalLM.from_pretrained, (source, tmp_path / "merged"))
    base_loss = base(**inputs, labels=inputs.input_ids).loss.item()
    adapted = peft.PeftModel.from_pretrained(base, tmp_path / "adapter")
    merged_output, adapted_output = (model(**inputs, labels=inputs.input_ids) for model in (merged, adapted))
    expected_loss = evaluate_job(job, SAMPLE_NOTES[:1], trained).loss
    assert abs(expected_loss - base_loss) > 0.05
    assert merged_output.loss.item() == pytest.approx(expected_loss, abs=1e-4)
    difference = adapted_output.logits.log_softmax(-1) - merged_output.logits.log_softmax(-1)
    assert np.abs(difference.detach().numpy()).max() < 1e-4


def test_adapter_is_refused_for_another_model(tmp_path):
    model = build_model()
    source = save_model(model, tmp_path / "source")
    model.gpt_neox.layers[3].mlp.dense_4h_to_h.weight[0, 0] += 0.01
    options = PrepareOptions(model=source, overrides=ADAPTERS, vocabulary_size=300)

    with pytest.raises(InvalidInputError, match=r"in vocabulary_size; .* without --vocabulary-size"):
        check_adapter_base(prepare_job(options, tmp_path / "trimmed"), source)
    job = prepare_job(PrepareOptions(model=source, overrides=ADAPTERS), tmp_path / "job")
    with pytest.raises(InvalidInputError, match=r"in blocks\.3\.mlp_output\.weight;"):
        check_adapter_base(job, save_model(model, tmp_path / "other"))
