"""The reason that the ledger gives a volunteer for a refused update."""

from unittest.mock import MagicMock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.supervisor.admission import find_refusal
from swarmpipe.runlog.state import RunState


@pytest.mark.parametrize(("version", "expected"), [(4, "stale"), (5, "wrong_arithmetic")])
def test_update_from_before_a_change_of_the_arithmetic_is_stale(version, expected):
    state = MagicMock(
        config=create_config({"model": "tiny", "stage_count": 2, "arithmetic": "int8"}), min_version=5, step=5
    )
    state.find_refusal = lambda *arguments: RunState.find_refusal(state, *arguments)
    state.batches.find_conflict.return_value = None
    state.depends_on_flagged.return_value = False
    state.ledger.get_balance.return_value = MagicMock(is_forfeited=lambda _: False)
    state.ledger.list_overturned_ids.return_value = set()
    update = MagicMock(refusal=None, header=MagicMock(version=version, arithmetic="bf16"))
    assert find_refusal(state, 0, update, set()) == expected
