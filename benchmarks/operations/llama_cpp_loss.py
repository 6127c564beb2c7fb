"""The loss of GGUF exports in llama.cpp, beside that of `splittune evaluate`. Needs `llama-server` on PATH.

python -m benchmarks.operations.llama_cpp_loss --model model --gguf gguf/model.gguf --heldout heldout.jsonl

--model is a Transformers export of the same checkpoint. llama.cpp tokenizes every note, and scores a sample
with one request for each token.
"""

import argparse
import random
from pathlib import Path

from benchmarks.support.llama_server import start_llama_server
from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.evaluation.corpus import read_corpus
from splittune.evaluation.models import load_exported_model
from splittune.model.preparation.source_model import load_tokenizer
from splittune.model.scoring import NoteTotals, Score


def format_score(totals: NoteTotals) -> str:
    score = Score.from_totals(totals)
    return f"loss {score.loss:.4f}, accuracy {score.accuracy:.2f}%, {score.token_count:,} tokens"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", required=True)
    parser.add_argument("--gguf", type=Path, nargs="+", required=True)
    parser.add_argument("--heldout", type=Path, required=True)
    parser.add_argument("--sample-notes", type=int, default=200)
    add_notes_arguments(parser)
    arguments = parser.parse_args()
    texts = [note.text for note in read_corpus(arguments.heldout, get_notes_format(arguments))]
    sample = random.Random(0).sample(texts, min(arguments.sample_notes, len(texts)))
    tokenizer = load_tokenizer(arguments.model, vocabulary_size=None, texts=()).tokenizer

    print(f"evaluate: {format_score(load_exported_model(arguments.model).score_texts(sample))}")
    for path in arguments.gguf:
        with start_llama_server(path) as client:
            equal_count = sum(client.tokenize_note(text) == tokenizer.encode(text).ids for text in texts)
            score_text = format_score(client.score_tokens(sample))
        print(f"{path}: {score_text}; equal tokens in {equal_count:,} of {len(texts):,} notes", flush=True)


if __name__ == "__main__":
    main()
