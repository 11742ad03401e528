"""What a lab relies on when it pays or excludes a volunteer: the payout periods, and the evidence of each flag."""

import tempfile
from collections import Counter
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from swarmpipe.operations.client import AdminClient, LiveRun
from swarmpipe.operations.runs import RunLocation
from swarmpipe.replication.retention import list_contestable_flags
from swarmpipe.reports.statements import WHOLE_RUN, Period, Statements
from swarmpipe.reports.unverified import list_unverified_rows
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.referees import list_referees
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.testbed.checker.findings import Findings, Promise
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_directory import (
    download_evidence,
    find_evidence_path,
    has_evidence,
    has_intact_evidence,
)
from swarmpipe.verification.evidence_format import EarlierEvidenceError


def examine_settlement(location: RunLocation, referee_directories: Sequence[Path]) -> Findings:
    """Verify two payout periods, and replay the evidence of every flag. referee_directories omits wiped ones."""
    findings = Findings()
    with closing(location.open_archive()) as archive:
        statements = Statements(archive)
        if len(statements.saves) > 1:
            _check_periods(statements, findings)
    _check_unverified_credit(statements.state, findings)
    _check_evidence(location, referee_directories, statements.state, findings)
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


def _check_evidence(
    location: RunLocation, referee_directories: Sequence[Path], state: RunState, findings: Findings
) -> None:
    """Missing evidence is a violation if all referee directories were read, or if a live lab has no copy."""
    directories = [*referee_directories, *location.list_copy_directories()]  # Coordinators have copies.
    referee_count, contestable_flags = _count_referees(location, state), set(list_contestable_flags(state))
    live = location.live
    for flag in state.flags.values():
        holders = [directory for directory in directories if has_evidence(directory, flag)]
        if directory := next((directory for directory in holders if has_intact_evidence(directory, flag)), None):
            _replay_flag(find_evidence_path(directory, flag.node_id, flag), flag, findings)
            continue
        if not (holders or flag in contestable_flags):
            continue
        reason = f"the file in {holders[0]} is damaged" if holders else "no directory of the lab has its file"
        if live:
            try:
                if not (reason := _replay_remote_evidence(live, flag, findings)):
                    continue
            except UnavailableError:
                live = None
        if live or len(referee_directories) >= referee_count:
            findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION, f"the flag of node {flag.node_id} has no evidence: {reason}"
            )
        else:
            findings.add_unverified(
                Promise.CREDIT_AND_EXCLUSION,
                f"the flag of node {flag.node_id} was not replayed: {reason}, but RUN has only "
                f"{len(referee_directories)} of {referee_count} referee directories; repeat `check` with all of them, "
                "or with the admin directory while the lab runs",
            )


def _count_referees(location: RunLocation, state: RunState) -> int:
    try:
        return len(set(list_referees(location.load_description(), state)))
    except FileNotFoundError:
        return 1 + len(state.added_referees)


def _replay_remote_evidence(live: LiveRun, flag: Flag, findings: Findings) -> str:
    """Return why no lab node supplied the evidence of flag, or "". Raises UnavailableError if no referee answers."""

    async def download_file(client: AdminClient) -> str:
        referees = await client.fetch_referees()
        try:
            await download_evidence(client.endpoint, [*referees, *client.contacts], flag, path)
        except UnavailableError as error:
            if not any(client.endpoint.get_connection(contact.node_id) for contact in referees):
                raise
            return str(error)
        return ""

    with tempfile.TemporaryDirectory(prefix=".check-", dir=live.admin.path) as directory:  # A file can exceed a tmpfs.
        path = Path(directory, "evidence")
        if not (reason := live.execute(download_file)):
            _replay_flag(path, flag, findings)
    return reason


def _replay_flag(path: Path, flag: Flag, findings: Findings) -> None:
    try:
        replay = replay_evidence(path)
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
