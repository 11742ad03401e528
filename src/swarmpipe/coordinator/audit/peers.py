"""Draws the replica that replays another's statement."""

from collections.abc import Callable, Mapping, Sequence

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.account_names import canonicalize_account_name

RANDOM_ATTEMPT_COUNT = 8
ACTIVITY_SAMPLE_COUNT = 16  # Half of such a sample is active in 28% of the draws at 40%, and almost never at 5%.
SLOW_SERVICE_RATIO = 3.0  # A replica whose service time exceeds the stage's median by this factor is the last choice.


class PeerSelector:
    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member], offenses: OffenseTracker) -> None:
        self._stage = stage
        self._members = members
        self._offenses = offenses
        self._typical_service_s = 0.0

    def set_typical_service_s(self, service_s: float) -> None:
        """service_s is the members' median at the latest status, or 0."""
        self._typical_service_s = service_s

    def select_peer(
        self,
        subject: Member,
        peers: Sequence[Member],
        kind: str,
        is_excluded: Callable[[int], bool] = lambda node_id: False,
    ) -> int:
        """Return the id of a random one of peers on another host and account, or 0. kind is a Check.kind.

        The subject declares its own reachability, so that must not narrow the choice.
        """
        stage, state = self._stage, self._stage.state
        subject_account = canonicalize_account_name(state.nodes[subject.node_id].account)
        min_step, is_duty = max(state.step - 1, 0), kind == "tile" or bool(state.stop_reason)

        def is_active(member: Member) -> bool:
            return (member.is_accepting or is_duty) and not member.is_isolated and member.step >= min_step

        def is_eligible(member: Member) -> bool:
            # The operator vouches for these hosts. They may be a whole stage, whose states need their auditors' copies.
            is_trusted = kind == "tile" and not member.holder_account
            return (
                member.host_id != subject.host_id
                and not is_excluded(member.node_id)
                and (is_trusted or canonicalize_account_name(state.nodes[member.node_id].account) != subject_account)
                and is_active(member)
                and self._offenses.is_allowed(member.node_id, "audit")
            )

        def is_slow(member: Member) -> bool:
            return 0 < SLOW_SERVICE_RATIO * self._typical_service_s < member.service_s

        def has_active_majority(members: Sequence[Member]) -> bool:
            """If most replicas are inactive, the few colluders can be all the others. A screen's pass pays nobody."""
            replicas = [member for member in members if member.step >= 0 or member.is_isolated]
            count = sum(map(is_active, replicas) if kind == "check" else [not item.is_isolated for item in replicas])
            return 2 * count >= len(replicas) > 0

        members = list(self._members.values())
        sample = stage.random.choices(members, k=ACTIVITY_SAMPLE_COUNT) if len(members) > ACTIVITY_SAMPLE_COUNT else []
        is_reachable = subject.node_id in self._members and not subject.is_isolated  # Workers refuse a revoked node.
        if not (peers and is_reachable and (has_active_majority(sample) or has_active_majority(members))):
            return 0
        sampled = sorted(stage.random.choices(peers, k=RANDOM_ATTEMPT_COUNT), key=is_slow)
        if peer := next(filter(is_eligible, sampled), None):
            return peer.node_id
        return stage.random.choice([member.node_id for member in filter(is_eligible, peers)] or [0])
