"""The verifier that auditors, the referee and evidence replay share. A verdict depends only on its arguments."""

import asyncio
from collections.abc import Callable, Iterable

from swarmpipe.model.gpu.driver import DeviceError
from swarmpipe.protocol.audit_messages import (
    Attestation,
    ContributionTask,
    Outcome,
    ReceiptTask,
    ScreenTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.aggregates import verify_tile
from swarmpipe.verification.materials import Materials, MissingWeightsError, UnansweredError, WithheldError
from swarmpipe.verification.passes import verify_receipt
from swarmpipe.verification.screens import Screen
from swarmpipe.verification.sums import verify_contribution
from swarmpipe.verification.task_context import TaskContext
from swarmpipe.verification.updates import verify_update

MAX_REASON_LENGTH = 500
SLOW_SUBJECT_SHARE = 0.5  # If downloads took less than this share of the timeout, the verifier was the slow one.


async def verify_task(
    task: Task,
    seed: bytes,
    materials: Materials,
    timeout_s: float | None = None,
    attestations: Iterable[Signed] = (),
    request_extension: Callable[[], bool] = lambda: False,
) -> Verdict:
    """Return "failed" only for a signed statement that is provably false, or for the alarm of a screen.

    After a verdict with has_progress, downloads may continue until the caller cancels them or repeats this call.
    A timeout that the verifier's own computation has caused starts again if request_extension returns True.
    """
    context = TaskContext(materials, task.node_id, seed)
    outcome: Outcome
    fetcher, initial_byte_count, keeps_downloads = materials.fetcher, materials.fetcher.byte_count, False
    initial_wait_s, loop, timeout = fetcher.measure_wait_s(), asyncio.get_running_loop(), asyncio.timeout(None)
    timer: asyncio.TimerHandle | None = None

    def is_subject_slow() -> bool:
        return fetcher.measure_wait_s() - initial_wait_s >= SLOW_SUBJECT_SHARE * (timeout_s or 0.0)

    def handle_timeout() -> None:
        nonlocal timer, initial_wait_s
        if is_subject_slow() or not request_extension():
            return timeout.reschedule(loop.time())
        timer, initial_wait_s = loop.call_later(timeout_s or 0.0, handle_timeout), fetcher.measure_wait_s()
        return None

    timer = None if timeout_s is None else loop.call_later(timeout_s, handle_timeout)
    try:
        async with timeout:
            await _check_task(context, task, attestations)
        return Verdict(
            "passed", "", context.errors, context.witness.digest(), context.contributions, sources=context.sources
        )
    except ProtocolError as error:
        outcome, reason = "failed", str(error)
    except (WithheldError, FloatingPointError) as error:  # Data that cannot be replayed is no evidence.
        outcome, reason = "withheld", str(error)
    except UnansweredError as error:
        outcome, reason = "unanswered", str(error)
    except TimeoutError:
        outcome, reason = "unanswered" if is_subject_slow() else "deferred", f"the task exceeded {timeout_s=:.3g}"
        keeps_downloads = outcome == "unanswered" and fetcher.byte_count > initial_byte_count
    except MissingWeightsError as error:
        outcome, reason = "missing_step", str(error)
    except UnavailableError as error:
        outcome, reason = "deferred", str(error)
    except OSError as error:  # str(error) may contain a local path
        outcome, reason = "deferred", f"the verifier's system failed: {error.strerror or type(error).__name__}"
    finally:
        if timer:
            timer.cancel()
        if not keeps_downloads:
            fetcher.cancel_downloads()
    has_progress = outcome == "unanswered" and fetcher.byte_count > initial_byte_count
    return Verdict(outcome, reason[:MAX_REASON_LENGTH], context.errors, has_progress=has_progress)


def list_convictions(task: Task, attestations: Iterable[Signed], verdict: Verdict) -> dict[int, str]:
    """Return by node id why verdict proves one of its statements false. The signatures must have been verified."""
    if verdict.outcome not in ("passed", "failed") or isinstance(task, ScreenTask):
        return {}
    reasons = {task.node_id: verdict.reason} if verdict.outcome == "failed" else {}
    for signed in attestations:
        attestation = signed.read(Attestation)
        if attestation.statement_id == task.statement.compute_id() and attestation.witness != verdict.witness:
            reasons[signed.signer_id] = f"its audit of node {task.node_id} has another result than the replay"
    return reasons


async def _check_task(context: TaskContext, task: Task, attestations: Iterable[Signed]) -> None:
    """A GPU may only acquit. If its result would convict the subject or an attesting auditor, the CPU decides."""
    try:
        await _dispatch_task(context, task)
        verdict = Verdict("passed", witness=context.witness.digest())
        if not (context.has_used_card and list_convictions(task, attestations, verdict)):
            return
    except (ProtocolError, FloatingPointError, DeviceError):
        if not context.has_used_card:
            raise
    context.card = None
    context.witness.reset()
    await _dispatch_task(context, task)


async def _dispatch_task(context: TaskContext, task: Task) -> None:
    match task:
        case UpdateTask():
            await verify_update(context, task)
        case ReceiptTask():
            await verify_receipt(context, task)
        case ContributionTask():
            await verify_contribution(context, task)
        case TileTask():
            await verify_tile(context, task)
        case ScreenTask():
            await Screen(context, task).check()
