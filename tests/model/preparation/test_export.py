"""An exported model in ordinary Transformers code."""

import json
import re
from unittest import mock

import pytest
import torch
import transformers
from huggingface_hub import ModelCard
from safetensors.torch import load_file
from tokenizers import Tokenizer, processors

from splittune.common.errors import InvalidInputError
from splittune.evaluation.models import load_exported_model
from splittune.model.preparation.export import write_model
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.source_model import update_json_file
from splittune.model.scoring import Score, evaluate_job
from tests.support.jobs import copy_tiny_job
from tests.support.models import (
    END_OF_TEXT,
    FAMILY_OPTIONS,
    SAMPLE_NOTES,
    VOCABULARY_SIZE,
    build_model,
    build_tokenizer,
    save_model,
    save_model_with_bos,
)

CHAT_TEMPLATE = "{{ bos_token }}{% for message in messages %}<|user|>{{ message.content }}{% endfor %}"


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

    exported_score = Score.from_totals(load_exported_model(str(directory)).score_texts(SAMPLE_NOTES))
    for score in (evaluate_job(job, SAMPLE_NOTES), exported_score):
        assert score.token_count == len(token_losses)
        assert score.loss == pytest.approx(token_losses.mean().item(), rel=1e-6)
    assert model.generation_config.bos_token_id == tokenizer.bos_token_id == tokenizer("a").input_ids[0]


@pytest.mark.parametrize("vocabulary_size", [None, 280])
@pytest.mark.parametrize("model_type", FAMILY_OPTIONS)
def test_default_tokenizer_call_scores_like_evaluate(tmp_path, model_type, vocabulary_size):
    source = save_model_with_bos(tmp_path / "source", model_type)
    job = prepare_job(PrepareOptions(model=source, vocabulary_size=vocabulary_size), tmp_path / "job")

    assert_transformers_score_matches(job, export_base_model(job, tmp_path / "model"))


def set_template(directory, single, pair, start_name="<s>"):
    tokenizer = Tokenizer.from_file(f"{directory}/tokenizer.json")
    special_tokens = [{"id": start_name, "ids": [VOCABULARY_SIZE], "tokens": ["<s>"]}, (END_OF_TEXT, 0)]
    template = processors.TemplateProcessing(single=single, pair=pair, special_tokens=special_tokens)
    tokenizer.post_processor = processors.Sequence([processors.ByteLevel(trim_offsets=True), template])
    tokenizer.save(f"{directory}/tokenizer.json")


@pytest.mark.parametrize(
    ("single", "pair"), [("<s> $A", "<s> $A $B:1"), (f"<s> $A {END_OF_TEXT}", f"<s> $A {END_OF_TEXT} <s> $B")]
)
def test_export_tokenizes_as_its_source_does(tmp_path, single, pair):
    source = save_model_with_bos(tmp_path / "source", pad_token=END_OF_TEXT)
    set_template(source, single, pair)
    options = {"padding_side": "left", "truncation_side": "left", "split_special_tokens": True}
    update_json_file(tmp_path / "source/tokenizer_config.json", options)
    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")

    def tokenize_samples(directory):
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
        return [
            dict(tokenizer("wet <|user|> box", return_offsets_mapping=True)),
            dict(tokenizer(*SAMPLE_NOTES[:2], return_token_type_ids=True)),
            dict(tokenizer(["a", SAMPLE_NOTES[0]], padding=True, truncation=True, max_length=8)),
        ]

    assert tokenize_samples(export_base_model(job, tmp_path / "model")) == tokenize_samples(source)
    assert ("also appends a token" in (tmp_path / "model/README.md").read_text()) == (END_OF_TEXT in single)


@pytest.mark.parametrize("start_name", [None, "<s>", "prefix"])  # The last is in an export of release 0.3.1.
def test_template_names_the_bos_token_as_converters_expect(tmp_path, start_name):
    if start_name is None:
        source = save_model(build_model(), tmp_path / "source")
    else:
        source = save_model_with_bos(tmp_path / "source")
        set_template(source, f"{start_name} $A", f"{start_name} $A {start_name} $B", start_name)
    directory = export_base_model(
        prepare_job(PrepareOptions(model=source), tmp_path / "job"), tmp_path / "model"
    )

    processor = json.loads((directory / "tokenizer.json").read_text())["post_processor"]
    first_item, _ = processor.get("processors", [processor])[-1]["single"]
    bos_token = json.loads((directory / "tokenizer_config.json").read_text())["bos_token"]
    assert first_item["SpecialToken"]["id"] == bos_token == ("<s>" if start_name else END_OF_TEXT)
    pair_tokens = transformers.AutoTokenizer.from_pretrained(directory)("a", "b").tokens()
    assert pair_tokens == [bos_token, "a", *([bos_token] if start_name else []), "b"]


@pytest.mark.parametrize(
    ("path", "name", "hub_name"),
    [("picker-1b", "picker-1b", None), ("models--acme--picker/snapshots/0a1b", "acme/picker", "acme/picker")],
)
def test_exports_of_a_job_and_its_successor_name_the_base_model(tmp_path, path, name, hub_name):
    model = save_model(build_model(), tmp_path / "private" / path)
    for index in range(2):
        job = prepare_job(PrepareOptions(model=str(model)), tmp_path / f"job-{index}")
        model = export_base_model(job, tmp_path / f"model-{index}")

        card = ModelCard.load(model / "README.md")
        assert f"base model is `{name}`" in card.text
        assert card.data.base_model == hub_name
        assert not any(b"private" in path.read_bytes() for path in model.iterdir())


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
    source = save_model_with_bos(
        tmp_path / "source", "llama", chat_template=CHAT_TEMPLATE, model_max_length=99
    )
    job = prepare_job(PrepareOptions(model=source, vocabulary_size=vocabulary_size), tmp_path / "job")

    tokenizer = transformers.AutoTokenizer.from_pretrained(export_base_model(job, tmp_path / "model"))

    token_ids = tokenizer.apply_chat_template([{"role": "user", "content": "a"}])["input_ids"]
    assert tokenizer.convert_ids_to_tokens(token_ids) == ["<s>", "<|user|>", "a"]
    assert tokenizer.convert_ids_to_tokens(tokenizer("a").input_ids) == ["<s>", "a"]
    assert tokenizer.model_max_length == 99


@pytest.mark.parametrize("vocabulary_size", [None, 280])
def test_every_stop_token_and_generation_option_is_kept(tmp_path, vocabulary_size):
    source = save_model_with_bos(tmp_path / "source", "llama")
    start_id, user_id, word_id = VOCABULARY_SIZE, VOCABULARY_SIZE + 1, VOCABULARY_SIZE - 1
    update_json_file(tmp_path / "source/config.json", {"eos_token_id": [user_id, start_id]})
    options = {"eos_token_id": [word_id], "bad_words_ids": [[user_id, word_id]], "temperature": 0.6}
    update_json_file(tmp_path / "source/generation_config.json", options)
    job = prepare_job(PrepareOptions(model=source, vocabulary_size=vocabulary_size), tmp_path / "job")

    directory = export_base_model(job, tmp_path / "model")

    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    get_tokens = transformers.AutoTokenizer.from_pretrained(directory).convert_ids_to_tokens
    word = build_tokenizer().id_to_token(word_id)
    assert get_tokens(model.config.eos_token_id) == ["<|user|>", "<s>", END_OF_TEXT]
    assert get_tokens(model.generation_config.eos_token_id) == [word, "<|user|>", "<s>", END_OF_TEXT]
    assert get_tokens(*model.generation_config.bad_words_ids) == ["<|user|>", word]
    assert model.generation_config.temperature == 0.6


@pytest.mark.parametrize("model_type", ["gpt_neox", "llama"])
def test_rotation_is_described_under_the_names_of_transformers_4_too(tmp_path, model_type):
    rope = {"rope_type": "linear", "factor": 2.0, "rope_theta": 50.0, "partial_rotary_factor": 1.0}
    source = save_model(build_model(model_type, rope_parameters=rope), tmp_path / "source")
    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")
    directory = export_base_model(job, tmp_path / "model")

    config = json.loads((directory / "config.json").read_text())
    del config["rope_parameters"]  # Transformers 4 ignores it.
    (directory / "config.json").write_text(json.dumps(config))

    assert_transformers_score_matches(job, directory)
    tokenizer_config = json.loads((directory / "tokenizer_config.json").read_text())
    assert tokenizer_config["tokenizer_class"] == "PreTrainedTokenizerFast"


def test_model_that_outputs_attentions_exports(tmp_path):
    source = save_model_with_bos(tmp_path / "source", "llama")
    update_json_file(tmp_path / "source/config.json", {"output_attentions": True})
    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")

    assert_transformers_score_matches(job, export_base_model(job, tmp_path / "model"))


def test_prepare_refuses_what_export_would_refuse(tmp_path, monkeypatch):
    source = save_model_with_bos(tmp_path / "source", "llama")
    refuse_options = mock.Mock(side_effect=ValueError("invalid\ntop_p"))
    monkeypatch.setattr(transformers.GenerationConfig, "save_pretrained", refuse_options)

    with pytest.raises(InvalidInputError, match=r"could not export the trained model: invalid top_p"):
        prepare_job(PrepareOptions(model=source), tmp_path / "job")

    assert list(tmp_path.glob("job/*")) == []


def test_weight_that_would_overflow_its_dtype_is_refused(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    back_weights = load_file(job.back_weights_path)
    back_weights["head.weight"][3, 4] = -1e5

    with pytest.raises(InvalidInputError, match=r"head.weight has .* 1e\+05, which dtype=float16 cannot"):
        write_model(job, back_weights, tmp_path / "model", dtype=torch.float16)

    assert not (tmp_path / "model").exists()


def test_example_in_the_model_card_reproduces_evaluate(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    card = ModelCard.load(export_base_model(job, tmp_path / "model") / "README.md")
    variables = {"directory": tmp_path / "model", "note": SAMPLE_NOTES[0]}

    exec(re.search(r"```python\n(.*?)```", card.text, re.DOTALL)[1], variables)

    assert card.data.library_name == "transformers"
    assert variables["completion"].startswith("short pick")
    assert variables["loss"].item() == pytest.approx(evaluate_job(job, SAMPLE_NOTES[:1]).loss, rel=1e-6)
