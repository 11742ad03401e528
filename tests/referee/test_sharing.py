"""The placement of stages, the routing of tasks, and passes through the stages of several referees."""

import asyncio
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.referee_router import RefereeRouter
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol.audit_messages import AuditReport, Verdict
from swarmpipe.protocol.contact import REFEREE_ID, REFEREE_IDS, Contact
from swarmpipe.protocol.referee_messages import Evaluation, RefereeStatus
from swarmpipe.referee import evaluation
from swarmpipe.referee.metrics import measure_norms
from swarmpipe.referee.stages import AccountedThread
from swarmpipe.runlog.referees import order_referees
from swarmpipe.runtime.errors import UserError
from swarmpipe.verification.materials import MissingWeightsError, create_tile_reader
from tests.transport.network import Network
from tests.verification.audit_harness import Harness


@pytest.mark.parametrize("stage_count", [2, 3, 5, 24, 48])
@pytest.mark.parametrize("referee_count", [1, 2, 3, 9])
def test_every_stage_can_use_every_referee_and_the_first_choices_are_even(stage_count, referee_count):
    orders = [order_referees(range(referee_count), stage_count, index) for index in range(stage_count)]
    assert all(sorted(order) == list(range(referee_count)) for order in orders)
    assert max(Counter(order[0] for order in orders).values()) == -(-stage_count // referee_count)


class RoutedHarness(Harness):
    """Nodes 100 and 101 share a host, so two referees get all their audits."""

    def __init__(self):
        super().__init__(node_count=2, audit_rate=1.0)
        self.delivered = []
        endpoint = SimpleNamespace(send=lambda contact, message: self.delivered.append((contact.node_id, message)))
        description = SimpleNamespace(referees=[Contact(node_id, "", 0) for node_id in REFEREE_IDS[:2]])
        self.router = RefereeRouter(endpoint, description, self.stage.state, self.audits.on_referee_started)
        self.router.monitor.statuses = dict.fromkeys(REFEREE_IDS[:2], RefereeStatus({1: 0}, 0))
        self.stage.send = lambda node_id, message: node_id == REFEREE_ID and self.router.send_message(message)

    def submit(self, node_id=100):
        super().submit(node_id)
        self.log_openings()

    def deliver_report(self, referee_id, assignment, outcome):
        report = AuditReport(assignment.task_id, 1, Verdict(outcome))
        if self.router.accept_report(referee_id, report):
            self.audits.handle(REFEREE_ID, report)


def test_only_the_tasks_of_a_lost_referee_move_and_its_late_report_costs_nothing(monkeypatch):
    monkeypatch.setattr("swarmpipe.coordinator.referee_router.OVERFLOW_TASK_COUNT", 1)
    harness = RoutedHarness()
    harness.submit(), harness.submit(101)
    (first_id, first), (second_id, second) = harness.delivered
    assert first_id != second_id
    harness.router.handle_loss(first_id)
    harness.audits.tick()
    [(new_id, moved)] = harness.delivered[2:]
    assert (new_id, moved.task) == (second_id, first.task)
    harness.deliver_report(first_id, first, "withheld")
    assert harness.list_outcomes() == []
    for assignment in (moved, second):
        harness.deliver_report(second_id, assignment, "passed")
    assert harness.list_outcomes() == ["passed"] * 2


def test_task_avoids_a_referee_that_lags_and_a_retry_goes_to_another_one():
    harness = RoutedHarness()
    harness.submit()
    [(first_id, assignment)] = harness.delivered
    harness.deliver_report(first_id, assignment, "missing_step")
    harness.stage.clock.now += 10
    harness.audits.tick()
    assert harness.delivered[1][0] != first_id
    harness.set_step(9)
    harness.router.monitor.statuses[harness.delivered[1][0]] = RefereeStatus({1: 9}, 0)
    harness.submit(101)
    assert harness.delivered[2][0] == harness.delivered[1][0]


def test_loss_and_norms_do_not_depend_on_which_referees_compute_them(tmp_path, monkeypatch):
    monkeypatch.setattr(evaluation, "PART_BYTES", 10_000)
    config = create_config({"model": "tiny", "stage_count": 4, "sequence_length": 32, "microbatch_size": 2})
    tokens = np.random.default_rng(0).integers(256, size=(3, 33))
    layouts = [create_layout(config, index) for index in range(4)]
    weights = list(map(create_initial_weights, layouts))
    network, assignments, read_counts = Network(tmp_path), [{0, 1}, {0, 2}, {1, 3}, {2, 3}], Counter()

    def create_stages(referee_index, indices):
        def create_stage(index):
            async def open_step(step):
                assert index in indices
                read_counts[referee_index] += 1
                return create_tile_reader(weights[index])

            return SimpleNamespace(layout=layouts[index], step=0 if index in indices else -1, open_step=open_step)

        return list(map(create_stage, range(4)))

    expected_loss = compute_heldout_loss(config, weights.__getitem__, tokens, "fp32")
    expected_norms = measure_norms(layouts, dict(enumerate(map(create_tile_reader, weights))), {}, tokens, None, None)[
        1
    ]

    async def run_case():
        endpoints = [await network.start_node(node_id, "referee") for node_id in REFEREE_IDS[:4]]
        statuses = dict(zip(REFEREE_IDS, assignments, strict=False))
        monitor = SimpleNamespace(
            referees=[endpoint.contact for endpoint in endpoints],
            statuses=statuses,
            get_step=lambda contact, index: 0 if index in statuses.get(contact.node_id, ()) else -1,
        )
        dataset = SimpleNamespace(read_heldout=lambda config, split, count, start: tokens[start : start + count])
        threads = {"report": AccountedThread(defaultdict(float))}
        lead, *others = [
            evaluation.Evaluator(
                endpoint, monitor, lambda _: config, create_stages(i, stages), lambda _: dataset, threads
            )
            for i, (endpoint, stages) in enumerate(zip(endpoints, assignments, strict=True))
        ]
        request = Evaluation(0, 0, "report", 0, 3)
        assert await lead.compute_loss(request) == expected_loss
        with monkeypatch.context() as patch:
            patch.setattr(evaluation, "MAX_ACTIVATION_BYTES", 1)  # one sequence at a time
            assert await lead.compute_loss(request) == expected_loss
        assert len(read_counts.keys() - {None}) > 2
        for evaluator in (lead, *others):
            with monkeypatch.context() as patch:
                patch.setattr(evaluator, "_open_dataset", mock.Mock(side_effect=UserError("no heldout/")))
                assert await lead.compute_loss(request) == expected_loss
                assert evaluator is not lead or lead.dataset_errors == {(0, "report"): "no heldout/"}
        assert not lead.dataset_errors
        del statuses[REFEREE_IDS[3]]
        assert await asyncio.gather(lead.compute_loss(request), lead.measure_norms(request)) == [
            expected_loss,
            expected_norms,
        ]
        statuses.clear()
        with pytest.raises(MissingWeightsError, match="no available referee holds step 0"):
            await lead.compute_loss(request)

    network.run(run_case)


def test_referee_that_cannot_load_a_stage_is_asked_last():
    router = RoutedHarness().router
    first, second = router.rank_referees(1)
    router.monitor.statuses = {
        first.node_id: RefereeStatus({}, 0, failed_stage_indices=frozenset([1])),
        second.node_id: RefereeStatus({}, 0),
    }
    assert router.rank_referees(1) == [second, first]
