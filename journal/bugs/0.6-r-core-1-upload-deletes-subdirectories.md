# `--push-to-hub` deleted the owner's models in subdirectories (r-core-1)

**Found by** an independent review of the fix of inputs-12.

**How it showed.** An upload deleted `step-1000/model.safetensors`, `lora/adapter_model.safetensors` and `tokenizer_training/notes.md` from the repository. 0.6.0 kept them.

**Cause.** The patterns of a local export became the `delete_patterns` of the Hub's client, in which `*` also matches a slash.

**Fix.** The upload lists the repository, matches each path as the local export does, and deletes those names. That costs one more listing.

**Test.** `tests/cli/test_publishing.py::test_upload_keeps_the_models_and_notes_in_subdirectories`. The test of inputs-12 exported step 2 and read the directory of step 1, so it failed; it now names its step.
