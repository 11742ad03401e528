# manual-3: a resumed `data prepare` read its own output

**Found by.** An independent test that followed the manual.

**How it showed.** With the output directory under an input and `--format files`, a resumed command read the unfinished
shards as documents. Twelve held-out books were then in the training split.

**Cause.** `list_input_files` did not skip the output directory, which exists only from the second start on.

**Fix.** The listing skips the output directory, and also any other prepared dataset under an input, which has the same
effect. An input inside the output directory is refused.

**Cost.** None.

**Test.** `tests/data/test_resumption.py`: `test_resumed_command_does_not_read_its_output_under_an_input` and
`test_earlier_dataset_under_an_input_is_skipped`.
