import re

import pytest

from splittune.common.errors import InvalidInputError
from splittune.job.device_settings import DeviceSettings
from splittune.job.setting_limits import check_setting_limits
from splittune.job.settings import TunableSettings


@pytest.mark.parametrize("epsilon", [3e-4, 4e-4, 9e-4])
def test_step_ratio_that_the_error_names_is_accepted(epsilon):
    with pytest.raises(InvalidInputError) as error:
        check_setting_limits(TunableSettings(device=DeviceSettings(epsilon=epsilon, step_ratio=2)))
    step_ratio = float(re.search(r"at most (\S+)", str(error.value))[1])
    assert step_ratio * epsilon == pytest.approx(5e-4, rel=0.01)
    check_setting_limits(TunableSettings(device=DeviceSettings(epsilon=epsilon, step_ratio=step_ratio)))
