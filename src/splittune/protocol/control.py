"""Operator commands and the replicated job state that they change.

Each value (the pause, the budget, one device's revocation, ...) records the version of its last command. A
command sets only the values that no command has set since its after_version, so a duplicate has no effect
however late it arrives, and a client may retry a command whose outcome is unknown.
"""

import math
from collections.abc import Set
from typing import Any

import msgspec
from msgspec.structs import replace

from splittune.common.names import normalize_name
from splittune.protocol.checkpoint_catalog import (
    MAX_NAMED_COUNT,
    CheckpointCatalog,
    GenerationTimer,
    PinnedCheckpoint,
    SavedCheckpoint,
    build_pin_catalog,
)
from splittune.protocol.enrollment import EnrollmentCommand
from splittune.protocol.messages import WeightKind
from splittune.protocol.steering import TOKEN_BUDGET_NAME, Revert, SettingValues

# Every member applies a command on its event loop, so a longer list of device ids takes several rounds.
REVOCATION_BATCH_SIZE = 10_000
# A value of `RecordRollback.evidence`.
LOST_OPTIMIZER_STATE = "the upgrade found no optimizer state of release 0.2.0 for some tiles"


class _Command(msgspec.Struct, frozen=True, kw_only=True):
    # A version that the client read before its first attempt. The operator API requires it. None, as in the
    # logs of release 0.1.0, applies the command unconditionally.
    after_version: int | None = None


class SetPaused(_Command, frozen=True, tag="set_paused"):
    is_paused: bool


class SetTokenBudget(_Command, frozen=True, tag="set_token_budget"):
    """An operator's request, which a server commits as `SetSettings`. Logs before 0.4.0 contain it."""

    token_budget: int


class SetSettings(_Command, frozen=True, tag="set_settings"):
    values: dict[str, Any]  # `SettingValues`, once a server has validated them; see `job.live_settings`.


class SetRevoked(_Command, frozen=True, tag="set_revoked"):
    device_ids: list[str]
    is_revoked: bool = True


class SetSiteLimit(_Command, frozen=True, tag="set_site_limit"):
    site: str
    steps_per_second: float | None  # 0 pauses the site; None removes the limit.


class SetAccessConfirmed(_Command, frozen=True, tag="set_access_confirmed"):
    is_confirmed: bool = True


class RecordRollback(_Command, frozen=True, kw_only=True, tag="record_rollback"):
    """Starts a later timeline, and suspends access. Servers and `restore` issue it; operators cannot."""

    previous_timeline: int | None  # It has no effect in another timeline, unless this is None.
    timeline: int  # Raised if needed, so that timelines increase.
    evidence: str = ""  # Empty for a rollback that an operator requested.
    suspends_access: bool = True


class SetPinnedCheckpoint(_Command, frozen=True, tag="set_pinned_checkpoint"):
    """An operator's request to clear the pin, which a server commits as `PinCheckpoint`.

    The logs of releases before 0.4.0 contain it. It leaves the catalog unset, so their digests hold.
    """

    checkpoint: PinnedCheckpoint | None


class PinCheckpoint(_Command, frozen=True, tag="pin_checkpoint"):
    checkpoint: SavedCheckpoint | None  # None clears an operator's pin.
    weights: WeightKind = WeightKind.AVERAGE
    is_new: bool = False  # Adds checkpoint to the catalog.


class NameCheckpoint(_Command, frozen=True, tag="name_checkpoint"):
    version: int
    name: str


class AddNamedCheckpoint(_Command, frozen=True, tag="add_named_checkpoint"):
    checkpoint: SavedCheckpoint


class DeleteCheckpoint(_Command, frozen=True, tag="delete_checkpoint"):
    version: int


class AdvanceGenerationTimer(_Command, frozen=True, tag="advance_generation_timer"):
    seconds: float
    is_failure: bool = False


class AddGeneration(_Command, frozen=True, tag="add_generation"):
    checkpoint: SavedCheckpoint


class DropGeneration(_Command, frozen=True, tag="drop_generation"):
    """A duplicate has no effect, so it needs no after_version."""

    version: int
    successor_version: int  # Of the generation whose copies the sender has confirmed.


class RevertWeights(_Command, frozen=True, tag="revert_weights"):
    """Its round has no steps, and replaces every tile. A plan contains it only if `can_revert` holds."""

    checkpoint: SavedCheckpoint
    undo_checkpoint: SavedCheckpoint  # With a name. The command adds it to the catalog.
    epoch: int  # All its members have the checkpoint's tiles.

    def build_record(self, version: int, step_count: int) -> Revert:
        return Revert(
            version=version,
            step_count=step_count,
            checkpoint_version=self.checkpoint.version,
            undo_version=self.undo_checkpoint.version,
        )


CatalogCommand = (
    PinCheckpoint
    | NameCheckpoint
    | AddNamedCheckpoint
    | DeleteCheckpoint
    | AdvanceGenerationTimer
    | AddGeneration
    | DropGeneration
    | RevertWeights
)
ControlCommand = (
    SetPaused
    | SetTokenBudget
    | SetSettings
    | SetRevoked
    | SetSiteLimit
    | SetAccessConfirmed
    | SetPinnedCheckpoint
    | RecordRollback
    | CatalogCommand
)
Command = ControlCommand | EnrollmentCommand


class JobControl(msgspec.Struct, frozen=True, kw_only=True):
    token_budget: int
    is_paused: bool = False
    revoked_device_ids: Set[str] = frozenset()
    site_steps_per_second: dict[str, float] = msgspec.field(default_factory=dict)
    pinned_checkpoint: PinnedCheckpoint | None = None  # Automatic only while checkpoint_catalog is unset.
    # The revocations come from a backup or a previous job and may be incomplete, so no device is served.
    is_access_unconfirmed: bool = False
    command_versions: dict[str, int] = msgspec.field(default_factory=dict)  # By `get_value_keys`.
    # Versions repeat after a rollback, so tickets also name this: the Unix time in nanoseconds at which the
    # last rollback was recorded. Unlike a counter, it also increases over a rollback that erases that record.
    timeline: int = 0
    rollback_evidence: str = ""  # Proves a rollback that no operator has confirmed yet.
    # Unset, and thus absent from the ledger's digest, until the first `CatalogCommand`. See `get_catalog`.
    checkpoint_catalog: CheckpointCatalog | msgspec.UnsetType = msgspec.UNSET
    setting_values: SettingValues | msgspec.UnsetType = msgspec.UNSET  # Likewise, until a `SetSettings`.

    def get_setting_values(self) -> SettingValues:
        """Return the values that replace those of job.toml."""
        return self.setting_values or {}


def get_catalog(control: JobControl) -> CheckpointCatalog:
    """Return the catalog. An automatic pin of a release before 0.4.0 is its generation 0."""
    if control.checkpoint_catalog is not msgspec.UNSET:
        return control.checkpoint_catalog
    return build_pin_catalog(control.pinned_checkpoint)


def get_pinned_checkpoint(control: JobControl) -> PinnedCheckpoint | None:
    """Return an operator's pin, or else the generation before the newest, or else the only one."""
    if control.pinned_checkpoint or not (generations := get_catalog(control).list_generations()):
        return control.pinned_checkpoint
    entry = generations[-2:][0]
    return PinnedCheckpoint(entry.version, entry.sha256, is_automatic=True)


def normalize_control(control: JobControl) -> JobControl:
    """Return control with normalized names. Of several spellings of one site, the lowest limit holds."""
    limits: dict[str, float] = {}
    for stored_site, rate in control.site_steps_per_second.items():
        site = normalize_name(stored_site)
        limits[site] = min(rate, limits.get(site, math.inf))
    revoked_device_ids = frozenset(map(normalize_name, control.revoked_device_ids))
    return replace(control, revoked_device_ids=revoked_device_ids, site_steps_per_second=limits)


def apply_command(control: JobControl, command: ControlCommand, version: int) -> JobControl:
    """Return the job state after command, which the round that produces version contains."""
    if isinstance(command, RecordRollback):
        return _record_rollback(control, command, version)
    if describe_conflict(control, command):
        return control
    if command.after_version is None:
        return _set_values(control, command)
    if command.after_version >= version:  # It was read from another pool, such as the one before a restore.
        return control
    command_versions = control.command_versions
    keys = {key for key in get_value_keys(command) if command_versions.get(key, 0) <= command.after_version}
    if not keys:
        return control
    if isinstance(command, SetRevoked):
        pairs = zip(command.device_ids, get_value_keys(command), strict=True)
        command = replace(command, device_ids=[device_id for device_id, key in pairs if key in keys])
    elif isinstance(command, SetSettings):
        items = zip(command.values.items(), get_value_keys(command), strict=True)
        command = replace(command, values=dict(item for item, key in items if key in keys))
    control = _set_values(normalize_control(control), command)
    return replace(control, command_versions=command_versions | dict.fromkeys(sorted(keys), version))


def is_command_in_effect(control: JobControl, command: ControlCommand) -> bool:
    """Return whether control has every value that command sets."""
    if isinstance(command, SetRevoked):
        return all((name in control.revoked_device_ids) == command.is_revoked for name in command.device_ids)
    return not describe_conflict(control, command) and _set_values(control, command) == control


def can_revert(control: JobControl, command: RevertWeights, epoch: int, version: int) -> bool:
    """Return whether command takes effect as the first of the round of epoch that produces version."""
    [key] = get_value_keys(command)
    is_new = control.command_versions.get(key, 0) <= (command.after_version or 0) < version
    return is_new and command.epoch == epoch and not describe_conflict(control, command)


def describe_conflict(control: JobControl, command: ControlCommand) -> str:
    """Return why the catalog refuses command, or an empty string."""
    catalog, pinned = get_catalog(control), control.pinned_checkpoint
    match command:
        case (
            AddGeneration() | AddNamedCheckpoint() | DropGeneration() | DeleteCheckpoint() | RevertWeights()
        ) if control.rollback_evidence:
            return "the pool saves and deletes no checkpoint while it is stopped by a rollback"
        case DeleteCheckpoint(version) if pinned and not pinned.is_automatic and pinned.version == version:
            return f"{version=} is pinned; pin another checkpoint, or run `splittune pin --clear`"
        case (
            NameCheckpoint(version)
            | PinCheckpoint(SavedCheckpoint(version=version), is_new=False)
            | DropGeneration(successor_version=version)
            | RevertWeights(SavedCheckpoint(version=version))
        ) if not catalog.get_checkpoint(version):
            return f"the pool keeps no checkpoint of {version=}"
        case (
            NameCheckpoint(version, name)
            | AddNamedCheckpoint(SavedCheckpoint(version=version, name=name))
            | RevertWeights(_, SavedCheckpoint(version=version, name=name))
        ):
            others = {e.name: e.version for e in catalog.checkpoints if e.name and e.version != version}
            if name in others:
                return f"{name=} belongs to the checkpoint of version={others[name]}"
            if len(others) >= MAX_NAMED_COUNT:
                return f"at most {MAX_NAMED_COUNT} checkpoints can have a name; delete one first"
    return ""


def _record_rollback(control: JobControl, command: RecordRollback, version: int) -> JobControl:
    if command.previous_timeline not in (None, control.timeline):
        return control
    [access_key] = get_value_keys(SetAccessConfirmed())
    return replace(
        control,
        timeline=max(command.timeline, control.timeline + 1),
        rollback_evidence=command.evidence if command.suspends_access else control.rollback_evidence,
        is_access_unconfirmed=command.suspends_access or control.is_access_unconfirmed,
        command_versions=control.command_versions | {access_key: version},
    )


def get_access_version(control: JobControl) -> int:
    """Return the version of the last `SetAccessConfirmed` or `RecordRollback`, or 0."""
    [access_key] = get_value_keys(SetAccessConfirmed())
    return control.command_versions.get(access_key, 0)


def get_value_keys(command: ControlCommand) -> list[str]:
    match command:
        case SetRevoked(device_ids):
            return [f"device:{device_id}" for device_id in device_ids]
        case SetSiteLimit(site):
            return [f"site:{site}"]
        case SetSettings(values):
            [budget_key] = get_value_keys(SetTokenBudget(0))
            return [budget_key if name == TOKEN_BUDGET_NAME else f"setting:{name}" for name in values]
        case PinCheckpoint():
            return get_value_keys(SetPinnedCheckpoint(None))
        case NameCheckpoint(version) | DeleteCheckpoint(version):
            return [f"checkpoint:{version}"]
        case AddNamedCheckpoint(checkpoint):  # Each attempt saves another version.
            return [f"checkpoint_name:{checkpoint.name}"]
        case AdvanceGenerationTimer() | AddGeneration():
            return ["generation_timer"]
        case _:
            return [str(command.__struct_config__.tag)]


def _set_values(control: JobControl, command: ControlCommand) -> JobControl:
    match command:
        case SetPaused(is_paused):
            return replace(control, is_paused=is_paused)
        case SetTokenBudget(token_budget):
            return replace(control, token_budget=token_budget)
        case SetSettings(values):
            token_budget = values.get(TOKEN_BUDGET_NAME, control.token_budget)
            values = dict(sorted((control.get_setting_values() | values).items()))
            return replace(control, token_budget=token_budget, setting_values=values)
        case SetRevoked(device_ids, is_revoked):
            combine = frozenset.union if is_revoked else frozenset.difference
            return replace(
                control, revoked_device_ids=combine(frozenset(control.revoked_device_ids), device_ids)
            )
        case SetSiteLimit(site, steps_per_second):
            limits = {name: rate for name, rate in control.site_steps_per_second.items() if name != site}
            if steps_per_second is not None:
                limits[site] = steps_per_second
            return replace(control, site_steps_per_second=limits)
        case SetAccessConfirmed(is_confirmed):
            evidence = "" if is_confirmed else control.rollback_evidence
            return replace(control, is_access_unconfirmed=not is_confirmed, rollback_evidence=evidence)
        case SetPinnedCheckpoint(checkpoint):
            return replace(control, pinned_checkpoint=checkpoint)
        case RecordRollback():
            raise AssertionError("RecordRollback sets no value of its own")
        case _:
            return _update_catalog(control, command)


def _update_catalog(control: JobControl, command: CatalogCommand) -> JobControl:
    catalog, pinned = get_catalog(control), control.pinned_checkpoint
    timer, entries = catalog.timer, {entry.version: entry for entry in catalog.checkpoints}
    pinned = None if pinned and pinned.is_automatic else pinned
    match command:
        case PinCheckpoint(None):
            pinned = None
        case PinCheckpoint(SavedCheckpoint() as checkpoint, weights):
            entry = entries.setdefault(checkpoint.version, checkpoint)
            pinned = PinnedCheckpoint(entry.version, entry.sha256, weights)
        case NameCheckpoint(version, name):
            entries[version] = replace(entries[version], name=name)
        case AddNamedCheckpoint(checkpoint) | RevertWeights(undo_checkpoint=checkpoint):
            entry = entries.get(checkpoint.version, checkpoint)
            entries[entry.version] = replace(entry, name=entry.name or checkpoint.name)
        case DeleteCheckpoint(version):
            entries.pop(version, None)
        case AdvanceGenerationTimer(seconds, is_failure):
            timer = replace(
                timer,
                elapsed_seconds=timer.elapsed_seconds + seconds,
                failure_count=timer.failure_count + is_failure,
            )
        case AddGeneration(checkpoint):
            timer = GenerationTimer(timer.generation_count + 1, checkpoint.step_count or 0)
            entry = entries.get(checkpoint.version, checkpoint)
            entries[entry.version] = replace(entry, generation=timer.generation_count)
        case DropGeneration(version) if version in entries:
            entries[version] = replace(entries[version], generation=None)
    checkpoints = tuple(
        entry
        for version, entry in sorted(entries.items())
        if entry.generation is not None or entry.name or (pinned and pinned.version == version)
    )
    return replace(
        control, pinned_checkpoint=pinned, checkpoint_catalog=CheckpointCatalog(checkpoints, timer)
    )
