"""What docs/ledger.md promises an honest worker: its crashes and the failures of the lab cost no credit."""

from collections import defaultdict

from benchmarks.independent_check.recording import Findings, Recording, parse_rows, select_events

AUDIT_TIMEOUT_S = 30
AUDIT_TIMEOUT_STEPS = 6  # what `volunteer drain` allows for answering audits


def get_departure_time(recording: Recording, node_id: int) -> float:
    """Return the time of the node's last event. A worker with a wiped disk continues under another node_id."""
    events = recording.worker_events[recording.names[node_id]]
    return max((event["time"] for event in events if event["node_id"] == node_id), default=0.0)


def check_expiries(recording: Recording, findings: Findings) -> None:
    """Only a power cut, or an absence or fault as long as audit_deadline_s, may expire an honest node's audit."""
    withholder_ids = {  # A power cut can destroy evidence, but does not explain a missed deadline.
        event["subject_id"]
        for events in recording.coordinator_events.values()
        for event in select_events(events, "audit_forfeited")
        if "deadline" not in event["reason"]
    }
    # An earlier version, which made no such promise, saved the steps before an upgrade.
    upgrade_time = max((call["end"] for call in recording.select_calls("before_upgrade")), default=0.0)
    for index, step in enumerate(recording.steps):
        expired_ids = {node_id for record in step.records for node_id in record.audits.expired_ids}
        for node_id in expired_ids | {work.node_id for record in step.records for work in record.work}:
            name, save_time = recording.names[node_id], recording.save_times[index]
            if recording.is_cheater(name) or save_time < upgrade_time:
                continue
            is_justified = node_id not in expired_ids or (
                get_departure_time(recording, node_id) + recording.config.audit_deadline_s <= save_time
                or any(
                    (fault["action"] == "power_cut" and node_id in withholder_ids)
                    or end_time - fault["time"] >= recording.config.audit_deadline_s
                    for fault, end_time in recording.list_faults()
                    if name in fault["names"] and fault["time"] < save_time
                )
            )
            findings.require("4 honest audit does not expire", is_justified, f"{name} {node_id=} step={index}")
            findings.add_measurement("honest_expiry_count", node_id in expired_ids)


def check_waivers(recording: Recording, findings: Findings) -> None:
    """A waiver pays for unchecked work, so it needs an earlier fault that could have affected the referee."""
    fault_times = [
        fault["time"]
        for fault, _ in recording.list_faults()
        if any(not name.startswith("worker") for name in fault["names"])
    ]
    for index, step in enumerate(recording.steps):
        for waiver in (waiver for record in step.records for waiver in record.audits.waivers):
            is_justified = any(time < recording.save_times[index] for time in fault_times)
            findings.require("4 waiver follows a fault of the lab", is_justified, f"step={index} {waiver}")


def check_open_audits(recording: Recording, findings: Findings) -> None:
    """An open audit holds all later credit. Once the faults end, a present, honest node's open audits must drain."""
    closing_steps, expiry_steps = defaultdict(dict), {}
    for record in (record for step in recording.steps for record in step.records):
        expiry_steps |= dict.fromkeys(record.audits.expired_ids, record.step)
        for audit in [*record.audits.passes, *record.audits.waivers]:
            closing_steps[audit.node_id].setdefault(audit.sequence, record.step)
    times = [recording.save_times[step] for step in range(len(recording.steps))]
    calm_time = recording.get_calm_time()
    window_time = min(times[-1] - AUDIT_TIMEOUT_S, times[max(0, len(times) - 1 - AUDIT_TIMEOUT_STEPS)])
    for index, step in enumerate(recording.steps):
        for _, work, update in step.list_updates() if max(calm_time, times[index]) <= window_time else []:
            node_id = work.node_id
            is_present = get_departure_time(recording, node_id) > times[-2]
            if update.is_sampled and is_present and not recording.is_cheater(recording.names[node_id]):
                is_closed = update.sequence in closing_steps[node_id] or expiry_steps.get(node_id, -1) >= index
                is_draining = any(times[closing] > window_time for closing in closing_steps[node_id].values())
                label = f"step={index} {node_id=} {update.sequence=}"
                findings.require("4 honest audits drain", is_closed or is_draining, label)
                findings.add_measurement("late_audit_count", not is_closed)


def measure_unpaid_hops(recording: Recording, findings: Findings) -> None:
    """Count honest nodes' attempts whose lease has closed, including forward passes whose gradient never returned."""
    last_closed_step = len(recording.steps) - 2 - recording.config.max_staleness
    paid = {
        (row["node_id"], row["epoch"] * recording.log[0].batches_per_epoch + row["batch_index"])
        for row in parse_rows(recording.select_calls("final_hops")[0])
        if row["state"] != "void"
    }
    attempts = {
        (event["node_id"], event["batch_id"], event["lease_step"])
        for name, events in recording.worker_events.items()
        if not recording.is_cheater(name)
        for event in select_events(events, "forward") + select_events(events, "backward")
    }
    saved_leases = {batch_id: step for saved in recording.steps for batch_id, step in saved.lease_steps.items()}
    for node_id, batch_id, lease_step in attempts:
        if lease_step <= last_closed_step:
            is_paid = (node_id, batch_id) in paid and saved_leases[batch_id] == lease_step
            findings.add_measurement("honest_hop_count", 1)
            findings.add_measurement("unpaid_hop_count", not is_paid)


CHECKS = [check_expiries, check_waivers, check_open_audits, measure_unpaid_hops]
