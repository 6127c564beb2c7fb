import asyncio
import ssl

import pytest

from splittune.common.secrets import create_secrets
from splittune.replication.interface import MemberInfo
from splittune.server.peers import PEER_ERRORS, REPORT_PATH, PeerClient


@pytest.mark.parametrize("address", ["a" * 64 + ":1", "a..b:1", "user:password@127.0.0.1:1"])
def test_invalid_address_fails_like_an_unreachable_peer(tmp_path, address):
    peer = MemberInfo(member_id="peer", incarnation="", peer_address=address, url="")

    async def send_request():
        client = PeerClient(create_secrets(tmp_path / "secrets"), ssl.create_default_context)
        try:
            async with client.send_request("GET", peer, REPORT_PATH, 1):
                pass
        finally:
            await client.close()

    with pytest.raises(PEER_ERRORS):
        asyncio.run(send_request())
