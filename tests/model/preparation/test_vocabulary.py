"""Trimmed tokenizers of both BPE kinds."""

import pytest
from hypothesis import given, settings, strategies
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors

from splittune.common.errors import InvalidInputError
from splittune.model.preparation.vocabulary import trim_vocabulary
from tests.support.models import END_OF_TEXT, SAMPLE_NOTES, VOCABULARY_SIZE, build_tokenizer

TEXTS = strategies.lists(
    strategies.sampled_from([*SAMPLE_NOTES, " bin", "in"])
    | strategies.text(strategies.characters(codec="utf-8", exclude_characters="▁"))
).map("".join)


def build_byte_fallback_tokenizer() -> Tokenizer:
    """Return a tokenizer like Llama 2's, in which two merges produce one token and a template adds an id."""
    byte_tokens = [f"<0x{value:02X}>" for value in range(256)]
    tokens = [*byte_tokens, "in", "▁b", "bin", "▁bin", "▁", "b", "i", "n", "é", END_OF_TEXT]
    merges = [("i", "n"), ("▁", "b"), ("b", "in"), ("▁", "bin"), ("▁b", "in")]
    token_ids = {token: index for index, token in enumerate(tokens)}
    tokenizer = Tokenizer(models.BPE(token_ids, merges, byte_fallback=True))
    tokenizer.add_special_tokens([END_OF_TEXT])
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="never")
    tokenizer.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()]
    )
    tokenizer.post_processor = processors.TemplateProcessing(
        single=f"{END_OF_TEXT} $A", special_tokens=[(END_OF_TEXT, token_ids[END_OF_TEXT])]
    )
    return tokenizer


@pytest.mark.parametrize("build", [build_tokenizer, build_byte_fallback_tokenizer])
@settings(derandomize=True, deadline=None, max_examples=50)
@given(data=strategies.data(), sample=TEXTS, text=TEXTS)
def test_any_text_round_trips_and_maps_to_original_ids(build, data, sample, text):
    original = build()
    vocabulary_size = data.draw(strategies.integers(258, original.get_vocab_size()))

    trimmed = trim_vocabulary(original, vocabulary_size, [END_OF_TEXT], [sample])

    token_ids = trimmed.tokenizer.encode(text).ids
    assert sorted(trimmed.tokenizer.get_vocab().values()) == list(range(vocabulary_size))
    assert trimmed.tokenizer.decode(token_ids) == text
    assert original.decode([trimmed.original_ids[token_id] for token_id in token_ids]) == text


@pytest.mark.parametrize(
    ("build", "vocabulary_size", "sample"),
    [(build_tokenizer, 266, " slot level"), (build_byte_fallback_tokenizer, 259, "é")],
)
def test_sample_keeps_its_original_tokens(build, vocabulary_size, sample):
    original = build()

    with_sample = trim_vocabulary(original, vocabulary_size, [END_OF_TEXT], [sample]).tokenizer
    without_sample = trim_vocabulary(original, vocabulary_size, [END_OF_TEXT]).tokenizer

    assert with_sample.encode(sample).tokens == original.encode(sample).tokens
    assert len(without_sample.encode(sample)) > len(original.encode(sample))


def test_token_with_several_merges_stays_reachable():
    trimmed = trim_vocabulary(build_byte_fallback_tokenizer(), 265, [END_OF_TEXT], [" bin"])

    assert trimmed.tokenizer.encode(" bin").tokens == [END_OF_TEXT, "▁bin"]


def test_added_token_that_the_sample_uses_is_renumbered():
    original = build_tokenizer()
    original.add_tokens(["<unused>", "    "])

    trimmed = trim_vocabulary(original, 260, [END_OF_TEXT], ["    "])

    assert trimmed.tokenizer.encode("    ").ids == [259]
    assert trimmed.original_ids[259] == original.token_to_id("    ")
    assert trimmed.tokenizer.decode(trimmed.tokenizer.encode("a     <unused>").ids) == "a     <unused>"


@pytest.mark.parametrize("vocabulary_size", [256, VOCABULARY_SIZE + 1])
def test_out_of_range_size_reports_the_range(vocabulary_size):
    with pytest.raises(InvalidInputError, match=rf"={vocabulary_size} must be between 257 .* and 320"):
        trim_vocabulary(build_tokenizer(), vocabulary_size, [END_OF_TEXT])


@pytest.mark.parametrize("model", [models.WordLevel({"a": 0}, "a"), models.BPE({"a": 0}, [])])
def test_tokenizer_without_byte_tokens_is_rejected(model):
    with pytest.raises(InvalidInputError, match="byte-level or byte-fallback"):
        trim_vocabulary(Tokenizer(model), 1, [])
