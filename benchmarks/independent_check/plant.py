"""Show that the checker can fail: plant each violation in a loaded recording, and expect its rule to report it.

python -m benchmarks.independent_check.plant DIRECTORY   # a clean recording with a flag and three coordinators
"""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.independent_check.check import check_recording
from benchmarks.independent_check.recording import Recording, parse_rows, select_events
from swarmpipe.runlog import entries

STEP = 5


def get_first_update(recording: Recording) -> entries.SavedUpdate:
    return next(update for stage_index, _, update in recording.steps[STEP].list_updates() if stage_index == 0)


def edit_rows(recording: Recording, kind: str, edit) -> None:
    call = recording.select_calls(kind)[0]
    call["stdout"] = "\n".join(map(json.dumps, edit(parse_rows(call))))


def put_holders_on_one_host(recording: Recording) -> None:
    for holder in recording.steps[STEP].records[0].holders:
        recording.plans[recording.names[holder.node_id]]["host_id"] = "shared"


def corrupt_update_of_holder(recording: Recording) -> None:
    record = recording.steps[STEP].records[0]
    for path in (recording.directory / "observed" / recording.names[record.holders[0].node_id]).rglob("*.blob"):
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def change_learning_rate(recording: Recording) -> None:
    recording.steps[STEP].entry = replace(recording.steps[STEP].entry, next_learning_rate=0.5)


def resume_from_earlier_step(recording: Recording) -> None:
    events = [
        {"event": "started", "time": recording.save_times[STEP] + 0.001},
        {"event": "caught_up", "step": STEP - 1},
    ]
    recording.coordinator_events["coordinator-0"] += events


def age_downstream_pass(recording: Recording) -> None:
    batch_id = get_first_update(recording).batch_ids[0]
    for events in recording.worker_events.values():
        for event in select_events(events, "backward"):
            if event["batch_id"] == batch_id and event["stage_index"] == 1:
                event["weights_step"] = STEP - 2 - recording.config.max_staleness


def edit_submitted_updates(recording: Recording, **fields) -> None:
    for events in recording.worker_events.values():
        for event in select_events(events, "update_lodged"):
            event.update(fields)


def keep_stale_updates(recording: Recording) -> None:
    edit_submitted_updates(recording, version=0)


def keep_flagged_updates(recording: Recording) -> None:
    edit_submitted_updates(recording, dependencies=recording.list_flags()[0].node_id.to_bytes(4, "little").hex())


def save_batch_twice(recording: Recording) -> None:
    update = get_first_update(recording)
    update.batch_ids.append(update.batch_ids[0])


def reissue_saved_batch(recording: Recording) -> None:
    recording.log.append(entries.BatchesLeased(get_first_update(recording).batch_ids, b""))


def move_flag_earlier(recording: Recording) -> None:
    recording.steps[STEP].flagged_ids |= {recording.steps[STEP].records[1].work[0].node_id}


def flag_honest_node(recording: Recording) -> None:
    node_id = next(
        n for n, name in recording.names.items() if name in recording.worker_events and not recording.is_cheater(name)
    )
    recording.log.append(entries.NodesFlagged([entries.Flag(node_id, "planted", bytes(32))]))


def pay_hop_twice(recording: Recording) -> None:
    edit_rows(recording, "final_hops", lambda rows: rows + rows[:1])


def finalize_without_audits(recording: Recording) -> None:
    for step in recording.steps:
        for record in step.records:
            record.audits.passes.clear()


def reduce_final_credit(recording: Recording) -> None:
    edit_rows(recording, "final_ledger", lambda rows: [row | {"final": 0} for row in rows])


def fork_archive(recording: Recording) -> None:
    recording.archives["coordinator-1"][0][STEP] = b"fork"


def isolate_leader(recording: Recording) -> None:
    names = [f"coordinator-{recording.steps[STEP].leader_index}"]
    fault = {"event_index": -1, "action": "partition", "names": names}
    recording.history.append(fault | {"event": "event_started", "time": recording.save_times[STEP - 2]})
    recording.history.append(fault | {"event": "event_ended", "time": recording.save_times[STEP + 1]})


def lose_invite(recording: Recording) -> None:
    recording.calls.append({"kind": "invite", "arguments": ["lost"], "exit_code": 0, "stderr": ""})


def get_honest_work(recording: Recording, step: int) -> tuple[entries.StageRecord, entries.NodeWork]:
    return next(
        (record, work)
        for record in recording.steps[step].records
        for work in record.work
        if work.updates and work.delivered_share >= 0.5 and not recording.is_cheater(recording.names[work.node_id])
    )


def remove_faults(recording: Recording) -> None:
    recording.history = [event for event in recording.history if event["event"] != "event_started"]


def expire_honest_audit(recording: Recording) -> None:
    remove_faults(recording)
    record, work = get_honest_work(recording, STEP)
    record.audits.expired_ids.append(work.node_id)


def waive_without_fault(recording: Recording) -> None:
    remove_faults(recording)
    record, work = get_honest_work(recording, STEP)
    record.audits.waivers.append(entries.AuditWaiver(work.node_id, work.updates[0].sequence))


def pay_waived_hop(recording: Recording) -> None:
    for step in recording.steps:
        for record in step.records:
            record.audits.waivers.extend(entries.AuditWaiver(a.node_id, a.sequence) for a in record.audits.passes)
            record.audits.passes.clear()


def leave_audits_open(recording: Recording) -> None:
    remove_faults(recording)
    finalize_without_audits(recording)


def load_old_step(recording: Recording) -> None:
    events = [{"event": "started", "time": recording.save_times[STEP] + 0.001}, {"event": "synced", "step": STEP - 1}]
    recording.worker_events["worker-0000"] += [{"node_id": 0, "time": 0} | event for event in events]


def claim_stale_status(recording: Recording) -> None:
    remove_faults(recording)
    call = recording.select_calls("status")[0]
    call["stdout"] = json.dumps(json.loads(call["stdout"]) | {"pause_reasons": ["this status may be out of date"]})


EXPECTED_RULES = {
    put_holders_on_one_host: "1 three unflagged hosts",
    corrupt_update_of_holder: "1 holder's files rebuild the step",
    change_learning_rate: "1 step is its parent plus its update",
    resume_from_earlier_step: "1 coordinator resumes at the latest step",
    age_downstream_pass: "2 saved hop is at most K old",
    keep_stale_updates: "2 no stale update in local weights",
    keep_flagged_updates: "4 no flagged work in local weights",
    save_batch_twice: "3 hop is saved once",
    reissue_saved_batch: "3 saved batch is not reissued",
    move_flag_earlier: "4 no flagged node on a saved path",
    flag_honest_node: "4 flagged node cheated",
    pay_hop_twice: "4 row is one saved hop",
    finalize_without_audits: "4 final hop has no open sample",
    reduce_final_credit: "4 final credit never decreases",
    fork_archive: "5 archives agree",
    isolate_leader: "5 minority saves nothing",
    lose_invite: "operator: confirmed change is logged",
    expire_honest_audit: "4 honest audit does not expire",
    waive_without_fault: "4 waiver follows a fault of the lab",
    pay_waived_hop: "4 waived hop is void",
    leave_audits_open: "4 honest audits drain",
    load_old_step: "1 joiner loads the latest step",
    claim_stale_status: "operator: status is out of date only near a fault",
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory.resolve()
    baseline = check_recording(Recording(directory)).violations
    missed_count = 0
    for plant_violation, rule in EXPECTED_RULES.items():
        with tempfile.TemporaryDirectory() as copy:
            shutil.copytree(directory / "observed", Path(copy, "observed"))
            for name in ("run", "commands.jsonl"):
                Path(copy, name).symlink_to(directory / name)
            recording = Recording(Path(copy))
            plant_violation(recording)
            is_found = len(check_recording(recording).violations[rule]) > len(baseline[rule])
        print(f"{'found' if is_found else 'MISSED':6}  {plant_violation.__name__}: {rule}")
        missed_count += not is_found
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
