import random
from collections import Counter

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.reports.hops import iterate_hops
from swarmpipe.runlog.entries import CheckProgress, Flag, FlagOverturned, SettingsChanged
from swarmpipe.runlog.replica import load_state
from tests.ledger.run_log import RunLog, close_check, complete_check, open_check


@pytest.fixture
def log(tmp_path):
    """An update stays in escrow until the later credit is 4 times its own, or for 3 steps without work."""
    return RunLog(tmp_path, ["a", "b", "c"], audit_rate=0.5, holding_steps=3)


def save_empty_steps(log, step_count):
    for _ in range(step_count):
        log.save_step()


def test_update_stays_pending_until_later_credit_deters_its_forgery(log):
    log.save_step(log.create_work(100, [10, *[1] * 39]))
    log.save_step(checks=complete_check(100, 40))
    assert log.get_amounts(100) == (0, 49, 0)
    log.save_step(log.create_work(100, [1]))
    assert log.get_amounts(100) == (46, 4, 0)


def test_update_stays_pending_until_it_or_a_later_one_has_passed_a_check(log):
    log.save_step(log.create_work(100, [1] * 10), checks=complete_check(100, 1000))
    assert log.get_amounts(100) == (0, 10, 0), "an early pass confirms nothing that is saved with or after it"
    log.save_step(checks=complete_check(100, -1))
    assert log.get_amounts(100) == (0, 10, 0)
    log.save_step(log.create_work(100, [1] * 10), checks=complete_check(100, 8))
    assert log.get_amounts(100) == (8, 12, 0)


def test_pending_credit_is_released_exactly_holding_steps_after_the_last_work(log):
    log.save_step(log.create_work(100, [7]))
    save_empty_steps(log, 2)
    assert log.get_amounts(100) == (0, 7, 0)
    log.save_step()
    assert log.get_amounts(100) == (7, 0, 0)


@pytest.mark.parametrize("sequence", [3, -1])
def test_open_check_holds_the_escrow_without_limit_and_survives_a_restart(log, sequence):
    log.save_step(log.create_work(100, [1] * 10), log.create_work(101, [1] * 10))
    log.record_checks(opened := open_check(100, sequence, step=1), CheckProgress(opened.check_id, 100, b"disputed"))
    save_empty_steps(log, 5)
    assert (log.get_amounts(100), log.get_amounts(101)) == ((0, 10, 0), (10, 0, 0))
    (check,) = load_state(log.archive).ledger.iterate_open_checks()
    assert (check.opened, check.state) == (opened, b"disputed")
    log.save_step(checks=[close_check(100, sequence, auditor_ids=[REFEREE_ID], audit_amount=100)])
    assert (log.get_amounts(100), log.get_amounts(REFEREE_ID)) == ((10, 0, 0), (0, 0, 0))


def test_open_check_does_not_hold_what_had_matured(log):
    def save_work(passed_sequence, *checks):
        log.save_step(log.create_work(100, [1] * 10), checks=list(checks))
        log.save_step(checks=complete_check(100, passed_sequence))

    save_work(10)
    save_work(20, open_check(100, 11))
    save_work(30, open_check(100, 21))
    assert log.get_amounts(100) == (6, 24, 0)
    log.save_step(checks=[close_check(100, 11)])
    assert log.get_amounts(100) == (16, 14, 0)


@pytest.mark.parametrize("pass_step", [1, 2, 3])
def test_repeated_pass_counts_once_before_with_or_after_its_update(log, pass_step):
    events = complete_check(100, 1, auditor_ids=[101, 102], audit_amount=500)
    for step in range(1, 9):
        work = [log.create_work(100, [5])] if step == 2 else []
        if step == pass_step:
            log.record_checks(*events)
        log.save_step(*work, checks=events if pass_step <= step <= pass_step + 1 else [])
    assert [log.get_amounts(node_id) for node_id in (100, 101, 102)] == [(5, 0, 0)] * 3
    assert log.state.ledger.get_balance(100).pass_count == 1
    assert {row.verification for row in iterate_hops(log.archive)} == {"replayed"}


def test_overturn_restores_the_escrow_except_the_checked_update_and_is_final(log):
    log.save_step(log.create_work(100, [1] * 6))
    log.save_step(checks=complete_check(100, 2) + complete_check(102, 1, auditor_ids=[100], audit_amount=2000))
    log.record_checks(open_check(100, 6))
    late_flag = Flag(100, "the same check, from another referee", b"", log.state.entry_count)
    log.flag_node(100)
    save_empty_steps(log, 9)
    assert log.get_amounts(100) == (2, 0, 24)
    log.append_entry(FlagOverturned(100))
    assert log.get_amounts(100) == (2, 23, 1) and not list(log.state.ledger.iterate_open_checks())
    assert not log.state.accepts_flag(late_flag)
    assert log.state.accepts_flag(Flag(100, "a later check", b"", log.state.entry_count))
    log.save_step()
    assert log.get_amounts(100) == (25, 0, 1)
    assert [(row.sequence, row.void_reason) for row in iterate_hops(log.archive)][-1] == (6, "flagged")


def test_forfeit_voids_the_escrow_and_unsaved_updates_for_good_but_not_later_work(log):
    log.save_step(log.create_work(100, [1] * 6), checks=[open_check(100, 5), open_check(100, 6)])
    log.save_step(log.create_work(100, [10, 20]), checks=[close_check(100, 5, "forfeited", last_sequence=7)])
    assert [check.opened.sequence for check in log.state.ledger.iterate_open_checks()] == [6]
    log.flag_node(100)
    log.append_entry(FlagOverturned(100))
    assert log.get_amounts(100) == (0, 20, 16)


def test_partial_contribution_earns_in_proportion_to_that_of_the_others(tmp_path):
    log, shares = RunLog(tmp_path, list("abcdefg")), {100: 0.55, 102: 0.95, 104: 1.0, 106: 1.0}
    log.save_step(*[log.create_work(node_id, [10], delivered_share=share) for node_id, share in shares.items()])
    assert [log.state.ledger.get_credit(node_id).pending for node_id in shares] == [6, 10, 10, 10]


@pytest.mark.parametrize(("other_ids", "expected"), [([102], 3), ([], 6)])
def test_slow_uplink_earns_in_proportion_also_for_under_half_of_its_contribution(tmp_path, other_ids, expected):
    log = RunLog(tmp_path, list("abcdefg"))
    work = replace(log.create_work(100, [10], delivered_share=0.3), has_slow_uplink=True)
    log.save_step(work, *(log.create_work(node_id, [10]) for node_id in other_ids))
    assert log.state.ledger.get_credit(100).pending == expected


def test_undelivered_update_earns_nothing(log):
    log.save_step(
        log.create_work(100, [3], delivered_share=0.49, refused_hops={"stale": 2}),
        log.create_work(101, [3], delivered_share=0.5),
    )
    log.save_step(log.create_work(100, [], refused_hops={"stale": 1}))
    credit = log.state.ledger.get_credit(100)
    assert (credit.pending, credit.refused) == (0, {"stale": 3, "undelivered": 3})
    assert [row.node_id for row in iterate_hops(log.archive)] == [101] * 3


@pytest.mark.parametrize("seed", range(5))
def test_random_history_conserves_credit_and_never_finalizes_an_unchecked_sample(log, seed):
    generator = random.Random(seed)
    earned, last_final, sampled, passed = Counter(), Counter(), set(), set()
    for _ in range(30):
        work, events = [], []
        for check in log.state.ledger.iterate_open_checks():
            if generator.random() < 0.4:
                key, outcome = (
                    (check.opened.node_id, check.opened.sequence),
                    generator.choice(["passed"] * 7 + ["forfeited"]),
                )
                events.insert(0 if outcome == "passed" else len(events), close_check(*key, outcome))
                passed |= {key} if outcome == "passed" else set()
        log.record_checks(*events)
        for node_id in set(log.state.nodes) - set(log.state.flags):
            hop_counts = [generator.randint(1, 4) for _ in range(generator.randint(0, 3))]
            work.append(log.create_work(node_id, hop_counts))
            earned[node_id] += sum(hop_counts)
        keys = [(item.node_id, update.sequence) for item in work for update in item.updates if generator.random() < 0.3]
        sampled.update(keys)
        log.save_step(*work, checks=[open_check(*key) for key in keys])
        node_id = generator.randint(100, 110)
        if node_id in log.state.flags:
            log.append_entry(FlagOverturned(node_id))
        elif node_id in log.state.nodes:
            log.flag_node(node_id)
        for node_id in log.state.nodes:
            assert sum(log.get_amounts(node_id)) == earned[node_id]
            assert log.get_amounts(node_id)[0] >= last_final[node_id]
            last_final[node_id] = log.get_amounts(node_id)[0]
    rows = list(iterate_hops(log.archive))
    counts = Counter((row.node_id, row.state) for row in rows)
    for node_id in log.state.nodes:
        assert log.get_amounts(node_id) == tuple(counts[node_id, state] for state in ("final", "pending", "void"))
    assert last_final.total() and not {(row.node_id, row.sequence) for row in rows if row.state == "final"} & (
        sampled - passed
    )


def test_fractional_prices_accumulate(log):
    for step in range(1, 4):
        checks = complete_check(101, step, auditor_ids=[102], audit_amount=134)
        log.save_step(log.create_work(100, [1]), checks=checks, hop_price=67)
    assert (sum(log.get_amounts(100)), sum(log.get_amounts(102))) == (2, 4)
    assert {row.credit for row in iterate_hops(log.archive)} == {0.67}


@pytest.mark.parametrize(("vocabulary_size", "expected_prices"), [(256, [100, 100, 128]), (8192, [100, 100, 997])])
def test_price_follows_the_arithmetic_of_a_stage(tmp_path, vocabulary_size, expected_prices):
    state = RunLog(tmp_path, [], stage_count=3, vocabulary_size=vocabulary_size).state
    assert [state.get_hop_price(index) for index in range(3)] == pytest.approx(expected_prices, 0.01)


@pytest.mark.parametrize(("values", "expected_price"), [({"microbatch_size": 8}, 400), ({"sequence_length": 256}, 228)])
def test_price_follows_the_tokens_of_a_hop_and_is_the_same_after_a_restart(tmp_path, values, expected_price):
    log = RunLog(tmp_path, [], stage_count=3, microbatch_size=2)
    log.append_entry(SettingsChanged(values))
    assert log.state.get_hop_price(1) == 100, "the step in progress has the former settings"
    log.save_step()
    assert log.state.get_hop_price(1) == load_state(log.archive).get_hop_price(1) == expected_price
    assert log.state.get_hop_price(1, version=0) == 100
