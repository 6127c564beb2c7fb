import pytest
from msgspec import UNSET

from splittune.common.errors import InvalidInputError
from splittune.job.default_settings import build_sections
from splittune.job.settings import apply_overrides
from tests.job.test_server_cost import MODELS
from tests.support.jobs import copy_tiny_job

ARCHITECTURE = MODELS["pythia-1.4b"]


def build_rank_sections(previous, rank, **training):
    return build_sections(previous, ARCHITECTURE, 2, {"training": {"adapter_rank": rank, **training}})


def test_adapters_get_shorter_rounds_and_their_own_rates():
    whole, adapted = (
        build_sections(None, ARCHITECTURE, 2, {}),
        build_rank_sections(None, 64, learning_rate=0.05),
    )
    assert build_rank_sections(None, 0) == whole
    assert 8 * adapted.pool.target_round_seconds < whole.pool.target_round_seconds
    assert build_rank_sections(None, 1).pool.target_round_seconds == adapted.pool.target_round_seconds
    assert adapted.training.learning_rate == 0.05
    assert adapted.training.head_learning_rate > whole.training.head_learning_rate


def test_successor_keeps_its_rank_and_gets_the_defaults_of_another(tmp_path):
    training, pool = (
        {"adapter_rank": 8, "learning_rate": 0.05},
        {"target_round_seconds": 9, "max_upload_seconds": 77},
    )
    previous = copy_tiny_job(tmp_path, training=training, pool=pool).load_settings()

    successor = build_sections(previous, ARCHITECTURE, 2, {})
    assert (successor.training, successor.pool) == (previous.training, previous.pool)
    for rank in (0, 64):
        successor, new = (build_rank_sections(source, rank) for source in (previous, None))
        assert successor.training == new.training
        assert successor.pool == apply_overrides(new, {"pool": {"max_upload_seconds": 77}}).pool


def test_stored_job_keeps_its_peak_rates_and_only_a_successor_without_adapters_may_exceed_them(tmp_path):
    job = copy_tiny_job(tmp_path, training={"peak_round_tokens": 77})
    assert build_rank_sections(job.load_settings(), 0).training.peak_round_tokens == 77
    assert build_rank_sections(job.load_settings(), 8).training.peak_round_tokens is UNSET

    job.settings_path.write_text(job.settings_path.read_text().replace("peak_round_tokens = 77\n", ""))
    stored = job.load_settings()

    assert stored.resolve_training().peak_round_tokens is UNSET
    assert build_rank_sections(stored, 0).training.peak_round_tokens == 320_000
    assert build_rank_sections(None, 0).training.peak_round_tokens == 320_000


@pytest.mark.parametrize("rank", [-1, 513, 1.5, "8"])
def test_invalid_rank_is_refused(rank):
    with pytest.raises(InvalidInputError, match="adapter_rank"):
        build_rank_sections(None, rank)


@pytest.mark.parametrize(
    ("training", "old", "new"),
    [({}, "[training]\n", "[training]\nadapter_rank = 8\n"), ({"adapter_rank": 8}, "adapter_rank = 8\n", "")],
)
def test_edit_cannot_add_or_remove_adapters(tmp_path, training, old, new):
    job = copy_tiny_job(tmp_path, training=training)
    job.settings_path.write_text(job.settings_path.read_text().replace(old, new))
    with pytest.raises(InvalidInputError, match="prepare a new job with --adapter-rank"):
        job.load_settings()
