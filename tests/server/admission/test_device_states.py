from splittune.server.admission import device_states
from splittune.server.admission.device_states import DeviceAdmissions
from splittune.server.interface import Caller


class CountingDict(dict):
    iteration_count = 0

    def __iter__(self):
        self.iteration_count += 1
        return super().__iter__()


def test_eviction_keeps_recent_devices_and_rarely_rescans_deleted_entries():
    """Each iteration of a dict starts with a scan of the entries that were deleted from its front."""
    admissions, max_count = DeviceAdmissions(), device_states._MAX_DEVICE_COUNT
    states = admissions._states = CountingDict()
    callers = [Caller(device_id=str(key), device_key=key, site="") for key in range(max_count + 10_000)]
    active_state, idle_state = map(admissions.get_state, callers[:2])

    for caller in callers[2:]:
        admissions.get_state(caller)
        assert admissions.get_state(callers[0]) is active_state

    assert 0.98 * max_count < len(states) <= max_count
    assert admissions.get_state(callers[1]) is not idle_state
    assert states.iteration_count <= 10
