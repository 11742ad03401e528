# client-3: a Llama with `sliding_window` or `is_causal = false` was accepted

**Found by.** An independent test of the clients and connectors.

**How it showed.** The export of step 0 generated other tokens than its source. With `is_causal = false`, the logits
differed by 4.1.

**Cause.** `_ModelFile` knew only Qwen's `use_sliding_window`.

**Fix.** Both keys are refused by name, with the others of [import-1](import-1-rope-theta-in-rope-scaling.md). Qwen3 may
still have a `sliding_window` that it does not use, and any model one of at least `max_position_embeddings`, which the
first version of this fix refused (`tests/model/test_equivalent_sources.py`).

**Cost.** None.

**Test.** `tests/model/test_pretrained.py`: `test_other_architecture_is_refused_by_name`.
