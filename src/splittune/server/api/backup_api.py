"""HTTP handlers that export what a backup or a successor job needs."""

import asyncio

import msgspec
from aiohttp import web

from splittune.job.checksums import compute_job_checksums
from splittune.protocol.access import AccessRules
from splittune.protocol.operator import OPERATOR_PREFIX
from splittune.replication.interface import PoolUnavailableError
from splittune.server.api.downloads import ExportQueue, stream_file, stream_parts
from splittune.server.api.operator_api import require_operator
from splittune.server.replies import encode_response
from splittune.server.services import Services
from splittune.server.shared_settings import build_shared_values


class BackupApi:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._exports = ExportQueue()

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(OPERATOR_PREFIX + path, require_operator(handler, self._services), allow_head=False)
            for path, handler in (
                ("/state", self._get_state),
                ("/access-rules", self._get_access_rules),
                ("/job-checksums", self._get_job_checksums),
                ("/fixed-settings", self._get_fixed_settings),
            )
        ]

    async def _get_access_rules(self, request: web.Request) -> web.StreamResponse:
        await self._services.member.wait_until_current()
        control, enrollments = self._services.member.ledger.control, self._services.member.ledger.enrollments
        rules = AccessRules(
            source_job_id=self._services.settings.job_id,
            revoked_device_ids=frozenset(control.revoked_device_ids),
            site_steps_per_second=control.site_steps_per_second,
            is_confirmed=not control.is_access_unconfirmed,
            enrollments=enrollments.export_state(is_for_successor=True) or msgspec.UNSET,
        )
        return encode_response(rules, is_json=True)

    async def _get_job_checksums(self, request: web.Request) -> web.StreamResponse:
        checksums = await asyncio.to_thread(compute_job_checksums, self._services.job)
        return web.json_response(checksums)

    async def _get_fixed_settings(self, request: web.Request) -> web.StreamResponse:
        await self._services.member.wait_until_current()  # Its start has compared them with the pool's.
        return web.json_response(build_shared_values(self._services.settings))

    async def _get_state(self, request: web.Request) -> web.StreamResponse:
        member, checkpoints = self._services.member, self._services.checkpoints
        await member.wait_until_current()  # So that an error below is one of the disk.
        try:
            async with self._exports.enter_export(request, checkpoints.export_state()) as path:
                return await stream_file(request, path)
        except (PoolUnavailableError, OSError):
            if member.is_serving:
                raise
        # The memory may have the last copy. A held version would delay rounds, so a commit ends the hold.
        async with self._exports.enter_export(request, member.hold_state()) as state:
            version = state.header.version
            return await stream_parts(request, state.encode_stream(), lambda: member.ledger.version > version)
