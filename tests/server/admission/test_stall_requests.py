"""Which refused requests count towards a stall while a zone is stopped."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from splittune.protocol.messages import RefusalCause
from splittune.server.admission.steps import StepService
from splittune.server.interface import RequestError


@pytest.mark.parametrize(
    ("is_paused", "site_limit", "expected_count"), [(False, None, 1), (True, None, 0), (False, 0, 0)]
)
def test_request_counts_only_if_no_operator_has_paused_it(is_paused, site_limit, expected_count):
    service = mock.Mock(check_access=mock.AsyncMock())
    service._get_blocking_cause = partial(StepService._get_blocking_cause, service)
    member = service._member
    member.check_sequence.return_value, member.stopped_zone_warning = None, "a zone has stopped"
    member.ledger.is_finished = False
    member.ledger.control = mock.Mock(is_paused=is_paused, site_steps_per_second={"site": site_limit})

    with pytest.raises(RequestError) as raised:
        asyncio.run(StepService._check_step(service, mock.Mock(site="site"), 1, b"", None))

    assert raised.value.reply.cause is RefusalCause.PAUSED
    assert service._statistics.record_step_request.call_count == expected_count
