"""Chooses the compute thread's next job. Work that another stage waits for goes first; journal/round-trip.md."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from swarmpipe.worker.pipeline.effects import JobKind, JobResult, ReleasePass, RunJob, SyncPass
from swarmpipe.worker.pipeline.open_hop import OpenHop, PassProgress, Phase
from swarmpipe.worker.pipeline.state import PipelineState

MAX_SHORT_JOB_COUNT = 64  # in the compute thread's queue, which then never waits for the event loop
MAX_FORWARD_PASS_COUNT = 3  # that hold keys and values between their segments
UPLINK_BURST_STEPS = 0.1  # Hops may be this far ahead of their share of the uplink.

JobListener = Callable[[JobKind, OpenHop, JobResult | Exception], None]


class Candidate(NamedTuple):
    ready_time: float
    kind: JobKind
    open_hop: OpenHop


class Scheduler:
    """A backward pass holds one of max_open_pass_count buffers from its recomputation to its weight gradient."""

    def __init__(self, state: PipelineState) -> None:
        self.on_result: JobListener = lambda *_: None
        self.has_other_job = False  # such as an audit's replay, whose slices alternate with the passes
        self._state = state
        self._config = state.config
        self._slice_count = max(1, state.config.pipeline.weight_gradient_slice_count)
        self._hops: dict[OpenHop, None] = {}  # those with a pass to run or to continue
        self._job_count = 0  # of passes, which interrupt an accumulation after its current slice
        self._deferred_job_count = 0  # of weight gradients
        self._is_accumulating = False
        self._compute_time = self._uplink_time = 0.0  # when the admitted hops would end, if served without a gap

    def get_idle_cause(self) -> str:
        """Return the category of worker/core_time.py that applies while the compute thread has no job."""
        state = self._state
        if self._job_count or self._is_accumulating:
            return "idle_event_loop"
        if not state.is_accepting:
            return "idle_not_accepting"
        if self._hops:
            return "idle_uplink" if any(item.release_time > state.now for item in self._hops) else "idle_partial_input"
        return "idle_uplink" if state.replica.get_upload_backlog_s() > state.upload_s else "idle_no_microbatch"

    def add_hop(self, open_hop: OpenHop) -> None:
        self._hops[open_hop] = None

    def reserve_hop(self, open_hop: OpenHop) -> None:
        """Hops that arrive faster than this replica serves them lengthen its reported wait, even while it is idle.

        Their gradients return as closely as they came. A long pass's tensors overtake averaging and would starve it,
        so such a hop waits for its share of the uplink.
        """
        state, compute_s = self._state, self._state.statistics.compute_s
        self._compute_time = max(self._compute_time, state.now - compute_s) + compute_s
        if self._config.pipeline.has_long_passes:
            open_hop.release_time = self._uplink_time - UPLINK_BURST_STEPS * self._config.optimizer.step_interval_s
        self._uplink_time = max(self._uplink_time, state.now) + state.uplink_interval_s

    def remove_hop(self, open_hop: OpenHop) -> None:
        self._hops.pop(open_hop, None)

    def restart_pass(self, open_hop: OpenHop) -> None:
        """Discard what was computed of the hop's current pass. Its inputs remain."""
        is_forward = open_hop.phase is Phase.FORWARD
        progress = open_hop.forward if is_forward else open_hop.backward
        open_hop.is_kept &= not (progress.outputs or open_hop.has_job)
        open_hop.generation += 1
        open_hop.recomputed_count, progress.outputs = 0, []
        if not open_hop.is_kept:
            self._state.effects.append(ReleasePass(open_hop.hop))

    def estimate_wait_s(self) -> float:
        """Return the time of the work that is known to compete with a new microbatch."""
        count, pass_count = self._config.pipeline.sequence_chunk_count, 3.0 * self.has_other_job
        for open_hop in self._hops:
            if open_hop.phase is Phase.FORWARD:
                pass_count += 1 - len(open_hop.forward.outputs) / count
            else:
                recomputed_count = count if open_hop.is_kept else open_hop.recomputed_count
                pass_count += 2 - (recomputed_count + len(open_hop.backward.outputs)) / count
        pass_count += 0.5 * self._deferred_job_count / self._slice_count
        uplink_s = self._uplink_time - self._state.now - self._state.uplink_interval_s
        reserved_s = max(0.0, self._compute_time - self._state.now) + max(0.0, uplink_s)
        return pass_count * self._state.statistics.compute_s / 4 + reserved_s

    def start_jobs(self) -> None:
        max_job_count = 1 if self._config.pipeline.has_long_passes else MAX_SHORT_JOB_COUNT
        while self._job_count < max_job_count and self._start_next_job():
            pass

    def _start_next_job(self) -> bool:
        candidates = [
            item for open_hop in self._hops if not open_hop.has_job and (item := self._find_candidate(open_hop))
        ]
        for candidate in candidates and sorted(candidates, key=self._rank_candidate):
            open_hop = candidate.open_hop
            if self._config.pipeline.holds_passes and not self._has_begun(open_hop):
                if candidate.kind == "forward":
                    if self._count_forward_passes() >= MAX_FORWARD_PASS_COUNT:
                        continue
                elif self._count_buffers() >= self._config.pipeline.max_open_pass_count:
                    if self._deferred_job_count:
                        return self._start_accumulation()
                    continue
            self._start_pass_job(candidate.kind, open_hop)
            return True
        return not self._job_count and self._start_accumulation()

    def _rank_candidate(self, candidate: Candidate) -> tuple[bool, float]:
        return not self._state.is_expiring(candidate.open_hop.hop.version), candidate.ready_time

    def _find_candidate(self, open_hop: OpenHop) -> Candidate | None:
        forward, backward, count = open_hop.forward, open_hop.backward, self._config.pipeline.sequence_chunk_count
        if open_hop.release_time > self._state.now:
            self._state.request_tick(open_hop.release_time)
            return None
        if open_hop.phase is Phase.FORWARD:
            is_ready = len(forward.outputs) < forward.input_count
            ready_time = forward.ready_time - self._state.service_s  # shorter than a backward pass, so it goes first
            return Candidate(ready_time, "forward", open_hop) if is_ready else None
        if open_hop.is_probe:
            return Candidate(backward.ready_time, "probe", open_hop)
        # A backward job of a single segment includes the recomputation.
        lacks_traces = count > 1 and not open_hop.is_kept and open_hop.recomputed_count < forward.input_count
        if lacks_traces and (backward.input_count or self._state.layout.is_last):
            return Candidate(backward.ready_time, "recompute", open_hop)
        is_ready = len(backward.outputs) < backward.input_count
        return Candidate(backward.ready_time, "backward", open_hop) if is_ready else None

    def _has_begun(self, open_hop: OpenHop) -> bool:
        progress = open_hop.forward if open_hop.phase is Phase.FORWARD else open_hop.backward
        return bool(open_hop.has_job or open_hop.recomputed_count or progress.outputs)

    def _count_forward_passes(self) -> int:
        return sum(item.phase is Phase.FORWARD and bool(item.forward.outputs) for item in self._hops)

    def _count_buffers(self) -> int:
        """A replay takes a buffer too, but never the only one."""
        deferred_count = math.ceil(self._deferred_job_count / self._slice_count)
        begun_count = sum(item.phase is not Phase.FORWARD and self._has_begun(item) for item in self._hops)
        return (own_count := deferred_count + begun_count) and own_count + self.has_other_job

    def _start_pass_job(self, kind: JobKind, open_hop: OpenHop) -> None:
        progress: PassProgress = open_hop.backward if kind == "backward" else open_hop.forward
        position = open_hop.recomputed_count if kind == "recompute" else len(progress.outputs)
        index = self._config.pipeline.sequence_chunk_count - 1 - position if kind == "backward" else position
        chunks = progress.inputs[position] if position < len(progress.inputs) else None
        open_hop.has_job = True
        self._job_count += 1
        on_result = partial(self._finish_pass_job, kind, open_hop, open_hop.generation)
        self._state.effects.append(RunJob(kind, open_hop, index, chunks, on_result))

    def _finish_pass_job(
        self, kind: JobKind, open_hop: OpenHop, generation: int, result: JobResult | Exception
    ) -> None:
        """No crash excuses a receipt, so a hop waits for its evidence. Other hops use the compute thread meanwhile."""

        def finish_sync(outcome: float | OSError) -> None:
            if not isinstance(outcome, OSError):
                self._state.statistics.sync_time.add(outcome)
            self._deliver_result(kind, open_hop, generation, outcome if isinstance(outcome, OSError) else result)

        self._job_count -= 1
        if isinstance(result, JobResult):
            self._deferred_job_count = result.deferred_job_count
        if isinstance(result, JobResult) and result.unsynced_pass:
            self._state.queued_hops.discard(open_hop)
            self._state.effects.append(SyncPass(open_hop.hop, result.unsynced_pass, finish_sync))
        else:
            self._deliver_result(kind, open_hop, generation, result)

    def _deliver_result(self, kind: JobKind, open_hop: OpenHop, generation: int, result: JobResult | Exception) -> None:
        open_hop.has_job = False
        if open_hop.phase is Phase.CLOSED or generation != open_hop.generation:
            self._state.effects.append(ReleasePass(open_hop.hop))
        else:
            self.on_result(kind, open_hop, result)

    def _start_accumulation(self) -> bool:
        if self._is_accumulating or not self._deferred_job_count:
            return False
        self._is_accumulating = True
        self._state.effects.append(RunJob("accumulate", None, 0, None, self._finish_accumulation))
        return True

    def _finish_accumulation(self, result: JobResult | Exception) -> None:
        assert isinstance(result, JobResult), f"a weight gradient failed: {result!r}"
        self._is_accumulating, self._deferred_job_count = False, result.deferred_job_count
        self._state.statistics.accumulate_time.add(result.run_s * self._slice_count)
