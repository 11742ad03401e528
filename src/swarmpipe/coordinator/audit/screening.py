"""Chooses the statements that are screened. A screen can pass, but any other result continues as an exact check."""

import contextlib
import math
import statistics
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmpipe.audit.transitions import Event
from swarmpipe.coordinator.audit.check_table import NO_REPORT, Check, CheckTable
from swarmpipe.coordinator.audit.logged_checks import CheckLog, LoggedCheck, Origin
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import (
    AuditReport,
    CheckTask,
    ReceiptTask,
    ScreenTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader, get_step_span
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.screen_errors import ALARM_THRESHOLDS, INITIAL_STEP_COUNT, has_small_offsets

RECEIPT_SHARE = 0.25  # A hop has two receipts, and its update is screened too.
MAX_OPEN_SCREENS = 4  # of one subject
MAX_INTERVAL_STEPS = 3  # A screen has a fixed cost, so nodes with short passes skip some steps.
MIN_TIMEOUT_S = 4.5
TIMEOUT_STEPS = 2  # A round can occupy an honest uplink for a whole step.
DRIFT_RATIO = 1.5  # An activation's error must exceed the upper quartile of the stage's passed screens by this factor.
DRIFT_SAMPLE_COUNT = 32
FALSE_ALARM_STEPS = 256  # A screener gets no screen for this long after its alarm was refuted.


class FalseAlarm(NamedTuple):
    screener_id: int
    step: int


class Screen(Check):
    kind = "screen"
    task: ScreenTask

    def __init__(self, screens: "Screens", task: ScreenTask, timeout_s: float) -> None:
        self.evidence_ids = [signed.compute_id() for signed in (task.statement, task.forward, *task.backward) if signed]
        super().__init__(hash_bytes(self.evidence_ids[0]), task, timeout_s)
        self._screens = screens

    def excludes_peer(self, node_id: int) -> bool:
        return any(alarm.screener_id == node_id for alarm in self._screens.false_alarms.values())

    def read_result(self, sender_id: int, report: AuditReport) -> Event:
        if report.verdict.outcome == "passed":
            return "referee_passed" if sender_id == REFEREE_ID else "peer_passed"
        return "inconclusive" if self._screens.is_drift(self.node_id, report.verdict) else "failed"

    def handle_event(self, event: Event, verifier_id: int, verdict: Verdict, is_closed: bool) -> None:
        self._screens.record_verdict(self, verifier_id, verdict)
        if event == "inconclusive" or self.state in ("disputed", "held"):
            self._screens.continue_exactly(self, verifier_id, verdict)


class Screens:
    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        offenses: OffenseTracker,
        table: CheckTable,
        log: CheckLog,
    ) -> None:
        # Each subject has one entry, so one that provokes false alarms sidelines only one screener at a time.
        self.false_alarms: dict[int, FalseAlarm] = {}
        self._stage = stage
        self._members = members
        self._offenses = offenses
        self._table = table
        self.log = log
        self._due_steps: dict[tuple[int, type], int] = {}  # by node id and statement type
        self._extra_screen_counts: Counter[int] = Counter()  # By node id, this many of its next receipts are screened.
        self._drifts: deque[tuple[int, int, float]] = deque(maxlen=DRIFT_SAMPLE_COUNT)  # subject, screener and error

    def offer_update(self, signed: Signed, header: UpdateHeader, records: Sequence[HopRecord]) -> None:
        stage = self._stage
        if self._is_due(signed.signer_id, UpdateHeader, len(records)):
            sample = stage.random.sample(records, min(2, len(records)))
            forward, backward = sample[0].forward, [record.sent or record.backward for record in sample]
            task = ScreenTask(stage.stage_index, signed, stage.state.step, forward, backward, header.tiles_root)
            self._open_screen(task, UpdateHeader)

    def offer_receipt(self, signed: Signed) -> None:
        """Later stages submit a microbatch long before its producer does, so its receipts are screened by themselves.

        Raises ProtocolError if the signature is invalid.
        """
        stage = self._stage
        if self._is_due(signed.signer_id, Receipt, RECEIPT_SHARE):
            is_backward = signed.verify(Receipt, stage.state.nodes[signed.signer_id].public_key).is_backward
            forward, backward = (None, [signed]) if is_backward else (signed, [])
            self._open_screen(ScreenTask(stage.stage_index, signed, stage.state.step, forward, backward), Receipt)

    def handle_unmatched_receipt(self, node_id: int) -> None:
        """No screen of an update covers a receipt that the node never submits, so one of its next receipts is screened.

        The unmatched one is some steps old, and a restart deletes the output that its screen would read.
        """
        if not self._stage.config.pipeline.has_long_passes:  # Those get a screen of a receipt in every step.
            self._extra_screen_counts[node_id] = min(MAX_OPEN_SCREENS, self._extra_screen_counts[node_id] + 1)

    def list_screens(self, node_id: int) -> list[Screen]:
        return [check for check in self._table.list_checks(node_id) if isinstance(check, Screen)]

    def list_evidence_ids(self, node_id: int) -> list[bytes]:
        return [evidence_id for screen in self.list_screens(node_id) for evidence_id in screen.evidence_ids]

    def handle_passed_check(self, check: LoggedCheck) -> None:
        """An alarm on a true pass suggests forged local weights, which only the checks of more updates reveal."""
        if check.screener_id:
            self.log.sampler.raise_rate(check.node_id, self._stage.config.revertible_step_count)
            self.false_alarms[check.node_id] = FalseAlarm(check.screener_id, self._stage.state.step)

    def follow_log(self) -> None:
        """The new supervisor of a moved node knows only the logged checks."""
        state, min_step = self._stage.state, self._stage.state.step - FALSE_ALARM_STEPS
        for node_id in self._table.list_subject_ids():
            if node_id in state.flags or state.nodes[node_id].stage_index != self._stage.stage_index:
                for screen in self.list_screens(node_id):
                    self.continue_exactly(screen, 0, NO_REPORT)
        self.false_alarms = {key: alarm for key, alarm in self.false_alarms.items() if alarm.step > min_step}
        self._due_steps = {key: step for key, step in self._due_steps.items() if step > state.step}

    def record_verdict(self, screen: Screen, screener_id: int, verdict: Verdict) -> None:
        offenses, error = self._offenses, verdict.errors.get("screen_activation", math.inf)
        if verdict.outcome == "passed" and error <= ALARM_THRESHOLDS["screen_activation"]:
            self._drifts.append((screen.node_id, screener_id, error))
        if screener_id in self._members and verdict.outcome in ("passed", "unanswered", "withheld"):
            offenses.record_outcome("serving_screens", screen.node_id, verdict.outcome != "passed", screener_id)

    def continue_exactly(self, screen: Screen, screener_id: int, verdict: Verdict) -> None:
        """Replace screen by a logged check in the same state."""
        self._table.remove_check(screen)
        update_id = screen.evidence_ids[0] if screen.task.tiles_root else b""
        check = self.log.open_check(Origin(self._select_task(screen.task, verdict), update_id), screen.state)
        if check and screen.state == "disputed":
            check.screener_id = check.screener_id or screener_id
            self._table.refresh_subject(check.node_id)

    def is_drift(self, node_id: int, verdict: Verdict) -> bool:
        """Return whether local weights explain the alarm. They move far in the first steps, and before a late save."""
        update_counts = [len(member.submitted) for member in self._members.values()]
        if statistics.median_low(update_counts or [0]) > 2 * self._stage.config.optimizer.local_steps:
            return True
        errors = sorted(error for *node_ids, error in self._drifts if node_id not in node_ids) or [0.0]
        drift = errors[3 * len(errors) // 4]
        if self._stage.state.step < INITIAL_STEP_COUNT and not has_small_offsets(self._stage.layout):
            drift = ALARM_THRESHOLDS["screen_activation"]  # The screener could not try the subject's weights.
        kinds = [kind for kind, error in verdict.errors.items() if error > ALARM_THRESHOLDS.get(kind, 0.0)]
        return kinds == ["screen_activation"] and verdict.errors["screen_activation"] < DRIFT_RATIO * drift

    def _is_due(self, node_id: int, statement_type: type, hop_count: float) -> bool:
        """A node with a high audit rate is screened as often, since a screen ends long before a check."""
        stage, config = self._stage, self._stage.config.verification
        if not config.screening or len(self.list_screens(node_id)) >= MAX_OPEN_SCREENS:
            return False
        if statement_type is Receipt and self._extra_screen_counts[node_id]:
            return True
        excess_rate = self.log.sampler.get_rate(node_id, math.ceil(hop_count)) - config.audit_rate
        rate = max(hop_count / config.screen_interval_hops, excess_rate)
        return stage.state.step >= self._due_steps.get((node_id, statement_type), 0) or stage.random.random() < rate

    def _open_screen(self, task: ScreenTask, statement_type: type) -> None:
        stage, node_id = self._stage, task.node_id
        screen = Screen(self, task, max(MIN_TIMEOUT_S, TIMEOUT_STEPS * stage.state.step_interval_s))
        if screen.task_id in self._table.checks:
            return
        if statement_type is Receipt and self._extra_screen_counts[node_id]:
            self._extra_screen_counts[node_id] -= 1
        if stage.config.pipeline.has_long_passes:
            self._due_steps[node_id, statement_type] = stage.state.step + 1
        else:  # The screen of an update covers its receipts too.
            self._due_steps[node_id, Receipt] = stage.state.step + MAX_INTERVAL_STEPS + 1
            self._due_steps[node_id, statement_type] = stage.state.step + MAX_INTERVAL_STEPS
        self._table.add_check(screen)
        self._table.start_attempts(node_id)

    def _select_task(self, task: ScreenTask, verdict: Verdict) -> CheckTask:
        """Return the check of the one pass that raised the alarm, or else of the screened statement."""
        if task.statement in (task.forward, *task.backward):
            return ReceiptTask(task.stage_index, task.statement)
        receipts = {"screen_activation": task.forward, "screen_gradient": task.backward[0]}
        for kind, signed in receipts.items():
            if signed and verdict.errors.get(kind, 0.0) > ALARM_THRESHOLDS[kind]:
                return select_pass_task(self._stage, task.statement, signed, task.step)
        return UpdateTask(task.stage_index, task.statement)


def select_pass_task(stage: StageEnvironment, header: Signed, receipt: Signed, step: int) -> CheckTask:
    """Return the check of one receipt of an update, or of the update if the receipt's signature or step is invalid."""
    with contextlib.suppress(ProtocolError):
        weights_step = receipt.verify(Receipt, stage.state.nodes[header.signer_id].public_key).weights_step
        if receipt.signer_id == header.signer_id and step - weights_step <= get_step_span(stage.config):
            return ReceiptTask(stage.stage_index, receipt)
    return UpdateTask(stage.stage_index, header)
