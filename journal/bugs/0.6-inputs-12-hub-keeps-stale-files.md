# `--push-to-hub` left files that override the new model (inputs-12)

**Found by** an independent test of inputs and outside services.

**How it showed.** The repository formatted messages with the `chat_template.jinja` of the earlier model.

**Cause.** The upload deleted only old shards, while a local export has a list of all files that `transformers` may prefer.

**Fix.** Both use that list, which also gains `additional_chat_templates/`. The history of the repository keeps the deleted files.

**Test.** `tests/cli/test_publishing.py::test_upload_leaves_no_file_of_an_earlier_model_that_would_be_loaded`, against a mock of the Hub.
