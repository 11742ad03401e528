# import-1: `rope_theta` inside `rope_scaling` was ignored

**Found by.** An independent test of imported models.

**How it showed.** `init` accepted the model, and the logits of step 0 differed from the source's by up to 4.11.

**Cause.** `get_defaults` read only `rope_parameters` and the top-level key, whereas `transformers` 5 lets a non-empty
`rope_scaling` replace `rope_parameters`.

**Fix.** The same precedence as in `transformers`. The other keys that its Llama and Qwen3 code, its masks and its cache
read were listed from its source, and each is now implemented or refused by name: `partial_rotary_factor`,
`layer_types`, `per_layer_config`, `attention_chunk_size`, `transformers_weights`, `configuration_files`, any unknown
rotary key, an `adapter_config.json`, and Qwen3's default `head_dim` of 128.

**Rejected or failed.** Refusing every unknown key of `config.json`: published models have many that `transformers`
never reads. Refusing `factor` and the other scaling parameters under the default rotary type, which ignores them: an
independent test found that 0.4.0 had continued such a model correctly (`tests/model/test_equivalent_sources.py`).

**Cost.** None.

**Test.** `tests/model/test_pretrained.py`: `test_rope_theta_is_the_one_that_transformers_uses` and
`test_other_architecture_is_refused_by_name`.
