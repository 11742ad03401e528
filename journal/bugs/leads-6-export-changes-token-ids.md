# leads-6: a continued model tokenized differently from its source

**Found by.** An independent test of untried leads.

**How it showed.** A token that only `added_tokens_decoder` lists became seven byte tokens in the export. With a Llama 2
style tokenizer, text after a leading space or a special token got an extra `▁`.

**Cause.** `data prepare` read only `tokenizer.json`, and the export dropped `tokenizer_class`. `transformers` 5 builds
a tokenizer from several files, and its classes replace the normalizer and the pre-tokenizer.

**Fix.** `data prepare` asks `AutoTokenizer` for the tokenizer of a directory or a Hub name, and the export keeps the
class. `init` compares the dataset's tokenizer with the source's on the text of every token in seven contexts, and not
only by vocabulary. If `tokenizer.json` alone gives the same ids, the dataset stores it unchanged, so that its digest
stays the same.

**Rejected or failed.** Keeping `added_tokens_decoder` in the log: it can approach the size limit of an entry, and
training would still have used other ids. Comparing the JSON of two tokenizers: for SmolLM2 it also differs in fields
without an effect, such as an empty `continuing_subword_prefix` for a null one. Taking `AutoTokenizer`'s result as it is:
an independent test found that this refused a source with an `auto_map`, or with a `pad_token` beyond its embedding. The
first now gets the generic class, and the second loses that token (`tests/model/test_equivalent_sources.py`).

**Cost.** The `lab` extra depends on `transformers`, whose import took 2.8 to 3.0 s. In `transformers` 5.27.1, SmolLM2's
class drops the `Digits` pre-tokenizer of its `tokenizer.json`, so a new dataset of that model has another digest.
`init` accepts either form, and `--tokenizer` with the file gives the old one.

**Test.** `tests/model/test_source_tokenizer.py`: `test_dataset_and_export_have_the_ids_of_the_source` and
`test_dataset_without_the_added_tokens_or_with_another_normalizer_is_refused`.
