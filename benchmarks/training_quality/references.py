"""Measured scores of full training. They do not depend on the service's code, so a file keeps them."""

from pathlib import Path

import msgspec

from benchmarks.training_quality.cases import Case

REFERENCES_PATH = Path(__file__).with_name("references.json")

SiteScores = dict[str, tuple[float, float]]  # Accuracy and loss, by site.
References = dict[str, dict[str, SiteScores]]  # By `build_reference_key`, then by the training's settings.


def build_reference_key(case: Case, token_count: int) -> str:
    sites = " + ".join(sorted(f"{site.note_fraction:g} {site.name}" for site in case.sites))
    return f"{case.model}, {sites}, {token_count} tokens"


def load_references() -> References:
    return msgspec.json.decode(REFERENCES_PATH.read_bytes(), type=References)


def save_reference(key: str, settings: str, scores: SiteScores) -> None:
    references = load_references()
    references.setdefault(key, {})[settings] = scores
    lines = [
        f"  {msgspec.json.encode(key).decode()}: {msgspec.json.encode(runs).decode()}"
        for key, runs in sorted(references.items())
    ]
    REFERENCES_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def select_best_scores(runs: dict[str, SiteScores]) -> SiteScores:
    """The choice is made on the held-out notes, which favors full training."""
    return max(runs.values(), key=lambda scores: sum(accuracy for accuracy, _ in scores.values()))
