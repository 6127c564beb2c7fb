"""Gives each slot of a shard its devices, their notes and their steps."""

import functools
import math
from collections import Counter
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.emulation.fleet.assignment import assign_devices
from splittune.emulation.fleet.pick_notes import DEFAULT_NOTE_COUNT, PickNoteGenerator, format_device_id
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import EmulatedDevice
from splittune.emulation.fleet.workload import StepSchedule, Visit
from splittune.job.device_settings import DeviceSettings
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes

_MIN_MEAN_NOTE_TOKENS = 6  # A lower bound for every generated picker.


def plan_slots(settings: FleetSettings, device_settings: DeviceSettings) -> list[list[EmulatedDevice]]:
    """Return the visits of each slot of this shard, as every shard derives them from the fleet's settings."""
    workload = settings.workload
    generator = PickNoteGenerator(seed=settings.seed, site_count=settings.site_count)
    slot_count = workload.count_slots(settings.device_count) if workload else settings.device_count
    enrolled_count = workload and workload.enrolled_device_count
    assigned = []
    if settings.notes_path is not None:
        notes = read_notes(Path(settings.notes_path), settings.notes_format)
        assigned = assign_devices(
            notes, enrolled_count or slot_count, settings.seed, settings.first_device_index
        )
        required_count = enrolled_count or (slot_count if slot_count > settings.device_count else 0)
        if len(assigned) < (required_count := max(required_count, settings.shard_count)):
            raise InvalidInputError(
                f"{len(assigned)} devices have notes; the shards and the schedule need {required_count}"
            )
        slot_count = min(slot_count, len(assigned))
    elif slot_count < settings.shard_count:
        raise InvalidInputError(f"{slot_count} devices are fewer than shard_count={settings.shard_count}")

    def get_identity(device_index: int) -> tuple[str, str]:
        if assigned:
            return assigned[device_index].device_id, assigned[device_index].site
        fleet_index = settings.first_device_index + device_index
        return format_device_id(fleet_index), generator.get_site(fleet_index)

    slot_indexes = range(settings.shard_index, slot_count, settings.shard_count)
    if workload:
        schedule = StepSchedule(
            workload, [get_identity(index)[1] for index in range(slot_count)], settings.seed
        )
        slots = [schedule.list_visits(index) for index in slot_indexes]
    else:
        slots = [[Visit(index, [], is_connected_early=True)] for index in slot_indexes]
    step_counts: Counter[int] = Counter()
    for visits in slots:
        for visit in visits:
            step_counts[visit.device_index] += len(visit.steps)

    def load_notes(device_index: int, earlier_step_count: int) -> list[str]:
        if assigned:
            return assigned[device_index].texts
        # The device gets enough notes to stay below the pass limit until the end of the run.
        step_count = step_counts[device_index] + 2 * (settings.step_count or 0) / slot_count
        step_count += earlier_step_count if workload else 0
        token_count = step_count * device_settings.mean_step_tokens / device_settings.max_passes_per_note
        note_count = max(DEFAULT_NOTE_COUNT, math.ceil(token_count / _MIN_MEAN_NOTE_TOKENS))
        return generator.generate_notes(settings.first_device_index + device_index, note_count)

    secrets = SecretsDirectory(JobDirectory(Path(settings.job_directory)).secrets_directory)

    def build_device(visit: Visit) -> EmulatedDevice:
        offset = visit.device_index % len(settings.urls)
        return EmulatedDevice(
            credential=secrets.issue_credential(*get_identity(visit.device_index)),
            urls=settings.urls[offset:] + settings.urls[:offset],
            load_notes=functools.partial(load_notes, visit.device_index),
            steps=visit.steps,
            is_connected_early=visit.is_connected_early,
        )

    return [list(map(build_device, visits)) for visits in slots]
