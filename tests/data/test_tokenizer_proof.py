"""`data prepare` writes only tokens that keep the text, have the source's ids and end with its own token."""

import json
from pathlib import Path

import huggingface_hub.constants
import pytest
from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from swarmpipe.data import preparation
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenization import HuggingFaceEncoder, create_encoder
from swarmpipe.data.tokenizer_artifact import compute_tokenizer_digest
from swarmpipe.data.tokenizer_export import export_tokenizer
from swarmpipe.runtime.errors import UserError
from tests.cli.commands import get_error, run_command
from tests.model.test_source_tokenizer import ADDED_TOKENS, GENERIC, create_byte_level_tokenizer

COMMAND = ("data", "prepare", "corpus.jsonl", "--output-directory=dataset", "--heldout-fraction=0.2", "--jobs=1")
DOCUMENTS = [f"document {index}" for index in range(100)]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_corpus(DOCUMENTS)


def write_corpus(documents):
    Path("corpus.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in documents))


def write_source(tokenizer=None, directory=Path("source"), **documents):
    directory.mkdir(parents=True)
    (tokenizer or create_byte_level_tokenizer()).save(str(directory / "tokenizer.json"))
    for name, document in documents.items():
        (directory / f"{name}.json").write_text(json.dumps(document))


def create_normalizing_tokenizer(normalizer):
    tokenizer = create_byte_level_tokenizer()
    tokenizer.normalizer, tokenizer.decoder = normalizer, decoders.ByteLevel()
    return tokenizer


def test_class_that_drops_spaces_is_refused_and_the_file_is_accepted():
    config = GENERIC | {"tokenizer_class": "LlamaTokenizerFast", "auto_map": {"AutoTokenizer": ["own.Own", None]}}
    write_source(tokenizer_config=config, config={"model_type": "llama", "vocab_size": 320})
    error = get_error(*COMMAND, "--tokenizer=source", "--allow-text-loss")
    assert "'a a' becomes 'aa'" in error and "--tokenizer source/tokenizer.json" in error
    assert not Path("dataset").exists()
    run_command(*COMMAND, "--tokenizer=source/tokenizer.json")


@pytest.mark.parametrize("is_in_sample", [False, True])
@pytest.mark.parametrize(
    ("normalizer", "text", "decoded"),
    [
        (normalizers.Lowercase(), "One", "one"),
        (normalizers.NFKC(), "x²", "x2"),
        (normalizers.Replace("\n", " "), "a\nb", "a b"),
        (normalizers.Strip(), "  a", "a"),
    ],
)
def test_one_changed_document_is_refused_or_counted(monkeypatch, normalizer, text, decoded, is_in_sample):
    monkeypatch.setattr(preparation, "SAMPLE_LENGTH", 10_000 if is_in_sample else 10)
    write_source(create_normalizing_tokenizer(normalizer))
    write_corpus([*DOCUMENTS, text])
    assert f"{text!r} becomes {decoded!r}" in get_error(*COMMAND, "--tokenizer=source")
    assert not list(Path().rglob("*.tokens"))
    assert "changed text     1 documents" in run_command(*COMMAND, "--tokenizer=source", "--allow-text-loss")


@pytest.mark.parametrize("unknown_token", [None, "<unk>"])
def test_character_without_a_token_is_refused(unknown_token):
    vocabulary = {token: index for index, token in enumerate(["<unk>", "</s>", *"document 0123456789"])}
    write_source(Tokenizer(models.BPE(vocabulary, [], unk_token=unknown_token)))
    write_corpus([*DOCUMENTS, "document 中"])
    assert "changes 1 of 101" in get_error(*COMMAND, "--tokenizer=source/tokenizer.json")


def test_canonical_equivalence_and_a_prefix_space_are_no_change():
    tokenizer = create_normalizing_tokenizer(normalizers.NFC())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    write_source(tokenizer)
    write_corpus([*DOCUMENTS, "cafe\u0301", " indented"])
    assert "changed" not in run_command(*COMMAND, "--tokenizer=source")


def test_ids_that_only_the_code_of_a_class_gives_are_refused(monkeypatch):
    write_source(tokenizer_config=GENERIC)
    monkeypatch.setattr(PreTrainedTokenizerFast, "encode", lambda *_, **__: [1])
    assert "ids that no tokenizer.json reproduces" in get_error(*COMMAND, "--tokenizer=source")


@pytest.mark.parametrize("name", ["source", "source/tokenizer.json"])
@pytest.mark.parametrize(
    ("documents", "expected"),
    [
        ({"special_tokens_map": {"eos_token": "<s>"}}, "<s>"),
        ({"config": {"model_type": "llama", "eos_token_id": [257, 258]}}, "<s>"),
        ({"tokenizer_config": {"tokenizer_class": "GPT2Tokenizer"}}, "</s>"),  # which appends <|endoftext|>
        ({"tokenizer_config": GENERIC | {"eos_token": "<misspelt>"}}, None),
        ({"tokenizer_config": GENERIC, "config": {"model_type": "llama", "vocab_size": 258}}, None),
    ],
)
def test_end_token_is_the_sources_own(name, documents, expected):
    write_source(**documents)
    if expected:
        assert create_encoder(name).end_token == expected
    else:
        with pytest.raises(UserError, match="has no end token"):
            create_encoder(name)


def test_special_flag_of_tokenizer_config_keeps_quoted_tokens_out_of_the_shards():
    (tokenizer := create_byte_level_tokenizer()).add_tokens(["<think>"])
    added_tokens = {index: ADDED_TOKENS[index] | {"special": True} for index in range(256, 260)}
    write_source(tokenizer, tokenizer_config=GENERIC | {"added_tokens_decoder": added_tokens})
    assert len(create_encoder("source").encode_documents(["<think>"])[0]) == 2 * (len("<think>") + 1)


@pytest.mark.parametrize("pre_tokenizer", [None, pre_tokenizers.Metaspace(prepend_scheme="never")])
def test_unigram_export_splits_special_tokens_as_training_did(tmp_path, pre_tokenizer):
    tokenizer = Tokenizer(models.Unigram([(piece, -1.0) for piece in ["<unk>", "</s>", *"<>/sab▁ "]], unk_id=0))
    tokenizer.add_special_tokens(["<unk>", "</s>"])
    tokenizer.pre_tokenizer = pre_tokenizer
    (tokens,) = HuggingFaceEncoder(tokenizer.to_str(), "</s>").encode_documents(["a</s>b"])
    export_tokenizer(StoredTokenizer(tokenizer.to_str(), 1), 64, tmp_path)
    exported = AutoTokenizer.from_pretrained(tmp_path)
    assert exported.encode("a</s>b", split_special_tokens=True) == list(tokens[:-1]) == [6, 2, 4, 5, 3, 7]
    assert exported.encode("a</s>b") == [6, 1, 7]
    digests = [compute_tokenizer_digest(text, 1) for text in (tokenizer.to_str(), create_encoder(".").tokenizer_json)]
    assert digests[0] == digests[1]


@pytest.fixture
def snapshot(tmp_path, monkeypatch):
    """The directory of the repository owner/model in a Hub cache. The Hub is offline."""
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    (repository := tmp_path / "hub/models--owner--model/refs").mkdir(parents=True)
    (repository / "main").write_text("a" * 40)
    return repository.parent / "snapshots" / ("a" * 40)


def test_incomplete_hub_cache_is_refused(snapshot):
    write_source(directory=snapshot)
    assert "cache lacks tokenizer_config.json" in get_error(*COMMAND, "--tokenizer=owner/model")
    (snapshot / "tokenizer_config.json").write_text(json.dumps(GENERIC | {"eos_token": "<s>"}))
    assert "cache lacks config.json" in get_error(*COMMAND, "--tokenizer=owner/model")
    (snapshot / "config.json").write_text(json.dumps({"model_type": "llama"}))
    run_command(*COMMAND, "--tokenizer=owner/model")
    assert Dataset.open("dataset").read_tokenizer().end_token_id == 257


def test_hub_name_gets_the_corrections_of_auto_tokenizer(snapshot, monkeypatch):
    monkeypatch.setattr("transformers.models.auto.tokenization_auto.MODEL_IDS_TO_TOKENIZERS_BACKEND", ["owner/*"])
    (tokenizer := create_byte_level_tokenizer()).pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    config = GENERIC | {"tokenizer_class": "GPT2Tokenizer"}
    write_source(tokenizer, snapshot, tokenizer_config=config, config={"model_type": "gpt2"})
    assert create_encoder("owner/model").tokenizer_json == tokenizer.to_str()
    assert create_encoder(str(snapshot)).tokenizer_json != tokenizer.to_str()
