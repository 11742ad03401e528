import os
import shutil

import numpy as np
import pytest
import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors, trainers
from transformers import AutoModelForCausalLM, AutoTokenizer

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.tokenization import create_encoder
from swarmpipe.data.writer import write_dataset
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.export import export_model
from swarmpipe.model.layout import create_layout
from swarmpipe.runtime.errors import UserError
from tests.model.stages import EXPERTS, NEW_BLOCK, create_weights

TEXT = "def größe(x) :\n\treturn x  + 1 , '<0x41> 語' . \x00\n"


def export_random_model(output_directory, tokenizer=None, **overrides):
    config = create_config({"model": "tiny", "stage_count": 3, **overrides})

    def get_weights(stage_index):
        weights = create_weights(create_layout(config, stage_index))
        weights.flags.writeable = False
        return weights

    export_model(config, get_weights, tokenizer, output_directory)
    return config, get_weights


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"blocks_per_stage": 2, "vocabulary_size": 700},
        NEW_BLOCK,
        NEW_BLOCK | {"query_key_norm": False},
        {"head_count": 3},
        {"head_count": 3, "query_key_norm": True},
        EXPERTS,
        NEW_BLOCK | {"expert_count": 11, "active_expert_count": 1},
    ],
)
def test_transformers_loads_the_export_with_the_same_loss(tmp_path, overrides):
    config, get_weights = export_random_model(tmp_path, **overrides)
    model, loading = AutoModelForCausalLM.from_pretrained(tmp_path, output_loading_info=True)
    assert not any(loading.values())
    assert (type(model).__name__ == "Qwen3MoeForCausalLM") == ("expert_count" in overrides)
    tokens = np.random.default_rng(0).integers(config.model.vocabulary_size, size=(3, 129))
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


@pytest.mark.parametrize("end_token", ["<|endoftext|>", "<|document_end|>"])
def test_subword_tokenizer_reproduces_the_ids_and_end_token_of_training(tmp_path, end_token):
    original = Tokenizer(models.BPE())
    original.pre_tokenizer, original.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    special_tokens = ["<s>", "<|endoftext|>", "<|document_end|>"]
    original.train_from_iterator([TEXT] * 4, trainers.BpeTrainer(vocab_size=60, special_tokens=special_tokens))
    original.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 0)])
    original.save(str(tmp_path / "original.json"))
    encoder = create_encoder(str(tmp_path / "original.json"), end_token)
    documents = encoder.encode_documents([TEXT * count for count in range(1, 40)])
    options = {"vocabulary_size": encoder.vocabulary_size, "tokenizer_json": encoder.tokenizer_json}
    write_dataset(tmp_path / "dataset", documents, heldout_fraction=0.2, **options)
    directory = tmp_path / "model"
    export_random_model(directory, Dataset.open(str(tmp_path / "dataset")).read_tokenizer())

    *expected_ids, expected_end_id = documents[0]
    tokenizer, model = AutoTokenizer.from_pretrained(directory), AutoModelForCausalLM.from_pretrained(directory)
    assert tokenizer(TEXT).input_ids == expected_ids
    assert Tokenizer.from_file(str(directory / "tokenizer.json")).encode(TEXT).ids == expected_ids
    assert expected_end_id == original.token_to_id(end_token)
    assert tokenizer.eos_token_id == model.config.eos_token_id == expected_end_id
    assert model.generation_config.eos_token_id == expected_end_id


@pytest.mark.parametrize("name", ["model.safetensors", "model-00001-of-00002.safetensors", "adapter_config.json"])
def test_files_of_another_model_are_refused_and_kept(tmp_path, name):
    for existing_name in (name, "config.json"):
        (tmp_path / existing_name).write_text("original")
    with pytest.raises(UserError, match=name):
        export_random_model(tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["original"] * 2


def test_export_follows_the_umask_and_keeps_other_files(tmp_path):
    previous_umask = os.umask(0o027)
    try:
        (tmp_path / "README.md").touch()
        export_random_model(tmp_path)
    finally:
        os.umask(previous_umask)
    assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o640}
    assert (tmp_path / "README.md").exists()


def test_unwritable_output_directory_is_a_user_error(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UserError, match="output_directory="):
        export_random_model(tmp_path / "file" / "model")


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_earlier_export_of_the_same_shape_is_refused_and_kept(tmp_path):
    export_random_model(tmp_path)
    expected = read_files(tmp_path)
    with pytest.raises(UserError, match="another model"):
        export_random_model(tmp_path, rope_theta=5.0)
    assert read_files(tmp_path) == expected


def test_tokenizer_of_a_dataset_is_refused_and_kept(tmp_path):
    (tmp_path / "tokenizer.json").write_bytes(b"original")
    with pytest.raises(UserError, match=r"tokenizer\.json"):
        export_random_model(tmp_path)
    assert read_files(tmp_path) == {"tokenizer.json": b"original"}


def test_failed_export_leaves_no_file(tmp_path):
    config = create_config({"model": "tiny", "stage_count": 2})

    def get_weights(stage_index):
        if stage_index:
            raise UserError("no holder")
        return create_weights(create_layout(config, 0))

    with pytest.raises(UserError, match="no holder"):
        export_model(config, get_weights, None, tmp_path)
    assert read_files(tmp_path) == {}


def test_export_into_the_directory_of_a_running_export_is_refused(tmp_path):
    config = create_config({"model": "tiny", "stage_count": 3})

    def get_weights(stage_index):
        with pytest.raises(UserError, match="in use by another process"):
            export_random_model(tmp_path / "model", rope_theta=5.0)
        return create_weights(create_layout(config, stage_index))

    export_model(config, get_weights, None, tmp_path / "model")
    export_random_model(tmp_path / "expected")
    assert read_files(tmp_path / "model") == read_files(tmp_path / "expected")


def test_files_of_a_killed_export_are_discarded(tmp_path):
    (directory := tmp_path / "model" / ".unfinished-export").mkdir(parents=True)
    (directory / "model-00001-of-00002.safetensors").touch()
    for name in ("model", "expected"):
        export_random_model(tmp_path / name)
    assert read_files(tmp_path / "model") == read_files(tmp_path / "expected")


@pytest.mark.parametrize("rename_count", range(6))
@pytest.mark.parametrize("is_killed", [False, True])
def test_export_that_ends_during_its_renames_can_be_repeated(tmp_path, monkeypatch, rename_count, is_killed):
    remaining = iter(range(rename_count))

    def interrupt_rename(_):
        if next(remaining, None) is None:
            shutil.copytree(tmp_path / "interrupted", tmp_path / "killed")
            raise KeyboardInterrupt

    for name in ("interrupted", "expected"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "README.md").write_text("the user's file")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("swarmpipe.model.export.sync_directory", interrupt_rename)
        export_random_model(tmp_path / "interrupted")
    assert [path.name for path in (tmp_path / "interrupted").iterdir()] == ["README.md"]
    directory = tmp_path / ("killed" if is_killed else "interrupted")
    for path in (directory, tmp_path / "expected"):
        export_random_model(path)
    assert read_files(directory) == read_files(tmp_path / "expected")
