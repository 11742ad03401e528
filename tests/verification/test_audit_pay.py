"""The pay of an auditor whose predecessor has reported the evidence as unserved."""

import random
from collections import Counter

import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from tests.verification.audit_harness import Harness

CHEATER_ID, PARTNER_ID = 104, 105


def count_audits(is_unserved, check_count=400, subject_ids=range(100, 121)):
    """Count the passed audits by (auditor id, is_paid). is_unserved gets a subject's and its auditor's id."""
    harness, counts, generator = Harness(node_count=21, audit_rate=1.0), Counter(), random.Random(0)
    harness.audits.sampler.sample_attestation = lambda *_: False
    for _ in range(check_count):
        harness.submit(subject_id := generator.choice(subject_ids))
        verifier_id, _ = assignment = harness.pop_task()
        assert verifier_id != REFEREE_ID
        harness.report("withheld" if is_unserved(subject_id, verifier_id) else "passed", assignment)
        harness.report_all("passed")
        counts.update((key, item.audit_amount > 0) for item in harness.list_results() for key in item.auditor_ids)
        harness.record_outcomes()
        harness.sent.clear()
    return counts


def test_auditor_is_paid_after_another_has_falsely_reported_withheld_evidence():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.report("withheld")
    harness.report_all("passed")
    (result,) = harness.list_results()
    assert result.audit_amount > 0


@pytest.mark.parametrize("lie_rate", [1.0, 0.6])
def test_one_false_reporter_leaves_no_audit_unpaid(lie_rate):
    generator = random.Random(0)
    counts = count_audits(lambda _, auditor_id: auditor_id == CHEATER_ID and generator.random() < lie_rate)
    assert all(is_paid for _, is_paid in counts)


def test_subject_that_refuses_all_auditors_but_its_partner_gets_one_paid_second_draw():
    first_ids = []

    def is_refused(_, auditor_id):
        first_ids.append(auditor_id)
        return auditor_id != PARTNER_ID

    counts = count_audits(is_refused, subject_ids=[CHEATER_ID])
    assert sum(count for (_, is_paid), count in counts.items() if is_paid) == first_ids.count(PARTNER_ID) + 1
