"""Enrollment from one configuration, and renewal, on a real server."""

import shutil

import pytest

from splittune.cli.main import main
from splittune.emulation.pool.local_pool import LocalPool
from tests.clients.android.driver import JavaError
from tests.support.jobs import copy_tiny_job


def test_enrollment_renewal_and_reset_keep_the_front(jvm, tmp_path):
    def open_device(name, serial_number="SN-1"):
        return jvm.open_device(
            tmp_path / name, pool.urls, token_path.read_text(), serial_number=serial_number
        )

    def copy_interrupted_directory(method, copy_name):
        """The copy is the state of a device that was killed before the response to that request."""
        pool.pause_server(0)
        with open_device("device") as device, pytest.raises(JavaError, match=r"^timeout"):
            getattr(device, method)(1.5)
        pool.resume_server(0)
        shutil.copytree(tmp_path / "device", tmp_path / copy_name)

    job, token_path = copy_tiny_job(tmp_path / "job"), tmp_path / "token.json"
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        options = ["--site=north", "--device-limit=1", f"--output-file={token_path}", f"--url={pool.urls[0]}"]
        assert main(["issue-enrollment-token", f"--job-directory={job.path}", *options]) == 0
        with pytest.raises(JavaError, match="requires a serialNumber"):
            open_device("device", " ")

        copy_interrupted_directory("synchronize", "enrolling")
        with open_device("device") as device:
            device.addNotes([f"pallet {index} is wet" for index in range(20)])
            assert device.train(2) == 2
            digest = device.compute_digest()
        with open_device("enrolling") as device:
            assert device.compute_digest() == digest
        for serial_number, cause in (("SN-1", "device_id_in_use"), ("SN-2", "enrollment_exhausted")):
            with open_device(cause, serial_number) as device, pytest.raises(JavaError, match=f"^{cause}"):
                device.train(1)

        copy_interrupted_directory("renewCredential", "renewing")
        for name in ("device", "renewing"):
            with open_device(name) as device:
                assert device.compute_digest() == digest
        with open_device("enrolling") as device, pytest.raises(JavaError, match=r"^device_id_in_use"):
            device.train(1)  # Its credential was replaced, so it has tried to enroll again.

        token_path.unlink()
        assert main(["issue-enrollment-token", f"--job-directory={job.path}", *options]) == 0
        credential_option = f"--credential={pool.secrets.operator_credential_path}"
        assert main(["reset-device", "--device-id=SN-1", credential_option, options[-1]]) == 0
        with open_device("device") as device:
            jvm.call_method("allowAttempts", 1)
            assert device.train(1) == 0  # Its one attempt was unauthorized, so its next request enrolls.
            pool.pause_server(0)
            with pytest.raises(JavaError, match=r"^timeout"):
                device.synchronize(1.5)
            pool.resume_server(0)
            shutil.copytree(tmp_path / "device", tmp_path / "enrolling-again")
            assert device.compute_digest() == digest
        with open_device("enrolling-again") as device:
            device.renewCredential(600)  # It must not discard the secret of the granted enrollment.
            assert device.compute_digest() == digest and device.train(1) == 1
