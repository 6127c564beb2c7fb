import msgspec
import numpy as np
import pytest

from tests.engine.test_engine import ARCHITECTURES, compute_round, generate_payloads, open_engine


def test_scores_cover_the_leading_unseen_tokens():
    architecture = ARCHITECTURES["neox"]
    [payload] = generate_payloads(architecture, 1, 0)
    counts = range(payload.token_count + 1)
    # Exactly one of all possible labels is the prediction for the first token.
    labels = np.arange(architecture.vocabulary_size, dtype="<i4")
    prefixes = [msgspec.structs.replace(payload, unseen_token_count=count) for count in counts]
    relabelled = [
        msgspec.structs.replace(payload, labels=label.tobytes() + payload.labels[4:], unseen_token_count=1)
        for label in labels
    ]
    with open_engine(precision="float32") as engine:
        prefix_scores, label_scores = (compute_round(engine, steps)[0] for steps in (prefixes, relabelled))

    loss_sums = [score.unseen_loss_sum for score in prefix_scores]
    assert loss_sums[0] == 0 and np.diff(loss_sums).min() > 0
    assert loss_sums[-1] == pytest.approx(prefix_scores[-1].loss * payload.token_count)
    first_losses = np.array([score.unseen_loss_sum for score in label_scores])
    assert np.exp(-first_losses).sum() == pytest.approx(1, rel=1e-4)
    assert [score.unseen_correct_count for score in label_scores] == list(labels == first_losses.argmin())
