"""The branch tag of every committed step, which tells the pool's steps from those of another history.

Unlike the ancestry, which every commit sends to the metadata store, it forgets no branch (journal/1331).
"""

import numpy as np
import numpy.typing as npt

_BRANCH_DTYPE = np.dtype([("first_step_number", "<u8"), ("tag", "<u4")])


class BranchTags:
    def __init__(self, content: bytes = b"") -> None:
        self.content = content  # One `_BRANCH_DTYPE` row for each change of the tag, which starts at 0.

    def append_steps(self, first_step_number: int, tag: int) -> None:
        """Give tag to all steps from first_step_number on, which exceeds that of every earlier call."""
        last_tags = np.frombuffer(self.content, _BRANCH_DTYPE)["tag"][-1:]
        if tag != last_tags.max(initial=0):
            self.content += np.array([(first_step_number, tag)], _BRANCH_DTYPE).tobytes()

    def get_tags(self, step_numbers: npt.NDArray[np.uint64]) -> npt.NDArray[np.uint32]:
        branches = np.frombuffer(bytes(_BRANCH_DTYPE.itemsize) + self.content, _BRANCH_DTYPE)
        return branches["tag"].take(branches["first_step_number"].searchsorted(step_numbers, "right") - 1)
