# manual-5: a failed `export` damaged its output directory

**Found by.** An independent test that followed the manual.

**How it showed.** An export that found no holder of the weights had already deleted `config.json` of the earlier
export. With the dataset as the output by mistake, it rewrote the dataset's `tokenizer.json`, and every later export
failed.

**Cause.** `export_model` deleted `config.json` and wrote the tokenizer before it read any weights, and neither name was
among the refused ones.

**Fix.** The rules of [manual-2](manual-2-export-replaces-another-model.md) and
[manual-4](manual-4-concurrent-exports-mix-steps.md): nothing is replaced, and nothing appears before everything is
written.

**Cost.** None beyond theirs.

**Test.** `tests/model/test_export.py`: `test_failed_export_leaves_no_file` and
`test_tokenizer_of_a_dataset_is_refused_and_kept`. The first replaces a test which accepted that a failed export makes
the earlier one unloadable.
