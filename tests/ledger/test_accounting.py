import random
from collections import Counter

import pytest
from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.ledger.hops import iterate_hops
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.ledger.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog.credit.accounting import Ledger
from swarmpipe.runlog.entries import AuditPass, AuditSample, AuditWaiver, FlagOverturned
from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.testbed.checker.credit import CreditRules
from swarmpipe.testbed.checker.findings import Findings
from tests.ledger.run_log import RunLog


@pytest.fixture
def log(tmp_path):
    """The latest 4 updates are pending, and are held for 3 steps."""
    return RunLog(tmp_path, ["a", "b", "c"], audit_rate=0.5, holding_steps=3)


def test_latest_updates_stay_pending(log):
    log.save_step(log.create_work(100, [1, 2, 3, 4]))
    assert log.get_amounts(100) == (0, 10, 0)
    log.save_step(log.create_work(100, [5, 6]))
    assert log.get_amounts(100) == (3, 18, 0)


def test_pending_credit_is_released_exactly_holding_steps_after_the_last_work(log):
    log.save_step(log.create_work(100, [7]))
    log.save_step()
    log.save_step()
    assert log.get_amounts(100) == (0, 7, 0)
    log.save_step()
    assert log.get_amounts(100) == (7, 0, 0)


def test_open_audit_holds_its_update_and_all_later_ones_without_limit(log):
    log.save_step(log.create_work(100, [1] * 10, sampled_sequences=[3]), log.create_work(101, [1] * 10))
    for _ in range(5):
        log.save_step()
    assert log.get_amounts(100) == (2, 8, 0)
    assert log.get_amounts(101) == (10, 0, 0)
    assert log.state.ledger.get_open_audits(100) == [(3, b"update 3")]
    log.save_step(passes=[AuditPass(100, 3, REFEREE_ID, 1)])
    assert log.get_amounts(100) == (10, 0, 0)
    assert log.get_amounts(REFEREE_ID) == (0, 0, 0)


@pytest.mark.parametrize("pass_step", [1, 2, 3])
def test_pass_counts_before_with_or_after_its_update(log, pass_step):
    for step in range(1, 8):
        work = [log.create_work(100, [5], sampled_sequences=[1])] if step == 2 else []
        log.save_step(*work, passes=[AuditPass(100, 1, 102, 5)] if step == pass_step else [])
    assert log.get_amounts(100) == (5, 0, 0)
    assert log.get_amounts(102) == (5, 0, 0)
    assert (log.state.ledger.get_balance(100).pass_count, log.state.ledger.get_balance(100).update_count) == (1, 1)
    assert {row.verification for row in iterate_hops(log.archive)} == {"replayed"}


@pytest.mark.parametrize(("update_id", "expected_final"), [(b"update 1", 5), (b"replaced update", 0)])
def test_early_pass_covers_only_the_update_that_it_names(log, update_id, expected_final):
    log.save_step(passes=[AuditPass(100, 1, 102, 5, update_id)])
    log.save_step(log.create_work(100, [5], sampled_sequences=[1]))
    for _ in range(4):
        log.save_step()
    assert log.get_amounts(100) == (expected_final, 5 - expected_final, 0)
    assert not log.state.ledger.get_balance(100).early_results


def test_flag_voids_pending_hop_and_audit_credit_and_an_overturn_restores_it(log):
    log.save_step(log.create_work(100, [1] * 6, sampled_sequences=[6]))
    log.save_step(passes=[AuditPass(102, 1, 100, 20)])
    log.flag_node(100)
    for _ in range(5):
        log.save_step()
    assert log.get_amounts(100) == (2, 0, 24)
    assert log.state.ledger.get_open_audits(100) == []
    log.append_entry(FlagOverturned(100))
    assert log.get_amounts(100) == (2, 24, 0)
    assert log.state.ledger.get_open_audits(100) == [(6, b"update 6")]
    log.save_step(passes=[AuditPass(100, 6, REFEREE_ID, 1)])
    assert log.get_amounts(100) == (26, 0, 0)


def test_expired_audit_voids_pending_credit_for_good_but_not_later_work(log):
    log.save_step(log.create_work(100, [1] * 6, sampled_sequences=[5]))
    log.save_step(log.create_work(100, [9]), expired_ids=[100])
    log.flag_node(100)
    log.append_entry(FlagOverturned(100))
    assert log.get_amounts(100) == (2, 9, 4)
    assert log.state.ledger.get_open_audits(100) == []


def test_waived_audit_costs_no_pay_and_credits_no_unverified_hop(log):
    log.save_step(log.create_work(100, [1, 2, 4, 8, 16, 32, 64], sampled_sequences=[2]))
    assert [log.state.ledger.list_audited_steps(index) for index in range(2)] == [{1}, set()]
    for _ in range(4):
        log.save_step(waivers=[AuditWaiver(100, 2), AuditWaiver(100, 3)])
    balance = log.state.ledger.get_balance(100)
    assert (balance.final_hop_credit, balance.final_audit_credit) == (125, 2)
    assert log.get_amounts(100) == (127, 0, 2)
    assert {row.sequence for row in iterate_hops(log.archive) if row.state != "final"} == {2}
    assert not log.state.ledger.list_audited_steps(0)


def test_undelivered_update_earns_nothing_and_its_audit_still_opens(log):
    log.save_step(
        log.create_work(100, [3], sampled_sequences=[1], delivered_share=0.49, refused_hops={"stale": 2}),
        log.create_work(101, [3], delivered_share=0.5),
    )
    log.save_step(log.create_work(100, [], refused_hops={"stale": 1}))
    credit = log.state.ledger.get_credit(100)
    assert (credit.pending, credit.refused, credit.open_audit_count) == (0, {"stale": 3, "undelivered": 3}, 1)
    assert [row.node_id for row in iterate_hops(log.archive)] == [101] * 3


@pytest.mark.parametrize("is_paid_as_hops", [False, True])
def test_checker_accepts_a_waiver_only_with_void_hops(log, is_paid_as_hops):
    log.save_step(log.create_work(100, [1] * 7, sampled_sequences=[2]))
    log.save_step(waivers=[AuditWaiver(100, 2)])
    findings, (created, *others) = Findings(), iterate_entries(log.archive)
    rules = CreditRules(created[0], {}, findings)
    for entry, records in others:
        rules.check_entry(entry, records)
    rows = [
        replace(row, state="final") if is_paid_as_hops and row.state == "void" else row
        for row in iterate_hops(log.archive)
    ]
    rules.check_export(rows, compute_node_rows(log.archive, WHOLE_RUN))
    violations = findings.list_violations()
    assert "has a waived audit" in violations[0] if is_paid_as_hops else not violations


@pytest.mark.parametrize("seed", range(5))
def test_random_history_conserves_credit_and_never_finalizes_an_unaudited_sample(log, seed):
    generator = random.Random(seed)
    earned, last_final, unaudited = Counter(), Counter(), set()
    for _ in range(30):
        work = []
        for node_id in set(log.state.nodes) - set(log.state.flags):
            hop_counts = [generator.randint(1, 4) for _ in range(generator.randint(0, 3))]
            sampled_sequence = log.sequences.get(node_id, 0) + generator.randint(1, 8)
            work.append(log.create_work(node_id, hop_counts, [sampled_sequence]))
            earned[node_id] += sum(hop_counts)
            unaudited |= {(node_id, update.sequence) for update in work[-1].updates if update.is_sampled}
        passed = {key for key in sorted(unaudited) if generator.random() < 0.3}
        unaudited -= passed
        expired_ids = [node_id for node_id in log.state.nodes if generator.random() < 0.03]
        log.save_step(*work, passes=[AuditPass(*key, REFEREE_ID, 1) for key in passed], expired_ids=expired_ids)
        node_id = generator.randint(100, 110)
        if node_id in log.state.flags:
            log.append_entry(FlagOverturned(node_id))
        elif node_id in log.state.nodes:
            log.flag_node(node_id)
        log.state.ledger = decode(encode(log.state.ledger), Ledger)
        for node_id in log.state.nodes:
            assert sum(log.get_amounts(node_id)) == earned[node_id]
            assert log.get_amounts(node_id)[0] >= last_final[node_id]
            last_final[node_id] = log.get_amounts(node_id)[0]
    rows = list(iterate_hops(log.archive))
    counts = Counter((row.node_id, row.state) for row in rows)
    for node_id in log.state.nodes:
        assert log.get_amounts(node_id) == tuple(counts[node_id, state] for state in ("final", "pending", "void"))
    assert not [row for row in rows if row.state == "final" and (row.node_id, row.sequence) in unaudited]


def test_large_update_stays_pending_until_later_credit_matches_it(log):
    log.save_step(log.create_work(100, [10, *[1] * 39]), hop_price=100)
    assert log.get_amounts(100) == (0, 49, 0)
    log.save_step(log.create_work(100, [1]), passes=[AuditPass(100, 40, REFEREE_ID, 1)], hop_price=100)
    assert log.get_amounts(100) == (46, 4, 0)


def test_update_stays_pending_until_it_or_a_later_one_has_passed_an_audit(log):
    log.save_step(log.create_work(100, [1] * 10), passes=[AuditPass(100, 1000, REFEREE_ID, 1)], hop_price=100)
    assert log.get_amounts(100) == (0, 10, 0), "an early pass confirms nothing that is saved with or after it"
    log.save_step(log.create_work(100, [1] * 10), passes=[AuditPass(100, 8, REFEREE_ID, 1)], hop_price=100)
    assert log.get_amounts(100) == (8, 12, 0)


def test_open_audit_holds_the_escrow_of_its_sample_but_not_what_had_matured(log):
    def create_sample(sequence):
        return AuditSample(100, sequence, b"update %d" % sequence, 1, log.state.step)

    def save_work(passed_sequence, **outcomes):
        log.save_step(log.create_work(100, [1] * 10), hop_price=100, **outcomes)
        log.save_step(passes=[AuditPass(100, passed_sequence, REFEREE_ID, 1)], hop_price=100)

    save_work(10)
    save_work(20, samples=[create_sample(11)])
    save_work(30, samples=[create_sample(21)])
    assert log.get_amounts(100) == (6, 24, 0)
    log.save_step(passes=[AuditPass(100, 11, REFEREE_ID, 1)], hop_price=100)
    assert log.get_amounts(100) == (16, 14, 0)


def test_fractional_prices_accumulate(log):
    for step in range(1, 4):
        log.save_step(log.create_work(100, [1]), passes=[AuditPass(101, step, 102, 2)], hop_price=67)
    assert (sum(log.get_amounts(100)), sum(log.get_amounts(102))) == (2, 4)
    assert {row.credit for row in iterate_hops(log.archive)} == {0.67}


@pytest.mark.parametrize(("vocabulary_size", "expected_prices"), [(256, [100, 100, 96]), (8192, [100, 100, 748])])
def test_price_follows_the_arithmetic_of_a_stage(vocabulary_size, expected_prices):
    config = create_config({"model": "tiny", "stage_count": 3, "vocabulary_size": vocabulary_size})
    assert [compute_hop_price(create_layout(config, index)) for index in range(3)] == pytest.approx(
        expected_prices, 0.01
    )


def test_audit_credit_of_a_flagged_node_joins_its_last_update_as_in_release_0_2_0(log):
    log.save_step(log.create_work(100, [1] * 4))
    log.flag_node(100)
    log.save_step(passes=[AuditPass(101, 1, 100, 5)])
    log.append_entry(FlagOverturned(100))
    log.save_step()
    assert log.get_amounts(100) == (0, 9, 0)
