"""A predecessor cannot make a replica upload one gradient many times."""

import itertools

import pytest

from swarmpipe.protocol.peer_messages import Backward, CheckHop, HopStatus
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS
from tests.worker.pipeline_network import Network


@pytest.mark.parametrize("reply_count", [3, 4, 100])
def test_predecessor_that_alternates_replies_and_errors_gets_a_bounded_number_of_uploads(tmp_path, reply_count):
    network = Network(tmp_path, [1, 1], 1)
    first, error = network.nodes[100], UnavailableError("refused")
    statuses, receive = itertools.cycle([HopStatus("complete")] * reply_count + [error]), first.receive

    def refuse_gradient(sender, message, answer=lambda result: None):
        if isinstance(message, Backward | CheckHop):
            answer(next(statuses) if isinstance(message, CheckHop) else error)
        else:
            receive(sender, message, answer)

    first.receive = refuse_gradient
    network.run_until(timeout_s=300.0)
    assert MAX_SEND_ATTEMPTS <= network.message_counts["Backward"] < 2 * MAX_SEND_ATTEMPTS
