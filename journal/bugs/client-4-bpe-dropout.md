# client-4: BPE dropout put held-out duplicates into the training data

**Found by.** An independent test of the clients and connectors.

**How it showed.** With `"dropout": 0.1`, 99 of 99 `report` documents of a corpus with duplicates were training
documents too, and two identical commands gave two digests.

**Cause.** A document's split follows the hash of its token ids, and `create_encoder` disabled truncation and padding,
but not dropout.

**Fix.** `disable_options` turns off all three.

**Cost.** None.

**Test.** `tests/model/test_source_tokenizer.py`: `test_bpe_dropout_is_disabled`.
