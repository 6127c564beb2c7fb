import time

import pytest

from splittune.common.errors import SplittuneError
from splittune.operations.downloads import download_file


def test_redirected_upload_gets_its_whole_timeout_on_the_new_connection(pool, open_device):
    pool.faults["submit"].append(lambda execute: time.sleep(4.5) or execute())
    with pool.run_server() as pool.upload_url, open_device(min_request_timeout_seconds=60) as device:
        assert device.run_step().ack == pool.acks[0]

    assert [url for url, name in pool.requests if name == "submit"] == [pool.upload_url]


def test_download_to_an_unwritable_path_is_not_retried(pool, tmp_path):
    pool.faults["operator/state"].extend([lambda execute: 7] * 100)

    with pytest.raises(SplittuneError, match=r"cannot write .*missing"):
        download_file(pool.urls, pool.credential, "/state", tmp_path / "missing" / "state", 5)
    assert len(pool.requests) == 1
