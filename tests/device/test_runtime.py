from pathlib import Path

import pytest

from splittune.device import FrontRuntime
from splittune.device.passes.packer import NotePacker
from splittune.device.replay.front import replay_front
from splittune.protocol.identifiers import derive_seed
from tests.support.jobs import copy_tiny_job


@pytest.mark.parametrize(("fraction", "expected_counts"), [(0, [0]), (0.25, range(35, 66)), (1, [200])])
def test_a_fraction_of_steps_runs_on_the_base_front(tmp_path: Path, fraction, expected_counts) -> None:
    job = copy_tiny_job(tmp_path, device={"base_front_fraction": fraction, "step_ratio": 5})
    runtime = FrontRuntime(job.bundle_directory)
    base_front, own_front = replay_front(job.bundle_directory), replay_front(job.bundle_directory, [(1, 1.0)])
    own_digest = own_front.compute_digest()
    step = NotePacker(runtime.tokenizer, runtime.manifest.device, ["aisle 7 short pick"]).pack_step(0)

    base_step_count = sum(
        runtime.compute_payload(own_front, step, seed) == runtime.compute_payload(base_front, step, seed)
        for seed in (derive_seed("job", 0, sequence) for sequence in range(200))
    )

    assert base_step_count in expected_counts
    assert own_front.compute_digest() == own_digest
