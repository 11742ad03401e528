"""What a lab relies on when it pays or excludes a volunteer: the payout periods, and the evidence of each flag."""

import tempfile
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep, download_evidence, read_store
from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.reports.statements import WHOLE_RUN, Period, Statements
from swarmpipe.reports.unverified import list_compensable_credits
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.locations import count_complete_directories
from swarmpipe.store.majority import MajorityStore
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_format import EarlierEvidenceError
from swarmpipe.verification.evidence_keys import EVIDENCE_PREFIX, VERDICTS_PREFIX, parse_id


def examine_settlement(location: RunLocation) -> Findings:
    """Verify two payout periods, rebuild the latest step from the store, and replay the evidence of every flag."""
    findings = Findings()
    with closing(location.open_archive()) as archive:
        statements = Statements(archive)
        if len(statements.saves) > 1:
            _check_periods(statements, findings)
        _check_store(location, archive, statements.state, findings)
    _check_unverified_credit(statements.state, findings)
    return findings


def _check_periods(statements: Statements, findings: Findings) -> None:
    """The first half of the steps and the rest must pay exactly the final credit, and take none back."""
    paid: Counter[int] = Counter()
    last_save, next_save = statements.saves[len(statements.saves) // 2 - 1 :][:2]
    for period in (Period(0, last_save.step), Period(next_save.step)):
        for row in statements.compute_node_rows(period):
            paid[row.node_id] += row.payable
            if row.payable < 0:
                findings.add_violation(
                    Promise.CREDIT_AND_EXCLUSION, f"the final credit of node {row.node_id} decreased"
                )
    for row in statements.compute_node_rows(WHOLE_RUN):
        if paid[row.node_id] != row.final:
            findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION,
                f"two periods pay node {row.node_id} {paid[row.node_id]} credits, but it has final={row.final}",
            )


def _check_unverified_credit(state: RunState, findings: Findings) -> None:
    """Only a late answer or the operator can pay it."""
    if credits := list_compensable_credits(state):
        findings.add_warning(
            f"{sum(credits.values())} credits of {len(credits)} nodes, such as node {min(credits)}, are unpaid because "
            "their checks have no answer; see `swarmpipe ledger unverified`"
        )


def _check_store(location: RunLocation, archive: Archive, state: RunState, findings: Findings) -> None:
    """The store must rebuild the latest step, and have the evidence of each flag that can be appealed."""
    contestable_flags = set(list_contestable_flags(state))
    parent = location.live.admin.path if location.live else None  # A file can exceed a tmpfs.
    for stage_index in range(len(state.stages) if state.step >= 0 else 0):
        with tempfile.TemporaryDirectory(prefix=".check-", dir=parent) as name:
            try:
                SavedStep(location, archive, state, state.step).load_weights(stage_index, Path(name))
                findings.coverage["stages in the store"] += 1
            except (UserError, UnavailableError) as error:
                _report_missing(location, findings, Promise.DURABILITY, f"the latest step is not rebuilt: {error}")
    stored_ids: set[bytes | None] = set()  # A long run has released the evidence of most of its flags.
    with suppress(UserError, UnavailableError):
        stored_ids = set(map(parse_id, read_store(location, lambda store: store.list_keys(EVIDENCE_PREFIX))))
    for flag in (flag for flag in state.flags.values() if flag in contestable_flags or flag.evidence_id in stored_ids):
        with tempfile.TemporaryDirectory(prefix=".check-", dir=parent) as name:
            try:
                download_evidence(location, archive, flag, path := Path(name, "evidence"))
            except (UserError, UnavailableError) as error:
                if flag in contestable_flags:
                    message = f"the flag of node {flag.node_id} has no evidence: {error}"
                    _report_missing(location, findings, Promise.CREDIT_AND_EXCLUSION, message)
            else:
                _replay_flag(path, flag, state, findings)


def _report_missing(location: RunLocation, findings: Findings, promise: Promise, message: str) -> None:
    """An acknowledged object may be absent from a minority of the store's directories."""

    async def is_store_whole(store: Store) -> bool:
        await store.list_keys(VERDICTS_PREFIX)
        if not isinstance(store, MajorityStore):  # a live lab or a bucket
            return True
        return 2 * count_complete_directories(Path(location.name)) > len(location.load_description().coordinators)

    try:
        is_whole = read_store(location, is_store_whole)
    except (UserError, UnavailableError, OSError):
        is_whole = False
    if is_whole:
        findings.add_violation(promise, message)
    else:
        findings.add_unverified(
            promise,
            f"{message}, but RUN lacks a majority of the store; repeat `check` with the directories of all "
            "coordinators, or with the admin directory while the lab runs",
        )


def _replay_flag(path: Path, flag: Flag, state: RunState, findings: Findings) -> None:
    try:
        replay = replay_evidence(path, state.backups.grant_keys)
    except EarlierEvidenceError:
        findings.coverage["flags of earlier releases"] += 1
        findings.add_warning(f"only an earlier release can replay the evidence against node {flag.node_id}")
    except UserError as error:
        findings.add_violation(
            Promise.CREDIT_AND_EXCLUSION, f"the flag of node {flag.node_id} has no evidence: {error}"
        )
    else:
        findings.coverage["replayed flags"] += 1
        if not replay.is_confirmed:
            findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the evidence against node {flag.node_id} is refuted")
