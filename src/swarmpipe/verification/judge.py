"""The judge that auditors, the referee and evidence replay share. A verdict depends only on its arguments."""

import asyncio

from swarmpipe.errors import UnavailableError
from swarmpipe.protocol.audit_messages import (
    AuditCase,
    Case,
    Outcome,
    ReceiptCase,
    ScreenCase,
    TileCase,
    UpdateCase,
    Verdict,
)
from swarmpipe.verification.aggregates import judge_tile
from swarmpipe.verification.case_context import CaseContext, FalseStatementError, InvalidCaseError
from swarmpipe.verification.materials import Materials, MissingWeightsError, UnansweredError, WithheldError
from swarmpipe.verification.screens import Screen
from swarmpipe.verification.updates import judge_audit, judge_receipt, judge_update

MAX_REASON_LENGTH = 500
SLOW_HOLDER_SHARE = 0.5  # of the timeout; if its downloads took less, a case that timed out is the judge's failure


async def judge_case(case: Case, seed: bytes, materials: Materials, timeout_s: float | None = None) -> Verdict:
    """Return "failed" only for a signed statement that is provably false, or for the alarm of a screen."""
    context = CaseContext(materials, seed)
    outcome: Outcome = "passed"
    node_id, reason = 0, ""
    try:
        async with asyncio.timeout(timeout_s):
            await _dispatch_case(context, case)
    except FalseStatementError as error:
        outcome, node_id, reason = "failed", error.node_id, str(error)
    except UnansweredError as error:
        outcome = "withheld" if isinstance(error, WithheldError) else "unanswered"
        node_id, reason = error.node_id, str(error)
    except TimeoutError:
        node_id = materials.fetcher.find_slow_holder(SLOW_HOLDER_SHARE * (timeout_s or 0.0))
        outcome, reason = "unanswered" if node_id else "deferred", f"the case exceeded timeout_s={timeout_s:.3g}"
    except MissingWeightsError as error:
        outcome, reason = "missing_step", str(error)
    except (UnavailableError, OSError) as error:
        outcome, reason = "deferred", str(error)
    except (InvalidCaseError, FloatingPointError) as error:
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
        context.neighbour_cases,
        context.latest_pass if outcome == "failed" else None,
    )


async def _dispatch_case(context: CaseContext, case: Case) -> None:
    match case:
        case UpdateCase():
            await judge_update(context, case)
        case ReceiptCase():
            await judge_receipt(context, case)
        case TileCase():
            await judge_tile(context, case)
        case ScreenCase():
            await Screen(context, case).check()
        case AuditCase():
            await judge_audit(context, case)
