"""Messages to and from the referee, besides those of audits. Those without a documented reply are one-way."""

from typing import Literal

from swarmpipe.config.types import Precision
from swarmpipe.protocol.peer_messages import Message


class PathLoss(Message, frozen=True):
    lease_step: int
    path: bytes
    loss: float
    probe_index: int | None


class PathLosses(Message, frozen=True):
    """From the last stage's supervisor."""

    samples: list[PathLoss]


class RefereeStarted(Message, frozen=True):
    """To every coordinator: the referee accepts tasks, and has lost those that were sent before."""


class RiskScores(Message, frozen=True):
    """To a supervisor: the z-score of each node that raises an alarm."""

    stage_index: int
    scores: dict[int, float]


class RefereeReport(Message, frozen=True):
    """To every coordinator, for the dashboard. Scores are z-scores; a large positive value is harmful."""

    path_scores: dict[int, float]


class GetRefereeStatus(Message, frozen=True):
    """Reply: RefereeStatus. A referee that cannot follow the log refuses it."""


class RefereeStatus(Message, frozen=True):
    steps: dict[int, int]  # the latest of each stage that it follows
    task_count: int  # waiting or running
    dataset_error: str = ""  # why it could not read the report split of the first dataset
    failed_stage_indices: frozenset[int] = frozenset()  # whose saved step it has failed to load into its cache


class Candidate(Message, frozen=True):
    """One stage's next step. Without either root, it is step 0 from the run's seed."""

    stage_index: int
    step: int
    learning_rate: float
    update_root: bytes
    weights_root: bytes = b""  # only of a rollback and of initial_weights, which have no update
    source_step: int = 0  # whose weights those are

    def get_key(self) -> tuple[int, int, float, bytes]:
        return self.stage_index, self.step, self.learning_rate, self.update_root


class CandidateTile(Message, frozen=True):
    """From a supervisor, before the result of a round: an unverified tile that a candidate is likely to have."""

    stage_index: int
    step: int
    learning_rate: float
    tile_index: int
    payload: bytes


class StoreCandidate(Message, frozen=True):
    """From a supervisor, from the result of a round until a CandidateStatus has its weights root."""

    candidate: Candidate
    source_ids: list[int]  # The referee downloads the tiles that it lacks from these, through the sender.


class CandidateStatus(Message, frozen=True):
    """To the sender of StoreCandidate: at each repetition, and once the store has the step."""

    candidate: Candidate
    weights_root: bytes  # The referee has computed it. It is empty until the store has the step.
    reason: str  # what the referee waits for until then
    is_unserved: bool  # The sources have not supplied a valid update.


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
