"""Statements of the manual of 0.4.0 that conflict with a promise of the brief; see journal/bugs/strict-8-*."""

import pytest

from tests.testbed.copy_cases import start_copy_case


def mark_open(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_open("K25: all evidence is synced, so a `20b` replica writes far more than 90 GB a day")
def test_evidence_of_an_unchecked_pass_is_not_written(tmp_path):
    with start_copy_case(tmp_path) as case:
        evidence = case.world.workers[0].worker.replica.evidence
        case.wait_until(evidence.count_passes, lambda: "a pass")
        synced_ids = list(filter(evidence.is_synced, evidence.list_evidence_ids()))
    assert not synced_ids
