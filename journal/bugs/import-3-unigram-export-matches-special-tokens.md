# A Unigram export reads a special token's text as that token

**Found by** two independent tests of the connectors, as a lead.

**How it showed.** With T5's tokenizer, `split_special_tokens=True` still turns the text `</s>` into the end token. Training spells it out.

**Cause.** A Unigram model lists special tokens in its own vocabulary, and that option affects only added tokens.

**Fix.** Not fixed. Removing those pieces from the export would make its tokenizer differ from its source's, which a continued model must equal.

**Cost.** None.

**Test.** `tests/known_bugs/test_special_token_text.py`, an expected failure.

**In 0.6.0.** Fixed by [tokenizer-artifact](../tokenizer-artifact.md); tested in `tests/data/test_tokenizer_proof.py` and `tests/model/test_source_tokenizer.py`.
