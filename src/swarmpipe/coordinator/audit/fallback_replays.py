"""Replays by the referee that need no session of the subject, and that run beside the ordinary attempts of a check.

The evidence comes from an auditor that has failed the statement, or from an absent subject's last known contact. Every
chunk is verified against the statement, so the source cannot change a verdict. A replay without one has no effect.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass

from swarmpipe.coordinator.audit.check import Check
from swarmpipe.coordinator.audit.verifiers import Verifiers
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.audit_messages import MAX_EXTENSION_COUNT, AuditReport, Verdict
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.work import get_checked_steps

FIRST_RETRY_DELAY_S = 2.0
RETRY_DELAY_FACTOR = 3  # A node that has left for good gets about ten attempts in 72 hours.
DEFERRED_RETRY_DELAY_S = 10.0  # A failure of the referee says nothing about the source, so this delay does not grow.


@dataclass
class Source:
    """The accuser in one check, or a subject, which serves its checks one at a time."""

    check: Check | None = None  # The referee is replaying it.
    due_s: float = 0.0  # of that report, or else of the next attempt
    failure_count: int = 0
    deferral_count: int = 0
    extension_count: int = 0  # of the attempts that timed out during an upload

    @property
    def has_failed(self) -> bool:
        return self.failure_count > 0 or self.extension_count > MAX_EXTENSION_COUNT


def _get_source_key(check: Check, contact: Contact) -> tuple[int, bytes]:
    """An accuser can lack the copy for one check, and have that for a later one."""
    return contact.node_id, b"" if contact.node_id == check.node_id else check.check_id


class FallbackReplays:
    def __init__(self, stage: StageContext, verifiers: Verifiers) -> None:
        self._stage = stage
        self._verifiers = verifiers
        self._sources: dict[tuple[int, bytes], Source] = {}  # by _get_source_key
        self._running: dict[bytes, Source] = {}  # by task id
        self._contacts: dict[int, Contact] = {}  # the latest of each subject

    def has_task(self, task_id: bytes) -> bool:
        return task_id in self._running

    def awaits_accuser(self, check: Check) -> bool:
        """Return whether the referee has yet to judge check from the copy of a connected accuser."""
        sources = (self._sources.get(_get_source_key(check, contact)) for contact in self._iterate_accusers(check))
        return any(source is None or not source.has_failed for source in sources)

    def record_contact(self, node_id: int) -> None:
        if subject := self._stage.get_subject(node_id):
            self._contacts[node_id] = subject.contact

    def tick(self, checks: Collection[Check]) -> None:
        """checks are all open checks, oldest first."""
        stage, sources, subject_ids = self._stage, dict[tuple[int, bytes], Source](), set[int]()
        check_ids = {check.check_id for check in checks}
        for task_id in [key for key, source in self._running.items() if source.due_s <= stage.now]:
            self._end_attempt(task_id, Verdict("deferred"))
        for check in checks:
            subject_ids.add(check.node_id)
            self.record_contact(check.node_id)
            for contact in self._iterate_contacts(check):
                key = _get_source_key(check, contact)
                delay_s = FIRST_RETRY_DELAY_S if contact.node_id == check.node_id else 0.0  # It may be reconnecting.
                source = sources.setdefault(key, self._sources.get(key) or Source(due_s=stage.now + delay_s))
                if stage.is_referee_available and source.check is None and source.due_s <= stage.now:
                    self._start_attempt(check, contact, source)
        # An accuser must not reset its failures by reconnecting.
        self._sources = {key: source for key, source in self._sources.items() if key[1] in check_ids} | sources
        self._contacts = {key: contact for key, contact in self._contacts.items() if key in subject_ids}

    def handle_report(self, report: AuditReport) -> Check:
        """End the attempt that the referee has reported, and return its check."""
        return self._end_attempt(report.task_id, report.verdict)

    def _iterate_accusers(self, check: Check) -> Iterator[Contact]:
        """After a failure at the referee, the flag is on the way to the log."""
        witnesses = {} if "failed" in check.referee_outcomes else check.read_witnesses()
        return filter(None, (self._stage.find_contact(key) for key, witness in witnesses.items() if not witness))

    def _iterate_contacts(self, check: Check) -> Iterator[Contact]:
        is_absent = self._stage.get_subject(check.node_id) is None and "failed" not in check.referee_outcomes
        if is_absent or check.referee_outcomes:
            yield from self._iterate_accusers(check)
        contact = self._contacts.get(check.node_id, check.origin.contact)
        if is_absent and check.origin.can_void_credit and contact:
            yield contact

    def _start_attempt(self, check: Check, contact: Contact, source: Source) -> None:
        if check.check_id not in self._stage.state.ledger.get_balance(check.node_id).open_checks:
            return
        if (task_id := hash_bytes(encode((check.check_id, contact.node_id)))) in self._running:
            return
        self._running[task_id], source.check = source, check
        attempt_count = source.failure_count + source.deferral_count
        has_session = contact.node_id != check.node_id  # A subject is a source only while it is absent.
        source.due_s = self._verifiers.start_attempt(
            REFEREE_ID,
            task_id,
            check.task,
            is_urgent=contact.node_id != check.node_id and not source.failure_count,
            failure_count=source.deferral_count,
            attestations=check.attestations,
            max_step=get_checked_steps(self._stage.config, check.opened.step)[-1],
            update_sequence=check.origin.update_sequence,
            is_proxied=attempt_count % 2 == 1 and has_session,
            source=contact,
        )

    def _end_attempt(self, task_id: bytes, verdict: Verdict) -> Check:
        source = self._running.pop(task_id)
        check, source.check = source.check, None
        assert check is not None
        self._verifiers.end_attempt(
            REFEREE_ID, check.task, verdict if verdict.outcome in ("passed", "failed") else None
        )
        source.due_s = self._stage.now
        if verdict.outcome == "deferred":
            source.due_s += DEFERRED_RETRY_DELAY_S if source.deferral_count else FIRST_RETRY_DELAY_S
            source.deferral_count += 1
        elif verdict.has_progress:
            source.extension_count += 1
        elif verdict.outcome != "passed":
            source.due_s += FIRST_RETRY_DELAY_S * RETRY_DELAY_FACTOR**source.failure_count
            source.failure_count += 1
        return check
