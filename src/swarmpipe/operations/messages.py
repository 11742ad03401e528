"""Requests of the operator's and the volunteer's commands. operations/service.py answers them in every coordinator."""

from typing import Annotated

import msgspec

from swarmpipe.config.lab import LabSettings
from swarmpipe.config.run import RunConfig
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.session_messages import JoinRequest, RunPhase
from swarmpipe.protocol.work import Digest
from swarmpipe.runlog.entries import Flag, InviteRecord, KeysRetired

ROSTER_INVITE_COUNT = 5000


class GetRoster(Message, frozen=True):
    """From the operator. Reply: Roster, with up to ROSTER_INVITE_COUNT invites and the flag of node_id."""

    first_index: int = 0  # Of the invites, in the order of their creation.
    node_id: int = 0


class InviteUsage(Message, frozen=True):
    invite: InviteRecord
    node_count: int  # unflagged nodes of its account
    is_revoked: bool
    is_replaced: bool = False
    is_outdated: bool = False  # Only a restore has made it unusable.

    @property
    def is_usable(self) -> bool:
        return not (self.is_revoked or self.is_replaced or self.is_outdated)


class Roster(Message, frozen=True):
    invites: list[InviteUsage]
    flag: Flag | None
    supervisor_hosts: list[Contact] = []
    retirement: KeysRetired | None = None  # the latest one of the requested node
    max_key_generation: int = 0


class PrepareSnapshot(Message, frozen=True):
    """From the operator. Reply: the size of a result with a current Snapshot or None, its position and an index_id."""


class PrepareIndexRows(Message, frozen=True):
    """From the operator. Reply: the size of a result with the first rows of Archive.query_index, or None if damaged."""

    index_id: bytes  # A restarted coordinator may have rebuilt its index, whose rows then do not match the snapshot.
    kind: str
    start: int
    stop: int
    is_last_only: bool


class ReadPrepared(Message, frozen=True):
    """From the operator. Reply: MAX_OBJECT_BYTES bytes of the connection's latest result."""

    offset: int


class GetProgress(Message, frozen=True):
    """From the operator. Reply: RunProgress."""


class RunProgress(Message, frozen=True):
    step: int
    phase: RunPhase
    is_paused: bool
    is_rolling_back: bool
    rollbacks: dict[int, int]
    learning_rate: float  # before the schedule
    pause_reasons: list[str]
    heldout_losses: list[tuple[int, float]]


class GetSettings(Message, frozen=True):
    """From the operator. Reply: RunSettings."""


class RunSettings(Message, frozen=True):
    config: RunConfig  # with the changes that await the next step, and the learning_rate of the latest run file
    learning_rate: float
    datasets: list[DatasetRecord]
    referees: list[Contact]


class GetLabSettings(Message, frozen=True):
    """From the operator. Reply: LabSettings."""


class SealLabSettings(Message, frozen=True):
    """From the operator. Reply: the LabSettingsChanged for these settings, which is not committed yet."""

    settings: LabSettings


class CheckDataset(Message, frozen=True):
    """From the operator: can this coordinator train on the dataset at location, with config? Reply: DatasetCheck."""

    location: str  # "" for the run's first dataset
    config: RunConfig


class DatasetCheck(Message, frozen=True):
    digest: bytes = b""
    rejection: str = ""
    sealed_location: bytes = b""  # for the DatasetRecord


class DescribeRun(Message, frozen=True):
    """Sent anonymously before joining. The coordinator dials probe_port back, unless it is 0. Reply: RunOffer."""

    token: Digest
    probe_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 0
    join_request: JoinRequest | None = None  # The offer has a rejection if the run would refuse this one.
    is_admitted: bool = False  # The sender adds no node, so a suspension of its account is no rejection.


class RunOffer(Message, frozen=True):
    rejection: str = ""
    config: RunConfig | None = None
    account: str = ""
    free_node_count: int = 0
    relays: list[Contact] = []
    is_port_open: bool = False
