"""The names and shapes of the whitening directions of an adapter's inputs (journal/1903).

A few directions of a layer's inputs are up to hundreds of times as large as the others. They would take all
rows of a down factor, and limit its learning rate. With whitening directions `D`, the initial factor and each
of its updates are multiplied by `I - D.T @ D`, which shrinks those directions to the size of the next one.
Each tile's columns of `D` are a separate set of directions.
"""

from splittune.job.adapters import DOWN_SUFFIX
from splittune.job.architecture import WeightShapes

WHITENING_SUFFIX = ".whitening"  # Follows the name of a down factor.
_MAX_DIRECTION_COUNT = 128


def get_whitening_shapes(trained_shapes: WeightShapes) -> WeightShapes:
    """Return [directions, inputs] for each down factor."""
    return {
        name + WHITENING_SUFFIX: (min(_MAX_DIRECTION_COUNT, shape[1] // 4), shape[1])
        for name, shape in trained_shapes.items()
        if name.endswith(DOWN_SUFFIX)
    }
