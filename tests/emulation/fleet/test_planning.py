from splittune.emulation.fleet.planning import plan_slots
from splittune.emulation.fleet.settings import FleetSettings
from splittune.job.device_settings import DeviceSettings
from tests.support.jobs import copy_tiny_job


def test_ids_for_notes_without_a_device_id_start_at_first_device_index(tmp_path):
    (notes_path := tmp_path / "notes.txt").write_text("bin empty\npallet short\n")
    settings = FleetSettings(
        job_directory=str(copy_tiny_job(tmp_path / "job").path),
        output_directory=str(tmp_path),
        urls=["https://127.0.0.1:1"],  # Planning opens no connection.
        device_count=2,
        step_count=1,
        notes_path=str(notes_path),
        first_device_index=100,
    )

    slots = plan_slots(settings, DeviceSettings())

    assert [device.credential.id for [device] in slots] == ["device-00100", "device-00101"]
