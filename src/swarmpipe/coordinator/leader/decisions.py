"""The leader's decisions. Each is a proposed entry, valid only as the successor of the state that it was built from."""

from collections import Counter, deque
from collections.abc import Mapping, Sequence

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.leader.commit_rule import can_commit
from swarmpipe.coordinator.leader.join_rules import names_other_account
from swarmpipe.coordinator.leader.pending_audits import PendingAudits
from swarmpipe.coordinator.leader.placement import count_hosts, place_joiner
from swarmpipe.coordinator.leader.rebalancing import Rebalancer
from swarmpipe.optimization.schedule import get_rate_factor, get_warmup_factor
from swarmpipe.protocol.account_names import canonicalize_account_name, find_account_name_rejection
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import Flag, NodeRecord, Proposal
from swarmpipe.runlog.messages import StagePrepared, StageStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S

MAX_POOL_SIZE = 50_000  # batches that a supervisor leases at once
MAX_RETURN_INTERVALS = 4.0  # with MAX_RETURN_S, bounds the delay that the first stage's reports can cause
MAX_RETURN_S = 60.0
MIN_CUTOFF_DELAY = 0.1  # of the interval, so that replicas rebase before the next cutoff
MAX_STEP_UPLOAD_SHARE = 0.5  # Steps lengthen until their own uploads leave the rest of an uplink to hops.
INTERVAL_SMOOTHING = 0.3
STARTUP_STEPS = 3
PLACEMENT_INTERVAL_STEPS = 0.2
LAST_STEP_TIMEOUT_STEPS = 5
MIN_LAST_STEP_TIMEOUT_S = 20.0
RECORD_LIFETIME_S = 5 * RESEND_INTERVAL_S  # A supervisor repeats its record for as long as its holders are online.


def is_step_empty(state: RunState, statuses: Mapping[int, StageStatus]) -> bool:
    """Return whether every stage has prepared the next step without work."""
    return sum(status.empty_step == state.next_step for status in statuses.values()) == state.config.model.stage_count


class Leader:
    def __init__(self, state: RunState, statuses: Mapping[int, StageStatus], now: float) -> None:
        self.state = state
        self.pending_flags: dict[int, Flag] = {}
        self.pending_audits = PendingAudits(state)
        self._statuses = statuses
        self._prepared: dict[int, StagePrepared] = {}  # by stage index; each has a record
        self._arrival_times: dict[int, float] = {}  # of those messages
        self._cutoff_time = now
        self._commit_times: deque[float] = deque(maxlen=state.config.pipeline.max_staleness)
        self._finish_time = now
        self._rebalancer = Rebalancer(state, statuses, now)
        self._placement_time = now

    def handle_prepared(self, message: StagePrepared, now: float) -> None:
        if message.record is None:
            self._prepared.pop(message.stage_index, None)
        elif message.record.step > self.state.step:
            self._prepared[message.stage_index], self._arrival_times[message.stage_index] = message, now

    def handle_entry(self, entry: entries.Entry, now: float) -> None:
        self.pending_audits.handle_entry(entry, now)
        if isinstance(entry, entries.RolesAssigned):  # Senders may be deposed now, and the others repeat messages.
            self._prepared = {}
        if self.state.pause_entry_count == self.state.entry_count:  # The supervisors move their cutoffs.
            self._prepared = {}
        if isinstance(entry, entries.StepSaved):
            self._prepared = {}
            self._commit_times.append(now)
            self._cutoff_time, self._placement_time = now + entry.cutoff_delay_s, now
        elif isinstance(entry, entries.FinishRequested):
            self._finish_time = now
        self._rebalancer.handle_entry(entry, now)

    def propose_entry(self, now: float, unix_time: float) -> Proposal | None:
        if verdicts := self._propose_flags() or self._propose_repetition():
            return verdicts, []
        if proposal := self._propose_step(now, unix_time):
            return proposal
        if outcome := self.pending_audits.propose_entry(now) or self._propose_end(now):
            return outcome, []
        if now < self._placement_time or self.state.has_training_ended:
            return None
        interval_s = PLACEMENT_INTERVAL_STEPS * self.state.step_interval_s if self.state.is_started else 0.1
        self._placement_time = now + interval_s
        entry = self._rebalancer.propose_entry(now) if self.state.is_started else self._propose_start()
        return (entry, []) if entry else None

    def find_node(self, public_key: bytes) -> NodeRecord | None:
        return self.state.nodes.get(self.state.node_ids.get(public_key, -1))

    def find_join_rejection(self, request: JoinRequest, pending_count: int = 0) -> str:
        if self.state.has_training_ended:
            return f"training ended at step {self.state.step}"
        if rejection := self.state.get_invite_rejection(invite_id := hash_bytes(request.token)):
            return rejection
        invite = self.state.invites[invite_id]
        if not invite.is_trusted and (
            names_other_account(request, invite) or request.host_id or request.stage_index is not None
        ):
            return "only a trusted invite may choose an account, a host or a stage"
        if (request.stage_index or 0) >= self.state.config.model.stage_count:
            return f"stage_index={request.stage_index} is outside stage_count={self.state.config.model.stage_count}"
        if request.account and (rejection := find_account_name_rejection(request.account)):
            return rejection
        account = self.state.accounts.resolve_name(request.account or invite.account)
        rejection = self.state.get_limit_rejection(account, invite.max_node_count, pending_count)
        return rejection or self.state.get_account_rejection(account)

    def propose_admissions(self, requests: Sequence[JoinRequest], now: float) -> entries.NodesAdmitted | None:
        loads = self._rebalancer.get_joining_loads(now)
        nodes: dict[bytes, NodeRecord] = {}
        pending_counts: Counter[str] = Counter()
        spellings: dict[str, str] = {}  # of the accounts in nodes, by canonical name
        for request in requests:
            invite = self.state.invites.get(hash_bytes(request.token))
            if invite is None or request.public_key in nodes or self.find_node(request.public_key):
                continue
            account = self.state.accounts.resolve_name(request.account or invite.account)
            account = spellings.get(key := canonicalize_account_name(account), account)
            if not self.find_join_rejection(request, pending_counts[account]):
                spellings[key] = account
                pending_counts[account] += 1
                stage_index = place_joiner(loads) if request.stage_index is None else request.stage_index
                node_id = self.state.next_node_id + len(nodes)
                nodes[request.public_key] = NodeRecord(
                    node_id, request.public_key, account, invite.invite_id, request.host_id, stage_index
                )
        return entries.NodesAdmitted(list(nodes.values())) if nodes else None

    def _propose_end(self, now: float) -> entries.TrainingEnded | entries.RunFinished | None:
        """A requested finish forgoes its last step if that step has no work or cannot be saved."""
        state = self.state
        if state.has_training_ended:
            counts = self.pending_audits.entry_counts  # An earlier status may precede a check that has opened since.
            statuses = [status for key, status in self._statuses.items() if status.entry_count >= counts.get(key, 0)]
            is_settled = sum(status.is_settled for status in statuses) == len(state.stages)
            is_due = state.phase == "settling" and is_settled and state.is_step_evaluated
            return entries.RunFinished() if is_due and not self.pending_flags else None
        if state.rollback:
            return None
        timeout_s = max(MIN_LAST_STEP_TIMEOUT_S, LAST_STEP_TIMEOUT_STEPS * state.step_interval_s)
        is_forgone = state.phase == "finishing" and (
            bool(state.stop_reason and not state.pause_entry_count)
            or not state.is_started
            or is_step_empty(state, self._statuses)
            or now > self._finish_time + timeout_s
        )
        # The operator may have paused at total_steps in order to raise it.
        return entries.TrainingEnded() if (state.has_last_step and not state.is_paused) or is_forgone else None

    def _propose_flags(self) -> entries.NodesFlagged | None:
        """Flags precede every other proposal. Only a log that 0.6.0 has written can have convictions."""
        state = self.state
        self.pending_flags = {n: flag for n, flag in self.pending_flags.items() if state.accepts_flag(flag)}
        flags = [*state.convictions.values(), *self.pending_flags.values()]
        return entries.NodesFlagged(flags) if flags else None

    def _propose_repetition(self) -> entries.RoundsRepeated | None:
        """It comes as late as possible, since the repetition excludes the work of each node that is flagged before."""
        state = self.state
        statuses = [status for status in self._statuses.values() if status.abandoned_step == state.next_step]
        if not statuses or state.is_step_repeated or any(status.is_salvaging for status in statuses):
            return None
        return entries.RoundsRepeated(state.next_step)

    def _propose_step(self, now: float, unix_time: float) -> Proposal | None:
        state, config = self.state, self.state.config
        prepared = {i: item for i, item in self._prepared.items() if now < self._arrival_times[i] + RECORD_LIFETIME_S}
        if not can_commit(state, prepared):
            return None
        records = [record for _, item in sorted(prepared.items()) if (record := item.record)]
        is_training_step = state.step >= 0 and not state.rollback
        if is_training_step and not any(record.has_work for record in records) and not self._awaits_overturned_nodes():
            return None
        blobs = list(map(encode, records))
        interval_s, cutoff_delay_s = self._schedule_cutoff(now, records[0].has_work)
        learning_rate = state.base_learning_rate * get_rate_factor(
            config, state.next_step + 1 - state.skipped_step_count, state.training_s + interval_s, state.token_count
        )
        if rollback_step := state.next_step if state.rollback else max(state.rollbacks, default=0):
            learning_rate *= get_warmup_factor(config, state.next_step + 1 - rollback_step)  # it has no momentum yet
        digests = list(map(hash_bytes, blobs))
        worker_count = sum(len(status.replicas) for status in self._statuses.values())
        round_trip_s = self._statuses[0].traffic.round_trip_s if 0 in self._statuses else 0.0
        schedule = unix_time, interval_s, cutoff_delay_s, learning_rate
        last_status = self._statuses.get(config.model.stage_count - 1)
        figures = worker_count, round_trip_s, last_status.training_loss if last_status else 0.0
        return entries.StepSaved(state.next_step, digests, *schedule, *figures, excludes_convicted_nodes=True), blobs

    def _awaits_overturned_nodes(self) -> bool:
        """Return whether a stage has only replicas whose fresh work admission may refuse. Only steps end that."""
        state = self.state
        min_version = max(state.min_version, state.step - state.config.pipeline.max_staleness)
        overturned_ids = state.ledger.list_overturned_ids(min_version)
        for status in self._statuses.values():
            others = [item for item in status.replicas if item.contact.node_id not in overturned_ids]
            if len(others) < len(status.replicas) and all(item.condition != "working" for item in others):
                return True
        return False

    def _schedule_cutoff(self, now: float, has_returned_work: bool) -> tuple[float, float]:
        """Return the smoothed step interval, and the delay from a commit at now to the next cutoff.

        That cut is the last that can admit gradients of K steps ago, so it waits until they have returned.
        """
        state, config, status = self.state, self.state.config, self._statuses.get(0)
        interval_s = state.step_interval_s
        if state.step < 0 or state.rollback:
            return interval_s, interval_s
        superseded_time = [*self._commit_times, now][-config.pipeline.max_staleness :][0]
        max_delay_s = max(MAX_RETURN_S, MAX_RETURN_INTERVALS * interval_s)
        return_s = min(status.return_s if status else 0.0, max_delay_s)
        upload_s = max((item.traffic.step_upload_s for item in self._statuses.values()), default=0.0)
        # Replicas learn of the cutoff from this commit. An update that then misses it can be stale at the next one.
        margin_s = max((item.traffic.submit_margin_s for item in self._statuses.values()), default=0.0)
        if state.is_step_repeated and now > superseded_time + return_s + interval_s:
            margin_s = 0.0  # Such updates were submitted long ago, and a step's worth of others is waiting.
        cutoff_time = max(
            self._cutoff_time
            + max(config.optimizer.step_interval_s, min(upload_s / MAX_STEP_UPLOAD_SHARE, max_delay_s)),
            superseded_time + return_s,
            now + MIN_CUTOFF_DELAY * interval_s + min(margin_s, interval_s / 2),
        )
        save_s = now - self._cutoff_time
        if state.step < STARTUP_STEPS:  # smoothing alone needs ten steps to reach a deep pipeline's interval
            min_interval_s = min(save_s, MAX_RETURN_INTERVALS * config.optimizer.step_interval_s)
            interval_s = max(interval_s, min_interval_s)
            # If no gradient has returned to the first stage, return_s can be the duration of an outage.
            if has_returned_work:
                interval_s = max(interval_s, return_s / config.pipeline.max_staleness)
        # Spreading the wait over K steps keeps the intervals even.
        cutoff_time = max(
            cutoff_time, self._cutoff_time + min(interval_s, (return_s + save_s) / config.pipeline.max_staleness)
        )
        interval_s += INTERVAL_SMOOTHING * (min(cutoff_time - self._cutoff_time, 2 * interval_s) - interval_s)
        return max(config.optimizer.step_interval_s, interval_s), cutoff_time - now

    def _propose_start(self) -> entries.RunStarted | None:
        config = self.state.config
        rosters = [status.replicas for status in self._statuses.values()]
        host_counts = [count_hosts(roster) for roster in rosters]
        is_ready = len(rosters) == config.model.stage_count and min(host_counts) >= MIN_HOLDER_COUNT
        return (
            entries.RunStarted()
            if is_ready and sum(map(len, rosters)) >= config.membership.start_worker_count
            else None
        )
