"""Computes the values of report.json. docs/reference/testbed.md defines each key."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import Record, ScenarioClock, iterate_records
from swarmpipe.testbed.layout import FORMAT_VERSION, LAB_DIRECTORY_NAME
from swarmpipe.testbed.report.distributions import compute_fraction, describe_histogram, describe_values
from swarmpipe.testbed.report.machines import summarize_resources
from swarmpipe.testbed.report.saved_work import read_saved_work
from swarmpipe.testbed.results.activity import LATENCY_BUCKET_RATIO, Activity, Cheating, generalize_reason

AUDIT_COMPUTE_KINDS = ("audit", "screen", "probe")
FAILURE_ACTIONS = ("kill", "pause", "restart", "restart_empty", "power_cut")
LAB_EVENTS = ("step_proposed", "step_saved", "round_started", "round_restarted", "flagged", "heldout_loss")


class ReportBuilder:
    def __init__(self, directory: Path, history: list[Record], activity: Activity) -> None:
        self._clock = ScenarioClock(history)
        if not self._clock.is_started:
            raise UserError(f"the run in {directory} never saved step 0, so there is nothing to report")
        self._activity = activity
        self._full_history = history
        self._saved = read_saved_work(directory, activity.cheating)
        self.state = self._saved.state
        self._history = _group_records(history)
        paths = (directory / LAB_DIRECTORY_NAME).glob(f"*/{EVENTS_FILE_NAME}")
        records = [record for path in paths for record in iterate_records(path) if record["event"] in LAB_EVENTS]
        self._lab_events = _group_records(sorted(records, key=lambda record: record["time"]))
        self._node_ids: defaultdict[str, list[int]] = defaultdict(list)
        for record in self._history["identity"]:
            if record["node_id"] not in (0, *self._node_ids[record["name"]]):
                self._node_ids[record["name"]].append(record["node_id"])
        self._strategies = {r["name"]: r["strategy"] for r in self._history["planned"] if r["strategy"]}
        self._cheater_ids = {node_id for name in self._strategies for node_id in self._node_ids[name]}
        self._save_times = self._find_save_times()

    def build_report(self, promise_violations: list[str]) -> Record:
        state, activity, duration_s = self.state, self._activity, self._clock.elapsed_s
        steps: list[Record] = [
            {
                "step": step.step,
                "seconds": self._clock.convert_time(self._save_times[step.step]) if step.step else 0.0,
                "tokens": round(min(step.stage_token_counts)),
                "replica_counts": step.replica_counts,
            }
            for step in self._saved.steps
        ]
        save_seconds = [*(step["seconds"] for step in steps), duration_s]
        gaps = [later - earlier for earlier, later in itertools.pairwise(save_seconds)]
        losses = {r["step"]: r["loss"] for r in self._lab_events["heldout_loss"] + self._history["heldout_loss"]}
        batches = state.batches
        pair_count = (batches.complete_count + batches.partial_count) * state.config.model.stage_count
        latencies = {LATENCY_BUCKET_RATIO ** int(key): n for key, n in activity.get_counts("latencies").items()}
        return {
            "format_version": FORMAT_VERSION,
            "duration_s": round(duration_s, 3),
            "saved_step_count": state.step,
            "max_save_gap_s": round(max(gaps), 3),
            "goodput_tokens_per_s": round(state.token_count / duration_s, 1) if duration_s else 0.0,
            "promise_violations": promise_violations,
            "crashes": [
                {"name": r["name"], "seconds": self._clock.convert_time(r["time"]), "log": f"logs/{r['name']}.log"}
                for r in self._history["exited"]
                if r["is_crash"]
            ],
            "honest_flagged_count": len(self._saved.flag_steps.keys() - self._cheater_ids),
            "falsified_saved_hop_count": self._saved.falsified_hop_count,
            **self._summarize_credit(),
            **self._summarize_compute(),
            "reroute_s": describe_values(self._iterate_reroute_times()),
            **{f"{kind}_s": self._describe_waits(kind) for kind in ("join", "rejoin", "heal")},
            "never_useful_counts": dict(Counter(kind for kind, wait_s in activity.waits if wait_s is None)),
            "microbatch_latency_s": describe_histogram(latencies),
            "save_gap_s": describe_values(gaps[:-1]),
            "save_s": describe_values(self._iterate_save_durations()),
            "missing_pair_fraction": compute_fraction(batches.missing_pair_count, pair_count),
            "refused_hops": dict(self._saved.refused_hops),
            "dropped_hops": activity.get_counts("dropped_hops"),
            "dropped_updates": activity.get_counts("dropped_updates"),
            "restarted_rounds": dict(
                Counter(generalize_reason(r["reason"]) for r in self._lab_events["round_restarted"])
            ),
            "optimizer_state_reset_count": sum(stage.optimizer.reset_count for stage in state.stages),
            "optimizer_state_rollback_count": sum(stage.optimizer.rollback_count for stage in state.stages),
            "optimizer_state_discard_count": sum(stage.optimizer.discard_count for stage in state.stages),
            "upload_bytes": activity.get_counts("sent_bytes"),
            "cheaters": list(self._iterate_cheaters()),
            "heldout_loss": [
                {key: step[key] for key in ("step", "seconds", "tokens")} | {"loss": losses[step["step"]]}
                for step in steps
                if step["step"] in losses
            ],
            "steps": steps,
            "events": list(self._iterate_events()),
            **summarize_resources(self._full_history),
            "config": state.config.get_values(),
        }

    def _find_save_times(self) -> dict[int, float]:
        """Use events, which have the true time: an entry carries its leader's clock, which clock_skew changes.

        A coordinator that is killed during a commit records only its proposal. A step without either event takes the
        time of its parent.
        """
        event_times = {record["step"]: record["time"] for record in self._lab_events["step_proposed"]}
        event_times |= {record["step"]: record["time"] for record in reversed(self._lab_events["step_saved"])}
        save_time = self._history["clock_started"][0]["origin_time"]
        save_times = {-1: save_time}
        for step in self._saved.steps:
            save_time = save_times[step.step] = event_times.get(step.step, save_time)
        return save_times

    def _describe_waits(self, kind: str) -> dict[str, float] | None:
        return describe_values(wait_s for key, wait_s in self._activity.waits if key == kind and wait_s is not None)

    def _iterate_cheaters(self) -> Iterator[Record]:
        flag_times = {node_id: self._save_times[step] for node_id, step in self._saved.flag_steps.items()}
        flag_times |= {
            r["flagged_id"]: r["time"] for r in self._lab_events["flagged"][::-1] if r["flagged_id"] in flag_times
        }
        for name, strategy in self._strategies.items():
            for node_id in self._node_ids[name]:
                cheating = self._activity.cheating.get(node_id, Cheating())
                yield {
                    "node_id": node_id,
                    "name": name,
                    "strategy": strategy,
                    "dishonest_operation_count": cheating.operation_count,
                    "first_cheat_s": cheating.first_time and self._clock.convert_time(cheating.first_time),
                    "flagged_s": self._clock.convert_time(flag_times[node_id]) if node_id in flag_times else None,
                }

    def _summarize_credit(self) -> Record:
        """Hops whose lease is still open at the end may yet be saved, so they count as neither paid nor unpaid."""
        ledger = self.state.ledger
        dishonest_credit = sum(
            amount / PRICE_SCALE
            for (node_id, sequence), amount in self._saved.dishonest_amounts.items()
            if self._saved.update_states.get_state(node_id, sequence)[0] == "final"
        )
        final_credit = sum(ledger.get_credit(node_id).final for node_id in ledger.balances)
        paid_hops = self._saved.paid_hops - self._saved.open_hops
        paid_count = sum(count for node_id, count in paid_hops.items() if node_id not in self._cheater_ids)
        oldest_open_step = min(self.state.batches.leases, default=self.state.next_step)
        hop_counts = self._activity.get_counts("honest_hops")
        hop_count = sum(count for lease_step, count in hop_counts.items() if int(lease_step) < oldest_open_step)
        return {
            "dishonest_credit_fraction": compute_fraction(dishonest_credit, final_credit),
            "honest_unpaid_fraction": compute_fraction(max(hop_count - paid_count, 0), hop_count),
        }

    def _summarize_compute(self) -> Record:
        worker_s, referee_s = self._activity.get_counts("compute_s"), self._activity.get_counts("referee_compute_s")
        audit_s = sum(worker_s.get(kind, 0) + referee_s.get(kind, 0) for kind in AUDIT_COMPUTE_KINDS)
        return {
            "audit_compute_fraction": compute_fraction(audit_s, sum(worker_s.values()) + sum(referee_s.values())),
            "compute_s": {kind: round(seconds, 3) for kind, seconds in worker_s.items()},
            "core_s": {key: round(seconds, 3) for key, seconds in self._activity.get_counts("core_s").items()},
            "referee_compute_s": {kind: round(seconds, 3) for kind, seconds in referee_s.items()},
        }

    def _iterate_reroute_times(self) -> Iterator[float]:
        routed_times = defaultdict(list)
        for (successor_id, _), routed_time in self._activity.last_routed.items():
            routed_times[successor_id].append(routed_time)
        recoveries = defaultdict(list)
        for record in self._history["event_ended"]:
            for name in record["names"] if record["action"] in FAILURE_ACTIONS else ():
                recoveries[name].append(record["time"])
        for record in self._history["killed"] + self._history["paused"]:
            failure_time = record["time"]
            times = [time for node_id in self._node_ids[record["name"]] for time in routed_times[node_id]]
            recovery_time = min((t for t in recoveries[record["name"]] if t >= failure_time), default=math.inf)
            if record["name"].startswith("worker-"):
                yield max((time - failure_time for time in times if failure_time < time <= recovery_time), default=0.0)

    def _iterate_save_durations(self) -> Iterator[float]:
        """Yield, for each step, the time from the first cutoff of any stage to the commit."""
        cutoff_times = {record["step"]: record["time"] for record in reversed(self._lab_events["round_started"])}
        return (
            self._save_times[step] - time for step, time in cutoff_times.items() if step and step in self._save_times
        )

    def _iterate_events(self) -> Iterator[Record]:
        records_by_index = defaultdict(list)
        for record in self._history["event_started"]:
            records_by_index[record["event_index"]].append(record)
        for records in records_by_index.values():
            names = [name for record in records for name in record["names"]]
            seconds = records[0].get("seconds", self._clock.convert_time(records[0]["time"]))  # A simulation has none.
            yield {"seconds": round(seconds, 3), "action": records[0]["action"], "names": names}


def _group_records(records: list[Record]) -> defaultdict[str, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record["event"]].append(record)
    return groups
