import hashlib
import random

import pytest

from splittune.common.checked_file import CheckedFile, DamagedFileError

CONTENT = random.Random(0).randbytes(1_100_001)


def test_ranges_have_the_hashed_content(tmp_path):
    (path := tmp_path / "file").write_bytes(CONTENT)
    file, generator = CheckedFile(path), random.Random(1)
    ranges = [sorted(generator.choices(range(len(CONTENT)), k=2)) for _ in range(50)]

    assert file.sha256 == hashlib.sha256(CONTENT).hexdigest()
    for start, end in [(0, 0), (0, len(CONTENT)), (8192, 16384), *ranges]:
        assert file.read_range(start, end) == CONTENT[start:end]
    assert not file.is_damaged


@pytest.mark.parametrize("ending", [b"", bytes([CONTENT[-1] ^ 1])], ids=["truncated", "changed"])
def test_read_of_changed_content_raises(tmp_path, ending):
    (path := tmp_path / "file").write_bytes(CONTENT)
    file = CheckedFile(path)
    path.write_bytes(CONTENT[:-1] + ending)

    with pytest.raises(DamagedFileError, match="file is damaged"):
        file.read_range(len(CONTENT) - 10, len(CONTENT))
    assert file.is_damaged
