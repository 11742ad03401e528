"""Chooses the statements that are screened. A screen can only request a check, and penalizes nobody."""

import contextlib
import math
import statistics
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

from swarmpipe.coordinator.audit.check import Check, Origin
from swarmpipe.coordinator.audit.check_table import UNSERVED_OUTCOMES, CheckTable
from swarmpipe.coordinator.audit.sampling import Sampler
from swarmpipe.coordinator.audit.verifiers import NO_REPORT, Verifiers, has_route_failed
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import AuditReport, CheckTask, ReceiptTask, ScreenTask, UpdateTask, Verdict
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader, get_step_span
from swarmpipe.runlog.penalties import FORGIVENESS_STEPS
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.tolerances import TOLERANCES

RECEIPT_SHARE = 0.25  # A hop has two receipts, and its update is screened too.
MAX_OPEN_SCREENS = 4  # of one subject
MAX_INTERVAL_STEPS = 3  # A screen has a fixed cost, so nodes with short passes skip some steps.
DRIFT_RATIO = 1.5  # An activation's error must exceed the upper quartile of the stage's passed screens by this factor.
DRIFT_SAMPLE_COUNT = 32
LATE_RATIO = 3.0  # A screen is late after this many times the median duration of the stage's passed screens.
MIN_LATE_STEPS = 0.125
DURATION_SAMPLE_COUNT = 32
FALSE_ALARM_STEPS = 256  # A screener gets no screen for this long after its alarm was refuted.


class OpenScreen(NamedTuple):
    task: ScreenTask
    evidence_ids: list[bytes]
    incarnation: int  # of the subject
    screener_id: int
    due_s: float = 0.0
    reporter_id: int = 0  # The screen is repeated because this node's report did not resolve it.
    check_id: bytes = b""  # That report opened this check.
    is_alarm_repeated: bool = False  # That report was an alarm.
    start_s: float = 0.0
    original_screener_id: int = 0  # This screen duplicates the late one of that node.
    is_proxied: bool = False  # The referee fetches the evidence through the supervisor.

    @property
    def previous_screener_id(self) -> int:
        return self.reporter_id or self.original_screener_id

    @property
    def is_last_attempt(self) -> bool:
        return bool(self.previous_screener_id) or self.screener_id == REFEREE_ID


class FalseAlarm(NamedTuple):
    screener_id: int
    step: int


class ScreenTable:
    def __init__(self, stage: StageContext, sampler: Sampler, verifiers: Verifiers, checks: CheckTable) -> None:
        self.screens: dict[bytes, OpenScreen] = {}
        self._stage = stage
        self._sampler = sampler
        self._verifiers = verifiers
        self._checks = checks
        self._screens_by_node: defaultdict[int, list[OpenScreen]] = defaultdict(list)
        self._due_steps: dict[tuple[int, type], int] = {}  # by node id and statement type
        # Each subject has one entry, so one that provokes false alarms sidelines only one screener at a time.
        self.false_alarms: dict[int, FalseAlarm] = {}
        self._drifts: deque[tuple[int, int, float]] = deque(maxlen=DRIFT_SAMPLE_COUNT)  # subject, screener and error
        self._durations: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self._duplicated: dict[bytes, bool] = {}  # By update id, whether one of its concurrent screens has passed.
        self._second_peer_ids: dict[bytes, int] = {}  # by the statement id of an open screen
        self._proxy_end_steps: dict[int, int] = {}  # By node id, the referee's screens are proxied until this step.

    @property
    def max_usual_s(self) -> float:
        """A screen that has run for longer is late."""
        median_s = statistics.median(self._durations or [math.inf])
        return max(MIN_LATE_STEPS * self._stage.state.step_interval_s, LATE_RATIO * median_s)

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

    def list_evidence_ids(self, node_id: int) -> list[bytes]:
        return [evidence_id for screen in self._screens_by_node[node_id] for evidence_id in screen.evidence_ids]

    def list_screeners(self, update: SubmittedUpdate) -> list[int]:
        """Return the ids of the screeners whose report update waits for."""
        screens = () if self._duplicated.get(update.update_id) else self._screens_by_node[update.node_id]
        return [screen.screener_id for screen in screens if update.update_id in screen.evidence_ids]

    def duplicate_screen(self, update: SubmittedUpdate) -> None:
        """Start a concurrent screen, once, so that a silent screener cannot delay update. Both reports count."""
        screen = self.screens.get(task_id := hash_bytes(update.update_id))
        if not screen or screen.is_last_attempt or update.update_id in self._duplicated:
            return
        if self._is_subject_connected(screen):
            self._duplicated[update.update_id] = False
            next_id = self._select_second_screener(screen)
            duplicate = screen._replace(screener_id=next_id, original_screener_id=screen.screener_id)
            self._start_screen(hash_bytes(task_id), duplicate)

    def handle_report(self, sender_id: int, report: AuditReport) -> None:
        if self.screens[report.task_id].screener_id == sender_id:
            self._close_screen(report.task_id, report.verdict)

    def handle_passed_check(self, check: Check) -> None:
        """An alarm on a true pass suggests forged local weights, which only the checks of more updates reveal."""
        if screener_id := check.progress.screener_id:
            self._sampler.raise_rate(check.node_id, self._stage.config.revertible_step_count)
            self.false_alarms[check.node_id] = FalseAlarm(screener_id, self._stage.state.step)

    def follow_log(self) -> None:
        """Drop the screens of a moved node, since its new supervisor releases their evidence."""
        for task_id, screen in list(self.screens.items()):
            if self._stage.state.nodes[screen.task.node_id].stage_index != self._stage.stage_index:
                self._remove_screen(task_id, None)

    def tick(self) -> None:
        stage, min_step = self._stage, self._stage.state.step - FALSE_ALARM_STEPS
        self.false_alarms = {key: alarm for key, alarm in self.false_alarms.items() if alarm.step > min_step}
        self._due_steps = {key: step for key, step in self._due_steps.items() if step > stage.state.step}
        self._proxy_end_steps = {key: step for key, step in self._proxy_end_steps.items() if step > stage.state.step}
        open_ids = {screen.evidence_ids[0] for screen in self.screens.values()}
        self._duplicated = {key: has_passed for key, has_passed in self._duplicated.items() if key in open_ids}
        self._second_peer_ids = {key: node_id for key, node_id in self._second_peer_ids.items() if key in open_ids}
        for task_id in [key for key, screen in self.screens.items() if screen.due_s <= stage.now]:
            self._close_screen(task_id, NO_REPORT)

    def _is_due(self, node_id: int, statement_type: type, hop_count: float) -> bool:
        """A node with a high audit rate is screened as often, since a screen ends long before a check."""
        stage, config = self._stage, self._stage.config.verification
        if not config.screening or len(self._screens_by_node[node_id]) >= MAX_OPEN_SCREENS:
            return False
        excess_rate = self._sampler.get_rate(node_id, math.ceil(hop_count)) - config.audit_rate
        rate = max(hop_count / config.screen_interval_hops, excess_rate)
        return stage.state.step >= self._due_steps.get((node_id, statement_type), 0) or stage.random.random() < rate

    def _open_screen(self, task: ScreenTask, statement_type: type) -> None:
        stage, node_id = self._stage, task.node_id
        evidence_ids = [signed.compute_id() for signed in (task.statement, task.forward, *task.backward) if signed]
        if (task_id := hash_bytes(evidence_ids[0])) in self.screens:
            return
        if stage.config.pipeline.has_long_passes:
            self._due_steps[node_id, statement_type] = stage.state.step + 1
        else:  # The screen of an update covers its receipts too.
            self._due_steps[node_id, Receipt] = stage.state.step + MAX_INTERVAL_STEPS + 1
            self._due_steps[node_id, statement_type] = stage.state.step + MAX_INTERVAL_STEPS
        incarnation, screener_id = stage.members[node_id].incarnation, self._select_screener(node_id)
        self._start_screen(task_id, OpenScreen(task, evidence_ids, incarnation, screener_id))

    def _select_screener(self, node_id: int, reporter_id: int = 0) -> int:
        unusable_ids = {reporter_id, *(alarm.screener_id for alarm in self.false_alarms.values())}
        return self._verifiers.select_verifier(node_id, unusable_ids | self._checks.party_ids, is_screen=True)

    def _select_second_screener(self, screen: OpenScreen) -> int:
        if self._stage.is_referee_available:
            return REFEREE_ID
        return self._select_second_peer(screen, screen.screener_id)

    def _select_second_peer(self, screen: OpenScreen, first_id: int) -> int:
        """A duplicate and a repetition share one draw, or a forger would gain one by delaying its first screener."""
        statement_id = screen.evidence_ids[0]
        peer = self._stage.members.get(self._second_peer_ids.get(statement_id, 0))
        if peer is None or peer.is_isolated or peer.node_id in self._checks.party_ids:
            self._second_peer_ids[statement_id] = self._select_screener(screen.task.node_id, first_id)
        return self._second_peer_ids[statement_id]

    def _start_screen(self, task_id: bytes, screen: OpenScreen) -> None:
        is_proxied = screen.screener_id == REFEREE_ID and screen.task.node_id in self._proxy_end_steps
        due_s = self._verifiers.start_attempt(
            screen.screener_id, task_id, screen.task, is_urgent=True, is_proxied=is_proxied
        )
        self.screens[task_id] = screen._replace(due_s=due_s, start_s=self._stage.now, is_proxied=is_proxied)
        self._screens_by_node[screen.task.node_id].append(self.screens[task_id])

    def _remove_screen(self, task_id: bytes, verdict: Verdict | None) -> OpenScreen:
        screen = self.screens.pop(task_id)
        self._screens_by_node[screen.task.node_id].remove(screen)
        self._verifiers.end_attempt(screen.screener_id, screen.task, verdict)
        return screen

    def _close_screen(self, task_id: bytes, verdict: Verdict) -> None:
        """Open a check after an alarm or an unserved screen. Its subject is a suspect until a verifier passes it."""
        stage, screen = self._stage, self._remove_screen(task_id, verdict)
        node_id, screener_id = screen.task.node_id, screen.screener_id
        error = verdict.errors.get("screen_activation", math.inf)
        if verdict.outcome == "passed":
            self._durations.append(stage.now - screen.start_s)
            if screen.evidence_ids[0] in self._duplicated:
                self._duplicated[screen.evidence_ids[0]] = True
        if verdict.outcome == "passed" and error <= TOLERANCES["screen_activation"]:
            self._drifts.append((node_id, screener_id, error))
        is_route_replaced = screener_id == REFEREE_ID and not screen.is_proxied and node_id in self._proxy_end_steps
        if screener_id == REFEREE_ID and has_route_failed(verdict):
            self._switch_route(screen)
        if verdict.outcome in ("passed", *UNSERVED_OUTCOMES) and not is_route_replaced:
            partner_id = None if screener_id == REFEREE_ID else screener_id
            stage.offenses.record_outcome("serving_screens", node_id, verdict.outcome != "passed", partner_id)
        if screen.reporter_id:  # False reports would otherwise occupy the referee at no cost.
            stage.offenses.record_outcome("auditing", screen.reporter_id, verdict.outcome == "passed", node_id)
        if screen.is_alarm_repeated and verdict.outcome == "passed":
            self.false_alarms[node_id] = FalseAlarm(screen.reporter_id, stage.state.step)
        if verdict.outcome in ("passed", "failed"):
            self._checks.set_screen_unresolved(screen.check_id, False)
        if verdict.outcome == "deferred" and screen.previous_screener_id and screener_id == REFEREE_ID:
            self._replace_referee(task_id, screen)
        if verdict.outcome in ("passed", "deferred"):
            return
        update_id = screen.evidence_ids[0] if screen.task.tiles_root else b""
        origin = Origin(
            self._select_task(screen.task, verdict), screen.incarnation, update_id=update_id, is_stored=True
        )
        # A worker opens one dispute at a time, and none against a node whose partners may be raising false alarms.
        is_doubted = screener_id in self._checks.party_ids or node_id in self.false_alarms
        if verdict.outcome == "failed" and self._is_drift(node_id, verdict):
            self._checks.open_check(origin)
        elif verdict.outcome == "failed" and (screen.is_last_attempt or not is_doubted):
            self._checks.open_check(origin, screener_id=screener_id)
        else:
            self._checks.open_check(origin)
            self._repeat_screen(task_id, screen._replace(check_id=origin.task.statement.compute_id()), verdict)

    def _switch_route(self, screen: OpenScreen) -> None:
        """The referee has got no answer on the route of screen, so the subject's next screens use the other one."""
        if screen.is_proxied:
            self._proxy_end_steps.pop(screen.task.node_id, None)
        else:
            self._proxy_end_steps[screen.task.node_id] = self._stage.state.step + FORGIVENESS_STEPS

    def _repeat_screen(self, task_id: bytes, screen: OpenScreen, verdict: Verdict) -> None:
        """Suspect the subject, and request a second screen if possible, which passes long before a check."""
        is_connected = self._is_subject_connected(screen)
        is_silent = verdict.outcome == "unanswered" and not verdict.has_progress
        if is_repeated := is_connected and not screen.is_last_attempt:
            next_id = self._select_second_screener(screen)
            repeated = screen._replace(reporter_id=screen.screener_id, is_alarm_repeated=verdict.outcome == "failed")
            self._start_screen(task_id, repeated._replace(screener_id=next_id))
        elif is_connected and is_silent and screen.screener_id == REFEREE_ID:
            self._checks.record_silence(screen.check_id)
        self._checks.set_screen_unresolved(screen.check_id, True, is_repeated)

    def _replace_referee(self, task_id: bytes, screen: OpenScreen) -> None:
        """Give a repeated screen that a busy referee has not judged to another replica, if one is eligible."""
        if self._is_subject_connected(screen):
            screener_id = self._select_second_peer(screen, screen.previous_screener_id)
            if screener_id != REFEREE_ID:
                self._start_screen(task_id, screen._replace(screener_id=screener_id))

    def _is_subject_connected(self, screen: OpenScreen) -> bool:
        member = self._stage.members.get(screen.task.node_id)
        return member is not None and not member.is_silent and member.incarnation == screen.incarnation

    def _is_drift(self, node_id: int, verdict: Verdict) -> bool:
        """Return whether local weights explain the alarm. They move far in the first steps, and before a late save."""
        update_counts = [len(member.submitted) for member in self._stage.members.values()]
        if statistics.median_low(update_counts or [0]) > 2 * self._stage.config.optimizer.local_steps:
            return True
        errors = sorted(error for *node_ids, error in self._drifts if node_id not in node_ids) or [0.0]
        max_error = DRIFT_RATIO * errors[3 * len(errors) // 4]
        kinds = [kind for kind, error in verdict.errors.items() if error > TOLERANCES.get(kind, 0.0)]
        return kinds == ["screen_activation"] and verdict.errors["screen_activation"] < max_error

    def _select_task(self, task: ScreenTask, verdict: Verdict) -> CheckTask:
        """Return the check of the one pass that raised the alarm, or else of the screened statement."""
        if task.statement in (task.forward, *task.backward):
            return ReceiptTask(task.stage_index, task.statement)
        receipts = {"screen_activation": task.forward, "screen_gradient": task.backward[0]}
        for kind, signed in receipts.items():
            if signed and verdict.errors.get(kind, 0.0) > TOLERANCES[kind]:
                return select_pass_task(self._stage, task.statement, signed, task.step)
        return UpdateTask(task.stage_index, task.statement)


def select_pass_task(stage: StageContext, header: Signed, receipt: Signed, step: int) -> CheckTask:
    """Return the check of one receipt of an update, or of the update if the receipt's signature or step is invalid."""
    with contextlib.suppress(ProtocolError):
        weights_step = receipt.verify(Receipt, stage.state.nodes[header.signer_id].public_key).weights_step
        if receipt.signer_id == header.signer_id and step - weights_step <= get_step_span(stage.config):
            return ReceiptTask(stage.stage_index, receipt)
    return UpdateTask(stage.stage_index, header)
