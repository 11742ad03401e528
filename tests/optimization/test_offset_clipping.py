"""An offset is bounded whatever its terms are, and an ordinary one is not changed."""

import numpy as np
import pytest

from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.local import MAX_OFFSET_RMS, combine_updates, get_update_weight, sum_updates


@pytest.mark.parametrize("bits", [1, 4])
@pytest.mark.parametrize("factor", [1.0, 1e4, 1e12])
def test_only_an_inflated_term_is_clipped(bits, factor):
    config = create_config({"model": "tiny", "stage_count": 2, "offset_bits": bits})
    tile = create_layout(config, 0).tiles[-1]
    values = np.random.default_rng(0).standard_normal((tile.row_count, tile.column_count), np.float32)
    terms = [encode_tile(values, config.optimizer.update_bits, factor)]
    offset = combine_updates(config, tile, terms)
    assert measure_rms(decode_tile(offset, *values.shape, bits)) <= 1.01 * MAX_OFFSET_RMS * get_update_weight(4)
    assert (offset == encode_tile(sum_updates(config, tile, terms, [4]), bits)) == (factor == 1)
