"""The operator's view of the appeals."""

from datetime import UTC, datetime

from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.formatting import escape_text


def describe_appeals(state: RunState, includes_answered: bool) -> str:
    """Return each node's appeals in a sequence, ordered by the time of its latest one."""
    lines = []
    latest_appeals = [appeal for appeal in state.appeals.values() if includes_answered or not appeal.answer]
    for latest in sorted(latest_appeals, key=lambda appeal: appeal.unix_time):
        for appeal in [*state.earlier_appeals.get(latest.node_id, ()), latest]:
            time = f"{datetime.fromtimestamp(appeal.unix_time, UTC):%Y-%m-%d %H:%M} UTC"
            lines += [
                f"node {appeal.node_id} of account {state.nodes[appeal.node_id].account!r}, {time}, step {appeal.step}",
                f"  flag     {appeal.flag_reason or 'none'}",
                f"  message  {appeal.message}",
                f"  answer   {appeal.answer or 'none yet'}",
            ]
    return "\n".join(map(escape_text, lines)) or "No appeal is open."
