"""The Java tokenizer against the `tokenizers` package, with the pipeline of each model family.

The vocabularies are trained here. benchmarks/device/android_tokenizer.py compares published ones.
"""

# ruff: noqa: RUF001

import functools
import json
import random

import pytest
import transformers
from tokenizers import AddedToken, Regex, Tokenizer, models, normalizers, pre_tokenizers, trainers
from transformers.convert_slow_tokenizer import TikTokenConverter

from tests.clients.android.driver import JavaError
from tests.support.models import SAMPLE_NOTES

TEXTS = (
    *SAMPLE_NOTES,
    "Größe 12½ m², Straße gesperrt; l'allée n°7 est bloquée, ¿cuántas cajas?",
    "Паллета повреждена в ряду №14. Το κιβώτιο είναι άδειο. Paletę uszkodzono. İçi boş, ıslak.",
    "第3通道的托盘损坏了,请重新盘点。棚が空です。ﾊﾟﾚｯﾄ 상자가 비었습니다 𠮷𩸽",
    "الصندوق فارغ في الممر ٤٢ \u200fהמשטח פגום\u200e ۱۲۳",
    "डिब्बा खाली है १२३ பெட்டி காலியாக உள்ளது กล่องว่างเปล่า ๑๒ ሳጥኑ ባዶ ነው thùng hàng bị hỏng",
    "cafe\u0301 a\u0323\u0302 \u1112\u1161\u11ab \u212b \u0958 \ufb01 Ⅷ ①",
    "📦📦 👩\u200d👩\u200d👧 🇩🇪 👍🏽 \U0001fae0 ❤\ufe0f",
    "a\u0870b \u9fff箱 \U00031350x 1\U00011f50 2\U00011de0 a\u0345\u07fd \U00011935\U00011930",
    "It's I'M they'Re we'll he'D it'\u017f don\u2019t ''s",
    "1234567 0.5kg 3,000 SKU-00912/b2 x²",
    "a  b   c"
    + " " * 30
    + "d\t\te\r\n\r\nf \n g\u00a0\u00a0h\u3000i\u2028j\x85 k\x1c \x1fl\u180e m\u200b\ufeff\x00\x0b",
    "<|endoftext|> <s></s><unk> <0x41> <tool_call>x <tool_call> y<tool_call><|<tool_call>|> [mark] ▁a ▁▁ Ġb",
    "a" * 3000 + "!" * 3000 + " " * 3000 + "x",
)


def generate_texts(count):
    """Return TEXTS, and random joins of their fragments."""
    generator = random.Random(0)

    def select_fragment():
        start = generator.randrange(len(text := generator.choice(TEXTS[:-1])))
        return text[start : start + generator.randint(1, 14)]

    return ["", " ", *TEXTS, *("".join(select_fragment() for _ in range(6)) for _ in range(count))]


def compare_tokenizers(jvm, path, texts):
    """Return the texts whose tokens differ. Decoded texts must be equal, also those of random ids."""
    tokenizer = Tokenizer.from_file(str(path))
    tokenizer.encode_special_tokens = True
    generator = random.Random(0)
    id_lists = [generator.choices(range(tokenizer.get_vocab_size() + 2), k=6) for _ in range(300)]
    actual_ids, actual_texts, actual_random_texts = jvm.call_method("runTokenizer", path, texts, id_lists)
    assert actual_texts == tokenizer.decode_batch(actual_ids)
    # Runtimes differ in how many U+FFFD replace an invalid sequence, and a completion ends at the first.
    for actual, expected in zip(actual_random_texts, tokenizer.decode_batch(id_lists), strict=True):
        assert actual.replace("\ufffd", "") == expected.replace("\ufffd", "")
    encodings = tokenizer.encode_batch(texts, add_special_tokens=False)
    return [
        text for text, ids, encoding in zip(texts, actual_ids, encodings, strict=True) if ids != encoding.ids
    ]


def create_pipeline(family):
    """Return a tokenizer without a vocabulary. The base classes are those of Transformers."""
    classes = {"gpt_neox": "GPTNeoX", "opt": "GPT2", "smollm2": "GPT2", "llama3": "GPT2", "qwen": "Qwen2"}
    tokenizer = getattr(transformers, f"{classes.get(family, 'Llama')}Tokenizer")().backend_tokenizer
    if family == "smollm2":
        digits = pre_tokenizers.Digits(individual_digits=True)
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
            [digits, pre_tokenizers.ByteLevel(add_prefix_space=False)]
        )
    if family == "llama3":
        split = pre_tokenizers.Split(Regex(TikTokenConverter().pattern), "isolated")
        byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence([split, byte_level])
    if family == "llama2_legacy":
        tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
        tokenizer.pre_tokenizer = None
    return tokenizer


@functools.cache
def train_model(uses_bytes):
    """Its merges cross the boundaries of words, so that a wrong split changes the tokens."""
    tokenizer = Tokenizer(models.BPE())
    byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.pre_tokenizer = byte_level if uses_bytes else pre_tokenizers.Metaspace(split=False)
    options = {"initial_alphabet": byte_level.alphabet()} if uses_bytes else {"limit_alphabet": 200}
    trainer = trainers.BpeTrainer(vocab_size=3000, max_token_length=8, show_progress=False, **options)
    tokenizer.train_from_iterator(generate_texts(300), trainer)
    model = json.loads(tokenizer.to_str())["model"]
    tokens = [*model["vocab"], *([] if uses_bytes else (f"<0x{value:02X}>" for value in range(256)))]
    return {
        "vocab": {token: index for index, token in enumerate(dict.fromkeys(tokens))},
        "merges": model["merges"],
    }


def build_definition(family):
    definition = json.loads(create_pipeline(family).to_str()) | {"added_tokens": [], "post_processor": None}
    definition["model"] |= train_model(not definition["model"]["byte_fallback"])
    if family == "llama3":  # Without some merges, only ignore_merges reaches their tokens.
        definition["model"] |= {"ignore_merges": True, "merges": definition["model"]["merges"][::2]}
    tokenizer = Tokenizer.from_str(json.dumps(definition))
    tokenizer.add_special_tokens(["<|endoftext|>", "<s>", "</s>", "<|<tool_call>|>"])
    tokenizer.add_tokens([AddedToken("<tool_call>", normalized=False), AddedToken("[mark]", normalized=True)])
    if family == "gpt_neox":
        tokenizer.add_tokens([AddedToken(" " * length, normalized=True) for length in range(2, 25)])
    return json.loads(tokenizer.to_str())


@pytest.mark.parametrize(
    "family", ["gpt_neox", "opt", "smollm2", "llama3", "qwen", "llama2_and_mistral", "llama2_legacy"]
)
def test_tokens_equal_those_of_the_package(jvm, tmp_path, family):
    (path := tmp_path / "tokenizer.json").write_text(json.dumps(build_definition(family)))

    assert compare_tokenizers(jvm, path, generate_texts(1500)) == []


@pytest.mark.parametrize(
    ("change", "description"),
    [
        ({"model": {"type": "Unigram", "vocab": [["a", 0.0]]}}, "model=Unigram"),
        ({"model": {"type": "BPE", "end_of_word_suffix": "</w>"}}, "end_of_word_suffix"),
        ({"normalizer": {"type": "Precompiled"}}, "normalizer=Precompiled"),
        ({"pre_tokenizer": {"type": "Whitespace"}}, "pre_tokenizer=Whitespace"),
        (
            {"pre_tokenizer": {"type": "Split", "pattern": {"Regex": r"\w+"}, "behavior": "Isolated"}},
            "index 0",
        ),
        ({"added_tokens": [{"id": 1, "content": "x", "lstrip": True}]}, "lstrip=true"),
        ({"decoder": {"type": "WordPiece"}}, "decoder=WordPiece"),
    ],
)
def test_unsupported_component_is_named(jvm, tmp_path, change, description):
    (path := tmp_path / "tokenizer.json").write_text(json.dumps(build_definition("opt") | change))

    with pytest.raises(JavaError, match=f"UnsupportedOperationException: .*{description}"):
        jvm.call_method("runTokenizer", path, [], [])
