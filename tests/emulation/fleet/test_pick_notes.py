import collections
import statistics
import unicodedata

from splittune.emulation.fleet.pick_notes import PickNoteGenerator


def test_notes_depend_only_on_seed_device_and_split() -> None:
    notes = PickNoteGenerator(seed=1).generate_notes(7, 20)

    assert PickNoteGenerator(seed=1).generate_notes(7, 50)[:20] == notes
    assert PickNoteGenerator(seed=2).generate_notes(7, 20) != notes
    assert PickNoteGenerator(seed=1).generate_notes(8, 20) != notes
    assert PickNoteGenerator(seed=1).generate_notes(7, 20, "heldout") != notes


def test_habits_identify_the_device_across_splits() -> None:
    def count_words(device_index: int, split: str) -> collections.Counter[str]:
        return collections.Counter(
            " ".join(PickNoteGenerator().generate_notes(device_index, 200, split)).split()
        )

    train_counts = [count_words(index, "train") for index in range(16)]
    for device_index in range(16):
        heldout_counts = count_words(device_index, "heldout")
        overlaps = [(counts & heldout_counts).total() for counts in train_counts]
        assert overlaps.index(max(overlaps)) == device_index


def test_corpus_has_skewed_sites_several_scripts_and_heavy_tailed_lengths() -> None:
    generator = PickNoteGenerator()
    site_sizes = sorted(collections.Counter(map(generator.get_site, range(2000))).values())
    notes = [note for index in range(200) for note in generator.generate_notes(index, 30)]
    scripts = {unicodedata.name(letter).split()[0] for letter in set("".join(notes)) if letter.isalpha()}

    assert site_sizes[-1] > 8 * site_sizes[0]
    assert scripts >= {"LATIN", "CYRILLIC", "CJK", "ARABIC"}
    assert max(map(len, notes)) > 6 * statistics.median(map(len, notes))
