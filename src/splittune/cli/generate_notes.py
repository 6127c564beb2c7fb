"""Write seeded synthetic pick notes as train.jsonl and heldout.jsonl."""

import argparse
from pathlib import Path

from splittune.cli._values import parse_count
from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.pick_notes import DEFAULT_NOTE_COUNT, DEFAULT_SITE_COUNT, PickNoteGenerator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output-directory", type=Path, required=True, help="directory for the two files")
    parser.add_argument("--devices", type=parse_count, default=32, help="number of devices")
    parser.add_argument("--sites", type=parse_count, default=DEFAULT_SITE_COUNT, help="number of sites")
    parser.add_argument(
        "--train-notes", type=parse_count, default=DEFAULT_NOTE_COUNT, help="training notes per device"
    )
    parser.add_argument("--heldout-notes", type=parse_count, default=50, help="held-out notes per device")
    parser.add_argument("--seed", type=int, default=0, help="seed of sites, habits and notes")


def run_command(arguments: argparse.Namespace) -> int:
    note_counts = {"train": arguments.train_notes, "heldout": arguments.heldout_notes}
    paths = {split: arguments.output_directory / f"{split}.jsonl" for split in note_counts}
    for path in paths.values():
        if path.exists():
            raise InvalidInputError(f"{path} already exists; choose another --output-directory")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    generator = PickNoteGenerator(seed=arguments.seed, site_count=arguments.sites)
    for split, path in paths.items():
        generator.write_corpus(
            path, device_count=arguments.devices, notes_per_device=note_counts[split], split=split
        )
        print(f"{path}: {arguments.devices * note_counts[split]:,} notes")
    return 0
