"""The description of one shard of an emulated fleet."""

from pathlib import Path
from urllib.parse import quote

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.pick_notes import DEFAULT_SITE_COUNT
from splittune.emulation.fleet.report import LoadSource
from splittune.emulation.fleet.workload import Workload
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat


class FleetSettings(msgspec.Struct, frozen=True, kw_only=True):
    job_directory: str
    output_directory: str
    urls: list[str]
    device_count: int  # Of all shards.
    # Exactly one of these two is set. step_count selects a closed loop, in which devices step without a
    # pause until their steps, including those of earlier runs, add up to it.
    workload: Workload | None = None
    step_count: int | None = None

    shard_index: int = 0  # The shard runs every shard_count-th device, starting at this one.
    shard_count: int = 1
    start_time: float | None = None  # Unix seconds. None: as soon as the shard's devices are ready.
    load_source: LoadSource = "device_processes"
    notes_path: str | None = None  # None: generated notes.
    notes_format: NotesFormat = DEFAULT_NOTES_FORMAT
    max_passes_per_note: int | None = None  # Replaces the job's pass limit, on which replay does not depend.
    first_device_index: int = 0
    site_count: int = DEFAULT_SITE_COUNT
    seed: int = 0
    tcp_segment_bytes: int | None = None
    keep_payloads: bool = False

    def __post_init__(self) -> None:
        if (self.workload is None) == (self.step_count is None):
            raise InvalidInputError("exactly one of workload and step_count must be set")
        if not 0 <= self.shard_index < self.shard_count:
            raise InvalidInputError(
                f"shard_index={self.shard_index} must be below shard_count={self.shard_count}"
            )
        if self.load_source == "precomputed_activations" and self.workload is None:
            raise InvalidInputError("the load generator needs a rate or an interval, not a step count")
        if self.workload is not None:
            self.workload.check_device_count(self.device_count)

    def get_event_path(self, device_id: str) -> Path:
        return Path(self.output_directory, "history", f"{quote(device_id, safe='')}.jsonl")

    def get_data_directory(self, device_id: str) -> Path:
        # The suffix keeps the ids "." and ".." from naming another directory.
        return Path(self.output_directory, "devices", f"{quote(device_id, safe='')}.state")
