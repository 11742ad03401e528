"""What the store keeps: the steps and the evidence that an audit, an appeal or a rollback can need. No I/O."""

import bisect
from collections.abc import Collection, Iterable, Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout, get_published_size
from swarmpipe.protocol.work import get_checked_steps
from swarmpipe.runlog.divergence import list_best_recent_losses
from swarmpipe.runlog.entries import Flag, Segment
from swarmpipe.runlog.progress import find_lowest_loss
from swarmpipe.runlog.state import RunState

# In snapshot intervals. With 48 steps of 160 s, the older milestone of each is 17-34 hours, 6-11 or 46-91 days old.
MILESTONE_SPACINGS = (8, 64, 512)
# In snapshot intervals, within consecutive retained steps. For `20b`, 4 saves 1.7 TB; journal/retention.md.
SNAPSHOT_SPACING = 4
RECENT_SNAPSHOT_COUNT = 2  # These are kept whatever their spacing, so that a recent step is rebuilt quickly.
MAX_OLD_EVIDENCE_BYTES = 64 << 30  # with their weights, for all flags that are no longer contestable


def list_milestones(step: int, snapshot_steps: int) -> set[int]:
    """Return step 0 and the latest two multiples of each spacing. A step that leaves this set never returns to it."""
    spacings = [snapshot_steps * spacing for spacing in MILESTONE_SPACINGS]
    return {0} | {max(0, step // spacing - age) * spacing for spacing in spacings for age in (0, 1)}


def list_return_steps(state: RunState) -> set[int]:
    """Return at most 12 steps: the milestones, the target of a rollback, and those with the best held-out loss.

    These are the best of the run, the best since state.baseline_step, and two best recent ones.
    """
    steps = list_milestones(state.step, state.config.membership.snapshot_steps)
    steps.update(point.step for point in list_best_recent_losses(state))
    losses = [point for point in state.progress.list_comparable_losses() if is_model_retained(state, point.step)]
    for min_step in (0, state.baseline_step):
        if lowest := find_lowest_loss(losses, min_step):
            steps.add(lowest.step)
    return steps | {state.rollback.step} if state.rollback else steps


def list_contestable_flags(state: RunState) -> list[Flag]:
    """Return the flags whose evidence must exist: the recent ones, and those with an open appeal from that time."""

    def is_appeal_timely(node_id: int) -> bool:
        return state.appeals[node_id].step <= state.ledger.read_balance(node_id).flag_step + state.flag_lifetime_steps

    appealed_ids = {n for n in state.open_appeal_ids if n in state.flags and is_appeal_timely(n)}
    return [state.flags[node_id] for node_id in sorted(appealed_ids.union(state.recent_flag_steps))]


def count_old_flags(config: RunConfig) -> int:
    """Return how many flags keep their evidence, and so a segment of one stage, after they can be contested."""
    layout, update_count = create_layout(config, 0), SNAPSHOT_SPACING * config.membership.snapshot_steps
    return MAX_OLD_EVIDENCE_BYTES // (4 * layout.parameter_count + update_count * get_published_size(layout))


def list_kept_flags(state: RunState) -> list[Flag]:
    """Return the contestable flags, those that the next step will log, and the latest others."""
    flags = {flag.node_id: flag for flag in (*list_contestable_flags(state), *state.convictions.values())}
    others = sorted((flag for flag in state.flags.values() if flag.node_id not in flags), key=lambda f: -f.entry_count)
    return [*flags.values(), *others[: count_old_flags(state.config)]]


def is_step_retained(state: RunState, stage_index: int, step: int) -> bool:
    """Return False if the log has released this stage's step. Its files may still be in the store."""
    segments = state.stages[stage_index].segments
    return not segments or step >= segments[-1][0] or any(first <= step <= last for first, last in segments)


def is_model_retained(state: RunState, step: int) -> bool:
    """Return False if the log has released any stage of step."""
    return all(is_step_retained(state, stage_index, step) for stage_index in range(len(state.stages)))


def get_segment_start(segments: Sequence[Segment], step: int) -> int:
    """Return the step of the snapshot that the log retains for step, which it must not have released."""
    if not segments or step >= segments[-1][0]:
        return segments[-1][0] if segments else 0
    return max(first for first, last in segments if first <= step <= last)


def list_needed_steps(state: RunState, last_step: int, flags: Iterable[Flag]) -> list[set[int]]:
    """Return those of each stage, up to last_step. The subject of a held check supplies the steps that it needs."""
    recent_steps = range(last_step - state.config.retained_step_count, last_step + 1)
    return_steps = list_return_steps(state)
    steps = [{*recent_steps, *return_steps} for _ in state.stages]
    for check in state.ledger.iterate_active_checks():
        if not check.is_held:
            steps[check.stage_index].update(get_checked_steps(state.config, check.opened.step))
    for flag in flags:
        for stage_index, step in flag.weight_steps:
            steps[stage_index].add(step)
    return [
        {step for step in stage_steps if 0 <= step <= last_step and is_step_retained(state, index, step)}
        for index, stage_steps in enumerate(steps)
    ]


def list_spare_steps(snapshot_steps: Sequence[int], interval: int) -> list[int]:
    """Return those of the ascending snapshot_steps whose snapshots go if the steps before them remain."""
    return [step for step in snapshot_steps[:-RECENT_SNAPSHOT_COUNT] if step % (SNAPSHOT_SPACING * interval)]


def select_segments(
    previous: Sequence[Segment],
    needed_steps: Iterable[int],
    snapshot_steps: Iterable[int],
    update_steps: Collection[int],
    interval: int,
) -> list[Segment]:
    """Return the segments that rebuild needed_steps from the store's committed snapshots and updates.

    A snapshot that previous has released is never used again, since its deletion may still be in progress.
    """
    kept_steps = {first for first, _ in previous}
    bases = sorted(step for step in snapshot_steps if step in kept_steps or step > max(kept_steps, default=-1))
    spare_steps = set(list_spare_steps(bases, interval))
    segments: list[Segment] = []
    for step in sorted(needed_steps):
        if not (count := bisect.bisect_right(bases, step)):
            continue
        base = bases[count - 1]
        first, last = segments[-1] if segments else (-1, -2)
        continues = last >= base or (base in spare_steps and last == base - 1 and base in update_steps)
        if all(item in update_steps for item in range((last if continues else base) + 1, step + 1)):
            segments[len(segments) - bool(continues) :] = [(first if continues else base, step)]
    return segments


def add_lost_steps(
    segments: Sequence[Segment],
    previous: Sequence[Segment],
    needed_steps: Iterable[int],
    unusable_snapshot_steps: Collection[int],
) -> list[Segment]:
    """Return segments, extended by the previous segment of each needed step that they do not rebuild.

    A referee or a backup may have the file that the store has lost, so a loss releases nothing. Such a step also keeps
    the new ones of unusable_snapshot_steps before it, since no update leads to the snapshot of a rollback.
    """
    last_steps = dict(segments)
    for step in needed_steps:
        if not any(first <= step <= last for first, last in segments):
            new_steps = range(previous[-1][0] + 1 if previous else 0, step + 1)
            for first in (get_segment_start(previous, step), *filter(new_steps.__contains__, unusable_snapshot_steps)):
                last_steps[first] = max(step, last_steps.get(first, step))
    return sorted(last_steps.items())
