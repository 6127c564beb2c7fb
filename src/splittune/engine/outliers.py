"""The definition of an outlying step."""

import math


def compute_outlier_loss(vocabulary_size: int) -> float:
    """Return the mean loss above which a step is outlying: that of a uniform guess (journal/0176).

    No model has a lower expected loss on labels that are drawn uniformly, whatever the activations.
    """
    return math.log(vocabulary_size)
