"""pack_corpus.py JOB OUTPUT_NPZ CORPUS_DIRECTORY...: store a reference job's weights and tokenized notes.

Each directory holds train.jsonl and heldout.jsonl.
"""

import json
import sys
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights

job = JobDirectory(Path(sys.argv[1]))
tokenizer = Tokenizer.from_file(str(job.bundle_directory / "tokenizer.json"))
arrays = {name: weight.half().numpy() for name, weight in load_base_weights(job).items()}
for index, directory in enumerate(sys.argv[3:]):
    for split, max_note_count in (("train", None), ("heldout", 6000)):
        lines = Path(directory, f"{split}.jsonl").read_text().splitlines()[:max_note_count]
        encodings = tokenizer.encode_batch(
            [json.loads(line)["text"] for line in lines], add_special_tokens=False
        )
        tokens = [token for encoding in encodings for token in (*encoding.ids[:255], 0)]
        arrays[f"{split}{index}"] = np.array(tokens, np.uint16)
        print(directory, split, len(tokens), "tokens")
np.savez_compressed(sys.argv[2], **arrays)
