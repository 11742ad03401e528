# `evaluate` cut contexts silently (inputs-10)

**Found by** an independent test of inputs and outside services.

**How it showed.** A continued model with a context of 4,096 that trains on 128 tokens got a loss of 35.84, against 35.33 from lm-eval on its export.

**Cause.** The evaluation used `sequence_length`, and the export declares the context of the source.

**Fix.** Both call `get_context_length`. The stages grow their rotary tables to the longest request, rather than to a context that may have a million tokens. Requests beyond the context are cut as in lm-eval, and counted on standard error. Long requests of such models now take longer.

**Test.** `tests/evaluation/test_export_settings.py::test_contexts_are_cut_only_where_the_export_cuts_them`.
