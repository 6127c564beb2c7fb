"""The ancestry of a committed version, which tells the histories of one job apart (journal/0500).

Epochs and versions repeat after a rollback, so they do not order two commits. Each epoch therefore starts a
branch, whose id depends on its members' random incarnations. A commit is an ancestor of another one if that
one's ancestry has the same branch at its version.
"""

import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple

BRANCH_ID_BYTES = 8
MAX_RECENT_BRANCH_COUNT = 256
_BRANCH = struct.Struct(f"<{BRANCH_ID_BYTES}sI?")
_FORGOTTEN_ID = bytes(BRANCH_ID_BYTES)  # Stands for any number of old branches.


class Branch(NamedTuple):
    branch_id: bytes
    first_version: int
    is_operator_approved: (
        bool  # An operator has given up every commit that is not an ancestor of this branch.
    )


class CommitId(NamedTuple):
    branch_id: bytes = b""  # Empty for version 0, and for a commit of a release before 0.3.1.
    version: int = 0

    @property
    def branch_tag(self) -> int:
        """32 bits of branch_id, which are stored with the commit's steps. Never 0, which means no tag."""
        return int.from_bytes(self.branch_id[:4], "little") or 1


class Ancestry(NamedTuple):
    branches: bytes  # Packed, oldest first. They may extend past version.
    version: int

    @property
    def is_restored(self) -> bool:
        """Whether it starts with a deliberate branch, as after a restore."""
        return bool(self.branches) and Branch(*_BRANCH.unpack_from(self.branches)).is_operator_approved

    def get_last_commit(self) -> CommitId:
        return CommitId(self.get_branch_id(self.version), self.version)

    def get_branch_id(self, version: int) -> bytes:
        """The last branch counts as unlimited."""
        return next((b.branch_id for b in self._iterate_newest_first() if b.first_version <= version), b"")

    def contains_commit(self, commit: CommitId) -> bool:
        """Return False if commit is known to be neither this version nor one of its ancestors."""
        if commit.version > self.version:
            return False
        return self.get_branch_id(commit.version) in (commit.branch_id, _FORGOTTEN_ID)

    def has_abandoned(self, other: "Ancestry") -> bool:
        """Return whether an operator has given up the commits of other that this ancestry lacks."""
        return any(
            branch.is_operator_approved
            and not other.contains_commit(CommitId(branch.branch_id, branch.first_version))
            for branch in self._iterate_newest_first()
        )

    def start_branch(self, branch_id: bytes, *, is_operator_approved: bool) -> bytes:
        """Return the branches of the next version. Of the old branches, only deliberate ones are kept."""
        branches = [Branch(branch_id, self.version + 1, is_operator_approved), *self._iterate_newest_first()][
            ::-1
        ]
        old, recent = branches[:-MAX_RECENT_BRANCH_COUNT], branches[-MAX_RECENT_BRANCH_COUNT:]
        return b"".join(_BRANCH.pack(*branch) for branch in (*_forget_branches(old), *recent))

    def _iterate_newest_first(self) -> Iterator[Branch]:
        offsets = reversed(range(0, len(self.branches), _BRANCH.size))
        return (Branch(*_BRANCH.unpack_from(self.branches, offset)) for offset in offsets)


def _forget_branches(branches: Iterable[Branch]) -> list[Branch]:
    kept: list[Branch] = []
    for branch in branches:
        if branch.is_operator_approved:
            kept.append(branch)
        elif not kept or kept[-1].is_operator_approved:
            kept.append(branch._replace(branch_id=_FORGOTTEN_ID))
    return kept
