from threadpoolctl import threadpool_info, threadpool_limits

from splittune.device import DeviceOptions
from splittune.device.ack_log import AckRecord
from splittune.device.replay.front import replay_front
from splittune.device.runtime import FrontRuntime
from splittune.device.state import FrontState
from tests.support.jobs import copy_tiny_job


def test_front_loaded_from_snapshot_decays_toward_base_weights(tmp_path, caplog):
    job = copy_tiny_job(tmp_path / "job", device={"decay_start_steps": 100})
    runtime, options = FrontRuntime(job.bundle_directory), DeviceOptions(snapshot_interval_steps=600)
    steps = [(seed, seed % 7 - 3.0) for seed in range(1100)]
    records = [
        AckRecord(step_number=step_number, seed=seed, scalar=scalar, note_keys=())
        for step_number, (seed, scalar) in enumerate(steps, 1)
    ]
    state = FrontState(tmp_path / "state", runtime, "device", options)
    state.commit_records(records[:600])
    assert state.save_snapshot_if_due()
    state.commit_records(records[600:])

    restarted_state = FrontState(tmp_path / "state", runtime, "device", options)

    assert "Ignoring" not in caplog.text
    expected_digest = replay_front(job.bundle_directory, steps).compute_digest()
    assert state.front.compute_digest() == restarted_state.front.compute_digest() == expected_digest


def test_replay_uses_the_thread_count_of_the_runtime(tmp_path, monkeypatch):
    runtime = FrontRuntime(copy_tiny_job(tmp_path / "job").bundle_directory)
    state, thread_counts = FrontState(tmp_path / "state", runtime, "device", DeviceOptions()), set()

    def record_thread_counts(*arguments):
        thread_counts.update(pool["num_threads"] for pool in threadpool_info() if pool["user_api"] == "blas")

    monkeypatch.setattr("splittune.device.replay.front.add_updates", record_thread_counts)
    with threadpool_limits(2, "blas"):
        state.commit_records([AckRecord(seed, seed, 1.0, ()) for seed in range(100)])

    assert thread_counts == {1}
