"""Messages to and from the referee, besides those of audits. Those without a documented reply are one-way."""

from typing import Literal

from swarmpipe.config.types import Precision
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.work import Count

StoreOutcome = Literal["stored", "pending", "declined", "rejected"]


class PathLoss(Message, frozen=True):
    lease_step: int
    path: bytes
    loss: float
    probe_index: int | None


class PathLosses(Message, frozen=True):
    """From the last stage's supervisor."""

    samples: list[PathLoss]


class RetainSteps(Message, frozen=True):
    """From a supervisor: the latest saved step when each open check was opened."""

    stage_index: int
    steps: list[int]


class RefereeStarted(Message, frozen=True):
    """To every coordinator: the referee accepts tasks, and has lost those that were sent before."""


class RiskScores(Message, frozen=True):
    """To a supervisor: the z-score of each node that raises an alarm."""

    stage_index: int
    scores: dict[int, float]


class RefereeReport(Message, frozen=True):
    """To every coordinator, for the dashboard. Scores are z-scores; a large positive value is harmful."""

    path_scores: dict[int, float]


class FetchEvidence(Message, frozen=True):
    """Among the lab's nodes. Reply: EvidencePart, the bytes from offset of the file that convicted node_id."""

    node_id: Count
    offset: Count
    evidence_id: bytes


class ListEvidence(Message, frozen=True):
    """From the operator to a referee or a coordinator. Reply: the evidence id of each of its files."""


class EvidencePart(Message, frozen=True):
    data: bytes
    file_size: int


class GetRefereeStatus(Message, frozen=True):
    """Reply: RefereeStatus. A referee that cannot follow the log refuses it."""


class RefereeStatus(Message, frozen=True):
    steps: dict[int, int]  # the latest of each stage that it follows
    task_count: int  # waiting or running
    retained_steps: int
    evidence_error: str = ""  # why its latest conviction could not be stored
    dataset_error: str = ""  # why it could not read the report split of the first dataset


class StoreCandidate(Message, frozen=True):
    """From the leader, before it commits a step. Repeated while the outcome is pending. Reply: StoreStatus."""

    stage_index: int
    round_id: bytes
    summary: StepSummary
    sources: list[Contact]
    timeout_s: float  # from the first request for this round
    # If set, the referee downloads through this supervisor, and rejects a step that is unserved or has another root.
    supervisor_id: int = 0


class CandidateRejected(Message, frozen=True):
    """From the leader to a supervisor, for as long as that repeats a rejected record. It starts another round."""

    stage_index: int
    round_id: bytes
    reason: str


class StoreStatus(Message, frozen=True):
    outcome: StoreOutcome  # "stored": the receiver has a durable and verified copy
    reason: str = ""  # of the outcome "rejected"


class RelayToReferee(Message, frozen=True):
    """To a coordinator, from a process that may not reach referee. Reply: the bytes of the referee's reply."""

    referee: Contact
    type_name: str
    body: bytes
    timeout_s: float


class Evaluation(Message, frozen=True):
    """Held-out sequences through the weights of step."""

    step: int
    settings_step: int  # selects the shape of the sequences
    split: Literal["report", "scoring"]
    first_sequence: int
    sequence_count: int
    precision: Precision = "fp32"
    is_backward: bool = False  # measures norms
    has_parent: bool = False  # step is an update of the previous one
    dataset_index: int = 0  # in the mix


class WriteTensor(Message, frozen=True):
    """Between referees: the next bytes of the inputs of a ComputeStages. Reply: None."""

    transfer_id: bytes
    data: bytes


class ComputeStages(Message, frozen=True):
    """Its inputs are the activations before start, if any, then the gradient after stop. Reply: StagesComputed."""

    transfer_id: bytes
    evaluation: Evaluation
    start: int
    stop: int
    shape: tuple[int, ...]


class StagesComputed(Message, frozen=True):
    shape: tuple[int, ...]
    norms: dict[str, float]


class ReadTensor(Message, frozen=True):
    """Reply: bytes from offset of the output of a ComputeStages."""

    transfer_id: bytes
    offset: int
