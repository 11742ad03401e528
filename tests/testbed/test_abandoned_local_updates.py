"""A worker drops an update that the log has refused as abandoned, so `check` must not count it as held."""

from types import SimpleNamespace

import pytest

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.config.defaults import create_config
from swarmpipe.runlog.entries import NodeWork
from swarmpipe.testbed.checker.local_weights import LocalWeightRules
from swarmpipe.testbed.report.saved_work import SavedWork, _count_hops


@pytest.mark.parametrize("is_refused", [False, True])
def test_stale_update_is_a_violation_only_until_the_log_resolves_it(is_refused):
    rules = LocalWeightRules(create_config({"model": "tiny", "stage_count": 2}), findings := Findings())
    abandoned_work = [NodeWork(100, 0, [], 0.0, {"stale": 1})] * is_refused
    rules.add_step(8, [SimpleNamespace(work=[], abandoned_work=abandoned_work)], set())
    update = SimpleNamespace(event="update_lodged", sequence=0, version=1, dependencies="")
    rules.check_worker([update, SimpleNamespace(event="backward", node_id=100, weights_step=8)])
    assert findings.counts[Promise.STALENESS] == (0 if is_refused else 1)


def test_report_counts_the_refused_hops_of_abandoned_updates():
    saved = SavedWork(state=None)
    work, abandoned_work = [NodeWork(100, 0, [], 1.0, {"stale": 1})], [NodeWork(101, 0, [], 0.0, {"stale": 2})]
    _count_hops(saved, SimpleNamespace(work=work, abandoned_work=abandoned_work), [])
    assert saved.refused_hops == {"stale": 3}
