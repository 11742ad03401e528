"""A supervisor that starts from the log has the obligations of the live one, except those that it is still logging."""

import dataclasses
import random
from collections import Counter
from unittest import mock

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.runlog.entries import AuditsRecorded, StepSaved
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


def list_obligations(audits, node_id):
    """Return a connected node's checks with their logged progress, and whether its audit rate is raised."""
    checks = {check.task_id: check.create_progress() for check in audits._log.list_checks(node_id)}
    return checks, audits.sampler.is_rate_raised(node_id)


def compare_obligations(supervisor, counts):
    live = supervisor.audits
    stage = dataclasses.replace(supervisor.stage, random=random.Random(0), send=lambda *_: None)
    rebuilt = AuditScheduler(stage, live._sessions, supervisor.offenses, {})
    events = live.get_outcomes(is_for_step=False).checks
    for node_id in supervisor.members.keys() - {event.node_id for event in events}:
        obligations = list_obligations(live, node_id)
        assert list_obligations(rebuilt, node_id) == obligations
        counts["checks"] += len(obligations[0])


def run_seed(seed):
    """Return the simulation's outcome, and the number of compared checks."""
    handle_entry, counts = Supervisor.handle_entry, Counter()

    def handle_and_compare(supervisor, entry, records):
        handle_entry(supervisor, entry, records)
        if isinstance(entry, StepSaved | AuditsRecorded):
            compare_obligations(supervisor, counts)

    with mock.patch.object(Supervisor, "handle_entry", handle_and_compare):
        return try_simulation(sample_settings(seed)), counts["checks"]


def test_supervisor_that_starts_from_the_log_has_the_same_obligations():
    with create_pool(1) as pool:
        results = pool.map(run_seed, range(3))
    assert [outcome for outcome, _ in results if isinstance(outcome, str)] == []
    assert all(check_count for _, check_count in results)
