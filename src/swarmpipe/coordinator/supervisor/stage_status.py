"""The figures of a StageStatus, from the untrusted reports of the stage's members."""

import statistics
from collections.abc import Callable, Collection

from swarmpipe.coordinator.stage_context import Member
from swarmpipe.runlog.messages import ReplicaStatus

MIN_SERVICE_S = 1e-6


def describe_replicas(members: Collection[Member], get_condition: Callable[[Member], str]) -> list[ReplicaStatus]:
    reported = [member.service_s for member in members if member.service_s]
    typical_service_s = statistics.median(reported) if reported else 0.0
    minimum_s = max(MIN_SERVICE_S, typical_service_s / 4)

    def estimate_capacity(member: Member) -> float:
        """A member's own report can raise its capacity to at most four times the median."""
        return 1 / max(member.service_s or typical_service_s, minimum_s) if reported else 0.0

    return [
        ReplicaStatus(member.contact, member.host_id, member.step, estimate_capacity(member), get_condition(member))
        for member in members
    ]


def get_median_return_s(members: Collection[Member]) -> float:
    return_times = [member.return_s for member in members if member.return_s]
    return statistics.median(return_times) if return_times else 0.0
