# A 0-shot score was published as N-shot (inputs-11)

**Found by** an independent test of inputs and outside services.

**How it showed.** With `--shots 3`, a task with `num_fewshot: 0` gave its 0-shot score under the name "3-shot".

**Cause.** The name came from the option, which lm-eval ignores for such a task.

**Fix.** The name has the counts that the report gives. A group whose tasks differ names each, as in "0/3-shot".

**Test.** `tests/evaluation/test_export_settings.py::test_score_names_the_shots_that_its_task_used`.
