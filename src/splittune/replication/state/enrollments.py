"""The ledger's enrollment tokens, and the owner, site and credential generation of each device id.

A device that has only used a credential file has no row, unless an operator's command has named it.
"""

import itertools
import struct
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from splittune.common.buffers import Buffer
from splittune.protocol.enrollment import (
    SECRET_HASH_SIZE_BYTES,
    AddEnrollmentToken,
    Claim,
    EnrollmentCommand,
    EnrollmentToken,
    GrantClaims,
    MoveDevices,
    RecordCredentials,
    ReserveDevices,
    ResetDevices,
    RevokeEnrollmentToken,
    UnrecordedCredential,
)
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.messages import RejectionCause
from splittune.replication.state.encoded_pieces import append_binary

_NO_SECRET_HASH = bytes(SECRET_HASH_SIZE_BYTES)
_UNKNOWN_SECRET_HASH = b"\xff" * SECRET_HASH_SIZE_BYTES  # It matches no claim.
_NO_INDEX = -1
_ROW = struct.Struct(f"<QQQQii{SECRET_HASH_SIZE_BYTES}s")
_CHUNK_ROW_COUNT = 4096
_CHUNK_BYTES = _CHUNK_ROW_COUNT * _ROW.size
_VERSION_WORDS = slice(1, 3)
_GENERATION_AND_SITE = struct.Struct("<24xQi")


class _Row(NamedTuple):
    device_key: int
    reset_version: int = 0  # This and the next are the versions of the last such commands.
    move_version: int = 0
    generation: int = 0
    site_index: int = _NO_INDEX  # Without one, the credential's site applies.
    token_index: int = _NO_INDEX
    secret_hash: bytes = _NO_SECRET_HASH  # Of the claim that received this generation.

    @property
    def is_reset(self) -> bool:
        return self.generation > 0 and self.secret_hash == _NO_SECRET_HASH


class _State(msgspec.Struct, array_like=True):
    tokens: list[EnrollmentToken] = []
    sites: list[str] = []
    rows: memoryview = memoryview(b"")


class Enrollments:
    def __init__(self, has_steps: Callable[[int], bool], state: bytes = b"") -> None:
        """has_steps takes a device key. state is a result of `export_state`."""
        self._has_steps = has_steps
        for _ in self.iterate_import(state):
            pass

    def iterate_import(self, state: Buffer) -> Iterator[None]:
        """Replace the contents, with pauses in a large table, during which they are incomplete."""
        decoded = msgspec.msgpack.decode(state, type=_State) if state else _State()
        self.tokens, self._sites = decoded.tokens, decoded.sites
        self._token_indexes = {token.token_id: index for index, token in enumerate(self.tokens)}
        self._site_indexes = {site: index for index, site in enumerate(self._sites)}
        self._row_indexes: dict[int, int] = {}  # By device key. The collector skips it.
        self._chunks: list[bytearray] = []  # The rows, in the order of their insertion.
        entries = map(msgspec.msgpack.encode, [*self.tokens, *self._sites])
        self._checksum_total = sum(map(xxhash.xxh3_64_intdigest, entries))
        for offset in range(0, len(decoded.rows), _CHUNK_BYTES):
            if offset:
                yield
            content = decoded.rows[offset : offset + _CHUNK_BYTES]
            device_keys = np.frombuffer(content, "<u8")[:: _ROW.size // 8].tolist()
            self._row_indexes.update(zip(device_keys, itertools.count(len(self._row_indexes))))
            self._chunks.append(bytearray(content).ljust(_CHUNK_BYTES, b"\0"))
            rows = np.frombuffer(content, f"V{_ROW.size}").tolist()
            self._checksum_total += sum(map(xxhash.xxh3_64_intdigest, rows))

    def has_device(self, device_key: int) -> bool:
        return device_key in self._row_indexes

    def get_token(self, token_id: str) -> EnrollmentToken | None:
        return None if (index := self._token_indexes.get(token_id)) is None else self.tokens[index]

    def get_generation_and_site(self, device_key: int) -> tuple[int, str | None]:
        """Return the lowest valid generation, and the site that overrides the credential's."""
        if (row := self._find_row_bytes(device_key)) is None:
            return 0, None
        generation, site_index = _GENERATION_AND_SITE.unpack_from(row)
        return generation, None if site_index == _NO_INDEX else self._sites[site_index]

    def get_device_token_id(self, device_key: int) -> str | None:
        index = self._get_row(device_key).token_index
        return None if index == _NO_INDEX else self.tokens[index].token_id

    def is_token_reset(self, token_id: str | None) -> bool:
        token = None if token_id is None else self.get_token(token_id)
        return token is not None and token.are_devices_reset

    def is_granted(self, claim: Claim) -> bool:
        return self._get_row(claim.device_key).secret_hash == claim.secret_hash

    def find_rejection_cause(self, claim: Claim) -> RejectionCause | None:
        """Return why a claim that is not granted cannot be. A token's expiry is the caller's to check."""
        row = self._get_row(claim.device_key)
        if claim.token_id is None:
            return RejectionCause.UNAUTHORIZED if claim.generation < row.generation else None
        if (token := self.get_token(claim.token_id)) is None or token.is_placeholder:
            return RejectionCause.UNAUTHORIZED
        if token.is_revoked:
            return RejectionCause.ENROLLMENT_REVOKED
        if not row.is_reset and (self.has_device(claim.device_key) or self._has_steps(claim.device_key)):
            return RejectionCause.DEVICE_ID_IN_USE
        return RejectionCause.ENROLLMENT_EXHAUSTED if token.device_count >= token.device_limit else None

    def apply_command(self, command: EnrollmentCommand, version: int) -> None:
        """Apply a command of the round that produces version. A duplicate has no effect."""
        after_version = command.after_version or 0
        if after_version >= version:  # It was read from another pool, such as the one before a restore.
            return
        match command:
            case GrantClaims(claims, min_generation):
                for claim in claims:
                    if not self.is_granted(claim) and self.find_rejection_cause(claim) is None:
                        self._grant_claim(claim, min_generation, version)
            case AddEnrollmentToken() if command.token_id not in self._token_indexes:
                self._store_token(command.build_token())
            case RecordCredentials(credentials):
                for credential in credentials:
                    self._record_credential(credential, version)
            case RevokeEnrollmentToken(token_id) if command.allows_unknown_token or self.get_token(token_id):
                token = self.tokens[index := self._find_or_add_token(token_id)]
                are_devices_reset = token.are_devices_reset or command.resets_devices
                self._store_token(replace(token, is_revoked=True, are_devices_reset=are_devices_reset))
                for row in list(map(self._get_row, self._row_indexes)) if command.resets_devices else ():
                    if row.token_index == index:
                        self._reset_device(row, command.min_generation, version)
            case ReserveDevices(device_ids):
                for row in self._list_rows(device_ids):
                    self._store_row(row)
            case MoveDevices(device_ids, site):
                for row in self._list_rows(device_ids):
                    if row.move_version <= after_version:
                        self._store_row(row._replace(site_index=self._add_site(site), move_version=version))
            case ResetDevices(device_ids, min_generation):
                for row in self._list_rows(device_ids):
                    if row.reset_version <= after_version:
                        self._reset_device(row, min_generation, version)

    def describe_conflict(self, command: EnrollmentCommand) -> str:
        """Return why an operator's command, which has committed, is not in effect, or an empty string."""
        match command:
            case AddEnrollmentToken(token_id):
                token = self.get_token(token_id)
                if not token or replace(token, device_count=0) != command.build_token():
                    return f"{token_id=} is revoked or has other values"
            case RevokeEnrollmentToken(token_id):
                if (token := self.get_token(token_id)) is None:
                    return (
                        f"the pool has no enrollment token with {token_id=}; if it is newer than the pool's "
                        "backup or access rules, pass --allow-unknown-token"
                    )
                if not token.is_revoked:
                    return f"after_version={command.after_version} is not a version of this pool"
            case ReserveDevices() | MoveDevices() | ResetDevices():
                for device_id, row in zip(
                    command.device_ids, self._list_rows(command.device_ids), strict=True
                ):
                    if isinstance(command, ReserveDevices) and command.are_new and row.generation:
                        return f"the pool has already issued a credential for {device_id=}"
                    if not self._is_in_effect(command, row):
                        return f"another command has changed {device_id=} since after_version; repeat it"
        return ""

    def export_state(self, *, is_for_successor: bool = False) -> bytes:
        """Empty if nothing is stored. A successor job counts its versions from 0 again."""
        state = bytearray().join(self.list_state_buffers())
        if is_for_successor:
            words = np.frombuffer(state, "<u8", offset=len(state) - len(self._row_indexes) * _ROW.size)
            words.reshape(-1, _ROW.size // 8)[:, _VERSION_WORDS] = 0
        return bytes(state)

    def list_state_buffers(self) -> list[Buffer]:
        """Return `export_state` in pieces. They are valid until the next command."""
        if not (self._row_indexes or self.tokens):
            return []
        size_bytes = len(self._row_indexes) * _ROW.size
        rows = [memoryview(chunk)[: size_bytes - i * _CHUNK_BYTES] for i, chunk in enumerate(self._chunks)]
        return append_binary(msgspec.msgpack.encode(_State(self.tokens, self._sites)), rows)

    def compute_digest(self) -> bytes:
        """Empty if nothing is stored, so the digests of releases before 0.4.0 hold."""
        is_empty = not (self._row_indexes or self.tokens)
        return b"" if is_empty else (self._checksum_total % 2**64).to_bytes(8, "little")

    def _is_in_effect(self, command: ReserveDevices | MoveDevices | ResetDevices, row: _Row) -> bool:
        if isinstance(command, MoveDevices):
            return row.site_index == self._site_indexes.get(command.site)
        if isinstance(command, ResetDevices):
            return row.reset_version > (command.after_version or 0)
        return self.has_device(row.device_key)

    def _grant_claim(self, claim: Claim, min_generation: int, version: int) -> None:
        row = self._get_row(claim.device_key)
        if claim.token_id is not None:
            token = self.tokens[index := self._token_indexes[claim.token_id]]
            self._store_token(replace(token, device_count=token.device_count + 1))
            row = row._replace(site_index=self._add_site(token.site), token_index=index, move_version=version)
        generation = max(row.generation + 1, claim.generation + 1, min_generation)
        self._store_row(row._replace(generation=generation, secret_hash=claim.secret_hash))

    def _record_credential(self, credential: UnrecordedCredential, version: int) -> None:
        row = self._get_row(credential.device_key)
        if credential.generation <= row.generation:
            return
        index = _NO_INDEX if credential.token_id is None else self._find_or_add_token(credential.token_id)
        if index not in (_NO_INDEX, row.token_index):
            self._store_token(replace(self.tokens[index], device_count=self.tokens[index].device_count + 1))
        row = row._replace(generation=credential.generation, token_index=index)
        if self.is_token_reset(credential.token_id):
            self._reset_device(row, 0, version)
        else:
            self._store_row(row._replace(secret_hash=_UNKNOWN_SECRET_HASH))

    def _find_or_add_token(self, token_id: str) -> int:
        """Return the token's index. An unknown token gets a placeholder."""
        if token_id not in self._token_indexes:
            self._store_token(EnrollmentToken(token_id=token_id, site="", expiry_seconds=0, device_limit=0))
        return self._token_indexes[token_id]

    def _reset_device(self, row: _Row, min_generation: int, version: int) -> None:
        generation = max(row.generation + 1, min_generation)
        self._store_row(_Row(row.device_key, version, row.move_version, generation, row.site_index))

    def _find_row_bytes(self, device_key: int) -> memoryview | None:
        if (index := self._row_indexes.get(device_key)) is None:
            return None
        chunk_index, offset = divmod(index * _ROW.size, _CHUNK_BYTES)
        return memoryview(self._chunks[chunk_index])[offset : offset + _ROW.size]

    def _get_row(self, device_key: int) -> _Row:
        content = self._find_row_bytes(device_key)
        return _Row(device_key) if content is None else _Row(*_ROW.unpack(content))

    def _list_rows(self, device_ids: list[str]) -> list[_Row]:
        return [self._get_row(derive_device_key(device_id)) for device_id in device_ids]

    def _store_row(self, row: _Row) -> None:
        content = _ROW.pack(*row)
        self._update_checksum(self._find_row_bytes(row.device_key), content)
        index = self._row_indexes.setdefault(row.device_key, len(self._row_indexes))
        chunk_index, offset = divmod(index * _ROW.size, _CHUNK_BYTES)
        if chunk_index == len(self._chunks):
            self._chunks.append(bytearray(_CHUNK_BYTES))
        self._chunks[chunk_index][offset : offset + _ROW.size] = content

    def _store_token(self, token: EnrollmentToken) -> None:
        previous, encode = self.get_token(token.token_id), msgspec.msgpack.encode
        self._update_checksum(None if previous is None else encode(previous), encode(token))
        index = self._token_indexes.setdefault(token.token_id, len(self.tokens))
        self.tokens[index : index + 1] = [token]

    def _add_site(self, site: str) -> int:
        if site not in self._site_indexes:
            self._site_indexes[site] = len(self._sites)
            self._sites.append(site)
            self._update_checksum(None, msgspec.msgpack.encode(site))
        return self._site_indexes[site]

    def _update_checksum(self, previous: Buffer | None, content: bytes) -> None:
        self._checksum_total += xxhash.xxh3_64_intdigest(content)
        self._checksum_total -= 0 if previous is None else xxhash.xxh3_64_intdigest(previous)
