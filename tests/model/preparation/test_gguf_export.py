"""A GGUF export in llama.cpp, against the scores of `splittune evaluate`."""

import re
import shlex

import numpy as np
import pytest
import torch
import transformers
from gguf import GGUFReader
from huggingface_hub import ModelCard
from safetensors.torch import load_file
from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, trainers
from transformers.convert_slow_tokenizer import generate_merges

from benchmarks.support.llama_server import start_llama_server
from splittune.cli.main import main
from splittune.device import Device
from splittune.emulation.pool.local_pool import LocalPool
from splittune.evaluation.models import load_exported_model
from splittune.model.families import UnsupportedModelError
from splittune.model.preparation.gguf_export import GGUF_FILE_NAME, check_gguf_export, write_gguf
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.source_model import update_json_file
from splittune.model.scoring import Score, evaluate_job, load_tokenizer, score_tokens
from splittune.model.weight_arrays import load_base_arrays
from tests.support.jobs import copy_tiny_job
from tests.support.models import END_OF_TEXT, SAMPLE_NOTES, build_model, build_tokenizer, save_model_with_bos
from tests.support.programs import find_program, run_program

TEXTS = (
    *SAMPLE_NOTES,
    "It's DONE, we'Ll re-count 1234567 of 88 (B12/3)!!\n\nnextShift  7\tpallets ",
    f"naïve café 箱 📦 €5 {END_OF_TEXT}",
)
WORD_PATTERN = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+"
QWEN2_PATTERN = WORD_PATTERN + r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
LLAMA3_PATTERN = QWEN2_PATTERN.replace(r"|\p{N}|", r"|\p{N}{1,3}|")
TEKKEN_PATTERN = (
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+"
    r"|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*"
    r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
LINEAR_ROPE = {"rope_type": "linear", "factor": 4.0, "rope_theta": 50.0}
LLAMA3_ROPE = LINEAR_ROPE | {
    "rope_type": "llama3",
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 32,
}


def prepare_tiny_job(directory, model_type="llama", tokenizer=None, vocabulary_size=None, **options):
    """The large initializer_range makes each token's loss depend on the positions of the others."""
    tokenizer = tokenizer or build_tokenizer()
    row_count = tokenizer.get_vocab_size() + 8
    model = build_model(model_type, vocab_size=row_count, initializer_range=0.12, **options)
    model.save_pretrained(directory / "source")
    wrapper = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=END_OF_TEXT)
    wrapper.save_pretrained(directory / "source")
    options = PrepareOptions(model=str(directory / "source"), vocabulary_size=vocabulary_size, texts=TEXTS)
    return prepare_job(options, directory / "job")


def export_base_model(job, dtype=torch.float32):
    find_program("llama-server")
    write_gguf(job, load_file(job.back_weights_path), job.path.parent / "model", dtype=dtype)
    return job.path.parent / "model" / GGUF_FILE_NAME


def assert_token_losses_match(job, model_path, tolerance):
    tokenizer, texts = load_tokenizer(job), SAMPLE_NOTES[:2]
    segments = [segment for text in texts for segment in tokenizer.encode_segments(text, 256)]
    expected_rows = score_tokens(job.load_settings().architecture, load_base_arrays(job), segments)
    with start_llama_server(model_path) as client:
        np.testing.assert_allclose(client.score_tokens(texts)[:, 0], expected_rows[:, 0], atol=tolerance)


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        *(
            (model_type, {"vocabulary_size": size})
            for model_type in ("gpt_neox", "llama", "mistral", "qwen2", "qwen3")
            for size in (None, 280)
        ),
        ("gpt_neox", {"use_parallel_residual": False, "attention_bias": False, "rotary_pct": 0.0}),
        ("gpt_neox", {"rope_parameters": LINEAR_ROPE | {"partial_rotary_factor": 0.5}}),
        ("llama", {"attention_bias": True, "mlp_bias": True, "head_dim": 32, "rope_parameters": LLAMA3_ROPE}),
        ("qwen2", {"rope_parameters": LINEAR_ROPE}),
    ],
)
def test_token_losses_match_evaluate(tmp_path, model_type, options):
    job = prepare_tiny_job(tmp_path, model_type, **options)

    assert_token_losses_match(job, export_base_model(job), tolerance=0.01)


@pytest.mark.parametrize(
    ("dtype", "type_name", "tolerance"), [(torch.float16, "F16", 0.02), (torch.bfloat16, "BF16", 0.15)]
)
def test_dtype_applies_to_the_matrices(tmp_path, dtype, type_name, tolerance):
    job = prepare_tiny_job(tmp_path)

    path = export_base_model(job, dtype)

    tensor_kinds = {(len(tensor.shape), tensor.tensor_type.name) for tensor in GGUFReader(path).tensors}
    assert tensor_kinds == {(1, "F32"), (2, type_name)}
    assert_token_losses_match(job, path, tolerance)


def test_command_exports_what_a_device_has_trained(tmp_path):
    find_program("llama-server")
    job = copy_tiny_job(
        tmp_path / "job",
        device={"max_passes_per_note": 100},
        training={"linear_round_tokens": 16, "adapter_rank": 4},
    )
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        with Device(pool.urls, pool.secrets.issue_credential("a"), tmp_path / "a", SAMPLE_NOTES) as device:
            device.train(20)
        command = ["export", f"--job-directory={job.path}", f"--url={pool.urls[0]}", "--device-id=a"]
        for name in ("transformers", "gguf"):
            assert main([*command, f"--format={name}", f"--output-directory={tmp_path / name}"]) == 0

    expected = Score.from_totals(
        load_exported_model(str(tmp_path / "transformers")).score_texts(SAMPLE_NOTES)
    )
    with start_llama_server(tmp_path / "gguf" / GGUF_FILE_NAME) as client:
        score = Score.from_totals(client.score_tokens(SAMPLE_NOTES))
    assert score.token_count == expected.token_count
    assert score.loss == pytest.approx(expected.loss, abs=0.001)
    assert score.loss < evaluate_job(job, SAMPLE_NOTES).loss - 0.05


def build_byte_level_tokenizer(splitter=None, ignore_merges=False, add_prefix_space=False):
    """Training on whole texts gives merges across words, so each pattern tokenizes TEXTS differently."""
    tokenizer = Tokenizer(models.BPE(ignore_merges=ignore_merges))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.decoder = decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(vocab_size=500, special_tokens=[END_OF_TEXT], initial_alphabet=alphabet)
    tokenizer.train_from_iterator(TEXTS, trainer)
    tokenizer.add_tokens(["  ", "pallets"])
    is_pattern = isinstance(splitter, str)
    stages = [pre_tokenizers.Split(Regex(splitter), "isolated")] if is_pattern else list(splitter or ())
    stages.append(pre_tokenizers.ByteLevel(add_prefix_space=add_prefix_space, use_regex=not is_pattern))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(stages)
    return tokenizer


def build_sentencepiece_tokenizer(prepend_scheme=None, omitted_merges=()):
    """Like Llama 2, it merges each split of a token. Without prepend_scheme, it has the older form."""
    words = sorted({f"▁{word}" for note in SAMPLE_NOTES for word in note.split()})
    pieces = [
        word[start:end] for word in words for start in (0, 1) for end in range(start + 1, len(word) + 1)
    ]
    byte_tokens = [f"<0x{value:02X}>" for value in range(256)]
    tokens = dict.fromkeys([END_OF_TEXT, *byte_tokens, *"".join(words), *pieces])
    token_ids = {token: index for index, token in enumerate(tokens)}
    merges = generate_merges(token_ids, {token: -index for token, index in token_ids.items()})
    merges = [pair for pair in merges if pair not in omitted_merges]
    tokenizer = Tokenizer(models.BPE(token_ids, merges, byte_fallback=True))
    if prepend_scheme:
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme=prepend_scheme, split=False)
    else:
        tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    tokenizer.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback()])
    return tokenizer


TOKENIZER_BUILDERS = {
    "gpt2": build_byte_level_tokenizer,
    "smollm": lambda: build_byte_level_tokenizer([pre_tokenizers.Digits(individual_digits=True)]),
    "qwen2": lambda: build_byte_level_tokenizer(QWEN2_PATTERN),
    "llama3": lambda: build_byte_level_tokenizer(LLAMA3_PATTERN, ignore_merges=True),
    "olmo2": lambda: build_byte_level_tokenizer(LLAMA3_PATTERN),
    "tekken": lambda: build_byte_level_tokenizer(TEKKEN_PATTERN, ignore_merges=True),
    "llama2": build_sentencepiece_tokenizer,
    "mistral": lambda: build_sentencepiece_tokenizer("first"),
    "no_space_prefix": lambda: build_sentencepiece_tokenizer("never"),
}


@pytest.mark.parametrize(
    ("name", "vocabulary_size"),
    [*((name, size) for name in TOKENIZER_BUILDERS for size in (None, 330)), ("gpt2", 257)],
)
def test_llama_cpp_tokenizes_as_a_device_does(tmp_path, name, vocabulary_size):
    job = prepare_tiny_job(tmp_path, tokenizer=TOKENIZER_BUILDERS[name](), vocabulary_size=vocabulary_size)
    tokenizer = load_tokenizer(job)

    with start_llama_server(export_base_model(job)) as client:
        for text in TEXTS:
            assert client.tokenize_note(text) == [tokenizer.start_of_text_id, *tokenizer.encode_text(text)]


def test_start_token_stop_tokens_and_chat_template_are_kept(tmp_path):
    template = "{% for message in messages %}<|user|>{{ message.content }}{% endfor %}"
    source = save_model_with_bos(tmp_path / "source", chat_template=template)
    update_json_file(tmp_path / "source/generation_config.json", {"eos_token_id": [321]})
    path = export_base_model(prepare_job(PrepareOptions(model=source), tmp_path / "job"))

    with start_llama_server(path) as client:
        assert client.tokenize_note("") == [320]
        messages = [{"role": "user", "content": "a"}]
        assert client.send_request("/apply-template", messages=messages)["prompt"] == "<|user|>a"
        for stop_id in (0, 321):
            options = {"prompt": "a", "n_predict": 4, "logit_bias": [[stop_id, 1000]]}
            assert client.send_request("/completion", **options)["stop_type"] == "eos"


def test_command_in_the_model_card_continues_the_prompt(tmp_path):
    directory = export_base_model(prepare_tiny_job(tmp_path)).parent
    command = re.search(r"llama-completion .*", ModelCard.load(directory / "README.md").text)[0]

    output = run_program(
        *shlex.split(command), "--threads", "1", "--grammar", 'root ::= " ok"', cwd=directory
    )

    assert output.startswith("short pick ok")


def build_changed_tokenizer(normalizer=None, added_token=None):
    tokenizer = build_tokenizer()
    tokenizer.normalizer = normalizer
    tokenizer.add_tokens([added_token] if added_token else [])
    return tokenizer


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"model_type": "opt"}, "has no model_type='opt'"),
        ({"model_type": "gpt_neox", "hidden_act": "relu"}, "'gpt_neox' with hidden_act='relu'"),
        ({"hidden_act": "gelu"}, "'llama' with hidden_act='gelu'"),
        ({"model_type": "qwen2", "head_dim": 32}, "head_dim=32"),
        ({"model_type": "qwen3", "attention_bias": True}, "attention_bias=True"),
        ({"model_type": "qwen3", "rope_parameters": LLAMA3_ROPE}, "rope_parameters=.*llama3"),
        ({"tokenizer": build_byte_level_tokenizer(r"\w+")}, "pre_tokenizer: .*Split"),
        ({"tokenizer": build_byte_level_tokenizer(add_prefix_space=True)}, '"add_prefix_space": true'),
        ({"tokenizer": build_changed_tokenizer(normalizers.Lowercase())}, "normalizer: .*Lowercase"),
        ({"tokenizer": build_changed_tokenizer(None, AddedToken("SKU", lstrip=True))}, "'SKU' sets lstrip"),
        ({"tokenizer": build_sentencepiece_tokenizer("first", [("▁", "of")])}, "would merge into '▁of'"),
    ],
)
def test_model_that_llama_cpp_would_compute_differently_is_refused(tmp_path, options, cause):
    job = prepare_tiny_job(tmp_path, **options)

    with pytest.raises(UnsupportedModelError, match=f"llama.cpp .*{cause}"):
        check_gguf_export(job)
