"""Reverts the fix of one known fault at a time, and reports how many seeds the simulator needs to find it.

python -m benchmarks.reversions --processes 4 [NAME ...]

A seed counts only if it passes with the fix. --without-scripts skips the seeds with a scripted cheater, so that only
faults and mutation can find it. With --scripts-only, a fault that is named after a strategy gets only its seeds.
"""

import argparse
import contextlib
import functools
import itertools
import sys
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.audit.sampling import Sampler
from swarmpipe.coordinator.audit import check_table
from swarmpipe.coordinator.audit.screening import Screens
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.supervisor import grants, holders
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.ledger.escrow import Escrow
from swarmpipe.protocol import hop_rules, hosts
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.work import Receipt
from swarmpipe.runlog import state, stored_log
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.optimizer_lineage import OptimizerLineage
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.testbed.cheaters.names import STRATEGIES
from swarmpipe.testbed.simulation.log import ModelLog
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings, list_strategies, sample_settings
from swarmpipe.verification import updates, verifier
from swarmpipe.worker import context
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.averaging.tile_states import TileStates
from swarmpipe.worker.pipeline import hop_inputs, trainer
from swarmpipe.worker.pipeline.rejections import Rejections
from swarmpipe.worker.process import Worker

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


def trust_reported_step(original, sampler, statement, hop_count):
    member = sampler._count_unsaved_hops.__self__._members.get(statement.signer_id)
    return (member is None or member.step >= 0) and original(sampler, statement, hop_count)


def check_only_dependencies(original, table, node_id, header, encoded_grants):
    if not set(unpack_ids(header.dependencies)) <= table._stage.state.nodes.keys():
        raise ProtocolError("the update names an unknown node")
    return []


def count_every_holder(original, items, get_key, max_count):
    return list(items)[:max_count]


def forget_offenses(kinds, original, tracker, kind, *arguments):
    if kind not in kinds:
        original(tracker, kind, *arguments)


async def pass_every_tile(*_):
    return None


def allow_one_more_step(original, version, step, max_staleness):
    return original(version, step, max_staleness + 1)


def append_without_fencing(original, log, writer_index, index, entry):
    return original(log, writer_index, len(log.entries) if b"BatchesLeased" in entry else index, entry)


def pass_unanswered_check(original, state, event):
    return "passed" if event == "unanswered" else original(state, event)


def count_updates(original, escrow, audit_rate, has_stopped):
    """The escrow is released after 100 updates, however little they are worth."""
    return original(escrow, audit_rate, has_stopped or len(escrow.lots) > 100)


async def store_no_records(original, store, records):
    return None


def restart_sequences(original, worker, welcome):
    if worker.replica is None:
        worker._sequences = itertools.count()
    original(worker, welcome)


def branch_on_reason(original, table, task, verdict):
    return original(table, task, replace(verdict, errors={"screen_gradient": float("gradient" in verdict.reason)}))


TILE_OFFENSES = ("aggregating", "storing", "contributing")
REVERSIONS: dict[str, list[Patch]] = {
    # The faults of 0.2.0
    "receiver_accepts_invalid_gradient": [(hop_inputs, "read_gradient", check_only_in_verifier)],
    "unknown_path_node": [
        (hop_rules, "validate_backward_receipt", accept_any_path_suffix),
        (hop_inputs, "attach_gradient", adopt_path_of_receipt),
    ],
    "false_heartbeat": [(Sampler, "sample_work", trust_reported_step)],
    "padded_update": [(GrantTable, "read_submission", check_only_dependencies)],
    "escrow_counts_updates": [(Escrow, "release_credit", count_updates)],
    "partial_weight_gradient": [(updates, "_compare_root", do_nothing)],
    "holders_on_one_host": [(module, "select_independent", count_every_holder) for module in (hosts, holders)],
    "withhold_tiles": [
        (OffenseTracker, "record_offense", functools.partial(forget_offenses, TILE_OFFENSES)),
        (Round, "_schedule_review", do_nothing),
    ],
    "withhold_evidence": [(check_table, "get_next_state", pass_unanswered_check)],
    "forged_momentum": [
        (verifier, "verify_tile", pass_every_tile),
        (OptimizerLineage, "apply_flag", do_nothing),
    ],
    "flagged_work_in_momentum": [(OptimizerLineage, "apply_flag", do_nothing)],
    "unjudged_audit_is_paid": [
        (check_table, "get_next_state", pass_unanswered_check),
    ],
    "power_cut_voids_credit": [(EvidenceStore, "_sync_bundles", do_nothing)],
    "no_state_backup": [(TileStates, "store", pass_every_tile)],
    "restarted_worker_is_idle": [(Worker, "_start_replica", restart_sequences)],
    "unanswered_screen": [(Screens, "continue_exactly", do_nothing)],
    "branch_on_reason": [(Screens, "_select_task", branch_on_reason)],
    # Damage and framing that the search found
    "duplicate_forward": [(OffenseTracker, "record_edge", do_nothing)],
    "oversized_repair": [
        (Rejections, "take_false_receipts", lambda *arguments: []),
    ],
    "abort_and_reconnect": [(StageWiring, "record_session", do_nothing)],
    # The mechanisms of the five promises
    "storage_proof": [(holders, "is_proof_valid", lambda *arguments: True)],
    "record_majority": [(stored_log, "put_records", store_no_records)],
    "staleness": [(module, "is_fresh", allow_one_more_step) for module in (state, grants, context, trainer)],
    "at_most_once": [(BatchTable, "mark_saved", do_nothing)],
    "exclusion": [(state.RunState, "depends_on_flagged", lambda *arguments: False)],
    "flag_voids_credit": [(Escrow, "apply_flag", lambda *_: [])],
    "flags_are_committed": [(Leader, "_propose_flags", do_nothing)],
    "fencing": [(ModelLog, "append_entry", append_without_fencing)],
}
# In a seed, the audits of new keys catch these two cheats first. Their reversions must fail a test instead.
REVERSION_TESTS = {
    "unanswered_screen": "tests/verification/test_screening.py::"
    "test_screen_that_no_verifier_gets_is_held_as_an_exact_check_across_a_failover",
    "branch_on_reason": "tests/verification/test_screening.py::"
    "test_alarm_disputes_only_a_statement_of_its_subject_whatever_its_text",
}
# The faults of 0.2.0 that are outside the simulated protocol.
REGRESSION_TESTS = {
    "swallowed_exception": "tests/transport/test_calls.py::test_internal_error_of_a_handler_ends_its_process",
    "learning_rate": "tests/coordinator/test_lifecycle.py::test_implausible_learning_rate_needs_a_confirmation",
    "hop_prices": "tests/ledger/test_accounting.py::test_price_follows_the_arithmetic_of_a_stage",
    "restore": "tests/ledger/test_payouts.py::test_restore_keeps_the_logged_payouts",
    "traffic_cap": "tests/cli/test_volunteer_journey.py::test_volunteer_over_a_cap_loses_no_credit_of_its_open_audits",
}


def bind_original(replacement: Callable[..., object], original: object) -> Callable[..., object]:
    return lambda *arguments: replacement(original, *arguments)


@contextlib.contextmanager
def revert_fix(name: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for owner, attribute, replacement in REVERSIONS[name]:
            patched = bind_original(replacement, getattr(owner, attribute))
            stack.enter_context(mock.patch.object(owner, attribute, patched))
        yield


def is_found_by_test(name: str) -> bool:
    with revert_fix(name):
        return pytest.main(["-p", "no:terminal", REVERSION_TESTS[name]]) == pytest.ExitCode.TESTS_FAILED


def find_failure(name: str, settings: SimulationSettings) -> str:
    """Return the failure that the reversion causes with settings, or ""."""
    with revert_fix(name):
        outcome = try_simulation(settings)
    return outcome if isinstance(outcome, str) and not isinstance(try_simulation(settings), str) else ""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=[*REVERSIONS, *REGRESSION_TESTS])
    parser.add_argument("--count", type=int, default=2000, help="the most seeds for one fault")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--without-scripts", action="store_true")
    parser.add_argument("--scripts-only", action="store_true")
    arguments = parser.parse_args()
    all_candidates = list(map(sample_settings, range(arguments.count)))
    if arguments.without_scripts:
        all_candidates = [
            item for item in all_candidates if all(name.startswith("mutate_") for name in list_strategies(item))
        ]
    missed_count = 0
    for name in arguments.names:
        if name in REGRESSION_TESTS:
            print(f"{name}: not simulated; see {REGRESSION_TESTS[name]}")
            continue
        if name in REVERSION_TESTS:
            missed_count += not (is_found := is_found_by_test(name))
            print(f"{name}: {'found' if is_found else 'not found'} by {REVERSION_TESTS[name]}", flush=True)
            continue
        is_scripted = name in STRATEGIES and arguments.scripts_only
        candidates = [item for item in all_candidates if not is_scripted or name in list_strategies(item)]
        with create_pool(arguments.processes) as pool:
            failures = enumerate(pool.imap(functools.partial(find_failure, name), candidates))
            index, failure = next((item for item in failures if item[1]), (-1, ""))
        missed_count += not failure
        result = f"found after {index + 1} seeds, with {list_strategies(candidates[index])}: {failure[:240]}"
        print(f"{name}: {result if failure else f'not found in {len(candidates)} seeds'}", flush=True)
    return int(bool(missed_count))


if __name__ == "__main__":
    sys.exit(main())
