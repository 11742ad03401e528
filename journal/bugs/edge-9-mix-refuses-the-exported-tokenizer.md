# A mix refused a dataset with the run's exported tokenizer

**Found by** an independent test of the clients and connectors.

**How it showed.** `init` said that a dataset from `data prepare --tokenizer EXPORT` had another tokenizer, although its shards were identical.

**Cause.** The texts of `tokenizer.json` were compared, and an export replaces the `post_processor`.

**Fix.** The comparison omits that section, which preparation never applies.

**Cost.** None.

**Test.** `tests/data/test_exported_tokenizer.py`.
