# client-1: the export did not load if `special_tokens_map.json` had a token object

**Found by.** An independent test of the clients and connectors.

**How it showed.** `export` exited 0, and `AutoTokenizer` then raised a `TypeError` for `pad_token`.

**Cause.** The map was merged into `tokenizer_config.json`, where an object needs `"__type": "AddedToken"`.

**Fix.** The export adds the type, so the metadata in the logs of existing runs works too.

**Cost.** None.

**Test.** `tests/model/test_source_tokenizer.py`:
`test_dataset_and_export_have_the_ids_of_the_source[special_tokens_map]`.
