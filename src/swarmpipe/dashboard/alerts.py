"""Which conditions need the operator. A fault that the swarm repairs by itself within a few steps raises no alert."""

from collections.abc import Iterator, Mapping, Sequence

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import Alert, StageRow
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.referees import list_owners
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.formatting import format_duration

OVERDUE_INTERVALS = 3
MIN_OVERDUE_S = 15.0  # longer than a failover
REFEREE_TIMEOUT_S = 10.0
MAX_STAGE_ALERTS = 3

QUORUM_ACTION = (
    "Start the stopped coordinators and their etcd members, or repair the network or the disk, until a majority runs. "
    "Another coordinator's dashboard may be current. Saved steps are safe, and training resumes by itself."
)
DIVERGENCE_ACTION = (
    "Choose a step with `swarmpipe admin steps RUN`, and run `swarmpipe admin rollback RUN --step N`. If that step "
    "had the same learning rate, lower it first. If the rise is expected, run `swarmpipe admin resume RUN`."
)
REFEREE_ACTION = (
    "Restart `swarmpipe referee`. Until then no cheater is flagged, no held-out loss is measured, and credit with an "
    "open audit stays pending."
)
TAKEOVER_ACTION = (
    "Restart it, or replace it with `swarmpipe admin add-referee`. The other referees have taken over its stages."
)
HOSTS_ACTION = (
    f"Bring workers of this stage back online, or invite more: a save needs {MIN_HOLDER_COUNT} hosts that hold the "
    "latest step."
)
ROUND_ACTION = "The stage retries by itself. If this lasts, read events.jsonl of the coordinator that supervises it."


def list_alerts(state: RunState, observations: Observations, stages: Sequence[StageRow]) -> list[Alert]:
    if not observations.is_live:
        return []
    if observations.log_error:  # every other observation may be a result of this one
        return [Alert("quorum", f"This coordinator has lost the quorum: {observations.log_error}", QUORUM_ACTION)]
    if state.phase == "finished":
        return []
    alerts = []
    if state.divergence and not state.rollback:
        alerts.append(Alert("divergence", f"Training is paused: {state.divergence}", DIVERGENCE_ACTION))
    alerts += list(_iterate_stage_alerts(state, observations, stages))[:MAX_STAGE_ALERTS]
    alerts += _iterate_referee_alerts(state.config.model.stage_count, observations.referee_silences_s)
    for index, contact in enumerate(observations.coordinators):
        if index not in observations.live_indices and observations.running_s > MIN_OVERDUE_S:
            summary = f"Coordinator {index} at {contact.host}:{contact.port} is down"
            alerts.append(Alert("coordinator", summary, "Restart it. Saving stops if a majority is down."))
    return alerts


def _iterate_referee_alerts(stage_count: int, silences_s: Mapping[Contact, float]) -> Iterator[Alert]:
    referees = list(silences_s)
    silent = [contact for contact in referees if silences_s[contact] > REFEREE_TIMEOUT_S]
    for contact in silent:
        is_covered = all(set(list_owners(referees, stage_count, index)) - set(silent) for index in range(stage_count))
        subject = f"The referee at {contact.host}:{contact.port}" if len(referees) > 1 else "The referee"
        summary = f"{subject} has not answered for {format_duration(silences_s[contact])}"
        yield Alert("referee", summary, TAKEOVER_ACTION if is_covered else REFEREE_ACTION)


def _iterate_stage_alerts(state: RunState, observations: Observations, stages: Sequence[StageRow]) -> Iterator[Alert]:
    if state.last_saved is None or (state.stop_reason and not state.rollback):
        return
    gap_s = min(observations.running_s, observations.unix_time - state.last_saved.unix_time)
    if gap_s <= max(MIN_OVERDUE_S, OVERDUE_INTERVALS * state.step_interval_s):
        return
    statuses = observations.stage_statuses
    prefix = f"No step has been saved for {format_duration(observations.unix_time - state.last_saved.unix_time)}"
    unprepared = [
        stage
        for stage in stages
        if stage.stage_index not in statuses or statuses[stage.stage_index].prepared_step <= state.step
    ]
    # A stage without a working replica starves the others, which then prepare only empty records.
    blocking = unprepared or [stage for stage in stages if not stage.working_count]
    for stage in sorted(blocking, key=lambda stage: (stage.live_host_count, not stage.pause_reason)):
        lacks_hosts = stage.live_host_count < MIN_HOLDER_COUNT or not stage.working_count
        reason = stage.pause_reason or ("no replica works" if lacks_hosts else "its round has not ended")
        summary = f"{prefix}. Stage {stage.stage_index} blocks saving: {reason}"
        yield Alert("saving", summary, HOSTS_ACTION if lacks_hosts else ROUND_ACTION, stage.stage_index)
    if not blocking:
        reason = "; ".join(observations.pause_reasons) or "every stage is ready, but the leader commits nothing"
        yield Alert("saving", f"{prefix}: {reason}", "Check the disk and events.jsonl of the leader.")
