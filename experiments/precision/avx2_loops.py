"""Time the candidates for the innermost loop of int16 products without VNNI. Needs gcc and AVX2.

    python experiments/precision/avx2_loops.py THREAD_COUNT [SHAPE...]

A shape is ROWSxREGISTERS:HELD:WORDS. The first HELD registers of columns are loaded once for all rows, and
the others are memory operands. With HELD=W, two words form a pair by Winograd's identity. An iteration has
WORDS words. A call multiplies 180 rows by 512 x 384 weights. Prints percentiles of a thread's TOP/s, and the
median ratio to the first shape.
"""

import ctypes
import random
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SHAPES = (
    """6x2:2:16 6x2:2:4 6x2:2:2 6x2:1:4 4x3:2:4 4x3:1:4 3x4:2:4 3x4:1:4 3x4:0:4 2x6:2:4 4x2:W:4 5x2:W:4"""
)
ROW_COUNT, ROW_STRIDE, WORD_COUNT, REGISTER_COUNT = 180, 1088, 256, 48
TRIAL_COUNT = 150


def generate_words(row_count: int, width: int, held: str, word_count: int) -> list[str]:
    lines, first_free = [], row_count * width

    def get_address(word: int, index: int) -> str:
        return f"{(word * width + index) * 32}(%r9)"

    for word in range(0, word_count, 2 if held == "W" else 1):
        columns = [get_address(word, index) for index in range(width)]
        for index in range(width if held == "W" else int(held)):
            lines.append(f"vmovdqa {columns[index]},%ymm{first_free + index}")
            columns[index] = f"%ymm{first_free + index}"
        for row in range(row_count):
            lines.append(f"vpbroadcastd {row * ROW_STRIDE + 4 * word}(%r8),%ymm14")
            if held == "W":
                lines.append(f"vpbroadcastd {row * ROW_STRIDE + 4 * word + 4}(%r8),%ymm13")
            for index, column in enumerate(columns):
                if held == "W":
                    lines += [f"vpaddw {get_address(word + 1, index)},%ymm14,%ymm15"]
                    lines += [f"vpaddw {column},%ymm13,%ymm12", "vpmaddwd %ymm12,%ymm15,%ymm15"]
                else:
                    lines.append(f"vpmaddwd {column},%ymm14,%ymm15")
                lines.append(f"vpaddd %ymm15,%ymm{row * width + index},%ymm{row * width + index}")
    return lines


def generate_function(name: str, shape: str) -> str:
    """Return multiply(left, right), which discards its totals."""
    sizes, held, step_text = shape.split(":")
    (row_count, width), step = map(int, sizes.split("x")), int(step_text)
    lines = [f".globl {name}", f"{name}:", f"mov ${REGISTER_COUNT // width},%edx", "3:", "mov %rdi,%r10"]
    lines += [f"mov ${ROW_COUNT // row_count},%eax", "2:", "mov %r10,%r8", "mov %rsi,%r9"]
    lines += [f"mov ${WORD_COUNT // step},%ecx", ".p2align 5", "1:"]
    lines += generate_words(row_count, width, held, step)
    lines += [f"add ${4 * step},%r8", f"add ${32 * step * width},%r9", "dec %ecx", "jnz 1b"]
    lines += [f"add ${row_count * ROW_STRIDE},%r10", "dec %eax", "jnz 2b"]
    lines += [f"add ${32 * WORD_COUNT * width},%rsi", "dec %edx", "jnz 3b", "vzeroupper", "ret"]
    return "\n".join(lines) + "\n"


def main() -> None:
    thread_count, shapes = int(sys.argv[1]), sys.argv[2:] or SHAPES.split()
    with tempfile.TemporaryDirectory() as directory:
        text = "".join(generate_function(f"multiply_{index}", shape) for index, shape in enumerate(shapes))
        Path(directory, "loops.s").write_text(text)
        subprocess.run(
            ["gcc", "-shared", "-z", "noexecstack", "loops.s", "-o", "loops.so"], cwd=directory, check=True
        )
        library = ctypes.CDLL(f"{directory}/loops.so")
    buffers = [ctypes.create_string_buffer(random.randbytes(1 << 20)) for _ in range(thread_count)]

    def measure_rate(index: int, buffer: ctypes.Array) -> float:
        operands = [ctypes.c_void_p((ctypes.addressof(buffer) | 63) + 1 + (i << 19)) for i in range(2)]
        start_time = time.thread_time()
        for _ in range(8):
            library[f"multiply_{index}"](*operands)
        return 8 * 32 * ROW_COUNT * WORD_COUNT * REGISTER_COUNT / (time.thread_time() - start_time) / 1e12

    rates = [[] for _ in shapes]
    with ThreadPoolExecutor(thread_count) as threads:
        for _ in range(TRIAL_COUNT):
            for index in random.sample(range(len(shapes)), len(shapes)):
                rates[index] += threads.map(measure_rate, [index] * thread_count, buffers)
    for shape, values in zip(shapes, rates, strict=True):
        ratio = statistics.median(value / first for value, first in zip(values, rates[0], strict=True))
        deciles = statistics.quantiles(values, n=10)
        print(f"{shape:9} {deciles[0]:.3f} {deciles[4]:.3f} {deciles[8]:.3f} {ratio:.3f}x")


if __name__ == "__main__":
    main()
