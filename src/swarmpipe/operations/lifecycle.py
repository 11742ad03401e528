"""Operations that take the run several log entries to complete: a rollback and the end of a run."""

import asyncio
from collections.abc import Callable

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.messages import GetProgress, RunProgress
from swarmpipe.runlog.entries import FinishRequested, RollbackRequested
from swarmpipe.runtime.errors import UnavailableError, UserError

POLL_INTERVAL_S = 0.25

Reporter = Callable[[str], None]


async def roll_back_run(client: AdminClient, step: int, report: Reporter) -> RunProgress:
    """Return once a new step has the weights of step."""
    initial = await client.query(GetProgress(), RunProgress)
    await client.commit_entry(RollbackRequested(step))
    progress = await wait_for_progress(client, lambda progress: not progress.is_rolling_back, report)
    if progress.rollbacks == initial.rollbacks or progress.rollbacks[max(progress.rollbacks)] != step:
        raise UserError(f"the rollback to step {step} was cancelled or replaced by another command")
    if progress.learning_rate != initial.learning_rate:
        report(f"The learning rate is {progress.learning_rate:g} again, as at step {step}.")
    return progress


async def finish_run(client: AdminClient, report: Reporter) -> RunProgress:
    """Return once the connected nodes are checked. The credit behind an unanswered check stays held."""
    await client.commit_entry(FinishRequested())
    return await wait_for_progress(client, lambda progress: progress.phase == "finished", report)


async def wait_for_progress(
    client: AdminClient, is_complete: Callable[[RunProgress], bool], report: Reporter
) -> RunProgress:
    """Report each new reason for waiting. The operation is in the log, so it outlasts an outage and this command."""
    reported: set[str] = set()
    while True:
        try:
            progress = await client.query(GetProgress(), RunProgress)
        except UnavailableError:
            reasons = ["no coordinator answers"]
        else:
            if is_complete(progress):
                return progress
            reasons = progress.pause_reasons
        for reason in reasons:
            if reason not in reported:
                reported.add(reason)
                report(f"Waiting: {reason}")
        await asyncio.sleep(POLL_INTERVAL_S)
