from splittune.device import Device
from splittune.server.sequence_conflicts import SequenceConflicts


def test_retries_count_once_and_counts_expire():
    now = 0.0
    conflicts = SequenceConflicts(lambda: now)
    for device_id, sequence in [("clone", 1), ("restored", 1), ("restored", 1), ("clone", 3)]:
        conflicts.record_conflict(device_id, sequence)
        now += 50
    assert conflicts.get_counts() == {"clone": 2, "restored": 1}

    now += 300
    conflicts.record_conflict("clone", 5)

    assert conflicts.get_counts() == {"clone": 1}


def test_status_names_only_the_credential_that_two_processes_use(pool, operator, tmp_path):
    def open_device(device_id, name):
        notes = [f"{name} bin {index}" for index in range(500)]
        return Device(pool.urls, pool.secrets.issue_credential(device_id), tmp_path / name, notes)

    for name in ("original", "original", "replacement"):
        with open_device("replaced", name) as device:
            device.train(10)
    with open_device("shared", "first") as first, open_device("shared", "second") as second:
        for _ in range(6):
            first.train(2)
            second.train(2)

    [warning] = [warning for warning in operator.get_status().warnings if warning.kind == "shared_credential"]
    assert "device 'shared' " in warning.message
