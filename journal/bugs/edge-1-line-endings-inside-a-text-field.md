# Line endings inside a text field change the tokens

**Found by** an independent test of the connectors.

**How it showed.** JSON Lines whose strings contain `\r\n` gave another digest than those with `\n`. The manual says that line endings do not change the tokens, which can be read to include these.

**Cause.** Only the file's own line endings are translated. A string's characters are its content, which saving the file does not alter.

**Fix.** The behaviour is kept, and the manual now names this case. Translating them would alter documents that a corpus states exactly, and a lab could no longer prepare a lost dataset of 0.4.0 again with the digest that its run requires.

**Cost.** None.

**Test.** `test_line_endings_of_a_file_are_ignored_and_those_in_a_text_field_are_kept` in `tests/data/test_equivalent_inputs.py`.
What remains is an expected failure in `tests/known_bugs/test_ambiguous_inputs.py`.

**In 0.6.0.** Line endings in a text field are translated too ([corpus-identity](../corpus-identity.md)).
