"""Every strategy on a swarm of real processes. Audit rates are high, so that a short run samples each cheater."""

import csv
import json

import pytest

from swarmpipe.operations.runs import locate_run, open_archive
from swarmpipe.operations.saved_steps import download_evidence
from swarmpipe.runlog.replica import load_state
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.local_runs import finish_command, read_report, run_command, start_command

pytestmark = pytest.mark.swarm

HONEST_COUNT = 4


class Swarm:
    """Runs two stages, each with HONEST_COUNT honest replicas besides the cheaters, given as {strategy: stage}."""

    def __init__(self, directory, duration_s, cheaters, settings, events=""):
        counts, tables = [HONEST_COUNT, HONEST_COUNT], ""
        for strategy, stage_index in cheaters.items():
            count = 2 if strategy == "collude_adjacent" else 1
            for index in range(count):
                counts[stage_index + index] += 1
            tables += f'[[cheaters]]\nstrategy = "{strategy}"\nstage = {stage_index}\ncount = {count}\n'
        scenario = directory / "scenario.toml"
        scenario.write_text(
            f'duration_s = {duration_s}\n[run]\nmodel = "tiny"\nstage_count = 2\nmicrobatch_size = 2\n'
            f"step_interval_s = 1.0\nrebalance_after_s = 1e6\n{settings}\n"
            f"[swarm]\nreplicas_per_stage = {counts}\npin_cores = false\n"
            f"[[profiles]]\nupload_mbps = 3\nrtt_ms = [10, 30]\n{tables}{events}"
        )
        self.directory = directory / "run"
        with start_command("local", "--scenario", scenario, "--output-directory", self.directory) as launcher:
            finish_command(launcher)
        self.report = read_report(self.directory)
        archive = open_archive(str(self.directory))
        self.state = load_state(archive)
        archive.close()
        self.node_ids = {cheater["strategy"]: cheater["node_id"] for cheater in self.report["cheaters"]}
        assert self.report["honest_flagged_count"] == 0
        assert self.report["promise_violations"] == []
        for cheater in self.report["cheaters"]:  # A download selects its sources at random, so it may omit one.
            assert cheater["dishonest_operation_count"] or cheater["strategy"] == "corrupt_snapshot"

    def list_unflagged(self):
        return {cheater["strategy"] for cheater in self.report["cheaters"] if cheater["flagged_s"] is None}

    def find_events(self, name):
        lines = (self.directory / "lab/coordinator-0/events.jsonl").read_text().splitlines()
        return [record for record in map(json.loads, lines) if record["event"] == name]

    def assert_all_convicted(self):
        assert self.list_unflagged() == set()
        location = locate_run(str(self.directory))
        for node_id, flag in self.state.flags.items():
            download_evidence(location, location.open_archive(), flag, path := self.directory.parent / f"{node_id}.bin")
            replay = replay_evidence(path)
            assert replay.is_confirmed and replay.evidence_id == flag.evidence_id
            assert self.state.ledger.get_credit(node_id).pending == 0
        assert self.report["steps"][-1]["seconds"] > max(cheater["flagged_s"] for cheater in self.report["cheaters"])


def test_screens_alone_convict_gross_cheats(tmp_path):
    cheaters = dict.fromkeys(["zero_activation", "noise_activation", "cached_output", "skip_layers", "never_lodge"], 0)
    cheaters |= dict.fromkeys(["flip_gradient", "random_update", "zero_update", "label_flip"], 1)
    Swarm(tmp_path, 45, cheaters, "audit_rate = 0.0").assert_all_convicted()


def test_no_dishonest_hop_is_final_at_the_default_audit_rate(tmp_path):
    """The run ends at total_steps, which settles all credit. One cheater first works honestly for several steps."""
    cheaters = {"noise_activation": 0, "cached_output": 0, "random_update": 1, "partial_weight_gradient": 1}
    late_cheater = '[[cheaters]]\nstrategy = "zero_activation"\nstage = 0\nstart_s = 6\n'
    swarm = Swarm(tmp_path, 200, cheaters, "total_steps = 20", late_cheater)
    swarm.assert_all_convicted()
    assert swarm.state.phase == "finished"
    rows = csv.DictReader(run_command("ledger", "export", swarm.directory, "--hops").splitlines())
    final_ids = {int(row["node_id"]) for row in rows if row["state"] == "final"}
    assert final_ids == swarm.state.nodes.keys() - swarm.state.flags.keys()
    assert [swarm.state.ledger.get_credit(node_id).final for node_id in swarm.state.flags] == [0] * 5
    assert swarm.report["dishonest_credit_fraction"] == 0


def test_audits_convict_subtle_cheats(tmp_path):
    cheaters = dict.fromkeys(["scaled_activation", "stale_weights", "collude_adjacent", "corrupt_token"], 0)
    cheaters |= dict.fromkeys(["copy_update", "false_loss", "bad_aggregate", "bad_contribution", "lazy_auditor"], 1)
    Swarm(tmp_path, 50, cheaters, "audit_rate = 0.4").assert_all_convicted()


def test_cheats_without_a_false_signature_are_harmless(tmp_path):
    cheaters = dict.fromkeys(["false_storage", "corrupt_snapshot", "vanish_when_audited"], 0)
    cheaters |= dict.fromkeys(["false_accusation", "duplicate_claim", "black_hole"], 1)
    events = '[[events]]\nat_s = 15\naction = "join"\nstage = 0\ncount = 2\n'
    swarm = Swarm(tmp_path, 40, cheaters, "audit_rate = 0.05\nprobation_audit_rate = 0.5", events)
    node_ids, ledger = swarm.node_ids, swarm.state.ledger
    assert swarm.report["steps"][-1]["tokens"] > 0
    assert swarm.report["join_s"] is not None
    assert node_ids["false_storage"] not in {holder.node_id for holder in swarm.state.stages[0].holders}
    assert ledger.get_credit(node_ids["duplicate_claim"]).refused["duplicate_batch"] > 0
    rows = csv.DictReader(run_command("ledger", "export", swarm.directory, "--hops").splitlines())
    assert node_ids["black_hole"] not in {int(row["node_id"]) for row in rows}
    assert ledger.get_credit(node_ids["vanish_when_audited"]).final == 0
    assert node_ids["vanish_when_audited"] in {event["subject_id"] for event in swarm.find_events("audit_forfeited")}
    assert node_ids["false_accusation"] in swarm.state.flags
