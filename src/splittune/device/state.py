"""A device's local state in one job. The ack log defines it; the snapshot only shortens replay."""

import contextlib
import itertools
import logging
import os
from abc import ABC, abstractmethod
from array import array
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from safetensors import SafetensorError
from safetensors.numpy import save_file

from splittune.common.checked_file import CheckedFile
from splittune.common.durability import commit_file
from splittune.common.errors import InvalidInputError
from splittune.device.ack_log import ARCHIVE_FILE_NAME, AckLog, AckRecord
from splittune.device.note_source import NoteSource
from splittune.device.options import DeviceOptions
from splittune.device.passes.legacy import LegacyPasses
from splittune.device.passes.note_index import NoteKind
from splittune.device.passes.packer import NotePacker
from splittune.device.passes.removals import RemovalLog
from splittune.device.replay.front import Front, read_header
from splittune.device.runtime import FrontRuntime
from splittune.device.upload_log import SentStep, UploadLog
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.protocol.messages import Encoding, StepPayload

# Version 1 has the same layout, but its weights may come from a damaged bundle, so the log is replayed.
SNAPSHOT_FORMAT_VERSION = 2
ACK_LOG_FILE_NAME = "acks.log"
SNAPSHOT_FILE_NAME = "snapshot.safetensors"
TICKET_FILE_NAME = "ticket"
UPLOAD_LOG_FILE_NAME = "uploads.log"
REMOVAL_LOG_FILE_NAME = "removals.log"

logger = logging.getLogger(__name__)


class _SnapshotMetadata(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    step_count: Annotated[int, msgspec.Meta(ge=0)]
    chain_hash: str
    digest: str
    manifest_sha256: str = ""  # Of the bundle.json whose update rule gave the weights.


class _SnapshotHeader(msgspec.Struct, frozen=True):
    metadata: _SnapshotMetadata = msgspec.field(name="__metadata__")


class ComputedStep(NamedTuple):
    payload: StepPayload
    note_keys: tuple[int, ...] = ()  # Unmasked; see `PassCounts`.
    local_keys: tuple[int, ...] = ()  # See `NotePacker.select_local_keys`.


class DeviceState(ABC):
    """What the step protocol needs of a device. This class keeps only the chain of acks, in memory."""

    step_count = 0
    chain_hash = EMPTY_CHAIN_HASH
    last_ticket = b""  # See `BeginRequest.last_ticket`.

    @abstractmethod
    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep | None:
        """Return the next step, or None if no note is below the pass limit."""

    def is_intact(self) -> bool:
        """Return False if an exception has interrupted an update. The state must then be opened again."""
        return True

    def has_notes(self) -> bool:
        return True

    def is_waiting_for_notes(self) -> bool:
        """Return whether a pending note may end idling or raise the pass counts. Call `has_notes` first."""
        return False

    def record_upload(self, payload_hash: bytes, step: SentStep) -> None:  # noqa: B027
        """Call before an upload is sent."""

    def find_upload(self, payload_hash: bytes) -> SentStep | None:
        """Return the notes of an upload of the next step, also one from before a restart."""
        return None

    def warm_up(self) -> None:  # noqa: B027
        """Do the work that only a first step needs."""

    def exclude_segments(self, note_keys: Iterable[int]) -> None:  # noqa: B027
        """Stop using the notes of a step that the pool rejected."""

    def store_ticket(self, ticket: bytes) -> None:
        self.last_ticket = ticket

    def commit_records(self, records: Sequence[AckRecord]) -> None:
        self.chain_hash = _hash_records(self.chain_hash, records)
        self.step_count += len(records)

    def discard_records(self) -> None:
        """Make the state open with no steps the next time."""
        self.step_count, self.chain_hash = 0, EMPTY_CHAIN_HASH

    def compute_digest(self) -> str | None:
        """Return the digest of the front, if there is one."""
        return None

    def save_snapshot_if_due(self) -> str | None:
        """Save a snapshot if the interval has passed, and return its digest."""
        return None


class FrontState(DeviceState):
    """Invariant: `front` equals the base weights replayed with the ack log, which `chain_hash` covers."""

    def __init__(
        self,
        directory: Path,
        runtime: FrontRuntime,
        device_id: str,
        options: DeviceOptions,
        notes: NoteSource | None = None,
        marker_secret: bytes = b"",
    ) -> None:
        directory.mkdir(exist_ok=True)
        # An interrupted snapshot leaves these. `save_file` writes to a random name first.
        for path in [*directory.glob(".tmp*"), *directory.glob("*.tmp")]:
            path.unlink()
        manifest = runtime.manifest
        self._directory = directory
        self._runtime = runtime
        self._notes = notes
        self._snapshot_interval_steps = options.snapshot_interval_steps
        self._log = AckLog(
            directory / ACK_LOG_FILE_NAME,
            job_id=manifest.job_id,
            device_id=device_id,
            sync_writes=options.sync_writes,
        )
        self.chain_hash = _hash_records(EMPTY_CHAIN_HASH, self._log.read_records())
        with contextlib.suppress(OSError):
            self.last_ticket = (directory / TICKET_FILE_NAME).read_bytes()
        self.front = self._load_snapshot() or Front(
            manifest, runtime.base_weights_file, thread_count=runtime.thread_count
        )
        self._snapshot_step_count = self.front.step_count
        self._apply_records(itertools.islice(self._log.read_records(), self.front.step_count, None))
        self.step_count = self.front.step_count
        self._uploads = UploadLog(directory / UPLOAD_LOG_FILE_NAME)
        self._is_packer_intact = True
        self.packer = packer = NotePacker(runtime.tokenizer, manifest.device, (), directory)
        self._count_passes(self._log.read_records())
        self._removals = RemovalLog(
            directory / REMOVAL_LOG_FILE_NAME, packer, sync_writes=options.sync_writes
        )
        self._legacy = LegacyPasses(
            directory, packer, self.step_count, marker_secret, sync_writes=options.sync_writes
        )
        self._legacy.markers.add_records(self._log.read_records())
        if self.step_count and not self._snapshot_step_count and (directory / SNAPSHOT_FILE_NAME).exists():
            self._save_snapshot()  # Replaces the ignored one, which an idle device would keep.

    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep | None:
        self._record_deferred_removals()  # A grant shows that the ack log is complete.
        with self._update_packer() as packer:
            step = packer.pack_step(seed)
            local_keys = packer.select_local_keys(step) if step else ()
        if step is None:
            return None
        payload = self._runtime.compute_payload(self.front, step, seed, encoding)
        return ComputedStep(payload, step.note_keys, local_keys)

    def is_intact(self) -> bool:
        with self.front.lock:  # A suggestion may be adding the deferred updates.
            return self.front.is_intact and self._is_packer_intact

    def has_notes(self) -> bool:
        """Read new notes, and return whether any note is below the pass limit."""
        self._read_notes()
        if self.step_count:
            self._record_deferred_removals()
        with self._update_packer() as packer:
            notes = self._notes if self._removals.is_outdated or self._removals.is_pending else None
            if notes and not notes.is_read_discarded and not notes.should_wait_for_last_line():
                self._removals.record_missing_notes(
                    listed_note_count=notes.listed_note_count, is_settled=notes.is_settled
                )
            return packer.has_notes

    def is_waiting_for_notes(self) -> bool:
        has_notes = self.packer.has_notes
        if self._notes is None or (has_notes and not self._legacy.markers.has_unmatched_marker):
            return False
        if self._notes.is_read_discarded or self._notes.should_wait_for_last_line():
            return True
        return self._removals.is_pending and not has_notes

    @contextlib.contextmanager
    def track_removal(self) -> Iterator[None]:
        """If the block removes added notes that have no explicit id, an equal text becomes a new note."""
        self._read_notes()
        earlier_keys = self.packer.index.select_keys(NoteKind.ADDED)
        yield
        self.has_notes()
        with self._update_packer():
            self._removals.record_removed_additions(earlier_keys)

    def record_upload(self, payload_hash: bytes, step: SentStep) -> None:
        self._uploads.record_upload(payload_hash, step)

    def find_upload(self, payload_hash: bytes) -> SentStep | None:
        return self._uploads.steps.get(payload_hash)

    def warm_up(self) -> None:
        if self.has_notes():
            with self._update_packer() as packer:
                packer.pack_step(seed=0)
                packer.schedule.find_local_keys(limit=0)
        self._runtime.warm_up(self.front)

    def exclude_segments(self, note_keys: Iterable[int]) -> None:
        with self._update_packer() as packer:
            packer.exclude_segments(note_keys)

    def compute_digest(self) -> str:
        return self.front.compute_digest()

    def store_ticket(self, ticket: bytes) -> None:
        """Write ticket without a sync. It has a format version, and the pool ignores a damaged one."""
        super().store_ticket(ticket)
        with contextlib.suppress(OSError):
            # Truncating to zero first would make ext4 flush the file when it is closed.
            descriptor = os.open(self._directory / TICKET_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb") as file:
                file.truncate(file.write(ticket))

    def commit_records(self, records: Sequence[AckRecord]) -> None:
        """Log records, then apply them. If this raises, discard the object and open the directory again."""
        records = self._legacy.complete_records(records, self.step_count)
        self._log.append_records(records)
        self._uploads.discard_uploads()
        super().commit_records(records)
        self._apply_records(records)
        self.front.add_pending_updates()  # Otherwise they add to the latency of the next step.
        if not self._count_passes(records):
            self._removals.is_outdated = True
        if any(record.pass_marker for record in records):
            self._legacy.markers.add_records(records)
            if self.step_count == len(records):
                self._legacy.recover_earlier_passes(self.step_count)
            self._read_notes()  # Stores the counts while the file still has the notes that the markers cover.

    def save_snapshot_if_due(self) -> str | None:
        step_count = self.front.step_count
        interval_steps = self._snapshot_interval_steps
        if interval_steps is None or step_count - self._snapshot_step_count < interval_steps:
            return None
        return self._save_snapshot()

    def _save_snapshot(self) -> str:
        self._snapshot_step_count = step_count = self.front.step_count
        metadata = _SnapshotMetadata(
            format_version=SNAPSHOT_FORMAT_VERSION,
            step_count=step_count,
            chain_hash=self.chain_hash.hex(),
            digest=self.front.compute_digest(),
            manifest_sha256=self._runtime.manifest_sha256,
        )
        path = self._directory / SNAPSHOT_FILE_NAME
        temporary_path = path.with_suffix(".tmp")
        try:
            fields = {name: str(value) for name, value in msgspec.structs.asdict(metadata).items()}
            save_file(self.front.weights, temporary_path, fields)
            commit_file(temporary_path, path)
        except (OSError, SafetensorError) as error:
            logger.warning("Cannot save %s, so the next start replays more steps: %s", path, error)
            temporary_path.unlink(missing_ok=True)
        return metadata.digest

    def discard_records(self) -> None:
        """Rename the ack log, so that the directory next opens with no steps. Discard the object after."""
        path = self._directory / ARCHIVE_FILE_NAME.format(self.chain_hash.hex())
        commit_file(self._directory / ACK_LOG_FILE_NAME, path)
        self._legacy.archive_passes(path)
        logger.warning("Moved the ack log to %s", path)

    def _count_passes(self, records: Iterable[AckRecord]) -> bool:
        """Return `NotePacker.record_passes` of all their keys."""
        keys = {False: array("Q"), True: array("Q")}
        for record in records:
            keys[record.is_local].extend(record.note_keys)
        results = [self.packer.record_passes(keys[is_local], is_local=is_local) for is_local in keys]
        return all(results)

    def _record_deferred_removals(self) -> None:
        """Apply the removals that preceded the download of the pool's history (journal/bugs/1860)."""
        if self._notes and (store := self._notes.store) and store.may_have_deferred_removals:
            self._read_notes()
            with store.take_deferred_removals() as removals, self._update_packer():
                self._removals.record_deferred_removals(removals)

    def _read_notes(self) -> None:
        texts = self.packer.index.texts if self._notes is None else self._notes.get_texts()
        with self._update_packer() as packer:
            self._removals.is_outdated |= texts is not packer.index.texts
            packer.set_notes(texts)
            self._removals.record_duplicates()
            self._legacy.recover_passes(self.step_count)

    @contextlib.contextmanager
    def _update_packer(self) -> Iterator[NotePacker]:
        """An exception in the block, KeyboardInterrupt too, can leave the packer's indexes inconsistent."""
        self._is_packer_intact = False
        yield self.packer
        self._is_packer_intact = True

    def _apply_records(self, records: Iterable[AckRecord]) -> None:
        self.front.apply_steps((record.seed, record.scalar) for record in records)

    def _load_snapshot(self) -> Front | None:
        """Return the snapshot's front if it is intact and covers a prefix of the ack log."""
        path = self._directory / SNAPSHOT_FILE_NAME
        if not path.exists():
            return None
        try:
            header = read_header(CheckedFile(path))
            metadata = msgspec.json.decode(header, type=_SnapshotHeader, strict=False).metadata
            if metadata.format_version != SNAPSHOT_FORMAT_VERSION:
                raise InvalidInputError(
                    f"format_version={metadata.format_version} is not {SNAPSHOT_FORMAT_VERSION}"
                )
            if metadata.manifest_sha256 != self._runtime.manifest_sha256:
                raise InvalidInputError(f"manifest_sha256={metadata.manifest_sha256!r} is not the bundle's")
            prefix = itertools.islice(self._log.read_records(), metadata.step_count)
            if _hash_records(EMPTY_CHAIN_HASH, prefix).hex() != metadata.chain_hash:
                raise InvalidInputError(f"its {metadata.step_count} steps are not a prefix of the ack log")
            prefix = itertools.islice(self._log.read_records(), metadata.step_count)
            front = Front(
                self._runtime.manifest,
                self._runtime.base_weights_file,
                snapshot_path=path,
                applied_scalars=(record.scalar for record in prefix),
                thread_count=self._runtime.thread_count,
            )
            if front.compute_digest() != metadata.digest:
                raise InvalidInputError(f"its weights do not have digest={metadata.digest}")
        except (OSError, UnicodeDecodeError, msgspec.DecodeError, InvalidInputError) as error:
            logger.warning("Ignoring %s: %s", path, error)
            return None
        return front


def _hash_records(chain_hash: bytes, records: Iterable[AckRecord]) -> bytes:
    return hash_steps(chain_hash, ((record.seed, record.scalar) for record in records))
