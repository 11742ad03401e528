"""Reverts the fix of one known fault at a time, and reports how many seeds the simulator needs to find it.

python -m benchmarks.reversions --processes 4 [NAME ...]

A seed counts only if it passes with the fix. --without-scripts skips the seeds with a scripted cheater, so that only
faults and mutation can find it.
"""

import argparse
import contextlib
import dataclasses
import functools
import sys
from collections.abc import Callable
from types import SimpleNamespace
from unittest import mock

from swarmpipe.coordinator.audit.offenses import OffenseTracker
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.audit.tasks import TaskTracker
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.coordinator.supervisor import aggregators, grants, holders
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.ledger import accounting, escrow
from swarmpipe.protocol import hop_rules, hosts
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.work import Receipt
from swarmpipe.runlog import state
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.optimizer_lineage import OptimizerLineage
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.testbed.simulation.log import ModelLog
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings, list_strategies, sample_settings
from swarmpipe.verification import aggregates
from swarmpipe.verification.task_context import TaskContext
from swarmpipe.verification.tolerances import get_severity
from swarmpipe.worker import context
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.pipeline import hop_inputs, trainer

# The owner, its attribute, and a replacement whose first argument is the original.
Patch = tuple[object, str, Callable[..., object]]


def do_nothing(original, *arguments):
    return None


def accept_any_path_suffix(original, receipt, signer_id, grant, stage_index):
    with contextlib.suppress(ProtocolError):
        return original(receipt, signer_id, grant, stage_index)
    if not receipt.path.startswith(grant.path) or receipt.batch_id != grant.batch_id:
        raise ProtocolError("the gradient has another path than its grant")


def adopt_path_of_receipt(original, hop, signed_grant, signed_receipt, gradient):
    original(hop, signed_grant, signed_receipt, gradient)
    hop.path = signed_receipt.read(Receipt).path


def check_only_in_verifier(original, *arguments):
    """The receiver then accepts a gradient for which the verifier flags it."""
    rules = SimpleNamespace(**vars(hop_rules) | {"validate_backward_receipt": lambda *arguments: None})
    with mock.patch.object(hop_inputs, "hop_rules", rules):
        return original(*arguments)


def trust_reported_step(original, scheduler, update, *arguments):
    return scheduler._stage.members[update.node_id].step >= 0 and original(scheduler, update, *arguments)


def check_only_dependencies(original, table, node_id, header, encoded_grants):
    if not set(unpack_ids(header.dependencies)) <= table._stage.state.nodes.keys():
        raise ProtocolError("the update names an unknown node")


def tolerate_update_errors(original, task, node_id, subject, errors):
    if "update" not in errors or get_severity(errors) > 1:
        original(task, node_id, subject, errors)


def count_every_holder(original, items, get_key, max_count):
    return list(items)[:max_count]


def forget_offenses(kinds, original, tracker, kind, *arguments):
    if kind not in kinds:
        original(tracker, kind, *arguments)


def ignore_state_errors(original, config, tile, claimed, expected):
    return original(config, tile, (claimed[0], expected[1]), expected)


def pass_unjudged_audit(original, tracker, entry, cause):
    tracker._record_pass(entry, cause._replace(node_id=REFEREE_ID))


def assign_no_backup(original, *arguments):
    return dataclasses.replace(original(*arguments), backup_target=None)


def allow_one_more_step(original, version, step, max_staleness):
    return original(version, step, max_staleness + 1)


def append_without_fencing(original, log, writer_index, index, entry):
    return original(log, writer_index, len(log.entries) if b"BatchesLeased" in entry else index, entry)


async def store_blobs_locally(original, log, blobs):
    log.replica.archive.put_blobs(blobs)


TILE_OFFENSES = ("withheld_tiles", "missed_aggregate", "missed_storage", "wasted_work")
REVERSIONS: dict[str, list[Patch]] = {
    # The faults of 0.2.0
    "receiver_accepts_invalid_gradient": [(hop_inputs, "read_gradient", check_only_in_verifier)],
    "unknown_path_node": [
        (hop_rules, "validate_backward_receipt", accept_any_path_suffix),
        (hop_inputs, "attach_gradient", adopt_path_of_receipt),
    ],
    "false_heartbeat": [(AuditScheduler, "on_submitted", trust_reported_step)],
    "padded_update": [(GrantTable, "check_submission", check_only_dependencies)],
    "escrow_counts_updates": [
        (accounting, "release_credit", lambda _, *values: escrow.release_unpriced_credit(*values))
    ],
    "partial_weight_gradient": [(TaskContext, "report_mismatch", tolerate_update_errors)],
    "holders_on_one_host": [(module, "select_independent", count_every_holder) for module in (hosts, holders)],
    "withhold_tiles": [
        (OffenseTracker, "record_offense", functools.partial(forget_offenses, TILE_OFFENSES)),
        (Round, "handle_missing", do_nothing),
    ],
    "withhold_evidence": [(TaskTracker, "_penalize_holder", do_nothing)],
    "forged_momentum": [
        (aggregates, "_measure_aggregate_error", ignore_state_errors),
        (OptimizerLineage, "apply_flag", do_nothing),
    ],
    "flagged_work_in_momentum": [(OptimizerLineage, "apply_flag", do_nothing)],
    "unjudged_audit_is_paid": [
        (TaskTracker, "_mark_unverified", pass_unjudged_audit),
        (TaskTracker, "_forfeit_credit", pass_unjudged_audit),
    ],
    "power_cut_voids_credit": [(EvidenceStore, "_sync_records", do_nothing)],
    "no_state_backup": [(aggregators, "TileAssignment", assign_no_backup)],
    # The mechanisms of the five promises
    "storage_proof": [(holders, "is_proof_valid", lambda *arguments: True)],
    "record_majority": [(ReplicatedLog, "_replicate_blobs", store_blobs_locally)],
    "staleness": [(module, "is_fresh", allow_one_more_step) for module in (state, grants, context, trainer)],
    "at_most_once": [(BatchTable, "mark_saved", do_nothing)],
    "exclusion": [(state.RunState, "depends_on_flagged", lambda *arguments: False)],
    "flag_voids_credit": [(accounting.Ledger, "apply_flag", do_nothing)],
    "flags_are_committed": [(Leader, "_propose_flags", do_nothing)],
    "fencing": [(ModelLog, "append_entry", append_without_fencing)],
}


def bind_original(replacement: Callable[..., object], original: object) -> Callable[..., object]:
    return lambda *arguments: replacement(original, *arguments)


def find_failure(name: str, settings: SimulationSettings) -> str:
    """Return the failure that the reversion causes with settings, or ""."""
    with contextlib.ExitStack() as stack:
        for owner, attribute, replacement in REVERSIONS[name]:
            patched = bind_original(replacement, getattr(owner, attribute))
            stack.enter_context(mock.patch.object(owner, attribute, patched))
        outcome = try_simulation(settings)
    return outcome if isinstance(outcome, str) and not isinstance(try_simulation(settings), str) else ""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(REVERSIONS))
    parser.add_argument("--count", type=int, default=2000, help="the most seeds for one fault")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--without-scripts", action="store_true")
    arguments = parser.parse_args()
    candidates = list(map(sample_settings, range(arguments.count)))
    if arguments.without_scripts:
        candidates = [item for item in candidates if all(name.startswith("mutate_") for name in list_strategies(item))]
    missed_count = 0
    for name in arguments.names:
        with create_pool(arguments.processes) as pool:
            failures = enumerate(pool.imap(functools.partial(find_failure, name), candidates))
            index, failure = next((item for item in failures if item[1]), (-1, ""))
        missed_count += not failure
        result = f"found after {index + 1} seeds, with {list_strategies(candidates[index])}: {failure[:240]}"
        print(f"{name}: {result if failure else f'not found in {len(candidates)} seeds'}", flush=True)
    return int(bool(missed_count))


if __name__ == "__main__":
    sys.exit(main())
