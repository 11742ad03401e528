# An export lost its source's padding side

**Found by** an independent test of the connectors, as a lead.

**How it showed.** If only the source's `tokenizer.json` set left padding, the export padded and truncated on the right, so a batch of prompts got other token ids.

**Cause.** An export has the dataset's copy of the tokenizer, in which padding and truncation are disabled.

**Fix.** `init` logs both sections of the source's file, and the export restores them. A run that was initialized earlier did not record them.

**Cost.** None.

**Test.** `test_export_pads_and_truncates_on_the_sides_that_tokenizer_json_sets` in `tests/model/test_source_tokenizer.py`.
