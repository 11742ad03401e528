import random
from collections import Counter

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck
from swarmpipe.worker.pipeline.routing import Router


def create_router(successor_count):
    router = Router(random.Random(0), initial_latency_s=0.1, initial_round_trip_s=1.0)
    router.set_successors([Contact(node_id, "", 0) for node_id in range(successor_count)])
    return router


def test_traffic_is_proportional_to_capacity():
    router, service_times, counts = create_router(3), [0.01, 0.01, 0.03], Counter()
    for _ in range(700):
        successor = router.choose_successor(0.0, ())
        node_id = successor.contact.node_id
        counts[node_id] += 1
        router.record_ack(successor, ForwardAck(True, counts[node_id], service_times[node_id]), 0.0, 0.0)
    assert all(abs(counts[node_id] - expected) <= 3 for node_id, expected in enumerate([300, 300, 100]))


def test_silent_successor_gets_no_traffic_before_its_call_times_out():
    router = create_router(2)
    router.successors[0].send_times.append(0.0)
    assert router.successors[0].timeout_s > 1.0
    assert {router.choose_successor(1.0, ()).contact.node_id for _ in range(50)} == {1}
    assert router.choose_successor(1.0, {1}) is None


def test_successor_that_once_reported_a_long_wait_is_tried_again():
    router = create_router(2)
    router.record_ack(router.successors[0], ForwardAck(True, 13, 0.1, wait_s=5.0), 0.0, 0.1)
    chosen_ids = []
    for now in range(1, 30):
        router.record_ack(router.successors[1], ForwardAck(True, 2, 0.1), now - 0.1, now)
        router.recover_successors(now, step_interval_s=2.0)
        chosen_ids.append(router.choose_successor(now, ()).contact.node_id)
    assert (chosen_ids[0], chosen_ids[-1]) == (1, 0)


def test_repeated_failures_lengthen_the_avoidance():
    router = create_router(1)
    successor = router.successors[0]
    router.record_failure(successor, 0.0)
    first_duration_s = successor.avoid_until
    router.record_failure(successor, 100.0)
    assert successor.avoid_until - 100.0 == 2 * first_duration_s


def test_false_load_report_attracts_a_bounded_share():
    router, counts = create_router(6), Counter()
    for _ in range(600):
        successor = router.choose_successor(0.0, ())
        node_id = successor.contact.node_id
        counts[node_id] += 1
        router.record_assignment(successor)
        ack = ForwardAck(True, 6 * counts[node_id], 1.0) if node_id else ForwardAck(True, 0, 1e-6)
        router.record_ack(successor, ack, 0.0, 0.0)
    assert counts[0] <= 2 * 100 + 2


def test_small_share_gets_no_traffic_from_busy_successors():
    router = create_router(3)
    router.set_successors([item.contact for item in router.successors.values()], [0.4995, 0.4995, 0.001])
    for node_id in (0, 1):
        router.record_load(router.successors[node_id], ForwardAck(False, 24, 1.0), 0.0)
    assert sum(router.choose_successor(0.1, ()) is not None for _ in range(1000)) <= 10


def test_failed_successor_gets_no_microbatch_until_it_answers_a_query():
    router = create_router(1)
    router.record_failure(successor := router.successors[0], 0.0)
    assert (router.list_awaiting_query(1.0), router.list_awaiting_query(100.0)) == ([], [successor])
    assert router.choose_successor(100.0, ()) is None
    router.record_load(successor, ForwardAck(True, 0, 1.0), 100.0)
    assert router.choose_successor(100.0, ()) is successor


def test_round_trip_stays_positive():
    router = create_router(1)
    router.record_gradient(router.successors[0], 0.0)
    assert router.round_trip.value > 0


def test_successor_that_once_reported_a_slow_pass_is_tried_again():
    router = create_router(3)
    for now, expected_ids in ((1.0, {1, 2}), (20.0, {0, 1, 2})):
        for node_id in (1, 2):
            router.record_ack(router.successors[node_id], ForwardAck(True, 0, 0.01), now, now)
        router.recover_successors(now, 1.0)
        router.record_load(router.successors[0], ForwardAck(True, 0, 0.6), now)
        assert {router.choose_successor(now, ()).contact.node_id for _ in range(50)} == expected_ids


def test_fast_successor_gets_its_confirmed_share_and_a_false_report_twice_its_own():
    router, counts, service_times = create_router(0), Counter(), [0.5, 15.0, 15.0, 15.0, 1e-6]
    router.set_successors([Contact(node_id, "", 0) for node_id in range(5)], [30 / 34, *4 * [1 / 34]])
    for _ in range(3400):
        successor = router.choose_successor(0.0, ())
        node_id = successor.contact.node_id
        counts[node_id] += 1
        router.record_assignment(successor)
        router.record_ack(successor, ForwardAck(True, counts[node_id], service_times[node_id]), 0.0, 0.0)
    assert counts[0] > 2850 and counts[4] <= 202 and all(counts[node_id] > 90 for node_id in (1, 2, 3))
