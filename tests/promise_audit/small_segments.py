"""Runs `splittune` with segments of the step history that a short run fills many times."""

import sys

from splittune.cli.main import main
from tests.support.history import use_small_segments

SEGMENT_RECORD_COUNT = 256


def run_splittune() -> int:
    with use_small_segments(SEGMENT_RECORD_COUNT):
        return main()


if __name__ == "__main__":
    sys.exit(run_splittune())
