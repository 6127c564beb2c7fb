"""Creates a job's pool, and refuses to create a second one, which would ack every step number again.

A creation leaves the same marker in two stores, because neither sees every repetition. The one in the signing
key's file outlasts the metadata store, and a copy of the job without that file generates another key, which
no device of the first pool has. The one under the job's default etcd prefix is visible from every copy of the
job directory, whichever prefix the pool uses. A restore or a recovery leaves no marker, so a record of the
job under any prefix counts too.
"""

import contextlib
import dataclasses
import logging
import secrets
import tempfile
from pathlib import Path

import msgspec

from splittune.common.durability import lock_directory
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import PoolMarker, SecretsDirectory
from splittune.job.settings import JobDirectory
from splittune.protocol.durability import DEFAULT_POOL_POLICY, PoolPolicy
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings, build_default_prefix
from splittune.replication.adapters.metadata.previous_pools import open_previous_pools
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    DamagedRecordError,
    PoolRecord,
    decode_record,
    encode_record,
)
from splittune.replication.ports import MetadataStore
from splittune.server.shared_settings import get_settings_key

_EARLIER_MARKER_NAME = "pool.json"  # Releases before 0.4.0 stored the marker in this file of the job.
_MARKER_KEY = "creation"
_ETCD_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class PoolExistsError(InvalidInputError):
    """The job already has a pool."""

    def __init__(self, job_id: str, marker: PoolMarker) -> None:
        super().__init__(
            f"job_id={job_id} already has pool_id={marker.pool_id}, with {marker.metadata_options}. Start "
            "that pool's servers, or use `splittune recover-metadata` or `splittune restore` if its data is "
            "lost. To train from the start again, prepare a new job"
        )


async def create_pool(
    job: JobDirectory, settings: EtcdSettings | Path, policy: PoolPolicy = DEFAULT_POOL_POLICY
) -> PoolMarker:
    """Store the record of the job's first pool. Raises PoolExistsError if the job has had one."""
    job_id = job.load_settings().job_id
    job_secrets = SecretsDirectory(job.secrets_directory)
    with lock_directory(job.path):
        if marker := await mark_existing_pool(job, settings) or await _find_marker(job, settings):
            raise PoolExistsError(job_id, marker)
        job_secrets.initialize_signing_key()
        job_secrets.verify_files()
        tempfile.TemporaryFile(dir=job_secrets.path).close()  # Fail now if the marker cannot be written.
        marker = await store_first_record(job_id, settings, policy)
        await _write_markers(job, settings, marker)
        return marker


async def store_first_record(
    job_id: str, settings: EtcdSettings | Path, policy: PoolPolicy = DEFAULT_POOL_POLICY
) -> PoolMarker:
    """Create a pool without reading or writing markers. Its first server adds the base digest."""
    record = PoolRecord(pool_id=secrets.token_hex(8), job_id=job_id, base_digest=b"", policy=policy)
    async with open_metadata_store(_extend_timeout(settings)) as metadata:
        if not await _create_key(metadata, POOL_KEY, encode_record(record)):
            raise InvalidInputError(f"{_describe_store(settings)} already holds a pool")
    return PoolMarker(pool_id=record.pool_id, metadata_options=_describe_store(settings))


async def mark_existing_pool(job: JobDirectory, settings: EtcdSettings | Path) -> PoolMarker | None:
    """Return the pool in the store, if any, and add its markers if the signing key's file has none.

    A pool lacks them if an earlier release created it, or if its creation was interrupted.
    """
    if (record := await _read_record(settings)) is None:
        return None
    job.check_job_id(record.job_id)
    marker = PoolMarker(pool_id=record.pool_id, metadata_options=_describe_store(settings))
    job_secrets = SecretsDirectory(job.secrets_directory)
    if job_secrets.signing_key_path.exists() and not job_secrets.read_pool_marker(record.job_id):
        try:
            await _write_markers(job, settings, marker)
        except OSError as error:  # An existing pool also runs from a read-only job directory.
            _logger.warning("cannot write %s: %s", job_secrets.signing_key_path, error)
    return marker


async def _find_marker(job: JobDirectory, settings: EtcdSettings | Path) -> PoolMarker | None:
    job_id, earlier_path = job.load_settings().job_id, job.path / _EARLIER_MARKER_NAME
    if marker := SecretsDirectory(job.secrets_directory).read_pool_marker(job_id):
        return marker
    with contextlib.suppress(FileNotFoundError):
        return _decode_marker(earlier_path.read_bytes(), str(earlier_path))
    if isinstance(settings, Path):
        return None
    default_settings = _select_default_prefix(job, settings)
    async with open_metadata_store(_extend_timeout(default_settings)) as metadata:
        if (value := await metadata.get(_MARKER_KEY)) is not None:
            return _decode_marker(value, f"the etcd key {default_settings.prefix}{_MARKER_KEY}")
    if record := await _read_record(default_settings):
        return PoolMarker(pool_id=record.pool_id, metadata_options=_describe_store(default_settings))
    async with open_previous_pools(_extend_timeout(settings), job_id, includes_retired=True) as pools:
        if not pools:
            await _check_no_damaged_record(job_id, settings)
            return None
        prefix, _, record = min(pools, key=lambda pool: bool(pool.record.replaced_by))
    options = _describe_store(dataclasses.replace(settings, prefix=prefix))
    return PoolMarker(pool_id=record.pool_id, metadata_options=options)


async def _check_no_damaged_record(job_id: str, settings: EtcdSettings) -> None:
    """A damaged record's job_id is unreliable, so the key of the shared settings identifies its job."""
    async with EtcdMetadataStore(_extend_etcd_timeout(settings)) as metadata:
        prefixes = await metadata.list_prefixes(get_settings_key(job_id))
    for prefix in prefixes:
        try:
            await _read_record(pool_settings := dataclasses.replace(settings, prefix=prefix))
        except DamagedRecordError as error:
            raise InvalidInputError(
                f"job_id={job_id} already has a pool, with {_describe_store(pool_settings)}, but {error}"
            ) from error


async def _write_markers(job: JobDirectory, settings: EtcdSettings | Path, marker: PoolMarker) -> None:
    content = msgspec.json.encode(marker)
    if isinstance(settings, EtcdSettings):
        async with open_metadata_store(_extend_timeout(_select_default_prefix(job, settings))) as metadata:
            await _create_key(metadata, _MARKER_KEY, content)
    SecretsDirectory(job.secrets_directory).write_pool_marker(job.load_settings().job_id, marker)


async def _create_key(metadata: MetadataStore, key: str, value: bytes) -> bool:
    """Return False if key exists. A write goes to one etcd member only, and the read finds a working one."""
    return await metadata.get(key) is None and await metadata.compare_and_swap(key, None, value)


async def _read_record(settings: EtcdSettings | Path) -> PoolRecord | None:
    if isinstance(settings, Path) and not settings.exists():
        return None
    async with open_metadata_store(_extend_timeout(settings)) as metadata:
        value = await metadata.get(POOL_KEY)
    return None if value is None else decode_record(value)


def _decode_marker(content: bytes, source: str) -> PoolMarker:
    try:
        return msgspec.json.decode(content, type=PoolMarker)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{source} shows that the job has a pool, but is damaged: {error}") from error


def _select_default_prefix(job: JobDirectory, settings: EtcdSettings) -> EtcdSettings:
    return dataclasses.replace(settings, prefix=build_default_prefix(job.load_settings().job_id))


def _extend_timeout(settings: EtcdSettings | Path) -> EtcdSettings | Path:
    """Unlike a server, a command does not retry, so its timeout must cover an election."""
    return settings if isinstance(settings, Path) else _extend_etcd_timeout(settings)


def _extend_etcd_timeout(settings: EtcdSettings) -> EtcdSettings:
    return dataclasses.replace(settings, timeout_seconds=max(settings.timeout_seconds, _ETCD_TIMEOUT_SECONDS))


def _describe_store(settings: EtcdSettings | Path) -> str:
    if isinstance(settings, Path):
        return f"--metadata-file {settings.absolute()}"
    return f"--etcd {settings.endpoints[0]} --etcd-prefix {settings.prefix}"
