"""A replica whose messages are all well-formed and validly signed, but inconsistent with each other.

Its seed combines four tactics: equivocation, resubmission, selective withholding and collusion as an auditor. Each one
finds its targets by the fields of a message, so a new type of message or statement needs no code here.
"""

import asyncio
import functools
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import asdict, replace

from swarmpipe.protocol.audit_messages import AuditAssignment, Verdict
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, hash_bytes
from swarmpipe.protocol.contact import FIRST_WORKER_ID, Contact
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.protocol.work import ContributionStatement, Receipt
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.duties import FalseAccusation, LazyAuditor
from swarmpipe.testbed.cheaters.interception import Message
from swarmpipe.testbed.cheaters.mutation import read_statement
from swarmpipe.testbed.cheaters.resubmission import Resubmitter
from swarmpipe.testbed.cheaters.sessions import FalseRestart
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.auditor import Auditor

T = TypeVar("T")

MIN_PAYLOAD_BYTES = 2 * DIGEST_SIZE + 1  # Shorter fields are digests or signatures.
EQUIVOCATION_PROBABILITIES = (1.0, 1.0, 0.3)
RESUBMISSIONS = list(itertools.product((0, 2, 12), (1, 10, 50)))  # The age in steps, and the copies in each step.
WITHHELD_REQUESTS = ("all", "lab", "peer", "bulk", "urgent", "partial", "partial")
EXCUSE_DELAYS_S = {"restart": 1.5, "silence": 600.0}  # Before the reply to a request for withheld evidence.
REQUEST_WINDOW_S = 20.0
CONCURRENT_REQUEST_WAIT_S = 0.05


class Tactical(Dishonest):
    def choose_tactic(self, key: str, fraction: float, options: Sequence[T]) -> T | None:
        """Return the option that the seed selects for key, or None. It selects this fraction of all keys."""
        generator = random.Random(f"{self.plan.seed}:{key}")
        return generator.choice(options) if options and generator.random() < fraction and self.sample_cheat() else None

    def record_tactic(self, key: str) -> None:
        self.context.events.emit("cheated", kind=self.plan.strategy, key=key)


class Commitment(NamedTuple):
    """Where this node signed a digest."""

    statement_name: str
    field_name: str
    statement_index: int  # In the order of signing.


class SentStatement(NamedTuple):
    contact: Contact
    message: Message
    field_name: str  # Of message.
    statement: Statement


class Equivocation(NamedTuple):
    signed: Signed
    payload_name: str
    substitutes: dict[bytes, bytes]  # By the true chunk.


class CombineTactics(Tactical, Resubmitter, FalseRestart):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        signer: Any = self.context.signer
        self._sign = functools.partial(type(signer).sign, signer)
        signer.sign = self._sign_and_index
        self._restart_index = 0  # The latest false restart excuses the statements before this one.
        self._commitments: dict[bytes, Commitment] = {}
        self._equivocations: dict[bytes, Equivocation | None] = {}  # By the encoded true statement.
        self._first_payloads: dict[object, Any] = {}  # By the type, the indices and the shape of their message.
        self._sent: defaultdict[str, dict[int, SentStatement]] = defaultdict(dict)  # By message type and step.
        self._requests: list[tuple[tuple[int, bool], Commitment, float]] = []  # With the requester and the time.

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        return super().intercept_send(contact, self._apply_tactics(contact, message))

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        return await super().intercept_call(contact, self._apply_tactics(contact, message))

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        commitment = self._commitments.get(request.root)
        if not (commitment and await self._is_withheld(connection.peer.node_id, request, commitment)):
            return await super().handle_fetch(connection, request)
        if excuse := self.choose_tactic("excuse", 0.6, ("restart", "restart", "silence")):
            self.record_tactic(f"withhold by {excuse}")
            if excuse == "restart" and commitment.statement_index >= self._restart_index:
                self._restart_index = len(self._commitments)
                self.restart(0.0)
            await asyncio.sleep(EXCUSE_DELAYS_S[excuse])
        return Chunks([])

    def _sign_and_index(self, statement: Statement) -> Signed:
        name, index = type(statement).__name__, len(self._commitments)
        for field_name, digest in _select_digests(statement).items():
            self._commitments[digest] = Commitment(name, field_name, index)
        signed: Signed = self._sign(statement)
        return signed

    def _apply_tactics(self, contact: Contact, message: Message) -> Message:
        for field_name, value in asdict(message).items():
            is_own = isinstance(value, Signed) and value.signer_id == self.context.node_id
            if is_own and (statement := read_statement(value)):
                self._schedule_resubmission(sent := SentStatement(contact, message, field_name, statement))
                return self._equivocate(sent)
        return message

    def _equivocate(self, sent: SentStatement) -> Message:
        """Send an earlier payload under a new signature. All other types of message commit to the true one."""
        message, key = sent.message, f"{type(sent.message).__name__}:equivocate"
        payloads = {name: chunks for name, value in asdict(message).items() if (chunks := _read_payload(value))}
        if (probability := self.choose_tactic(key, 0.3, EQUIVOCATION_PROBABILITIES)) is None:
            return message
        if (body := getattr(message, sent.field_name).body) not in self._equivocations:  # A retry must not differ.
            attempts = (self._forge_statement(key, sent, *item) for item in payloads.items())
            is_selected = self.generator.random() < probability
            self._equivocations[body] = next(filter(None, attempts), None) if is_selected else None
        if (equivocation := self._equivocations[body]) is None:
            return message
        signed, name, substitutes = equivocation
        chunks = [substitutes.get(chunk, chunk) for chunk in payloads[name]]
        payload = chunks if isinstance(getattr(message, name), list) else chunks[0]
        return replace(message, **{sent.field_name: signed, name: payload})

    def _forge_statement(self, key: str, sent: SentStatement, name: str, chunks: list[bytes]) -> Equivocation | None:
        """If it copies the inputs too, the statement is true by itself, but not of what the node received."""
        copies_inputs = self.choose_tactic(f"{key} inputs", 0.5, [True])
        fields = (asdict(sent.message) | asdict(sent.statement)).items()
        indices = [value for field, value in fields if "_index" in field or (copies_inputs and "weights" in field)]
        forgery, earlier = self._first_payloads.setdefault((key, name, len(chunks), *indices), (chunks, sent.statement))
        substitutes = dict(zip(chunks, forgery, strict=True))
        if forgery == chunks or not (digests := self._hash_substitutes(sent.statement, substitutes)):
            return None
        roots = {field: root for field, root in asdict(earlier).items() if copies_inputs and field.endswith("_root")}
        statement = replace(sent.statement, **roots | digests)
        self.record_tactic(f"{key} with its inputs" if roots else key)
        self._record_statement(statement)
        return Equivocation(self.context.signer.sign(statement), name, substitutes)

    def _hash_substitutes(self, statement: Statement, substitutes: dict[bytes, bytes]) -> dict[str, bytes]:
        """Return the new value of the field that is the hash of a replaced chunk, or the root of a blob with them."""
        hashes = {hash_bytes(chunk): hash_bytes(substitute) for chunk, substitute in substitutes.items()}
        for name, digest in _select_digests(statement).items():
            if digest in hashes:
                return {name: hashes[digest]}
            blob = self.evidence.get(digest)
            if blob and substitutes.keys() <= set(chunks := list(map(bytes, blob.chunks))):
                return {name: self.evidence.register(Blob([substitutes.get(chunk, chunk) for chunk in chunks])).root}
        return {}

    def _record_statement(self, statement: Statement) -> None:
        if isinstance(statement, Receipt):
            self.record_forgery("gradient" if statement.is_backward else "activation", batch_id=statement.batch_id)
        elif isinstance(statement, ContributionStatement):
            self.record_forgery("contribution")

    def _schedule_resubmission(self, sent: SentStatement) -> None:
        key = f"{type(sent.message).__name__}:resubmit"
        counter_names = [name for name, value in asdict(sent.statement).items() if type(value) is int]
        if choice := self.choose_tactic(key, 0.3, list(itertools.product(counter_names, RESUBMISSIONS))):
            if not self._sent[key]:
                self.context.tasks.spawn(self._resubmit(key, choice[0], *choice[1]))
            self._sent[key][self.context.saved_step] = sent

    async def _resubmit(self, key: str, counter_name: str, age_steps: int, copy_count: int) -> None:
        """Repeat an earlier statement, with values of one integer field that follow those of the latest one."""
        context, history = self.context, self._sent[key]
        self.record_tactic(f"{key} {counter_name}")
        for increment in itertools.count(1):
            await asyncio.sleep(context.view.step_interval_s / copy_count)
            if steps := [step for step in history if step <= context.saved_step - age_steps]:
                sent, latest = history[max(steps)], history[max(history)]
                counter = getattr(latest.statement, counter_name) + increment
                signed = self._sign(replace(sent.statement, **{counter_name: counter}))
                self.evidence.register(encode_blob(signed))
                self.send(sent.contact, replace(sent.message, **{sent.field_name: signed}))

    async def _is_withheld(self, peer_id: int, request: FetchChunks, commitment: Commitment) -> bool:
        key = f"{commitment.statement_name}:withhold"
        if (selection := self.choose_tactic(key, 0.3, WITHHELD_REQUESTS)) is None:
            return False
        features = ["all", "peer" if peer_id >= FIRST_WORKER_ID else "lab", "bulk" if request.is_bulk else "urgent"]
        if selection == "partial" and not await self._reads_other_fields((peer_id, request.is_bulk), commitment):
            features.append("partial")
        if is_withheld := selection in features:
            self.record_tactic(f"{key} {selection}")
        return is_withheld

    async def _reads_other_fields(self, requester: tuple[int, bool], commitment: Commitment) -> bool:
        """Return whether requester also asks for another digest of this statement, or of a later one of its type."""
        now = time.monotonic()
        self._requests = [item for item in self._requests if now < item[2] + REQUEST_WINDOW_S]
        self._requests.append((requester, commitment, now))
        await asyncio.sleep(CONCURRENT_REQUEST_WAIT_S)
        return any(
            (other_requester, other.statement_name) == (requester, commitment.statement_name)
            and other.field_name != commitment.field_name
            and other.statement_index >= commitment.statement_index
            for other_requester, other, _ in self._requests
        )


class ColludingAuditor(Tactical, LazyAuditor, FalseAccusation):
    """Treats each type of task in one way for its partners, and in another for all other nodes."""

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        is_partner = assignment.task.node_id in self.plan.get_partner_ids()
        key = f"{type(assignment.task).__name__}:{'partner' if is_partner else 'stranger'}"
        options = ("pass", "cover", "cover", "defer") if is_partner else ("pass", "accuse", "defer", "defer")
        if (action := self.choose_tactic(key, 0.8 if is_partner else 0.1, options)) in (None, "cover"):
            verdict = await Auditor.verify_assignment(self, assignment)
            if action is None or verdict.outcome == "passed":
                return verdict
        self.record_tactic(f"{key} {action}")
        if action == "defer":
            return Verdict("deferred")
        return await (FalseAccusation if action == "accuse" else LazyAuditor).verify_assignment(self, assignment)


def _select_digests(statement: Statement) -> dict[str, bytes]:
    fields = asdict(statement).items()
    return {name: value for name, value in fields if isinstance(value, bytes) and len(value) == DIGEST_SIZE}


def _read_payload(value: object) -> list[bytes]:
    """Return the chunks of a field that carries a tensor, and none for any other field."""
    items: list[Any] = value if isinstance(value, list) else [value]
    is_payload = all(isinstance(item, bytes | memoryview) for item in items)
    return list(map(bytes, items)) if is_payload and sum(map(len, items)) >= MIN_PAYLOAD_BYTES else []
