"""What `prepare` checks and contacts while it loads a model."""

from unittest import mock

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import normalizers

from splittune.common.errors import InvalidInputError
from splittune.model.preparation import source_model
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from tests.support.models import END_OF_TEXT, build_config, build_model, build_tokenizer, save_model


def test_tokenizer_that_drops_spaces_is_refused(tmp_path):
    model = save_model(build_model(), tmp_path)
    tokenizer = build_tokenizer()
    tokenizer.normalizer = normalizers.Replace(" ", "")
    wrapper = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=END_OF_TEXT)
    wrapper.save_pretrained(model)

    with pytest.raises(InvalidInputError, match=r"the tokenizer decodes 'short pick .*' as 'shortpick"):
        prepare_job(PrepareOptions(model=model), tmp_path / "job")


@pytest.mark.parametrize("has_base_model", [True, False])
def test_adapter_is_refused(tmp_path, has_base_model):
    if has_base_model:
        save_model(build_model("llama"), tmp_path)
    (tmp_path / "adapter_config.json").write_text('{"peft_type": "LORA", "base_model_name_or_path": "base"}')

    with pytest.raises(InvalidInputError, match=r"has adapter_config.json; merge .* merge_and_unload"):
        prepare_job(PrepareOptions(model=str(tmp_path)), tmp_path / "job")


def test_adapter_among_the_weights_is_refused(tmp_path):
    model, path = save_model(build_model("llama"), tmp_path), tmp_path / "model.safetensors"
    save_file(load_file(path) | {"model.layers.0.self_attn.q_proj.lora_A.weight": torch.ones(2, 64)}, path)

    with pytest.raises(InvalidInputError, match="has LoRA tensors"):
        prepare_job(PrepareOptions(model=model), tmp_path / "job")


def test_sliding_window_shorter_than_a_step_is_refused(tmp_path):
    model = save_model(build_model("mistral", sliding_window=100), tmp_path)

    with pytest.raises(InvalidInputError, match=r"max_step_tokens=256 .*=100, .*sliding_window"):
        prepare_job(PrepareOptions(model=model), tmp_path / "job")


def test_byte_level_tokenizer_labelled_as_llama_keeps_spaces(tmp_path):
    model = save_model(build_model("llama"), tmp_path)
    (tmp_path / "tokenizer_config.json").write_text(
        f'{{"tokenizer_class": "LlamaTokenizerFast", "eos_token": "{END_OF_TEXT}"}}'
    )

    tokenizer = source_model.load_tokenizer(model, vocabulary_size=None, texts=()).tokenizer

    expected_ids = build_tokenizer().encode("short pick").ids
    assert tokenizer.encode("short pick", add_special_tokens=False).ids == expected_ids


def test_name_of_a_model_without_safetensors_reaches_no_conversion_service(tmp_path, monkeypatch):
    build_config("gpt_neox").save_pretrained(tmp_path)
    (tmp_path / "pytorch_model.bin").touch()

    def resolve_hub_files(path_or_repo_id, filenames, **_):
        return [str(tmp_path / name) for name in filenames if (tmp_path / name).exists()] or None

    convert = mock.Mock(return_value=(None, "main", False))
    monkeypatch.setattr("socket.socket.connect", mock.Mock(side_effect=AssertionError("network access")))
    monkeypatch.setattr("socket.getaddrinfo", mock.Mock(side_effect=AssertionError("network access")))
    monkeypatch.setattr("transformers.utils.hub.cached_files", resolve_hub_files)
    monkeypatch.setattr("transformers.modeling_utils.auto_conversion", convert)
    monkeypatch.setattr("transformers.modeling_utils.is_offline_mode", lambda: False)
    monkeypatch.setenv("DISABLE_SAFETENSORS_CONVERSION", "0")

    with pytest.raises(InvalidInputError, match=r"model\.safetensors"):
        source_model.load_weights("example/private-model", original_ids=None)

    convert.assert_not_called()
