"""A device on an emulated ARM64 CPU holds bit for bit the front that this machine replays."""

import json

import numpy as np

from splittune.common.credentials import write_credential
from splittune.device.replay.front import replay_front
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.device_settings import DeviceSettings
from tests.device.replay.bundles import write_bundle
from tests.support.jobs import copy_tiny_job
from tests.support.models import SAMPLE_NOTES
from tests.support.programs import run_program

REPLAY_SCRIPT = """
import json, pathlib, platform, sys
from splittune.device.replay.front import replay_front
print(platform.machine(), replay_front(pathlib.Path(sys.argv[1]), json.load(sys.stdin)).compute_digest())
"""


def test_replay_is_bit_identical(tmp_path):
    rng = np.random.default_rng(0)
    shapes = {"matrix": (130, 257), "vector": (67,)}
    weights = {name: rng.standard_normal(shape, np.float32) / 8 for name, shape in shapes.items()}
    weights["rounded"] = np.round(weights["matrix"] * 2**24) / 2**24  # Replay batches its updates.
    write_bundle(tmp_path, weights, DeviceSettings())
    steps = list(enumerate(rng.standard_t(2, 1000).astype(np.float32).tolist()))

    output = run_program("python-arm64", "-c", REPLAY_SCRIPT, tmp_path, stdin=json.dumps(steps))

    assert output.split() == ["aarch64", replay_front(tmp_path, steps).compute_digest()]


def test_device_trains_against_a_pool_of_this_machine(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    (tmp_path / "notes.txt").write_text("\n".join(SAMPLE_NOTES))
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        write_credential(tmp_path / "arm.json", pool.secrets.issue_credential("arm"))
        output = run_program(
            "python-arm64",
            *("-m", "splittune", "device", f"--url={pool.urls[0]}", f"--credential={tmp_path}/arm.json"),
            *(f"--notes={tmp_path}/notes.txt", f"--data-directory={tmp_path}/device", "--steps=5", "--json"),
        )
        with pool.create_client() as client:
            steps = [(ack.seed, ack.scalar) for ack in client.read_device_acks("arm")]

    assert len(steps) == 5 and all(scalar != 0 for _, scalar in steps)
    assert json.loads(output)["front_digest"] == replay_front(job.bundle_directory, steps).compute_digest()
