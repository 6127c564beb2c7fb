from splittune.device import Device
from splittune.server.statistics.sequence_conflicts import SequenceConflicts, count_consecutive_repeats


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


def test_only_consecutive_repeats_count_even_on_different_servers():
    servers = [SequenceConflicts(), SequenceConflicts()]
    for sequence in range(1, 9):
        servers[sequence % 2].record_repeat("shared", sequence)
        servers[sequence % 2].record_repeat("lossy", 2 * sequence)

    assert count_consecutive_repeats(server.get_repeated_sequences() for server in servers) == {"shared": 8}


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
    assert "'shared'" in warning.message
    assert "'replaced'" not in warning.message


def test_only_steps_that_another_process_took_count_at_begin(operator, create_device):
    honest, shared = create_device(), create_device()
    for index in range(20):
        for device in (honest, shared):
            ticket = device.obtain_grant().ticket
            if device is shared:
                device.take_step()
            chain_hash, lost_ack = device.chain_hash, device.take_step()
            last_ticket = ticket if index % 2 else b""  # It is optional.
            reply = device.begin_step(
                sequence=lost_ack.sequence, chain_hash=chain_hash, last_ticket=last_ticket
            )
            assert reply == lost_ack

    messages = " ".join(w.message for w in operator.get_status().warnings if w.kind == "shared_credential")
    assert repr(shared.device_id) in messages
    assert repr(honest.device_id) not in messages


def test_clients_without_last_ticket_that_alternate_single_steps_are_named(operator, create_device):
    device = create_device()
    for _ in range(20):
        chain_hash, ack_of_other_client = device.chain_hash, device.take_step()
        device.begin_step(sequence=ack_of_other_client.sequence, chain_hash=chain_hash, last_ticket=b"")

    assert any(repr(device.device_id) in warning.message for warning in operator.get_status().warnings)
