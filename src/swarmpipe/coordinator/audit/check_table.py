"""The open checks of one stage, from their assignment to their result in the log.

    Queued                 until the log has the check, so that no crash of the lab loses one that has a result
    Queued -> WithPeer     a pass closes the check, unless a second auditor is sampled; all else returns to Queued
    Queued -> WithReferee  a pass or withheld evidence closes it, and a flag does so in the log; all else returns

A check also closes in any phase at its deadline. Time counts toward it only once the observer that missed the subject
is known to have run and to have reached other workers meanwhile: the supervisor for an absence, and the referee for
silence. Credit becomes void only after the subject's own reply to the referee or after such a deadline.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator

from msgspec.structs import replace

from swarmpipe.coordinator.audit.check import Check, Origin, Queued, WithPeer, WithReferee, read_progress
from swarmpipe.coordinator.audit.edges import EdgeTable
from swarmpipe.coordinator.audit.fallback_replays import FallbackReplays
from swarmpipe.coordinator.audit.sampling import Sampler
from swarmpipe.coordinator.audit.unserved_reports import UnservedReports
from swarmpipe.coordinator.audit.verifiers import NO_REPORT, Verifiers, has_route_failed, verify_attestation
from swarmpipe.coordinator.stage_context import StageContext, count_saved_workers
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.protocol.audit_messages import (
    MAX_EXTENSION_COUNT,
    Attestation,
    AuditReport,
    ContributionTask,
    ReceiptTask,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import UpdateHeader, get_checked_steps
from swarmpipe.runlog.credit.balance import OpenCheck
from swarmpipe.runlog.entries import (
    CheckClosed,
    CheckEvent,
    CheckOpened,
    CheckOutcome,
    CheckProgress,
    VoidCause,
    VoidKind,
)
from swarmpipe.runlog.penalties import FORGIVENESS_STEPS

PEER_ATTEMPT_COUNT = 2  # More attempts would let a subject refuse auditors until its partner is chosen.
UNSERVED_OUTCOMES = ("unanswered", "withheld")
MISSING_STEP_ATTEMPT_COUNT = 5
RETRY_DELAY_S = 2.0
MAX_RETRY_DOUBLINGS = 8
SETTLEMENT_RETRY_DOUBLINGS = 2
UPLOAD_SLOT_COUNT = 4  # A subject serves this many undisputed checks of one type at a time.
SETTLEMENT_SLOT_COUNT = 8  # Once training has ended, its whole uplink is free.
MAX_BACKLOG_COUNT = 12  # A node with more open checks of passes gets no work, which bounds the settlement.
MAX_EXCLUDED_SHARE = 0.34  # If more members seem unreachable, the referee is the one that is cut off.
PROGRESS_SHARE = 1 / 16  # A failover extends a deadline by at most this share of it.
SETTLEMENT_STEPS = 20  # This replaces audit_deadline_s once training has ended.
MIN_SETTLEMENT_S = 60.0


def get_settlement_deadline_s(step_interval_s: float) -> float:
    return max(MIN_SETTLEMENT_S, SETTLEMENT_STEPS * step_interval_s)


class CheckTable:
    """on_passed is called before a passed check is removed. changed_ids collects the nodes whose checks changed."""

    def __init__(
        self,
        stage: StageContext,
        sampler: Sampler,
        verifiers: Verifiers,
        edges: EdgeTable,
        on_passed: Callable[[Check, Verdict], None],
    ) -> None:
        self.checks: dict[bytes, Check] = {}
        self.changed_ids: set[int] = set()
        self.suspect_ids: set[int] = set()
        self.unjudged_ids: set[int] = set()  # These are suspects until a saved step, after a dispute without a verdict.
        self.excluded_ids: set[int] = set()
        self.party_ids: set[int] = set()  # The subjects and reporters of open disputes get no tasks.
        self.admitted_sequences: dict[int, int] = {}  # By node id, this is the highest of all its sessions.
        self.fallbacks = FallbackReplays(stage, verifiers)
        self._stage = stage
        self._sampler = sampler
        self._verifiers = verifiers
        self._edges = edges
        self._on_passed = on_passed
        self._checks_by_node: defaultdict[int, list[Check]] = defaultdict(list)
        self._results: defaultdict[int, dict[bytes, tuple[Check, CheckClosed]]] = defaultdict(dict)  # until logged
        self._waiting_s: dict[int, float] = {}  # The referee's next verdict on a node attributes this time.
        self._lost_steps: dict[int, int] = {}  # At this step, the check of an absent node was cancelled.
        self._proxied_ids: set[int] = set()  # The referee's latest attempt on its own route to these got no answer.
        self._unserved_reports = UnservedReports()
        self._start_time = stage.now
        self._tick_time = stage.now
        self._training_time = stage.now  # of the latest tick before TrainingEnded

    def open_check(self, origin: Origin, sequence: int = -1, screener_id: int = 0) -> None:
        """Check a statement, unless it has a result. A screener_id disputes it, even if its check is already open."""
        state = self._stage.state
        subject = self._stage.get_subject(origin.task.node_id)
        contact = subject.contact if subject and origin.can_void_credit else None
        origin = replace(origin, update_sequence=self._edges.find_sequence(origin.task), contact=contact)
        check = Check.create(origin, state.step, sequence)
        if check.check_id in self._results[check.node_id] or self._is_closed_in_log(check):
            return
        check = self.checks.get(check.check_id) or self._add_check(check)
        if origin.incarnation is None:
            check.remove_excuse()
        if screener_id and not check.progress.is_disputed:
            check.progress.screener_id = screener_id
            self._open_dispute(check)
            if isinstance(check.phase, WithPeer):
                self._end_attempt(check, None)

    def has_other_check(self, statement: Signed, sequence: int) -> bool:
        """Return whether statement has a closed check, or an open one on which the pay for sequence does not depend."""
        check_id, node_id = statement.compute_id(), statement.signer_id
        if check := self.checks.get(check_id):
            return check.opened.concerned_sequence != sequence
        closed_ids = self._stage.state.ledger.get_balance(node_id).closed_checks
        return check_id in closed_ids or check_id in self._results.get(node_id, ())

    def set_screen_unresolved(self, check_id: bytes, is_unresolved: bool, is_repeated: bool = False) -> None:
        """Start or end the suspicion that a screen without a result causes. It also ends if the check passes."""
        if check := self.checks.get(check_id):
            check.awaits_screen, check.has_repeated_screen = is_unresolved, is_repeated
            self._update_exclusions()
            if check.blocks_consumers and isinstance(check.phase, WithPeer) and self._needs_referee(check):
                self._end_attempt(check, None)

    def record_silence(self, check_id: bytes) -> None:
        """The subject has not answered the referee's screen of this statement, which makes its check overdue."""
        if check := self.checks.get(check_id):
            check.failures.append((REFEREE_ID, "unanswered"))
            check.is_durable |= not check.origin.is_last_update

    def list_retained_checks(self, node_id: int) -> list[Check]:
        """A closed check is included until the log has its result, because a failover would reopen it."""
        return [*self._checks_by_node[node_id], *(check for check, _ in self._results[node_id].values())]

    def assign_checks(self, node_id: int) -> None:
        """Start the queued checks of node_id, oldest first. On a slow uplink, too many at once would all time out.

        The referee has slots of its own, or new checks would wait behind it until no peer has their weights.
        """
        checks = self._checks_by_node[node_id] if self._stage.get_subject(node_id) else []
        slot_count = SETTLEMENT_SLOT_COUNT if self._stage.state.has_training_ended else UPLOAD_SLOT_COUNT
        if any(outcome == "unanswered" for check in checks for _, outcome in check.failures):
            slot_count = 1
        running = (check for check in checks if not isinstance(check.phase, Queued))
        running_counts = Counter(
            (type(check.task), isinstance(check.phase, WithReferee) and self._needs_referee(check)) for check in running
        )
        for check in checks:
            if isinstance(check.phase, Queued) and check.phase.due_s <= self._stage.now and self._find_logged(check):
                key = type(check.task), self._needs_referee(check)
                is_exempt = check.blocks_consumers or isinstance(check.task, ContributionTask)  # It reads one tile.
                if is_exempt or running_counts[key] < slot_count:
                    running_counts[key] += 1
                    self._start_attempt(check)

    def handle_report(self, sender_id: int, report: AuditReport) -> None:
        """Apply a report from the assigned verifier, or an accusation that an earlier supervisor may have lost."""
        check = self.checks[report.task_id]
        if isinstance(check.phase, WithReferee) and sender_id == REFEREE_ID:
            self._apply_referee_verdict(check, check.phase, report.verdict)
        elif isinstance(check.phase, WithPeer) and sender_id == check.phase.auditor_id:
            failure = sender_id, report.verdict.outcome
            is_downloading = report.verdict.outcome == "unanswered" and report.verdict.has_progress
            is_only_reporter = self._list_unserved_ids(check.node_id) <= {sender_id}
            if is_downloading and is_only_reporter and check.failures.count(failure) < MAX_EXTENSION_COUNT:
                check.failures.append(failure)
                check.phase = check.phase._replace(due_s=self._stage.now + check.phase.timeout_s)
            else:
                attestation = verify_attestation(self._stage, sender_id, report, check.task.statement)
                self._apply_peer_verdict(check, report.verdict, attestation)
        elif check.is_restored and report.verdict.outcome == "failed" and self._can_accuse(sender_id, check):
            attestation = verify_attestation(self._stage, sender_id, report, check.task.statement)
            self._end_attempt(check, None)
            self._apply_peer_verdict(check, report.verdict, attestation)

    def handle_fallback_report(self, report: AuditReport) -> None:
        """The referee flags the signer of a false statement by itself, so only a pass changes the check."""
        check = self.fallbacks.handle_report(report)
        if report.verdict.outcome == "passed" and self.checks.get(check.check_id) is check:
            self._pass_check(check, report.verdict)
            self._update_exclusions()

    def add_attestation(self, signed: Signed) -> None:
        """Add the result of a replay that this table did not assign, if its statement has an open check."""
        check = self.checks.get(signed.read(Attestation).statement_id)
        if check is None or signed.signer_id in check.read_witnesses():
            return
        check.attestations.append(signed)
        if not signed.read(Attestation).witness:
            fields = {"check_id": check.check_id, "subject_id": check.node_id, "verifier_id": signed.signer_id}
            self._stage.emit("tile_disputed", task=type(check.task).__name__, outcome="failed", **fields)
        check.is_durable |= check.is_contested
        if isinstance(check.phase, WithPeer) and (check.is_contested or check.phase.auditor_id == signed.signer_id):
            self._end_attempt(check, None)
        if check.has_failed_replay:
            self._open_dispute(check)

    def retry_referee_tasks(self, running_ids: Collection[bytes]) -> None:
        """A referee has started or stopped, so only running_ids are still being replayed."""
        for check in self.checks.values():
            if isinstance(check.phase, WithReferee) and check.check_id not in running_ids:
                self._waiting_s.pop(check.node_id, None)
                if self._is_subject_connected(check):
                    check.progress.record_delay()
                self._end_attempt(check, None)
            elif isinstance(check.phase, Queued):
                check.phase = Queued()

    def tick(self) -> None:
        stage = self._stage
        elapsed_s, self._tick_time = stage.now - self._tick_time, stage.now
        if not stage.state.has_training_ended:
            self._training_time = stage.now
        self._count_elapsed_time(min(elapsed_s, stage.max_tick_interval_s))
        for check in list(self.checks.values()):
            if check.check_id in self.checks:  # An expired check closes the others of its subject.
                self._expire_attempt(check)
        for node_id in dict.fromkeys(check.node_id for check in self.checks.values()):
            self.assign_checks(node_id)
        self.fallbacks.tick(self.checks.values())
        self._suspend_returned_nodes()
        self._update_exclusions()

    def follow_log(self) -> None:
        """Adopt the open checks of this stage's nodes, whichever supervisor opened them, and drop the closed ones."""
        state, stage_index = self._stage.state, self._stage.stage_index
        for node_id, results in self._results.items():
            for check_id in [key for key, (check, _) in results.items() if self._is_closed_in_log(check)]:
                del results[check_id]
                self.changed_ids.add(node_id)
        for table in (self._results, self._checks_by_node):
            for node_id in [key for key, items in table.items() if not items]:
                del table[node_id]
        self._proxied_ids &= self._checks_by_node.keys()
        self._lost_steps = {
            key: step for key, step in self._lost_steps.items() if step + FORGIVENESS_STEPS > state.step
        }
        for check in list(self.checks.values()):
            # They would flag their signer again after an overturn.
            check.attestations = [signed for signed in check.attestations if signed.signer_id not in state.flags]
            has_moved = state.nodes[check.node_id].stage_index != stage_index
            # The new supervisor of a moved node reads its checks from the log.
            if self._is_closed_in_log(check) or (has_moved and not any(self._iterate_open_events(check))):
                self._remove_check(check)
        for logged in state.ledger.iterate_open_checks():
            check_id, node_id = logged.opened.check_id, logged.opened.node_id
            is_known = check_id in self.checks or check_id in self._results.get(node_id, ())
            if not is_known and state.nodes[node_id].stage_index == stage_index:
                self._add_check(Check.restore(logged, state))
        self._update_exclusions()

    def iterate_unlogged_events(self) -> Iterator[CheckEvent]:
        """Results come first, because a forfeiture closes every check of its node that is open before it."""
        for results in self._results.values():
            for check, closed in results.values():
                if not self._find_logged(check):
                    yield check.opened
                yield closed
        for check in self.checks.values():
            yield from self._iterate_open_events(check)

    def _iterate_open_events(self, check: Check) -> Iterator[CheckOpened | CheckProgress]:
        state, logged = self._stage.state, self._find_logged(check)
        if logged is None:
            logged = OpenCheck(check.opened, 0, 0)
            yield check.opened
        min_change_s = PROGRESS_SHARE * state.config.verification.audit_deadline_s
        if not check.is_durable:
            # A new supervisor logs smaller changes, or frequent restarts would stop the deadline.
            min_change_s = min(min_change_s, max(state.step_interval_s, (self._stage.now - self._start_time) / 2))
            is_due = (unanswered_s := check.progress.unanswered_s) >= logged.unanswered_s + min_change_s
            if is_due and check.origin.survives_restart and not state.has_training_ended:
                yield CheckProgress(check.check_id, check.node_id, b"", unanswered_s=unanswered_s)
            return
        if state.has_training_ended:
            min_change_s = min(min_change_s, PROGRESS_SHARE * get_settlement_deadline_s(state.step_interval_s))
        old, new = read_progress(logged), check.create_progress(state.entry_count)
        counters = {name: getattr(old, name) for name in ("unanswered_s", "settlement_s", "entry_count")}
        has_changed = replace(new, **counters) != old or logged.needs_review != check.needs_review
        is_escalated = check.opened.is_routine and not logged.state
        if has_changed or is_escalated or new.unanswered_s >= old.unanswered_s + min_change_s:
            yield CheckProgress(check.check_id, check.node_id, encode(new), check.needs_review)

    # Attempts

    def _start_attempt(self, check: Check) -> None:
        verifier_id = REFEREE_ID
        if not self._needs_referee(check):
            unusable_ids = self.party_ids.union(dict(check.failures), check.read_witnesses())
            verifier_id = self._verifiers.select_verifier(check.node_id, unusable_ids)
            is_unavailable = verifier_id == REFEREE_ID and not self._stage.is_referee_available
            if is_unavailable and any(isinstance(other.phase, WithPeer) for other in self.checks.values()):
                return  # An auditor may become free long before this attempt would time out.
        is_proxied = verifier_id == REFEREE_ID and check.node_id in self._proxied_ids
        due_s = self._verifiers.start_attempt(
            verifier_id,
            check.check_id,
            check.task,
            is_urgent=check.progress.is_disputed and "unanswered" not in check.referee_outcomes,
            failure_count=sum(outcome != "unanswered" for outcome in check.referee_outcomes),  # Downloads resume.
            attestations=check.attestations,
            max_step=get_checked_steps(self._stage.config, check.opened.step)[-1],
            update_sequence=max(check.origin.update_sequence, self._edges.find_sequence(check.task)),
            is_proxied=is_proxied,
        )
        now, is_referee = self._stage.now, verifier_id == REFEREE_ID
        check.phase = WithReferee(due_s, now, is_proxied) if is_referee else WithPeer(due_s, verifier_id, due_s - now)

    def _needs_referee(self, check: Check) -> bool:
        """An alarm goes to the referee, which saves a replay before the flag, but to a peer if the referee fails."""
        stage, failed_ids, witnesses = self._stage, set(dict(check.failures)), check.read_witnesses()
        return (
            check.has_failed_replay
            or len(witnesses) > 1
            or (check.blocks_consumers and stage.is_referee_available and REFEREE_ID not in failed_ids)
            or len(failed_ids - {REFEREE_ID}) >= (1 if stage.state.has_training_ended else PEER_ATTEMPT_COUNT)
            or check.is_overdue
            or (bool(failed_ids) and len(self._list_unserved_ids(check.node_id)) >= PEER_ATTEMPT_COUNT)
            or "failed" in check.referee_outcomes
            or bool(stage.state.get_rejection(check.node_id))  # Workers refuse a revoked node.
            # In these two cases no replica has the weights.
            or check.task.stage_index != stage.stage_index
            or stage.state.step - check.opened.step > stage.config.revertible_step_count
        )

    def _can_accuse(self, node_id: int, check: Check) -> bool:
        """A false accusation causes a flag. Until its verdict, party_ids limits its signer to that one dispute."""
        is_party = node_id in self.party_ids or node_id in (check.node_id, *check.read_witnesses())
        is_auditor = node_id in self._stage.members and self._stage.offenses.is_allowed(node_id, "audit")
        return is_auditor and not (is_party or check.progress.is_disputed)

    def _list_unserved_ids(self, node_id: int) -> set[int]:
        """Return the verifiers that have reported missing or late evidence for an open check of node_id."""
        failures = (failure for check in self._checks_by_node[node_id] for failure in check.failures)
        return {verifier_id for verifier_id, outcome in failures if outcome in UNSERVED_OUTCOMES}

    def _can_work_on_probation(self, node_id: int) -> bool:
        """Return whether no replica has the weights for an open check of the node, and no probation has left one."""
        steps, step_count = (
            [c.opened.step for c in self._checks_by_node[node_id]],
            self._stage.config.revertible_step_count,
        )
        return max(steps) - min(steps) <= step_count < self._stage.state.step - max(steps)

    def _end_attempt(self, check: Check, verdict: Verdict | None) -> int:
        """Queue check again, and return the id of its verifier."""
        verifier_id = check.phase.auditor_id if isinstance(check.phase, WithPeer) else REFEREE_ID
        if not isinstance(check.phase, Queued):
            self._verifiers.end_attempt(verifier_id, check.task, verdict)
        check.phase = Queued()
        return verifier_id

    def _expire_attempt(self, check: Check) -> None:
        stage, phase = self._stage, check.phase
        if isinstance(phase, WithPeer) and (phase.due_s <= stage.now or phase.auditor_id not in stage.members):
            self._apply_peer_verdict(check, NO_REPORT, None)
        elif isinstance(phase, WithReferee) and phase.due_s <= stage.now:
            self._apply_referee_verdict(check, phase, NO_REPORT)

    def _apply_peer_verdict(self, check: Check, verdict: Verdict, attestation: Signed | None) -> None:
        """Every attestation is sampled for a second replay, whose witness must be equal."""
        auditor_id = self._end_attempt(check, verdict)
        if attestation is None:
            check.failures.append((auditor_id, verdict.outcome))
            return
        check.attestations.append(attestation)
        hop_count = _count_paid_hops(check)
        check.is_durable |= check.is_contested
        if verdict.outcome == "failed":
            self._open_dispute(check)
        elif len(check.attestations) == 1 and self._sampler.sample_attestation(attestation, check.node_id, hop_count):
            return
        elif set(check.read_witnesses().values()) == {verdict.witness}:
            self._pass_check(check, verdict)

    def _apply_referee_verdict(self, check: Check, phase: WithReferee, verdict: Verdict) -> None:
        waiting_s = self._waiting_s.pop(check.node_id, 0.0)
        self._end_attempt(check, verdict)
        check.failures.append((REFEREE_ID, verdict.outcome))
        if verdict.outcome == "passed":
            self._pass_check(check, verdict)
        elif verdict.outcome == "withheld":
            self._close_unserved(check, "expired", "withheld", verdict.reason)
        elif check.referee_outcomes.count("missing_step") >= MISSING_STEP_ATTEMPT_COUNT:
            self._close_unserved(check, "unverified", "missing_step", verdict.reason)
        else:
            max_count = SETTLEMENT_RETRY_DOUBLINGS if self._stage.state.has_training_ended else MAX_RETRY_DOUBLINGS
            doubling_count = min(len(check.referee_outcomes) - 1, max_count)
            start_s = phase.start_s if verdict.outcome == "unanswered" else self._stage.now
            # Only a verdict applies the deadline to a connected subject, so the backoff must not exceed it.
            remaining_s = self._stage.config.verification.audit_deadline_s - check.progress.unanswered_s - waiting_s
            max_due_s = self._stage.now + RETRY_DELAY_S + max(0.0, remaining_s)
            check.phase = Queued(min(start_s + RETRY_DELAY_S * (1 << doubling_count), max_due_s))
            check.is_durable |= not check.origin.is_last_update
            if has_route_failed(verdict):
                (self._proxied_ids.discard if phase.is_proxied else self._proxied_ids.add)(check.node_id)
            if verdict.outcome == "failed":  # The check stays open until the flag is in the log.
                self._open_dispute(check)
            elif verdict.outcome != "unanswered":
                if self._is_subject_connected(check):
                    check.progress.record_delay()
            else:
                check.progress.was_delayed &= verdict.has_progress or not self._is_subject_connected(check)
                self._advance_deadlines(check.node_id, waiting_s, can_end_settlement=not verdict.has_progress)
        self._update_exclusions()

    def _open_dispute(self, check: Check) -> None:
        check.progress.is_disputed = check.is_durable = True
        self._update_exclusions()

    # Deadlines

    def _count_elapsed_time(self, elapsed_s: float) -> None:
        """The loss of most workers may be a partial outage of the lab, so no absence counts then."""
        stage, previous_waiting_s, self._waiting_s = self._stage, self._waiting_s, {}
        if not (self.checks and stage.is_referee_available and self.reaches_majority(stage.departed_ids)):
            return
        node_ids = list(dict.fromkeys(check.node_id for check in self.checks.values()))
        if stage.has_lost_majority():  # A broken route does not explain silence on a session that carries heartbeats.
            node_ids = list(filter(self._uses_live_session, node_ids))
        for node_id in node_ids:
            checks = self._checks_by_node[node_id]
            if not stage.get_subject(node_id):
                self._waiting_s[node_id] = previous_waiting_s.get(node_id, 0.0)  # A reconnection must not reset it.
                self._advance_deadlines(node_id, elapsed_s, can_end_settlement=True)
            elif any(check.is_overdue or isinstance(check.phase, WithReferee) for check in checks):
                self._waiting_s[node_id] = previous_waiting_s.get(node_id, 0.0) + elapsed_s

    def _uses_live_session(self, node_id: int) -> bool:
        """Return whether the referee requests the node's evidence only over a session with current heartbeats."""
        member, phases = self._stage.members.get(node_id), (check.phase for check in self._checks_by_node[node_id])
        has_direct_attempt = any(isinstance(phase, WithReferee) and not phase.is_proxied for phase in phases)
        return member is not None and node_id in self._proxied_ids and not (member.is_silent or has_direct_attempt)

    def reaches_majority(self, departed_ids: set[int], min_stage_count: int = 1) -> bool:
        """Return whether most workers of the latest step answer the lab, or are in departed_ids.

        After the last save, a stage can shrink for good, so min_stage_count workers and most of the swarm suffice.
        """
        stage, overdue_ids = self._stage, {check.node_id for check in self.checks.values() if check.is_overdue}
        connected_count = sum(not (member.is_silent or key in overdue_ids) for key, member in stage.members.items())
        connected_count += len(departed_ids - stage.members.keys())  # No further save would subtract them.
        saved_counts = count_saved_workers(stage.state)
        if stage.state.has_training_ended and 2 * stage.swarm_member_count > sum(saved_counts):
            return connected_count >= min_stage_count
        return 2 * connected_count > saved_counts[stage.stage_index]

    def _advance_deadlines(self, node_id: int, elapsed_s: float, can_end_settlement: bool) -> None:
        state = self._stage.state
        for check in list(self._checks_by_node[node_id]):
            if check.check_id not in self.checks:  # An expired check closes the others of its subject.
                continue
            progress, step_count = check.progress, state.step - check.opened.step
            is_old = step_count > state.config.revertible_step_count and not check.origin.survives_restart
            progress.unanswered_s += elapsed_s
            if can_end_settlement and state.has_training_ended:
                progress.settlement_s += min(elapsed_s, self._stage.now - self._training_time)
            if progress.unanswered_s > state.config.verification.audit_deadline_s:
                outcome: CheckOutcome = "unverified" if progress.was_delayed else "expired"
                self._close_unserved(check, outcome, "deadline", "the deadline passed")
            elif progress.settlement_s > get_settlement_deadline_s(state.step_interval_s):
                outcome = "expired" if progress.is_disputed and self._is_subject_connected(check) else "unverified"
                self._close_unserved(check, outcome, "settlement", "the settlement has ended")
            elif is_old and not (check.is_durable or self._is_subject_connected(check)):
                self._close_unserved(check, "expired", "absence", "its subject has not returned")

    def _update_exclusions(self) -> None:
        """Overdue nodes and those on probation are excluded only while they are few, or the stage would stall."""
        stage, checks = self._stage, self.checks.values()

        def limit_ids(node_ids: set[int]) -> set[int]:
            node_ids &= stage.members.keys()
            return node_ids if len(node_ids) <= MAX_EXCLUDED_SHARE * len(stage.members) else set()

        self._update_unresolved_screens()
        disputes = [check for check in checks if check.progress.is_disputed]
        closures = [closed for results in self._results.values() for _, closed in results.values()]
        self.unjudged_ids = {closed.node_id for closed in closures if closed.suspicion_step >= stage.state.step}
        self.unjudged_ids.update(
            key for key in stage.state.ledger.suspicion_steps if stage.state.nodes[key].stage_index == stage.stage_index
        )
        self.suspect_ids = self.unjudged_ids.union(c.node_id for c in checks if c.progress.defers_consumers)
        disputed_ids = self.unjudged_ids.union(check.node_id for check in disputes)
        self.party_ids = disputed_ids.union(*((c.progress.screener_id, *c.read_witnesses()) for c in disputes))
        overdue_ids = limit_ids({check.node_id for check in checks if check.is_overdue})
        counts = Counter(check.node_id for check in checks if isinstance(check.task, UpdateTask | ReceiptTask))
        probation_ids = limit_ids({c.node_id for c in checks if c.opened.sequence >= 0 and self._needs_pass(c.node_id)})
        backlog_ids = [key for key, count in counts.most_common() if count > MAX_BACKLOG_COUNT and key in stage.members]
        if stage.is_referee_available:
            probation_ids.update(backlog_ids[: int(MAX_EXCLUDED_SHARE * len(stage.members))])
        # Otherwise a node could serve only the referee, and keep working behind the backlog that this causes.
        subject_ids = {check.node_id for check in checks if check.failures}
        unserved_ids = {key for key in subject_ids if len(self._list_unserved_ids(key)) >= PEER_ATTEMPT_COUNT}
        # Without a referee, no pass can end that exclusion. Each new update is then checked, and excludes it again.
        self._sampler.probation_ids = set() if stage.is_referee_available else unserved_ids
        working_ids = {key for key in self._sampler.probation_ids if self._can_work_on_probation(key)}
        probation_ids |= limit_ids(unserved_ids - working_ids)
        expired_ids = {closed.node_id for closed in closures if closed.outcome == "expired"}
        self.excluded_ids = self.suspect_ids | overdue_ids | probation_ids | expired_ids

    def _update_unresolved_screens(self) -> None:
        """Suspect at most MAX_EXCLUDED_SHARE of the members: first the overdue ones, and then the oldest.

        A crash is no evasion, so a node without heartbeats is a suspect only if it is overdue.
        """
        members = self._stage.members
        checks = sorted((c for c in self.checks.values() if c.awaits_screen), key=lambda check: not check.is_overdue)
        live_ids = dict.fromkeys(c.node_id for c in checks if c.node_id in members and not members[c.node_id].is_silent)
        kept_ids = {check.node_id for check in checks if check.is_overdue and check.node_id not in live_ids}
        kept_ids.update(list(live_ids)[: max(1, int(MAX_EXCLUDED_SHARE * len(members)))])
        for check in self.checks.values():
            check.progress.is_screen_unresolved = check.awaits_screen and check.node_id in kept_ids

    # Results

    def _pass_check(self, check: Check, verdict: Verdict) -> None:
        self._on_passed(check, verdict)
        auditor_ids = [key for key, witness in check.read_witnesses().items() if witness == verdict.witness]
        # A forfeiture covers open audits too.
        auditor_ids = [key for key in auditor_ids if check.is_durable and not self._needs_pass(key)]
        hop_price = compute_hop_price(self._stage.state, check.task.stage_index, check.opened.step)
        # A subject can give its witness to a partner, so it must not gain by raising its rate or refusing auditors.
        refused_ids = {key for key, outcome in check.failures if outcome in UNSERVED_OUTCOMES}.difference(auditor_ids)
        amount = 0 if self._sampler.is_rate_raised(check.node_id) else _count_paid_hops(check) * hop_price
        if amount:
            self._unserved_reports.add_reports(self._stage.state.step, check.node_id, refused_ids)
            if any(self._unserved_reports.is_caused_by_subject(check.node_id, key) for key in refused_ids):
                amount = 0
        self._close_check(check, CheckClosed(check.check_id, check.node_id, "passed", auditor_ids, amount))

    def _close_unserved(self, check: Check, outcome: CheckOutcome, kind: VoidKind, reason: str) -> None:
        """Apply the consequence of evidence that was not served, whatever the statement and whoever asked.

        A node that never returns keeps its credit, unless an update of it was sampled. A sampled pass costs it only the
        update that contains the pass. No attestation changes that, since it proves nothing without the evidence.
        A restart is an excuse only without survives_restart.
        """
        stage, node_id, member = self._stage, check.node_id, self._stage.get_subject(check.node_id)
        if any(map(self.fallbacks.awaits_accuser, self._checks_by_node[node_id])):  # A forfeiture closes all of them.
            check.phase = Queued(stage.now + RETRY_DELAY_S) if isinstance(check.phase, Queued) else check.phase
            return None
        if check.origin.is_last_update and not check.is_durable and "withheld" not in check.referee_outcomes:
            return self._cancel_check(check, is_lost=False)
        reached_ids = stage.departed_ids.union(stage.members, stage.detached_subjects)
        origin, cause = check.origin, VoidCause(kind, len(reached_ids))
        has_evidence = member is not None and (member.incarnation == origin.incarnation or origin.survives_restart)
        if origin.incarnation is not None and not has_evidence:
            void_sequence = origin.update_sequence if origin.is_sampled else -1
            return self._cancel_check(check, outcome == "expired", void_sequence, cause if void_sequence >= 0 else None)
        if outcome == "expired":
            stage.offenses.suspend_node("serving_evidence", node_id, reason)
        event = "audit_forfeited" if outcome == "expired" else "audit_unverified"
        stage.emit(event, subject_id=node_id, check_id=check.check_id, reason=reason)
        needs_review = any(other.needs_review for other in self._checks_by_node[node_id])
        last_sequence = max([self.admitted_sequences.get(node_id, -1), *(member.submitted if member else ())])
        for other in [other for other in self._checks_by_node[node_id] if other is not check]:
            self._close_check(other, CheckClosed(other.check_id, node_id, "cancelled"))
            last_sequence = max(last_sequence, other.opened.sequence)
        closed = CheckClosed(check.check_id, node_id, outcome, last_sequence=last_sequence, needs_review=needs_review)
        return self._close_check(check, replace(closed, cause=cause))

    def _cancel_check(
        self, check: Check, is_lost: bool, void_sequence: int = -1, cause: VoidCause | None = None
    ) -> None:
        if is_lost:
            self._lost_steps[check.node_id] = self._stage.state.step
        if is_lost and isinstance(check.task, TileTask):
            self._stage.offenses.suspend_node("keeping_tiles", check.node_id, "it lost the evidence of a checked tile")
        closed = CheckClosed(check.check_id, check.node_id, "cancelled", void_sequence=void_sequence, cause=cause)
        self._close_check(check, closed)
        self._suspend_returned_nodes()

    def _suspend_returned_nodes(self) -> None:
        """A node can feign a crash whenever it is checked, so each lost check costs a suspension, which doubles."""
        stage = self._stage
        for node_id in sorted(self._lost_steps.keys() & stage.members.keys()):
            del self._lost_steps[node_id]
            if not stage.members[node_id].has_lost_evidence:  # One crash loses several checks, and counts once.
                stage.members[node_id].has_lost_evidence = True
                stage.offenses.suspend_node("registering", node_id, "it was absent or restarted during a check")

    def _close_check(self, check: Check, closed: CheckClosed) -> None:
        self._remove_check(check)
        if check.progress.defers_consumers and closed.outcome != "passed":  # Its values are stale after this step.
            closed = replace(closed, suspicion_step=self._stage.state.step + self._stage.config.pipeline.max_staleness)
        self._results[check.node_id][check.check_id] = check, closed
        if check.node_id in self.excluded_ids:
            self._update_exclusions()

    def _add_check(self, check: Check) -> Check:
        self.checks[check.check_id] = check
        self._checks_by_node[check.node_id].append(check)
        self.fallbacks.record_contact(check.node_id)
        self.changed_ids.add(check.node_id)
        return check

    def _remove_check(self, check: Check) -> None:
        self._end_attempt(check, None)
        del self.checks[check.check_id]
        self._checks_by_node[check.node_id].remove(check)
        self.changed_ids.add(check.node_id)

    def _is_subject_connected(self, check: Check) -> bool:
        return self._stage.get_subject(check.node_id) is not None

    def _needs_pass(self, node_id: int) -> bool:
        has_expired = any(closed.outcome == "expired" for _, closed in self._results.get(node_id, {}).values())
        return has_expired or self._stage.state.ledger.get_balance(node_id).needs_pass

    def _is_closed_in_log(self, check: Check) -> bool:
        state = self._stage.state
        return check.node_id in state.flags or check.check_id in state.ledger.get_balance(check.node_id).closed_checks

    def _find_logged(self, check: Check) -> OpenCheck | None:
        return self._stage.state.ledger.get_balance(check.node_id).open_checks.get(check.check_id)


def _count_paid_hops(check: Check) -> int:
    """Auditors are paid only for sampled updates, since a subject can provoke the other checks."""
    return len(check.task.statement.read(UpdateHeader).batch_ids) if check.opened.sequence >= 0 else 0
