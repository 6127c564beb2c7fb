"""Replacing every server of a pool must not discard the only full copy of the step history."""

import numpy as np

from splittune.cli.main import main

# A server whose requests for history get no answer while the file in its first argument exists.
BLOCKED_SERVER = """
import os, sys
from splittune.cli.main import main
from splittune.replication.peer_messages import FetchHistory
from splittune.replication.peers import Peers

async def send_request(self, peer, query, send=Peers.send_request):
    if not (isinstance(query, FetchHistory) and os.path.exists(sys.argv[1])):
        return await send(self, peer, query)

Peers.send_request = send_request
sys.exit(main(sys.argv[2:]))
"""


def test_stop_waits_for_history_copies_and_removal_check_reports_them(create_deployment, capsys):
    def check_removal(*member_ids):
        credential_path = deployment.pool.secrets.operator_credential_path
        url = deployment.pool.urls[2]
        return main(["check-removal", *member_ids, f"--url={url}", f"--credential={credential_path}"])

    deployment = create_deployment(server_count=2, device_count=2)
    deployment.start_training()
    deployment.stop_devices(deployment.devices)
    block_path = deployment.directory / "block-history"
    block_path.touch()
    for _ in range(2):
        server = deployment.pool.servers[deployment.add_server()]
        server.launcher = (server.launcher[0], "-c", BLOCKED_SERVER, str(block_path))
    deployment.start_servers()
    deployment.kill_servers([1])
    deployment.wait_for_members([0, 2, 3])

    old_server = deployment.pool.servers[0]
    old_server.process.terminate()
    deployment.wait_until(lambda: "delaying the stop" in old_server.log_path.read_text(), "the delay")
    assert check_removal("server-0", "server-1") == 1
    assert "server-0 is still running; the step history has copy_count=0" in capsys.readouterr().out

    block_path.unlink()
    assert deployment.pool.stop_server(0) == 0
    deployment.wait_until(lambda: check_removal("server-0", "server-1") == 0, "the removal check")
    with deployment.create_client([3]) as client:
        step_count = client.get_version().step_count
        assert np.array_equal(client.read_steps(1, step_count)["step_number"], np.arange(step_count) + 1)
