import numpy as np
import pytest
import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers
from transformers import AutoModelForCausalLM, AutoTokenizer

from swarmpipe.config.run import create_config
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.export import export_model
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.runtime.errors import UserError

TEXT = "def größe(x) :\n\treturn x  + 1 , '<0x41> 語' . \x00\n"


def export_random_model(output_directory, tokenizer_json=None, **overrides):
    config = create_config({"model": "tiny", "stage_count": 3, **overrides})

    def get_weights(stage_index):
        weights = 3 * create_initial_weights(create_layout(config, stage_index))
        weights.flags.writeable = False
        return weights

    export_model(config, get_weights, tokenizer_json, output_directory)
    return config, get_weights


@pytest.mark.parametrize("overrides", [{}, {"blocks_per_stage": 2, "vocabulary_size": 700}])
def test_transformers_loads_the_export_with_the_same_loss(tmp_path, overrides):
    config, get_weights = export_random_model(tmp_path, **overrides)
    model, loading = AutoModelForCausalLM.from_pretrained(tmp_path, output_loading_info=True)
    assert not any(loading.values())
    tokens = np.random.default_rng(0).integers(config.vocabulary_size, size=(3, 129))
    with torch.no_grad():
        actual = model(torch.from_numpy(tokens), labels=torch.from_numpy(tokens)).loss.item()
    assert actual == pytest.approx(compute_heldout_loss(config, get_weights, tokens, "fp32"), abs=1e-4)


def test_byte_tokenizer_maps_text_to_its_utf8_bytes_and_drives_generation(tmp_path):
    export_random_model(tmp_path)
    tokenizer = AutoTokenizer.from_pretrained(tmp_path)
    assert len(tokenizer) == 256
    assert tokenizer(TEXT).input_ids == list(TEXT.encode())
    assert tokenizer.decode(list(TEXT.encode())) == TEXT
    assert tokenizer.decode(list(b"ab\xffcd")) == "ab\ufffdcd"
    model = AutoModelForCausalLM.from_pretrained(tmp_path)
    assert model.generate(**tokenizer("def", return_tensors="pt"), max_new_tokens=4).shape == (1, 7)


def test_subword_tokenizer_keeps_its_ids_and_end_token(tmp_path):
    original = Tokenizer(models.BPE())
    original.pre_tokenizer, original.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    original.train_from_iterator([TEXT] * 4, trainers.BpeTrainer(vocab_size=60, special_tokens=["<|endoftext|>"]))
    export_random_model(tmp_path, original.to_str(), vocabulary_size=original.get_vocab_size())
    tokenizer = AutoTokenizer.from_pretrained(tmp_path)
    assert tokenizer(TEXT).input_ids == original.encode(TEXT).ids
    assert tokenizer.eos_token_id == original.token_to_id("<|endoftext|>")


def test_unwritable_output_directory_is_a_user_error(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UserError, match="output_directory="):
        export_random_model(tmp_path / "file" / "model")


def test_failed_export_over_an_earlier_one_does_not_load(tmp_path):
    export_random_model(tmp_path)
    shard = tmp_path / "model-00002-of-00003.safetensors"
    shard.unlink()
    shard.mkdir()
    with pytest.raises(UserError, match="output_directory="):
        export_random_model(tmp_path, seed=1)
    assert not (tmp_path / "config.json").exists()
