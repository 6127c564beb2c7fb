"""write_corpora.py MAINTNORM_DIRECTORY BANKING77_DIRECTORY OUTPUT_DIRECTORY: derive the uneven corpora.

Each directory holds train.jsonl and heldout.jsonl.
"""

import json
import random
import sys
from pathlib import Path

maintnorm_directory, banking_directory, output_directory = map(Path, sys.argv[1:])
rng = random.Random(0)


def read_texts(directory, split):
    return [json.loads(line)["text"] for line in (directory / f"{split}.jsonl").read_text().splitlines()]


def select_device(split, count, first_share=0.0):
    return (
        {"device_id": str(0 if rng.random() < first_share else rng.randint(1, count))}
        if split == "train"
        else {}
    )


for split in ("train", "heldout"):
    maintenance, banking = read_texts(maintnorm_directory, split), read_texts(banking_directory, split)
    corpora = {
        "two-sites": [{"text": text, "site": "maintnorm"} for text in maintenance]
        + [{"text": text, "site": "banking77"} for text in banking],
        "one-large-device": [{"text": text, **select_device(split, 31, 0.9)} for text in maintenance],
        "many-small-devices": [{"text": text, **select_device(split, 2000)} for text in maintenance],
    }
    for name, rows in corpora.items():
        (output_directory / name).mkdir(parents=True, exist_ok=True)
        (output_directory / name / f"{split}.jsonl").write_text(
            "".join(json.dumps(row) + "\n" for row in rows)
        )
