"""The ledger's record of `set` and `revert`."""

import msgspec

from splittune.protocol.control import SetSettings, SetTokenBudget, is_command_in_effect
from splittune.protocol.steering import Revert, SettingChange, get_setting_values, is_version_undone
from splittune.replication.state.ledger import Ledger, LedgerUpdate

RATE, MOMENTUM, BUDGET = "training.learning_rate", "training.momentum", "training.token_budget"


def commit_commands(ledger, *commands):
    ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", list(commands))))


def test_late_duplicate_undoes_no_later_change():
    ledger, first = Ledger("job", 100), SetSettings({RATE: 0.1, MOMENTUM: 0.5}, after_version=0)
    commit_commands(ledger, first)
    commit_commands(ledger, SetSettings({RATE: 0.2, MOMENTUM: 0.5}, after_version=1))
    commit_commands(ledger, first)

    assert not is_command_in_effect(ledger.control, first)
    assert ledger.setting_changes == (
        SettingChange(1, RATE, 0.1),
        SettingChange(1, MOMENTUM, 0.5),
        SettingChange(2, RATE, 0.2),
    )
    assert [get_setting_values(ledger.setting_changes, v).get(RATE) for v in range(4)] == [
        None,
        0.1,
        0.2,
        0.2,
    ]


def test_budget_is_one_value_for_both_commands():
    ledger = Ledger("job", 100)
    commit_commands(ledger, SetTokenBudget(200, after_version=0))
    commit_commands(ledger, SetSettings({BUDGET: 300, RATE: 0.1}, after_version=0))
    commit_commands(ledger, SetSettings({BUDGET: 400}, after_version=2))

    assert ledger.budget_changes == [(0, 100), (1, 200), (3, 400)]
    assert ledger.control.get_setting_values() == {BUDGET: 400, RATE: 0.1}


def test_snapshot_keeps_the_values_and_their_types():
    ledger, copy = Ledger("job", 100), Ledger("job", 100)
    initial_digest = ledger.compute_digest()
    commit_commands(ledger, SetSettings({MOMENTUM: 0.0, BUDGET: 7}, after_version=0))
    copy.import_state(ledger.export_state())

    assert copy.compute_digest() == ledger.compute_digest() != initial_digest
    assert repr(copy.setting_changes) == repr(ledger.setting_changes)
    assert repr(copy.control.get_setting_values()) == repr(ledger.control.get_setting_values())


def test_undone_versions_follow_the_ancestry_of_the_weights():
    def list_undone_versions(*pairs):
        reverts = [
            Revert(version=v, step_count=0, checkpoint_version=c, undo_version=v - 1) for v, c in pairs
        ]
        return [version for version in range(12) if is_version_undone(reverts, version)]

    assert list_undone_versions() == []
    assert list_undone_versions((5, 2)) == [3, 4]
    assert list_undone_versions((5, 2), (9, 4)) == [5, 6, 7, 8]
    assert list_undone_versions((5, 2), (9, 5)) == [3, 4, 6, 7, 8]
