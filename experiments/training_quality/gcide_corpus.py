"""Turn the GCIDE dictionary into about 8M tokens of short real texts.

Usage: gcide_corpus.py /usr/share/dictd/gcide.dict.dz OUTPUT_DIRECTORY (Debian package dict-gcide)
"""

import gzip
import json
import random
import re
import sys
from pathlib import Path

content = gzip.decompress(Path(sys.argv[1]).read_bytes()).decode("latin1")
paragraphs = re.split(r"\n\s*\n", content)[30:]  # Skips the preamble.
texts = (" ".join(re.sub(r"\\[^\\]*\\|\[[^\]]*\]|[{}]", "", paragraph).split()) for paragraph in paragraphs)
rows = [
    json.dumps({"text": text}) for text in dict.fromkeys(texts) if 20 <= len(text) <= 400 and text.isascii()
]
random.Random(0).shuffle(rows)
Path(sys.argv[2]).mkdir(exist_ok=True)
for split, split_rows in (("heldout", rows[:1500]), ("train", rows[1500:])):
    Path(sys.argv[2], f"{split}.jsonl").write_text("\n".join(split_rows) + "\n")
