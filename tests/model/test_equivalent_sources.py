"""Settings of a source model that do not change what it computes are accepted."""

import json

import numpy as np
import pytest
from transformers import AutoTokenizer

from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenization import create_encoder
from swarmpipe.model.export import export_model
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.pretrained import PretrainedModel
from swarmpipe.replication.initial_step import store_initial_weights
from tests.model.test_pretrained import compute_logits, resolve_config, save_model
from tests.model.test_source_tokenizer import DOCUMENTS, GENERIC, create_byte_level_tokenizer


@pytest.mark.parametrize(
    "changes",
    [{"pad_token": "[PAD]"}, {"tokenizer_class": "Own", "auto_map": {"AutoTokenizer": ["own.Slow", "own.Fast"]}}],
    ids=["token_without_embedding", "auto_map"],
)
def test_dataset_has_the_stored_tokenizer(tmp_path, changes):
    tokenizer = create_byte_level_tokenizer()
    save_model(source := tmp_path / "model", vocab_size=tokenizer.get_vocab_size())
    tokenizer.save(str(source / "tokenizer.json"))
    (source / "tokenizer_config.json").write_text(json.dumps(GENERIC | changes))
    encoder = create_encoder(str(source))
    assert (encoder.tokenizer_json, encoder.end_token) == (tokenizer.to_str(), "</s>")
    PretrainedModel(str(source)).check_tokenizer(encoder.tokenizer_json)

    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    stored = StoredTokenizer(encoder.tokenizer_json, tokenizer.token_to_id("</s>"))
    export_model(config, lambda i: create_initial_weights(create_layout(config, i)), stored, tmp_path / "export")
    exported = AutoTokenizer.from_pretrained(tmp_path / "export", trust_remote_code=False)
    assert exported(DOCUMENTS).input_ids == [encoding.ids for encoding in tokenizer.encode_batch(DOCUMENTS)]


@pytest.mark.parametrize(
    "changes",
    [{"rope_scaling": {"rope_type": "default", "factor": 4.0}}, {"sliding_window": 131072}],
    ids=["factor", "sliding_window"],
)
def test_step_0_has_the_logits_of_the_source(tmp_path, changes):
    save_model(source := tmp_path / "model")
    path = source / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    config, model = resolve_config(tmp_path), PretrainedModel(str(source))
    export_model(config, lambda i: model.read_weights(create_layout(config, i)), None, tmp_path / "export")
    np.testing.assert_allclose(compute_logits(tmp_path / "export").logits, compute_logits(source).logits, atol=1e-4)
