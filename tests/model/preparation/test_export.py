"""An exported model in ordinary Transformers code."""

import json
import re

import pytest
import torch
import transformers
from huggingface_hub import ModelCard
from safetensors.torch import load_file
from tokenizers import Tokenizer, processors

from splittune.evaluation.models import score_exported_model
from splittune.model.preparation.export import write_model
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.scoring import Score, evaluate_job
from tests.support.jobs import copy_tiny_job
from tests.support.models import (
    END_OF_TEXT,
    FAMILY_OPTIONS,
    SAMPLE_NOTES,
    VOCABULARY_SIZE,
    build_model,
    build_tokenizer,
)

CHAT_TEMPLATE = "{{ bos_token }}{% for message in messages %}<|user|>{{ message.content }}{% endfor %}"


def save_source_model(directory, model_type, **tokenizer_options):
    """Write a model whose tokenizer, like Llama's, starts each text with a token other than eos_token."""
    build_model(model_type, vocab_size=VOCABULARY_SIZE + 2).save_pretrained(directory)
    tokenizer = build_tokenizer()
    tokenizer.add_special_tokens(["<s>", "<|user|>"])
    tokenizer.post_processor = processors.TemplateProcessing(
        single="<s> $A", special_tokens=[("<s>", tokenizer.token_to_id("<s>"))]
    )
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, bos_token="<s>", eos_token=END_OF_TEXT, **tokenizer_options
    ).save_pretrained(directory)
    return str(directory)


def export_base_model(job, directory):
    write_model(job, load_file(job.back_weights_path), directory)
    return directory


def assert_transformers_score_matches(job, directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    losses = []
    for text in SAMPLE_NOTES:
        inputs = tokenizer(text, return_tensors="pt")
        labels = torch.tensor([*inputs.input_ids[0, 1:], tokenizer.eos_token_id])
        losses.append(torch.nn.functional.cross_entropy(model(**inputs).logits[0], labels, reduction="none"))
    token_losses = torch.cat(losses)

    exported_score = Score.from_totals(score_exported_model(str(directory), SAMPLE_NOTES))
    for score in (evaluate_job(job, SAMPLE_NOTES), exported_score):
        assert score.token_count == len(token_losses)
        assert score.loss == pytest.approx(token_losses.mean().item(), rel=1e-6)
    assert model.generation_config.bos_token_id == tokenizer.bos_token_id == tokenizer.eos_token_id


@pytest.mark.parametrize("vocabulary_size", [None, 280])
@pytest.mark.parametrize("model_type", FAMILY_OPTIONS)
def test_default_tokenizer_call_scores_like_evaluate(tmp_path, model_type, vocabulary_size):
    source = save_source_model(tmp_path / "source", model_type)
    job = prepare_job(PrepareOptions(model=source, vocabulary_size=vocabulary_size), tmp_path / "job")

    assert_transformers_score_matches(job, export_base_model(job, tmp_path / "model"))


def test_export_of_a_successor_job_has_one_prefix(tmp_path):
    source = export_base_model(copy_tiny_job(tmp_path / "first"), tmp_path / "source")
    job = prepare_job(PrepareOptions(model=str(source), vocabulary_size=280), tmp_path / "job")

    assert_transformers_score_matches(job, export_base_model(job, tmp_path / "model"))


def test_job_prepared_by_version_0_1_0_exports_the_model_that_it_trained(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    # That version saved only the special tokens with the tokenizer, and accepted is_causal=false.
    tokenizer = Tokenizer.from_file(str(job.bundle_directory / "tokenizer.json"))
    wrapper = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=END_OF_TEXT)
    wrapper.save_pretrained(job.huggingface_directory)
    config_path = job.huggingface_directory / "config.json"
    config_path.write_text(json.dumps(json.loads(config_path.read_text()) | {"is_causal": False}))

    directory = export_base_model(job, tmp_path / "model")

    assert_transformers_score_matches(job, directory)
    assert transformers.AutoTokenizer.from_pretrained(directory).model_max_length == 256


@pytest.mark.parametrize("vocabulary_size", [None, 280])
def test_chat_template_and_length_limit_are_kept(tmp_path, vocabulary_size):
    source = save_source_model(tmp_path / "source", "llama", chat_template=CHAT_TEMPLATE, model_max_length=99)
    job = prepare_job(PrepareOptions(model=source, vocabulary_size=vocabulary_size), tmp_path / "job")

    tokenizer = transformers.AutoTokenizer.from_pretrained(export_base_model(job, tmp_path / "model"))

    token_ids = tokenizer.apply_chat_template([{"role": "user", "content": "a"}])["input_ids"]
    assert tokenizer.convert_ids_to_tokens(token_ids) == ["<s>", "<|user|>", "a"]
    assert tokenizer.convert_ids_to_tokens(tokenizer("a").input_ids) == [END_OF_TEXT, "a"]
    assert tokenizer.model_max_length == 99


def test_example_in_the_model_card_reproduces_evaluate(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    card = ModelCard.load(export_base_model(job, tmp_path / "model") / "README.md")
    variables = {"directory": tmp_path / "model", "note": SAMPLE_NOTES[0]}

    exec(re.search(r"```python\n(.*?)```", card.text, re.DOTALL)[1], variables)

    assert card.data.library_name == "transformers"
    assert variables["completion"].startswith("short pick")
    assert variables["loss"].item() == pytest.approx(evaluate_job(job, SAMPLE_NOTES[:1]).loss, rel=1e-6)
