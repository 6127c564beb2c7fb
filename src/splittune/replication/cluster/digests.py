"""Encodes a relay's table of heartbeats as its changes, so that an idle pool's digests are empty. No I/O."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import zip_longest
from typing import Any

import msgspec
from msgspec.structs import astuple, replace

from splittune.replication.formats.peer_messages import FieldChange, Heartbeat

_FIELDS = msgspec.structs.fields(Heartbeat)
_DECODERS = [msgspec.msgpack.Decoder(field.type) for field in _FIELDS]


def encode_changes(old: Mapping[str, Heartbeat], new: Mapping[str, Heartbeat]) -> list[FieldChange]:
    """Return what turns old into new, except for removals. Servers with the same new value share a change."""
    member_ids: defaultdict[tuple[int, object], list[str]] = defaultdict(list)
    for key, heartbeat in new.items():
        if heartbeat != old.get(key):
            old_values = astuple(old[key]) if key in old else ()
            pairs = zip_longest(astuple(heartbeat), old_values, fillvalue=msgspec.UNSET)
            for index, (value, old_value) in enumerate(pairs):
                if value != old_value:
                    member_ids[index, value].append(key)
    return [
        FieldChange(index, msgspec.msgpack.encode(value), ids) for (index, value), ids in member_ids.items()
    ]


def apply_changes(table: dict[str, Heartbeat], changes: list[FieldChange]) -> None:
    values: defaultdict[str, dict[str, Any]] = defaultdict(dict)
    for change in changes:
        name, value = _FIELDS[change.field_index].name, _DECODERS[change.field_index].decode(change.value)
        for key in change.member_ids:
            values[key][name] = value
    for key, fields in values.items():
        table[key] = replace(table[key], **fields) if key in table else Heartbeat(**fields)
