"""An export must be able to read the text of a special token as training did."""

import pytest
from tokenizers import Tokenizer, models
from transformers import AutoTokenizer

from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenization import HuggingFaceEncoder
from swarmpipe.data.tokenizer_export import export_tokenizer


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="import-3: the Unigram model itself matches the text")
def test_unigram_export_splits_special_tokens_as_training_did(tmp_path):
    tokenizer = Tokenizer(models.Unigram([(piece, -1.0) for piece in ["<unk>", "</s>", *"<>/sab"]], unk_id=0))
    tokenizer.add_special_tokens(["<unk>", "</s>"])
    (tokens,) = HuggingFaceEncoder(tokenizer.to_str(), "</s>").encode_documents(["a</s>b"])
    export_tokenizer(StoredTokenizer(tokenizer.to_str(), 1), 64, tmp_path)
    assert AutoTokenizer.from_pretrained(tmp_path).encode("a</s>b", split_special_tokens=True) == list(tokens[:-1])
