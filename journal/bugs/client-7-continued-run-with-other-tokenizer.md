# client-7: a continued run trained on a dataset with another tokenizer

**Found by.** An independent test of the clients and connectors.

**How it showed.** The dataset was prepared again without `--tokenizer` between `init` and the first start, or had the
same vocabulary with another pre-tokenizer. Steps were saved, and the export had other ids than the source.

**Cause.** Only `init` compared the tokenizers, and only their vocabularies.

**Fix.** `init` compares the ids too ([leads-6](leads-6-export-changes-token-ids.md)), and records a digest of the
vocabulary. The coordinator that creates the run refuses a dataset with another one.

**Cost.** None. A dataset that is replaced after `init` by one with the same vocabulary and another pre-tokenizer is
still accepted.

**Test.** `tests/model/test_source_tokenizer.py`: `test_dataset_that_was_replaced_after_init_is_refused` and
`test_dataset_without_the_added_tokens_or_with_another_normalizer_is_refused`.
What remains is an expected failure in `tests/known_bugs/test_incomplete_checks.py`.

**In 0.6.0.** Fixed by [tokenizer-artifact](../tokenizer-artifact.md); tested in `tests/data/test_tokenizer_proof.py` and `tests/model/test_source_tokenizer.py`.
