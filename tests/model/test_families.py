"""Each family's canonical form against Transformers."""

import pytest
import torch
import transformers

from splittune.model.families import (
    UnsupportedModelError,
    convert_from_canonical,
    convert_to_canonical,
    read_architecture,
)
from splittune.model.transformer import TorchOperations, build_positions, run_model
from tests.support.models import VOCABULARY_SIZE, build_config, build_model

LLAMA3_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 500.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 32,
}
SUPPORTED_MODELS = [
    ("gpt_neox", {}),
    ("gpt_neox", {"use_parallel_residual": False, "attention_bias": False, "hidden_act": "gelu_fast"}),
    ("gpt_neox", {"rotary_pct": 1.0, "tie_word_embeddings": True, "hidden_act": "gelu_new"}),
    ("gpt_neox", {"rope_parameters": {"rope_type": "linear", "factor": 4.0}, "layer_norm_eps": 1e-2}),
    ("gpt_neox", {"rotary_pct": 0.0}),
    ("opt", {}),
    ("opt", {"enable_bias": False, "activation_function": "gelu", "tie_word_embeddings": False}),
    ("llama", {}),
    ("llama", {"num_key_value_heads": 1, "head_dim": 24, "tie_word_embeddings": True}),
    ("llama", {"attention_bias": True, "mlp_bias": True, "hidden_act": "gelu_pytorch_tanh"}),
    ("llama", {"num_key_value_heads": 4, "rope_parameters": LLAMA3_ROPE}),
    ("mistral", {"sliding_window": None, "head_dim": 24}),
    ("mistral", {"sliding_window": 40}),
    ("qwen2", {"tie_word_embeddings": True, "rope_parameters": {"rope_type": "default", "rope_theta": 1e6}}),
    ("qwen2", {"use_sliding_window": True, "sliding_window": 40, "max_window_layers": 2}),
    ("qwen3", {"tie_word_embeddings": True, "rope_parameters": {"rope_type": "default", "rope_theta": 1e6}}),
    ("qwen3", {"attention_bias": True, "num_key_value_heads": 1, "head_dim": 128, "rms_norm_eps": 0.01}),
]


@pytest.mark.parametrize(("model_type", "options"), SUPPORTED_MODELS)
def test_logits_of_packed_notes_match_transformers(model_type, options):
    model = build_model(model_type, **options)
    note_lengths = [1, 40, 7]
    token_ids = torch.randint(
        VOCABULARY_SIZE, (sum(note_lengths),), generator=torch.Generator().manual_seed(1)
    )
    weights = convert_to_canonical(model.config, model.state_dict())
    architecture = read_architecture(model.config)

    logits = run_model(TorchOperations(architecture, weights, build_positions(note_lengths)), token_ids)

    assert {name: tensor.shape for name, tensor in weights.items()} == architecture.get_weight_shapes()
    expected = torch.cat([model(note[None]).logits[0] for note in token_ids.split(note_lengths)])
    torch.testing.assert_close(logits, expected, atol=1e-5, rtol=0)


@pytest.mark.parametrize(("model_type", "options"), SUPPORTED_MODELS)
def test_conversion_round_trips_every_used_weight(model_type, options):
    model = build_model(model_type, **options)
    expected = model.state_dict()
    if model_type == "opt":
        expected["model.decoder.embed_positions.weight"][:2] = 0  # Only padding tokens read these rows.

    state = convert_from_canonical(model.config, convert_to_canonical(model.config, expected))

    torch.testing.assert_close(state, dict(expected), atol=0, rtol=0)


@pytest.mark.parametrize(
    ("model_type", "options", "message"),
    [
        ("opt", {"do_layer_norm_before": False}, "do_layer_norm_before=False"),
        ("opt", {"word_embed_proj_dim": 32}, "word_embed_proj_dim=32"),
        ("opt", {"layer_norm_elementwise_affine": False}, "layer_norm_elementwise_affine=False"),
        ("opt", {"_remove_final_layer_norm": True}, "_remove_final_layer_norm=True"),
        ("gpt_neox", {"is_causal": False}, "is_causal=False"),
        ("llama", {"is_causal": False}, "is_causal=False"),
        ("opt", {"is_causal": False}, "is_causal=False"),
        ("gpt_neox", {"hidden_act": "mish"}, "hidden_act='mish'"),
        ("llama", {"rope_parameters": {"rope_type": "dynamic", "factor": 2.0}}, "rope_type='dynamic'"),
        ("qwen3", {"rope_parameters": {"rope_type": "yarn", "factor": 4.0}}, "rope_type='yarn'"),
        ("llama", {"quantization_config": {"quant_method": "gptq"}}, "quantization_config"),
    ],
)
def test_unsupported_option_is_named(model_type, options, message):
    with pytest.raises(UnsupportedModelError, match=message):
        read_architecture(build_config(model_type, **options))


@pytest.mark.parametrize(
    ("model_type", "options", "expected_count"),
    [
        ("mistral", {"sliding_window": 40}, 40),
        ("mistral", {"sliding_window": 4096}, 256),
        ("qwen2", {"sliding_window": 40, "max_window_layers": 2}, 256),
        ("qwen2", {"use_sliding_window": True, "sliding_window": 40, "max_window_layers": 4}, 256),
        ("qwen3", {"use_sliding_window": True, "sliding_window": 40, "max_window_layers": 3}, 40),
    ],
)
def test_sliding_window_limits_the_positions(model_type, options, expected_count):
    assert read_architecture(build_config(model_type, **options)).max_position_count == expected_count


def test_unsupported_family_lists_the_supported_ones():
    with pytest.raises(UnsupportedModelError, match=r"model_type='gpt2'.*'gpt_neox' or 'llama' or .*'qwen3'"):
        read_architecture(transformers.GPT2Config())
