from pathlib import Path

import pytest

from splittune.emulation.pool.local_pool import LocalPool, ServerFailedError
from tests.support.jobs import copy_tiny_job


def test_failed_start_reports_the_servers_error(tmp_path: Path) -> None:
    with LocalPool(copy_tiny_job(tmp_path / "job"), tmp_path / "pool", server_count=1) as pool:
        pool.servers[0].extra_arguments = ["--unknown-option"]

        with pytest.raises(ServerFailedError, match=r"server-0 exited with code 2: .*--unknown-option"):
            pool.start_servers()
