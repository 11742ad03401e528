# `evaluate` generated past a stop token (inputs-9)

**Found by** an independent test of inputs and outside services.

**How it showed.** A task that stops at `<|im_end|>` scored 0.0, and 1.0 with lm-eval on the export.

**Cause.** Stops were searched in text without special tokens. Generation also ignored the `generation_config.json` of the export, with its further end tokens and its `repetition_penalty`.

**Fix.** Stops are searched in the whole text, and `evaluation/decoding.py` takes its settings from the document that the export writes, overridden by those of the task. Any other setting that changes greedy decoding is refused by name. A sample no longer drops the start of a long prompt, since `transformers` does not.

**Test.** `tests/evaluation/test_export_settings.py::test_generation_equals_that_of_the_export` compares with lm-eval and `transformers`.
