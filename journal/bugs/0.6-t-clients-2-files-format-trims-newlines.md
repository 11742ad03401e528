# t-clients-2: `--format files` trims newlines, so a mix can train on its own held-out texts

**Found by** an independent test of the data tools. **Not fixed.**

**How it shows.** The same texts, each with a final newline, are in one dataset as files and in another as JSON Lines. All 21 `report` documents of one were training documents of the other.

**Cause.** `parse_segment` strips the outer newlines of a file only, and a document's split follows from the hash of its tokens.

Each fix gives one of the two formats other splits than 0.6.0 gave it, and so moves the leak (by reading):

| Option | What then leaks |
|---|---|
| Do not trim files | A corpus of files from 0.6.0, mixed with its updated version |
| Trim every format, or hash the trimmed text | The same for JSON Lines and Parquet whose texts end with a newline |
| Either, and refuse a mix of the two rules | Nothing. But a dataset of 0.6.0 does not record its format, so a running lab could add no such corpus at all |

The digest changes too, so a lab could no longer prepare its lost dataset again. A whole fix needs the rule in `rules.json`, and a way to prepare by the earlier one.

**Test.** `test_text_has_the_same_split_as_a_file_and_in_json_lines` in `tests/known_bugs/test_dataset_faults.py`.
