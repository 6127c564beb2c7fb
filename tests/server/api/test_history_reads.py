"""Many devices read their histories from one server at once."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from splittune.common.secrets import SecretsDirectory
from splittune.protocol.messages import HistoryPage, HistoryRequest
from splittune.server.api import device_api
from splittune.server.interface import Caller
from tests.support.jobs import copy_tiny_job

DEVICE_COUNT = 100


@pytest.mark.parametrize("is_disk_slow", [False, True])
def test_reads_share_one_check_of_the_ledger_and_only_slow_ones_cause_refusals(
    tmp_path, monkeypatch, is_disk_slow
):
    async def read_applied_history(*arguments, **options):
        member.wait_until_current.assert_awaited_once()
        await asyncio.sleep(0)
        while is_disk_slow and sum(read.done() for read in reads) < DEVICE_COUNT - 16:
            await asyncio.sleep(0.01)
        return HistoryPage(acks=[], next_cursor=None)

    async def read_histories():
        api = device_api.DeviceApi(services)
        callers = [Caller(device_id=str(key), device_key=key, site="") for key in range(DEVICE_COUNT)]
        reads.extend(asyncio.create_task(api._read_history(None, caller)) for caller in callers)
        return await asyncio.gather(*reads, return_exceptions=True)

    job, member, reads = copy_tiny_job(tmp_path / "job"), mock.AsyncMock(), []
    services = mock.Mock(
        job=job,
        settings=job.load_settings(),
        secrets=SecretsDirectory(job.secrets_directory),
        member=member,
        steps=mock.AsyncMock(),
        reader=SimpleNamespace(read_applied_history=read_applied_history),
    )
    body = msgspec.msgpack.encode(HistoryRequest(job_id=services.settings.job_id, after_sequence=0))
    monkeypatch.setattr(device_api, "read_body", mock.AsyncMock(return_value=body))
    monkeypatch.setattr(device_api, "_HISTORY_SLOT_TIMEOUT_SECONDS", 0.1 if is_disk_slow else 60)

    causes = [result.reply.cause for result in asyncio.run(read_histories()) if isinstance(result, Exception)]

    assert causes == ["overloaded"] * (DEVICE_COUNT - 16) * is_disk_slow
