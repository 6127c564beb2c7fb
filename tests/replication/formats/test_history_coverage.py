import random

import numpy as np

from splittune.replication.formats.history_coverage import HistoryCoverage, find_gaps


def test_coverage_equals_a_set_of_step_numbers_after_random_changes():
    rng, all_numbers = random.Random(0), np.arange(1, 41, dtype=np.uint64)
    coverage, expected = HistoryCoverage(), set()
    for _ in range(2000):
        first, last = sorted(rng.choices(range(1, 41), k=2))
        numbers = [number for number in range(first, last + 1) if rng.random() < 0.7]
        gaps = find_gaps((first, last), np.array(numbers, np.uint64))
        match rng.choice(["replace", "replace", "add", "truncate"]):
            case "replace":
                if first <= coverage.checked_count + 1:
                    expected = expected - set(range(first, last + 1)) | set(numbers)
                coverage = coverage.replace_range((first, last), gaps)
            case "add":
                expected -= set(range(first, last + 1)) - set(numbers)
                coverage = coverage.add_gaps(gaps)
            case "truncate":
                expected = {number for number in expected if number <= last}
                coverage = coverage.truncate_steps(last)

        assert all_numbers[coverage.contains_steps(all_numbers)].tolist() == sorted(expected)
        assert list(coverage.gaps) == find_gaps((1, coverage.checked_count), np.array(sorted(expected)))
