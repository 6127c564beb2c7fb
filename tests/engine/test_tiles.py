import msgspec
import pytest

from splittune.engine.tiles import TILE_SIDE, TiledTensors, build_tiles
from tests.support.engines import ARCHITECTURES


@pytest.mark.parametrize("family", ARCHITECTURES)
@pytest.mark.parametrize(("hidden_size", "mlp_size"), [(600, 600), (2, TILE_SIDE**2)])
def test_tiles_cover_each_weight_once(family, hidden_size, mlp_size):
    architecture = msgspec.structs.replace(ARCHITECTURES[family], hidden_size=hidden_size, mlp_size=mlp_size)
    counts = TiledTensors(architecture.get_back_shapes(1))
    for tile in build_tiles(architecture, 1):
        assert counts.get_tile(tile).shape == tile.shape
        assert 0 < tile.size <= TILE_SIDE**2
        counts.get_tile(tile)[:] += 1
    assert all((tensor == 1).all() for tensor in counts.by_name.values())


def test_key_rows_follow_the_query_rows_across_tiles():
    architecture = msgspec.structs.replace(ARCHITECTURES["llama"], head_size=200)
    key_rows = [
        (tile.matrix_name, tile.rows.start + row)
        for tile in build_tiles(architecture, 2)
        for row in tile.key_rows
    ]
    assert key_rows == [("blocks.2.attention_input.weight", row) for row in range(800, 1200)]
