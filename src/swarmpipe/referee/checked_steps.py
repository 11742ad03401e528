"""Rebuilds from the store the steps that a worker without its checkpoints needs for its open checks."""

import asyncio
from collections.abc import Sequence

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.work import get_checked_steps
from swarmpipe.referee.stages import DOWNLOAD_PIN_S, StageCopy
from swarmpipe.replication.joiner_budget import JoinerBudget
from swarmpipe.replication.stored_steps import MissingStepError
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError


class CheckedSteps:
    def __init__(self, state: RunState, stages: Sequence[StageCopy], budget: JoinerBudget) -> None:
        self._state = state
        self._stages = stages
        self._budget = budget
        self._snapshots: dict[tuple[int, bytes], Blob] = {}  # by node id and weights root, for DOWNLOAD_PIN_S

    async def open_snapshot(self, node_id: int, weights_root: bytes) -> Blob | None:
        """Return None if the store no longer has the step. Calls with the same node_id must not overlap.

        Raises UnavailableError unless an open check of the node can need the step, and its budget allows a rebuild.
        """
        if (key := (node_id, weights_root)) not in self._snapshots:
            stage, step = await self._find_step(node_id, weights_root)
            self._budget.charge_rebuild(node_id, stage.layout.stage_index)
            await stage.wait_for_step(-1)
            try:
                self._snapshots[key] = (await stage.load_step(step)).get_snapshot()
            except MissingStepError:
                return None
            except OSError as error:
                raise UnavailableError(f"step {step} cannot be cached: {error}") from error
            asyncio.get_running_loop().call_later(DOWNLOAD_PIN_S, self._snapshots.pop, key)
        return self._snapshots[key]

    async def _find_step(self, node_id: int, weights_root: bytes) -> tuple[StageCopy, int]:
        checks = self._state.ledger.read_balance(node_id).open_checks.values()
        for stage_index, opened_step in sorted({(check.stage_index, check.opened.step) for check in checks}):
            stage, steps = self._stages[stage_index], get_checked_steps(self._state.config, opened_step)
            for summary in await stage.read_summaries(
                range(max(0, steps.start), min(steps.stop, self._state.step + 1))
            ):
                if summary.weights_root == weights_root:
                    return stage, summary.step
        raise UnavailableError(f"no open check of node {node_id} needs the weights {weights_root.hex()[:16]}")
