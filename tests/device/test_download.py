"""A device downloads no file whose SHA-256 it already has."""

import errno
import os
import shutil

import pytest

from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, FrontRuntime
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.protocol.access import AccessRules
from tests.device.conftest import NOTES
from tests.support.jobs import copy_tiny_job
from tests.support.models import build_model, save_model


def follow_job(pool, device, job):
    """Return the names of the downloaded files."""
    pool.start_job(job)
    pool.ranges.clear()
    assert device.train(1) == 1
    assert device.compute_digest() == pool.compute_expected_digest()
    return {name for name, _ in pool.ranges}


def test_prepared_successor_needs_only_its_manifest(pool, open_device, tmp_path):
    model, first_path, second_path = (
        save_model(build_model(), tmp_path / "model"),
        tmp_path / "1",
        tmp_path / "2",
    )
    prepare_job(PrepareOptions(model=model), first_path)
    first = JobDirectory(first_path)
    SecretsDirectory(first.secrets_directory).initialize_signing_key()
    rules = AccessRules(source_job_id=first.load_settings().job_id)
    prepare_job(PrepareOptions(model=model, previous_job=first, access_rules=rules), second_path)
    with open_device() as device:
        follow_job(pool, device, first)
        assert follow_job(pool, device, JobDirectory(second_path)) == {"bundle.json"}


@pytest.mark.parametrize("has_links", [True, False])
def test_damaged_file_is_downloaded_and_the_old_job_can_be_deleted(
    pool, open_device, tmp_path, monkeypatch, has_links
):
    def refuse_link(*_):
        raise OSError(errno.EPERM, "no hard links")

    if not has_links:
        monkeypatch.setattr(os, "link", refuse_link)
    with open_device() as device:
        device.train(1)
    old_directory = tmp_path / "state" / f"job-{pool.job_id}"
    embedding_path = old_directory / "bundle" / "embedding.npy"
    embedding_path.write_bytes(bytes(embedding_path.stat().st_size))
    with open_device() as device:
        successor = copy_tiny_job(tmp_path / "successor", job_id="successor")
        assert follow_job(pool, device, successor) == {"bundle.json", "embedding.npy"}
    shutil.rmtree(old_directory)
    pool.ranges.clear()

    with open_device() as device:
        assert (device.train(1), pool.ranges) == (1, [])


def test_preinstalled_bundle_serves_the_successor(pool, tmp_path):
    runtime = FrontRuntime(pool.job.bundle_directory)
    with Device(pool.urls, pool.credential, tmp_path / "state", NOTES, runtime=runtime) as device:
        device.train(1)
        assert follow_job(pool, device, copy_tiny_job(tmp_path / "next", job_id="next")) == {"bundle.json"}
