"""Which conditions need the operator. A fault that the swarm repairs by itself within a few steps raises no alert."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.series import STARTUP_STEPS, is_save_overdue
from swarmpipe.dashboard.status import Alert, StageRow
from swarmpipe.model.layout import count_parameters
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.reports.step_times import MIN_OVERDUE_S
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import REPLACED_CAUSE
from swarmpipe.runtime.formatting import format_bytes, format_duration

REFEREE_TIMEOUT_S = 10.0
LOW_GOODPUT_FRACTION = 0.15
MAX_CLOCK_ERROR_S = 60.0
MAX_HELDOUT_AGE_S = 7200.0
MIN_FREE_FRACTION = 0.1
AMPLE_BYTES_PER_PARAMETER = 16  # four snapshots; with this and AMPLE_BYTES free, a large disk is not nearly full
AMPLE_BYTES = 10**9

QUORUM_ACTION = (
    "Start the stopped coordinators and their etcd members, or repair the network or the disk, until a majority runs. "
    "Another coordinator's dashboard may be current. Saved steps are safe, and training resumes by itself."
)
REPLACED_ACTION = "Stop its processes, and use the restored lab. If that restore has failed, repeat it."
DIVERGENCE_ACTION = (
    "Choose a step with `swarmpipe admin steps RUN`, and run `swarmpipe admin rollback RUN --step N`. If that step "
    "had the same learning rate, lower it first. If the rise is expected, run `swarmpipe admin resume RUN`."
)
REFEREE_ACTION = "Restart `swarmpipe referee`, or use `swarmpipe admin add-referee`. Saves and audits wait for it."
TAKEOVER_ACTION = "Restart it, or use `swarmpipe admin remove-referee`. The other referees have taken over its stages."
HOSTS_ACTION = (
    f"Bring workers of this stage back online, or invite more: a save needs {MIN_HOLDER_COUNT} hosts that hold the "
    "latest step."
)
GOODPUT_ACTION = "Check the workers and the uplinks of the stage with the least capacity or the longest queueing."
LINK_ACTION = "Check the firewall and the network. Meanwhile, fewer processes supervise the stages."
ETCD_ACTION = (
    "Restart it, or use `swarmpipe admin replace-coordinator` if its data is lost. Saving stops if a majority is down."
)
DATASET_ACTION = (
    "Repair it or its server, or free space on the coordinator's disk if its cache cannot hold 64 shards. "
    "`swarmpipe admin update` can name a copy of a further dataset, or give any one weight 0. "
    "Meanwhile, only the other datasets are trained on, and its batches wait."
)
HELDOUT_ACTION = (
    "Repair its copy of the dataset, or restart it with `--dataset`. Unless other referees have its stages, no "
    "held-out loss is measured, and the run cannot finish."
)
STORE_ACTION = "Free or repair its disk, or wait until it has caught up. Saving stops if a majority has a fault."
RELEASE_ACTION = (
    "Give the store space, or its key the right to delete. If an object is lost, `swarmpipe check` says what needs it, "
    "and `swarmpipe admin restore` can replace it from a backup. The leader retries by itself."
)
STATE_ACTION = (
    "Give the store space, or its key the right to write. The leader retries after each step. Training continues, but "
    "a restore and each new process replay every step since the last stored state."
)
RECORD_ACTION = (
    "Keep the earlier backups. `swarmpipe admin restore` with one as its source replaces the record. Training and "
    "payouts continue, but `swarmpipe check` and a new backup need it."
)
BACKUP_ACTION = "Run `swarmpipe admin backup`, or read the output of the scheduled one."
ROUND_ACTION = "The stage retries by itself. If this lasts, read events.jsonl of the coordinator that supervises it."


def list_alerts(
    state: RunState, observations: Observations, stages: Sequence[StageRow], goodputs: Sequence[float]
) -> list[Alert]:
    if not observations.is_live:
        return []
    if REPLACED_CAUSE in observations.log_error:
        return [Alert("quorum", "This lab saves nothing more", REPLACED_ACTION, detail=observations.log_error)]
    if observations.log_error:  # every other observation may be a result of this one
        summary = "This coordinator has lost the quorum, or is too slow to follow the log"
        return [Alert("quorum", summary, QUORUM_ACTION, detail=observations.log_error)]
    referee_alerts = list(_iterate_referee_alerts(observations.referee_silences_s))
    if state.phase == "finished":  # The lab must run until the open checks have released their credit.
        return [*referee_alerts, *_iterate_lab_alerts(observations)] if state.ledger.open_check_counts else []
    is_referee_cause = _are_referees_down(state, observations)
    alerts = list(referee_alerts) if is_referee_cause else []
    if state.divergence and not state.rollback:
        alerts.append(Alert("divergence", f"Training is paused: {state.divergence}", DIVERGENCE_ACTION))
    alerts += _iterate_dataset_alerts(state, observations)
    alerts += list(_iterate_stage_alerts(state, observations, stages)) or _iterate_goodput_alerts(
        state, stages, goodputs
    )
    if not is_referee_cause:
        alerts += referee_alerts or _iterate_heldout_alerts(state)
    for contact, error in observations.heldout_errors.items():
        summary = f"The referee at {contact.host}:{contact.port} cannot read the held-out data"
        alerts.append(Alert("heldout", summary, HELDOUT_ACTION, detail=error))
    if observations.running_s > MIN_OVERDUE_S or state.stop_reason:
        alerts += _iterate_lab_alerts(observations)
    for index, fault in observations.store_faults.items():
        alerts.append(Alert("store", f"Coordinator {index} has no full copy of the store", STORE_ACTION, detail=fault))
    if observations.release_fault:
        summary = "The leader cannot delete all old steps and evidence from the store"
        alerts.append(Alert("store", summary, RELEASE_ACTION, detail=observations.release_fault))
    if observations.state_fault:
        summary = "The leader cannot put the run's state in the store"
        alerts.append(Alert("store", summary, STATE_ACTION, detail=observations.state_fault))
    if observations.record_loss:
        summary = "The store has lost the record of an earlier step"
        alerts.append(Alert("store", summary, RECORD_ACTION, detail=observations.record_loss))
    for disk in [disk for disk in observations.disks if disk.free_bytes < MIN_FREE_FRACTION * disk.total_bytes]:
        if disk.free_bytes < AMPLE_BYTES + AMPLE_BYTES_PER_PARAMETER * count_parameters(state.config):
            summary = f"The disk of {disk.name} has {format_bytes(disk.free_bytes)} free"
            alerts.append(Alert("disk", summary, "Enlarge it or free some space. `swarmpipe plan` gives the sizes."))
    return [*alerts, *_iterate_backup_alerts(state)]


def _iterate_backup_alerts(state: RunState) -> Iterator[Alert]:
    """The age ends at the latest step, so a run that saves nothing needs no further backup."""
    latest, points = state.backups.latest, state.progress.steps
    start_time, max_age_s = latest.step_unix_time if latest else None, state.backups.max_age_s
    if points and (age_s := points[-1].unix_time - (start_time or points[0].unix_time)) > max_age_s:
        subject = f"The latest backup has step {latest.step}, and lacks" if latest else "No backup has"
        yield Alert("backup", f"{subject} the last {format_duration(age_s)} of training", BACKUP_ACTION)


def describe_stages(indices: Sequence[int]) -> str:
    *others, last = indices
    return f"stages {', '.join(map(str, others))} and {last}" if others else f"stage {last}"


def list_short_stages(observations: Observations) -> list[int]:
    """Return the stages whose connected replicas are on too few hosts for a save."""
    return [
        index
        for index, status in sorted(observations.stage_statuses.items())
        if index not in observations.stale_stage_indices
        and count_independent(((r.host_id, r.holder_account) for r in status.replicas), MIN_HOLDER_COUNT)
        < MIN_HOLDER_COUNT
    ]


def _iterate_dataset_alerts(state: RunState, observations: Observations) -> Iterator[Alert]:
    status = observations.stage_statuses.get(0)
    for index, record in enumerate(state.data_phases[-1].datasets):
        if status and index in status.dataset_errors and record.weight:
            subject = f"Dataset {record.location}" if index else "The dataset of [lab]"
            yield Alert("dataset", f"{subject} cannot be read", DATASET_ACTION, detail=status.dataset_errors[index])


def _iterate_lab_alerts(observations: Observations) -> Iterator[Alert]:
    for index, contact in enumerate(observations.coordinators):
        subject = f"Coordinator {index} at {contact.host}:{contact.port}"
        if index not in observations.live_indices:
            yield Alert("coordinator", f"{subject} is down", "Restart it. Saving stops if a majority is down.")
        elif index in observations.unlinked_indices:
            yield Alert("link", f"{subject} runs, but this coordinator cannot reach it", LINK_ACTION)
    for contact in observations.unreachable_supervisors:
        yield Alert("link", f"Workers could not reach their supervisor at {contact.host}:{contact.port}", LINK_ACTION)
    for endpoint in observations.failed_etcd_endpoints:
        yield Alert("etcd", f"The etcd member at {endpoint} does not answer, so the log lacks a copy", ETCD_ACTION)
    if abs(error_s := observations.clock_error_s) > MAX_CLOCK_ERROR_S:
        summary = f"This coordinator's clock differs by {format_duration(abs(error_s))} from those of the others"
        yield Alert("clock", summary, "Correct it. The log has the median of the lab's clocks.")


def _iterate_goodput_alerts(state: RunState, stages: Sequence[StageRow], goodputs: Sequence[float]) -> Iterator[Alert]:
    if state.stop_reason or state.step < state.min_version + STARTUP_STEPS or not goodputs:
        return
    slowest = min(stages, key=lambda stage: stage.capacity_tokens_per_s)
    usual_capacity = statistics.median_high(stage.capacity_tokens_per_s for stage in stages)
    usual_goodput = sorted(goodputs)[len(goodputs) * 9 // 10]
    prefix = f"Only {goodputs[-1]:,.0f} tokens a second are saved"
    if 0 < slowest.capacity_tokens_per_s < LOW_GOODPUT_FRACTION * usual_capacity:
        share = slowest.capacity_tokens_per_s / usual_capacity
        summary = f"{prefix}, and stage {slowest.stage_index} has {share:.0%} of the usual stage's capacity"
        yield Alert("goodput", summary, GOODPUT_ACTION, [slowest.stage_index])
    elif goodputs[-1] < LOW_GOODPUT_FRACTION * usual_goodput:
        yield Alert("goodput", f"{prefix}, against {usual_goodput:,.0f} earlier", GOODPUT_ACTION)


def _iterate_heldout_alerts(state: RunState) -> Iterator[Alert]:
    step_count = state.step - max(state.restored_step, state.evaluated_step) - 1  # Skipped numbers are no steps.
    if (age_s := step_count * state.step_interval_s) > MAX_HELDOUT_AGE_S:
        summary = f"The latest held-out loss is about {format_duration(age_s)} old"
        yield Alert("heldout", summary, "Give the referees more cores, or lower `heldout_token_count`.")
    measured_indices = {item.dataset_index for item in state.progress.dataset_losses}
    for index, record in enumerate(state.data_phases[-1].datasets):
        is_expected = record.weight and measured_indices and state.evaluated_step > state.mix_step
        if is_expected and index not in measured_indices:
            action = "Each referee needs it at that location, with heldout/. Its events.jsonl has the reason."
            yield Alert("heldout", f"Dataset {record.location} has no held-out loss", action)


def _are_referees_down(state: RunState, observations: Observations) -> bool:
    """A save during their silence shows that only this coordinator cannot reach them."""
    silence_s = min(observations.referee_silences_s.values(), default=0.0)
    gap_s = observations.unix_time - state.last_saved.unix_time if state.last_saved else math.inf
    return REFEREE_TIMEOUT_S < silence_s < gap_s + REFEREE_TIMEOUT_S


def _iterate_referee_alerts(silences_s: Mapping[Contact, float]) -> Iterator[Alert]:
    referees = list(silences_s)
    silent = [contact for contact in referees if silences_s[contact] > REFEREE_TIMEOUT_S]
    for contact in silent:
        subject = f"The referee at {contact.host}:{contact.port}" if len(referees) > 1 else "The referee"
        summary = f"{subject} has not answered for {format_duration(silences_s[contact])}"
        yield Alert("referee", summary, TAKEOVER_ACTION if len(silent) < len(referees) else REFEREE_ACTION)


def _iterate_stage_alerts(state: RunState, observations: Observations, stages: Sequence[StageRow]) -> Iterator[Alert]:
    if state.last_saved is None or state.has_training_ended or (state.has_last_step and not state.is_paused):
        return
    if short_indices := list_short_stages(observations):
        summary = f"No step can be saved: fewer than {MIN_HOLDER_COUNT} hosts are in {describe_stages(short_indices)}"
        yield Alert("saving", summary, HOSTS_ACTION, short_indices)
    # Until MIN_OVERDUE_S after its start, a coordinator lacks the statuses that give the cause.
    if short_indices or observations.running_s <= MIN_OVERDUE_S or not is_save_overdue(state, observations):
        return
    statuses = observations.stage_statuses
    prefix = f"No step has been saved for {format_duration(observations.unix_time - state.last_saved.unix_time)}"
    if _are_referees_down(state, observations):
        yield Alert("saving", f"{prefix}: no referee answers", REFEREE_ACTION)
        return
    unprepared = [
        stage
        for stage in stages
        if stage.stage_index not in statuses or statuses[stage.stage_index].prepared_step <= state.step
    ]
    causes: defaultdict[tuple[str, str], list[int]] = defaultdict(list)  # stage indices by reason and action
    # A stage without a working replica starves the others, which then prepare only empty records.
    for stage in unprepared or [stage for stage in stages if not stage.working_count]:
        lacks_hosts = stage.live_host_count < MIN_HOLDER_COUNT or not stage.working_count
        reason = stage.pause_reason or ("no replica works" if lacks_hosts else "the round has not ended")
        causes[reason, HOSTS_ACTION if lacks_hosts else ROUND_ACTION].append(stage.stage_index)
    for (reason, action), indices in causes.items():
        yield Alert("saving", f"{prefix} because of {describe_stages(indices)}: {reason}", action, indices)
    if not causes:
        reason = "; ".join(observations.pause_reasons) or "every stage is ready, but the leader commits nothing"
        yield Alert("saving", f"{prefix}: {reason}", "Check the disks and events.jsonl of the leader and the referees.")
