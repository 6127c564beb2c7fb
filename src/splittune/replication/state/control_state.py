"""The ledger's `JobControl`. A command or a digest takes no time for the devices that it does not name."""

import msgspec
import xxhash
from msgspec.structs import replace

from splittune.common.names import normalize_name
from splittune.protocol.control import (
    ControlCommand,
    JobControl,
    SetRevoked,
    apply_command,
    get_value_keys,
    normalize_control,
)
from splittune.protocol.identifiers import derive_device_key


class _StoredIds(msgspec.Struct):
    revoked_device_ids: list[str] = []


class ControlState:
    """Later commands change the revoked ids and the command versions of `control` in place."""

    def __init__(self, encoded_control: bytes) -> None:
        self.revoked_device_keys: set[int] = set()
        self._revoked_ids: set[str] = set()
        # Release 0.1.0 stored names as given, and replaying its log must give the state in its snapshots.
        self._stored_ids: dict[str, None] = {}  # Ordered, so that all members encode the same bytes.
        self._unnormalized_ids: set[str] = set()
        self._command_versions: dict[str, int] = {}
        self._checksum_total = 0  # Of the entries of _stored_ids and _command_versions.
        for device_id in msgspec.msgpack.decode(encoded_control, type=_StoredIds).revoked_device_ids:
            self._add_id(device_id)
        self._store_values(msgspec.msgpack.decode(encoded_control, type=JobControl))

    def apply_command(self, command: ControlCommand, version: int) -> None:
        """Apply command to the part of the state that it can read or change."""
        named_ids = command.device_ids if isinstance(command, SetRevoked) else []
        old_ids = {device_id for device_id in named_ids if device_id in self._stored_ids}
        old_ids |= self._unnormalized_ids
        versions = self._command_versions
        old_versions = {key: versions[key] for key in get_value_keys(command) if key in versions}
        control = apply_command(
            replace(self._other_values, revoked_device_ids=old_ids, command_versions=old_versions),
            command,
            version,
        )
        for device_id in old_ids - control.revoked_device_ids:
            self._remove_id(device_id)
        for device_id in sorted(control.revoked_device_ids):
            self._add_id(device_id)
        self._store_values(control)

    def encode_control(self) -> bytes:
        fields = msgspec.to_builtins(self._other_values, order="deterministic")
        fields |= {"revoked_device_ids": list(self._stored_ids), "command_versions": self._command_versions}
        return msgspec.msgpack.encode(fields)

    def compute_digest(self) -> bytes:
        content = msgspec.msgpack.encode(
            (self._other_values, self._checksum_total % 2**64), order="deterministic"
        )
        return xxhash.xxh3_128_digest(content)

    def _add_id(self, device_id: str) -> None:
        if device_id not in self._stored_ids:
            self._stored_ids[device_id] = None
            self._checksum_total += _hash_entry(device_id)
        if (name := normalize_name(device_id)) != device_id:
            self._unnormalized_ids.add(device_id)
        self._revoked_ids.add(name)
        self.revoked_device_keys.add(derive_device_key(name))

    def _remove_id(self, device_id: str) -> None:
        del self._stored_ids[device_id]
        self._checksum_total -= _hash_entry(device_id)
        self._unnormalized_ids.discard(device_id)
        if (name := normalize_name(device_id)) not in self._stored_ids:
            self._revoked_ids.discard(name)
            self.revoked_device_keys.discard(derive_device_key(name))

    def _store_values(self, control: JobControl) -> None:
        """Store all of control but its revoked ids. It may omit command versions that are unchanged."""
        for key, version in control.command_versions.items():
            if key in self._command_versions:
                self._checksum_total -= _hash_entry(key, self._command_versions[key])
            self._command_versions[key] = version
            self._checksum_total += _hash_entry(key, version)
        self._other_values: JobControl = replace(control, revoked_device_ids=frozenset(), command_versions={})
        self.control = replace(
            normalize_control(self._other_values),
            revoked_device_ids=self._revoked_ids,
            command_versions=self._command_versions,
        )


def _hash_entry(name: str, version: int = 0) -> int:
    return xxhash.xxh3_64_intdigest(name.encode(), version)
