from contextlib import closing

from splittune.engine.arithmetic import detect_arithmetic
from splittune.engine.trainer import load_engine
from splittune.operations.verification.executors import reduce_tiles, score_batch
from splittune.operations.verification.reference import Batch, Reference
from splittune.protocol.messages import WeightKind
from splittune.replication.exchange.plan import ExchangePlan
from tests.support.engines import PROGRESS, generate_payloads
from tests.support.jobs import copy_tiny_job


def test_round_whose_only_gradient_is_lost_can_be_repeated_and_undone(tmp_path):
    job, arithmetic = copy_tiny_job(tmp_path / "job"), detect_arithmetic()
    batches = [Batch(arithmetic, generate_payloads(job.load_settings().architecture, 1))]
    with closing(load_engine(job, 1)) as engine, closing(Reference(job, engine)) as reference:
        digests = []
        for selected_batches in (batches, [], batches):
            reference.apply_gradients(reference.score_batches(selected_batches), PROGRESS, [arithmetic])
            digests.append([reference.compute_digest(kind) for kind in WeightKind])
            reference.undo_gradients()

    assert digests[0] == digests[2] != digests[1]


def test_gradients_of_a_large_pool_are_summed_as_its_relays_do(tmp_path):
    job, ranks = copy_tiny_job(tmp_path / "job"), [0, 3, 4, 6, 9, 64]
    plan = ExchangePlan(65, ranks, owners=[0], relays=[range(4)], holders=[[]])
    payloads = generate_payloads(job.load_settings().architecture, len(ranks))
    with closing(load_engine(job, 1)) as engine:
        gradients = {
            rank: score_batch(engine, [step])[1][0] for rank, step in zip(ranks, payloads, strict=True)
        }
        groups = [[gradients[rank] for rank in plan.list_group_senders(group)] for group in range(4)]
        sums = [engine.sum_gradients(0, group) for group in groups]

        update = reduce_tiles(engine, {0: gradients}, PROGRESS)[0]

        assert update == engine.reduce_tile(0, 0, sums, PROGRESS)
        assert update != engine.reduce_tile(0, 0, list(gradients.values()), PROGRESS)
