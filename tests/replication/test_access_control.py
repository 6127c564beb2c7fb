"""Revocations, site pauses and the order of commands in the replicated state."""

import dataclasses
import random
import tracemalloc

import msgspec
import pytest

from splittune.protocol.control import (
    JobControl,
    SetPaused,
    SetRevoked,
    SetSiteLimit,
    apply_command,
    normalize_control,
)
from splittune.protocol.identifiers import derive_device_key
from splittune.replication.rounds.plan import AdmissionResult
from splittune.replication.state.ledger import Ledger
from tests.replication.rounds.test_plan import commit_round, create_step, get_results


def copy_ledger(ledger):
    copy = Ledger("job", 1000)
    copy.import_state(ledger.export_state())
    return copy


def test_queued_step_of_a_revoked_device_is_not_admitted():
    ledger = Ledger("job", 1000)
    steps = [create_step(derive_device_key(device_id)) for device_id in ("stolen", "other")]

    commit_round(ledger, commands=[SetRevoked(["stolen"])])

    assert get_results(ledger, steps)[0][0] != AdmissionResult.ADMITTED
    assert get_results(copy_ledger(ledger), [], steps) == [
        [],
        [AdmissionResult.REVOKED, AdmissionResult.ADMITTED],
    ]


def test_queued_step_of_a_paused_site_is_not_admitted():
    ledger = Ledger("job", 1000)
    steps = [
        dataclasses.replace(create_step(key), site=site) for key, site in enumerate(("north", "south", ""))
    ]

    commit_round(ledger, commands=[SetSiteLimit("north", 0.0), SetSiteLimit("south", 1.0)])

    assert get_results(ledger, steps) == [
        [AdmissionResult.PAUSED, AdmissionResult.ADMITTED, AdmissionResult.ADMITTED]
    ]


def test_delayed_command_sets_only_values_that_no_later_command_has_set():
    ledger = Ledger("job", 1000)
    commit_round(ledger, commands=[SetRevoked(["a", "b"], after_version=0)])
    # It changes nothing, but the restoration that was sent before it must not take effect afterwards.
    commit_round(ledger, commands=[SetRevoked(["a"], after_version=1)])
    ledger = copy_ledger(ledger)

    commit_round(
        ledger, commands=[SetRevoked(["a", "b"], False, after_version=1), SetPaused(True, after_version=0)]
    )
    commit_round(ledger, commands=[SetPaused(False, after_version=99)])

    assert (ledger.control.revoked_device_ids, ledger.control.is_paused) == ({"a"}, True)


def test_log_and_snapshot_of_the_first_release_give_one_state_with_its_site_pause():
    ledger = Ledger("job", 1000)
    commands = [
        {"type": "set_revoked", "device_ids": ["lost"], "is_revoked": True},
        {"type": "set_site_limit", "site": "Ko\u0308ln", "steps_per_second": 0.0},
    ]

    ledger.apply_update(msgspec.msgpack.encode({"sessions": b"", "commands": commands}))
    control = {"token_budget": 1000, "is_paused": False, "revoked_device_ids": ["lost"]}
    control |= {"site_steps_per_second": {"Ko\u0308ln": 0.0}, "pinned_checkpoint": None}
    summary = {
        "version": 1,
        "encoded_control": msgspec.msgpack.encode(control),
        "budget_changes": [(0, 1000)],
    }
    from_snapshot = Ledger("job", 1000)
    from_snapshot.import_state(msgspec.msgpack.encode((summary, b"")))

    assert ledger.compute_digest() == from_snapshot.compute_digest()
    assert ledger.control.site_steps_per_second == {"K\xf6ln": 0.0}
    commit_round(ledger, commands=[SetSiteLimit("K\xf6ln", None, after_version=1)])
    assert ledger.control.site_steps_per_second == {}


@pytest.mark.parametrize("seed", range(20))
def test_ledger_and_its_copies_follow_apply_command(seed):
    rng, names = random.Random(seed), ["a", "b", "Zo\xeb 1", "Zoe\u0308 1", "Zo\xeb\xa01"]
    ledger, expected = Ledger("job", 1000), JobControl(token_budget=1000)
    for version in range(1, 40):
        after_version = None if version < 12 else rng.randint(version - 4, version)
        command = rng.choice(
            [
                *[
                    SetRevoked(rng.choices(names, k=3), flag, after_version=after_version)
                    for flag in (True, False)
                ],
                SetSiteLimit(rng.choice(names), rng.choice([None, 0.0, 1.0]), after_version=after_version),
            ]
        )
        copy, unchanged_copy = copy_ledger(ledger), copy_ledger(ledger)
        for target in (ledger, copy):
            commit_round(target, commands=[command])
        commit_round(unchanged_copy)

        previous, expected = expected, apply_command(expected, command, version)
        assert ledger.control == copy.control == normalize_control(expected)
        assert ledger.revoked_device_keys == set(map(derive_device_key, ledger.control.revoked_device_ids))
        assert (ledger.compute_digest(), ledger.export_state()) == (
            copy.compute_digest(),
            copy.export_state(),
        )
        assert (ledger.compute_digest() == unchanged_copy.compute_digest()) == (expected == previous)


def test_command_and_digest_do_not_copy_earlier_revocations():
    ledger = Ledger("job", 1000)
    commit_round(
        ledger, commands=[SetRevoked([f"device-{index}" for index in range(50_000)], after_version=0)]
    )

    tracemalloc.start()
    commit_round(ledger, commands=[SetRevoked(["stolen"], after_version=1), SetPaused(True, after_version=1)])
    ledger.compute_digest()
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert len(ledger.control.revoked_device_ids) == 50_001
    assert peak_bytes < 200_000
