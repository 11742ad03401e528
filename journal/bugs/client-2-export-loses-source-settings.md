# client-2: the export had another `eos_token`, and lost generation settings

**Found by.** An independent test of the clients and connectors.

**How it showed.** Where `special_tokens_map.json` and `tokenizer_config.json` disagreed, the export took the other
value than `transformers`. Generation settings in `config.json` were lost, and absent context lengths became
`sequence_length`.

**Cause.** `SourceMetadata.read` had its own precedence and defaults.

**Fix.** `AutoConfig` and `GenerationConfig` supply the values, and the tokenizer's files have the precedence that
`AutoTokenizer` gives them. A run that 0.4.0 created keeps the metadata in its log.

**Cost.** None.

**Test.** `tests/model/test_source_tokenizer.py`:
`test_export_keeps_generation_settings_of_config_json_and_defaults_of_absent_keys`, and the case `special_tokens_map`.
