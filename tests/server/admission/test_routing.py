"""The shares that a router derives from its peers' reports."""

import random

from splittune.replication.interface import MemberInfo
from splittune.server.admission.load import LoadReport
from splittune.server.admission.routing import UploadRouter


def build_report(**fields):
    return LoadReport(queue_seconds=0, refused_seconds=0, free_step_count=0, upload_count=0, **fields)


def test_peer_with_a_low_assumed_speed_gets_steps():
    router = UploadRouter(0.7, "own", random.Random(0))
    peer = MemberInfo(member_id="peer", incarnation="", peer_address="", url="peer")
    peer_report = build_report(weight=5_000, demand=0, is_weight_assumed=True)
    router.update_loads(build_report(weight=1_000_000, demand=200), {peer: peer_report}, 0.0)

    router.record_round(200, 200, 0.0)

    assert router.select_peer(0.0, is_begin=True) == "peer"
