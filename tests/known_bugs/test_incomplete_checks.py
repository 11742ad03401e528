"""Open bugs in which a screen, a comparison or a record of a sample is omitted."""

from types import SimpleNamespace

import pytest
from tokenizers import pre_tokenizers

from swarmpipe.model.pretrained import check_vocabulary
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runtime.errors import UserError
from tests.model.test_pretrained import resolve_config
from tests.model.test_source_tokenizer import GENERIC, create_byte_level_tokenizer, save_source
from tests.verification.audit_harness import Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, move_subject


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="move-1: a move drops its node's open screens")
def test_alarm_of_a_screen_opens_a_check_after_a_move_of_its_subject():
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.submit()
    assignment = harness.pop_task()
    move_subject(harness)
    harness.report("failed", assignment)
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="damage-7: a new supervisor knows only audit_rate")
def test_update_that_the_probation_rate_selected_stays_sampled_without_its_admission():
    harness = Harness(audit_rate=1e-9, probation_audit_rate=1.0)
    is_sampled = harness.submit().is_sampled
    harness.report_all("passed")
    harness.record_outcomes()
    harness.start_scheduler()
    assert harness.resubmit(None).is_sampled == is_sampled


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="client-7: the run records only the vocabulary")
def test_dataset_that_got_another_pre_tokenizer_after_init_is_refused(tmp_path):
    save_source(tmp_path / "model", tokenizer := create_byte_level_tokenizer(), tokenizer_config=GENERIC)
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab", 1)
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    with pytest.raises(UserError, match="does not have the tokenizer"):
        check_vocabulary(config, SimpleNamespace(tokenizer_json=tokenizer.to_str()))
