"""The names and shapes of the weights that a job's servers train.

By default, those are all weights of the back. With an adapter rank, each matrix `LAYER.weight` is frozen, and
the layer multiplies by `weight + up.T @ down`. The factors `LAYER.down` [rank, inputs] and `LAYER.up`
[rank, outputs] take the matrix's position among the trained weights, and all vectors are trained as before.
"""

from splittune.job.architecture import Architecture, WeightShapes

MAX_ADAPTER_RANK = 512  # The side of a square tile.
_RANK_MULTIPLE = 64  # The width of the kernels' panels.
RECOMMENDED_ADAPTER_RANK = 64
MIN_ADAPTER_BACK_SIZE = 300_000_000  # From this parameter count, `prepare` recommends adapters.
DOWN_SUFFIX, UP_SUFFIX = ".down", ".up"


def get_factor_names(matrix_name: str) -> tuple[str, str]:
    """Return the names of the down factor and of the up factor."""
    layer_name = matrix_name.removesuffix(".weight")
    return layer_name + DOWN_SUFFIX, layer_name + UP_SUFFIX


def get_tile_width(adapter_rank: int) -> int:
    """Return the most columns of a matrix's tile. A factor's tile is wider, so a round has fewer messages."""
    return MAX_ADAPTER_RANK * (MAX_ADAPTER_RANK // pad_rank(adapter_rank or MAX_ADAPTER_RANK))


def pad_rank(adapter_rank: int) -> int:
    """Return the rank with which the kernels compute."""
    return adapter_rank + -adapter_rank % _RANK_MULTIPLE


def get_trained_shapes(architecture: Architecture, cut_layer: int, adapter_rank: int) -> WeightShapes:
    """Return the shapes in the order in which a forward pass uses them. Rank 0 trains every weight."""
    shapes: WeightShapes = {}
    for name, shape in architecture.get_back_shapes(cut_layer).items():
        if adapter_rank and len(shape) == 2:
            down_name, up_name = get_factor_names(name)
            shapes |= {down_name: (adapter_rank, shape[1]), up_name: (adapter_rank, shape[0])}
        else:
            shapes[name] = shape
    return shapes
