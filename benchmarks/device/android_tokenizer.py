"""Compare the Android client's tokens with those of the `tokenizers` package, for published tokenizers.

    python -m benchmarks.device.android_tokenizer EleutherAI/pythia-70m job/bundle/tokenizer.json

Each argument is a model's name or a tokenizer.json. It checks multilingual texts, and every code point beside
letters, digits and combining marks. The exit code is nonzero if any tokens differ.
"""

import argparse
import sys
from pathlib import Path

from huggingface_hub import hf_hub_download

from tests.clients.android.driver import Jvm
from tests.clients.android.test_tokenizer import compare_tokenizers, generate_texts

_BATCH_SIZE = 20_000
# Unicode assigns no characters in the other planes, except for private use.
_CODE_POINTS = (*range(0xD800), *range(0xE000, 0x40000), *range(0xE0000, 0xE1000))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tokenizers", nargs="+")
    arguments = parser.parse_args()
    has_difference = False
    with Jvm(options=()) as jvm:
        for name in arguments.tokenizers:
            path = name if Path(name).is_file() else hf_hub_download(name, "tokenizer.json")
            texts = compare_tokenizers(jvm, path, generate_texts(_BATCH_SIZE))
            probes = [
                "{0}'s {0}1{0}{0} a{0}\u0301 a\u0301{0}.{0}".format(chr(value)) for value in _CODE_POINTS
            ]
            code_points = [
                f"{ord(text[0]):X}"
                for start in range(0, len(probes), _BATCH_SIZE)
                for text in compare_tokenizers(jvm, path, probes[start : start + _BATCH_SIZE])
            ]
            print(
                f"{name}: {len(texts)} texts differ {texts[:3]};",
                f"{len(code_points)} code points differ {code_points[:20]}",
                flush=True,
            )
            has_difference |= bool(texts or code_points)
    return int(has_difference)


if __name__ == "__main__":
    sys.exit(main())
