"""A continued model's dataset and export give the token ids that its source gives in `transformers`."""

import json
import string
from types import SimpleNamespace

import numpy as np
import pytest
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, processors
from transformers import AutoModelForCausalLM, AutoTokenizer

from swarmpipe.data.manifest import StoredTokenizer, get_token_dtype
from swarmpipe.data.tokenization import create_encoder
from swarmpipe.model.export import export_model
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.pretrained import PretrainedModel, check_vocabulary
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runtime.errors import UserError
from tests.model.test_pretrained import resolve_config, save_model

SPECIAL_TOKENS = ["<unk>", "<s>", "</s>"]
DOCUMENTS = ["a bad cab", " a bad  cab", "<think>a bad cab</think>a cab"]
GENERIC = {"tokenizer_class": "PreTrainedTokenizerFast", "bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"}


def create_byte_level_tokenizer():
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({text: index for index, text in enumerate(alphabet)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.add_special_tokens(SPECIAL_TOKENS)
    return tokenizer


def create_tokenizer_with_plain_added_tokens():
    (tokenizer := create_byte_level_tokenizer()).add_tokens(["<think>", "</think>"])
    return tokenizer


def create_llama_2_tokenizer():
    tokens = [*SPECIAL_TOKENS, *(f"<0x{value:02X}>" for value in range(256)), "▁", *string.ascii_lowercase, "▁a"]
    tokenizer = Tokenizer(models.BPE({text: i for i, text in enumerate(tokens)}, [("▁", "a")], byte_fallback=True))
    tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    tokenizer.add_special_tokens(SPECIAL_TOKENS)
    return tokenizer


def save_source(directory, tokenizer, architecture="Llama", **documents):
    save_model(directory, architecture, vocab_size=320, sliding_window=None)
    tokenizer.save(str(directory / "tokenizer.json"))
    for name, document in documents.items():
        (directory / f"{name}.json").write_text(json.dumps(document))


ADDED_TOKENS = {
    index: {"content": text, "special": index < 259, "normalized": False}
    for index, text in enumerate([*SPECIAL_TOKENS, "<think>", "</think>"], 256)
}
FLAGGED_TOKEN = ADDED_TOKENS[260] | {"rstrip": True}
SOURCES = {
    "added_tokens_decoder": (
        create_byte_level_tokenizer,
        {"tokenizer_config": GENERIC | {"added_tokens_decoder": ADDED_TOKENS}},
    ),
    "added_tokens_file": (create_byte_level_tokenizer, {"tokenizer_config": GENERIC, "added_tokens": {"<think>": 259}}),
    "special_tokens_map": (
        create_byte_level_tokenizer,
        {"tokenizer_config": GENERIC, "special_tokens_map": {"eos_token": {"content": "<s>", "rstrip": True}}},
    ),
    "llama_class": (
        create_llama_2_tokenizer,
        {"tokenizer_config": GENERIC | {"tokenizer_class": "LlamaTokenizer", "legacy": False}},
    ),
    "flags_of_tokenizer_config": (
        create_tokenizer_with_plain_added_tokens,
        {"tokenizer_config": GENERIC | {"added_tokens_decoder": ADDED_TOKENS | {260: FLAGGED_TOKEN}}},
    ),
    "no_class": (create_llama_2_tokenizer, {"tokenizer_config": {"eos_token": "</s>", "add_prefix_space": False}}),
}


@pytest.mark.parametrize("name", SOURCES)
@pytest.mark.parametrize("architecture", ["Llama", "Mistral", "Qwen3"])
def test_dataset_and_export_have_the_ids_of_the_source(tmp_path, name, architecture):
    create_tokenizer, documents = SOURCES[name]
    save_source(source := tmp_path / "model", create_tokenizer(), architecture, **documents)
    if (architecture, name) == ("Qwen3", "no_class"):  # Its byte-level class finds no token for a space.
        with pytest.raises(UserError, match="class Qwen2Tokenizer, which loses text"):
            create_encoder(str(source))
        return
    expected, encoder = AutoTokenizer.from_pretrained(source), create_encoder(str(source))
    for document, tokens in zip(DOCUMENTS, encoder.encode_documents(DOCUMENTS), strict=True):
        token_ids = np.frombuffer(tokens, get_token_dtype(encoder.vocabulary_size)).tolist()
        assert token_ids == [*expected.encode(document, add_special_tokens=False), expected.eos_token_id]

    PretrainedModel(str(source)).check_tokenizer(encoder.tokenizer_json)
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    stored = StoredTokenizer(encoder.tokenizer_json, expected.eos_token_id)
    export_model(config, lambda i: create_initial_weights(create_layout(config, i)), stored, tmp_path / "export")
    exported, texts = (
        AutoTokenizer.from_pretrained(tmp_path / "export"),
        [*DOCUMENTS, "<s>a cab</s>a bad cab", "</think>  a"],
    )
    assert exported(texts).input_ids == expected(texts).input_ids
    assert exported.special_tokens_map == expected.special_tokens_map


def test_dataset_without_the_added_tokens_or_with_another_normalizer_is_refused(tmp_path):
    save_source(tmp_path, create_byte_level_tokenizer(), **SOURCES["added_tokens_decoder"][1])
    lowercasing = Tokenizer.from_str(create_encoder(str(tmp_path)).tokenizer_json)
    lowercasing.normalizer = normalizers.Lowercase()
    for tokenizer in (create_byte_level_tokenizer(), lowercasing):
        with pytest.raises(UserError, match="--tokenizer"):
            PretrainedModel(str(tmp_path)).check_tokenizer(tokenizer.to_str())


def test_dataset_of_the_tokenizer_file_alone_is_accepted(tmp_path):
    save_source(tmp_path, tokenizer := create_llama_2_tokenizer(), **SOURCES["llama_class"][1])
    encoder = create_encoder(str(tmp_path / "tokenizer.json"))
    assert encoder.tokenizer_json == tokenizer.to_str() != create_encoder(str(tmp_path)).tokenizer_json
    PretrainedModel(str(tmp_path)).check_tokenizer(encoder.tokenizer_json)


def test_export_has_the_ids_of_the_dataset_and_not_those_of_the_class(tmp_path):
    save_source(source := tmp_path / "model", tokenizer := create_llama_2_tokenizer(), **SOURCES["llama_class"][1])
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    stored = StoredTokenizer(create_encoder(str(source / "tokenizer.json")).tokenizer_json, 2)
    export_model(config, lambda i: create_initial_weights(create_layout(config, i)), stored, tmp_path / "export")
    expected = [encoding.ids for encoding in tokenizer.encode_batch(DOCUMENTS)]
    assert AutoTokenizer.from_pretrained(tmp_path / "export")(DOCUMENTS).input_ids == expected
    assert AutoTokenizer.from_pretrained(source)(DOCUMENTS).input_ids != expected


@pytest.mark.parametrize("name", ["", "tokenizer.json"])
def test_declared_end_token_precedes_conventional_names(tmp_path, name):
    (tokenizer := create_byte_level_tokenizer()).add_special_tokens(["<eos>"])
    save_source(tmp_path, tokenizer, tokenizer_config=GENERIC | {"eos_token": "<eos>"})
    encoder = create_encoder(str(tmp_path / name))
    assert (encoder.end_token, encoder.tokenizer_json) == ("<eos>", tokenizer.to_str())


def test_bpe_dropout_is_disabled(tmp_path):
    (tokenizer := create_llama_2_tokenizer()).model.dropout = 0.5
    save_source(tmp_path, tokenizer, tokenizer_config=GENERIC)
    encoder = create_encoder(str(tmp_path))
    assert len(set(encoder.encode_documents(["a a a a a a"] * 50))) == 1
    PretrainedModel(str(tmp_path)).check_tokenizer(encoder.tokenizer_json)


def test_export_keeps_generation_settings_of_config_json_and_defaults_of_absent_keys(tmp_path):
    save_source(source := tmp_path / "model", create_byte_level_tokenizer(), tokenizer_config=GENERIC)
    (source / "generation_config.json").unlink()
    document = json.loads((source / "config.json").read_text()) | {"do_sample": True, "repetition_penalty": 1.3}
    del document["max_position_embeddings"]
    (source / "config.json").write_text(json.dumps(document))
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    stored = StoredTokenizer(create_encoder(str(source)).tokenizer_json, 2)
    export_model(config, lambda i: create_initial_weights(create_layout(config, i)), stored, tmp_path / "export")

    def read_settings(directory):
        model, tokenizer = AutoModelForCausalLM.from_pretrained(directory), AutoTokenizer.from_pretrained(directory)
        generation = model.generation_config
        lengths = model.config.max_position_embeddings, tokenizer.model_max_length
        return generation.do_sample, generation.repetition_penalty, generation.eos_token_id, *lengths

    assert read_settings(tmp_path / "export") == read_settings(source)


def test_dataset_that_was_replaced_after_init_is_refused(tmp_path):
    save_source(source := tmp_path / "model", create_byte_level_tokenizer(), **SOURCES["added_tokens_decoder"][1])
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    check_vocabulary(config, SimpleNamespace(tokenizer_json=create_encoder(str(source)).tokenizer_json))
    other = Tokenizer.from_str(create_encoder(str(source)).tokenizer_json)
    other.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    for tokenizer_json in (None, create_llama_2_tokenizer().to_str(), other.to_str()):
        with pytest.raises(UserError, match="does not have the tokenizer"):
            check_vocabulary(config, SimpleNamespace(tokenizer_json=tokenizer_json))


def test_export_pads_and_truncates_on_the_sides_that_tokenizer_json_sets(tmp_path):
    (tokenizer := create_byte_level_tokenizer()).enable_padding(direction="left", pad_id=256, pad_token="<unk>")
    tokenizer.enable_truncation(20, direction="left")
    save_source(source := tmp_path / "model", tokenizer, tokenizer_config=GENERIC)
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    stored = StoredTokenizer(create_encoder(str(source)).tokenizer_json, 258)
    export_model(config, lambda i: create_initial_weights(create_layout(config, i)), stored, tmp_path / "export")
    exported, expected = AutoTokenizer.from_pretrained(tmp_path / "export"), AutoTokenizer.from_pretrained(source)
    assert (exported.padding_side, exported.truncation_side) == ("left", "left")
    for options in ({}, {"padding": True, "truncation": True, "max_length": 12}):
        assert exported(DOCUMENTS, **options).input_ids == expected(DOCUMENTS, **options).input_ids
