import gc
import os
import secrets

import pytest


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Put the long tests at the start of the consecutive ranges that xdist gives to its processes.

    Adjacent ones would otherwise run in sequence, after all other processes have ended.
    """
    process_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long_items = [item for item in items if item.get_closest_marker("long")]
    other_items = [item for item in items if not item.get_closest_marker("long")]
    items.clear()
    for remaining_count in range(process_count, 0, -1):
        first_items = long_items[::remaining_count]
        other_count = max(0, (len(long_items) + len(other_items)) // remaining_count - len(first_items))
        items += first_items + other_items[:other_count]
        del long_items[::remaining_count], other_items[:other_count]


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path_factory):
    """`ledger payout` would otherwise compare the payouts of all tests whose runs have the same first step."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.getbasetemp() / "state" / secrets.token_hex(8)))
        yield


def pytest_collection_finish():
    """Exclude the imported modules and the collected tests from garbage collection.

    A full collection would otherwise block an arbitrary test for 0.5 s, which exceeds the timeouts that some tests set.
    """
    gc.collect()
    gc.freeze()
