# JSON escapes counted towards a document's length

**Found by** an independent test of the connectors.

**How it showed.** A JSON Lines document of 3M CJK characters, as `json.dumps` writes it, was refused for exceeding 16.7M characters.

**Cause.** The limit for documents was applied to the encoded line.

**Fix.** It applies to the decoded text. A line may be 16 times as long, which still bounds memory, and has its own message.

**Cost.** A process can hold a line of 268M characters.

**Test.** `test_json_escapes_do_not_count_towards_the_document_length` in `tests/data/test_equivalent_inputs.py`.
