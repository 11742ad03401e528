"""The verifier that auditors, the referee and evidence replay share. A verdict depends only on its arguments."""

import asyncio
import dataclasses

from swarmpipe.protocol.audit_messages import (
    Outcome,
    ReceiptTask,
    RecheckTask,
    ScreenTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.verification.aggregates import verify_tile
from swarmpipe.verification.materials import Materials, MissingWeightsError, UnansweredError, WithheldError
from swarmpipe.verification.screens import Screen
from swarmpipe.verification.task_context import FalseStatementError, InvalidTaskError, LayoutChangedError, TaskContext
from swarmpipe.verification.updates import verify_audit, verify_receipt, verify_update

MAX_REASON_LENGTH = 500
SLOW_HOLDER_SHARE = 0.5  # of the timeout; if its downloads took less, a task that timed out is the verifier's failure


async def verify_task(task: Task, seed: bytes, materials: Materials, timeout_s: float | None = None) -> Verdict:
    """Return "failed" only for a signed statement that is provably false, or for the alarm of a screen."""
    context = TaskContext(materials, seed)
    outcome: Outcome = "passed"
    node_id, reason, is_small_mismatch = 0, "", False
    try:
        async with asyncio.timeout(timeout_s):
            try:
                await _dispatch_task(context, task)
            except LayoutChangedError as change:
                context = TaskContext(dataclasses.replace(materials, layout=change.layout, select_layout=None), seed)
                await _dispatch_task(context, task)
        if context.small_mismatch is not None:
            raise context.small_mismatch
    except FalseStatementError as error:
        outcome, node_id, reason = "failed", error.node_id, str(error)
        is_small_mismatch = error is context.small_mismatch
    except UnansweredError as error:
        outcome = "withheld" if isinstance(error, WithheldError) else "unanswered"
        node_id, reason = error.node_id, str(error)
    except TimeoutError:
        node_id = materials.fetcher.find_slow_holder(SLOW_HOLDER_SHARE * (timeout_s or 0.0))
        outcome, reason = "unanswered" if node_id else "deferred", f"the task exceeded timeout_s={timeout_s:.3g}"
    except MissingWeightsError as error:
        outcome, reason = "missing_step", str(error)
    except (UnavailableError, OSError) as error:
        outcome, reason = "deferred", str(error)
    except (InvalidTaskError, FloatingPointError) as error:
        outcome, reason = "unable", str(error)
    finally:
        materials.fetcher.cancel_downloads()
    return Verdict(
        outcome,
        node_id,
        reason[:MAX_REASON_LENGTH],
        context.errors,
        context.hop_count,
        context.witness,
        context.neighbour_tasks,
        context.latest_pass if outcome == "failed" else None,
        is_small_mismatch=is_small_mismatch,
        offset_headers=context.offset_headers,
        delay_s=materials.fetcher.measure_delay_s(),
    )


async def _dispatch_task(context: TaskContext, task: Task) -> None:
    match task:
        case UpdateTask():
            await verify_update(context, task)
        case ReceiptTask():
            await verify_receipt(context, task)
        case TileTask():
            await verify_tile(context, task)
        case ScreenTask():
            await Screen(context, task).check()
        case RecheckTask():
            await verify_audit(context, task)
