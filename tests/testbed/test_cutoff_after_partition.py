"""The microbatches that a partition has delayed do not set the cutoffs after its end."""

import pytest

from swarmpipe.runlog.entries import StepSaved
from tests.testbed.copy_cases import start_copy_case

STEP_INTERVAL_S = 2.0


@pytest.mark.parametrize("partition_s", [25.0, 30.0, 50.0])
def test_returning_majority_of_the_first_stage_delays_no_cutoff(tmp_path, partition_s):
    with start_copy_case(tmp_path, [8, 4], step_interval_s=STEP_INTERVAL_S) as case:
        case.advance_time(10.0)
        isolated, entries = case.list_workers(0)[3:], []
        restore_links = case.faults.cut_links(isolated, [item for item in case.world.workers if item not in isolated])
        case.advance_time(partition_s)
        restore_links()
        case.oracle.listeners.append(lambda entry, _: entries.append(entry))
        case.advance_time(20.0)
    assert max(entry.cutoff_delay_s for entry in entries if isinstance(entry, StepSaved)) < 2 * STEP_INTERVAL_S
