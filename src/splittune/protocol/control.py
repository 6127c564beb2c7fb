"""Operator commands and the replicated job state that they change."""

import msgspec


class SetPaused(msgspec.Struct, frozen=True, tag="set_paused"):
    is_paused: bool


class SetTokenBudget(msgspec.Struct, frozen=True, tag="set_token_budget"):
    token_budget: int


class SetRevoked(msgspec.Struct, frozen=True, tag="set_revoked"):
    device_ids: list[str]
    is_revoked: bool = True


class SetSiteLimit(msgspec.Struct, frozen=True, tag="set_site_limit"):
    site: str
    steps_per_second: float | None  # 0 pauses the site; None removes the limit.


class PinnedCheckpoint(msgspec.Struct, frozen=True):
    version: int
    sha256: str


class SetPinnedCheckpoint(msgspec.Struct, frozen=True, tag="set_pinned_checkpoint"):
    checkpoint: PinnedCheckpoint | None


# Every command is idempotent, so a client may retry one whose outcome is unknown.
Command = SetPaused | SetTokenBudget | SetRevoked | SetSiteLimit | SetPinnedCheckpoint


class JobControl(msgspec.Struct, frozen=True, kw_only=True):
    token_budget: int
    is_paused: bool = False
    revoked_device_ids: frozenset[str] = frozenset()
    site_steps_per_second: dict[str, float] = msgspec.field(default_factory=dict)
    pinned_checkpoint: PinnedCheckpoint | None = None


def apply_command(control: JobControl, command: Command) -> JobControl:
    """Return the job state after command."""
    replace = msgspec.structs.replace
    match command:
        case SetPaused(is_paused):
            return replace(control, is_paused=is_paused)
        case SetTokenBudget(token_budget):
            return replace(control, token_budget=token_budget)
        case SetRevoked(device_ids, is_revoked):
            combine = frozenset.union if is_revoked else frozenset.difference
            return replace(control, revoked_device_ids=combine(control.revoked_device_ids, device_ids))
        case SetSiteLimit(site, steps_per_second):
            limits = {name: rate for name, rate in control.site_steps_per_second.items() if name != site}
            if steps_per_second is not None:
                limits[site] = steps_per_second
            return replace(control, site_steps_per_second=limits)
        case SetPinnedCheckpoint(checkpoint):
            return replace(control, pinned_checkpoint=checkpoint)
