import pytest

from splittune.training.tiles import TILE_SIDE, TiledTensors, build_tiles
from tests.support.engines import ARCHITECTURES


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_tiles_cover_each_weight_once(family):
    shapes = ARCHITECTURES[family].get_back_shapes(1) | {"long.bias": (TILE_SIDE**2,)}
    counts = TiledTensors(shapes)
    for tile in build_tiles(shapes):
        assert counts.get_tile(tile).shape == tile.shape
        assert 0 < tile.size <= TILE_SIDE**2
        counts.get_tile(tile).add_(1)
    assert all((tensor == 1).all() for tensor in counts.by_name.values())
