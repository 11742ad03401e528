"""Oracles for the rules at the trust boundary that hold for any strategy. The checker adds those of known ones."""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from swarmpipe.checker.findings import Promise, Rule
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditOutcomes, Penalty, StageRecord
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.world import NodeMachine, World

MAX_LOSS_EXCESS = 1.5  # nats above a uniform prediction
WINDOW_STEP_COUNT = 3
MIN_RATE_SHARE = 0.3  # of the rate that the window and the compute of the honest replicas allow
MAX_WASTED_SHARE = 0.2  # probes, which are dropped too, are 5%
MAX_STEP_ROUND_TRIPS = 3
MAX_QUEUEING_FACTOR = 2  # by which a window that exceeds the replicas' capacity may lengthen a round trip
MAX_FIRST_PENALTY_STEPS = 10
MAX_PENALTY_DELAY_STEPS = 6  # after the last fault; a check of a lost receipt opens only once that is stale


def is_proportionate(penalty: Penalty, step: int) -> bool:
    """Return whether a first penalty is mild."""
    return penalty.level > 0 or penalty.until_step <= step + MAX_FIRST_PENALTY_STEPS


class BoundaryOracle:
    def __init__(self, world: World, oracle: Oracle) -> None:
        self.work_times: dict[str, float] = {}  # of the latest step with work of each machine
        self.recovery_time = math.inf  # when the faults ended
        self._world = world
        self._oracle = oracle
        self._findings = oracle.findings
        self._is_calm = not (world.settings.fault_interval_s or world.plan.events)
        self._hop_counts: list[list[int]] = []  # of honest nodes, by step and stage
        self._has_penalized_cheater = False
        self._refused_count = 0  # of honest hops, in the stage with the most in each step
        oracle.listeners.append(self.check_entry)

    def is_training(self, start_time: float) -> bool:
        """Rule 3: return whether the latest steps, all after start_time, saved honest work at a useful rate."""
        times, settings = self._oracle.save_times[-1 - WINDOW_STEP_COUNT :], self._world.settings
        if len(times) <= WINDOW_STEP_COUNT or times[0] < start_time or self._oracle.state is None:
            return False
        config, replica_counts = self._oracle.state.config, settings.scenario.get_replica_counts()
        hop_s = settings.job_s * (
            3 * config.pipeline.sequence_chunk_count + config.pipeline.weight_gradient_slice_count
        )
        latency_s = config.model.stage_count * (
            hop_s + max(item.rtt_ms[1] for item in settings.scenario.profiles) / 1000
        )
        window_size = config.pipeline.max_window_size * (replica_counts[0] - 1)
        rate = min(window_size / latency_s, (min(replica_counts) - 1) / hop_s)
        round_trip_s = min(window_size / rate, MAX_QUEUEING_FACTOR * latency_s)
        hop_count = min(map(sum, zip(*self._hop_counts[-WINDOW_STEP_COUNT:], strict=True)))
        max_step_s = MAX_STEP_ROUND_TRIPS * max(round_trip_s, config.optimizer.step_interval_s)
        duration_s = times[-1] - times[0]
        return hop_count >= MIN_RATE_SHARE * rate * duration_s and duration_s <= WINDOW_STEP_COUNT * max_step_s

    def is_waste_attributed(self) -> bool:
        """Rule 3: return whether few honest microbatches were lost, or a cheater was penalized or flagged."""
        state = self._oracle.state
        if not self._is_calm or self._has_penalized_cheater or (state and state.flags):
            return True
        feeders = [machine for machine in self._world.workers if not self._get_stage_index(machine)]
        counts = sum((machine.event_counts for machine in feeders if not machine.node.cheat), Counter[str]())
        return self._refused_count + counts["hop_dropped"] <= MAX_WASTED_SHARE * (
            counts["backward"] + counts["hop_dropped"]
        )

    def list_idle_names(self, start_time: float) -> list[str]:
        """Return the honest workers of which no step has saved work since start_time."""
        workers = [machine for machine in self._world.workers if not (machine.node.cheat or machine.has_departed)]
        if (
            self._world.settings.scenario.run.get("max_window_size") == 1
        ):  # routing then needs only the nearest replicas
            workers = [machine for machine in workers if self._get_stage_index(machine) == 0]
        return [machine.name for machine in workers if self.work_times.get(machine.name, 0.0) <= start_time]

    def check_rejections(self) -> None:
        """Rule 1: a rejection is attributed, so no honest node may send or forward what another one rejects."""
        rejections = self._world.network.rejections
        for sender, receiver, reason in rejections:
            if all(isinstance(machine, NodeMachine) and not machine.node.cheat for machine in (sender, receiver)):
                self._report_framing(f"{receiver.name} rejects a message of the honest {sender.name}: {reason}")
        rejections.clear()

    def check_credit(self) -> None:
        """Rules 1 and 6: no fault voids the credit of an honest node, not even the loss of its disk."""
        state = self._oracle.state
        assert state is not None
        for node_id in state.nodes:
            machine, credit = self._get_machine(node_id), state.ledger.get_credit(node_id)
            if credit.void and not machine.node.cheat:
                message = f"the honest node {node_id} ({machine.name}) has {credit.void} void credits"
                self._findings.add_violation(Rule.LAB_FAILURES_COST_NO_PAY, message)

    def list_audited_machines(self) -> list[NodeMachine]:
        """Return the honest workers that have an open check, and the disk from which to answer it."""
        state = self._oracle.state
        assert state is not None
        latest_ids = {node.account: node_id for node_id, node in state.nodes.items()}
        machines = (self._world.machines[name] for name, key in latest_ids.items() if key in state.ledger.audited_ids)
        return [machine for machine in machines if not machine.node.cheat]

    def check_optimizer_state(self, affected_names: Collection[str]) -> None:
        """Promise 1: the state has a backup, so it survives the faults of any one worker."""
        state, settings = self._oracle.state, self._world.settings
        assert state is not None
        is_disturbed = settings.scenario.cheaters or settings.message_fault_rate or settings.reset_rate
        reset_count = sum(stage.optimizer.reset_count for stage in state.stages)
        if reset_count and len(affected_names) <= 1 and not is_disturbed:
            message = f"{reset_count} tiles lost their optimizer state, with faults only at {sorted(affected_names)}"
            self._findings.add_violation(Promise.DURABILITY, message)

    def _get_machine(self, node_id: int) -> NodeMachine:
        assert self._oracle.state is not None
        return self._world.machines[self._oracle.state.nodes[node_id].account]

    def _get_stage_index(self, machine: NodeMachine) -> int:
        assert self._oracle.state is not None
        nodes = reversed(list(self._oracle.state.nodes.values()))
        return next((node.stage_index for node in nodes if node.account == machine.name), 0)

    def _report_framing(self, message: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, message)

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.HeldoutMeasured):
            self._check_loss(entry)
        elif isinstance(entry, entries.AuditsRecorded):
            self._check_penalties(entry.audits)
        elif isinstance(entry, entries.StepSaved):
            self._hop_counts.append([self._check_work(record) for record in records])
            self._refused_count += max(map(self._count_refused_hops, records))
            for record in records:
                self._check_penalties(record.audits)

    def _check_loss(self, entry: entries.HeldoutMeasured) -> None:
        """Rule 4: whatever reaches the weights is bounded."""
        assert self._oracle.state is not None
        if not entry.loss < math.log(self._oracle.state.config.model.vocabulary_size) + MAX_LOSS_EXCESS:
            self._findings.add_violation(Rule.NO_UNCHECKED_STATE, f"step {entry.step} has a loss of {entry.loss:.2f}")

    def _check_penalties(self, audits: AuditOutcomes) -> None:
        """Rule 1: without faults, only a cheater loses its duties."""
        for penalty in audits.penalties:
            machine = self._get_machine(penalty.node_id)
            self._has_penalized_cheater |= bool(machine.node.cheat)
            if not (machine.node.cheat or self._is_caused_by_fault(penalty)):
                self._report_framing(f"the honest node {penalty.node_id} has the penalty {penalty.kind}")

    def _is_caused_by_fault(self, penalty: Penalty) -> bool:
        """Any recent fault can make a node miss a duty, but none makes it forfeit a check."""
        calm_step_count = sum(time > self.recovery_time for time in self._oracle.save_times)
        if self._is_calm or calm_step_count > MAX_PENALTY_DELAY_STEPS or penalty.kind in ("proven", "serving_evidence"):
            return False
        return is_proportionate(penalty, self._oracle.step)

    def _count_refused_hops(self, record: StageRecord) -> int:
        honest_work = [work for work in record.work if not self._get_machine(work.node_id).node.cheat]
        return sum(sum(work.refused_hops.values()) for work in honest_work)

    def _check_work(self, record: StageRecord) -> int:
        """Rule 2: at audit_rate=1, no message can spare an update its audit. Return the count of honest hops."""
        assert self._oracle.state is not None
        hop_count = 0
        for work in filter(lambda work: work.updates, record.work):
            machine = self._get_machine(work.node_id)
            self.work_times[machine.name] = self._world.scheduler.now
            hop_count += 0 if machine.node.cheat else sum(len(update.batch_ids) for update in work.updates)
            if self._oracle.state.config.verification.audit_rate == 1 and not all(
                update.is_sampled for update in work.updates
            ):
                message = f"step {record.step} has an update of node {work.node_id} that is not sampled"
                self._findings.add_violation(Rule.NO_SELF_ASSESSMENT, message)
        return hop_count
