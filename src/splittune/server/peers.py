"""Requests to the operator API of other servers, for status reports and checkpoints.

They go through the peer port, since a server's advertised URL may belong to a load balancer.
"""

import contextlib
import ssl
from collections.abc import AsyncIterator, Callable

import aiohttp

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.protocol.operator import OPERATOR_PREFIX
from splittune.replication.adapters.transport.sockets import parse_address
from splittune.replication.interface import MemberInfo

PEER_ERRORS = (aiohttp.ClientError, OSError)  # OSError includes TimeoutError.
REPORT_PATH = "/internal/report"
LOCAL_STATUS_PATH = "/internal/status"
REPLICA_PATH = "/internal/checkpoints"
REPLACEMENT_PATH = "/internal/replacements"
_CONNECT_TIMEOUT_SECONDS = 3.0


class PeerClient:
    def __init__(self, secrets: SecretsDirectory, get_context: Callable[[], ssl.SSLContext]) -> None:
        self._get_context = get_context
        credential = secrets.issue_credential("server", role=Role.OPERATOR)
        self._session = aiohttp.ClientSession(
            headers={"Authorization": credential.authorization},
            raise_for_status=True,
        )

    async def close(self) -> None:
        await self._session.close()

    @contextlib.asynccontextmanager
    async def send_request(
        self, method: str, peer: MemberInfo, path: str, timeout_seconds: float
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """timeout_seconds limits each read. Entering the result raises one of PEER_ERRORS on failure.

        Only the body of a GET is left unread. Other requests have succeeded once their body is complete.
        """
        try:
            parse_address(peer.peer_address)
        except InvalidInputError as error:  # The address comes from another server.
            raise ConnectionError(str(error)) from error
        timeout = aiohttp.ClientTimeout(
            connect=min(timeout_seconds, _CONNECT_TIMEOUT_SECONDS), sock_read=timeout_seconds
        )
        async with self._session.request(
            method,
            f"https://{peer.peer_address}{OPERATOR_PREFIX}{path}",
            proxy=f"http://{peer.peer_address}",
            ssl=self._get_context(),
            timeout=timeout,
        ) as response:
            if method != "GET":
                await response.read()
            yield response
