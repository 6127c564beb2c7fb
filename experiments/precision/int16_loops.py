"""Time the candidates for the innermost loop of int16 products, as assembly. Needs gcc and AVX-512 VNNI.

    python experiments/precision/int16_loops.py THREAD_COUNT [SHAPE...]

A shape is ROWSxVECTORS:PATTERN[:WORDS]. In a pattern, P is a plain word, and W a pair of words by Winograd's
identity. F is WP and G is WPP, interleaved within each row. H is F with P as a memory operand in every other
row. With WORDS, the depth is split into parts of that size, whose columns stay in the L1 cache. A call
multiplies 360 rows by 512 x 512 weights. Prints the median TOP/s of a thread, and the median ratio to the
first shape.
"""

import ctypes
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SHAPES = """6x4:P 12x2:P 5x4:W 5x4:WP 5x4:WPP 4x4:F 6x3:F 5x3:G 5x4:WP:64 5x4:WPP:64 4x4:F:64
12x2:WP 12x2:WPP 10x2:W 10x2:F 10x2:G 10x2:FFW 10x2:WPP 8x2:F 8x2:G 8x2:FFFFG 8x2:F:128 6x2:F 6x2:G
11x2:FP 11x2:F 11x2:H"""
ROW_COUNT, ROW_STRIDE, WORD_COUNT, OUTPUT_STRIDE = 360, 1088, 256, 2112
GROUP_SIZES = {"P": 1, "W": 2, "F": 3, "G": 4, "H": 3}


def generate_groups(row_count: int, vector_count: int, pattern: str) -> list[str]:
    lines, word, first_free = [], 0, row_count * vector_count
    for group in pattern:
        size = GROUP_SIZES[group]
        columns = [[first_free + i * vector_count + v for v in range(vector_count)] for i in range(size)]
        left, other, *sums = range(first_free + size * vector_count, 34)
        for i, registers in enumerate(columns):
            lines += [
                f"vmovdqa32 {((word + i) * vector_count + v) * 64}(%r9),%zmm{r}"
                for v, r in enumerate(registers)
            ]
        for row in range(row_count):
            address, totals = row * ROW_STRIDE + 4 * word, range(row * vector_count, (row + 1) * vector_count)
            lines.append(f"vpbroadcastd {address}(%r8),%zmm{left}")
            if size > 1:
                lines.append(f"vpbroadcastd {address + 4}(%r8),%zmm{other}")
                for v, total in enumerate(totals):
                    lines.append(f"vpaddw %zmm{left},%zmm{columns[1][v]},%zmm{sums[0]}")
                    lines.append(f"vpaddw %zmm{other},%zmm{columns[0][v]},%zmm{sums[1]}")
                    lines.append(f"vpdpwssd %zmm{sums[0]},%zmm{sums[1]},%zmm{total}")
            for i in range(2 * (size > 1), size):
                operand = f"%zmm{left}"
                if group == "H" and row % 2:
                    operand = f"{address + 4 * i}(%r8){{1to16}}"
                elif i:
                    lines.append(f"vpbroadcastd {address + 4 * i}(%r8),{operand}")
                lines += [f"vpdpwssd {operand},%zmm{columns[i][v]},%zmm{t}" for v, t in enumerate(totals)]
        word += size
    return lines


def generate_function(name: str, shape: str) -> tuple[str, int]:
    """Return multiply(left, right, output) and its number of operations."""
    sizes, pattern, *rest = shape.split(":")
    row_count, vector_count = map(int, sizes.split("x"))
    while (step := sum(map(GROUP_SIZES.get, pattern))) < 4:
        pattern *= 2
    part_size = int(rest[0]) if rest else WORD_COUNT
    iteration_count, width = part_size // step, vector_count * 64
    cells = [
        (r * vector_count + v, r * OUTPUT_STRIDE + v * 64)
        for r in range(row_count)
        for v in range(vector_count)
    ]
    lines = [f".globl {name}", f"{name}:", "push %rbx", "push %r12", f"mov ${32 // vector_count},%r12", "5:"]
    for part in range(WORD_COUNT // part_size):
        lines += [
            f"lea {part * part_size * 4}(%rdi),%r10",
            "mov %rdx,%r11",
            f"mov ${ROW_COUNT // row_count},%ebx",
            "2:",
        ]
        lines += [
            f"vmovdqa32 {f'{o}(%r11)' if part else f'{t % vector_count * 64}(%rsi)'},%zmm{t}"
            for t, o in cells
        ]
        lines += [f"prefetcht0 {o + (row_count * OUTPUT_STRIDE if rest else 0)}(%r11)" for _, o in cells]
        lines += ["mov %r10,%r8", "mov %rsi,%r9", f"mov ${iteration_count},%ecx", ".p2align 5", "1:"]
        lines += generate_groups(row_count, vector_count, pattern)
        lines += [f"add ${4 * step},%r8", f"add ${step * width},%r9", "dec %ecx", "jnz 1b"]
        for total, offset in cells:
            if (part + 1) * part_size == WORD_COUNT:
                lines += [f"vcvtdq2ps %zmm{total},%zmm{total}"] * 3  # Stands for the scaling.
            lines.append(f"vmovdqa32 %zmm{total},{offset}(%r11)")
        lines += [
            f"add ${row_count * ROW_STRIDE},%r10",
            f"add ${row_count * OUTPUT_STRIDE},%r11",
            "dec %ebx",
            "jnz 2b",
        ]
        lines.append(f"add ${part_size * width},%rsi")
    lines += [f"add ${width},%rdx", "dec %r12", "jnz 5b", "pop %r12", "pop %rbx", "vzeroupper", "ret"]
    word_count = WORD_COUNT // part_size * iteration_count * step
    return "\n".join(lines) + "\n", 64 * ROW_COUNT * word_count * (32 // vector_count * vector_count)


def main() -> None:
    thread_count, shapes = int(sys.argv[1]), sys.argv[2:] or SHAPES.split()
    functions = [generate_function(f"multiply_{index}", shape) for index, shape in enumerate(shapes)]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "loops.s").write_text("".join(text for text, _ in functions))
        subprocess.run(
            ["gcc", "-shared", "-z", "noexecstack", "loops.s", "-o", "loops.so"], cwd=directory, check=True
        )
        library = ctypes.CDLL(f"{directory}/loops.so")
    buffers = [ctypes.create_string_buffer(bytes(range(251)) * 13_000) for _ in range(thread_count)]

    def measure_rate(index: int, buffer: ctypes.Array) -> float:
        operands = [ctypes.c_void_p((ctypes.addressof(buffer) | 63) + 1 + (i << 20)) for i in range(3)]
        start_time = time.perf_counter()
        for _ in range(40):
            library[f"multiply_{index}"](*operands)
        return 40 * functions[index][1] / (time.perf_counter() - start_time) / 1e12

    rates = [[] for _ in shapes]
    with ThreadPoolExecutor(thread_count) as threads:
        for _ in range(15):
            for index in range(len(shapes)):
                rates[index].append(
                    statistics.mean(threads.map(measure_rate, [index] * thread_count, buffers))
                )
    for shape, values in zip(shapes, rates, strict=True):
        ratio = statistics.median(value / first for value, first in zip(values, rates[0], strict=True))
        print(f"{shape:14} {statistics.median(values):.3f} {ratio:.2f}x")


if __name__ == "__main__":
    main()
