"""total_amount covers the payouts of its currency that a restore has lost."""

from types import SimpleNamespace

from tests.ledger.paying_lab import read_csv
from tests.ledger.run_log import create_restore
from tests.ledger.test_payouts import create_paid_lab


def test_total_amount_includes_a_lost_payout_after_one_in_another_currency(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.ledger.paying_lab.time", SimpleNamespace(time=lambda: 1e9))  # It identifies the run.
    (lost := create_paid_lab(tmp_path / "lost", monkeypatch, "ab", [1, 1])).pay_budget("10", "--currency=EUR")
    lab = create_paid_lab(tmp_path / "restored", monkeypatch, "ab", [1, 1])
    lab.append_entry(create_restore(is_complete=False))
    for options in (("--last-payout", lost.payout_path), ("--currency=EUR",)):
        lab.save_step(lab.create_work(100, [1]), lab.create_work(101, [1]))
        assert lab.pay_budget("4", *options) == dict.fromkeys("ab", (1, "2.00"))
    assert [row["total_amount"] for row in read_csv(lab.payout_path)] == ["7.00", "7.00"]
