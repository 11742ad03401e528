# Flags that only `tokenizer_config.json` gives an added token are lost

**Found by** an independent test of the clients and connectors.

**How it showed.** With a synthetic tokenizer, quoted special tokens entered the shards, and the export encoded a prompt to other ids than its source.

**Cause.** `has_same_ids` ignores the flags, and the export drops `added_tokens_decoder`.

**Fix.** Open. A draft that kept the flags passed the original cases. It is not merged, since it had neither a full test run nor an independent test.

**Test.** None.

**In 0.6.0.** Fixed by [tokenizer-artifact](../tokenizer-artifact.md); tested in `tests/data/test_tokenizer_proof.py` and `tests/model/test_source_tokenizer.py`.
