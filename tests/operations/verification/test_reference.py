from contextlib import closing

from splittune.engine.arithmetic import detect_arithmetic
from splittune.engine.trainer import load_engine
from splittune.operations.verification.reference import Batch, Reference
from splittune.protocol.messages import WeightKind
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
