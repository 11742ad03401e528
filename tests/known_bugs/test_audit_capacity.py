"""Machines that a run admits, but that cannot hold its audits."""

import pytest

from tests.worker.test_audit_memory import measure_margin_at_20b


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="access-5: a bf16 replay at 20b exceeds 16 GB")
def test_machine_of_16_gb_audits_at_20b_in_bf16(monkeypatch):
    assert measure_margin_at_20b(monkeypatch, "bf16", 1) > 0
