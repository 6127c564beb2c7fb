"""The operator API: JSON over HTTPS under `/v1/operator`, with an operator's bearer token.

| Request                                     | 200 response                                         |
|---------------------------------------------|------------------------------------------------------|
| `GET /status`                               | `PoolStatus`                                         |
| `GET /version`                              | `PoolVersion`, linearizable                          |
| `GET /checkpoint[?weights=KIND]`            | see `model.checkpoint_files`; linearizable           |
| `POST /checkpoint?name=S&after_version=N`   | `SavedCheckpoint`; keeps the current version         |
| `GET /checkpoint/pinned`                    | the pinned checkpoint, likewise                      |
| `GET /checkpoint/VERSION`                   | one of `PoolStatus.checkpoints`, likewise            |
| `POST /checkpoint/pinned?after_version=N`   | `PinnedCheckpoint`; pins the current version         |
| `POST /revert?version=N&after_version=N`    | `Revert`; restores a kept checkpoint's weights       |
| `GET /steps?first_step_number=N&count=N`    | `STEP_RECORD_DTYPE` records as bytes, linearizable   |
| `GET /acks?device_id=ID[&cursor=N]`         | `HistoryPage`, linearizable                          |
| `GET /device?device_id=ID`                  | `DeviceStatus`                                       |
| `POST /unseen-devices` with a `DeviceList`  | those without a step or an enrollment, linearizable  |
| `GET /enrollment-tokens`                    | `EnrollmentTokenList`, linearizable                  |
| `GET /history-holders`                      | `HistoryHolders`                                     |
| `GET /access-rules`                         | `AccessRules`, linearizable                          |
| `GET /job-checksums`                        | the SHA-256 of the files that checksums.json covers  |
| `GET /fixed-settings`                       | the values that every job.toml must have, by name    |
| `GET /state`                                | the stream of `replication.state_export`, linearizable    |
| `POST /commands` with a `Command`           | `PoolVersion` once the command has committed         |
| `POST /shrink` with a `ShrinkRequest`       | `PoolSize`; works while the pool refuses steps       |
| `POST /durability` with a `PolicyRequest`   | Likewise                                             |

Requests that commit carry after_version, which the client reads from `GET /version` before its first attempt.
They get the rejection `conflict` if another command has since set the same value differently.

A checkpoint has both kinds of weights, unless `weights` selects one. A pin always has both, and
`&weights=KIND` selects its default. `&version=N` pins a checkpoint that the pool keeps.

`/steps` refuses a range with a record that no reachable server holds; `&skip_missing=true` omits it.

Every request takes the parameters of `LineageQuery`. `GET /version?local=true` returns the server's own
version, which may be old, and so selects a history_id even while the pool answers no read.

Errors are a `Refusal` or `Rejection`, as in the device API. `GET /healthz` (the process answers) and
`GET /readyz` (the member is serving) have no prefix and need no credential.

A monitor's token allows only `GET /metrics`, `GET /status` and `GET /device`, the last without acks.
With `Prefer: processing`, a serving member sends `102 Processing` every second until its response starts.
"""

from typing import Annotated, Literal, NamedTuple

import msgspec

from splittune.protocol.arithmetic import ArithmeticHistory
from splittune.protocol.messages import Ack
from splittune.protocol.steering import Revert, SettingChange

OPERATOR_PREFIX = "/v1/operator"
MAX_STEP_RECORDS_PER_REQUEST = 131_072


class Position(NamedTuple):
    """Orders the states of a job across restores and rollbacks; see `JobControl.timeline`."""

    timeline: int = 0
    version: int = 0


class LineageQuery(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Names the servers that a request is meant for. The others refuse it as `unavailable`."""

    history_id: str | None = None
    min_timeline: int = 0  # With min_version, the highest `Position` that the client has read.
    min_version: int = 0
    from_survivor: bool = False  # Also a server that reaches fewer than half of the members may answer.


class PoolVersion(msgspec.Struct, frozen=True, kw_only=True):
    """A committed version. A checkpoint's safetensors metadata holds it as JSON under `pool_version`."""

    job_id: str
    version: int
    step_count: int  # The version contains exactly the steps numbered 1 to step_count.
    token_count: int
    budget_changes: list[tuple[int, int]]  # (first version that used it, token_budget)
    arithmetic_history: ArithmeticHistory = ArithmeticHistory()
    setting_changes: tuple[SettingChange, ...] = ()  # By ascending version, like the next.
    reverts: tuple[Revert, ...] = ()
    # Changes with each restore and each recovery. Checkpoint files from before release 0.3.1 lack it.
    history_id: str = ""
    timeline: int = 0  # See `Position`. Checkpoint files from before release 0.4.0 lack it.
    # Only in the reply to `GET /version`, if the pool has yet to commit a `RecordRollback`.
    has_pending_rollback: bool | msgspec.UnsetType = msgspec.UNSET
    # Only in the reply to `GET /version?local=true`: whether the pool runs on `--metadata-file`.
    has_metadata_file: bool | msgspec.UnsetType = msgspec.UNSET


class Checkpoint(PoolVersion, frozen=True, kw_only=True):
    safetensors: bytes  # See `model.checkpoint_files`.


class HistoryHolders(msgspec.Struct, frozen=True, kw_only=True):
    groups: list[list[str]]  # Each distinct set of reachable servers that holds some step's record.
    missing_step_count: int  # Of the steps that none of them holds.
    has_unconfirmed_rollback: bool
    answering_member_ids: list[str]  # The servers that answered during this request.
    copy_count: int  # Of the last round, on their disks.


class ShrinkRequest(msgspec.Struct, frozen=True, kw_only=True):
    server_count: Annotated[int, msgspec.Meta(ge=1)]
    epoch: int  # From `PoolStatus`. A delayed duplicate is rejected in any later epoch.


class PolicyRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    min_copy_count: Literal[2, 3] | None = None  # None leaves a count unchanged.
    min_zone_count: Literal[1, 2] | None = None
    epoch: int  # See `ShrinkRequest`.


class PoolSize(msgspec.Struct, frozen=True, kw_only=True):
    server_count: int  # The most members that the pool has had since it was created or shrunk.
    min_member_count: int  # With fewer members, the pool refuses steps.
    min_zone_count: int  # Likewise, with members in fewer zones.


class DeviceList(msgspec.Struct, frozen=True):
    device_ids: list[str]


class DeviceStatus(msgspec.Struct, frozen=True, kw_only=True):
    device_id: str
    is_revoked: bool
    acked_step_count: int
    recent_acks: list[Ack]  # Ascending sequences. Empty for a monitor.
    recent_loss: float | None  # Token-weighted mean over the recent steps.
    assigned_site: str | None = None  # By an enrollment or a move. It overrides the credential's.
