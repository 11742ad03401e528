# A byte order mark in a text field became a token

**Found by** an independent test of the clients and connectors.

**How it showed.** A JSON Lines document whose string began with the mark had other tokens than the same one without it.

**Cause.** The mark was removed only at the start of a line of the file.

**Fix.** It is also removed at the start of a text field, of JSON Lines and of Parquet.

**Cost.** A dataset that 0.4.0 prepared from such documents has another digest when it is prepared again.

**Test.** `test_byte_order_mark_at_the_start_of_a_text_field_is_ignored` in `tests/data/test_equivalent_inputs.py`.
