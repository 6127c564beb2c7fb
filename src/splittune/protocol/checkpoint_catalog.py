"""The catalog of the checkpoints that a pool keeps. It is part of the replicated state (journal/1380).

A checkpoint stays in the catalog while it is a generation, has a name, or is pinned. Generations are
numbered in the order of their saves, and expire only through later saves, so no clock removes one.
"""

import msgspec

from splittune.protocol.messages import WeightKind

_TOP_LEVEL = 4  # The oldest generation is 2**_TOP_LEVEL to twice as many intervals old.
MAX_GENERATION_COUNT = _TOP_LEVEL + 2
MAX_NAMED_COUNT = 8


# The ledger's digest covers the encodings of this module's structs, so a new field needs a default.
class PinnedCheckpoint(msgspec.Struct, frozen=True, omit_defaults=True):
    """A reference into the catalog."""

    version: int
    sha256: str
    weights: WeightKind = WeightKind.AVERAGE  # Those that completions and exports use by default.
    is_automatic: bool = False  # Completions ignore it; see `control.get_pinned_checkpoint`.


class SavedCheckpoint(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    version: int  # Unique in a catalog.
    sha256: str
    step_count: int | None = None  # This and unix_time are None for a pin from before release 0.4.0.
    unix_time: float | None = None  # By the clock of the server that saved it. Only for display.
    generation: int | None = None  # None if an operator saved it, or it has expired as a generation.
    name: str = ""


class GenerationTimer(msgspec.Struct, frozen=True, omit_defaults=True):
    generation_count: int = 0
    step_count: int = 0  # Of the last generation.
    # Since its save. Counts only while the pool serves devices and has steps that it lacks.
    elapsed_seconds: float = 0.0
    failure_count: int = 0  # Of the attempts to save the next generation.


class CheckpointCatalog(msgspec.Struct, frozen=True, omit_defaults=True):
    checkpoints: tuple[SavedCheckpoint, ...] = ()  # By ascending version.
    timer: GenerationTimer = GenerationTimer()

    def get_checkpoint(self, version: int) -> SavedCheckpoint | None:
        return next((entry for entry in self.checkpoints if entry.version == version), None)

    def list_generations(self) -> list[SavedCheckpoint]:
        return [entry for entry in self.checkpoints if entry.generation is not None]

    def is_expired(self, entry: SavedCheckpoint) -> bool:
        """Return whether entry is a generation that the schedule no longer keeps.

        A generation whose number is divisible by 2**level stays for 2**(level + 1) saves.
        """
        if (number := entry.generation) is None:
            return False
        level = max(level for level in range(_TOP_LEVEL + 1) if number % 2**level == 0)
        return self.timer.generation_count - number >= 2 << level


def build_pin_catalog(pinned: PinnedCheckpoint | None) -> CheckpointCatalog:
    """Return the catalog of a ledger or a backup from before release 0.4.0, which has only a pin."""
    if pinned is None:
        return CheckpointCatalog()
    generation = 0 if pinned.is_automatic else None
    return CheckpointCatalog(
        (SavedCheckpoint(version=pinned.version, sha256=pinned.sha256, generation=generation),)
    )
