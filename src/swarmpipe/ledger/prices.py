"""The price of a hop, which follows the arithmetic of its stage. Each stage record states the price that it pays."""

from swarmpipe.model.layout import StageLayout, get_block_indices
from swarmpipe.runlog.entries import PRICE_SCALE

LAST_STAGE_SHARE = 0.75  # of its four products a matrix, the last stage saves the recomputed forward pass


def compute_hop_price(layout: StageLayout) -> int:
    """Return the price in units of 1 / PRICE_SCALE. A hop of a stage with blocks_per_stage blocks earns one credit."""
    config, block_count = layout.config, len(get_block_indices(layout.config, layout.stage_index))
    vocabulary_products = (
        config.model.vocabulary_size * config.model.width
    )  # for each token; the embedding is only a lookup
    block_parameters = layout.parameter_count - vocabulary_products * (layout.is_first or layout.is_last)
    block_products = (
        block_parameters / block_count + config.model.sequence_length * config.model.width
    )  # with causal attention
    products = block_count * block_products
    if layout.is_last:
        products = LAST_STAGE_SHARE * (products + vocabulary_products)
    return max(1, round(PRICE_SCALE * products / (config.model.blocks_per_stage * block_products)))
