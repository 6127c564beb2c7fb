"""The volatile admission state that this server keeps for each recently seen device."""

import math
from itertools import islice

import msgspec

from splittune.server.interface import Caller

_MAX_DEVICE_COUNT = 100_000
# Finding a dict's first key rescans its deleted entries, which takes up to 0.2 ms (journal/1409).
_EVICTED_DEVICE_COUNT = 1024


class DeviceAdmission(msgspec.Struct, kw_only=True, gc=False):
    """Losing it affects only scheduling and rate limits, never a step's outcome."""

    device_id: str
    device_key: int
    site: str
    granted_sequence: int = 0  # The last sequence that `begin` granted.
    counted_sequence: int = 0  # The last sequence that this server's backlog and demand include.
    reserved_sequence: int = 0  # The sequence that has a reservation for next_begin_time.
    diverted_sequence: int = 0  # The last sequence that was refused so that it waits on another server.
    next_begin_time: float = 0.0  # The end of the last retry-after.
    grant_credit: float = 0.0  # Each ack subtracts `get_withheld_fraction`, and omits the grant below 0.
    last_ack_time: float = -math.inf


class DeviceAdmissions:
    def __init__(self) -> None:
        # Least recently used first. Unlike an OrderedDict, the garbage collector never traverses it.
        self._states: dict[Caller, DeviceAdmission] = {}

    def get_state(self, caller: Caller) -> DeviceAdmission:
        if (state := self._states.pop(caller, None)) is None:
            state = DeviceAdmission(
                device_id=caller.device_id, device_key=caller.device_key, site=caller.site
            )
        self._states[caller] = state
        if len(self._states) > _MAX_DEVICE_COUNT:
            for oldest in list(islice(self._states, _EVICTED_DEVICE_COUNT)):
                del self._states[oldest]
        return state
