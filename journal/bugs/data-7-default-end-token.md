# data-7: the default end token was not the tokenizer's own

**Found by.** An independent test of datasets and exports.

**How it showed.** A tokenizer that declares `<eos>` and has the HTML tag `</s>` ended documents with the tag.

**Cause.** `create_encoder` tried four conventional names before the declared token, and never read the declaration of a
Hub name.

**Fix.** The declared `eos_token` is the default. The conventional names apply only without a declaration.

**Rejected or failed.** Accepting a conventional name only if it is special: a tokenizer with two special candidates
would still get the wrong one.

**Cost.** For a model that declares another token than the first conventional one, such as SmolLM2-135M-Instruct with
`<|im_end|>`, a new dataset differs from one of 0.4.0. `--end-token` gives the old one.

**Test.** `tests/model/test_source_tokenizer.py`: `test_declared_end_token_precedes_conventional_names`.
