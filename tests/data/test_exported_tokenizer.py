"""A dataset that is prepared with a run's exported tokenizer can be mixed with that run's dataset."""

import pytest

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import check_run_rules
from swarmpipe.data.tokenization import create_encoder
from swarmpipe.data.tokenizer_export import export_tokenizer
from swarmpipe.data.writer import write_dataset
from swarmpipe.runtime.errors import UserError
from tests.model.test_source_tokenizer import create_llama_2_tokenizer


def test_mix_ignores_the_post_processor_but_not_the_end_token(tmp_path):
    def prepare_dataset(name, tokenizer_path, end_token=None):
        encoder = create_encoder(str(tokenizer_path), end_token)
        options = {"vocabulary_size": encoder.vocabulary_size, "tokenizer_json": encoder.tokenizer_json}
        documents = encoder.encode_documents([f"{name} document {index}" for index in range(1000)])
        write_dataset(tmp_path / name, documents, heldout_fraction=0.05, **options)
        return Dataset.open(str(tmp_path / name))

    create_llama_2_tokenizer().save(str(path := tmp_path / "tokenizer.json"))
    first = prepare_dataset("first", path)
    (export_directory := tmp_path / "export").mkdir()
    export_tokenizer(first.read_tokenizer(), 64, export_directory)
    assert prepare_dataset("second", export_directory).tokenizer_digest == first.tokenizer_digest
    with pytest.raises(UserError, match="another tokenizer or end token"):
        check_run_rules(first, prepare_dataset("third", export_directory, "<s>"))
