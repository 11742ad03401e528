# weights-3: the export did not load if `head_count` did not divide `width`

**Found by.** An independent test of the weights.

**How it showed.** A run with 3 heads and `width = 64` trained and exported, and `transformers` refused the result.

**Cause.** `LlamaConfig` requires that, even with an explicit `head_dim`.

**Fix.** Such a model is exported as Mistral without a sliding window, which is the same function without the rule.
`initial_weights` accepts that form, so that a new run can start from the export.

**Rejected or failed.** Refusing the shape in `ModelConfig`: stored runs with it would no longer open, and their models
could never be exported.

**Cost.** None.

**Test.** `tests/model/test_export.py`: `test_transformers_loads_the_export_with_the_same_loss` with `head_count = 3`.
