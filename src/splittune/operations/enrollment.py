"""Issues credential files and enrollment tokens.

A credential file needs no server until a token exists. The pool must then reserve its id.
"""

import os
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal
from urllib.parse import quote

import msgspec

from splittune.common.credentials import Role, read_credential, write_credential, write_private_file
from splittune.common.durability import lock_directory
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name
from splittune.common.secrets import SecretsDirectory
from splittune.operations.client import OperatorClient
from splittune.protocol.enrollment import (
    DEVICE_BATCH_SIZE,
    AddEnrollmentToken,
    EnrollmentToken,
    ReserveDevices,
)
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.step_records import REHEARSAL_SITE
from splittune.replication.state.statistics import OTHER_SITES


class _EnrolledDevices(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    device_ids: list[str]
    sites: list[str] = msgspec.field(default_factory=list)  # Release 0.1.0 recorded none.
    device_sites: dict[str, str] = msgspec.field(default_factory=dict)  # Recorded since release 0.3.1.
    has_tokens: bool = False


def get_credential_path(directory: Path, device_id: str) -> Path:
    """Return the credential file of device_id. The id is percent-encoded, so it cannot leave directory."""
    return directory / f"{quote(device_id, safe='')}.json"


def enroll_devices(
    secrets: SecretsDirectory,
    device_sites: Mapping[str, str],
    output_directory: Path,
    *,
    are_sites_confirmed: bool = False,
    client: OperatorClient | None = None,
) -> dict[str, Path]:
    """Write a credential file for each (device id, site) and return the files by device id.

    Invalid input raises InvalidInputError before any of them is written. Repeating a call rewrites the same
    content, so an interrupted enrollment can simply be run again. are_sites_confirmed states that each id
    whose site an earlier release did not record keeps that site. client reserves the new ids in the pool.
    """
    for device_id, site in device_sites.items():
        if site in (REHEARSAL_SITE, OTHER_SITES):
            raise InvalidInputError(f"{device_id=} has {site=}, which is reserved; choose another site name")
    secrets.initialize_signing_key()
    secrets.verify_files()
    credentials = [secrets.issue_credential(device_id, site) for device_id, site in device_sites.items()]
    paths = {device_id: get_credential_path(output_directory, device_id) for device_id in device_sites}
    file_sites: dict[str, str] = {}  # Of this pool's credentials in output_directory, by device id.
    for credential in credentials:
        path = paths[credential.id]
        if path.exists() and path.stat().st_size > 0:
            existing = read_credential(path)
            if (existing.role, existing.id) != (credential.role, credential.id):
                raise InvalidInputError(f"{path} holds the credential of {existing.role} {existing.id!r}")
            if existing.ca_certificate == credential.ca_certificate:
                file_sites[credential.id] = existing.site
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _register_devices(secrets, device_sites, file_sites, are_sites_confirmed, client)
    for credential in credentials:
        write_credential(paths[credential.id], credential)
    return paths


def _register_devices(
    secrets: SecretsDirectory,
    device_sites: Mapping[str, str],
    file_sites: Mapping[str, str],
    are_sites_confirmed: bool,
    client: OperatorClient | None,
) -> None:
    """Record the device ids and sites, unless two ids would share a device key and so a step history."""
    with lock_directory(secrets.path):
        ids_by_key: dict[int, str] = {}
        previous = _read_enrolled_devices(secrets)
        _check_sites_unchanged(previous, device_sites, file_sites, are_sites_confirmed)
        for device_id in (*previous.device_ids, *device_sites):
            other_id = ids_by_key.setdefault(derive_device_key(device_id), device_id)
            if other_id != device_id:
                raise InvalidInputError(
                    f"device_id={device_id!r} has the same device key as {other_id!r}; choose another id"
                )
        new_ids = list(ids_by_key.values())[len(previous.device_ids) :]
        if client is not None:
            for batch in split_device_ids(new_ids):
                client.execute_command(ReserveDevices(batch, are_new=True))
        elif new_ids and previous.has_tokens:
            raise InvalidInputError(
                "an enrollment token of this job could take the new ids; pass --url, which reserves them"
            )
        enrolled = msgspec.structs.replace(
            previous,
            device_ids=list(ids_by_key.values()),
            sites=sorted({*previous.sites, *device_sites.values()}),
            device_sites={**previous.device_sites, **device_sites},
        )
        _write_enrolled_devices(secrets, enrolled)


def issue_enrollment_token(
    secrets: SecretsDirectory,
    client: OperatorClient,
    path: Path,
    *,
    site: str,
    device_limit: int,
    lifetime_seconds: float,
) -> EnrollmentToken:
    """Reserve the ids of all credential files in the pool, add a token to it, and write the token to path."""
    if path.exists():
        raise InvalidInputError(f"{path} exists; choose a new file")
    secrets.verify_files(client.credential)
    credential = secrets.issue_credential(os.urandom(6).hex(), site, Role.ENROLLMENT)
    command = AddEnrollmentToken(credential.id, site, round(time.time() + lifetime_seconds), device_limit)
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(secrets.path):
        enrolled = _read_enrolled_devices(secrets)
        for batch in split_device_ids(enrolled.device_ids):
            client.execute_command(ReserveDevices(batch))
        client.execute_command(command)  # Nobody can redeem the token before it is written.
        sites = sorted({*enrolled.sites, site})
        _write_enrolled_devices(secrets, msgspec.structs.replace(enrolled, sites=sites, has_tokens=True))
    write_credential(path, credential, is_durable=True)
    return command.build_token()


def split_device_ids(device_ids: Sequence[str]) -> Iterator[list[str]]:
    """Yield the batches that fit in one command."""
    for offset in range(0, len(device_ids), DEVICE_BATCH_SIZE):
        yield list(device_ids[offset : offset + DEVICE_BATCH_SIZE])


def _check_sites_unchanged(
    previous: _EnrolledDevices,
    device_sites: Mapping[str, str],
    file_sites: Mapping[str, str],
    are_sites_confirmed: bool,
) -> None:
    """Tokens do not expire, so a device with those of two sites could escape either site's pause or limit."""
    known_sites = {**file_sites, **previous.device_sites}
    previous_ids = set(previous.device_ids)
    for device_id, site in device_sites.items():
        old_site = known_sites.get(device_id)
        if old_site is not None and normalize_name(old_site) != normalize_name(site):
            raise InvalidInputError(
                f"{device_id=} is enrolled at site={old_site!r}, and that credential would escape the limits "
                f"of {site=}; keep its site here, and run `splittune move-device`"
            )
        # previous.sites is no evidence, since it lacks the sites of the ids that release 0.1.0 enrolled.
        if old_site is None and device_id in previous_ids and not are_sites_confirmed:
            raise InvalidInputError(
                f"{device_id=} is enrolled at a site that an earlier release did not record, and a second "
                "site would escape limits; put its old credential into the output directory, or pass "
                f"--confirm-sites if that credential has {site=}"
            )


def read_enrolled_device_ids(secrets: SecretsDirectory) -> list[str]:
    """Return the ids that enroll_devices has issued from this copy of the secrets, oldest first."""
    return _read_enrolled_devices(secrets).device_ids


def read_enrolled_sites(secrets: SecretsDirectory) -> list[str]:
    """Return the sites that enroll_devices has issued from this copy of the secrets."""
    return _read_enrolled_devices(secrets).sites


def _write_enrolled_devices(secrets: SecretsDirectory, enrolled: _EnrolledDevices) -> None:
    write_private_file(secrets.enrolled_devices_path, msgspec.json.encode(enrolled), is_durable=True)


def _read_enrolled_devices(secrets: SecretsDirectory) -> _EnrolledDevices:
    path = secrets.enrolled_devices_path
    if not path.exists():
        return _EnrolledDevices(format_version=1, device_ids=[])
    try:
        return msgspec.json.decode(path.read_bytes(), type=_EnrolledDevices)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is not a list of enrolled devices: {error}") from error
