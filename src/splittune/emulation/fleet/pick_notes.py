"""Seeded generator of warehouse pick notes.

A site has a language, a product range and its own terms. A picker, one per device, has fixed habits:
aisles, field order, wording, abbreviations, letter case and a typo rate. A device's notes depend only on
(seed, site_count, device_index, split), so any machine can generate any part of a fleet's corpus.
"""

import functools
import itertools
import json
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from splittune.emulation.fleet.note_vocabulary import ABBREVIATIONS, LANGUAGES

DEFAULT_SITE_COUNT = 12
DEFAULT_NOTE_COUNT = 500  # Training notes per device.

_T = TypeVar("_T")
_HABIT_PROBABILITY = 0.85  # Probability that a picker uses the habitual wording of a phrase.
_MAX_INCIDENT_COUNT = 8
_FIELD_ORDERS = (
    ("location", "item", "problem"),
    ("item", "problem", "action"),
    ("problem", "location"),
    ("location", "problem"),
    ("problem", "action"),
    ("quantity", "problem"),
    ("item", "problem"),
)
_LETTER_CASES: tuple[Callable[[str], str], ...] = (str, str, str.lower, str.capitalize, str.upper)


@functools.cache
def _split_alternatives(alternatives: str) -> list[str]:
    return alternatives.split("|")


@functools.cache
def _list_cumulative_weights(count: int) -> list[float]:
    return list(itertools.accumulate(1 / rank for rank in range(1, count + 1)))


def _choose_skewed(rng: random.Random, values: Sequence[_T]) -> _T:
    """Choose from values with Zipf weights: the value of rank r has weight 1 / r."""
    return rng.choices(values, cum_weights=_list_cumulative_weights(len(values)))[0]


def _add_typo(word: str, rng: random.Random) -> str:
    """Drop, double or transpose one letter of word, which has at least 3."""
    index = rng.randrange(1, len(word) - 1)
    first, second = word[index], word[index + 1]
    return word[:index] + rng.choice((second, first * 2 + second, second + first)) + word[index + 2 :]


class _Picker:
    def __init__(self, seed: int, site_index: int, device_index: int) -> None:
        site_rng = random.Random(f"{seed}/site/{site_index}")
        language = site_rng.choices(LANGUAGES, [entry.site_weight for entry in LANGUAGES])[0]
        # The largest sites have fixed languages, so that every seed has a similar mix of scripts.
        fixed_languages = (LANGUAGES[0], LANGUAGES[0], *LANGUAGES)
        if site_index < len(fixed_languages):
            language = fixed_languages[site_index]
        self._language = language
        items = _split_alternatives(language.items)
        self._items = site_rng.sample(items, min(len(items), 20))
        self._location, self._level, self._unit = (
            site_rng.choice(_split_alternatives(terms))
            for terms in (language.locations, language.levels, language.units)
        )

        rng = random.Random(f"{seed}/picker/{device_index}")
        zone = rng.choice("ABCDEFGHJK")
        self._aisles = [f"{zone}{number}" for number in rng.sample(range(1, 60), 4)]
        self._field_order = rng.choice(_FIELD_ORDERS)
        self._separator = rng.choice(_split_alternatives(language.separators))
        self._wording_index = rng.randrange(60)
        abbreviation_rate = rng.choice((0.0, 0.4, 0.9))
        self._abbreviations = {
            word: short for word, short in ABBREVIATIONS.items() if rng.random() < abbreviation_rate
        }
        self._apply_letter_case = rng.choice(_LETTER_CASES)
        self._typo_rate = rng.choice((0.0, 0.01, 0.04))
        self._mentions_level = rng.random() < 0.5

    def write_note(self, rng: random.Random) -> str:
        incident_count = min(int(rng.paretovariate(2.8)), _MAX_INCIDENT_COUNT)
        text = ". ".join(self._describe_incident(rng) for _ in range(incident_count))
        words = [self._abbreviations.get(word, word) for word in text.split(" ")]
        for index, word in enumerate(words):
            if rng.random() < self._typo_rate and len(word) > 3 and word.isalpha():
                words[index] = _add_typo(word, rng)
        return self._apply_letter_case(" ".join(words))

    def _choose_wording(self, alternatives: str, rng: random.Random) -> str:
        wordings = _split_alternatives(alternatives)
        if rng.random() < _HABIT_PROBABILITY:
            return wordings[self._wording_index % len(wordings)]
        return rng.choice(wordings)

    def _describe_incident(self, rng: random.Random) -> str:
        problems, actions = _choose_skewed(rng, self._language.incidents)
        ordered_count = rng.choice((2, 4, 6, 10, 12, 24))
        level = f" {self._level} {rng.randint(1, 4)}" if self._mentions_level else ""
        fields = {
            "location": f"{self._location} {_choose_skewed(rng, self._aisles)}{level}",
            "item": _choose_skewed(rng, self._items),
            "problem": self._choose_wording(problems, rng),
            "action": self._choose_wording(actions, rng),
            "quantity": self._choose_wording(self._language.quantities, rng).format(
                picked=rng.randrange(1, ordered_count), ordered=ordered_count, unit=self._unit
            ),
        }
        parts = [fields[name] for name in self._field_order if name == "problem" or rng.random() < 0.9]
        if rng.random() < 0.1:
            parts.append(self._choose_wording(self._language.remarks, rng))
        return self._separator.join(parts)


def format_device_id(device_index: int) -> str:
    """Return the identifier of an emulated device."""
    return f"device-{device_index:05d}"


@dataclass(frozen=True, kw_only=True)
class PickNoteGenerator:
    seed: int = 0
    site_count: int = DEFAULT_SITE_COUNT

    def get_site_index(self, device_index: int) -> int:
        """Return the site of a device. Site sizes follow Zipf's law, and site 0 is the largest."""
        return _choose_skewed(random.Random(f"{self.seed}/device/{device_index}"), range(self.site_count))

    def get_site(self, device_index: int) -> str:
        return f"site-{self.get_site_index(device_index):02d}"

    def generate_notes(self, device_index: int, note_count: int, split: str = "train") -> list[str]:
        """Return the first note_count notes of a device. Each split name is an independent stream."""
        picker = _Picker(self.seed, self.get_site_index(device_index), device_index)
        rng = random.Random(f"{self.seed}/notes/{device_index}/{split}")
        return [picker.write_note(rng) for _ in range(note_count)]

    def sample_notes(self, device_count: int = 500, notes_per_device: int = 20) -> list[str]:
        """Return the first training notes of many devices, which represent a whole fleet's."""
        return [
            note for index in range(device_count) for note in self.generate_notes(index, notes_per_device)
        ]

    def write_corpus(self, path: Path, *, device_count: int, notes_per_device: int, split: str) -> None:
        """Write one split as JSON Lines with the fields text, device_id and site."""
        with path.open("w", encoding="utf-8") as file:
            for device_index in range(device_count):
                origin = {"device_id": format_device_id(device_index), "site": self.get_site(device_index)}
                for text in self.generate_notes(device_index, notes_per_device, split):
                    print(json.dumps({"text": text, **origin}, ensure_ascii=False), file=file)
