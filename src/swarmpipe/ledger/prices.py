"""The price of a hop, which follows its tokens and its stage's arithmetic. Each stage record states its price."""

import functools

from swarmpipe.config.run import RunConfig

PRICE_SCALE = 100  # A hop price of this value is one credit.


@functools.cache
def compute_hop_price(config: RunConfig, initial_config: RunConfig, stage_index: int) -> int:
    """Return the price of a hop, in units of 1 / PRICE_SCALE.

    One credit is a hop through blocks_per_stage blocks, with the microbatch that the run was created with.
    Recomputation is not paid, since it depends on the worker's memory and nobody can verify it.
    """
    # The ledger's commands start without numpy.
    from swarmpipe.model.layout import count_active_parameters, create_layout, get_block_indices

    layout, block_count = create_layout(config, stage_index), len(get_block_indices(config, stage_index))
    head_products = config.model.vocabulary_size * config.model.width  # For each token; the embedding is a lookup.
    block_parameters = (count_active_parameters(layout) - head_products * layout.is_last) / block_count

    def count_block_products(config: RunConfig) -> float:
        attention_products = config.model.sequence_length * config.model.width  # Attention is causal.
        return config.microbatch_tokens * (block_parameters + attention_products)

    products = block_count * count_block_products(config)
    if layout.is_last:
        products += config.microbatch_tokens * head_products
    return max(
        1, round(PRICE_SCALE * products / (config.model.blocks_per_stage * count_block_products(initial_config)))
    )
