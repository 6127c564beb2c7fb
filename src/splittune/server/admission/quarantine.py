"""Bounds the share of the pool's steps that a device with persistently outlying steps gets (journal/0229).

The device is slowed, not stopped, so that ordinary steps can lower its score again.
"""

from splittune.replication.state.ledger import Ledger

_MIN_OTHER_STEP_COUNT = 99  # Between two of its steps, unless _MAX_DELAY_SECONDS pass first.
_MAX_DELAY_SECONDS = 600.0


def is_device_deferred(ledger: Ledger, device_key: int, unix_time: float) -> bool:
    """Return whether the device must not get a grant yet."""
    if len(ledger.statistics.outliers.rows):
        ledger.update_statistics()  # They otherwise include a round only after its acks.
    step_times = ledger.statistics.outliers.max_score_times
    if device_key not in step_times or _is_model_outlying(ledger):
        return False
    if (record := ledger.get_last_record(device_key)) is None:
        return False
    other_step_count = ledger.step_count - int(record["step_number"])
    delay_seconds = abs(unix_time - step_times[device_key])  # The step's time is from another clock.
    return other_step_count < _MIN_OTHER_STEP_COUNT and delay_seconds < _MAX_DELAY_SECONDS


def _is_model_outlying(ledger: Ledger) -> bool:
    """Return whether half of the devices are outlying, other than those that were revoked for it."""
    device_keys = ledger.statistics.outliers.max_score_times
    excess_count = 2 * len(device_keys) - ledger.uploading_device_count
    return excess_count >= 0 and excess_count >= sum(key in ledger.revoked_device_keys for key in device_keys)
