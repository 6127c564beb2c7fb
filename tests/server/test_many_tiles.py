"""A pool whose model has thousands of tiny tiles. Work that grows faster than their number expels servers."""

from splittune.emulation.pool.local_pool import LocalPool
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.operations.client import OperatorClient
from splittune.operations.recovery.backup import create_backup
from tests.support.backups import load_state
from tests.support.models import build_model, save_model
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice


def test_snapshots_backups_and_a_restart_expel_no_server(tmp_path):
    model = build_model(hidden_size=16, intermediate_size=1_040, num_attention_heads=1, num_hidden_layers=378)
    overrides = {
        "pool": {"snapshot_interval_versions": 2, "target_round_seconds": 10, "min_round_seconds": 0.1}
    }
    options = PrepareOptions(model=save_model(model, tmp_path / "model"), overrides=overrides)
    job = prepare_job(options, tmp_path / "job")
    with (
        LocalPool(job, tmp_path / "pool", server_count=2, thread_count=1) as pool,
        OperatorClient(pool.urls, pool.operator_credential, TIMEOUT_SECONDS) as client,
    ):
        pool.start_servers()
        epoch = client.wait_until_serving(2, TIMEOUT_SECONDS).epoch
        device = RawDevice(job, pool.urls[0], "device")
        for _ in range(3):
            device.take_step()
        create_backup(job, client, tmp_path / "first")
        assert client.get_status().epoch == epoch

        pool.kill_server(0)
        pool.kill_server(1)
        pool.start_servers()
        assert client.wait_until_serving(2, TIMEOUT_SECONDS).epoch == epoch + 1
        with OperatorClient(pool.urls[1:], pool.operator_credential, TIMEOUT_SECONDS) as other_client:
            create_backup(job, other_client, tmp_path / "second")
        assert client.get_status().epoch == epoch + 1

    first, second = (load_state(tmp_path / name) for name in ("first", "second"))
    assert first.header.tile_count > 3_000
    assert all(first.parts[index] == second.parts[index] for index in range(first.header.tile_count))
