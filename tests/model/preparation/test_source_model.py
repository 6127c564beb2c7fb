"""What `prepare` checks and contacts while it loads a model."""

from unittest import mock

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers, processors

from splittune.common.errors import InvalidInputError
from splittune.model.preparation import source_model
from splittune.model.preparation.export import write_model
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


def export_tokenizer(job, directory):
    write_model(job, load_file(job.back_weights_path), directory)
    return transformers.AutoTokenizer.from_pretrained(directory)


def test_trimming_keeps_special_tokens_without_a_role(tmp_path):
    model = save_model(build_model("qwen3", vocab_size=322), tmp_path / "source")
    tokenizer = transformers.AutoTokenizer.from_pretrained(model)
    tokenizer.add_special_tokens({"additional_special_tokens": ["<|im_start|>", "<|site|>"]})
    tokenizer.save_pretrained(model)

    job = prepare_job(PrepareOptions(model=model, vocabulary_size=300), tmp_path / "job")

    exported = export_tokenizer(job, tmp_path / "export")
    assert exported.encode("<|im_start|><|site|>", add_special_tokens=False) == [298, 299]
    assert set(exported.all_special_tokens) == set(tokenizer.all_special_tokens)


@pytest.mark.parametrize("vocabulary_size", [None, 260])
def test_normalized_bos_starts_notes_and_exported_texts(tmp_path, vocabulary_size):
    tokens = ["<unk>", "<s>", "</s>", *(f"<0x{value:02X}>" for value in range(256)), "▁", "a"]
    vocabulary = {token: token_id for token_id, token in enumerate(tokens)}
    tokenizer = Tokenizer(models.BPE(vocabulary, [], unk_token="<unk>", byte_fallback=True))
    tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    tokenizer.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()]
    )
    tokenizer.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 1)])
    special_tokens = {
        role: AddedToken(token, normalized=True, special=True)
        for role, token in zip(("unk_token", "bos_token", "eos_token"), tokens, strict=False)
    }
    source = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, **special_tokens)
    source.save_pretrained(tmp_path)
    build_model("mistral", bos_token_id=1, eos_token_id=2).save_pretrained(tmp_path)

    job = prepare_job(PrepareOptions(model=str(tmp_path), vocabulary_size=vocabulary_size), tmp_path / "job")

    exported = export_tokenizer(job, tmp_path / "export")
    assert job.load_settings().build_manifest().delimiters == (1, 2)
    assert (exported.bos_token, len(exported)) == ("<s>", vocabulary_size or len(tokens))
    assert exported.encode("short pick") == source.encode("short pick")
