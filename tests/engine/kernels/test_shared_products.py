import pytest

from splittune.engine.kernels.program import shared_products
from splittune.job.training_settings import TrainingSettings
from tests.support.engines import ARCHITECTURES, generate_payloads, open_engine


@pytest.mark.parametrize(
    ("family", "options"),
    [
        ("opt", {}),  # It has a product of two depth blocks, and a last panel that is not full.
        ("llama", {"training": TrainingSettings(adapter_rank=8)}),
    ],
)
def test_products_in_parts_give_the_same_bits_on_any_thread_count(family, options, monkeypatch):
    payloads, results = generate_payloads(ARCHITECTURES[family], 2, max_note_length=150), []
    for part_weight_count, thread_count in ((2**30, 1), (1, 1), (1, 5)):
        monkeypatch.setattr(shared_products, "PART_WEIGHT_COUNT", part_weight_count)
        with open_engine(family, thread_count=thread_count, **options) as engine:
            for _ in range(5):
                gradients = {}
                scores = engine.compute_steps(payloads, gradients.__setitem__)
                results.append((scores, {index: bytes(gradient) for index, gradient in gradients.items()}))
    assert all(result == results[0] for result in results)
