"""audit_rate and step_interval_s change during a run, and cost honest workers nothing."""

import pytest

from swarmpipe.runlog.entries import SettingsChanged
from tests.testbed.honest_cases import start_honest_case


@pytest.mark.parametrize(("factor", "audit_rates"), [(4.0, (0.02, 1.0)), (0.25, (1.0, 0.02))])
def test_steps_and_audits_follow_the_new_values(tmp_path, factor, audit_rates):
    interval_s = 4.0 / min(1.0, factor)
    run = {"audit_rate": audit_rates[0], "probation_audit_rate": 0.02, "step_interval_s": interval_s}
    with start_honest_case(tmp_path, run) as case:
        samples = []
        case.oracle.listeners.append(
            lambda _, records: samples.extend(u.is_sampled for r in records for work in r.work for u in work.updates)
        )
        case.wait_for_steps(3)
        case.operate_run(SettingsChanged({"audit_rate": audit_rates[1], "step_interval_s": factor * interval_s}))
        case.wait_for_steps(3)
        samples.clear()
        start_time = case.world.scheduler.now
        case.wait_for_steps(4)
        assert (case.world.scheduler.now - start_time) / 4 == pytest.approx(factor * interval_s, rel=0.3)
    assert sum(samples) / len(samples) == pytest.approx(audit_rates[1], abs=0.2) and case.list_losses() == []
    for machine in case.world.workers:
        assert machine.worker.replica.context.config.optimizer.step_interval_s == factor * interval_s
