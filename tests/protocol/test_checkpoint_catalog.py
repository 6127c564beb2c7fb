"""The commands that change the catalog of checkpoints."""

import msgspec
import pytest

from splittune.protocol.checkpoint_catalog import (
    MAX_GENERATION_COUNT,
    MAX_NAMED_COUNT,
    PinnedCheckpoint,
    SavedCheckpoint,
)
from splittune.protocol.control import (
    AddGeneration,
    AdvanceGenerationTimer,
    DeleteCheckpoint,
    DropGeneration,
    JobControl,
    NameCheckpoint,
    PinCheckpoint,
    RecordRollback,
    SetPinnedCheckpoint,
    apply_command,
    describe_conflict,
    get_catalog,
    get_pinned_checkpoint,
    is_command_in_effect,
)
from splittune.replication.state.control_state import ControlState

EMPTY = JobControl(token_budget=1)


def build_checkpoint(version):
    return SavedCheckpoint(version=version, sha256=f"{version:064x}", step_count=version)


def apply_commands(*commands, control=EMPTY):
    for command in commands:
        control = apply_command(control, command, 100)
    return control


def add_generations(*versions, control=EMPTY):
    return apply_commands(
        *(AddGeneration(build_checkpoint(version)) for version in versions), control=control
    )


def list_versions(control):
    return [entry.version for entry in get_catalog(control).checkpoints]


def test_generations_are_bounded_and_cover_each_age():
    control = EMPTY
    for number in range(1, 100):
        control = add_generations(number, control=control)
        catalog = get_catalog(control)
        drops = [
            DropGeneration(entry.version, number) for entry in filter(catalog.is_expired, catalog.checkpoints)
        ]
        control = apply_commands(*drops, control=control)

        ages = [number - version for version in list_versions(control)]
        assert len(ages) <= MAX_GENERATION_COUNT and 0 in ages
        for min_age in (1, 2, 4, 8, 16):
            assert number < 2 * min_age or any(min_age <= age < 2 * min_age for age in ages)


@pytest.mark.parametrize("command", [NameCheckpoint(1, "good"), PinCheckpoint(build_checkpoint(1))])
def test_name_or_pin_keeps_an_expired_generation(command):
    control = apply_commands(command, DropGeneration(1, 2), control=add_generations(1, 2))

    assert list_versions(control) == [1, 2]
    assert list_versions(apply_commands(PinCheckpoint(None), DeleteCheckpoint(1), control=control)) == [2]


def test_new_pin_removes_the_previous_one_unless_that_is_kept():
    pins = [PinCheckpoint(build_checkpoint(version), is_new=True) for version in (1, 2, 3, 4)]

    control = apply_commands(*pins[:3], NameCheckpoint(3, "good"), pins[3], control=add_generations(1))

    assert list_versions(control) == [1, 3, 4]
    assert get_pinned_checkpoint(control) == PinnedCheckpoint(4, pins[3].checkpoint.sha256)


def test_generation_before_the_newest_is_the_automatic_pin():
    pinned = get_pinned_checkpoint(add_generations(1, 2, 3))

    assert (pinned.version, pinned.is_automatic) == (2, True)


@pytest.mark.parametrize(
    ("command", "message"),
    [
        (DeleteCheckpoint(1), "is pinned"),
        (NameCheckpoint(50, "absent"), "no checkpoint of version=50"),
        (PinCheckpoint(build_checkpoint(50)), "no checkpoint of version=50"),
        (DropGeneration(9, 50), "no checkpoint of version=50"),
        (NameCheckpoint(1, "name-2"), "belongs to the checkpoint of version=2"),
        (NameCheckpoint(9, "another"), "at most 8"),
    ],
)
def test_refused_command_changes_nothing(command, message):
    names = [NameCheckpoint(version, f"name-{version}") for version in range(1, MAX_NAMED_COUNT + 1)]
    control = apply_commands(
        *names, PinCheckpoint(build_checkpoint(1)), control=add_generations(*range(1, 10))
    )

    assert apply_commands(command, control=control) == control
    assert message in describe_conflict(control, command) and not is_command_in_effect(control, command)


@pytest.mark.parametrize(
    "command", [AddGeneration(build_checkpoint(3)), DropGeneration(1, 2), DeleteCheckpoint(1)]
)
def test_late_command_changes_no_generation_during_a_rollback_stop(command):
    rollback = RecordRollback(previous_timeline=None, timeline=1, evidence="a later ticket")

    assert list_versions(apply_commands(rollback, command, control=add_generations(1, 2))) == [1, 2]


def test_two_servers_count_one_period_once():
    commands = [
        AdvanceGenerationTimer(5.0, after_version=1),
        AddGeneration(build_checkpoint(1), after_version=1),
    ]

    catalog = get_catalog(apply_commands(commands[0], *commands))

    assert (catalog.timer.elapsed_seconds, catalog.checkpoints) == (5.0, ())


def test_automatic_pin_of_release_0_3_1_is_a_generation_and_keeps_its_digest():
    state = ControlState(msgspec.msgpack.encode({"token_budget": 1}))
    pinned = PinnedCheckpoint(7, "7" * 64, is_automatic=True)

    state.apply_command(SetPinnedCheckpoint(pinned, after_version=7), 8)

    assert state.compute_digest().hex() == "e68478b6a20047d13d8cd79bce487d37"  # As that release computes it.
    assert get_pinned_checkpoint(state.control) == pinned
    state.apply_command(PinCheckpoint(None), 9)
    state.apply_command(AddGeneration(build_checkpoint(9)), 10)
    loaded = ControlState(state.encode_control())
    assert [entry.generation for entry in get_catalog(loaded.control).checkpoints] == [0, 1]
    assert (loaded.compute_digest(), get_pinned_checkpoint(loaded.control)) == (
        state.compute_digest(),
        pinned,
    )
