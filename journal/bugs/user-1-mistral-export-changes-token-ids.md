# The export of a continued Mistral model gave other token ids

**Found by** an independent test of the clients and connectors.

**How it showed.** For a synthetic Mistral model with `LlamaTokenizer`, 131 of 144 texts got other ids in the export than in the source and the dataset.

**Cause.** The export derived `model_type` from the shape, which gave `llama`. `AutoTokenizer` selects its class by that key too.

**Fix.** The run records the source's `model_type`, and the export keeps it.

**Cost.** None.

**Test.** `test_dataset_and_export_have_the_ids_of_the_source`, now for every architecture, in `tests/model/test_source_tokenizer.py`.
