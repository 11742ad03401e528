"""The figures of a StageStatus, from the untrusted reports of the stage's members."""

import statistics
from collections.abc import Callable, Collection, Iterable

from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.duty_monitor import is_corroborated
from swarmpipe.runlog.messages import ReplicaStatus, StageTraffic

MIN_SERVICE_S = 1e-6
MAX_MEDIAN_RATIO = 3.0


def get_reported_median(values: Collection[float]) -> float:
    """Return the median of one value a member, where 0 is no report; or 0 while a few members could choose it."""
    reported = [value for value in values if value]
    return statistics.median_low(reported) if is_corroborated(len(reported), len(values)) else 0.0


def describe_replicas(
    stage: StageContext, members: Collection[Member], get_condition: Callable[[Member], str]
) -> list[ReplicaStatus]:
    typical_service_s = stage.typical_service_s
    minimum_s = max(MIN_SERVICE_S, typical_service_s / 4)

    def estimate_capacity(member: Member) -> float:
        """A member's own report can raise its capacity to at most four times the median."""
        return 1 / max(member.service_s or typical_service_s, minimum_s) if typical_service_s else 0.0

    return [
        ReplicaStatus(
            member.contact,
            member.host_id,
            member.step,
            estimate_capacity(member),
            get_condition(member),
            member.holder_account,
            stage.offenses.is_allowed(member.node_id, "hold"),
        )
        for member in members
    ]


def get_median_return_s(members: Collection[Member]) -> float:
    return get_reported_median([member.return_s for member in members if member.is_accepting])


def describe_traffic(members: Collection[Member]) -> StageTraffic:
    reports = [member.pipeline for member in members if member.pipeline.busy_s]
    # The mean includes the few long queues that a median would hide, and the limit bounds the effect of a false one.
    max_queue_s = MAX_MEDIAN_RATIO * _get_median(report.queue_s for report in reports)
    service_s = _get_median(report.busy_s for report in reports)
    capacities = [1 / max(report.busy_s, service_s / 2, MIN_SERVICE_S) for report in reports]
    return StageTraffic(
        queue_s=statistics.fmean([min(report.queue_s, max_queue_s) for report in reports] or [0.0]),
        service_s=service_s,
        utilization=statistics.fmean([report.utilization for report in reports], capacities) if reports else 0.0,
        round_trip_s=_get_median(report.round_trip_s for report in reports),
        window_size=_get_median(report.window_size for report in reports),
        window_usage=_get_median(report.open_count / report.window_size for report in reports if report.window_size),
    )


def _get_median(values: Iterable[float]) -> float:
    """Zero means that a value is unknown."""
    return statistics.median(list(filter(None, values)) or [0.0])
