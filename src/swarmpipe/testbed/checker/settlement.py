"""What a lab relies on when it pays or excludes a volunteer: the payout periods, and the evidence of each flag."""

from collections import Counter
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from swarmpipe.ledger.statements import WHOLE_RUN, Period, Statements
from swarmpipe.ledger.unverified import list_unverified_rows
from swarmpipe.operations.runs import RunLocation
from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.checker.findings import Findings, Promise
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_directory import find_evidence_path, has_evidence, has_intact_evidence
from swarmpipe.verification.evidence_format import EarlierEvidenceError


def examine_settlement(location: RunLocation, referee_directories: Sequence[Path]) -> Findings:
    """Verify two payout periods, and replay the evidence of every flag unless referee_directories is empty."""
    findings = Findings()
    with closing(location.open_archive()) as archive:
        statements = Statements(archive)
        if len(statements.saves) > 1:
            _check_periods(statements, findings)
    _check_unverified_credit(statements.state, findings)
    if referee_directories:
        _check_evidence(referee_directories, statements.state, findings)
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
    """The log does not show whether the lab or the node was unreachable, so the operator must decide."""
    rows = list_unverified_rows(state)
    if credits := {row.node_id: row.unverified - row.compensation for row in rows if row.unverified > row.compensation}:
        findings.add_warning(
            f"{sum(credits.values())} credits of {len(credits)} nodes, such as node {min(credits)}, are unpaid because "
            "the lab could not verify them; if it caused that, use `swarmpipe admin compensate`"
        )


def _check_evidence(referee_directories: Sequence[Path], state: RunState, findings: Findings) -> None:
    referee_count = 1 + max((REFEREE_IDS.index(contact.node_id) for contact in state.added_referees), default=0)
    contestable_flags = set(list_contestable_flags(state))
    for flag in state.flags.values():
        directory = max(
            referee_directories, key=lambda path: (has_intact_evidence(path, flag), has_evidence(path, flag))
        )
        if flag not in contestable_flags and not has_evidence(directory, flag):
            continue
        flag_step = max(0, state.ledger.get_balance(flag.node_id).flag_step)
        if flag_step < state.restored_step and not has_evidence(directory, flag):
            findings.add_warning(f"the evidence against node {flag.node_id} was lost with the lab before a restore")
            continue
        if len(referee_directories) < referee_count and not has_intact_evidence(directory, flag):
            findings.add_warning(
                f"the evidence against node {flag.node_id} is not in these {len(referee_directories)} of "
                f"{referee_count} referee directories; `swarmpipe admin evidence` asks every referee"
            )
            continue
        try:
            replay = replay_evidence(find_evidence_path(directory, flag.node_id, flag))
        except EarlierEvidenceError:
            findings.coverage["flags of earlier releases"] += 1
            continue
        except UserError as error:
            findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION, f"the flag of node {flag.node_id} has no evidence: {error}"
            )
            continue
        findings.coverage["replayed flags"] += 1
        if not replay.is_confirmed:
            findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the evidence against node {flag.node_id} is refuted")
