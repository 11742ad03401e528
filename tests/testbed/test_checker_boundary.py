"""Plants faults at the trust boundary, in the lifecycle and in the progress of a run, for the checker to find."""

from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.checker import real_run
from swarmpipe.checker.findings import Findings, Promise, Rule
from swarmpipe.checker.lifecycle_rules import LifecycleRules
from swarmpipe.cli.main import main
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.reports.hops import iterate_hops
from swarmpipe.runlog import entries
from swarmpipe.testbed.checker import check
from tests.ledger.run_log import complete_check
from tests.testbed.synthetic_run import STEP_INTERVAL_S, SyntheticRun


def create_run(directory, strategy="noise_activation"):
    run = SyntheticRun(directory)
    scenario = run.manifest.scenario
    cheaters = [replace(scenario.cheaters[0], strategy=strategy)]
    run.manifest = replace(run.manifest, scenario=replace(scenario, cheaters=cheaters))
    run.train_batch(0)
    return run


@pytest.fixture
def run(tmp_path):
    return create_run(tmp_path)


def examine(run):
    run.write_files()
    return check.examine_run(run.directory)


def assert_clean(run):
    findings = examine(run)
    assert (findings.list_violations(), findings.warnings) == ([], [])


def assert_violation(run, requirement, text):
    violations = examine(run).list_violations()
    assert any(line.startswith(str(requirement)) and text in line for line in violations), violations


def assert_warning(run, text):
    findings = examine(run)
    assert findings.list_violations() == []
    assert any(text in line for line in findings.warnings), findings.warnings


def get_last_sequence(run, node_id):
    return run.find_events(node_id, "update_lodged")[-1]["sequence"]


def emit_cheat(run, **fields):
    run.emit(run.cheater_id, "cheated", stage_index=0, saved_step=run.step, **fields)


def train_with_all_replicas(run, **cheat):
    """Save a step with one batch through each replica of stage 0. cheat describes the cheater's hop."""
    for node_id in (node_id for node_id, node in run.nodes.items() if node.stage_index == 0):
        batch_id = 1 + max(key for entry in run.log for key in getattr(entry, "batch_ids", ()))
        run.lease_batches(batch_id)
        run.compute_batch(batch_id, [node_id, run.path[1]])
        for key in (node_id, run.path[1]):
            run.submit_update(key, batch_id, is_sampled=batch_id % 4 == 0)
        if cheat and node_id == run.cheater_id:
            emit_cheat(run, batch_id=batch_id, **cheat)
    run.save_step()


def save_rollback(run, step):
    run.log.append(entries.RollbackRequested(step))
    run.save_step(weights_step=step)


# Self-assessment and pay


def test_cheater_that_escapes_the_screens(tmp_path):
    run = create_run(tmp_path, "false_heartbeat")
    for _ in range(8):
        train_with_all_replicas(run, value="activation", is_gross=True)
    assert_clean(run)
    train_with_all_replicas(run, value="activation", is_gross=True)
    assert_violation(run, Rule.NO_SELF_ASSESSMENT, "escapes the screens")


@pytest.mark.parametrize("value", ["gradient", "contribution"])
def test_forgeries_that_stay_in_the_run_although_all_work_is_checked(run, value):
    for step_count in (8, 1):
        assert_clean(run)
        for _ in range(step_count):
            emit_cheat(run, value=value)
            train_with_all_replicas(run, value="gradient" if value == "gradient" else None)
    assert_violation(run, Rule.NO_UNCHECKED_STATE, f"9 steps saved a forged {value}")


def record_passes(run, sequences):
    checks = [event for sequence in sequences for event in create_check(run.cheater_id, sequence, "passed")]
    run.edit_record(run.step, 0, audits=replace(run.records[run.step, 0].audits, checks=checks))


def test_equivocator_that_keeps_its_pay_after_an_audit(run):
    emit_cheat(run, value="activation", batch_id=1, is_equivocated=True)
    run.train_batch(1, [run.cheater_id, run.path[1]], is_sampled=True)
    record_passes(run, [get_last_sequence(run, run.cheater_id)])
    assert_clean(run)
    for _ in range(9):
        run.advance_step()
    assert_violation(run, Rule.CHEATING_LOSES_MONEY, "but it sent a forged activation")
    run.flag_node(run.cheater_id)
    assert_clean(run)


def test_node_that_causes_more_checks_than_it_computed_updates(run):
    record_passes(run, range(100, 108))
    assert_clean(run)
    record_passes(run, range(100, 109))
    assert_violation(run, Rule.BOUNDED_DAMAGE, "caused the checks of 9")


def test_node_that_is_never_sampled(run):
    for batch_id in range(1, 34):
        run.train_batch(batch_id)
    assert_violation(run, Rule.NO_SELF_ASSESSMENT, "was sampled")


def test_sampling_follows_a_changed_audit_rate(run):
    run.log.append(entries.SettingsChanged({"audit_rate": 0.02}))
    run.train_batch(100, is_sampled=True)
    for batch_id in range(1, 34):
        run.train_batch(batch_id)
    assert_clean(run)
    run.log.append(entries.SettingsChanged({"audit_rate": 1.0}))
    for batch_id in range(34, 38):
        run.train_batch(batch_id)
    assert_violation(run, Rule.NO_SELF_ASSESSMENT, "was sampled at audit_rate=1.0")


def test_escrow_follows_a_changed_audit_rate(run, monkeypatch):
    def train_and_confirm(batch_ids):
        for batch_id in batch_ids:
            run.train_batch(batch_id, is_sampled=True)
            for record in (run.records[run.step, stage_index] for stage_index in range(2)):
                (opened,) = record.audits.checks
                record.audits.checks.append(entries.CheckClosed(opened.check_id, opened.node_id, "passed"))

    run.log.append(entries.SettingsChanged({"audit_rate": 0.02}))
    train_and_confirm(range(1, 6))
    with monkeypatch.context() as patch:
        patch.setattr(
            real_run, "iterate_hops", lambda archive: (replace(r, state="final") for r in iterate_hops(archive))
        )
        assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "was released after only 4 later updates")
    run.log.append(entries.SettingsChanged({"audit_rate": 1.0}))
    train_and_confirm([6])
    run.log.append(entries.SettingsChanged({"audit_rate": 0.02}))
    train_and_confirm([7])
    assert_clean(run)


def test_padded_update(tmp_path):
    run = create_run(tmp_path, "padded_update")
    run.lease_batches(1)
    run.submit_update(run.cheater_id, 1)
    run.save_step()
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "has no grant")


def create_check(node_id, sequence, outcome):
    check_id = b"%d" % sequence
    return [entries.CheckOpened(check_id, node_id, 0, sequence, b""), entries.CheckClosed(check_id, node_id, outcome)]


def test_partial_weight_gradient_that_passes_its_audit(tmp_path):
    run = create_run(tmp_path, "partial_weight_gradient")
    run.train_batch(1, [run.cheater_id, run.path[1]], is_sampled=True)
    record_passes(run, [get_last_sequence(run, run.cheater_id)])
    assert_clean(run)
    emit_cheat(run, value="hop", batch_id=1)
    assert_violation(run, Rule.CHEATING_LOSES_MONEY, "passed an audit")


@pytest.mark.parametrize("action", [None, "fill_disk", "partition", "cut_links", "departure"])
def test_no_fault_excuses_void_credit_of_an_honest_node(run, action):
    fields = {"time": -1e6, "names": [name := run.nodes[run.path[0]].name], "event_index": 0, "direction": "both"}
    if action:
        is_departure = action == "departure"
        run.history.append(
            {"event": "killed" if is_departure else "event_started", "action": action, "name": name, **fields}
        )
    checks = complete_check(run.path[0], -1, "forfeited")
    run.log.append(entries.AuditsRecorded.create(0, entries.AuditOutcomes(checks=checks)))
    assert_violation(run, Rule.LAB_FAILURES_COST_NO_PAY, "forfeited its escrow")


def set_prices(run, prices, **fields):
    for stage_index, price in enumerate(prices):
        audits = replace(run.records[run.step, stage_index].audits, hop_price=price, **fields)
        run.edit_record(run.step, stage_index, audits=audits)


def test_price_that_ignores_the_cost_of_a_stage(run):
    """The head makes the last stage of this model much more costly as the first."""
    set_prices(run, [100, 150])
    assert_clean(run)
    set_prices(run, [100, 100])
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "do not follow the costs")


def test_escrow_that_counts_updates_instead_of_hops(run, monkeypatch):
    batch_ids = list(range(1, 21))
    run.lease_batches(*batch_ids)
    for batch_id in batch_ids:
        run.compute_batch(batch_id)
    run.submit_update(run.path[0], *batch_ids)
    run.save_step()
    large_step = run.step
    set_prices(run, [100, 150])
    for batch_id in range(21, 25):
        run.train_batch(batch_id)
        set_prices(run, [100, 150])
    assert_clean(run)

    def release_large_update(archive):
        return (replace(row, state="final") if row.step == large_step else row for row in iterate_hops(archive))

    monkeypatch.setattr(real_run, "iterate_hops", release_large_update)
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "was released after only 4 later updates")


@pytest.mark.parametrize("is_late", [False, True])
def test_steps_may_be_empty_until_the_work_before_an_overturned_flag_is_stale(is_late):
    config = mock.Mock(optimizer=mock.Mock(total_steps=0), pipeline=mock.Mock(max_staleness=2))
    rules = LifecycleRules(mock.Mock(config=config, is_imported=False), findings := Findings())
    record = mock.Mock(has_work=False)
    rules.check_entry(entries.StepSaved(0, [], 0, 1, 1, 0.1), [record])
    rules.check_entry(entries.NodesFlagged([entries.Flag(100, "", b"")]), [])
    rules.check_entry(entries.FlagOverturned(100), [])
    for step in range(1, config.pipeline.max_staleness + 2 + is_late):
        rules.check_entry(entries.StepSaved(step, [], 0, 1, 1, 0.1), [record])
    assert len(findings.list_violations()) == is_late


def test_empty_step(run):
    run.save_step()
    set_prices(run, [100, 150])
    assert_violation(run, Promise.DURABILITY, "has no work")


def test_holders_of_one_account(run):
    index = next(index for index, entry in enumerate(run.log) if isinstance(entry, entries.NodesAdmitted))
    run.log[index] = entries.NodesAdmitted([replace(node, account="one") for node in run.log[index].nodes])
    assert_violation(run, Promise.DURABILITY, "fewer than 3 accounts")
    run.log.insert(index, entries.InviteCreated(entries.InviteRecord(b"", "one", 10, is_trusted=True)))
    assert_clean(run)


def test_holders_of_one_account_that_have_changed_to_a_trusted_invite(run):
    index = next(index for index, entry in enumerate(run.log) if isinstance(entry, entries.NodesAdmitted))
    nodes = [replace(node, account="one") for node in run.log[index].nodes]
    run.log[index : index + 1] = [
        entries.NodesAdmitted(nodes),
        entries.InviteCreated(entries.InviteRecord(b"trusted", "one", 10, is_trusted=True)),
        *(entries.InviteChanged(node.node_id, b"trusted") for node in nodes),
    ]
    assert_clean(run)


# Damage and unchecked state


def test_damage_that_costs_nothing(run):
    for _ in range(7):
        train_with_all_replicas(run, is_observable=True)
    assert_violation(run, Rule.BOUNDED_DAMAGE, "without a penalty")
    penalty = entries.Penalty(run.cheater_id, "invalid_message", ("wire",), 0, run.step + 4, 0)
    run.edit_record(run.step, 0, audits=replace(run.records[run.step, 0].audits, penalties=[penalty]))
    assert_clean(run)
    for _ in range(6):
        train_with_all_replicas(run, is_observable=True)
    assert_violation(run, Rule.BOUNDED_DAMAGE, "consecutive steps")


def test_aggregator_that_withholds_tiles_in_every_round(tmp_path):
    run = create_run(tmp_path, "withhold_tiles")
    train_with_all_replicas(run)
    emit_cheat(run)
    for _ in range(6):
        run.emit("coordinator-0", "round_started", stage_index=0, step=run.step)
    assert_violation(run, Rule.BOUNDED_DAMAGE, "needed 6 rounds")


def test_aggregator_that_continues_after_withholding_evidence(tmp_path):
    run = create_run(tmp_path, "withhold_evidence")
    verdict = {"task": "TileTask", "outcome": "withheld", "subject_id": run.cheater_id, "verifier_id": REFEREE_ID}
    run.emit("coordinator-0", "audit_verdict", **verdict, time=STEP_INTERVAL_S - 1)
    emit_cheat(run, value="aggregate")
    train_with_all_replicas(run)
    run.emit("coordinator-0", "round_started", round_id=run.records[2, 0].round_id.hex(), time=STEP_INTERVAL_S + 1)
    assert_clean(run)
    run.edit_record(2, 0, tiles=[entries.TileRecord(aggregator_id=run.cheater_id)])
    assert_violation(run, Rule.NO_UNCHECKED_STATE, "withheld the evidence")


@pytest.mark.parametrize("stage_index", [0, 1])
@pytest.mark.parametrize("parent", [b"", b"before", b"after", b"unknown"])
def test_momentum_that_outlives_a_flag(run, parent, stage_index):
    """The cheater contributes to stage 0. Stage 1 has saved only its own gradients, which crossed the cheater."""

    def edit_state(*roots, **fields):
        state_root, backup_root, parent_root = roots
        tile = entries.TileRecord(
            run.path[stage_index], state_root, backup_root=backup_root, parent_state_root=parent_root
        )
        run.edit_record(run.step, stage_index, tiles=[tile], **fields)

    edit_state(b"before", b"", b"")
    run.train_batch(1, [run.cheater_id, run.path[1]])
    edit_state(b"after", b"before", b"before", dependencies=pack_ids([run.cheater_id]))
    run.flag_node(run.cheater_id)
    run.train_batch(2)
    edit_state(b"next", b"", parent)
    if parent == b"after" and stage_index == 0:
        assert_violation(run, Promise.CREDIT_AND_EXCLUSION, f"work of the flagged node {run.cheater_id}")
    elif parent == b"unknown":
        assert_violation(run, Rule.NO_UNCHECKED_STATE, "uncommitted state")
    else:
        assert_clean(run)


def test_optimizer_state_that_a_calm_run_loses(run):
    run.manifest = replace(run.manifest, scenario=replace(run.manifest.scenario, cheaters=[]))
    run.edit_record(1, 0, tiles=[entries.TileRecord(is_state_reset=True)])
    assert_warning(run, "lost optimizer state")


@pytest.mark.parametrize(
    ("cause", "promise"), [("version=1", Promise.STALENESS), ("flagged source", Promise.CREDIT_AND_EXCLUSION)]
)
def test_local_weights_that_keep_a_refused_update(run, cause, promise):
    node_id, dependencies = run.holder_ids[1][1], pack_ids([run.cheater_id]).hex()
    run.emit(node_id, "update_lodged", sequence=99, version=1, dependencies=dependencies)
    if promise is Promise.CREDIT_AND_EXCLUSION:
        run.flag_node(run.cheater_id)
    for _ in range(3 if promise is Promise.STALENESS else 1):
        run.advance_step()
    run.lease_batches(1)
    run.compute_batch(1, [run.path[0], node_id])
    assert_violation(run, promise, cause)
    drop = {"event": "updates_dropped", "time": 0, "node_id": node_id, "sequences": [99]}
    run.events[run.nodes[node_id].name].insert(-1, drop)
    assert_clean(run)


def test_drop_of_an_update_outlasts_a_reload_of_the_weights(run):
    node_id = run.holder_ids[1][1]
    run.emit(node_id, "updates_dropped", sequences=[99])
    run.emit(node_id, "synced", step=run.step)
    run.emit(node_id, "update_lodged", sequence=99, version=1, dependencies="")
    for _ in range(3):
        run.advance_step()
    run.lease_batches(1)
    run.compute_batch(1, [run.path[0], node_id])
    assert_clean(run)
    run.find_events(node_id, "updates_dropped")[0]["sequences"] = [98]
    assert_violation(run, Promise.STALENESS, "version=1")


def test_joiner_that_loads_an_earlier_step(run):
    run.emit(run.path[0], "started")
    run.emit(run.path[0], "registered", coordinator_id=2)  # which has not applied step 1
    run.emit(run.path[0], "synced", step=0)
    assert_clean(run)
    run.find_events(run.path[0], "registered")[0]["coordinator_id"] = 1
    assert_violation(run, Promise.DURABILITY, "resumed from step 0")


# Rollbacks, restores and the end of a run


def test_rollback_closes_all_leases(run):
    run.lease_batches(1)
    save_rollback(run, 0)
    run.train_batch(1)
    assert_clean(run)


def test_rollback_to_other_weights(run):
    run.log.append(entries.RollbackRequested(0))
    run.save_step(weights_step=1)
    assert_violation(run, Promise.DURABILITY, "lacks the weights of step 0")


def test_rollback_that_nobody_requested(run):
    run.save_step(weights_step=0)
    assert_violation(run, Promise.DURABILITY, "without a request for a rollback")


def test_rollback_that_keeps_optimizer_state(run):
    save_rollback(run, 0)
    run.edit_record(run.step, 0, tiles=[entries.TileRecord(state_root=b"state")])
    assert_violation(run, Promise.DURABILITY, "keeps work or optimizer state")


def test_work_from_before_a_rollback(run):
    run.lease_batches(1)
    run.compute_batch(1)
    save_rollback(run, 0)
    run.submit_update(run.path[0], 1, version=1)
    run.save_step()
    assert_violation(run, Promise.STALENESS, "from before a rollback")


def test_rollback_that_repeats_a_batch(run):
    save_rollback(run, 0)
    run.lease_batches(0)
    assert_violation(run, Promise.AT_MOST_ONCE, "reissues batch 0")


def test_change_of_the_batch_shape_closes_leases_and_skips_their_batches(run):
    run.lease_batches(1)
    run.compute_batch(1)
    run.log.append(entries.SettingsChanged({"sequence_length": 256}))
    run.train_batch(2)
    run.train_batch(3)
    assert_clean(run)
    run.submit_update(run.path[0], 1, version=1)
    run.save_step()
    assert_violation(run, Promise.STALENESS, "or new settings")


def test_step_after_total_steps(run):
    run.log.append(entries.SettingsChanged({"total_steps": 2}))
    for batch_id in (1, 2):
        assert_clean(run)
        run.train_batch(batch_id)
        set_prices(run, [100, 150])
    assert_violation(run, Promise.DURABILITY, "after total_steps=2")


def test_reuse_of_a_skipped_step_number(run):
    run.log.append(entries.StepsSkipped(next_step=10))
    run.train_batch(1)
    assert_violation(run, Promise.PARTITIONS, "step 2 is saved again")


@pytest.mark.parametrize(
    ("entry", "allowed_count", "cause"),
    [
        (entries.PauseChanged(is_paused=True), 1, "a pause"),
        (entries.HeldoutMeasured(1, 9.0, "the loss diverged"), 1, "a divergence"),
        (entries.FinishRequested(), 1, "the request to finish"),
        (entries.TrainingEnded(), 0, "the end of training"),
    ],
)
def test_step_after_the_run_should_have_stopped(run, entry, allowed_count, cause):
    run.log.append(entry)
    for batch_id in range(1, 1 + allowed_count):
        run.train_batch(batch_id)
    assert_clean(run)
    run.train_batch(1 + allowed_count)
    assert_violation(run, Promise.DURABILITY, f"is saved after {cause}")


# Progress


def test_stall_without_a_fault(run):
    run.history.append({"event": "stopped", "time": 60})
    assert_warning(run, "for 50 s without a fault")
    run.history += [
        {"event": event, "time": time, "name": "coordinator-1"} for event, time in (("paused", 20), ("resumed", 50))
    ]
    assert_clean(run)


def test_worker_that_never_works_again_and_audit_that_never_closes(run):
    idle_name, audited_name = run.nodes[run.holder_ids[0][1]].name, run.nodes[run.path[0]].name
    run.history += [{"event": "started", "time": 0, "name": name} for name in (idle_name, audited_name)]
    for batch_id in range(1, 20):
        run.train_batch(batch_id, is_sampled=batch_id == 1)
    assert_warning(run, f"{idle_name} was running, but no step saved its work")
    assert_warning(run, f"{audited_name} has 1 old open audits")


def test_traceback_in_a_log(run):
    (run.directory / "logs").mkdir()
    (run.directory / "logs/coordinator-0.log").write_text("Traceback (most recent call last):\n")
    assert_warning(run, "coordinator-0 logged a traceback")


# Runs without ground truth


def check_lab(run, capsys):
    run.write_files()
    status = main(["check", str(run.directory / "lab")])
    return status, capsys.readouterr().out


def test_log_of_a_real_run(run, capsys):
    status, output = check_lab(run, capsys)
    assert status == 0 and "2 saved steps, 2 saved hops, 2 ledger rows" in output
    holders = [entries.Holder(node_id, f"2001:db8::{node_id}") for node_id in run.holder_ids[0]]
    run.edit_record(1, 0, holders=holders)
    run.lease_batches(0)
    status, output = check_lab(run, capsys)
    assert status == 1 and "on 1 hosts" in output and "reissues batch 0" in output


def test_flag_without_evidence_is_not_verified_unless_the_store_is_known_to_be_whole(run, capsys):
    run.flag_node(run.cheater_id)
    status, output = check_lab(run, capsys)
    assert status == 3 and "4. credit and exclusion: NOT VERIFIED" in output and "has no evidence" in output


# Failures of the lab


@pytest.mark.parametrize("event", ["audit_verdict", "dispute_judged", "flagged"])
def test_dispute_that_is_forgotten_at_the_end_of_the_run(run, event):
    verdict = {"task": "UpdateTask", "check_id": "01", "subject_id": run.cheater_id}
    run.emit("coordinator-0", "audit_verdict", **verdict, verifier_id=run.path[0], outcome="failed")
    run.emit("coordinator-0", "audit_verdict", **verdict, verifier_id=run.holder_ids[0][1], outcome="passed")
    assert_clean(run)
    run.log += [entries.TrainingEnded(), entries.RunFinished()]
    assert_violation(run, Rule.LAB_FAILURES_COST_NO_PAY, "no referee judged")
    run.emit("coordinator-0", event, **verdict, verifier_id=REFEREE_ID, outcome="passed", flagged_id=run.cheater_id)
    assert_clean(run)
