"""Open bugs in which a screen, a comparison or a record of a sample is omitted."""

from types import SimpleNamespace

import pytest
from tokenizers import pre_tokenizers

from swarmpipe.model.pretrained import check_vocabulary
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runtime.errors import UserError
from tests.model.test_pretrained import resolve_config
from tests.model.test_source_tokenizer import GENERIC, create_byte_level_tokenizer, save_source


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="client-7: the run records only the vocabulary")
def test_dataset_that_got_another_pre_tokenizer_after_init_is_refused(tmp_path):
    save_source(tmp_path / "model", tokenizer := create_byte_level_tokenizer(), tokenizer_config=GENERIC)
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab", 1)
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    with pytest.raises(UserError, match="does not have the tokenizer"):
        check_vocabulary(config, SimpleNamespace(tokenizer_json=tokenizer.to_str()))
